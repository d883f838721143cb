//! Checking many Ed25519 signatures at once, under the ZIP-215 rules.
//!
//! Every validator checks every payment's signature, and with ed25519-zebra alone that is three quarters of its work.
//! So where the processor has AVX-512 IFMA or AVX2, a group is first put to the same equation with eight or four field
//! elements in each instruction. That code only ever passes a whole group. That a signature is *bad* is always
//! ed25519-zebra's word, as is everything on other processors.
//!
//! Nothing here touches a secret, so nothing here needs to run in constant time.

mod claim;
mod groups;
#[cfg(feature = "memo")]
mod memo;
#[cfg(test)]
mod weights_tests;
#[cfg(target_arch = "x86_64")]
mod wide;

pub use claim::{Claim, Method};
#[cfg(feature = "memo")]
pub use memo::{Effort, remember_claims, take_effort};

impl Claim {
    pub fn holds(&self) -> bool {
        #[cfg(feature = "memo")]
        return memo::holds(self);
        #[cfg(not(feature = "memo"))]
        self.verifies()
    }
}

/// For each claim, what [`Claim::holds`] would say.
pub fn check(claims: &[Claim]) -> Vec<bool> {
    #[cfg(feature = "memo")]
    return memo::check(claims);
    #[cfg(not(feature = "memo"))]
    groups::check_in_groups(claims)
}
