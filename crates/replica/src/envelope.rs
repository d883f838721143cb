//! A signed SCP statement.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Domain, Hash, PublicKey, SecretKey, Signature};
use trellis_scp::Statement;

const SIGNED: Domain = Domain::new("trellis/statement");

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub node: PublicKey,
    pub slot: u64,
    /// Counts the node's statements within the slot, so that anyone can tell which of two is the newer.
    pub serial: u32,
    pub statement: Statement,
    pub signature: Signature,
}

impl Envelope {
    pub fn sign(
        network: &Hash,
        key: &SecretKey,
        slot: u64,
        serial: u32,
        statement: Statement,
    ) -> Envelope {
        let mut envelope = Envelope {
            node: key.public(),
            slot,
            serial,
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

    /// Its place among all the statements of its node.
    pub fn position(&self) -> (u64, u32) {
        (self.slot, self.serial)
    }

    fn signed_digest(&self, network: &Hash) -> Hash {
        SIGNED.hash_of(&(network, self.node, self.slot, self.serial, &self.statement))
    }
}
