//! The pool's limits, and the strikes that make up a lane's reputation. A lane loses one strike with each window of ledgers.

/// The least that a batch counts as in budgets and shares. Each costs a message, a signature and a place in the
/// manifest, so an empty one must not be nearly free.
pub(super) const MIN_WEIGHT_BYTES: u64 = 4 << 10;

/// A lane with this many strikes is left out of our proposals.
pub(super) const STRIKES_TO_PASS_OVER: u32 = 3;
/// Withholding batches raises a lane's strikes no further than this.
pub(super) const MAX_WITHHOLDING_STRIKES: u32 = 8;
/// No honest lane ever carries a bad signature, and a bad one costs many times as much to check as a good one. A lane
/// stays out for two windows after the last that is found, and four times as long each time that it comes back to
/// offend again. So a firm that was mended is soon back, and one that lies by turns is soon out for long.
pub(super) const STRIKES_FOR_A_BAD_SIGNATURE: u32 = STRIKES_TO_PASS_OVER + 2;
/// How many times that penalty can quadruple.
pub(super) const MAX_RELAPSES: u32 = 4;
/// How many payments of a lane that is passed over are still checked in each window, to see whether it has stopped.
pub(super) const SPOT_CHECK_PAYMENTS: usize = 64;

// Withholding alone can get a lane passed over.
const _: () = assert!(STRIKES_TO_PASS_OVER < MAX_WITHHOLDING_STRIKES);
