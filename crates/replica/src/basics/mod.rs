//! Time, chance and backoff, on which all the rest stands.

pub(crate) mod backoff;
pub(crate) mod now;
pub(crate) mod rng;
