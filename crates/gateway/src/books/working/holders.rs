//! Who was lately found to have which phone number. An order's number is read when it is resolved, and again at each decision,
//! and this spares all reads but the first.
//!
//! It needs no invalidation. A claim has the hash of details with that number, and counts only while its customer's profile does.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use trellis_books::rows::Phone;
use trellis_books::{Tables, Text};
use trellis_ledger::Hash;

/// None is used for longer, so that twins soon agree again if their database loses the details.
const LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Holders {
    found: HashMap<Text, (Instant, Vec<(Text, Hash)>)>,
    swept: Option<Instant>,
}

impl Holders {
    pub fn learn<'a>(&mut self, phones: impl Iterator<Item = &'a Phone>) {
        let now = Instant::now();
        if self.swept.is_none_or(|it| now - it > LIFETIME) {
            self.found.retain(|_, (at, _)| now - *at <= LIFETIME);
            self.swept = Some(now);
        }
        let claimed = phones.filter(|it| !it.claims.is_empty());
        (self.found).extend(claimed.map(|it| (it.number.clone(), (now, it.claims.clone()))));
    }

    /// Gives `tables` those of their wanted numbers that only one customer claimed, who still has them. Returns whether there were any.
    pub fn recall(&self, tables: &mut Tables) -> bool {
        let customers = &mut tables.customers;
        tables.phones.load_some(|number| {
            let (_, claims) = self
                .found
                .get(number)
                .filter(|it| it.0.elapsed() <= LIFETIME)?;
            // If one of two claimants has new details since, the other would seem to be the only one.
            if claims.windows(2).any(|pair| pair[0].0 != pair[1].0) {
                return None;
            }
            let is_held = claims.iter().any(|(id, hash)| {
                (customers.get(id)).is_some_and(|it| it.profile.details == Some(*hash))
            });
            is_held.then(|| Phone {
                number: number.clone(),
                claims: claims.clone(),
                // Should the holder give it up during this read, nothing is known of who else has it.
                some_are_lost: true,
            })
        })
    }
}
