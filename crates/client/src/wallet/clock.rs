//! Learning the time from the nodes, and choosing an expiry. Ledgers judge it by their close times, so it is reckoned from
//! the latest of those.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use trellis_ledger::{Genesis, Hash, JunkRules, Verifier};

use super::following::{Survivors, more_than_may_lie, on_survivors_word};
use super::staleness::{now_ms, stalled_since};
use super::{Nodes, WalletError};
use crate::api::Network;
use crate::{Client, ClientError};

const POLL: Duration = Duration::from_millis(200);

impl Nodes {
    /// The network's latest close time and rules, from a node that is not stalled if there is one. Later requests go to that
    /// node first. The close time is never far ahead of the true one.
    pub async fn network(&self, genesis: &Genesis) -> Result<Network, ClientError> {
        let network = genesis.hash();
        let read = |node: Client| async move {
            let reply = node.network().await?;
            if reply.network != network {
                return Err(node.of_another_network(reply.network, network));
            }
            check_time(&node, &reply, genesis).await?;
            Ok(reply)
        };
        self.ask_the_newest(read, |it| stalled_since(it.close_time_ms))
            .await
    }

    /// Makes a node that is not stalled the first to be asked, if there is one.
    pub(super) async fn leave_a_stalled_node(&self) -> Result<(), ClientError> {
        let read = |node: Client| async move { node.network().await };
        self.ask_the_newest(read, |it| stalled_since(it.close_time_ms))
            .await
            .map(drop)
    }
}

/// A payment whose expiry is far ahead is neither taken nor expired, and ties its inputs up until then. So a time that is
/// ahead of this machine's clock needs seals.
async fn check_time(node: &Client, reply: &Network, genesis: &Genesis) -> Result<(), ClientError> {
    let slack_ms = genesis.charter.max_lifetime_ms / 4;
    if reply.close_time_ms <= now_ms().saturating_add(slack_ms) {
        return Ok(());
    }
    // A reader who names no firm of the map is convinced by any quorum.
    let verifier = Verifier::new(genesis, "");
    let survivors = Survivors {
        at_least: more_than_may_lie(genesis),
        are_needed: false,
    };
    let newest = on_survivors_word(node, verifier, survivors).await?;
    let sealed = node.own_rulebook().await?;
    let proved_ms = sealed.sealed.header.close_time_ms;
    if newest.believes(&sealed.sealed) && reply.close_time_ms <= proved_ms.saturating_add(slack_ms)
    {
        return Ok(());
    }
    Err(node.garbled("its time is ahead of this machine's clock, and no seals prove it"))
}

pub(super) async fn read_genesis(nodes: &Nodes, expected: Hash) -> Result<Genesis, WalletError> {
    let (genesis, url) = nodes
        .ask(|node| async move { Ok((node.genesis().await?, node.url().to_owned())) })
        .await?;
    match genesis.hash() {
        found if found == expected => Ok(genesis),
        found => Err(WalletError::WrongNetwork {
            url,
            found,
            expected,
        }),
    }
}

/// Whether a payment was signed under a false time, as older versions could be made to. No ledger will take it for long.
pub(super) fn is_postdated(expiry_ms: u64, latest: &Network, genesis: &Genesis) -> bool {
    let lifetimes_ms = genesis.charter.max_lifetime_ms.saturating_mul(2);
    expiry_ms.saturating_sub(lifetimes_ms) > latest.close_time_ms.max(now_ms())
}

#[derive(Default)]
pub(super) struct Clock {
    /// The last expiry chosen, and until when it is good to use again.
    chosen: Option<(u64, Instant)>,
    /// How far this machine's clock was found to be ahead of the close times.
    lead_ms: u64,
    /// The rules that came with the last expiry chosen.
    pub junk: JunkRules,
}

impl Clock {
    /// Half a lifetime past the last close time: room for a node that lags, and for a network that pauses.
    pub async fn expiry_ms(
        &mut self,
        nodes: &Nodes,
        genesis: &Genesis,
    ) -> Result<u64, WalletError> {
        if let Some((expiry_ms, _)) = self.chosen.filter(|(_, until)| Instant::now() < *until) {
            return Ok(expiry_ms);
        }
        let mut latest = nodes.network(genesis).await?;
        let (first_seen, lifetime_ms) = (latest.as_of, genesis.charter.max_lifetime_ms);
        // After a stall the last close time is old, and an expiry reckoned from it would pass with the next ledger.
        // Two new ledgers tell that from a wrong clock here; the first may have been proposed before the stall.
        while age_ms(&latest) > self.lead_ms + lifetime_ms / 4 {
            if latest.as_of >= first_seen.saturating_add(2) {
                self.lead_ms = age_ms(&latest);
                break;
            }
            sleep(POLL).await;
            latest = nodes.network(genesis).await?;
        }
        let expiry_ms = latest.close_time_ms.saturating_add(lifetime_ms / 2);
        self.junk = latest.junk;
        self.chosen = Some((
            expiry_ms,
            Instant::now() + Duration::from_millis(lifetime_ms / 32),
        ));
        Ok(expiry_ms)
    }
}

fn age_ms(latest: &Network) -> u64 {
    now_ms().saturating_sub(latest.close_time_ms)
}
