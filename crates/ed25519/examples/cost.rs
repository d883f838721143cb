//! Prints what a signature costs in groups of several sizes, by each method that this processor has.

use std::time::Instant;

use ed25519_zebra::SigningKey;
use trellis_ed25519::{Claim, Method};

fn main() {
    let claims: Vec<Claim> = (0..2_048u32)
        .map(|n| {
            let digest: [u8; 32] = blake3::hash(&n.to_le_bytes()).into();
            let key = SigningKey::from(digest);
            Claim {
                key: key.verification_key().into(),
                digest,
                signature: key.sign(&digest).to_bytes(),
            }
        })
        .collect();
    let sizes = [2, 4, 8, 32, 128, 256, 512, 1_024, 2_048];
    println!("µs a signature, best of 20, in groups of {sizes:?}");
    for method in Method::FASTEST_FIRST
        .into_iter()
        .filter(|method| method.all_hold(&claims[..0]).is_some())
    {
        println!(
            "{method:?}: {:.1?}",
            sizes.map(|size| best_us(&claims[..size], method))
        );
    }
}

fn best_us(claims: &[Claim], method: Method) -> f64 {
    let once = |_| {
        let began = Instant::now();
        assert_eq!(method.all_hold(claims), Some(true));
        began.elapsed().as_secs_f64() * 1e6 / claims.len() as f64
    };
    (0..20).map(once).fold(f64::MAX, f64::min)
}
