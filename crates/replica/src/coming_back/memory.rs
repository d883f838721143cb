//! The vote journal as the replica holds it, and whether it can be trusted.

use std::collections::BTreeSet;

use trellis_ledger::{Hash, PublicKey};
use trellis_scp::Value;

use crate::{Envelope, Journal, JournalEntry, Now, Replica, Storage, StorageError, Vote};

/// Evidence is worth keeping after its liar has changed keys, but not without a bound.
const MOST_RETIRED_LIARS: usize = 4;
/// An override spends a liar of the margin, so catching up gets time to succeed before we suggest one.
const REMINDERS_BEFORE_ADVICE: u64 = 5;

pub(crate) struct Memory {
    journal: Journal,
    /// Entries that must be on disk before this turn's effects leave.
    unwritten: Vec<JournalEntry>,
    /// Peers whose newest statement is not on disk. Those ride along with our own, and cost no sync of theirs.
    heard_anew: BTreeSet<PublicKey>,
    /// What [`Replica::slot_to_override`] gave when the operator was last told.
    advice_logged: Option<Option<u64>>,
}

impl Memory {
    pub fn new(journal: Option<Journal>) -> Memory {
        let lost = journal.is_none();
        let mut memory = Memory {
            journal: journal.unwrap_or_default(),
            unwritten: Vec::new(),
            heard_anew: BTreeSet::new(),
            advice_logged: None,
        };
        if lost {
            tracing::warn!(
                "the vote journal is missing or damaged; this node will not vote until it is past all it may have said"
            );
            memory.record(JournalEntry::Amnesia);
        }
        memory
    }

    pub fn journal(&self) -> &Journal {
        &self.journal
    }

    pub fn record(&mut self, entry: JournalEntry) {
        self.journal.apply(entry.clone());
        self.unwritten.push(entry);
    }

    pub fn hear(&mut self, envelope: Envelope) {
        self.heard_anew.insert(envelope.node);
        self.journal.apply(JournalEntry::Heard(envelope));
    }

    fn forget_beyond(&mut self, reach: u64) {
        for (key, Envelope { slot, .. }) in self
            .journal
            .heard
            .extract_if(.., |_, heard| heard.slot > reach)
        {
            tracing::warn!(%key, slot, "a peer's key signed for a slot that no ledger is near; its firm should replace it");
            // This cannot wait for our next vote, since a watcher has none.
            self.unwritten.push(JournalEntry::Forged(key));
        }
    }

    /// A firm can change keys every few ledgers, and a journal that outgrows its file is written whole for every vote.
    pub fn forget_retired(&mut self, tip: u64, is_member: impl Fn(&PublicKey) -> bool) {
        // Behind our own journal, we have yet to reach the maps that it knows of.
        if tip < self.last_slot() {
            return;
        }
        let Journal {
            heard, evidence, ..
        } = &self.journal;
        let liars = evidence
            .keys()
            .filter(|key| !is_member(key))
            .skip(MOST_RETIRED_LIARS);
        let others = heard
            .keys()
            .filter(|key| !is_member(key) && !evidence.contains_key(key));
        for key in liars.chain(others).copied().collect::<Vec<_>>() {
            self.record(JournalEntry::Retired(key));
        }
    }

    pub fn write(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        if self.unwritten.is_empty() {
            return Ok(());
        }
        let mut entries = std::mem::take(&mut self.unwritten);
        let newest = |node| {
            self.journal
                .heard
                .get(&node)
                .cloned()
                .map_or(JournalEntry::Forged(node), JournalEntry::Heard)
        };
        entries.extend(std::mem::take(&mut self.heard_anew).into_iter().map(newest));
        storage.write_journal(&entries)
    }

    pub fn vote_in(&self, slot: u64) -> Option<&Vote> {
        self.journal
            .vote
            .as_ref()
            .filter(|vote| vote.envelope.slot == slot)
    }

    pub fn accepted_commit(&self, slot: u64) -> Option<Value> {
        self.vote_in(slot)?.envelope.statement.accepted_commit()
    }

    /// Whether we have accepted or closed another value in `slot`.
    pub(super) fn contradicts(&self, slot: u64, value: Hash) -> bool {
        let closed = self
            .journal
            .closed
            .as_ref()
            .filter(|header| header.sequence == slot);
        self.accepted_commit(slot)
            .is_some_and(|ours| ours.0 != value.0)
            || closed.is_some_and(|ours| ours.value != value)
    }

    fn last_slot(&self) -> u64 {
        self.journal
            .vote
            .as_ref()
            .map_or(0, |vote| vote.envelope.slot)
    }

    /// The highest slot in which we have accepted a commit or applied a ledger, if we can be sure of it. The journal
    /// can be ahead of a log that was damaged.
    pub(super) fn height(&self, tip: u64) -> Option<u64> {
        let slot = self.last_slot();
        let voted = if self.accepted_commit(slot).is_some() {
            slot
        } else {
            slot.saturating_sub(1)
        };
        Some(tip.max(voted)).filter(|height| !self.journal.amnesia && *height >= self.journal.fence)
    }
}

impl Replica {
    /// Whether we can be sure of not contradicting ourselves in the open slot.
    pub fn may_vote(&self) -> bool {
        self.seat.validator().is_some()
            && self.handshake.heard_quorum
            && self.remembers_open_slot()
            && self.can_follow_slots()
    }

    /// Whether our journal holds whatever we have said in the open slot.
    pub(super) fn remembers_open_slot(&self) -> bool {
        let (journal, slot) = (self.memory.journal(), self.open.sequence);
        !journal.amnesia && slot > journal.fence && slot >= self.memory.last_slot()
    }

    /// The newest statement in our journal.
    pub fn last_vote(&self) -> Option<&Envelope> {
        self.memory
            .journal()
            .vote
            .as_ref()
            .map(|vote| &vote.envelope)
    }

    /// A peer shows us a statement under our own key. If it is not one that we remember, our disk is old, or the key is
    /// in use on another machine.
    pub(crate) fn on_own_statement(&mut self, now: Now, shown: &Envelope) {
        let journal = self.memory.journal();
        let remembered = journal.vote.as_ref().is_some_and(|vote| {
            let ours = &vote.envelope;
            shown.position() < ours.position()
                || shown.position() == ours.position() && shown.statement == ours.statement
        });
        let forgiven = journal.fence.max(
            self.config
                .override_amnesia_from
                .map_or(0, |slot| slot.saturating_add(1)),
        );
        if remembered
            || shown.slot <= forgiven.max(self.handshake.forgotten_slot)
            || self.is_out_of_reach(now, shown.slot)
        {
            return;
        }
        if shown.is_signed(&self.network) {
            tracing::warn!(
                slot = shown.slot,
                "a peer holds a statement of ours that our journal lacks; not voting until past it"
            );
            self.memory.record(JournalEntry::Amnesia);
            self.handshake
                .found_amnesia(shown.slot, self.dice.hash(), now);
        }
    }

    /// After a ledger that we saw agreed. A forgery that stayed a peer's newest statement would hide all its true
    /// ones, and give it amnesia at every start. A true one can expose an old disk, so it takes both our clock and
    /// our peers' silence about later ledgers to drop one.
    pub(crate) fn forget_forgeries(&mut self, now: Now) {
        if self.is_serving() && !self.is_left_behind() {
            self.memory.forget_beyond(self.reach(now));
        }
    }

    /// Whether amnesia keeps us silent in the open slot, and we have no ledgers left to replay.
    fn is_silenced(&self) -> bool {
        let journal = self.memory.journal();
        (journal.amnesia || journal.fence >= self.open.sequence) && !self.catch_up.is_replaying()
    }

    /// Whether the open slot is stuck, and our vote could complete a quorum.
    fn is_waited_for(&self, now: Now) -> bool {
        let completes_a_quorum = |me| self.seat.is_quorum(&self.peers.linked().with(me));
        self.is_silenced()
            && self.can_follow_slots()
            && self.is_overdue(now, REMINDERS_BEFORE_ADVICE)
            && self.seat.validator().is_some_and(completes_a_quorum)
    }

    /// The slot to give `override_amnesia_from`. There is none if a peer has closed that slot, and too few nodes remember
    /// its value to keep us from deciding another.
    pub(crate) fn slot_to_override(&self, now: Now) -> Option<u64> {
        let slot = Some(self.open.sequence).filter(|_| self.is_waited_for(now))?;
        let closed = self.peers.at_least(slot);
        (closed.is_empty() || self.seat.is_blocking(&(closed | self.witnesses_at(slot))))
            .then_some(slot)
    }

    /// Carries out the operator's override, in the one slot that it names. Without one, says which slot that would be.
    pub(super) fn override_amnesia(&mut self, now: Now) {
        let slot = self.open.sequence;
        if self.config.override_amnesia_from == Some(slot) && self.is_silenced() {
            tracing::warn!(slot, "voting despite amnesia, by the operator's override");
            self.memory.record(JournalEntry::Fence(slot - 1));
            self.handshake.reconsider();
        } else if self.is_waited_for(now) {
            self.advise_operator(now);
        }
    }

    fn advise_operator(&mut self, now: Now) {
        let (slot, advice) = (self.open.sequence, self.slot_to_override(now));
        if self.memory.advice_logged.replace(advice) == Some(advice) {
            return;
        }
        if advice.is_some() {
            tracing::warn!(
                "this node lost its vote journal, and cannot get further without voting. Bring back any absent validators; \
                 as a last resort, set override_amnesia_from = {slot} in node.toml and restart it"
            );
        } else {
            tracing::error!(
                "this node lost its vote journal, and cannot prove ledger {slot}, which {} closed. Bring back any absent \
                 validators. Overriding amnesia in that slot could replace the ledger, and undo its payments",
                self.seat
                    .roster
                    .names(&self.peers.at_least(slot))
                    .join(", ")
            );
        }
    }
}
