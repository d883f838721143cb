//! Gathering every validator's seal on a ledger that changed the trust map, while their keys are still in use.
//!
//! Any other ledger is proved by the seals on a later one. This one only by its own, and whoever comes from an older
//! map needs that proof for ever. Seals are sent once and reach the disk after their ledger, so a crash or a broken link
//! can leave a node with few, and the keys that could seal it again may be retired by the next few edits.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Header, PublicKey};

use crate::{Effect, Halt, History, Message, Now, Replica};

/// For this many ledgers after a change its seals are asked for, and so a start looks this far back.
const GATHERING_LEDGERS: u64 = 256;
const MOST_CHANGES: usize = 16;
/// Unless something has gone wrong, all seals are in before the first asking.
const ASKING_GAP_MS: u64 = 1_000;

struct Change {
    sequence: u64,
    /// The map that it was agreed under. A restart loses that, and then we make do with today's validators.
    before: Option<Arc<Roster>>,
}

pub(crate) struct ChangeSeals {
    /// Newest first.
    lacking: VecDeque<Change>,
    next_asking_ms: u64,
}

impl ChangeSeals {
    /// It looks no further back than it can read. A damaged ledger is for the repair to find.
    pub fn load(history: &dyn History, tip: &Header) -> ChangeSeals {
        let (mut lacking, mut map) = (VecDeque::new(), tip.trust_map);
        for sequence in (1..=tip.sequence).rev().take(GATHERING_LEDGERS as usize) {
            let Ok(Some(parent)) = history.header(sequence - 1) else {
                break;
            };
            if std::mem::replace(&mut map, parent.trust_map) != parent.trust_map {
                lacking.push_back(Change {
                    sequence,
                    before: None,
                });
            }
        }
        lacking.truncate(MOST_CHANGES);
        ChangeSeals {
            lacking,
            next_asking_ms: 0,
        }
    }

    pub fn note(&mut self, now: Now, sequence: u64, before: Arc<Roster>) {
        if self.lacking.is_empty() {
            self.next_asking_ms = now.steady_ms + ASKING_GAP_MS;
        }
        self.lacking.push_front(Change {
            sequence,
            before: Some(before),
        });
        self.lacking.truncate(MOST_CHANGES);
    }
}

impl Replica {
    /// Whether `key` gets ledgers and bodies from us. A seed need not be in our map, since we may be behind, but it may
    /// as well have been expelled. One that is leaving may have yet to fetch the ledger that we want its seal on.
    pub(crate) fn may_read(&self, key: &PublicKey) -> bool {
        let earlier = self
            .change_seals
            .lacking
            .iter()
            .filter_map(|change| change.before.as_ref());
        [&self.seat.roster, &self.tip_roster]
            .into_iter()
            .chain(earlier)
            .any(|roster| roster.id(key).is_some())
    }

    pub(crate) fn gather_change_seals(&mut self, now: Now) -> Result<(), Halt> {
        if self.change_seals.lacking.is_empty()
            || !self.is_due(now, self.change_seals.next_asking_ms)
        {
            return Ok(());
        }
        self.change_seals.next_asking_ms = now.steady_ms + ASKING_GAP_MS;
        for change in std::mem::take(&mut self.change_seals.lacking) {
            if self.tip() <= change.sequence + GATHERING_LEDGERS
                && self.ask_those_missing(&change)?
            {
                self.change_seals.lacking.push_back(change);
            }
        }
        Ok(())
    }

    /// Returns whether any seal is missing.
    fn ask_those_missing(&mut self, Change { sequence, before }: &Change) -> Result<bool, Halt> {
        let held: BTreeSet<PublicKey> = self
            .seals(*sequence)?
            .iter()
            .map(|seal| seal.signer)
            .collect();
        let roster = before.as_ref().unwrap_or(&self.seat.roster);
        let validators = roster
            .validators()
            .iter()
            .map(|node| roster.node(node).key)
            .collect();
        let missing: BTreeSet<PublicKey> = &validators - &held;
        let to: Vec<PublicKey> = self
            .peers
            .keys_at_least(*sequence)
            .filter(|peer| missing.contains(peer))
            .collect();
        if !to.is_empty() {
            self.seals.want_under(*sequence, before.clone());
            // This brings each one's own seal, where `WantSeals` would bring all that it holds.
            self.effects.push(Effect::Send {
                to,
                message: Message::Waiting {
                    slot: *sequence,
                    unheard: Vec::new(),
                },
            });
        }
        Ok(!missing.is_empty())
    }
}
