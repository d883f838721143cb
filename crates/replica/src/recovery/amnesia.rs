//! Finding out that the vote journal lacks something that we signed, and the operator's way to vote regardless.

use trellis_scp::Saved;

use super::Recovery;
use super::limits::OVERRIDE_ADVICE_MS;
use crate::context::{Context, View};
use crate::progress::SlotProgress;
use crate::vote_journal::VoteJournal;
use crate::{Envelope, JournalEntry, Vote};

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
        let overridden_up_to = cx
            .config
            .override_amnesia_from
            .map_or(0, |slot| slot.saturating_add(cx.window()));
        let is_known = shown.frontier()
            <= journal
                .fence()
                .max(overridden_up_to)
                .max(self.handshake.forgotten_slot);
        let held = journal.heard().get(&shown.node);
        let is_newest = held.is_none_or(|held| held.position() < shown.position());
        if is_remembered
            || (is_known && !is_newest)
            || self.handshake.is_impossible_slot(cx, shown.frontier())
            || !shown.is_signed(cx.network)
        {
            return Vec::new();
        }
        // An override goes on from the newest statement that we have forgotten.
        let mut entries = Vec::from_iter(is_newest.then(|| JournalEntry::Heard(shown.clone())));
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

    /// Whether the open slot is stuck, and our vote could complete a quorum.
    fn is_waited_for(&self, view: &View, journal: &VoteJournal, slot: SlotProgress) -> bool {
        let completes_a_quorum = |me| view.membership.is_quorum(&view.peers.linked().with(me));
        self.is_silenced(view, journal)
            && view.can_follow_slots()
            && view.now.steady_ms >= slot.due_ms + OVERRIDE_ADVICE_MS
            && view.membership.validator().is_some_and(completes_a_quorum)
    }

    /// The slot to give `override_amnesia_from`. There is none if a peer has closed that slot, and too few nodes remember
    /// its value to keep us from deciding another.
    pub fn slot_to_override(
        &self,
        view: &View,
        journal: &VoteJournal,
        slot: SlotProgress,
    ) -> Option<u64> {
        let sequence = Some(view.tip() + 1).filter(|_| self.is_waited_for(view, journal, slot))?;
        let closed = view.peers.at_least(sequence);
        let remembering = closed | self.handshake.responders_at(view, sequence..);
        // If a blocking set has accepted no commit in the slot then no quorum has, and that peer is lying.
        let undecided = self.handshake.responders_at(view, ..sequence) - closed;
        (closed.is_empty()
            || view.membership.is_blocking(&remembering)
            || view.membership.is_blocking(&undecided))
        .then_some(sequence)
    }

    /// The journal entries that carry out the operator's override, in the one slot that it names. Without an override,
    /// this logs which slot that would be.
    pub fn override_amnesia(
        &mut self,
        view: &View,
        journal: &VoteJournal,
        slot: SlotProgress,
    ) -> Vec<JournalEntry> {
        let sequence = view.tip() + 1;
        if view.config.override_amnesia_from == Some(sequence) && self.is_silenced(view, journal) {
            tracing::warn!(
                slot = sequence,
                "voting despite amnesia, by the operator's override"
            );
            self.handshake.reconsider();
            let vote = forgotten_vote(view, journal, sequence)
                .map(|vote| JournalEntry::Vote(Box::new(vote)));
            return vote
                .into_iter()
                .chain([JournalEntry::Fence(sequence - 1)])
                .collect();
        }
        if self.is_waited_for(view, journal, slot) {
            self.advise_operator(view, self.slot_to_override(view, journal, slot));
        }
        Vec::new()
    }

    fn advise_operator(&mut self, view: &View, advice: Option<u64>) {
        if self.advice_logged.replace(advice) == Some(advice) {
            return;
        }
        let slot = view.tip() + 1;
        if advice.is_some() {
            tracing::warn!(
                "this node lost its vote journal, and cannot get further without voting. Bring back any absent validators; \
                 as a last resort, set override_amnesia_from = {slot} in node.toml and restart it"
            );
        } else {
            tracing::error!(
                "this node lost its vote journal, and cannot prove ledger {slot}, which {} closed. Bring back any absent \
                 validators. Overriding amnesia in that slot could replace the ledger, and undo its payments",
                view.roster().names(&view.peers.at_least(slot)).join(", ")
            );
        }
    }
}

/// The newest statement of ours in `slot` that peers have shown us, if our journal has none as new. Peers ignore any that is
/// behind it, so to begin the slot afresh would leave us unheard.
fn forgotten_vote(view: &View, journal: &VoteJournal, slot: u64) -> Option<Vote> {
    let shown = journal.heard().get(&view.key)?;
    let is_newer = journal
        .last_vote()
        .is_none_or(|ours| ours.position() < shown.position());
    (shown.slot == slot && is_newer && shown.statement.check().is_ok()).then(|| Vote {
        envelope: shown.clone(),
        saved: Saved::recovered_from(shown.statement.clone()),
    })
}
