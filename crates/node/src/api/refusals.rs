//! Pausing for a client that does not pause by itself after a refusal.
//!
//! Most of a refusal's cost is in handling its request, so the only way to save it is not to read that request.

use std::sync::Arc;
use std::time::Duration;

use trellis_net::{Connection, TokenBucket};

/// What one connection may have refused for overload. That takes about a fiftieth of a core.
const REFUSALS_PER_S: f64 = 8_000.0;
const BURST: Duration = Duration::from_secs(1);
/// A reply costs as much as this many refusals in it.
const REPLY_COST: usize = 8;
const REST: Duration = Duration::from_millis(100);

pub(crate) struct Refusals {
    connection: Arc<Connection>,
    allowance: TokenBucket,
}

impl Refusals {
    pub fn new(connection: Arc<Connection>) -> Refusals {
        Refusals {
            connection,
            allowance: TokenBucket::new(REFUSALS_PER_S, BURST),
        }
    }

    /// It runs up no debt, so a client that slows down is read again at once.
    pub fn note(&self, refused: usize) {
        if refused > 0 && !self.allowance.try_take(REPLY_COST + refused) {
            self.connection.rest(REST);
        }
    }
}
