//! Whoever holds a partner's URL can post its messages again while they are fresh, and each would use up its daily allowances.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

use parking_lot::Mutex;

use crate::partners::MAX_AGE_MS;

/// A message is fresh for [`MAX_AGE_MS`] on either side of its time.
const PERIOD_MS: u64 = 2 * MAX_AGE_MS;

/// The messages of one partner in this period and the one before. Its rate of requests bounds them.
#[derive(Default)]
pub struct Heard {
    hasher: RandomState,
    hashes: Mutex<(u64, [HashSet<u64>; 2])>,
}

impl Heard {
    /// A partner that sends a message again signs it with a new time.
    pub fn is_new(&self, sent_ms: u64, message: &str, now_ms: u64) -> bool {
        let hash = self.hasher.hash_one((sent_ms, message));
        let (period, [newer, older]) = &mut *self.hashes.lock();
        if std::mem::replace(period, now_ms / PERIOD_MS) != *period {
            *older = std::mem::take(newer);
        }
        !older.contains(&hash) && newer.insert(hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_is_remembered_for_as_long_as_it_is_fresh() {
        let heard = Heard::default();
        let times = [PERIOD_MS - 1, PERIOD_MS, 2 * PERIOD_MS - 1, 2 * PERIOD_MS];
        assert_eq!(
            times.map(|now_ms| heard.is_new(7, "hello", now_ms)),
            [true, false, false, true]
        );
    }
}
