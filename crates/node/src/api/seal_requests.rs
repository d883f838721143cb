//! Backpressure for the seals that clients make the node ask its peers for.
//!
//! A peer fines a node whose requests overflow its queue, and serves it again only once it has sent under six a second for a while.
//! So only a few requests may be unanswered. While answers come, they set the pace. While none do, four leave in a second.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const MAX_UNANSWERED: usize = 12;
/// Repeats get only half of those places, so that a ledger whose seals nobody has leaves room for others.
const MAX_FOR_A_REPEAT: usize = MAX_UNANSWERED / 2;
const REPEAT_GAP: Duration = Duration::from_millis(200);
const GIVEN_UP_AFTER: Duration = Duration::from_secs(3);

/// The unanswered requests, oldest first: each one's ledger, and when it left.
#[derive(Default)]
pub(crate) struct SealRequests(Mutex<Vec<(u64, Instant)>>);

impl SealRequests {
    /// Takes a place for a request, if one may leave now.
    pub fn admit(&self, sequence: u64, now: Instant) -> bool {
        let mut sent = self.0.lock();
        sent.retain(|(_, at)| now < *at + GIVEN_UP_AFTER);
        let has_room = match sent.iter().rfind(|it| it.0 == sequence) {
            Some((_, at)) => sent.len() < MAX_FOR_A_REPEAT && now >= *at + REPEAT_GAP,
            None => sent.len() < MAX_UNANSWERED,
        };
        sent.extend(has_room.then_some((sequence, now)));
        has_room
    }

    /// For a request that was admitted `at` that time, and did not leave after all.
    pub fn withdraw(&self, sequence: u64, at: Instant) {
        self.0.lock().retain(|it| *it != (sequence, at));
    }

    /// The node holds enough seals on that ledger now.
    pub fn note_answered(&self, sequence: u64) {
        self.0.lock().retain(|it| it.0 != sequence);
    }
}
