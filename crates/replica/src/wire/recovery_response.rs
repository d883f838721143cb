//! What a peer tells a node that has just started.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Domain, Hash, PublicKey, SecretKey, Signature};

use crate::Envelope;

const SIGNED: Domain = Domain::new("trellis/testimony");

/// Signed, because it may reach the requester through another node. The nonce shows that it was made after the start.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryResponse {
    pub responder: PublicKey,
    pub requester: PublicKey,
    pub nonce: Hash,
    /// The highest slot in which the responder has accepted commit or has applied a ledger. `None` if it has amnesia.
    pub height: Option<u64>,
    /// The slots below that in which it has done neither, since overlapping slots are decided in any order.
    pub gaps: Vec<u64>,
    /// The responder has not yet heard a quorum itself, so its own disk may be old.
    pub starting: bool,
    /// The newest statement that the responder holds under the requester's key.
    pub heard: Option<Envelope>,
    pub signature: Signature,
}

impl RecoveryResponse {
    /// Replaces the signature with the responder's own.
    pub fn signed(mut self, network: &Hash, responder: &SecretKey) -> RecoveryResponse {
        self.signature = responder.sign(&self.signed_digest(network));
        self
    }

    pub fn is_signed(&self, network: &Hash) -> bool {
        self.responder
            .verifies(&self.signed_digest(network), &self.signature)
    }

    fn signed_digest(&self, network: &Hash) -> Hash {
        SIGNED.hash_of(&(
            network,
            self.responder,
            self.requester,
            self.nonce,
            self.height,
            &self.gaps,
            self.starting,
            &self.heard,
        ))
    }
}
