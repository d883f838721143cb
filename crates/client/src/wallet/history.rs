//! Looking in the key's history for payments that the journal lacks.

use trellis_ledger::{AssetId, Hash, PublicKey};

use super::journal::Journal;
use super::purse::Coin;
use super::{Nodes, WalletError};
use crate::api::{Balances, ErrorCode, HistoryEntry, MAX_PAGE, OutputStatus};
use crate::{Client, ClientError};

/// Most checks find a payment or two since the last.
const FIRST_PAGE: u32 = 16;

/// What else one node must say, before its history is read. Its reads never go backward, so the history is no older.
#[derive(Clone, Copy, Default)]
pub(super) struct Also {
    /// It must have a ledger that closed after this time.
    pub closed_after_ms: Option<u64>,
    /// It is to list the oldest unspent outputs of this asset.
    pub oldest_of: Option<AssetId>,
    /// It is to say which batons are gone, even if no expected payment may have spent one.
    pub checks_batons: bool,
}

#[derive(Default)]
pub(super) struct Findings {
    pub as_of: u64,
    /// Payments that spent the key's money and are not in the journal: the newest, and at most a page of them.
    pub unrecorded: Vec<Hash>,
    /// Whether there was one that the wallet [expects](super::Wallet::expect), which may have spent a baton.
    pub has_expected: bool,
    pub oldest: Vec<Coin>,
    /// The journal's batons that are spent, or that a node had made up.
    pub gone_batons: Vec<Coin>,
    /// The journal has never been checked, the key's money is older than all that the node remembers, and it has not paid
    /// since. So nothing tells a cleared journal from that of a key which has never paid.
    pub is_blind: bool,
}

/// Reads back to the ledger up to which the journal was last checked, so each stranger's dust is read once. It makes do with
/// what a node remembers, unless that leaves it blind and another node has the rest.
pub(super) async fn examine(
    nodes: &Nodes,
    journal: &Journal,
    owner: &PublicKey,
    also: Also,
) -> Result<Findings, WalletError> {
    let read = |node: Client, may_be_short: bool| async move {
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
        let node = &node;
        let history = || async move {
            match read_history(node, journal, owner, None).await {
                Err(error) if may_be_short && is_forgotten(&error) => {
                    // A node that keeps no indexes at all refuses this too.
                    let held = node.balances(owner).await?;
                    read_history(node, journal, owner, Some(held)).await
                }
                found => found,
            }
        };
        let first = match history().await? {
            Ok(found) if found.has_expected || also.checks_batons => Findings { oldest, ..found },
            found => return Ok(found.map(|found| Findings { oldest, ..found })),
        };
        // A lost payment may spend a baton at any moment, so the history is read once more after the batons.
        let gone_batons = gone_batons(node, journal, owner).await?;
        Ok(history().await?.map(|later| Findings {
            unrecorded: later.unrecorded,
            gone_batons,
            ..first
        }))
    };
    let found = nodes.ask(|node| read(node, true)).await??;
    if found.is_blind {
        return (nodes.ask(|node| read(node, false)).await).unwrap_or(Ok(found));
    }
    Ok(found)
}

async fn gone_batons(
    node: &Client,
    journal: &Journal,
    owner: &PublicKey,
) -> Result<Vec<Coin>, ClientError> {
    let (batons, mut gone) = (journal.standing().batons.clone(), Vec::new());
    for (asset, baton) in batons {
        let Some(coin) = baton.coin else { continue };
        let is_gone = match node.output(coin.number).await?.status {
            OutputStatus::Spent => true,
            OutputStatus::Unspent { output } => !coin.is(&output, owner, asset),
            // The node may lag.
            OutputStatus::NotYet => false,
        };
        gone.extend(is_gone.then_some(coin));
    }
    Ok(gone)
}

fn is_forgotten(error: &ClientError) -> bool {
    error.code() == Some(ErrorCode::NoIndex)
}

/// Given what the key `held` just before, it stops where the node's memory does. The outer error is the node's.
async fn read_history(
    node: &Client,
    journal: &Journal,
    owner: &PublicKey,
    held: Option<Balances>,
) -> Result<Result<Findings, WalletError>, ClientError> {
    let checked = journal.standing().checked;
    let is_new = |entry: &&HistoryEntry| entry.ledger > checked;
    let (mut found, mut cursor, mut has_paid) = (Findings::default(), None::<String>, false);
    // What the entries so far leave unexplained.
    let mut older = held;
    loop {
        let limit = cursor.as_ref().map_or(FIRST_PAGE, |_| MAX_PAGE);
        let page = match (node.history(owner, cursor.as_deref(), limit).await, &older) {
            (Err(error), Some(older)) if is_forgotten(&error) => {
                let has_old_money = older.balances.iter().any(|it| it.amount.0 > 0);
                found.is_blind = checked == 0 && !has_paid && has_old_money;
                found.as_of = older.as_of;
                return Ok(Ok(found));
            }
            (page, _) => page?,
        };
        if cursor.is_none() {
            found.as_of = page.as_of;
        }
        let spends = (page.entries.iter().filter(is_new))
            .filter(|entry| entry.movements.iter().any(|it| it.spent.0 > 0))
            .filter_map(|entry| entry.payment);
        let (expected, others): (Vec<_>, Vec<_>) =
            spends.partition(|id| journal.expected.lock().contains(id));
        found.has_expected |= !expected.is_empty();
        has_paid |= !others.is_empty();
        match journal.lacking(others) {
            Ok(unrecorded) => found.unrecorded = unrecorded,
            Err(error) => return Ok(Err(error)),
        }
        if let Some(older) = &mut older {
            take_off_what_was_received(older, &page.entries);
        }
        match page.entries.last().filter(is_new) {
            Some(last) if page.more && found.unrecorded.is_empty() => {
                cursor = Some(last.cursor.clone());
            }
            _ => return Ok(Ok(found)),
        }
    }
}

fn take_off_what_was_received(held: &mut Balances, entries: &[HistoryEntry]) {
    let counted = entries.iter().filter(|entry| entry.ledger <= held.as_of);
    for moved in counted.flat_map(|entry| &entry.movements) {
        if let Some(balance) = held.balances.iter_mut().find(|it| it.asset == moved.asset) {
            balance.amount.0 = balance.amount.0.saturating_sub(moved.received.0);
        }
    }
}
