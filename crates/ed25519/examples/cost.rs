//! Prints what a signature costs in groups of several sizes, here and with ed25519-zebra alone.

use std::time::Instant;

use ed25519_zebra::SigningKey;
use ed25519_zebra::batch::Verifier;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::SeedableRng;
use trellis_ed25519::{Claim, all_hold};

fn main() {
    let claims: Vec<Claim> = (0..2_048u32)
        .map(|n| {
            let digest: [u8; 32] = blake3::hash(&n.to_le_bytes()).into();
            let key = SigningKey::from(digest);
            Claim { key: key.verification_key().into(), digest, signature: key.sign(&digest).to_bytes() }
        })
        .collect();
    println!("group     here  ed25519-zebra   (µs a signature, best of 20)");
    for size in [8, 32, 128, 512, 1_024, 2_048] {
        let group = &claims[..size];
        println!("{size:5} {:8.2} {:14.2}", best_us(group, all_hold), best_us(group, by_zebra));
    }
}

fn by_zebra(claims: &[Claim]) -> bool {
    let mut verifier = Verifier::new();
    claims.iter().for_each(|claim| verifier.queue((claim.key.into(), claim.signature.into(), &claim.digest)));
    verifier.verify(ChaCha8Rng::seed_from_u64(1)).is_ok()
}

fn best_us(claims: &[Claim], check: fn(&[Claim]) -> bool) -> f64 {
    let once = |_| {
        let began = Instant::now();
        assert!(check(claims));
        began.elapsed().as_secs_f64() * 1e6 / claims.len() as f64
    };
    (0..20).map(once).fold(f64::MAX, f64::min)
}
