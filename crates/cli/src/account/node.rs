//! What the commands for accounts need of their node.

use std::time::Duration;

use anyhow::{Result, ensure};
use trellis_client::Client;
use trellis_client::api::Network;
use trellis_ledger::accounts::ACCOUNTS_PROTOCOL;

/// How long it holds its reply while an action is pending.
pub const WAIT: Duration = Duration::from_secs(30);

pub async fn network_with_accounts(node: &Client) -> Result<Network> {
    let network = node.network().await?;
    ensure!(
        network.charter.protocol >= ACCOUNTS_PROTOCOL,
        "accounts need version {ACCOUNTS_PROTOCOL} of the protocol; the firms move to it with `trellis trust plan --charter protocol={ACCOUNTS_PROTOCOL}`"
    );
    Ok(network)
}
