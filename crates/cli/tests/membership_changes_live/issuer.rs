//! Payments by a consortium's issuer, who holds its only output.

use std::time::Duration;

use trellis_client::Client;
use trellis_client::api::PaymentStatus;
use trellis_ledger::{Output, Payment, PaymentBuilder};
use trellis_node::key_file;

use crate::consortium::Consortium;

fn with_client<T>(it: &Consortium, node: &str, ask: impl AsyncFnOnce(Client) -> T) -> T {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async { ask(Client::new(&it.api(node)).unwrap()).await })
}

pub fn final_answer(it: &Consortium, node: &str, payment: &Payment) -> PaymentStatus {
    with_client(it, node, async |client| {
        loop {
            let answer = client.submit(payment, Duration::from_secs(5)).await;
            if let Some(answer) = answer.ok().filter(|answer| answer.status.is_final()) {
                return answer.status;
            }
        }
    })
}

/// The issuer pays itself the one unit that it holds in output `input`.
pub fn pay(it: &Consortium, node: &str, input: u64) -> Payment {
    let issuer = key_file::read(&it.path("issuer.key")).unwrap();
    let now_ms = with_client(it, node, async |client| {
        client.network().await.unwrap().close_time_ms
    });
    let payment = PaymentBuilder {
        expiry_ms: now_ms + 140_000,
        inputs: vec![input],
        outputs: vec![Output {
            owner: issuer.public(),
            asset: 0,
            amount: 1,
        }],
        ..Default::default()
    };
    let payment = payment
        .sign(&it.network.parse().unwrap(), &[&issuer])
        .unwrap();
    assert!(matches!(
        final_answer(it, node, &payment),
        PaymentStatus::Confirmed { .. }
    ));
    payment
}
