//! Wallet n's secret scalar is a fixed number plus n, so its public key is one point addition away from a table.
//!
//! A node cannot tell these keys from others, and checks their signatures at the same cost. They are no secret.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT as BASE;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use trellis_ledger::{Hash, PublicKey, Signature};

/// A wallet's number. The businesses come first.
pub type Wallet = u32;

const ROW: u32 = 4_096;

pub struct WalletKeys {
    first: Scalar,
    /// The points of the first [`ROW`] wallets.
    row: Vec<EdwardsPoint>,
    /// Their encodings, which serve as the commitments of signatures.
    commitments: Vec<CompressedEdwardsY>,
    /// What takes that row to each later one.
    offsets: Vec<EdwardsPoint>,
}

impl WalletKeys {
    pub fn new(count: u32) -> WalletKeys {
        let steps = |from: EdwardsPoint, step: EdwardsPoint, count: u32| {
            std::iter::successors(Some(from), |point| Some(point + step))
                .take(count as usize)
                .collect()
        };
        let first = scalar_of(&[b"trellis-lab/wallets"]);
        let row: Vec<_> = steps(EdwardsPoint::mul_base(&first), BASE, ROW);
        let offsets = steps(
            EdwardsPoint::default(),
            BASE * Scalar::from(ROW),
            count.div_ceil(ROW),
        );
        WalletKeys {
            first,
            commitments: EdwardsPoint::compress_batch_alloc(&row),
            row,
            offsets,
        }
    }

    /// Encoding a point takes an inversion, which costs twenty times the addition. These keys share one.
    pub fn public(&self, wallets: impl IntoIterator<Item = Wallet>) -> Vec<PublicKey> {
        let points: Vec<EdwardsPoint> = wallets
            .into_iter()
            .map(|wallet| self.point(wallet))
            .collect();
        EdwardsPoint::compress_batch_alloc(&points)
            .into_iter()
            .map(|point| PublicKey(point.0))
            .collect()
    }

    /// Ed25519 from the raw scalar, since these keys have no seed. `public` is the wallet's own key.
    ///
    /// The nonce comes from the tables too, which would give a real key away. Checking it costs what any other does.
    pub fn sign(&self, wallet: Wallet, public: &PublicKey, digest: &Hash) -> Signature {
        let lender = (u32::from_le_bytes(digest.0.as_chunks().0[0]) ^ wallet) % ROW;
        let (secret, nonce) = (
            self.first + Scalar::from(wallet),
            self.first + Scalar::from(lender),
        );
        let commitment = self.commitments[lender as usize].0;
        let response = nonce + scalar_of(&[&commitment, &public.0, &digest.0]) * secret;
        let mut signature = [0; 64];
        signature.copy_from_slice([commitment, response.to_bytes()].as_flattened());
        Signature(signature)
    }

    fn point(&self, wallet: Wallet) -> EdwardsPoint {
        self.row[(wallet % ROW) as usize] + self.offsets[(wallet / ROW) as usize]
    }
}

fn scalar_of(parts: &[&[u8]]) -> Scalar {
    let hasher = parts
        .iter()
        .fold(Sha512::new(), |hasher, part| hasher.chain_update(part));
    Scalar::from_bytes_mod_order_wide(&hasher.finalize().into())
}
