//! What one signature costs on this machine at best. No validator can spend less on a payment.

use std::time::Instant;

use ed25519_zebra::batch::Verifier;
use trellis_ledger::Hash;

use crate::wallets::WalletKeys;

const BATCH: u32 = 1_024;
const ROUNDS: usize = 15;

/// Microseconds for each signature of a batch with distinct keys: the median of a few rounds.
pub fn signature_floor_us() -> f64 {
    let (keys, digest) = (WalletKeys::new(BATCH), Hash::default());
    let signed: Vec<_> = (0..)
        .zip(keys.public(0..BATCH))
        .map(|(wallet, key)| (key, keys.sign(wallet, &key, &digest)))
        .collect();
    let mut rounds = [0.0; ROUNDS].map(|_| {
        let (began, mut verifier) = (Instant::now(), Verifier::new());
        for (key, signature) in &signed {
            verifier.queue((key.0.into(), signature.0.into(), &digest.0));
        }
        verifier
            .verify(rand::rng())
            .expect("the wallets' signatures are good");
        began.elapsed().as_secs_f64() * 1e6 / f64::from(BATCH)
    });
    rounds.sort_by(f64::total_cmp);
    rounds[ROUNDS / 2]
}
