//! Outputs: the pieces that money comes in. They are numbered from 0 in the order that the ledger creates them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::PublicKey;

pub const OUTPUT_BYTES: usize = 42;

/// An asset's position in the rulebook.
pub type AssetId = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Output {
    pub owner: PublicKey,
    pub asset: AssetId,
    /// In the asset's smallest unit.
    pub amount: u64,
}

impl Output {
    pub fn to_bytes(&self) -> [u8; OUTPUT_BYTES] {
        let mut bytes = [0; OUTPUT_BYTES];
        bytes[..32].copy_from_slice(&self.owner.0);
        bytes[32..34].copy_from_slice(&self.asset.to_le_bytes());
        bytes[34..].copy_from_slice(&self.amount.to_le_bytes());
        bytes
    }

    pub fn from_bytes(bytes: &[u8; OUTPUT_BYTES]) -> Output {
        Output {
            owner: PublicKey(array_at(bytes, 0)),
            asset: u16::from_le_bytes(array_at(bytes, 32)),
            amount: u64::from_le_bytes(array_at(bytes, 34)),
        }
    }
}

/// The `N` bytes at `offset`, which the caller knows to be there.
pub(crate) fn array_at<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    *bytes[offset..]
        .first_chunk()
        .expect("the length was checked when the bytes were parsed")
}
