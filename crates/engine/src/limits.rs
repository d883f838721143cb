//! The engine's bounds and times.

/// Tests lower these, so that a run of a few hundred orders reaches them.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Beyond this many that wait, a request is turned away at once. The gateway's door should shut long before.
    pub requests: usize,
    /// The most that are decided together. Those that do not fit in the append go in the next.
    pub group: usize,
    /// A row goes once this many others have been used without it, or at most twice as many. A payment takes six.
    pub generation_rows: usize,
    /// Posting waits while the tables lack this many rows (backpressure). A million take about 1 GB.
    pub unsaved_rows: usize,
    /// Nothing but blocks is decided while they lack this many answers and credits, which take them about two seconds.
    pub unsaved_deals: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            requests: 1 << 17,
            group: 1_024,
            generation_rows: 1 << 19,
            unsaved_rows: 1 << 20,
            unsaved_deals: 40_000,
        }
    }
}

/// An append costs every validator about 280 bytes, whatever it holds. So while a gateway has one in flight, it waits this long
/// after its last turn. With none in flight, a request waits for nothing.
pub const QUIET_GAP_MS: u64 = 100;
/// The same, once [`BUSY_REQUESTS`] wait, or a partner does.
pub const BUSY_GAP_MS: u64 = 25;
pub const BUSY_REQUESTS: usize = 32;
/// A turn leaves the rest to the next, so that ledgers and twins need not wait for it. An append holds about 400 remittances, so with
/// 4 a gateway whose turns take 70 ms stopped at 14,000 requests a second.
pub const GROUPS_IN_A_TURN: usize = 8;

/// A statement costs the database as much as dozens of rows. So while more than [`FEW_REQUESTS`] wait, exchanges that only listen
/// begin this far apart, and so do fetches.
pub const STATEMENT_GAP_MS: u64 = 3;
pub const FEW_REQUESTS: usize = 8;
pub const FETCHES_AT_ONCE: usize = 3;
/// Between exchanges while the books are behind, or the database fails.
pub const RETRY_GAP_MS: u64 = 25;
/// An append that has ended goes from the database with the next exchange, or after this long.
pub const TIDYING_MS: u64 = 250;

/// How long a look waits for books that are behind.
pub const CATCH_UP_MS: u64 = 3_000;
/// Requests that nobody waits for are dropped this often.
pub const SWEEP_MS: u64 = 250;

/// Memory keeps the rows of at most twice this many ledgers, and posting waits while the tables lack four times as many.
pub const GENERATION_LEDGERS: u64 = 1_024;
/// What was read of a phone number is used for this long, so that twins soon agree again if their database loses details.
pub const PHONE_MS: u64 = 4_000;
/// A request that comes this shortly before then has its number read again. It must be longer than any request queues: a turn that
/// meets an old number waits for its fetch, which makes the numbers of the next turn old too.
pub const PHONE_AHEAD_MS: u64 = 2_000;
/// [`PHONE_MS`] while details are lost, which may be put back at any time.
pub const DOUBTFUL_PHONE_MS: u64 = 150;
