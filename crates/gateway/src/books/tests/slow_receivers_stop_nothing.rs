//! A back end that is slow to take its webhooks must not keep the books from writing, nor the decisions from being told.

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
    assert_eq!(taken.expect("the round's results are recorded"), 1);
}
