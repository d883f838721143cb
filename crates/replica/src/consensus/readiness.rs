//! Finding out ahead of time whether a slot's leaders will lead it, where ledgers are seconds apart.
//!
//! There a payment waits up to `ledger_ms` for its slot, and two failed rounds would use up the rest of its five seconds. The last
//! slot is also too long ago to show who is up now. But there is time to look, and a round that is skipped early costs nothing.

use std::collections::BTreeMap;

use trellis_quorum::{NodeId, NodeSet};
use trellis_scp::QUICK_ROUNDS;

use super::Consensus;
use super::limits::{PROBED_STEPS, SPACED_LEDGER_MS};
use crate::context::{Context, View};

pub(super) fn are_ledgers_spaced(view: &View) -> bool {
    view.charter().ledger_ms >= SPACED_LEDGER_MS
}

/// Our pings of one slot's first leaders.
#[derive(Default)]
pub(super) struct Probes {
    /// How many times we have sent them.
    count: u64,
    /// For each leader, when the first ping left that it may not have answered, and by when it should have.
    asked: BTreeMap<NodeId, (u64, u64)>,
}

impl Probes {
    fn is_unanswered(&self, view: &View, leader: NodeId) -> bool {
        self.asked.get(&leader).is_some_and(|(sent_ms, due_ms)| {
            *due_ms <= view.now.steady_ms
                && !view.peers.was_heard_since(&view.key_of(leader), *sent_ms)
        })
    }
}

impl Consensus {
    /// Pings the leaders of the quick rounds once in each step, until `slot` is due.
    pub(super) fn probe_leaders(&mut self, cx: &mut Context, slot: u64) {
        let (step_ms, voters) = (
            self.congestion.step_ms(cx),
            cx.membership.federation.voters(),
        );
        let open = self.slot_mut(slot);
        if !are_ledgers_spaced(cx) || !open.may_sign || !voters.meets(&cx.membership.only_me()) {
            return;
        }
        let (probes, now_ms) = (&mut open.probes, cx.now.steady_ms);
        while let Some(steps) = PROBED_STEPS.checked_sub(probes.count)
            && cx.is_due(open.schedule.due_ms.saturating_sub(steps * step_ms))
        {
            probes.count += 1;
            let leaders = NodeSet::from_iter((1..=QUICK_ROUNDS).map(|it| open.scp.leader_of(it)));
            let leaders = leaders - cx.membership.only_me();
            for leader in leaders.iter() {
                let key = cx.key_of(leader);
                let has_answered = |it: &(u64, u64)| cx.peers.was_heard_since(&key, it.0);
                if probes.asked.get(&leader).is_none_or(has_answered) {
                    let wait_ms = step_ms.max(cx.peers.round_trip_ms(&key).unwrap_or(0) * 3 / 2);
                    probes.asked.insert(leader, (now_ms, now_ms + wait_ms));
                }
            }
            cx.send_to(leaders, cx.ping());
        }
        for (_, due_ms) in probes.asked.values() {
            cx.is_due(*due_ms);
        }
    }

    /// Those of `leaders` that have left a ping unanswered, or that said nothing in the last slot although a quorum did. Such
    /// a node may be linked and level, and yet be starting, fenced or short of batches.
    pub(super) fn unready(&self, view: &View, slot: u64, leaders: NodeSet) -> NodeSet {
        if leaders.is_empty() || !are_ledgers_spaced(view) {
            return NodeSet::EMPTY;
        }
        let federation = &view.membership.federation;
        let has_spoken = |node: &NodeId| {
            let newest = self.journal.heard().get(&view.key_of(*node));
            newest.is_some_and(|it| it.slot >= slot - 1)
        };
        let spoken = NodeSet::from_iter(federation.voters().iter().filter(has_spoken));
        let mute = match federation.holds_a_quorum(&(spoken | view.membership.only_me())) {
            true => leaders - spoken,
            false => NodeSet::EMPTY,
        };
        // No ping reaches a node behind a relay. But the last words of one that has just died are relayed too.
        let needs_relay = |node: &NodeId| {
            self.reminders.is_relayed(view, &view.key_of(*node))
                && (self.directly_heard.get(node)).is_none_or(|tip| tip + 2 < view.tip())
        };
        let is_silent =
            |node: &NodeId| self.slot(slot).probes.is_unanswered(view, *node) && !needs_relay(node);
        (mute | leaders.iter().filter(is_silent).collect()) - view.membership.only_me()
    }
}
