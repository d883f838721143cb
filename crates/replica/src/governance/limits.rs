//! The limits and timers for trust edits.

/// An edit or an endorsement that is not in a ledger after this many was passed over, and is sent again.
pub(super) const RESEND_WINDOWS: u64 = 3;
/// While an upgrade is pending, each node says this often which version it can run. This is a time and not a number of
/// ledgers, since the network may be resting.
pub(super) const ANNOUNCE_VERSION_MS: u64 = 2_000;
/// Until all the survivors of a restart have said that they have it, they are asked this often.
pub(super) const ROLL_CALL_MS: u64 = 1_000;
/// The time for an edit's first safety check. One of a network with a top tier takes a few milliseconds.
pub(super) const FIRST_CHECK_MS: u64 = 250;
/// Each further check gets twice as long as the last, so the seventh has 16 s. After that the edit is left to lapse.
pub(super) const MAX_CHECKS: u32 = 7;

/// Every node pings every peer at least three times in this long.
pub(super) const SILENT_MS: u64 = 3 * crate::context::PING_ALL_MS;
/// A peer that has closed a ledger within this time need not show that its disk works.
pub(super) const LATELY_MS: u64 = 1_000;
/// The others get this long to send a seal...
pub(super) const CALL_MS: u64 = 2_500;
/// ...and are asked this often, since they may have yet to close that ledger.
pub(super) const CALL_AGAIN_MS: u64 = 500;
/// While edits are pending, such a call begins this often.
pub(super) const ATTENDANCE_STANDS_MS: u64 = 4 * CALL_MS;

// All the checks of an edit fit in the time for which it is pending.
const _: () = assert!(FIRST_CHECK_MS << MAX_CHECKS < trellis_ledger::trust::MAX_PENDING_MS);
