//! Ending a connection on which payments wait behind reads that the node cannot keep up with.
//!
//! The scheduler serves reads last, but a connection's bytes come in order. If its status checks come faster than the API's
//! thread can even refuse them, its payments wait in the socket for ever longer, where nothing can answer them. Once the
//! connection has ended, its client sends them to another node.

use std::time::Duration;

/// For this long the connection must have had more to read at every turn.
const MOST_BEHIND: Duration = Duration::from_millis(700);
/// So few reads are not the cause.
const FEW_READS: u64 = 200;
/// About the size of a plain payment.
const PAYMENT_BYTES: u64 = 200;

/// What has been read from one connection since the node last kept up with it.
#[derive(Default)]
pub(super) struct HeadOfLine {
    reads: u64,
    submitted_bytes: u64,
}

impl HeadOfLine {
    /// Counts a request with a body of this size, and says whether reads now block the connection's payments.
    pub fn is_blocked(&mut self, behind: Duration, body_bytes: u64) -> bool {
        if behind.is_zero() {
            *self = HeadOfLine::default();
        }
        self.reads += u64::from(body_bytes == 0);
        self.submitted_bytes = self.submitted_bytes.saturating_add(body_bytes);
        behind >= MOST_BEHIND
            && self.submitted_bytes > 0
            && self.reads > FEW_READS.max(self.submitted_bytes / PAYMENT_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each millisecond, for 3 s, the node reads these requests. It catches up each `catch_up_ms`.
    fn is_ended(reads: usize, payments: u64, catch_up_ms: u64) -> bool {
        let mut line = HeadOfLine::default();
        (0..3_000).any(|ms| {
            let mut bodies = std::iter::repeat_n(0, reads).chain([payments * PAYMENT_BYTES]);
            bodies.any(|bytes| line.is_blocked(Duration::from_millis(ms % catch_up_ms), bytes))
        })
    }

    #[test]
    fn a_connection_ends_only_if_its_payments_keep_waiting_behind_its_reads() {
        assert!(is_ended(8, 2, u64::MAX));
        assert!(!is_ended(8, 2, 500), "the node keeps up");
        assert!(!is_ended(8, 0, u64::MAX), "no payment waits");
        assert!(!is_ended(1, 10, u64::MAX), "the payments are the cause");
    }
}
