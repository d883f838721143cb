//! A voter's word to a slot's leader that it could vote for some batches at once.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Domain, Hash, PublicKey, SecretKey, Signature};

/// Half of a batch's hash.
pub type ShortHash = [u8; 16];

/// `voter` holds these batches, has found them well signed, and will keep them until `slot` is over, unless it crashes. It adds
/// to what the voter has said for that slot before. Safety never rests on it, so it waits for no disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    pub voter: PublicKey,
    pub slot: u64,
    pub batches: Vec<ShortHash>,
    /// The voter's own link vouches for it, so only one that others may carry is signed.
    pub signature: Option<Signature>,
}

impl Acknowledgement {
    pub fn sign(&mut self, network: &Hash, key: &SecretKey) {
        self.signature = Some(key.sign(&self.digest(network)));
    }

    pub fn is_signed(&self, network: &Hash) -> bool {
        (self.signature).is_some_and(|it| self.voter.verifies(&self.digest(network), &it))
    }

    fn digest(&self, network: &Hash) -> Hash {
        let said = (network, self.voter, self.slot, &self.batches);
        Domain::new("trellis/acknowledgement").hash_of(&said)
    }
}
