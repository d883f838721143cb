//! The vote journal in memory, with the entries that have yet to reach the disk.
//!
//! Consensus owns it. Recovery is lent it to read, and returns the entries that it wants recorded.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use trellis_ledger::{Hash, Header, PublicKey};
use trellis_quorum::NodeId;
use trellis_scp::{Certificate, Kind, Signed};

use crate::wire::pledge::MAX_PLEDGED_SLOTS;
use crate::{Envelope, Evidence, Journal, JournalEntry, Loss, Position, Vote};

/// Evidence is worth keeping after its liar has changed keys, but only against this many such keys.
const MAX_RETIRED_LIARS: usize = 4;

/// In a slot where we may have forgotten statements, serials begin here. Two statements at one position would convict us.
const FIRST_SERIAL_AFTER_A_LOSS: u32 = 1 << 31;

pub(crate) struct VoteJournal {
    journal: Journal,
    /// How many slots may be open at once.
    window: u64,
    /// Counts the writes since the start.
    writes: u64,
    /// Entries that must be on disk before this turn's effects leave.
    unwritten: Vec<JournalEntry>,
    /// Peers whose newest statement is not on disk. It is written with an entry of ours, and so costs no sync of its own.
    heard_anew: BTreeSet<PublicKey>,
}

impl VoteJournal {
    /// `None` is a journal that was missing or damaged.
    pub fn new(found: Option<Journal>, window: u64) -> VoteJournal {
        let is_lost = found.is_none();
        let mut journal = VoteJournal {
            journal: found.unwrap_or_default(),
            window,
            writes: 0,
            unwritten: Vec::new(),
            heard_anew: BTreeSet::new(),
        };
        if is_lost {
            tracing::warn!(
                "the vote journal is missing or damaged; this node will not vote until it is past all it may have said"
            );
            journal.record(JournalEntry::Amnesia);
        }
        journal
    }

    /// Whether we may have signed statements that we do not remember, in slots that we cannot bound yet.
    pub fn has_amnesia(&self) -> bool {
        self.journal.amnesia
    }

    /// We sign nothing up to this slot.
    pub fn fence(&self) -> u64 {
        self.journal.fence
    }

    /// Whether a loss of memory keeps us from signing in the slot after `tip`.
    pub fn is_silent_after(&self, tip: u64) -> bool {
        self.has_amnesia() || self.fence() > tip
    }

    /// `None` unless we are getting over a loss of memory, and have noted the setting that was in place at the time.
    pub fn loss(&self) -> Option<Loss> {
        self.journal.loss
    }

    /// The slots in which an override has let us vote, although we may have forgotten votes there. The network was stuck
    /// in the first. Before we forgot, we may have closed a window of ledgers from there on, and voted in a window after those.
    pub fn overridden_slots(&self) -> Range<u64> {
        let from = self.loss().and_then(|loss| loss.overridden_from);
        from.map_or(0..0, |slot| slot..slot.saturating_add(2 * self.window))
    }

    /// The highest slot in which we remember signing a statement, or whose ledger we remember closing.
    pub fn reach(&self) -> u64 {
        let closed = self.journal.closed.keys().next_back();
        self.frontier().max(closed.copied().unwrap_or(0))
    }

    /// The statements of a peer in the certificates behind our votes. `node` is its number.
    pub fn certified(&self, key: PublicKey, node: NodeId) -> impl Iterator<Item = Envelope> {
        self.journal.votes.iter().flat_map(move |(slot, vote)| {
            let certificates = vote.saved.certificates.iter();
            certificates.filter_map(move |it| Envelope::certified(key, node, *slot, it))
        })
    }

    /// All the statements in those certificates, with their slots.
    pub fn certified_statements(&self) -> impl Iterator<Item = (u64, Signed)> {
        self.journal.votes.iter().flat_map(|(slot, vote)| {
            let statements = vote
                .saved
                .certificates
                .iter()
                .flat_map(Certificate::statements);
            statements.map(|it| (*slot, it))
        })
    }

    /// Each peer's newest statement.
    pub fn heard(&self) -> &BTreeMap<PublicKey, Envelope> {
        &self.journal.heard
    }

    pub fn evidence(&self) -> &BTreeMap<PublicKey, Evidence> {
        &self.journal.evidence
    }

    pub fn fork(&self) -> Option<&crate::Fork> {
        self.journal.fork.as_ref()
    }

    pub fn last_vote(&self) -> Option<&Envelope> {
        self.journal.last_vote()
    }

    pub fn vote_in(&self, slot: u64) -> Option<&Vote> {
        self.journal.votes.get(&slot)
    }

    /// The position of our next statement, if that is in `slot`.
    pub fn next_position(&self, slot: u64) -> Position {
        let mut next = match self.last_vote().map(Envelope::position) {
            Some(last) if last.frontier >= slot => Position {
                serial: last.serial + 1,
                ..last
            },
            _ => Position {
                frontier: slot,
                serial: 0,
            },
        };
        if !self.is_complete_for(slot) {
            next.serial = next.serial.max(FIRST_SERIAL_AFTER_A_LOSS);
        }
        next
    }

    pub fn accepted_commit(&self, slot: u64) -> Option<trellis_scp::Value> {
        self.vote_in(slot)?.saved.accepted()
    }

    pub fn pledged(&self, slot: u64) -> Option<Hash> {
        self.journal.pledged.get(&slot).copied()
    }

    /// The highest slot of a pledge that we still hold, or 0.
    pub fn last_pledged(&self) -> u64 {
        (self.journal.pledged.last_key_value()).map_or(0, |(slot, _)| *slot)
    }

    /// The header of a ledger that we had applied lately, whether or not our log still has it.
    pub fn closed(&self, sequence: u64) -> Option<&Header> {
        self.journal.closed.get(&sequence)
    }

    /// The sequences after `tip` that [`VoteJournal::closed`] knows. There are none unless our log has lost ledgers.
    pub fn closed_after(&self, tip: u64) -> impl Iterator<Item = &u64> {
        self.journal
            .closed
            .range(tip + 1..)
            .map(|(sequence, _)| sequence)
    }

    /// The last ledger that we are known to have applied, if that is after `tip`.
    pub fn lost_up_to(&self, tip: u64) -> Option<u64> {
        let closed = self.closed_after(tip).last().copied();
        closed.max(Some(self.once_applied()).filter(|it| *it > tip))
    }

    /// The statements of ours in `slot` that we remember, and those that peers have shown us.
    fn known_in(&self, slot: u64) -> impl Iterator<Item = Envelope> {
        let shown = self.journal.forgotten.get(&slot).into_iter().flatten();
        let remembered = self.vote_in(slot).into_iter().flat_map(Vote::envelopes);
        remembered.chain(shown.cloned())
    }

    /// Whether `shown`, a statement under our key, is newer than all of its kind that we know we said in its slot.
    pub fn lacks(&self, shown: &Envelope) -> bool {
        self.known_in(shown.slot)
            .filter(|it| it.statement.kind() == shown.statement.kind())
            .all(|it| it.position() < shown.position())
    }

    /// Whether we know that we voted to commit in `slot`, or accepted a value there.
    pub fn has_committed_in(&self, slot: u64) -> bool {
        (self.known_in(slot)).any(|it| it.statement.kind() >= Kind::Commit)
    }

    /// Takes up again what peers have shown us in `slot`, so that we contradict only what nobody remembers.
    pub fn resume_forgotten(&mut self, slot: u64) {
        let mut known = Vec::from_iter(self.known_in(slot));
        known.sort_by_key(Envelope::position);
        let newest = known
            .iter()
            .map(|it| (it.statement.kind(), (it.statement, it.detached_signature())));
        let mut saved = self
            .vote_in(slot)
            .map(|it| it.saved.clone())
            .unwrap_or_default();
        let statements = Vec::from_iter(BTreeMap::from_iter(newest).into_values());
        if let Some(envelope) = known.pop().filter(|_| statements != saved.statements) {
            saved.statements = statements;
            self.record(JournalEntry::Vote(Box::new(Vote { envelope, saved })));
        }
    }

    /// Whether we have accepted, pledged or closed another value in `slot`.
    pub fn contradicts(&self, slot: u64, value: Hash) -> bool {
        self.accepted_commit(slot)
            .is_some_and(|ours| ours.0 != value.0)
            || self.pledged(slot).is_some_and(|ours| ours != value)
            || self.closed(slot).is_some_and(|ours| ours.value != value)
    }

    /// The highest slot in which we have signed.
    fn frontier(&self) -> u64 {
        self.journal.votes.keys().next_back().copied().unwrap_or(0)
    }

    /// We had applied this ledger, or the frontier's slot would not have been open, or our last pledge not have reached so far.
    pub fn once_applied(&self) -> u64 {
        let by_pledge = self.last_pledged().saturating_sub(MAX_PLEDGED_SLOTS);
        self.frontier().saturating_sub(self.window).max(by_pledge)
    }

    /// Whether the journal holds all that we have said in `slot`.
    pub fn is_complete_for(&self, slot: u64) -> bool {
        !self.has_amnesia() && slot > self.fence() && slot > self.once_applied()
    }

    /// The highest slot in which we have accepted a commit or applied a ledger, if we can be sure of it. The journal
    /// can be ahead of a log that was damaged.
    pub fn height(&self, tip: u64) -> Option<u64> {
        let accepted = self
            .journal
            .votes
            .keys()
            .rev()
            .copied()
            .find(|slot| self.accepted_commit(*slot).is_some());
        let accepted = accepted.unwrap_or(0).max(self.last_pledged());
        let height = tip.max(self.once_applied()).max(accepted);
        Some(height).filter(|height| !self.has_amnesia() && *height >= self.fence())
    }

    /// The slots below our height in which we have neither accepted a commit nor applied a ledger.
    pub fn gaps(&self, tip: u64) -> Vec<u64> {
        (tip.max(self.once_applied()) + 1..self.height(tip).unwrap_or(0))
            .filter(|slot| self.accepted_commit(*slot).is_none() && self.pledged(*slot).is_none())
            .collect()
    }

    pub fn record(&mut self, entry: JournalEntry) {
        self.journal.apply(entry.clone());
        self.unwritten.push(entry);
    }

    /// Keeps a peer's newest statement.
    pub fn hear(&mut self, envelope: Envelope) {
        self.heard_anew.insert(envelope.node);
        self.journal.apply(JournalEntry::Heard(envelope));
    }

    /// Drops peers' statements for slots after `last_slot`, which can only be forgeries.
    pub fn forget_beyond(&mut self, last_slot: u64) {
        for (key, Envelope { slot, .. }) in self
            .journal
            .heard
            .extract_if(.., |_, heard| heard.frontier() > last_slot)
        {
            tracing::warn!(%key, slot, "a peer's key signed for a slot that no ledger is near; its firm should replace it");
            // This cannot wait for our next vote, since a watcher has none.
            self.unwritten.push(JournalEntry::Forged(key));
        }
    }

    /// A firm can change keys every few ledgers, and a journal that outgrows its file is written whole for every vote.
    pub fn forget_retired(&mut self, tip: u64, is_member: impl Fn(&PublicKey) -> bool) {
        // Behind our own journal, we have yet to reach the maps that it knows of.
        if tip < self.frontier() {
            return;
        }
        let Journal {
            heard, evidence, ..
        } = &self.journal;
        let liars = evidence
            .keys()
            .filter(|key| !is_member(key))
            .skip(MAX_RETIRED_LIARS);
        let others = heard
            .keys()
            .filter(|key| !is_member(key) && !evidence.contains_key(key));
        for key in liars.chain(others).copied().collect::<Vec<_>>() {
            self.record(JournalEntry::Retired(key));
        }
    }

    /// The first ledger that may not be shown until `entries` are durable. A ledger was decided with our own votes in its
    /// slot, and our seal on it says that the journal reaches it. Votes in later slots have no bearing on it.
    pub fn first_ledger_held_by(&self, entries: &[JournalEntry]) -> Option<u64> {
        let held_by = |entry: &JournalEntry| match entry {
            JournalEntry::Vote(vote) => Some(vote.envelope.slot),
            JournalEntry::Heard(_) => None,
            JournalEntry::Closed(header) if self.accepted_commit(header.sequence).is_some() => None,
            _ => Some(0),
        };
        entries.iter().filter_map(held_by).min()
    }

    pub fn has_unwritten_vote_in(&self, slot: u64) -> bool {
        (self.unwritten.iter())
            .any(|it| matches!(it, JournalEntry::Vote(vote) if vote.envelope.slot == slot))
    }

    /// The entries to write and sync now. There are none unless an effect of this turn depends on one.
    pub fn take_unwritten(&mut self) -> Vec<JournalEntry> {
        let mut entries = std::mem::take(&mut self.unwritten);
        self.writes += u64::from(!entries.is_empty());
        // Peers' statements are a hundred times the size of ours, and each slot that overlaps would repeat them.
        if !entries.is_empty() && self.writes.is_multiple_of(self.window) {
            let newest = |node| match self.journal.heard.get(&node) {
                Some(envelope) => JournalEntry::Heard(envelope.clone()),
                None => JournalEntry::Forged(node),
            };
            entries.extend(std::mem::take(&mut self.heard_anew).into_iter().map(newest));
        }
        entries
    }
}
