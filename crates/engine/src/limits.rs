//! The engine's bounds and times.

/// The simulator lowers these, so that a run of a few hundred orders reaches them.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Beyond this many that wait, a request is turned away at once. The gateway's door should shut long before.
    pub requests: usize,
    /// The most that are decided together. Those that do not fit in the append go in the next.
    pub group: usize,
    /// A row goes once this many others have been used without it, or at most twice as many.
    pub generation_rows: usize,
    pub phones: usize,
    /// Posting waits while the store lacks this many rows (backpressure). A million take about 1 GB.
    pub unsaved_rows: usize,
    /// That wait to be posted.
    pub ledgers: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            requests: 1 << 18,
            group: 1_024,
            generation_rows: 1 << 20,
            phones: 1 << 20,
            unsaved_rows: 1 << 20,
            ledgers: 64,
        }
    }
}

/// An append costs every validator about 280 bytes, whatever it holds. So while a gateway has one in flight, it waits this long
/// after its last turn. With none in flight, a request waits for nothing.
pub const QUIET_GAP_MS: u64 = 100;
/// The same, once [`BUSY_REQUESTS`] wait.
pub const BUSY_GAP_MS: u64 = 25;
pub const BUSY_REQUESTS: usize = 32;
/// A turn leaves the rest to the next, so that ledgers and twins need not wait for it.
pub const GROUPS_IN_A_TURN: usize = 16;
pub const LEDGERS_IN_A_RUN: usize = 16;

/// An exchange that commits no page costs the database as much as dozens of rows, so such ones begin this far apart.
pub const EXCHANGE_GAP_MS: u64 = 2;
/// There is an exchange at least this often, by which twins know that this one runs.
pub const HEARTBEAT_MS: u64 = 100;
/// A twin that has been silent for this long has its appends and offers taken over.
pub const TAKEOVER_MS: u64 = 500;
/// A twin that runs may have no node that takes its appends, so those that are this old are sent here too.
pub const OVERDUE_MS: u64 = 1_500;
/// An append stays in the database for this long after its end, for a twin that starts and has not posted that.
pub const ENDED_FLIGHT_MS: u64 = 3_000;
/// An erasure waits for every twin that has been heard within this time. One that is down erases when it is back.
pub const RUNNING_MS: u64 = 3_000;
/// Deadlines are looked at this often.
pub const SWEEP_MS: u64 = 50;
