//! Voting in spite of amnesia, where the network needs us and the map has room for it.
//!
//! We may then contradict what we have forgotten, and so may any other node that has lost its votes. But such a node never
//! tells a handshake that it has accepted nothing in one of those slots. So the *suspects* of a slot are we, and all who
//! have not told us so. We vote there only if the map keeps both of the charter's margins though every suspect votes twice.
//! Of all who do that in one slot, the last to have lost its votes counts the others among its suspects.
//! A peer that is starting itself may not know of its loss yet, so its word does not count. `proof/voting_again.py` has the model.
//!
//! The same room lets any starting node do without the heights of those who have lost theirs.

use std::collections::BTreeSet;

use trellis_ledger::Hash;
use trellis_quorum::NodeSet;
use trellis_quorum::analysis::{for_steps, has_room_for};

use super::Recovery;
use super::limits::{MAX_ROOM_CHECKS, ROOM_CHECK_STEPS};
use crate::common::progress::SlotProgress;
use crate::context::{OVERDUE_MS, View};
use crate::durable::vote_journal::VoteJournal;

#[derive(Default)]
pub(super) struct VotingAgain {
    /// The map and the rulebook under which the network was found to need a node with amnesia.
    needed_under: Option<(Hash, Hash)>,
    /// For some sets of suspects, whether there is room for them.
    checked: Vec<(NodeSet, bool)>,
    /// The open slots that we may vote in, if we have lost our own votes and have found a height.
    slots: Option<BTreeSet<u64>>,
    /// We never applied a later ledger than this.
    pub height: Option<u64>,
}

impl VotingAgain {
    /// Whether the `forgetful` complete a quorum with the `sure`, and the map has room for all but those to vote twice.
    fn suffices(&mut self, view: &View, sure: NodeSet, forgetful: NodeSet) -> bool {
        if !view.membership.is_quorum(&(sure | forgetful)) {
            return false;
        }
        let roster = view.roster();
        let suspects = roster.validators() - sure;
        if self.checked.len() < MAX_ROOM_CHECKS && self.checked.iter().all(|it| it.0 != suspects) {
            let presumed = view.charter().with_presumed_margin();
            let twice = presumed
                .as_ref()
                .unwrap_or(view.charter())
                .double_voters()
                .max(1) as usize;
            let go = for_steps(ROOM_CHECK_STEPS);
            let verdict = has_room_for(roster.fbas(), &roster.parties(), &suspects, twice, &go);
            self.checked.push((suspects, verdict == Ok(true)));
        }
        (self.checked.iter()).any(|(more, has_room)| *has_room && suspects.is_subset(more))
    }
}

impl Recovery {
    pub fn step_voting_again(&mut self, view: &View, journal: &VoteJournal, slot: SlotProgress) {
        let (is_silent, me) = (
            journal.is_silent_after(view.tip()),
            view.membership.only_me(),
        );
        // The checks of a restart allow for no suspects.
        if self.has_heard_quorum() && !is_silent
            || view.has_restart_of_the_map()
            || view.config.may_be_a_copy
            || !self.handshake.has_waited(view.now)
        {
            self.voting_again = VotingAgain::default();
            return;
        }
        let known = self.last_known_ledger(view, journal).max(view.tip());
        let (handshake, it) = (&self.handshake, &mut self.voting_again);
        let own_height = journal.height(view.tip()).filter(|_| !is_silent);
        let sure_self = if is_silent { NodeSet::EMPTY } else { me };
        let forgetful = handshake.responders_without_a_height(view) | (me - sure_self);
        let rules = Some((view.roster().hash(), view.state.tip().rulebook));
        if it.needed_under != rules {
            *it = VotingAgain::default();
            if !waits_for(view, slot, forgetful) {
                return;
            }
            it.needed_under = rules;
        }
        let mut heights = handshake.heights().into_iter();
        let starting = handshake.starting_responders(view);
        let sure_up_to =
            |height: &u64| (handshake.responders_up_to(view, *height) - starting) | sure_self;
        let height = heights.find(|height| it.suffices(view, sure_up_to(height), forgetful));
        it.height = height.map(|it| it.max(own_height.unwrap_or(0)));
        let was_voting = it.slots.take().is_some();
        if is_silent && height.is_some() && view.membership.is_validator() {
            if !was_voting {
                tracing::warn!(
                    "the network needs this node, and the trust map has room for its lost votes; voting despite amnesia"
                );
            }
            let open = known + 1..=view.state.last_open_slot();
            let is_free = |slot: &u64| {
                it.suffices(
                    view,
                    handshake.responders(view, *slot, false) - starting,
                    forgetful,
                )
            };
            it.slots = Some(open.filter(is_free).collect());
        }
    }

    pub fn may_vote_again_in(&self, slot: u64) -> bool {
        (self.voting_again.slots.as_ref()).is_some_and(|it| it.contains(&slot))
    }

    /// In a slot where some responder has accepted a value, that lets us only accept what has a commit certificate.
    pub fn is_voting_again(&self) -> bool {
        self.voting_again.slots.is_some()
    }
}

/// Whether the slot after the tip is overdue, and the nodes that keep up are no quorum without the `forgetful`.
fn waits_for(view: &View, slot: SlotProgress, forgetful: NodeSet) -> bool {
    let heard = view.recently_heard() | view.neighbours() | view.membership.only_me();
    view.now.steady_ms >= slot.due_ms + OVERDUE_MS
        && forgetful.meets(&view.roster().validators())
        && !(view.roster()).holds_a_quorum(&((view.present() & heard) - forgetful))
}
