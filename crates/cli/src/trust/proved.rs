//! The trust map and the rulebook in force, proved by seals, for an edit that copies some part of them.
//!
//! The genesis may come from the node itself. An edit names its network by the hash of the genesis, so one that was drafted
//! from a false genesis is void on the real network.

use std::path::Path;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use trellis_client::wallet::{Nodes, Verifier};
use trellis_client::{Client, restarts};
use trellis_ledger::trust::TrustMap;
use trellis_ledger::{Hash, Rulebook};

/// An idle network closes a ledger every 8 s. The rest is for a clock that is a little ahead, and for a slow slot.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(250);

pub struct Proved {
    pub map: TrustMap,
    pub rulebook: Rulebook,
}

impl Proved {
    /// Waits for a ledger that closes after now. An older one would let the node hide a change, and so bring back a key that
    /// has just been replaced.
    pub async fn read(
        node: &Client,
        network: Hash,
        firm: &str,
        restarts_in: &Path,
    ) -> Result<Proved> {
        let (began, began_ms) = (Instant::now(), now_ms());
        let genesis = node.genesis().await?;
        ensure!(
            genesis.hash() == network && genesis.check().is_ok(),
            "the node's genesis is not that of the network {network}; ask another node"
        );
        let restarts = restarts::installed(restarts_in, &network)?;
        let mut verifier = Verifier::new(&genesis, firm).with_restarts(restarts);
        let nodes = Nodes::new(vec![node.clone()])?;
        while began.elapsed() < PATIENCE {
            let sealed = nodes.rulebook(&mut verifier).await.context(
                "this edit copies from the rules in force, and the node does not prove them. \
                 If the network has been restarted, give --restarts-in",
            )?;
            let roster = &verifier.newest().roster;
            if sealed.header.close_time_ms >= began_ms && sealed.header.trust_map == roster.hash() {
                return Ok(Proved {
                    map: roster.map().clone(),
                    rulebook: sealed.rulebook,
                });
            }
            tokio::time::sleep(POLL).await;
        }
        bail!(
            "the node has proved no new ledger in {} s, so its rules may be out of date; ask another node, or check this machine's clock",
            PATIENCE.as_secs()
        )
    }
}

pub fn now_ms() -> u64 {
    let now = SystemTime::now().duration_since(UNIX_EPOCH);
    now.unwrap_or_default().as_millis() as u64
}
