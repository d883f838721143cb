//! Finding out from peers that the vote journal lacks something that we signed.

use super::Recovery;
use super::overriding::fresh_override;
use crate::context::{Context, View};
use crate::durable::vote_journal::VoteJournal;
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
        let is_known = is_remembered || self.is_allowed_for(cx, journal, shown.frontier());
        // Should the operator override our amnesia, we go on from the newest statement in each slot.
        let is_silent = !is_known || journal.is_silent_after(cx.tip());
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

    /// A peer shows us our own seal on ledger `sequence`. The journal reaches every ledger that we seal as a validator,
    /// so one beyond it means the same as a statement that we do not remember.
    pub fn on_own_seal(
        &mut self,
        cx: &mut Context,
        journal: &VoteJournal,
        sequence: u64,
    ) -> Option<JournalEntry> {
        if sequence <= cx.tip().max(journal.reach())
            || journal.has_amnesia()
            || !cx.membership.is_validator()
            || self.is_allowed_for(cx, journal, sequence)
            || self.handshake.is_impossible_slot(cx, sequence)
        {
            return None;
        }
        tracing::warn!(
            ledger = sequence,
            "a peer holds a seal of ours that our disk knows nothing of; not voting until past it"
        );
        (self.handshake).found_amnesia(sequence, cx.rng.next_hash(), cx.now);
        Some(JournalEntry::Amnesia)
    }

    /// Whether a loss that we know of accounts for a signature in `slot`. Before the loss for which an override is given,
    /// we may have closed a window of ledgers from its slot on, and voted in a window after those.
    fn is_allowed_for(&self, view: &View, journal: &VoteJournal, slot: u64) -> bool {
        let pending = fresh_override(view, journal).filter(|_| journal.is_silent_after(view.tip()));
        slot <= journal.fence().max(self.handshake.forgotten_slot)
            || slot < journal.overridden_slots().end
            || pending.is_some_and(|from| slot < from.saturating_add(view.windows(2)))
    }
}
