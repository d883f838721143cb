//! Clients that send payments with the shipped wallet's own code, which tries its nodes in turn and hedges.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::time::timeout_at;
use trellis_client::api::ErrorCode;
use trellis_client::wallet::{Attempt, Nodes};
use trellis_client::{Client, ClientError};

use super::entry::Entrances;
use super::line::{Line, Verdict};
use super::order::Signed;
use crate::clock::{Clock, Micros};
use crate::record::{Ask, Word};

const NODES_A_WALLET: usize = 3;

/// For each node, one wallet that sends all the payments which enter there.
pub struct Hedgers(Vec<Hedger>);

struct Hedger {
    /// Its own node, and then nodes of other firms, drawn as a retry's would be.
    nodes: Vec<usize>,
    policy: Nodes,
}

impl Hedgers {
    pub fn new(apis: &[Client], entrances: &Entrances, seed: u64) -> Result<Hedgers, ClientError> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let hedger = |own: usize| {
            let mut nodes = vec![own];
            while nodes.len() < NODES_A_WALLET {
                let firms = Vec::from_iter(nodes.iter().map(|node| entrances.firm_of(*node)));
                let is_new = |node| !firms.contains(&entrances.firm_of(node));
                nodes.push(entrances.draw(0, &mut rng, is_new));
            }
            let policy = Nodes::new(nodes.iter().map(|node| apis[*node].clone()).collect())?;
            Ok(Hedger { nodes, policy })
        };
        let hedgers = (0..apis.len()).map(hedger);
        hedgers.collect::<Result<_, _>>().map(Hedgers)
    }

    pub async fn deliver(
        &self,
        lines: &[Line],
        entrances: &Entrances,
        clock: Clock,
        signed: &Signed,
        entry: usize,
        give_up_at: Micros,
    ) -> Verdict {
        let Hedger { nodes, policy } = &self.0[entry];
        let (has_tried, first_sent) = (&AtomicBool::new(false), &OnceLock::new());
        let attempt = |attempt: Attempt| async move {
            let (node, not_yet) = (nodes[attempt.node], || ErrorCode::NotYet.because("").into());
            // As under the retry rules, no client turns to a liar, whose answers the check could not judge.
            if !entrances.is_welcome(node) {
                return Err(not_yet());
            }
            let ask = match has_tried.swap(true, Relaxed) {
                false => Ask::Payment,
                true if attempt.is_repeat => Ask::Retry,
                true => Ask::Failover,
            };
            let heard = lines[node].ask(ask, signed).await;
            let heard = heard.map_err(|_| not_yet())?;
            if ask == Ask::Payment {
                _ = first_sent.set(heard.sent);
            }
            heard.word.is_final().then_some(heard).ok_or_else(not_yet)
        };
        let deadline = clock.instant(give_up_at);
        let (word, at) = match timeout_at(deadline, policy.deliver_by(attempt)).await {
            Ok(Ok(heard)) => (heard.word, heard.heard),
            _ => (Word::Silent, give_up_at),
        };
        let sent = first_sent.get().copied();
        Verdict { word, at, sent }
    }
}
