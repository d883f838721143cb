//! The limits and timers for seals.

use crate::common::seal_book::MAX_WANTED_LEDGERS;

/// Seals trickle in, and go to the log together this often.
pub(super) const SAVE_INTERVAL_MS: u64 = 1_000;
/// However many clients want receipts, our peers are asked for seals no more often than this.
pub(super) const RECEIPT_REQUEST_GAP_MS: u64 = 20;

/// For this many windows after a change of the trust map its seals are asked for, so a start looks this far back.
pub(super) const GATHERING_WINDOWS: u64 = 256;
/// How many changes of the map we gather seals for at once.
pub(super) const MAX_GATHERED_CHANGES: usize = 16;
/// How often the missing seals on a change are asked for. Usually all are in before the first time.
pub(super) const GATHERING_INTERVAL_MS: u64 = 1_000;

// One round of gathering must not push its own ledgers out of those that are wanted.
const _: () = assert!(MAX_GATHERED_CHANGES <= MAX_WANTED_LEDGERS);
