//! The remittances that this gateway has just authorized. It finds out which of them are paid, and has their payees' names at hand.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use trellis_books::{AUTHORIZATION_MS, Id};
use trellis_ledger::Hash;

use crate::books::Books;
use crate::error::Reply;
use crate::ivms101::Person;

/// By then an authorization has been used, or has lapsed.
const MEMORY: Duration = Duration::from_millis(2 * AUTHORIZATION_MS);
/// Beyond these, a name comes from the database, and a payment earns its partner nothing.
const MOST: usize = 1 << 18;

/// By the hash of their details.
#[derive(Default)]
pub struct Authorized(Mutex<HashMap<Hash, Remittance>>);

struct Remittance {
    reference: Id,
    payee: Option<Box<Person>>,
    at: Instant,
    is_counted: bool,
}

impl Authorized {
    pub fn note(&self, details: Hash, reference: Id, payee: Option<Box<Person>>) {
        let mut all = self.0.lock();
        if all.len() < MOST {
            all.entry(details).or_insert(Remittance {
                reference,
                payee,
                at: Instant::now(),
                is_counted: false,
            });
        }
    }

    /// The payee that those details describe.
    pub fn payee(&self, details: Hash) -> Option<Box<Person>> {
        self.0.lock().get(&details)?.payee.clone()
    }

    /// How many more each partner has paid since the last call. Forgets the old ones.
    pub async fn count_paid(&self, books: &Books) -> Reply<BTreeMap<String, u32>> {
        let open = {
            let mut all = self.0.lock();
            all.retain(|_, it| it.at.elapsed() < MEMORY);
            let open = all.iter().filter(|(_, it)| !it.is_counted);
            Vec::from_iter(open.map(|(details, it)| (*details, it.reference)))
        };
        let mut counts = BTreeMap::new();
        if open.is_empty() {
            return Ok(counts);
        }
        let paid = books.look(move |rows| {
            Vec::from_iter(open.iter().filter_map(|(details, reference)| {
                let credit = &rows.tables.received.get(reference)?.credit;
                (credit.details == Some(*details)).then(|| (*details, credit.firm.to_string()))
            }))
        });
        let paid = paid.await?;
        let mut all = self.0.lock();
        for (details, firm) in paid {
            all.entry(details).and_modify(|it| it.is_counted = true);
            *counts.entry(firm).or_default() += 1;
        }
        Ok(counts)
    }
}
