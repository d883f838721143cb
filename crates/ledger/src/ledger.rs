//! A closed ledger with all of its body, as it is stored, served and fetched.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Batch, Domain, Hash, Header, PaymentView, Proposal};

const RESULTS: Domain = Domain::new("trellis/results");
const LEAF: Domain = Domain::new("trellis/merkle-leaf");

/// A payment that a ledger applied, or a transfer that it settled. Its outputs are numbered on from `first_output`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmation {
    pub id: Hash,
    pub first_output: u64,
}

impl Confirmation {
    pub(crate) fn leaf(&self) -> Hash {
        LEAF.hash_parts(&[&self.id.0, &self.first_output.to_le_bytes()])
    }

    /// The same for many, side by side.
    pub(crate) fn leaves(all: &[Confirmation]) -> Vec<Hash> {
        let numbers = Vec::from_iter(all.iter().map(|it| it.first_output.to_le_bytes()));
        let parts = all
            .iter()
            .zip(&numbers)
            .map(|(it, number)| [&it.id.0[..], number]);
        LEAF.hash_each(&Vec::from_iter(parts))
    }
}

/// What applying a proposal came to. Both lists have one bit for each item, in order, lowest bit first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Results {
    /// For each entry of the manifest: set if its batch was fresh, and so is in the ledger.
    pub taken: Vec<u8>,
    /// For each payment of those batches: set if it was applied. From protocol 2 on, the bits are followed by what
    /// came of the accounts, which [`Ledger::effects`] reads.
    pub applied: Vec<u8>,
}

fn set_bit(bits: &mut [u8], position: usize) {
    bits[position / 8] |= 1 << (position % 8);
}

fn bit(bits: &[u8], position: usize) -> bool {
    bits.get(position / 8)
        .is_some_and(|byte| byte >> (position % 8) & 1 == 1)
}

impl Results {
    /// With no payment applied yet.
    pub(crate) fn new(taken: impl ExactSizeIterator<Item = bool>, payments: usize) -> Results {
        let mut results = Results {
            taken: vec![0; taken.len().div_ceil(8)],
            applied: vec![0; payments.div_ceil(8)],
        };
        for (position, _) in taken.enumerate().filter(|(_, is_taken)| *is_taken) {
            set_bit(&mut results.taken, position);
        }
        results
    }

    pub(crate) fn set_applied(&mut self, position: usize) {
        set_bit(&mut self.applied, position);
    }

    pub fn is_applied(&self, position: usize) -> bool {
        bit(&self.applied, position)
    }

    pub fn hash(&self) -> Hash {
        RESULTS.hash_of(self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    pub header: Header,
    pub proposal: Proposal,
    /// Those of the manifest that were fresh.
    pub batches: Vec<Batch>,
    pub results: Results,
}

/// The part of a ledger's body that is not what its header says.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum LedgerMismatch {
    #[error("its value is not the one in its header")]
    Value,
    #[error("its manifest is not the one in its value")]
    Manifest,
    #[error("its batches are not those of its manifest")]
    Batches,
    #[error("its results are not those in its header")]
    Results,
}

impl Ledger {
    /// Whether the header commits to every byte of the body. If so, whoever trusts the header can trust the rest.
    pub fn check_body(&self) -> Result<(), LedgerMismatch> {
        if self.proposal.value.hash() != self.header.value {
            Err(LedgerMismatch::Value)
        } else if !self.proposal.is_whole() {
            Err(LedgerMismatch::Manifest)
        } else if !self.batches.iter().map(Batch::hash).eq(self.taken_hashes()) {
            Err(LedgerMismatch::Batches)
        } else if self.results.hash() != self.header.results {
            Err(LedgerMismatch::Results)
        } else {
            Ok(())
        }
    }

    /// Its encoded length. Results can be many times as long as batches, so every bound on ledgers counts this.
    pub fn size(&self) -> usize {
        borsh::object_length(self).expect("a ledger in memory has a length")
    }

    fn taken_hashes(&self) -> impl Iterator<Item = Hash> {
        let entries = self.proposal.manifest.iter().enumerate();
        entries
            .filter(|(position, _)| bit(&self.results.taken, *position))
            .map(|(_, entry)| entry.hash)
    }

    /// Every payment in ledger order, with whether it was applied.
    pub fn payments(&self) -> impl Iterator<Item = (PaymentView<'_>, bool)> {
        let payments = self.batches.iter().flat_map(Batch::payments);
        payments
            .enumerate()
            .map(|(position, payment)| (payment, self.results.is_applied(position)))
    }

    pub fn confirmations(&self, network: &Hash) -> Vec<Confirmation> {
        let (payments, numbers): (Vec<_>, Vec<_>) = self.applied().unzip();
        let numbered = PaymentView::ids(network, payments).into_iter().zip(numbers);
        Vec::from_iter(numbered.map(|(id, first_output)| Confirmation { id, first_output }))
    }
}
