//! Telling a broken link from a peer that has nothing to say.
//!
//! A peer whose disk or slots are slow is quiet too, and copies of its later votes would only add to the load. So a peer
//! counts as *unheard* only once it has left a ping unanswered. Pings wait for no disk.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;
use trellis_quorum::NodeSet;

use super::limits::{LONG_QUIET_MS, PROBE_MARGIN_MS};
use crate::context::{Context, OVERDUE_MS, View};

pub(super) struct Silence {
    started_ms: u64,
    /// The peers that have sent nothing since we pinged them, and when their answers were due.
    probed: BTreeMap<PublicKey, u64>,
}

impl Silence {
    pub fn new(view: &View) -> Silence {
        Silence {
            started_ms: view.now.steady_ms,
            probed: BTreeMap::new(),
        }
    }

    /// Pings those of `nodes` that have sent nothing for `quiet_ms`. Returns when the last answer is due, if there are any.
    pub fn probe(&mut self, cx: &mut Context, nodes: NodeSet, quiet_ms: u64) -> Option<u64> {
        let now_ms = cx.now.steady_ms;
        let heard = cx.peers.heard_since(now_ms.saturating_sub(quiet_ms));
        let quiet = (nodes & cx.peers.linked()) - heard;
        cx.send_to(quiet, cx.ping());
        let due_ms = |key| {
            let wait_ms = cx.peers.round_trip_ms(&key).unwrap_or(OVERDUE_MS / 2);
            let wait_ms = OVERDUE_MS.min(wait_ms + PROBE_MARGIN_MS);
            *self.probed.entry(key).or_insert(now_ms + wait_ms)
        };
        quiet.iter().map(|it| cx.key_of(it)).map(due_ms).max()
    }

    /// Returns whether `peer` was unheard until now.
    pub fn on_heard(&mut self, view: &View, peer: &PublicKey) -> bool {
        (self.probed.remove(peer)).is_some_and(|due_ms| due_ms <= view.now.steady_ms)
    }

    /// Those whose answers are due by `by_ms`.
    pub fn owing(&self, view: &View, by_ms: u64) -> NodeSet {
        let due = self.probed.iter().filter(|(_, due_ms)| **due_ms <= by_ms);
        due.filter_map(|(key, _)| view.roster().id(key)).collect()
    }

    /// The validators that we do not hear. After a start our links get time to come up, and less if we `need` them.
    pub fn unheard(&self, view: &View, needed: NodeSet) -> NodeSet {
        let now_ms = view.now.steady_ms;
        let expected = match now_ms - self.started_ms {
            ..OVERDUE_MS => NodeSet::EMPTY,
            OVERDUE_MS..LONG_QUIET_MS => needed,
            _ => view.roster().validators(),
        };
        let unheard = self.owing(view, now_ms) | (expected - view.peers.linked());
        (unheard & view.roster().validators()) - view.membership.only_me()
    }
}
