//! A remittance that names the wrong beneficiary is declined, so a partner could find a name by trying a list of them. It
//! therefore gets only a few wrong names for each customer in a day. Each gateway counts in memory, by itself.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};

use parking_lot::Mutex;

const MOST_WRONG: usize = 10;
/// Customers share this many counters, which bounds the memory.
const COUNTERS: u64 = 1 << 20;

/// One partner's.
#[derive(Default)]
pub struct Guesses {
    hasher: RandomState,
    /// The hashes of the wrong names, with the day that they are of. The same name again tells nothing, and counts once.
    wrong: Mutex<(u64, HashMap<u32, Vec<u32>>)>,
}

impl Guesses {
    /// Whether the partner may learn if any of a beneficiary's `names` is right. Each comes with whether it is. There must be
    /// room for all new ones to be wrong, or this answer would itself tell. Those beside a right one are not counted, since the
    /// partner does not learn that they are wrong.
    pub fn admit(&self, day: u64, customer: &str, names: &[(String, bool)]) -> bool {
        let counter = (self.hasher.hash_one(customer) % COUNTERS) as u32;
        let mut all = self.wrong.lock();
        if all.0 != day {
            *all = (day, HashMap::new());
        }
        let hash = |(name, _): &(String, bool)| self.hasher.hash_one(name) as u32;
        let mut new = HashSet::<_>::from_iter(names.iter().map(hash));
        let known = all.1.get(&counter).map_or(&[][..], Vec::as_slice);
        new.retain(|hash| !known.contains(hash));
        if known.len() + new.len() > MOST_WRONG {
            return false;
        }
        if !new.is_empty() && !names.iter().any(|(_, is_right)| *is_right) {
            all.1.entry(counter).or_default().extend(new);
        }
        true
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
                .filter(|it| guesses.admit(day, "ann", &[(format!("{it} {is_right}"), is_right)]))
                .count()
        };
        let tries = [(1, true), (1, false), (1, true), (2, true)];
        assert_eq!(
            tries.map(|(day, is_right)| admitted(day, is_right)),
            [99, 10, 0, 99]
        );
    }

    #[test]
    fn each_wrong_alias_counts_once_and_needs_room_also_beside_the_right_name() {
        let guesses = Guesses::default();
        let admit = |names: &str| {
            let names = Vec::from_iter(names.chars().map(|it| (it.into(), it == 'R')));
            guesses.admit(1, "ann", &names)
        };
        let tries = ["Rabcdefghij", "abcde", "abcde", "fghi", "ijk", "Rj", "R"];
        let admitted = [false, true, true, true, false, false, true];
        assert_eq!(tries.map(admit), admitted);
    }

    #[test]
    fn a_second_form_beside_the_right_name_uses_up_no_guess() {
        let guesses = Guesses::default();
        let admit = |it| guesses.admit(1, "ann", &[("Ann".into(), true), (format!("{it}"), false)]);
        assert!((0..99).all(admit));
    }
}
