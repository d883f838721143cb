//! Finding out ahead of time whether a slot's leaders will lead it, where ledgers are seconds apart.
//!
//! There a payment waits up to `ledger_ms` for its slot, and two failed rounds would use up the rest of its five seconds. The last
//! slot is also too long ago to show who is up now. But there is time to look, and a round that is skipped early costs nothing.
//!
//! A leader that does not answer us may still win its round with the votes of others, and no slot would then be overdue. So
//! we ask for relays at once, or our payments would miss its ledger.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::PublicKey;
use trellis_quorum::{MAX_NODES, NodeId, NodeSet};
use trellis_scp::QUICK_ROUNDS;

use super::Consensus;
use super::limits::{PROBED_STEPS, RELAYS_ASKED, SPACED_LEDGER_MS};
use crate::Message;
use crate::context::{Context, View};

pub(crate) fn are_ledgers_spaced(view: &View) -> bool {
    view.charter().ledger_ms >= SPACED_LEDGER_MS
}

/// Our pings of the voters before one slot.
#[derive(Default)]
pub(super) struct Probes {
    /// How many times we have sent them.
    count: u64,
    /// For each node, when the first ping left that it may not have answered, and by when it should have.
    asked: BTreeMap<NodeId, (u64, u64)>,
    /// Those for whom we have asked peers to relay.
    sought: NodeSet,
}

impl Probes {
    fn is_unanswered(&self, view: &View, node: NodeId) -> bool {
        self.asked.get(&node).is_some_and(|(sent_ms, due_ms)| {
            *due_ms <= view.now.steady_ms
                && !view.peers.was_heard_since(&view.key_of(node), *sent_ms)
        })
    }

    /// Asks the nearest of those who answer to relay between us and those who do not, if we need any of the latter. Every node
    /// does so when a leader only pauses, and each relay sends it one more copy of all batches. So we ask few, of different firms.
    fn seek_relays(&mut self, cx: &mut Context, slot: u64, leaders: NodeSet) {
        let asked = NodeSet::from_iter(self.asked.keys().copied());
        let silent = NodeSet::from_iter(asked.iter().filter(|it| self.is_unanswered(cx, *it)));
        let others = asked - silent - cx.membership.colleagues;
        let silent = match !silent.is_empty() && cx.membership.is_blocking(&silent) {
            true => silent,
            false => silent & leaders,
        };
        if silent.is_subset(&self.sought) {
            return;
        }
        self.sought = self.sought | silent;
        let mut nearest = Vec::from_iter(others.iter());
        nearest.sort_by_key(|it| cx.peers.one_way_ms(&cx.key_of(*it)));
        let mut relays = NodeSet::EMPTY;
        for node in nearest {
            let firm = cx.roster().nodes_of(cx.roster().firm_index(node));
            if relays.len() < RELAYS_ASKED && !relays.meets(&firm) {
                relays.insert(node);
            }
        }
        let unheard = Vec::from_iter(silent.iter().map(|it| cx.key_of(it)));
        cx.send_to(relays, Message::Waiting { slot, unheard });
    }
}

impl Consensus {
    /// Pings the voters once in each step, until `slot` is due, and seeks a way around to those that do not answer.
    pub(super) fn probe_leaders(&mut self, cx: &mut Context, slot: u64) {
        let (step_ms, voters) = (
            self.congestion.step_ms(cx),
            cx.membership.federation.voters(),
        );
        let open = self.slot_mut(slot);
        if !are_ledgers_spaced(cx) || !open.may_sign {
            return;
        }
        let leaders = NodeSet::from_iter((1..=QUICK_ROUNDS).map(|it| open.scp.leader_of(it)));
        let (probes, now_ms) = (&mut open.probes, cx.now.steady_ms);
        while let Some(steps) = PROBED_STEPS.checked_sub(probes.count)
            && cx.is_due(open.schedule.due_ms.saturating_sub(steps * step_ms))
        {
            probes.count += 1;
            let nodes = (leaders | voters) - cx.membership.only_me();
            for node in nodes.iter() {
                let key = cx.key_of(node);
                let has_answered = |it: &(u64, u64)| cx.peers.was_heard_since(&key, it.0);
                if probes.asked.get(&node).is_none_or(has_answered) {
                    let wait_ms = step_ms.max(cx.peers.round_trip_ms(&key).unwrap_or(0) * 3 / 2);
                    probes.asked.insert(node, (now_ms, now_ms + wait_ms));
                }
            }
            cx.send_to(nodes, cx.ping());
        }
        for (_, due_ms) in probes.asked.values() {
            cx.is_due(*due_ms);
        }
        probes.seek_relays(cx, slot, leaders);
    }

    /// The ways from an author to a recipient, between `peer` and the voters among `unheard`, on which we do not relay yet. There
    /// are none unless ledgers are spaced, since a batch that misses one ledger otherwise loses little.
    pub fn new_routes(
        &self,
        cx: &mut Context,
        peer: PublicKey,
        unheard: &[PublicKey],
    ) -> BTreeSet<(PublicKey, PublicKey)> {
        if !are_ledgers_spaced(cx) {
            return BTreeSet::new();
        }
        let (view, named) = (**cx, unheard.iter().take(MAX_NODES));
        let named = NodeSet::from_iter(named.filter_map(|it| view.roster().id(it)));
        let ends = named & view.membership.federation.voters() & view.recently_heard();
        let ends = ends
            .iter()
            .map(|it| view.key_of(it))
            .filter(|it| *it != peer);
        let routes = ends.flat_map(|it| [(peer, it), (it, peer)]);
        (routes.filter(|(from, to)| !cx.subscriptions().is_relaying(view.now, from, to))).collect()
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
