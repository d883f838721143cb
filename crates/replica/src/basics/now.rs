//! The time, as the driver gives it.

/// The time, by two clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Never goes backward. All timers run on it.
    pub steady_ms: u64,
    /// Since the Unix epoch. Only close times and batch numbers come from it.
    pub wall_ms: u64,
}
