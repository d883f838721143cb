//! The remittances that this gateway has just authorized. It finds out which of them are paid, and has their payees' names at hand.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use trellis_books::{AUTHORIZATION_MS, Id};
use trellis_ledger::Hash;

use crate::books::Books;
use crate::ivms101::Person;

/// By then an authorization has been used, or has lapsed.
const GENERATION: Duration = Duration::from_millis(AUTHORIZATION_MS + 1_000);
/// In one generation. Beyond these, a name comes from the database, and a payment earns its partner nothing.
const MOST: usize = 1 << 17;

#[derive(Default)]
pub struct Authorized(Mutex<Generations>);

/// By their references.
#[derive(Default)]
struct Generations {
    newer: HashMap<Id, Remittance>,
    older: HashMap<Id, Remittance>,
    began: Option<Instant>,
    /// The last ledger whose payments have been counted.
    counted: u64,
}

struct Remittance {
    /// The books had this ledger, and had not yet seen it authorized.
    unpaid_at: u64,
    payee: Option<Named>,
}

/// A payee's name, and what it was read from.
pub struct Named {
    pub person: Option<Box<Person>>,
    /// The hash of the details that describe that person.
    pub details: Hash,
    /// The books' era before the name was read. In a later one it may have been erased.
    pub era: u64,
}

impl Generations {
    fn get(&self, reference: Id) -> Option<&Remittance> {
        (self.newer.get(&reference)).or_else(|| self.older.get(&reference))
    }
}

impl Authorized {
    /// For an authorization that has just left. The books had the ledger `unpaid_at` before it was decided.
    pub fn note_new(&self, reference: Id, unpaid_at: u64) {
        let newer = &mut self.0.lock().newer;
        if newer.len() < MOST {
            newer.entry(reference).or_insert(Remittance {
                unpaid_at,
                payee: None,
            });
        }
    }

    pub fn note_payee(&self, reference: Id, payee: Named) {
        if let Some(it) = self.0.lock().newer.get_mut(&reference) {
            it.payee = Some(payee);
        }
    }

    /// A ledger by which none of them had been paid, if all are known.
    pub fn unpaid_at(&self, references: impl Iterator<Item = Id>) -> Option<u64> {
        let all = self.0.lock();
        references.map(|it| Some(all.get(it)?.unpaid_at)).min()?
    }

    /// The payee that those `details` describe, if the name was read in this `era`.
    pub fn payee(&self, reference: Id, details: Hash, era: u64) -> Option<Box<Person>> {
        let all = self.0.lock();
        let named = all.get(reference)?.payee.as_ref()?;
        (named.person.clone()).filter(|_| (named.details, named.era) == (details, era))
    }

    /// How many more each partner has paid since the last call, as far as memory has the ledgers. Forgets the old ones.
    pub fn count_paid(&self, books: &Books) -> BTreeMap<String, u32> {
        let last = books.working.head().last.sequence;
        let (mut counts, mut all) = (BTreeMap::<String, u32>::new(), self.0.lock());
        let counted = std::mem::replace(&mut all.counted, last);
        for news in books.working.news.among(counted, last) {
            let own = (news.received.values()).filter(|it| all.get(it.reference).is_some());
            for firm in own.map(|it| it.credit.firm.as_str()) {
                match counts.get_mut(firm) {
                    Some(count) => *count += 1,
                    None => _ = counts.insert(firm.into(), 1),
                }
            }
        }
        if all.began.is_none_or(|it| it.elapsed() > GENERATION) {
            let newer = std::mem::take(&mut all.newer);
            let oldest = std::mem::replace(&mut all.older, newer);
            all.began = Some(Instant::now());
            drop(all);
            drop(oldest);
        }
        counts
    }
}
