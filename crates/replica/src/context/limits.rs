//! The limits and timers that all components share.

/// The longest that a replica with nothing to wait for sleeps.
pub(super) const IDLE_MS: u64 = 1_000;

/// A slot is overdue this long after its proposal was due. Summaries go out at least as often.
pub(crate) const OVERDUE_MS: u64 = 2_000;
/// How often a node that takes turns pings every peer.
pub(crate) const PING_ALL_MS: u64 = 5_000;
/// A linked peer that has said nothing for this long is taken to be cut off from us.
pub(super) const UNHEARD_MS: u64 = 2 * OVERDUE_MS;

/// A node is short of processor time while its turns begin this late on average.
pub(crate) const BUSY_LATENESS_US: u64 = 1_000;

/// A firm may get ahead of its share of our disk by this much time's worth.
pub(super) const SHARE_CREDIT_MS: u64 = 2_000;
/// A firm whose own lanes have failed hands all its payments to a few validators, so for that it has far more credit.
pub(super) const HANDOFF_CREDIT_MS: u64 = 600_000;
/// How much of its share our own firm uses.
pub(super) const OWN_RATE_PERCENT: u64 = 95;
/// Another firm is *filling* our disk once it has stored this many times the room that is left...
pub(super) const FILLING_RATIO: u64 = 8;
/// ...and this many seconds of its ceiling, so that a disk which is full of something else is blamed on no firm.
pub(super) const FILLING_LEAST_S: u64 = 10;
/// It then gets this part of its rates, which at the default ceiling is 240 plain payments a second.
pub(super) const FILLING_DIVISOR: u64 = 256;

/// How long a partner goes on answering a summary.
pub(super) const SUMMARY_STANDS_MS: u64 = 3_000;
/// Unless the asker is late, the word to an author that we carry waits this long for a packet to share.
pub(super) const CARRYING_NOTICE_MS: u64 = 100;

// A partner that is kept gets the next summary before the last has lapsed.
const _: () = assert!(OVERDUE_MS < SUMMARY_STANDS_MS);
