//! Putting a group of claims to one combined check, and finding the false ones in a group that fails.

use ed25519_zebra::batch::Verifier;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::{Claim, Method};

/// Below this many signatures a combined check saves nothing.
const SMALLEST_GROUP: usize = 3;
/// Larger groups gain little, and their tables would not stay in a core's cache.
const LARGEST_GROUP: usize = 3_072;
/// A group that fails is searched in this many parts, and a part that fails one by one. So however a liar scatters bad
/// signatures, none is checked more than three times.
const PARTS: usize = 16;

pub(crate) fn check_in_groups(claims: &[Claim]) -> Vec<bool> {
    let mut verdicts = Vec::with_capacity(claims.len());
    let group_size = claims
        .len()
        .div_ceil(claims.len().div_ceil(LARGEST_GROUP).max(1))
        .max(1);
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
        claims
            .chunks(part)
            .for_each(|part| search(part, false, verdicts));
    } else {
        verdicts.extend(claims.iter().map(Claim::verifies));
    }
}

impl Method {
    pub const FASTEST_FIRST: [Method; 3] = [Method::Avx512, Method::Avx2, Method::Library];

    /// The combined check alone, or `None` if this processor lacks the instructions. A false claim gets through it
    /// with a chance of 2^-128.
    pub fn all_hold(self, claims: &[Claim<impl AsRef<[u8]>>]) -> Option<bool> {
        self.weigh(claims, &mut weights(claims))
    }

    /// Our own methods have a fixed cost, which pays off from about here.
    fn smallest_group(self) -> usize {
        match self {
            Method::Avx512 => 5,
            Method::Avx2 => 9,
            Method::Library => 0,
        }
    }

    pub(crate) fn weigh(
        self,
        claims: &[Claim<impl AsRef<[u8]>>],
        weights: &mut ChaCha8Rng,
    ) -> Option<bool> {
        if self != Method::Library {
            #[cfg(target_arch = "x86_64")]
            return crate::wide::all_hold(self, claims, weights);
            #[cfg(not(target_arch = "x86_64"))]
            return None;
        }
        let mut verifier = Verifier::new();
        for claim in claims {
            verifier.queue((claim.key.into(), claim.signature.into(), &claim.digest));
        }
        Some(verifier.verify(weights).is_ok())
    }
}

fn all_hold(claims: &[Claim]) -> bool {
    let mut methods = Method::FASTEST_FIRST
        .into_iter()
        .filter(|method| claims.len() >= method.smallest_group());
    let mut weights = weights(claims);
    methods.find_map(|method| method.weigh(claims, &mut weights)) == Some(true)
}

/// Each claim gets a weight that whoever chose the signatures must not know beforehand. Drawing the weights from a hash
/// of all the claims achieves that without a source of randomness.
pub(crate) fn weights(claims: &[Claim<impl AsRef<[u8]>>]) -> ChaCha8Rng {
    let mut transcript = Vec::with_capacity(size_of_val(claims) + 4 * claims.len());
    for claim in claims {
        transcript.extend_from_slice(&claim.key);
        let message = claim.digest.as_ref();
        transcript.extend_from_slice(&(message.len() as u32).to_le_bytes());
        transcript.extend_from_slice(message);
        transcript.extend_from_slice(&claim.signature);
    }
    ChaCha8Rng::from_seed(blake3::hash(&transcript).into())
}
