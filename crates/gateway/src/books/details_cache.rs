//! Personal details that were lately written or read, in memory. They never change under their hash, but they can be erased.
//!
//! So all are dropped when a new **era** begins, which is at each posted erasure, and whenever memory jumps to the database's
//! head. The database deletes erased details only when it saves their ledger, and until then nothing that it gives is kept.

mod shelf;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use parking_lot::Mutex;
use trellis_ledger::Hash;

use self::shelf::Shelf;
use super::details_row::with_beneficiary;
use super::memory::Progress;
use super::position::Position;
use super::spared::Spared;
use crate::database::{Database, Needed};

/// For contacts, and all else that had to be read. It holds about a million.
const LASTING_BYTES: usize = 256 << 20;
/// For the details of payments, which their replies and webhooks need within seconds.
const PASSING_BYTES: usize = 128 << 20;

pub struct DetailsCache {
    database: Database,
    working: Arc<Position>,
    progress: Arc<Progress>,
    texts: Texts,
}

/// How far the books have come.
#[derive(Clone, Copy)]
struct Standing {
    era: u64,
    posted: u64,
    saved: u64,
}

/// Take it before the transaction begins whose rows are to be kept.
#[derive(Clone, Copy)]
pub struct Ticket {
    /// `None` while an erasure may be unsaved.
    era: Option<u64>,
}

/// The cache's rules, free of the books.
struct Texts {
    lasting: Shelf,
    passing: Shelf,
    /// The newest era, and a ledger that is later than its beginning.
    era: Mutex<Option<(u64, u64)>>,
}

impl DetailsCache {
    pub fn new(database: &Database, working: &Arc<Position>, progress: &Arc<Progress>) -> Self {
        DetailsCache {
            database: database.clone(),
            working: working.clone(),
            progress: progress.clone(),
            texts: Texts::new(),
        }
    }

    pub fn ticket(&self) -> Ticket {
        self.texts.ticket(Standing {
            era: self.working.era(),
            posted: self.working.head().last.sequence,
            saved: self.progress.postings.borrow().last.sequence,
        })
    }

    /// What a transaction has committed: details, and the payees that it has added to some.
    pub fn note_written(&self, ticket: Ticket, items: &[Spared]) {
        self.texts.note_written(ticket, items);
    }

    pub(super) fn note_read(&self, ticket: Ticket, hash: Hash, text: &str) {
        self.texts.note_read(ticket, hash, text);
    }

    /// It has nothing while a twin is known to have saved a ledger that is not posted here, since that may have an erasure.
    pub fn get(&self, hash: Hash) -> Option<String> {
        let (needed, head) = (self.database.freshness().needed(), self.working.head());
        matches!(needed, Needed::Ledger(it) if it <= head.last.sequence)
            .then(|| self.texts.get(self.working.era(), hash))?
    }

    pub(super) fn awaits_payee(&self, hash: Hash) -> bool {
        let text = self.texts.passing.get(self.working.era(), hash);
        text.is_some_and(|it| may_get_a_payee(&it))
    }
}

impl Texts {
    fn new() -> Texts {
        Texts {
            lasting: Shelf::new(LASTING_BYTES),
            passing: Shelf::new(PASSING_BYTES),
            era: Mutex::default(),
        }
    }

    fn ticket(&self, Standing { era, posted, saved }: Standing) -> Ticket {
        let mut newest = self.era.lock();
        newest.take_if(|it| it.0 < era);
        let (newest, later) = *newest.get_or_insert((era, posted.max(saved) + 1));
        Ticket {
            era: (newest == era && saved >= later).then_some(era),
        }
    }

    fn note_written(&self, Ticket { era }: Ticket, items: &[Spared]) {
        let Some(era) = era else { return };
        for item in items {
            match item {
                Spared::Details(row) if row.phone.is_some() => {
                    self.lasting.put(era, row.id, &row.details)
                }
                Spared::Details(row) => self.passing.put(era, row.id, &row.details),
                Spared::Beneficiary(it) => {
                    let text = self.passing.get(era, it.id);
                    match text.and_then(|text| with_beneficiary(&text, &it.beneficiary)) {
                        Some(whole) => self.passing.put(era, it.id, &whole),
                        None => self.passing.remove(era, it.id),
                    }
                }
                _ => {}
            }
        }
    }

    fn note_read(&self, Ticket { era }: Ticket, hash: Hash, text: &str) {
        if let Some(era) = era.filter(|_| !may_get_a_payee(text)) {
            self.lasting.put(era, hash, text);
        }
    }

    fn get(&self, era: u64, hash: Hash) -> Option<String> {
        let passing = self.passing.get(era, hash);
        (passing.filter(|it| !may_get_a_payee(it))).or_else(|| self.lasting.get(era, hash))
    }
}

/// Whether these are a remittance's, and lack the payee. A twin may add that at any time. No string in JSON has a bare quote.
fn may_get_a_payee(text: &str) -> bool {
    text.contains(r#""ivms101":{"#) && !text.contains(r#""beneficiary":{"#)
}
