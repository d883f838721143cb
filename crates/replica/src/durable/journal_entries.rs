//! The vote journal: what a validator must remember so that it never contradicts itself.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Hash, Header, MAX_WINDOW, PublicKey, Seal};
use trellis_scp::Saved;

use crate::wire::pledge::MAX_PLEDGED_SLOTS;
use crate::{Envelope, Evidence, Pledge};

/// The newest statement that this node signed in a slot, and what SCP needs to go on from it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub envelope: Envelope,
    pub saved: Saved,
}

impl Vote {
    /// The node's newest statement of each kind in the slot.
    pub fn envelopes(&self) -> impl Iterator<Item = Envelope> {
        let Envelope { node, slot, .. } = self.envelope;
        let statements = self.saved.statements.iter();
        statements
            .map(move |(statement, signature)| Envelope::rejoin(node, slot, *statement, *signature))
    }
}

/// Proof that the ledger has forked: seals that convince this node, on a header of another chain than its own.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fork {
    pub ours: Header,
    /// It has the sequence of `ours`, or the next one and another parent.
    pub theirs: Header,
    pub seals: Vec<Seal>,
}

/// What ties the operator's override of amnesia to one loss of memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loss {
    /// The setting that was in place when the loss came to light, or that has been used since. It is ignored.
    pub stale_override: Option<u64>,
    /// The earliest slot that the node has advised for this loss.
    pub first_named: Option<u64>,
    /// The slot in which an override took effect.
    pub overridden_from: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum JournalEntry {
    Vote(Box<Vote>),
    /// The newest statement of a peer, to show it if it comes back with an old disk.
    Heard(Envelope),
    /// This node may have signed things that it cannot remember.
    Amnesia,
    /// Whatever it forgot was in slots up to this one, so it may sign above.
    Fence(u64),
    Evidence(Box<Evidence>),
    /// This key has left the trust map, so nothing that it said need be kept.
    Retired(PublicKey),
    /// The statement held under this key was for a slot that no ledger is near.
    Forged(PublicKey),
    /// A ledger that the node had applied when it voted. Should its log be damaged, this proves the way back
    /// to that vote, and lets it seal the ledger for peers that are still in that slot.
    Closed(Box<Header>),
    /// The node must never run on this folder again.
    Fork(Box<Fork>),
    /// A statement of this node's own that it had forgotten, as a peer showed it. An override of amnesia goes on from there.
    Forgotten(Envelope),
    /// How the present loss of memory stands, or that it is over.
    Loss(Option<Loss>),
    Pledge(Pledge),
}

/// All entries so far, folded together. A store can begin a new file with one of these, and drop the old.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Journal {
    /// By slot, for two windows. By then a quorum has sealed the slot's ledger, and no peer needs its certificate.
    pub votes: BTreeMap<u64, Vote>,
    pub heard: BTreeMap<PublicKey, Envelope>,
    pub amnesia: bool,
    pub fence: u64,
    /// One piece against a node is enough.
    pub evidence: BTreeMap<PublicKey, Evidence>,
    /// By sequence, for a window of ledgers at least.
    pub closed: BTreeMap<u64, Header>,
    /// By slot, for two windows at least: the newest of each kind.
    pub forgotten: BTreeMap<u64, Vec<Envelope>>,
    pub fork: Option<Fork>,
    /// A store writes it after the rest, and only if there is one, so that other journals keep their first format.
    #[borsh(skip)]
    pub loss: Option<Loss>,
    /// By slot, for as many as one pledge can cover. A store writes these too only if there are any.
    #[borsh(skip)]
    pub pledged: BTreeMap<u64, Hash>,
}

impl Journal {
    /// The last statement that this node signed.
    pub fn last_vote(&self) -> Option<&Envelope> {
        self.votes
            .values()
            .map(|vote| &vote.envelope)
            .max_by_key(|envelope| envelope.position())
    }

    pub fn apply(&mut self, entry: JournalEntry) {
        match entry {
            JournalEntry::Forgotten(envelope) => {
                let of_slot = self.forgotten.entry(envelope.slot).or_default();
                of_slot.retain(|it| it.statement.kind() != envelope.statement.kind());
                of_slot.push(envelope);
                keep_last(&mut self.forgotten, 2 * MAX_WINDOW);
            }
            JournalEntry::Vote(vote) => {
                self.forgotten
                    .retain(|slot, _| slot.saturating_add(MAX_WINDOW) > vote.envelope.slot);
                self.pledged
                    .retain(|slot, _| slot.saturating_add(MAX_WINDOW) > vote.envelope.slot);
                self.votes.insert(vote.envelope.slot, *vote);
                keep_last(&mut self.votes, 2 * MAX_WINDOW);
            }
            JournalEntry::Heard(envelope) => drop(self.heard.insert(envelope.node, envelope)),
            // No override that was given so far was given for this.
            JournalEntry::Amnesia => (self.amnesia, self.loss) = (true, None),
            JournalEntry::Loss(loss) => self.loss = loss,
            JournalEntry::Pledge(pledge) => {
                self.pledged.extend(pledge.slots());
                keep_last(&mut self.pledged, MAX_PLEDGED_SLOTS);
            }
            JournalEntry::Fence(slot) => (self.amnesia, self.fence) = (false, slot),
            JournalEntry::Evidence(evidence) => {
                drop(self.evidence.insert(evidence.liar(), *evidence))
            }
            JournalEntry::Retired(key) => {
                drop((self.heard.remove(&key), self.evidence.remove(&key)))
            }
            JournalEntry::Forged(key) => drop(self.heard.remove(&key)),
            JournalEntry::Closed(header) => {
                self.closed.insert(header.sequence, *header);
                keep_last(&mut self.closed, MAX_WINDOW);
            }
            JournalEntry::Fork(fork) => self.fork = Some(*fork),
        }
    }
}

/// Drops the entries that are `count` slots or more before the last.
fn keep_last<T>(by_slot: &mut BTreeMap<u64, T>, count: u64) {
    let last = by_slot.last_key_value().map_or(0, |(slot, _)| *slot);
    by_slot.retain(|slot, _| last - slot < count);
}
