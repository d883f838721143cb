//! Finding out that the vote journal lacks something that we signed, and the operator's way to vote regardless.

use std::collections::BTreeSet;

use super::Recovery;
use super::limits::{FAR_WINDOWS, OVERRIDE_ADVICE_MS};
use crate::context::{Context, View};
use crate::progress::SlotProgress;
use crate::vote_journal::VoteJournal;
use crate::{Envelope, JournalEntry};

impl Recovery {
    /// A peer shows us a statement under our own key. If it is not one that we remember, our disk is old, or the key is
    /// in use on another machine. Returns the entries that the journal must then record.
    pub fn on_own_statement(
        &mut self,
        cx: &mut Context,
        journal: &VoteJournal,
        shown: &Envelope,
    ) -> Vec<JournalEntry> {
        let is_remembered = journal.last_vote().is_some_and(|ours| {
            shown.position() < ours.position()
                || shown.position() == ours.position() && shown.statement == ours.statement
        });
        let is_known = is_remembered
            || shown.frontier() < cx.overridden_slots().end
            || shown.frontier() <= journal.fence().max(self.handshake.forgotten_slot);
        // Should the operator override our amnesia, we go on from the newest statement in each slot.
        let is_silent = !is_known || journal.has_amnesia() || journal.fence() > cx.tip();
        let is_wanted = is_silent && journal.lacks(shown) && shown.statement.is_well_formed();
        if (is_known && !is_wanted)
            || self.handshake.is_impossible_slot(cx, shown.frontier())
            || !shown.is_signed(cx.network)
        {
            return Vec::new();
        }
        let mut entries = Vec::from_iter(is_wanted.then(|| JournalEntry::Forgotten(shown.clone())));
        if !is_known {
            tracing::warn!(
                slot = shown.frontier(),
                "a peer holds a statement of ours that our journal lacks; not voting until past it"
            );
            self.handshake
                .found_amnesia(shown.frontier(), cx.rng.next_hash(), cx.now);
            entries.push(JournalEntry::Amnesia);
        }
        entries
    }

    /// Whether amnesia keeps us silent in the open slot, and we have no ledgers left to replay.
    fn is_silenced(&self, view: &View, journal: &VoteJournal) -> bool {
        (journal.has_amnesia() || journal.fence() > view.tip()) && !self.is_replaying()
    }

    /// Whether we are stuck, and our vote could complete a quorum. The open slot need not be: a validator that we need can
    /// keep ledgers closing, and yet never give us a height that we can reach.
    fn is_waited_for(&self, view: &View, journal: &VoteJournal, slot: SlotProgress) -> bool {
        let completes_a_quorum = |me| view.membership.is_quorum(&view.peers.linked().with(me));
        let since_ms = slot.due_ms.min(self.unfenced_since_ms.unwrap_or(u64::MAX));
        self.is_silenced(view, journal)
            && view.can_follow_slots()
            && view.now.steady_ms >= since_ms + OVERRIDE_ADVICE_MS
            && view.membership.validator().is_some_and(completes_a_quorum)
    }

    /// The slot to give `override_amnesia_from`. There is none if our votes could replace a ledger.
    pub(super) fn slot_to_override(
        &self,
        view: &View,
        journal: &VoteJournal,
        slot: SlotProgress,
    ) -> Option<u64> {
        (self.is_waited_for(view, journal, slot) && self.ledger_at_risk(view).is_none())
            .then_some(view.tip() + 1)
    }

    /// The first slot that a peer has closed, and in which we have a quorum of nodes that do not remember its value.
    /// Absent validators do not count, since an override is for when they cannot return.
    fn ledger_at_risk(&self, view: &View) -> Option<u64> {
        let present = view.peers.linked() | view.membership.only_me();
        // An override frees the slots beyond the window too. Of those, the fewest nodes remember some peer's tip.
        let last_open = view.state.last_open_slot();
        let beyond: BTreeSet<u64> = view.peers.tips().filter(|tip| *tip > last_open).collect();
        (view.tip() + 1..=last_open).chain(beyond).find(|slot| {
            let closed = view.peers.at_least(*slot);
            let remembering = closed | self.handshake.responders(view, *slot, true);
            // If a blocking set has accepted no commit in the slot then no quorum has, and that peer is lying.
            let undecided = self.handshake.responders(view, *slot, false) - closed;
            !closed.is_empty()
                && view.membership.is_quorum(&(present - remembering))
                && !view.membership.is_blocking(&undecided)
        })
    }

    /// The journal entry that carries out the operator's override, from the one slot that it names. Without an override,
    /// this logs which slot that would be.
    pub fn override_amnesia(
        &mut self,
        view: &View,
        journal: &VoteJournal,
        slot: SlotProgress,
    ) -> Option<JournalEntry> {
        let sequence = view.tip() + 1;
        if view.config.override_amnesia_from == Some(sequence) && self.is_silenced(view, journal) {
            tracing::warn!(
                slot = sequence,
                "voting despite amnesia, by the operator's override"
            );
            self.handshake.reconsider();
            return Some(JournalEntry::Fence(sequence - 1));
        }
        let is_unfenced = journal.has_amnesia() && self.handshake.lacks_only_us(view);
        // The time counts from when we first came level. Where ledgers are quick, a follower is often a few behind.
        let level_ms = (!view.is_behind_by(FAR_WINDOWS)).then_some(view.now.steady_ms);
        self.unfenced_since_ms = self.unfenced_since_ms.or(level_ms).filter(|_| is_unfenced);
        if self.is_waited_for(view, journal, slot) {
            self.advise_operator(view, self.slot_to_override(view, journal, slot));
        }
        None
    }

    fn advise_operator(&mut self, view: &View, advice: Option<u64>) {
        let now_ms = view.now.steady_ms;
        let is_told = |(told, at_ms)| told == advice || now_ms < at_ms + OVERRIDE_ADVICE_MS;
        if self.advice_logged.is_some_and(is_told) {
            return;
        }
        self.advice_logged = Some((advice, now_ms));
        let slot = self.ledger_at_risk(view).unwrap_or(view.tip() + 1);
        if advice.is_some() {
            tracing::warn!(
                "this node lost its vote journal, and cannot get further without voting. Bring back any absent validators; \
                 as a last resort, set override_amnesia_from = {slot} in node.toml and restart it"
            );
        } else {
            tracing::error!(
                "this node lost its vote journal, and cannot prove ledger {slot}, which {} closed. Bring back any absent \
                 validators. Overriding amnesia could replace the ledger, and undo its payments",
                view.roster().names(&view.peers.at_least(slot)).join(", ")
            );
        }
    }
}
