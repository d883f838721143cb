//! Wallet n's secret scalar is a fixed number plus n, so its public key is one point addition away from a table.
//!
//! A node cannot tell these keys from others, and checks their signatures at the same cost. They are no secret.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT as BASE;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use trellis_ledger::{Hash, PublicKey, Signature};

use super::Wallet;

const ROW: u32 = 4_096;

pub struct WalletKeys {
    first: Scalar,
    /// The points of the first [`ROW`] wallets.
    row: Vec<EdwardsPoint>,
    /// What takes that row to each later one.
    offsets: Vec<EdwardsPoint>,
}

impl WalletKeys {
    pub fn new(count: u32) -> WalletKeys {
        let steps = |from: EdwardsPoint, step: EdwardsPoint, count: u32| {
            std::iter::successors(Some(from), |point| Some(point + step)).take(count as usize).collect()
        };
        let first = scalar_of(&[b"trellis-lab/wallets"]);
        let row = steps(EdwardsPoint::mul_base(&first), BASE, ROW);
        let offsets = steps(EdwardsPoint::default(), BASE * Scalar::from(ROW), count.div_ceil(ROW));
        WalletKeys { first, row, offsets }
    }

    /// Encoding a point takes an inversion, which costs twenty times the addition. These keys share one.
    pub fn public(&self, wallets: impl IntoIterator<Item = Wallet>) -> Vec<PublicKey> {
        let point = |wallet| self.row[(wallet % ROW) as usize] + self.offsets[(wallet / ROW) as usize];
        let points: Vec<EdwardsPoint> = wallets.into_iter().map(point).collect();
        EdwardsPoint::compress_batch_alloc(&points).into_iter().map(|point| PublicKey(point.0)).collect()
    }

    /// Ed25519 from the raw scalar, since these keys have no seed. `public` is the wallet's own key.
    pub fn sign(&self, wallet: Wallet, public: &PublicKey, digest: &Hash) -> Signature {
        let secret = self.first + Scalar::from(wallet);
        let nonce = scalar_of(&[secret.as_bytes(), &digest.0]);
        let commitment = EdwardsPoint::mul_base(&nonce).compress().0;
        let response = nonce + scalar_of(&[&commitment, &public.0, &digest.0]) * secret;
        let mut signature = [0; 64];
        signature.copy_from_slice([commitment, response.to_bytes()].as_flattened());
        Signature(signature)
    }
}

fn scalar_of(parts: &[&[u8]]) -> Scalar {
    let hasher = parts.iter().fold(Sha512::new(), |hasher, part| hasher.chain_update(part));
    Scalar::from_bytes_mod_order_wide(&hasher.finalize().into())
}
