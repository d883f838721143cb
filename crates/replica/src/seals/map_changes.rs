//! Gathering every validator's seal on a ledger that changed the trust map, while their keys are still in use.
//!
//! Any other ledger is proved by the seals on a later one. This one only by its own, and whoever comes from an older
//! map needs that proof for ever. Seals are sent once and reach the disk after their ledger, so a crash or a broken link
//! can leave a node with few, and the keys that could seal it again may be retired by the next few edits.

use std::cell::LazyCell;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use trellis_ledger::PublicKey;
use trellis_ledger::trust::Roster;

use super::Seals;
use super::limits::{GATHERING_INTERVAL_MS, GATHERING_WINDOWS, MAX_GATHERED_CHANGES};
use crate::context::{Context, View};
use crate::{Effect, Halt, Message};

struct Change {
    sequence: u64,
    /// The map that it was agreed under. If our log cannot tell that after a restart, we make do with today's validators.
    before: Option<Arc<Roster>>,
}

pub(super) struct MapChanges {
    /// Those that lack some seal, newest first.
    lacking: VecDeque<Change>,
    next_request_ms: u64,
}

impl MapChanges {
    /// It looks no further back than it can read. A damaged ledger is for the repair to find.
    pub fn load(view: &View) -> MapChanges {
        let (history, tip) = (view.chain.history(), view.state.tip());
        let (mut lacking, mut map) = (VecDeque::new(), tip.trust_map);
        for sequence in (1..=tip.sequence)
            .rev()
            .take(view.windows(GATHERING_WINDOWS) as usize)
        {
            let Ok(Some(parent)) = history.header_at_hand(sequence - 1) else {
                break;
            };
            if std::mem::replace(&mut map, parent.trust_map) != parent.trust_map {
                lacking.push_back(Change {
                    sequence,
                    before: None,
                });
            }
        }
        lacking.truncate(MAX_GATHERED_CHANGES);
        let mut maps = LazyCell::new(|| view.chain.map_history());
        for change in &mut lacking {
            let before = LazyCell::force_mut(&mut maps).map_after(change.sequence - 1);
            change.before = before.ok().flatten().map(|map| Arc::new(Roster::new(map)));
        }
        MapChanges {
            lacking,
            next_request_ms: 0,
        }
    }
}

impl Seals {
    /// The tip has just changed the trust map.
    pub fn on_map_change(&mut self, view: &View) {
        let changes = &mut self.map_changes;
        if changes.lacking.is_empty() {
            changes.next_request_ms = view.now.steady_ms + GATHERING_INTERVAL_MS;
        }
        changes.lacking.push_front(Change {
            sequence: view.tip(),
            before: Some(view.chain.tip_roster().clone()),
        });
        changes.lacking.truncate(MAX_GATHERED_CHANGES);
    }

    /// Whether `key` gets ledgers and bodies from us. A seed need not be in our map, since we may be behind, but it may
    /// as well have been expelled. One that is leaving may have yet to fetch the ledger that we want its seal on.
    pub fn may_read(&self, view: &View, key: &PublicKey) -> bool {
        let mut earlier = self
            .map_changes
            .lacking
            .iter()
            .filter_map(|change| change.before.as_ref());
        view.chain.is_member(key) || earlier.any(|roster| roster.id(key).is_some())
    }

    pub fn gather_on_map_changes(&mut self, cx: &mut Context) -> Result<(), Halt> {
        if self.map_changes.lacking.is_empty() || !cx.is_due(self.map_changes.next_request_ms) {
            return Ok(());
        }
        self.map_changes.next_request_ms = cx.now.steady_ms + GATHERING_INTERVAL_MS;
        for change in std::mem::take(&mut self.map_changes.lacking) {
            if cx.tip() <= change.sequence + cx.windows(GATHERING_WINDOWS)
                && self.request_missing(cx, &change)?
            {
                self.map_changes.lacking.push_back(change);
            }
        }
        Ok(())
    }

    /// Returns whether any seal is missing.
    fn request_missing(&mut self, cx: &mut Context, change: &Change) -> Result<bool, Halt> {
        let held: BTreeSet<PublicKey> = self
            .on_our_ledger(cx, change.sequence)?
            .iter()
            .map(|seal| seal.signer)
            .collect();
        let roster = change.before.as_ref().unwrap_or(&cx.membership.roster);
        let validators = roster
            .validators()
            .iter()
            .map(|node| roster.node(node).key)
            .collect();
        let missing: BTreeSet<PublicKey> = &validators - &held;
        let to: Vec<PublicKey> = cx
            .peers
            .keys_at_least(change.sequence)
            .filter(|peer| missing.contains(peer))
            .collect();
        if !to.is_empty() {
            self.book.want_under(change.sequence, change.before.clone());

            let message = Message::WantSeal(change.sequence);
            cx.emit(Effect::Send { to, message });
        }
        Ok(!missing.is_empty())
    }
}
