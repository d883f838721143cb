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

    /// Whether no honest node could have made both statements.
    pub(crate) fn is_between(a: &Envelope, b: &Envelope) -> bool {
        let reuses_position = a.position() == b.position() && a.statement != b.statement;
        a.node == b.node
            && a.slot == b.slot
            && (reuses_position || a.statement.contradicts(&b.statement))
    }

    /// Whether the two do contradict each other, whoever signed them.
    pub(crate) fn is_contradiction(&self) -> bool {
        match self {
            Evidence::Statements(pair) => Evidence::is_between(&pair[0], &pair[1]),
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
