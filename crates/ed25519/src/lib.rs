//! Checking many Ed25519 signatures at once, under the ZIP-215 rules.
//!
//! Every validator checks every payment's signature, and with ed25519-zebra alone that is three quarters of its work.
//! So where the processor has AVX-512 IFMA, a group is first put to the same equation with eight field elements in each
//! instruction. That code only ever passes a whole group. That a signature is *bad* is always ed25519-zebra's
//! word, as is everything on other processors.
//!
//! Nothing here touches a secret, so nothing here needs to run in constant time.

#[cfg(target_arch = "x86_64")]
mod wide;

use ed25519_zebra::VerificationKey;
use ed25519_zebra::batch::Verifier;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::SeedableRng;

/// Below this many signatures a combined check saves nothing.
const SMALLEST_GROUP: usize = 3;
/// The wide check has a fixed cost, which pays off from about here.
#[cfg(target_arch = "x86_64")]
const SMALLEST_WIDE_GROUP: usize = 20;
/// Larger groups gain little, and their tables would not stay in a core's cache.
const LARGEST_GROUP: usize = 2_048;
/// A group that fails is searched in this many parts, and a part that fails one by one. So however a liar scatters bad
/// signatures, none is checked more than three times.
const PARTS: usize = 16;

/// That `key` signed the 32 bytes of `digest`.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub key: [u8; 32],
    pub digest: [u8; 32],
    pub signature: [u8; 64],
}

impl Claim {
    pub fn holds(&self) -> bool {
        VerificationKey::try_from(self.key).and_then(|key| key.verify(&self.signature.into(), &self.digest)).is_ok()
    }
}

/// For each claim, what [`Claim::holds`] would say.
pub fn check(claims: &[Claim]) -> Vec<bool> {
    let mut verdicts = Vec::with_capacity(claims.len());
    let group_size = claims.len().div_ceil(claims.len().div_ceil(LARGEST_GROUP).max(1)).max(1);
    for group in claims.chunks(group_size) {
        search(group, true, &mut verdicts);
    }
    verdicts
}

fn search(claims: &[Claim], may_split: bool, verdicts: &mut Vec<bool>) {
    let part = claims.len().div_ceil(PARTS).max(16);
    if claims.len() >= SMALLEST_GROUP && all_hold(claims) {
        verdicts.resize(verdicts.len() + claims.len(), true);
    } else if may_split && part < claims.len() {
        claims.chunks(part).for_each(|part| search(part, false, verdicts));
    } else {
        verdicts.extend(claims.iter().map(Claim::holds));
    }
}

/// The combined check alone. A false claim gets through it with a chance of 2^-128.
pub fn all_hold(claims: &[Claim]) -> bool {
    // Each claim gets a weight that whoever chose the signatures must not know beforehand. Drawing the weights from
    // a hash of all the claims achieves that without a source of randomness.
    let mut transcript = Vec::with_capacity(size_of_val(claims));
    for claim in claims {
        transcript.extend_from_slice(&claim.key);
        transcript.extend_from_slice(&claim.digest);
        transcript.extend_from_slice(&claim.signature);
    }
    let mut weights = ChaCha8Rng::from_seed(blake3::hash(&transcript).into());

    #[cfg(target_arch = "x86_64")]
    if claims.len() >= SMALLEST_WIDE_GROUP
        && let Some(verdict) = wide::all_hold(claims, &mut weights)
    {
        return verdict;
    }
    let mut verifier = Verifier::new();
    for claim in claims {
        verifier.queue((claim.key.into(), claim.signature.into(), &claim.digest));
    }
    verifier.verify(&mut weights).is_ok()
}
