//! A signed SCP statement.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Domain, Hash, PublicKey, SecretKey, Signature};
use trellis_quorum::NodeId;
use trellis_scp::{Certificate, Signed, Statement};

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

    /// What [`Envelope::is_signed`] would say of each, at a fraction of the cost.
    pub fn are_signed(network: &Hash, envelopes: impl Iterator<Item = Envelope>) -> Vec<bool> {
        trellis_ledger::verify_each(
            envelopes.map(|it| (it.node, it.signed_digest(network), it.signature)),
        )
    }

    /// All that a certificate must keep beside the statement and its signer: the position and the signature.
    pub fn detached_signature(&self) -> trellis_scp::Signature {
        let mut bytes = [self.lead; 69];
        bytes[1..5].copy_from_slice(&self.serial.to_le_bytes());
        bytes[5..].copy_from_slice(&self.signature.0);
        trellis_scp::Signature(bytes)
    }

    /// The reverse of [`Envelope::detached_signature`].
    pub fn rejoin(
        node: PublicKey,
        slot: u64,
        statement: Statement,
        detached: trellis_scp::Signature,
    ) -> Envelope {
        let [lead, a, b, c, d, signature @ ..] = detached.0;
        Envelope {
            node,
            slot,
            lead,
            serial: u32::from_le_bytes([a, b, c, d]),
            statement,
            signature: Signature(signature),
        }
    }

    /// The statement in `certificate` of the node that has this key, and there has this number.
    pub fn certified(
        key: PublicKey,
        node: NodeId,
        slot: u64,
        certificate: &Certificate,
    ) -> Option<Envelope> {
        let signed = certificate.statements().find(|it| it.node == node)?;
        Some(Envelope::rejoin(
            key,
            slot,
            signed.statement,
            signed.signature,
        ))
    }

    /// As SCP takes it, where its node has the number `node`.
    pub fn signed_by(&self, node: NodeId) -> Signed {
        Signed {
            node,
            statement: self.statement,
            signature: self.detached_signature(),
        }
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
