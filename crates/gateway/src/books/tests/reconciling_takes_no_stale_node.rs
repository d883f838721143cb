//! A node whose machine was put back from a snapshot does not know that it has gone back.

use axum::Json;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use serde_json::json;
use trellis_client::Client;
use trellis_client::api::MIN_LEDGER_HEADER;
use trellis_client::wallet::Nodes;

use super::*;
use crate::model::Day;
use crate::office::{Coverage, Office};

/// It is at ledger 1, where nobody had any money, and keeps to the API.
async fn stale_node() -> Client {
    let answer = async |headers: HeaderMap| match headers.get(MIN_LEDGER_HEADER) {
        Some(least) if least != "1" => {
            let error = json!({ "code": "try_later", "retry": true, "message": "it is behind" });
            (StatusCode::SERVICE_UNAVAILABLE, Json(error)).into_response()
        }
        _ => Json(json!({ "as_of": 1, "balances": [] })).into_response(),
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    node
}

#[tokio::test]
async fn books_are_not_called_balanced_on_the_word_of_a_node_that_lacks_their_last_ledger() {
    let mut fixture = Fixture::new().await;
    fixture.post(1, &[]).await;
    fixture.deposit("ann", USD, &[5]).await;
    let office = Office::new(
        fixture.books.into(),
        Nodes::new(vec![stale_node().await]).unwrap(),
    );
    let report = office.reconcile(Day::of(0), Coverage::Active).await;
    assert_eq!(
        report.map(|it| it.balanced).map_err(|it| it.code),
        Err(ErrorCode::TryLater)
    );
}
