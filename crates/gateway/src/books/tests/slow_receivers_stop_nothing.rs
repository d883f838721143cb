//! A back end that is slow to take its webhooks must not keep the books from writing, nor the decisions from being told.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::routing::post;

use super::*;
use crate::metrics::Metrics;
use crate::webhooks::{Secure, Webhooks};

#[tokio::test]
async fn a_round_that_runs_out_of_time_has_told_its_decision_and_leaves_the_books_free() {
    let fixture = Fixture::new().await;
    let books = Arc::new(fixture.books);
    let event = |id: String, kind: &str| EventRow {
        id,
        body: format!(r#"{{"type":"{kind}"}}"#),
        attempts: 0,
        due_ms: 0,
    };
    let mut events = Vec::from_iter((0..200).map(|n| event(format!("{n}"), "deposit.received")));
    events.push(event("decision".into(), "review.refused"));
    books.finish_events(&[], &events, 0).await.unwrap();

    let hang_on_deposits = async |body: String| {
        if body.contains("deposit") {
            std::future::pending().await
        }
    };
    let router = axum::Router::new().route("/", post(hang_on_deposits));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = crate::config::Webhook {
        url: format!("http://{}/", listener.local_addr().unwrap()),
        secret: "whsec_c2VjcmV0".into(),
    };
    tokio::spawn(axum::serve(listener, router).into_future());
    let http = crate::http::client(None).unwrap();
    let webhooks = Webhooks::new(&config, None, http).unwrap();

    // The real one begins in the same way.
    let counting = books.clone();
    let secure: Secure = Box::new(move || {
        let books = counting.clone();
        Box::pin(async move { books.count_decision().await.is_ok() })
    });
    let metrics = Metrics::new();
    let taken = webhooks.deliver_round(&books, &metrics, &secure).await;
    assert_eq!(taken.expect("the round's results are recorded").taken, 1);
}

/// One round for that many events of `kind`. The beacon takes `beacon_s`, and the back end answers each call in `answer_s`.
/// Returns how many calls it got, and the events that are left.
async fn one_round(
    kind: &str,
    count: usize,
    beacon_s: u64,
    answer_s: u64,
) -> (usize, Vec<EventRow>) {
    let fixture = Fixture::new().await;
    let events = Vec::from_iter((0..count).map(|number| EventRow {
        id: number.to_string(),
        body: format!(r#"{{"type":"{kind}"}}"#),
        attempts: 0,
        due_ms: 0,
    }));
    fixture.books.finish_events(&[], &events, 0).await.unwrap();

    let calls = Arc::new(AtomicUsize::new(0));
    let counter = calls.clone();
    let answer = move || {
        counter.fetch_add(1, Ordering::Relaxed);
        tokio::time::sleep(Duration::from_secs(answer_s))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = crate::config::Webhook {
        url: format!("http://{}/", listener.local_addr().unwrap()),
        secret: "whsec_c2VjcmV0".into(),
    };
    let router = axum::Router::new().route("/", post(answer));
    tokio::spawn(axum::serve(listener, router).into_future());
    let webhooks = Webhooks::new(&config, None, crate::http::client(None).unwrap()).unwrap();
    let secure: Secure = Box::new(move || {
        Box::pin(async move {
            tokio::time::sleep(Duration::from_secs(beacon_s)).await;
            true
        })
    });
    let metrics = Metrics::new();
    let round = webhooks.deliver_round(&fixture.books, &metrics, &secure);
    round.await.unwrap();
    let mut session = fixture.books.database.read().await.unwrap();
    let left = session.query("SELECT * FROM events", vec![]).await.unwrap();
    (calls.load(Ordering::Relaxed), left)
}

#[tokio::test]
async fn the_wait_for_the_beacon_takes_none_of_the_time_that_a_back_end_has_to_answer() {
    let (calls, left) = one_round("payment.expired", 1, 6, 6).await;
    assert_eq!((calls, left.len()), (1, 0), "it is to be sent again");
}

#[tokio::test]
async fn a_back_end_that_answers_in_time_gets_no_event_twice_and_none_is_put_off() {
    let (calls, left) = one_round("deposit.received", 200, 0, 6).await;
    assert_eq!(calls + left.len(), 200, "some are to be sent again");
    let now_ms = crate::clock::now_ms();
    assert!(
        left.iter()
            .all(|it| it.attempts == 0 && it.due_ms <= now_ms)
    );
}
