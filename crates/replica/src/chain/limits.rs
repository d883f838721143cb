//! The chain's limits.

/// How many windows of closed ledgers stay in memory for peers that are a step behind. Those further behind fetch history.
pub(crate) const LAST_WINDOWS: u64 = 3;
/// Of those, a ledger is dropped early once the later ones have this many bytes, which is three seconds at 100,000
/// payments a second. Otherwise a node's memory would grow just when it is overloaded and ledgers are large.
pub(super) const LAST_BYTES: usize = 64 << 20;
/// This many ledgers before the tip were written so lately that the system still has them in memory. A peer can have no
/// older one read on the replica's thread.
pub(super) const RECENT_LEDGERS: u64 = 256;
/// No network closes ledgers closer together than this for long, whichever release it runs.
pub(super) const SHORTEST_LEDGER_MS: u64 = 10;
/// How far past the furthest slot that time allows a statement is still taken for a real vote, perhaps by a second
/// machine with the same key.
pub(super) const MARGIN_WINDOWS: u64 = 8;

/// How long after a payment's expiry we still know whether it was confirmed...
pub(super) const REMEMBERED_MS: u64 = 20_000;
/// ...and for how many windows of ledgers after that. These are for the clients of a stalled network, whose next close time
/// leaps ahead.
pub(super) const REMEMBERED_WINDOWS: u64 = 8;
/// An index of recent ids has room for at least this many, which is what a hash table of 65,536 places holds...
pub(super) const IDS_PER_INDEX: usize = 57_344;
/// ...and for at least those that are remembered, divided by this.
pub(super) const INDEX_DIVISOR: usize = 3;

/// How far a close time may be ahead of our wall clock, if it does not follow from the tip's.
pub(super) const MAX_CLOSE_TIME_LEAD_MS: u64 = 1_000;
/// While ledger time is ahead of the wall clock, it loses one millisecond in this many.
pub(super) const SLEW_DIVISOR: u64 = 8;
