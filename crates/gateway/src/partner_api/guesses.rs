//! A remittance that names the wrong beneficiary is declined, so a partner could find a name by trying a list of them. It
//! therefore gets only a few wrong names for each customer in a day. Each gateway counts in memory, by itself.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use parking_lot::Mutex;

const MOST_WRONG: u8 = 10;
/// Customers share this many counters, which bounds the memory.
const COUNTERS: u64 = 1 << 20;

/// One partner's.
#[derive(Default)]
pub struct Guesses {
    hasher: RandomState,
    /// With the day that they are of.
    wrong: Mutex<(u64, HashMap<u32, u8>)>,
}

impl Guesses {
    /// Whether the partner may learn if its guess `is_right`.
    pub fn admit(&self, day: u64, customer: &str, is_right: bool) -> bool {
        let counter = (self.hasher.hash_one(customer) % COUNTERS) as u32;
        let mut wrong = self.wrong.lock();
        if wrong.0 != day {
            *wrong = (day, HashMap::new());
        }
        let may_learn = wrong.1.get(&counter).is_none_or(|it| *it < MOST_WRONG);
        if may_learn && !is_right {
            *wrong.1.entry(counter).or_default() += 1;
        }
        may_learn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_ten_wrong_names_not_even_the_right_one_is_confirmed_until_the_next_day() {
        let guesses = Guesses::default();
        let admitted = |day, is_right| {
            (0..99)
                .filter(|_| guesses.admit(day, "ann", is_right))
                .count()
        };
        let tries = [(1, true), (1, false), (1, true), (2, true)];
        assert_eq!(
            tries.map(|(day, is_right)| admitted(day, is_right)),
            [99, 10, 0, 99]
        );
    }
}
