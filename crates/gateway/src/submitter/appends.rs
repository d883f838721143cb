//! Makes the requests that a [`Dispatcher`] asks for, so that each append gets into the ledger once.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};
use trellis_client::api::Progress;
use trellis_client::dispatch::{Dispatcher, Errand, Offered, Why};
use trellis_client::{Client, ClientError};
use trellis_ledger::{Hash, Payment};

use super::{NODE_TIME, offer};
use crate::metrics::Metrics;

/// What the writer tells of its appends in flight, which are few.
pub enum News {
    Signed(Hash, Payment),
    /// A twin has sent it, or died before it could.
    Adopted(Hash, Payment),
    Ended {
        id: Hash,
        was_accepted: bool,
    },
}

enum Reply {
    Offer(usize, Hash, Offered),
    Progress(usize, Vec<Hash>, Vec<Progress>),
}

pub async fn dispatch(
    nodes: Vec<Client>,
    metrics: Arc<Metrics>,
    mut news: mpsc::UnboundedReceiver<News>,
) -> Infallible {
    let (mut dispatcher, mut errands) = (Dispatcher::new(nodes.len()), JoinSet::new());
    let began = Instant::now();
    let now_ms = || began.elapsed().as_millis() as u64;
    loop {
        for errand in dispatcher.poll(now_ms()) {
            let (Errand::Offer { node, .. } | Errand::Ask { node, .. }) = errand;
            errands.spawn(run(nodes[node].clone(), errand, metrics.clone()));
        }
        let wake_ms = dispatcher.wake_ms(now_ms());
        let wake = began + Duration::from_millis(wake_ms.unwrap_or(0));
        tokio::select! {
            Some(news) = news.recv() => match news {
                News::Signed(id, payment) => dispatcher.send(now_ms(), id, payment),
                News::Adopted(id, payment) => dispatcher.adopt(now_ms(), id, payment),
                News::Ended { id, was_accepted } => dispatcher.end(now_ms(), &id, was_accepted),
            },
            Some(reply) = errands.join_next() => match reply.expect("errands never panic") {
                Reply::Offer(node, id, offered) => dispatcher.on_offer(now_ms(), node, &id, offered),
                Reply::Progress(node, ids, seen) => dispatcher.on_progress(now_ms(), node, &ids, &seen),
            },
            () = sleep_until(wake), if wake_ms.is_some() => {}
            else => return std::future::pending().await,
        }
    }
}

async fn run(client: Client, errand: Errand, metrics: Arc<Metrics>) -> Reply {
    match errand {
        Errand::Offer {
            node,
            id,
            payment,
            why,
        } => {
            match why {
                Why::First => {}
                Why::Second => _ = metrics.second_copies.inc(),
                Why::Again => _ = metrics.payments_resent.inc(),
            }
            let offered = offer(&client, std::slice::from_ref(&payment), why == Why::Again);
            let offered = match offered.await {
                Ok(refused) if refused.is_empty() => Offered::Taken,
                Ok(_) => Offered::Refused,
                Err(ClientError::Silent { .. }) => Offered::Unanswered,
                Err(error) => {
                    if !error.may_retry() {
                        tracing::warn!(node = client.url(), %error, "a node refuses appends");
                    }
                    Offered::Refused
                }
            };
            Reply::Offer(node, id, offered)
        }
        Errand::Ask { node, ids } => {
            let seen = match timeout(NODE_TIME, client.progress(&ids)).await {
                Ok(Ok(reply)) => reply.progress,
                Ok(Err(_)) | Err(_) => Vec::new(),
            };
            Reply::Progress(node, ids, seen)
        }
    }
}
