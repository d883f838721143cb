//! What is checked, and the ways of checking it.

use ed25519_zebra::VerificationKey;

/// That `key` signed the 32 bytes of `digest`.
///
/// Trellis signs nothing else. [`Method::all_hold`] also takes messages of other lengths, since most published test
/// vectors have those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Claim<Message = [u8; 32]> {
    pub key: [u8; 32],
    pub digest: Message,
    pub signature: [u8; 64],
}

impl Claim {
    pub(crate) fn verifies(&self) -> bool {
        VerificationKey::try_from(self.key)
            .and_then(|key| key.verify(&self.signature.into(), &self.digest))
            .is_ok()
    }
}

/// How a group is put to the combined check. All give the same verdicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    Avx512,
    Avx2,
    Library,
}
