//! Gathers the orders of a few milliseconds into one request to `/v1/orders`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::{mpsc, oneshot};

use super::api::{Call, Failure};
use super::balancer::Balancer;

const MOST_ORDERS: usize = 1_000;

type Reply = Result<Bytes, Failure>;
/// An order's JSON, and who waits for its answer.
type Waiting = (String, oneshot::Sender<Reply>);

/// A reply waits for its slowest order, so a back end has one of these for each way that an order can take.
pub struct Bulk(mpsc::UnboundedSender<Waiting>);

#[derive(Deserialize)]
struct Answers<'a> {
    #[serde(borrow)]
    answers: Vec<Answer<'a>>,
}

#[derive(Deserialize)]
struct Answer<'a> {
    #[serde(borrow)]
    payment: Option<&'a RawValue>,
    error: Option<Failure>,
}

impl Bulk {
    pub fn start(api: Arc<Balancer>, gather: Duration) -> Bulk {
        let (sender, mut orders) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut waiting = Vec::new();
            while orders.recv_many(&mut waiting, MOST_ORDERS).await > 0 {
                let is_full = waiting.len() == MOST_ORDERS;
                tokio::spawn(send(api.clone(), std::mem::take(&mut waiting)));
                if !is_full {
                    tokio::time::sleep(gather).await;
                }
            }
        });
        Bulk(sender)
    }

    /// Answers as the call's own route would.
    pub async fn send(&self, call: &Call) -> Reply {
        let kind = call.path.trim_start_matches("/v1/").trim_end_matches('s');
        let (key, body) = (
            call.key.as_deref().unwrap_or_default(),
            String::from_utf8_lossy(&call.body),
        );
        let (asker, reply) = oneshot::channel();
        _ = self
            .0
            .send((format!(r#"{{"key":"{key}","{kind}":{body}}}"#), asker));
        reply
            .await
            .unwrap_or_else(|_| Err(Failure::senseless("an order in bulk got no answer")))
    }
}

async fn send(api: Arc<Balancer>, waiting: Vec<Waiting>) {
    let (orders, askers): (Vec<String>, Vec<_>) = waiting.into_iter().unzip();
    let body = format!(r#"{{"orders":[{}]}}"#, orders.join(","));
    let replies = api
        .send(&Call::post("/v1/orders", None, body))
        .await
        .and_then(split);
    let replies = replies.unwrap_or_else(|failure| vec![Err(failure); askers.len()]);
    askers
        .into_iter()
        .zip(replies)
        .for_each(|(asker, reply)| _ = asker.send(reply));
}

fn split(body: Bytes) -> Result<Vec<Reply>, Failure> {
    let Answers { answers } = serde_json::from_slice(&body).map_err(Failure::senseless)?;
    let reply = |Answer { payment, error }| match error {
        Some(failure) => Err(failure),
        None => Ok(body.slice_ref(payment.map_or("", RawValue::get).as_bytes())),
    };
    Ok(answers.into_iter().map(reply).collect())
}
