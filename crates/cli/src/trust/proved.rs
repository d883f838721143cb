//! What an edit takes from the network, proved by seals: what it follows, and any part of the map or the rulebook that it copies.
//!
//! The genesis may come from the node itself. An edit names its network by the hash of the genesis, so one that was drafted
//! from a false genesis is void on the real network.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use trellis_client::api::ErrorCode;
use trellis_client::wallet::{Nodes, Verifier};
use trellis_client::{Client, restarts};
use trellis_ledger::trust::{Follower, Motions, TrustMap};
use trellis_ledger::{Genesis, Hash, Rulebook};

use crate::clock::now_ms;

/// An idle network closes a ledger every 8 s. The rest is for a clock that is a little ahead, and for a slow slot.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(250);

pub struct Proved {
    pub map: TrustMap,
    pub rulebook: Rulebook,
}

impl Proved {
    /// Waits for a ledger that closes after now. An older one would let the node hide a change, and so bring back a key that
    /// has just been replaced. This machine's clock may be slow, so it is also no earlier than ledger `since`, from which the
    /// edit takes its serial.
    pub async fn read(
        node: &Client,
        network: Hash,
        firm: &str,
        since: u64,
        restarts_in: &Path,
    ) -> Result<Proved> {
        let (began, began_ms) = (Instant::now(), now_ms());
        let genesis = genesis_of(node, network).await?;
        let restarts = restarts::installed(restarts_in, &network)?;
        let mut verifier = Verifier::new(&genesis, firm).with_restarts(restarts);
        let nodes = Nodes::new(vec![node.clone()])?;
        while began.elapsed() < PATIENCE {
            let sealed = nodes.rulebook(&mut verifier).await.context(
                "this edit copies from the rules in force, and the node does not prove them. \
                 If the network has been restarted, give --restarts-in",
            )?;
            let roster = &verifier.newest().roster;
            let is_new = sealed.header.close_time_ms >= began_ms && sealed.header.sequence >= since;
            if is_new && sealed.header.trust_map == roster.hash() {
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

/// Each firm's latest edit and the firms' last decision, and the ledger that they are as of. An old one can only make a new edit void.
pub async fn motions(node: &Client, network: Hash, restarts_in: &Path) -> Result<(Motions, u64)> {
    // Any quorum convinces a reader who names no firm. The firm's own may be the very thing that has failed.
    let mut first = Follower::from_genesis(&genesis_of(node, network).await?, "");
    first.restarts = restarts::installed(restarts_in, &network)?;
    let (nodes, first) = (Nodes::new(vec![node.clone()])?, &first);
    let sealed = nodes.ask(|node| async move {
        let (sealed, mut follower) = (node.motions().await?.sealed, first.clone());
        let header = &sealed.header;
        node.follow_trust_map(&mut follower, header.sequence)
            .await?;
        // A firm that has lost its key must be able to replace it while a liar withholds its seals.
        let (roster, seals) = (follower.restarts.widen(&follower.roster), &sealed.seals);
        let sealers = roster.sealers(&network, header, seals);
        if header.sequence == 0
            || roster.holds_a_quorum(&sealers)
            || roster.cannot_all_be_lying(&sealers)
        {
            Ok(sealed)
        } else {
            Err(ErrorCode::NotYet.because("its seals are too few").into())
        }
    });
    let sealed = sealed.await?;
    // The genesis has no seals, and no edits.
    if sealed.header.sequence == 0 {
        return Ok((Motions::default(), 0));
    }
    let motions = (sealed.open()).context("its edits are not those of its ledger")?;
    Ok((motions, sealed.header.sequence))
}

async fn genesis_of(node: &Client, network: Hash) -> Result<Genesis> {
    let genesis = node.genesis().await?;
    ensure!(
        genesis.hash() == network && genesis.check().is_ok(),
        "the node's genesis is not that of the network {network}; ask another node"
    );
    Ok(genesis)
}
