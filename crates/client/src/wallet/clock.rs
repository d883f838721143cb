//! Choosing an expiry. Ledgers judge it by their close times, so it is reckoned from the latest of those.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::time::{Instant, sleep};
use trellis_ledger::{Hash, JunkRules};

use super::{Nodes, WalletError};
use crate::api::Network;

const POLL: Duration = Duration::from_millis(200);

pub(super) async fn read_network(nodes: &Nodes, expected: Hash) -> Result<Network, WalletError> {
    let (reply, url) = nodes
        .ask(|node| async move { Ok((node.network().await?, node.url().to_owned())) })
        .await?;
    if reply.network == expected {
        Ok(reply)
    } else {
        Err(WalletError::WrongNetwork {
            url,
            found: reply.network,
            expected,
        })
    }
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
    pub async fn expiry_ms(&mut self, nodes: &Nodes, network: Hash) -> Result<u64, WalletError> {
        if let Some((expiry_ms, _)) = self.chosen.filter(|(_, until)| Instant::now() < *until) {
            return Ok(expiry_ms);
        }
        let mut latest = read_network(nodes, network).await?;
        let (first_seen, lifetime_ms) = (latest.as_of, latest.charter.max_lifetime_ms);
        // After a stall the last close time is old, and an expiry reckoned from it would pass with the next ledger.
        // Two new ledgers tell that from a wrong clock here; the first may have been proposed before the stall.
        while age_ms(&latest) > self.lead_ms + lifetime_ms / 4 {
            if latest.as_of >= first_seen.saturating_add(2) {
                self.lead_ms = age_ms(&latest);
                break;
            }
            sleep(POLL).await;
            latest = read_network(nodes, network).await?;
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
    let now = SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default();
    (now.as_millis() as u64).saturating_sub(latest.close_time_ms)
}
