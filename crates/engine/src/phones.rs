//! Who has which phone number. No ledger says that, so it comes from the personal details in the database.
//!
//! A claim counts only while its customer's profile has the claim's hash. So claims are never taken back here, and those from a
//! fetch and from later ledgers can be joined in any order.

use hashbrown::HashMap;
use trellis_books::rows::Phone;
use trellis_books::{Table, Text};
use trellis_ledger::Hash;

use crate::limits::{DOUBTFUL_PHONE_MS, PHONE_MS};
use crate::trail::Step;

/// What the database has of the details that a ledger gives to profiles.
#[derive(Clone, Default)]
pub struct Contacts {
    pub claims: Vec<Claim>,
    /// So some customer may have a number that nobody knows.
    pub lacks_any: bool,
}

#[derive(Clone)]
pub struct Claim {
    pub number: Text,
    pub customer: Text,
    pub details: Hash,
}

#[derive(Default)]
pub struct Phones {
    numbers: HashMap<Text, Claims>,
    /// The last posting whose contacts were lacking. The tables learn of that only when it is saved.
    lacking: Step,
    has_doubts: bool,
    swept_ms: u64,
}

#[derive(Default)]
struct Claims {
    list: Vec<(Text, Hash)>,
    /// Until then the list has all that the database does.
    whole_until_ms: u64,
    some_are_lost: bool,
    /// The last posting that added to it.
    claimed: Step,
}

impl Claims {
    fn add(&mut self, claim: (Text, Hash)) {
        if !self.list.contains(&claim) {
            self.list.push(claim);
        }
    }
}

impl Phones {
    pub fn note_posting(&mut self, step: Step, contacts: Contacts) {
        for claim in contacts.claims {
            let claims = self.numbers.entry(claim.number).or_default();
            claims.add((claim.customer, claim.details));
            claims.claimed = step;
        }
        if contacts.lacks_any {
            self.lacking = step;
            self.expire();
        }
    }

    /// A save may have put lost details back.
    pub fn note_save(&mut self) {
        if self.has_doubts {
            self.expire();
        }
    }

    fn expire(&mut self) {
        (self.numbers.values_mut()).for_each(|it| it.whole_until_ms = 0);
        self.has_doubts = false;
    }

    /// The tables were at the step `read`, or later.
    pub fn take_fetched(&mut self, found: &Table<Phone>, read: Step, now_ms: u64) {
        for row in found.rows() {
            let claims = self.numbers.entry(row.number.clone()).or_default();
            row.claims.iter().for_each(|it| claims.add(it.clone()));
            claims.some_are_lost = row.some_are_lost || read < self.lacking;
            claims.whole_until_ms = match claims.some_are_lost {
                true => now_ms + DOUBTFUL_PHONE_MS,
                false => now_ms + PHONE_MS,
            };
            self.has_doubts |= claims.some_are_lost;
        }
    }

    /// Loads those of the wanted numbers that it knows. Returns whether there were any.
    pub fn fill(&self, table: &mut Table<Phone>, now_ms: u64) -> bool {
        table.load_some(|number| {
            let claims = (self.numbers.get(number)).filter(|it| now_ms < it.whole_until_ms)?;
            Some(Phone {
                number: number.clone(),
                claims: claims.list.clone(),
                some_are_lost: claims.some_are_lost,
            })
        })
    }

    /// The claims of postings after `readable` stay. A fetch may have read too early for them, and if a failover loses their
    /// details, the tables do not know that until those postings are saved.
    pub fn sweep(&mut self, readable: Step, now_ms: u64) {
        if now_ms >= self.swept_ms + PHONE_MS {
            (self.numbers).retain(|_, it| now_ms < it.whole_until_ms || it.claimed > readable);
            self.swept_ms = now_ms;
        }
    }
}
