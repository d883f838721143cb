//! The vote journal: what a validator must remember so that it never contradicts itself.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Header, MAX_WINDOW, PublicKey, Seal};
use trellis_scp::Saved;

use crate::{Envelope, Evidence, Halt};

/// The newest statement that this node signed in a slot, and what SCP needs to go on from it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub envelope: Envelope,
    pub saved: Saved,
}

/// Proof that the ledger has forked: seals that convince this node, on a header of another chain than its own.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fork {
    pub ours: Header,
    /// It has the sequence of `ours`, or the next one and another parent.
    pub theirs: Header,
    pub seals: Vec<Seal>,
}

impl Fork {
    pub(crate) fn halt(&self) -> Halt {
        let Fork { ours, theirs, .. } = self;
        Halt::Forked {
            sequence: ours.sequence,
            ours: ours.hash(),
            theirs: if theirs.sequence == ours.sequence {
                theirs.hash()
            } else {
                theirs.parent
            },
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum JournalEntry {
    Vote(Box<Vote>),
    /// The newest statement of a peer, to show it if it comes back with an old disk. Under our own key, the newest that
    /// we had forgotten.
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
    /// The node's tip when it first voted in a slot. Should its log be damaged, this proves the way back to that vote.
    Closed(Box<Header>),
    /// The node must never run on this folder again.
    Fork(Box<Fork>),
}

/// All entries so far, folded together. A store can begin a new file with one of these, and drop the old.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Journal {
    /// By slot, for every slot that could still be open beside the highest.
    pub votes: BTreeMap<u64, Vote>,
    pub heard: BTreeMap<PublicKey, Envelope>,
    pub amnesia: bool,
    pub fence: u64,
    /// One piece against a node is enough.
    pub evidence: BTreeMap<PublicKey, Evidence>,
    pub closed: Option<Header>,
    pub fork: Option<Fork>,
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
            JournalEntry::Vote(vote) => {
                let frontier = vote.envelope.frontier();
                self.votes.insert(vote.envelope.slot, *vote);
                self.votes
                    .retain(|slot, _| slot.saturating_add(MAX_WINDOW) > frontier);
            }
            JournalEntry::Heard(envelope) => drop(self.heard.insert(envelope.node, envelope)),
            JournalEntry::Amnesia => self.amnesia = true,
            JournalEntry::Fence(slot) => (self.amnesia, self.fence) = (false, slot),
            JournalEntry::Evidence(evidence) => {
                drop(self.evidence.insert(evidence.liar(), *evidence))
            }
            JournalEntry::Retired(key) => {
                drop((self.heard.remove(&key), self.evidence.remove(&key)))
            }
            JournalEntry::Forged(key) => drop(self.heard.remove(&key)),
            JournalEntry::Closed(header) => self.closed = Some(*header),
            JournalEntry::Fork(fork) => self.fork = Some(*fork),
        }
    }
}
