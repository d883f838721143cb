//! The screening service's answer to one question clears no other.

use std::collections::HashMap;

use axum::http::HeaderMap;
use parking_lot::Mutex;
use serde_json::json;

use super::*;
use crate::config;
use crate::webhooks::Webhooks;

/// By `webhook-id`.
type Answers = Arc<Mutex<HashMap<String, &'static str>>>;

/// It refuses whatever names mallory. Like any receiver of webhooks it tells a copy by its id, and answers that as before.
async fn screening_service(answers: Answers) -> Webhooks {
    let answer = async move |headers: HeaderMap, question: String| {
        let id = headers["webhook-id"].to_str().unwrap().into();
        let verdict = match question.contains("mallory") {
            true => "refuse",
            false => "allow",
        };
        json!({ "verdict": *answers.lock().entry(id).or_insert(verdict) }).to_string()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let hook = config::Webhook {
        url: url.clone(),
        secret: "whsec_c2VjcmV0".into(),
    };
    Webhooks::new(&hook, Some(url), crate::http::client(None).unwrap()).unwrap()
}

impl Fixture {
    /// As the intake does.
    async fn decide_asking(&mut self, service: &Webhooks, order: Order) -> Decision {
        let Decision::Unscreened(asked) = self.decide(order.clone()).await else {
            panic!("not screened");
        };
        let claim = order.claim().unwrap();
        let answer = service.screen("payment.proposed", &claim.id, &asked).await;
        claim.origin.note_screening(*asked, answer);
        self.decide(order).await
    }
}

/// A request that was allowed but then got `retry: true` has not used up its key.
#[tokio::test]
async fn a_payment_is_not_screened_as_a_copy_of_another_that_had_its_key() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.books.policy = Fixture::with_rules(true).await.books.policy;
    let (answers, keys) = (Answers::default(), fixture.books.keys.clone());
    let service = screening_service(answers.clone()).await;
    let claim_for = |kind, to| {
        let origin = Origin::new(Some("back-end"), kind, json!({ "to": to }));
        Claim::new(&keys, "key", origin)
    };
    for _ in 0..2 {
        let harmless = Order::Reserve(Reserve {
            claim: claim_for(PaymentKind::Remittance, "grandmother"),
            from: "ann".into(),
            price: GETS,
            duration_ms: LEASE_MS,
        });
        let Decision::Reserved(reservation) = fixture.decide_asking(&service, harmless).await
        else {
            panic!("not reserved");
        };
        // The payee's firm is unavailable.
        fixture.books.release(&reservation).await.unwrap();
    }
    assert_eq!(answers.lock().len(), 1, "a true copy has the same id");

    let forbidden = Order::Pay(Pay {
        claim: claim_for(PaymentKind::Payment, "mallory"),
        ..pay("key", 10)
    });
    let decision = fixture.decide_asking(&service, forbidden).await;
    assert_eq!(refusal(decision), ErrorCode::Declined);
}
