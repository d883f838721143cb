//! The combined check on AVX-512 IFMA: eight lanes.

/// Compiles functions for this instruction set. The curve's code is written once, and built for each.
macro_rules! vectorized {
    ($($function:item)*) => { $(#[target_feature(enable = "avx512f,avx512ifma")] $function)* };
}

mod challenges;
#[cfg(test)]
#[path = "../curve_tests.rs"]
mod curve_tests;
mod field;
#[cfg(test)]
#[path = "../field_tests.rs"]
mod field_tests;
#[path = "../point.rs"]
mod point;
mod rows;
#[path = "../sum.rs"]
mod sum;

pub(super) use challenges::challenges;
pub(super) use sum::has_small_order;

const LANES: usize = 8;

pub(super) fn is_available() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
}
