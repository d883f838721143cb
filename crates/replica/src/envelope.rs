//! A signed SCP statement.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Domain, Hash, PublicKey, SecretKey, Signature};
use trellis_scp::Statement;

const SIGNED: Domain = Domain::new("trellis/statement");

/// A statement's place among all those of its node, in the order in which they were made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    /// The highest slot that the node had signed in. After a loss of memory it signs only in higher ones, so the order
    /// holds across that too.
    pub frontier: u64,
    /// Counts its statements, in whichever slots, since the frontier last rose.
    pub serial: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub node: PublicKey,
    pub slot: u64,
    /// How far the frontier was past `slot`. With `serial` it gives the [`Position`].
    pub lead: u8,
    pub serial: u32,
    pub statement: Statement,
    pub signature: Signature,
}

impl Envelope {
    /// A statement in the highest slot that its node has signed in.
    pub fn sign(
        network: &Hash,
        key: &SecretKey,
        slot: u64,
        serial: u32,
        statement: Statement,
    ) -> Envelope {
        Envelope::sign_at(
            network,
            key,
            slot,
            Position {
                frontier: slot,
                serial,
            },
            statement,
        )
    }

    pub fn sign_at(
        network: &Hash,
        key: &SecretKey,
        slot: u64,
        position: Position,
        statement: Statement,
    ) -> Envelope {
        let lead = u8::try_from(position.frontier.saturating_sub(slot)).unwrap_or(u8::MAX);
        let mut envelope = Envelope {
            node: key.public(),
            slot,
            lead,
            serial: position.serial,
            statement,
            signature: Signature([0; 64]),
        };
        envelope.signature = key.sign(&envelope.signed_digest(network));
        envelope
    }

    pub fn is_signed(&self, network: &Hash) -> bool {
        self.node
            .verifies(&self.signed_digest(network), &self.signature)
    }

    pub fn frontier(&self) -> u64 {
        self.slot.saturating_add(self.lead.into())
    }

    pub fn position(&self) -> Position {
        Position {
            frontier: self.frontier(),
            serial: self.serial,
        }
    }

    fn signed_digest(&self, network: &Hash) -> Hash {
        SIGNED.hash_of(&(
            network,
            self.node,
            self.slot,
            self.lead,
            self.serial,
            &self.statement,
        ))
    }
}
