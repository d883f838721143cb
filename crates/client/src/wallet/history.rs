//! Looking in the key's history for payments that the journal lacks.

use trellis_ledger::{AssetId, Hash, PublicKey};

use super::journal::Journal;
use super::purse::Coin;
use super::{Nodes, WalletError};
use crate::Client;
use crate::api::{ErrorCode, HistoryEntry, MAX_PAGE};

/// Most checks find a payment or two since the last.
const FIRST_PAGE: u32 = 16;

/// What else one node must say, before its history is read. Its reads never go backward, so the history is no older.
#[derive(Clone, Copy, Default)]
pub(super) struct Also {
    /// It must have a ledger that closed after this time.
    pub closed_after_ms: Option<u64>,
    /// It is to list the oldest unspent outputs of this asset.
    pub oldest_of: Option<AssetId>,
}

pub(super) struct Findings {
    pub as_of: u64,
    /// Payments that spent the key's money and are not in the journal: the newest, and at most a page of them.
    pub unrecorded: Vec<Hash>,
    /// Whether there was one that the wallet [expects](super::Wallet::expect), which may have spent a baton.
    pub has_expected: bool,
    pub oldest: Vec<Coin>,
}

/// Reads back to the ledger up to which the journal was last checked, so each stranger's dust is read once.
pub(super) async fn examine(
    nodes: &Nodes,
    journal: &Journal,
    owner: &PublicKey,
    also: Also,
) -> Result<Findings, WalletError> {
    let checked = journal.standing().checked;
    let is_new = |entry: &&HistoryEntry| entry.ledger > checked;
    let read = |node: Client| async move {
        if let Some(ms) = also.closed_after_ms
            && node.network().await?.close_time_ms <= ms
        {
            return Err(ErrorCode::NotYet.because("the node lags").into());
        }
        let mut oldest = Vec::new();
        if also.oldest_of.is_some() {
            let page = node.outputs(owner, also.oldest_of, 0, MAX_PAGE).await?;
            oldest.extend(page.outputs.iter().map(Coin::from));
        }
        let mut page = node.history(owner, None, FIRST_PAGE).await?;
        let (as_of, mut has_expected) = (page.as_of, false);
        loop {
            let spends = (page.entries.iter().filter(is_new))
                .filter(|entry| entry.movements.iter().any(|it| it.spent.0 > 0))
                .filter_map(|entry| entry.payment);
            let (expected, others): (Vec<_>, _) =
                spends.partition(|id| journal.expected.lock().contains(id));
            has_expected |= !expected.is_empty();
            let unrecorded = journal.lacking(others);
            match page.entries.last().filter(is_new) {
                Some(last) if page.more && unrecorded.as_ref().is_ok_and(Vec::is_empty) => {
                    page = node.history(owner, Some(&last.cursor), MAX_PAGE).await?;
                }
                _ => {
                    return Ok(unrecorded.map(|unrecorded| Findings {
                        as_of,
                        unrecorded,
                        has_expected,
                        oldest,
                    }));
                }
            }
        }
    };
    nodes.ask(read).await?
}
