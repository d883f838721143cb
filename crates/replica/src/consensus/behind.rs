//! What a node does that has fallen behind: declining live messages, and asking again for what went by meanwhile.

use super::Consensus;
use super::limits::{EXCHANGES_THAT_SPARE_THE_LINK, HEARD_WINDOWS, LOCKSTEP_WAIT_MS};
use crate::chain::LAST_WINDOWS;
use crate::context::{Context, OVERDUE_MS, View};
use crate::{Message, Summary};

#[derive(Default)]
pub(super) struct Behind {
    /// When we last asked every peer for its own words, and the last slot that the answers were about.
    asked_ms: u64,
    covered_up_to: u64,
    /// What was said in the slots up to this one went by while we were too far behind to keep it.
    missed_up_to: u64,
    /// Since when we have been far behind, and when we last told our peers so.
    far_behind_since_ms: Option<u64>,
    declined_ms: Option<u64>,
    /// Whether history needs our link, which one partner's answer could hold up for seconds.
    needs_link: bool,
    /// The furthest slot of any statement that was relayed to us, true or not.
    highest_relayed_slot: u64,
}

impl Behind {
    /// Whether nothing more of `slot` will come unless we ask for it.
    pub fn has_missed(&self, slot: u64) -> bool {
        slot <= self.missed_up_to
    }

    pub fn note_relayed(&mut self, slot: u64) {
        self.highest_relayed_slot = self.highest_relayed_slot.max(slot);
    }
}

impl Consensus {
    /// A node that stays far behind has no use for live votes and batches, which on a thin link would leave too little
    /// room for history. So it tells those who are ahead, and does so again before they forget. Nodes in lockstep
    /// still agree on each slot, and may relay for each other, so they decline nothing. A node that trails
    /// declines however near it is. Each second of live messages can hold a thin link up for several, so a node that
    /// `needs_link` for history does not wait to see whether it stays behind.
    pub fn decline_live_messages(
        &mut self,
        cx: &mut Context,
        in_lockstep: bool,
        is_trailing: bool,
        needs_link: bool,
    ) {
        let (behind, now_ms) = (&mut self.behind, cx.now.steady_ms);
        behind.needs_link = needs_link && !in_lockstep;
        if in_lockstep || !is_trailing && !needs_link && !cx.is_behind_by(LAST_WINDOWS) {
            behind.far_behind_since_ms = None;
            return;
        }
        let since_ms = *behind.far_behind_since_ms.get_or_insert(now_ms);
        let due_ms = match behind.declined_ms {
            Some(at_ms) if since_ms < at_ms + OVERDUE_MS => at_ms + OVERDUE_MS / 2,
            _ if is_trailing || needs_link => since_ms,
            _ => since_ms + OVERDUE_MS,
        };
        if cx.is_due(due_ms) {
            behind.declined_ms = Some(now_ms);
            // A peer whose messages queue on our link seems no further than we are.
            let ahead = match is_trailing || needs_link {
                true => cx.peers.linked(),
                false => cx.peers.at_least(cx.tip() + cx.windows(LAST_WINDOWS)),
            };
            cx.send_to(ahead, Message::FarBehind);
        }
    }

    /// Whether we have come to a slot that went by without us, and have yet to ask for it.
    ///
    /// Nodes that need each other, and fell behind together, find no seals that prove history to any of them. They have to
    /// agree on each slot in turn, `in_lockstep`, faster than the others go on.
    pub(super) fn must_ask_at_once(&mut self, cx: &mut Context, in_lockstep: bool) -> bool {
        if self.is_left_behind(cx) || in_lockstep {
            self.behind.missed_up_to = cx.tip() + cx.windows(HEARD_WINDOWS);
        }
        let open = self.first();
        open.sequence > self.behind.covered_up_to
            && self.behind.has_missed(open.sequence)
            && cx.is_due(open.opened_ms + LOCKSTEP_WAIT_MS * u64::from(in_lockstep))
    }

    /// Whether to ask partners for nothing but certificates.
    pub(super) fn spares_link(&self) -> bool {
        self.behind.needs_link && self.first().exchanges <= EXCHANGES_THAT_SPARE_THE_LINK
    }

    /// Like [`View::is_behind_by`], but it counts those whom we hear only through a relay, and any quorum will do:
    /// those who went on may be unable to block us without a node that is as far behind as we are.
    pub fn is_left_behind(&self, view: &View) -> bool {
        let (roster, far) = (view.roster(), view.tip() + view.windows(HEARD_WINDOWS));
        let linked = view.peers.at_least(far);
        if linked.is_empty() && self.behind.highest_relayed_slot <= far {
            return false;
        }
        let heard = self
            .journal
            .heard()
            .values()
            .filter(|envelope| envelope.frontier() >= far + view.window());
        let ahead = linked
            | heard
                .filter_map(|envelope| roster.validator(&envelope.node))
                .collect();
        view.membership.is_blocking(&ahead) || roster.holds_a_quorum(&ahead)
    }

    /// Asks every peer for what it has itself said in our open slots.
    pub(super) fn ask_authors(&mut self, cx: &mut Context) {
        self.behind.covered_up_to = self.open_slots().end - 1;
        if self.behind.declined_ms >= Some(self.behind.asked_ms) {
            // Live messages resume with this summary, from wherever our peers have got to.
            self.behind.missed_up_to = cx.tip() + cx.windows(HEARD_WINDOWS + 1);
        }
        self.behind.asked_ms = cx.now.steady_ms;
        cx.broadcast(Summary::bare(self.first().sequence).into());
    }

    /// For a late slot. No partner can stand in for the author of a pledge, or of a seal that was never sent.
    pub(super) fn ask_authors_again(&mut self, cx: &mut Context) {
        let behind = &self.behind;
        let has_missed =
            behind.has_missed(self.first().sequence) || behind.declined_ms >= Some(behind.asked_ms);
        if has_missed && cx.now.steady_ms >= behind.asked_ms + OVERDUE_MS {
            self.ask_authors(cx);
        }
    }
}
