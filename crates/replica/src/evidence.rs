//! Proof, checkable by anyone, that a validator lied.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Hash, Header, PublicKey, Seal};

use crate::Envelope;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// Two statements of one slot that no honest node could both have made.
    Statements(Box<[Envelope; 2]>),
    /// Seals on two different headers of one sequence.
    Seals(Box<[(Header, Seal); 2]>),
}

impl Evidence {
    pub fn liar(&self) -> PublicKey {
        match self {
            Evidence::Statements(pair) => pair[0].node,
            Evidence::Seals(pair) => pair[0].1.signer,
        }
    }

    pub fn slot(&self) -> u64 {
        match self {
            Evidence::Statements(pair) => pair[0].slot,
            Evidence::Seals(pair) => pair[0].0.sequence,
        }
    }

    /// Whether the two do contradict each other, whoever signed them.
    pub(crate) fn is_contradiction(&self) -> bool {
        match self {
            Evidence::Statements(pair) => {
                let [a, b] = &**pair;
                let reused_serial = a.serial == b.serial && a.statement != b.statement;
                a.node == b.node
                    && a.slot == b.slot
                    && (reused_serial || a.statement.contradicts(&b.statement))
            }
            Evidence::Seals(pair) => {
                let [(a, seal_a), (b, seal_b)] = &**pair;
                seal_a.signer == seal_b.signer && a.sequence == b.sequence && a != b
            }
        }
    }

    pub fn holds(&self, network: &Hash) -> bool {
        self.is_contradiction()
            && match self {
                Evidence::Statements(pair) => {
                    pair.iter().all(|envelope| envelope.is_signed(network))
                }
                Evidence::Seals(pair) => pair
                    .iter()
                    .all(|(header, seal)| seal.is_for(network, header)),
            }
    }
}
