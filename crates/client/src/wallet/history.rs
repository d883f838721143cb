//! Looking in the key's history for payments that the journal lacks.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::timeout;
use trellis_ledger::{AssetId, Hash, PublicKey};

use super::journal::Journal;
use super::purse::Coin;
use super::staleness::stalled_since;
use super::{Nodes, Notary, WalletError};
use crate::api::{Balances, ErrorCode, HistoryEntry, MAX_PAGE, OutputStatus};
use crate::{Client, ClientError};

/// Most checks find a payment or two since the last.
const FIRST_PAGE: u32 = 16;
/// A node that has not shown a ledger by then is no witness.
const WITNESS_TIME: Duration = Duration::from_secs(5);
/// The same, if another node can take its place.
const SPARE_WITNESS_TIME: Duration = Duration::from_secs(2);

/// What else a node must say, before its history is read. Its reads never go backward, so the history is no older.
#[derive(Clone, Copy, Default)]
pub(super) struct Also {
    /// No baton guards the next payment, so the history alone must. Several nodes are then read, back to where several last were.
    pub is_thorough: bool,
    /// No fewer than all the nodes will do for that.
    pub asks_all: bool,
    /// Its whole history must add up to the key's balances. That shows a cut where no second node can.
    pub adds_up: bool,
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
    /// A receipt or a second node shows that there is such a ledger, or the wallet has no second node.
    pub is_borne_out: bool,
    /// Payments that spent the key's money and are not in the journal: the newest, and at most a page of them.
    pub unrecorded: Vec<Hash>,
    /// Whether there was one that the wallet [expects](super::Wallet::expect), which may have spent a baton.
    pub has_expected: bool,
    pub oldest: Vec<Coin>,
    /// The journal's batons that are spent, or that a node had made up.
    pub gone_batons: Vec<Coin>,
    /// The node has forgotten a time in which the key may have paid, or its history does not add up to the key's balances.
    pub is_partial: bool,
    /// The wallet has several nodes, and each has shown a whole history with nothing unrecorded.
    pub is_unanimous: bool,
    /// The ledger of the first of `unrecorded`, if a receipt proves it.
    proved_in: Option<u64>,
    is_stalled: bool,
    url: String,
}

impl Findings {
    pub fn is_clean(&self) -> bool {
        !self.is_partial && self.unrecorded.is_empty()
    }

    /// Of several nodes' findings, the highest counts. A payment that no receipt proves may be made up.
    fn rank(&self) -> (bool, bool, bool) {
        (
            self.proved_in.is_some(),
            self.is_clean(),
            !self.unrecorded.is_empty(),
        )
    }
}

/// How many more nodes must be read.
fn lacking<'a>(all: impl IntoIterator<Item = &'a Findings>, enough: usize) -> usize {
    let weight = |it: &Findings| match it.proved_in.is_some() {
        true => enough,
        false => usize::from(it.is_clean() && !it.is_stalled),
    };
    enough.saturating_sub(all.into_iter().map(weight).sum())
}

fn put_best_first(all: &mut Vec<Findings>, enough: usize) {
    // A stalled node has not seen the latest ledgers, so its clean history must not outweigh what enough others show.
    if all.iter().filter(|it| !it.is_stalled).count() >= enough {
        all.retain(|it| !(it.is_stalled && it.is_clean()));
    }
    // A node that lags may list none of the key's money.
    all.sort_by_key(|it| Reverse((it.rank(), !it.is_stalled, !it.oldest.is_empty(), it.as_of)));
}

/// The outer error is the node's, and the inner one the journal's.
type Reading = Result<Result<Findings, WalletError>, ClientError>;

pub(super) struct History<'a> {
    pub nodes: &'a Nodes,
    pub notary: &'a Notary,
    pub journal: &'a Journal,
    pub owner: &'a PublicKey,
    /// The key has signed nothing before this time.
    pub key_made_ms: Option<u64>,
}

impl History<'_> {
    /// Reads back to the ledger up to which the journal was last checked, so a stranger's dust is not read again and again.
    pub async fn examine(&self, also: Also) -> Result<Findings, WalletError> {
        loop {
            let crossings = self.notary.crossings().await;
            self.journal.change_standing(|it| it.cross(&crossings))?;
            let found = self.examine_once(also).await?;
            // A node may have shown a restart meanwhile, and then the reading did not go back far enough.
            if self.notary.crossings().await == crossings {
                return Ok(found);
            }
        }
    }

    async fn examine_once(&self, also: Also) -> Result<Findings, WalletError> {
        let standing = self.journal.standing();
        let since = (standing.witnessed.filter(|_| also.is_thorough)).unwrap_or(standing.checked);
        let (mut all, enough) = (Vec::new(), self.notary.witnesses());
        if also.is_thorough && enough > 1 {
            all = self.witnesses(since, also).await?;
        }
        if lacking(&all, enough) > 0 {
            let also = Also {
                adds_up: since == 0,
                ..also
            };
            let read = |node: Client| async move { self.examine_at(&node, since, also).await };
            let one = self.nodes.ask(read).await??;
            if !also.is_thorough && one.proved_in.is_none() && !one.unrecorded.is_empty() {
                all = self.witnesses(since, also).await?;
            }
            let is_stalled = all.iter().any(|it| it.url == one.url && it.is_stalled);
            all.retain(|it| it.url != one.url);
            all.insert(0, Findings { is_stalled, ..one });
        }
        let is_unanimous =
            all.len() == self.nodes.count().max(2) && all.iter().all(Findings::is_clean);
        put_best_first(&mut all, enough);
        let best = all.remove(0);
        // A ledger that one node makes up must not hide the history up to there.
        let borne_out = all
            .iter()
            .filter(|it| it.rank() == best.rank() && !it.is_stalled)
            .map(|it| it.as_of.max(since))
            .chain(best.proved_in)
            .max();
        Ok(Findings {
            as_of: best.as_of.min(borne_out.unwrap_or(u64::MAX)),
            is_borne_out: borne_out.is_some() || self.nodes.count() == 1,
            is_unanimous,
            ..best
        })
    }

    /// Reads one node after another until enough show a clean history, or one proves a lost payment. A stalled node is no witness.
    async fn witnesses(&self, since: u64, also: Also) -> Result<Vec<Findings>, WalletError> {
        let has_spare = !also.asks_all && self.nodes.count() > self.notary.witnesses();
        let time = if has_spare {
            SPARE_WITNESS_TIME
        } else {
            WITNESS_TIME
        };
        let read = |node: Client| async move {
            let silent = |_| ClientError::Silent {
                url: node.url().into(),
            };
            let latest = timeout(time, node.network()).await.map_err(silent)??;
            let is_stalled = stalled_since(latest.close_time_ms).is_some();
            let found = self.examine_at(&node, since, also).await?;
            Ok(found.map(|it| Findings { is_stalled, ..it }))
        };
        let enough = if also.asks_all {
            self.nodes.count()
        } else {
            self.notary.witnesses()
        };
        let all = self
            .nodes
            .ask_several(read, |all| lacking(all.iter().flatten(), enough));
        all.await.into_iter().collect()
    }

    async fn examine_at(&self, node: &Client, since: u64, also: Also) -> Reading {
        self.notary.admit_quickly(node).await?;
        if also.is_thorough {
            self.notary.note_restarts_at(node).await?;
        }
        if let Some(ms) = also.closed_after_ms
            && node.network().await?.close_time_ms <= ms
        {
            return Err(ErrorCode::NotYet.because("the node lags").into());
        }
        let (mut oldest, url) = (Vec::new(), node.url().to_owned());
        if also.oldest_of.is_some() {
            let page = node
                .outputs(self.owner, also.oldest_of, 0, MAX_PAGE)
                .await?;
            oldest.extend(page.outputs.iter().map(Coin::from));
        }
        let first =
            match self
                .read(node, since, also)
                .await?
                .map(|it| Findings { oldest, url, ..it })
            {
                Ok(found) if found.has_expected || also.checks_batons => found,
                found => return Ok(found),
            };
        // A lost payment may spend a baton at any moment, so the history is read once more after the batons.
        let gone_batons = gone_batons(node, self.journal, self.owner).await?;
        Ok(self.read(node, since, also).await?.map(|later| Findings {
            unrecorded: later.unrecorded,
            proved_in: later.proved_in,
            gone_batons,
            ..first
        }))
    }

    /// Reads the entries after the ledger `since`, as far as the node remembers them.
    async fn read(&self, node: &Client, since: u64, also: Also) -> Reading {
        let is_new = |entry: &&HistoryEntry| entry.ledger > since;
        let (mut found, mut cursor, mut has_paid) = (Findings::default(), None::<String>, false);
        let mut unexplained = None;
        if also.adds_up {
            unexplained = Some(Unexplained::from(node.balances(self.owner).await?));
        }
        loop {
            let limit = if cursor.is_some() || also.is_thorough {
                MAX_PAGE
            } else {
                FIRST_PAGE
            };
            let page = match node.history(self.owner, cursor.as_deref(), limit).await {
                Err(error) if is_forgotten(&error) => match (&cursor, &unexplained) {
                    // This gives the ledger that the next try reflects. A node that keeps no indexes at all refuses it too.
                    (None, None) => {
                        unexplained = Some(node.balances(self.owner).await?.into());
                        continue;
                    }
                    (_, held) => {
                        found.as_of = found.as_of.max(held.as_ref().map_or(0, |it| it.as_of));
                        found.is_partial = !self.remembers_enough(node, has_paid).await?;
                        return Ok(Ok(found));
                    }
                },
                page => page?,
            };
            if cursor.is_none() {
                found.as_of = page.as_of;
            }
            let (expected, others) = self.spends_in(page.entries.iter().filter(is_new));
            found.has_expected |= !expected.is_empty();
            has_paid |= !others.is_empty();
            match self.journal.lacking(others) {
                Ok(unrecorded) => found.unrecorded = unrecorded,
                Err(error) => return Ok(Err(error)),
            }
            if let Some(&id) = found.unrecorded.first() {
                found.proved_in = self.proved_ledger(node, id, &page.entries).await;
                return Ok(Ok(found));
            }
            unexplained
                .iter_mut()
                .for_each(|it| it.take_off(&page.entries));
            match page.entries.last().filter(is_new) {
                Some(last) if page.more => cursor = Some(last.cursor.clone()),
                _ => {
                    found.is_partial = also.adds_up && unexplained.is_some_and(|it| it.is_any());
                    return Ok(Ok(found));
                }
            }
        }
    }

    /// Those that the wallet expects, and the others.
    fn spends_in<'a>(
        &self,
        entries: impl Iterator<Item = &'a HistoryEntry>,
    ) -> (Vec<Hash>, Vec<Hash>) {
        (entries.filter(|entry| entry.movements.iter().any(|it| it.spent.0 > 0)))
            .filter_map(|entry| entry.payment)
            .partition(|id| self.journal.expected.lock().contains(id))
    }

    /// That of the payment `id`, if the key has signed it.
    async fn proved_ledger(
        &self,
        node: &Client,
        id: Hash,
        entries: &[HistoryEntry],
    ) -> Option<u64> {
        let ledger = entries
            .iter()
            .find(|it| it.payment == Some(id))
            .map_or(0, |it| it.ledger);
        let receipt = self.notary.any_receipt(node, id, ledger).await?;
        (receipt.payment.view().lists_signer(self.owner)).then_some(receipt.header.sequence)
    }

    /// Whether a node that has forgotten old ledgers has all those in which a lost payment could be. `has_paid` says that it
    /// shows a payment which the journal has, so that a journal which was never checked is no older than that.
    async fn remembers_enough(&self, node: &Client, has_paid: bool) -> Result<bool, ClientError> {
        let standing = self.journal.standing();
        let known = (standing.witnessed.filter(|_| standing.has_gap)).unwrap_or(standing.checked);
        let reply = match (known, self.key_made_ms) {
            (0, _) if has_paid => Ok(()),
            (0, None) => return Ok(false),
            (0, made_ms) => node.statement(self.owner, made_ms, made_ms).await.map(drop),
            _ => (node
                .history_after(self.owner, Some(&format!("{known}-0")), 1)
                .await)
                .map(drop),
        };
        match reply {
            Err(error) if is_forgotten(&error) => Ok(false),
            reply => reply.map(|()| true),
        }
    }
}

/// What the key held at one ledger, less what the entries so far account for.
struct Unexplained {
    as_of: u64,
    amounts: BTreeMap<AssetId, i128>,
}

impl From<Balances> for Unexplained {
    fn from(held: Balances) -> Unexplained {
        Unexplained {
            as_of: held.as_of,
            amounts: held
                .balances
                .iter()
                .map(|it| (it.asset, it.amount.0.into()))
                .collect(),
        }
    }
}

impl Unexplained {
    fn take_off(&mut self, entries: &[HistoryEntry]) {
        let counted = entries.iter().filter(|entry| entry.ledger <= self.as_of);
        for moved in counted.flat_map(|entry| &entry.movements) {
            *self.amounts.entry(moved.asset).or_default() -=
                i128::from(moved.received.0) - i128::from(moved.spent.0);
        }
    }

    fn is_any(&self) -> bool {
        self.amounts.values().any(|amount| *amount != 0)
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a stalled node with a clean history, and `running` others that have forgotten theirs.
    fn best_beside(running: usize) -> Findings {
        let mut all = vec![Findings {
            is_stalled: true,
            ..Findings::default()
        }];
        all.extend((0..running).map(|_| Findings {
            is_partial: true,
            ..Findings::default()
        }));
        put_best_first(&mut all, 2);
        all.remove(0)
    }

    #[test]
    fn a_stalled_node_does_not_outweigh_enough_running_ones() {
        assert!(best_beside(2).is_partial);
    }

    /// If this machine's clock is fast, only a liar seems to run.
    #[test]
    fn one_running_node_does_not_outweigh_a_clean_history() {
        assert!(best_beside(1).is_clean());
    }
}
