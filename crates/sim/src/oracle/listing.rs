//! An honest leader lists only batches that a quorum has acknowledged to it, for that slot.

use std::collections::BTreeMap;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Hash, PublicKey};
use trellis_quorum::NodeSet;
use trellis_replica::{Message, Outline};

use super::{Verdict, ensure};

type Name = [u8; 16];

#[derive(Default)]
pub struct Listings {
    /// Every batch that anyone has sent.
    batches: BTreeMap<Name, Hash>,
    /// By machine and slot, who has told that machine that it holds each batch.
    told: BTreeMap<(usize, u64), BTreeMap<Name, Vec<PublicKey>>>,
}

impl Listings {
    pub fn on_sent(&mut self, message: &Message) {
        for hash in message.batches().iter().map(|it| it.hash()) {
            self.batches.insert(hash.0.as_chunks().0[0], hash);
        }
    }

    pub fn on_received(&mut self, network: &Hash, at: usize, from: &PublicKey, message: &Message) {
        if let Message::Acknowledgement(word) = message
            && (word.voter == *from || word.is_signed(network))
        {
            let told = self.told.entry((at, word.slot)).or_default();
            for name in &word.batches {
                told.entry(*name).or_default().push(word.voter);
            }
        }
    }

    pub fn on_closed(&mut self, at: usize, sequence: u64) {
        self.told.remove(&(at, sequence));
    }

    /// `roster` is the map whose quorums count in the outline's slot. The leader's own word needs no message.
    pub fn check(&self, at: usize, roster: &Roster, outline: &Outline) -> Verdict {
        let (slot, leader) = (outline.value.sequence, &outline.value.proposer);
        let hold_a_quorum = |voters: &[PublicKey]| {
            let nodes = voters.iter().chain([leader]).filter_map(|it| roster.id(it));
            !(roster
                .fbas()
                .greatest_quorum(&nodes.collect(), &NodeSet::EMPTY))
            .is_empty()
        };
        let told = self.told.get(&(at, slot)).into_iter().flatten();
        let backed = told.filter(|(name, voters)| {
            self.batches.get(*name).is_some_and(|it| outline.lists(it)) && hold_a_quorum(voters)
        });
        let (backed, listed) = (backed.count(), outline.batches.len());
        ensure!(
            backed >= listed || hold_a_quorum(&[]),
            Listing,
            "it lists {listed} batches in slot {slot}, and a quorum has acknowledged only {backed} of them"
        );
        Ok(())
    }
}
