//! An installed restart makes its survivors a quorum of the map that it halts. Once it is void, they must be one no longer.

use std::fs;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use trellis_client::wallet::{Nodes, Verifier};
use trellis_client::{Client, restarts};

/// Renames the file of each restart in `home` that a ledger proves void. That ledger must have closed after the restart was
/// installed, since one from before its occasion would look the same.
pub async fn retire(home: &Path, nodes: &Nodes, verifier: &Verifier) -> Result<()> {
    let (network, roster) = (&verifier.newest().network, &verifier.newest().roster);
    let mut plans = restarts::installed_files(home, network)?;
    plans.retain(|(_, it)| it.edit.restart().is_some_and(|it| it.map == roster.hash()));
    if plans.is_empty() {
        return Ok(());
    }
    // A node that cannot say is not asked again, since the network may still be halted.
    let ask = |node: Client| async move { Ok(node.motions().await.ok().map(|it| it.sealed)) };
    let proved = nodes.ask(ask).await?.filter(|it| {
        it.header.trust_map == roster.hash()
            && roster.holds_a_quorum(&roster.sealers(network, &it.header, &it.seals))
    });
    let Some((motions, sealed)) = proved.and_then(|it| Some((it.open()?, it))) else {
        return Ok(());
    };
    let closed = UNIX_EPOCH + Duration::from_millis(sealed.header.close_time_ms);
    for (path, plan) in plans {
        if !motions.are_occasion_for(&plan.edit) && fs::metadata(&path)?.modified()? < closed {
            fs::rename(&path, path.with_extension("void"))?;
        }
    }
    Ok(())
}
