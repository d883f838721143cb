//! The ids of recently confirmed payments, without which a copy could not be told from a double spend.
//!
//! Every payment is added, but few are ever looked up here. So each ledger has a small table of its own, which is built
//! in the cache and dropped whole, and a look-up tries one table after another.

use std::collections::VecDeque;

use hashbrown::HashTable;
use trellis_ledger::{Charter, Confirmation, Hash, Header, State};

use crate::dice::first_word;
use crate::{Answer, History, StorageError};

/// How long after a payment's expiry its fate is still known: this long, and then this many ledgers. The ledgers are for
/// the clients of a stalled network, whose next close time leaps ahead.
const GRACE_MS: u64 = 20_000;
const GRACE_LEDGERS: usize = 8;

struct Page {
    sequence: u64,
    close_time_ms: u64,
    confirmations: Vec<Confirmation>,
    positions: HashTable<u32>,
}

pub(crate) struct Recent {
    /// Newest first.
    pages: VecDeque<Page>,
    /// Every ledger that closed after this is among the pages. `None` if every ledger is.
    complete_after_ms: Option<u64>,
    /// Odd and secret, so that nobody can grind ids that collide in the tables.
    salt: u64,
}

impl Recent {
    /// Reads back as many ledgers as a node that had never stopped would remember.
    pub fn load(history: &dyn History, state: &State, salt: u64) -> Result<Recent, StorageError> {
        let charter = &history.genesis().charter;
        let mut recent = Recent {
            pages: VecDeque::new(),
            complete_after_ms: None,
            salt: salt | 1,
        };
        for sequence in (1..=state.tip().sequence).rev() {
            let ledger = history.ledger(sequence)?;
            match ledger.filter(|ledger| !recent.is_stale(ledger.header.close_time_ms, charter)) {
                Some(ledger) => recent
                    .pages
                    .push_back(recent.page(&ledger.header, ledger.confirmations(&state.network()))),
                None => {
                    let known_ms = recent
                        .pages
                        .back()
                        .map_or(state.tip().close_time_ms, |page| page.close_time_ms - 1);
                    recent.complete_after_ms = Some(
                        history
                            .header(sequence)?
                            .map_or(known_ms, |it| it.close_time_ms),
                    );
                    break;
                }
            }
        }
        Ok(recent)
    }

    pub fn push(&mut self, header: &Header, confirmations: Vec<Confirmation>, charter: &Charter) {
        self.pages.push_front(self.page(header, confirmations));
        while let Some(oldest_ms) = self
            .pages
            .back()
            .map(|page| page.close_time_ms)
            .filter(|at| self.is_stale(*at, charter))
        {
            self.pages.pop_back();
            self.complete_after_ms = Some(oldest_ms);
        }
    }

    /// Whether we would know if a payment with this expiry had been confirmed.
    pub fn covers(&self, expiry_ms: u64, charter: &Charter) -> bool {
        self.complete_after_ms
            .is_none_or(|after_ms| expiry_ms.saturating_sub(charter.max_lifetime_ms) > after_ms)
    }

    pub fn confirmed(&self, id: &Hash) -> Option<Answer> {
        self.pages.iter().find_map(|page| self.find(page, id))
    }

    pub fn confirmed_by_tip(&self, id: &Hash) -> Option<Answer> {
        self.find(self.pages.front()?, id)
    }

    fn is_stale(&self, close_time_ms: u64, charter: &Charter) -> bool {
        let needed_until_ms = close_time_ms
            .saturating_add(charter.max_lifetime_ms)
            .saturating_add(GRACE_MS);
        self.pages
            .get(GRACE_LEDGERS)
            .is_some_and(|later| later.close_time_ms > needed_until_ms)
    }

    fn page(&self, header: &Header, confirmations: Vec<Confirmation>) -> Page {
        let mut positions = HashTable::with_capacity(confirmations.len());
        let slot_of = |position: &u32| self.slot(&confirmations[*position as usize].id);
        for position in 0..confirmations.len() as u32 {
            positions.insert_unique(slot_of(&position), position, slot_of);
        }
        Page {
            sequence: header.sequence,
            close_time_ms: header.close_time_ms,
            confirmations,
            positions,
        }
    }

    fn find(&self, page: &Page, id: &Hash) -> Option<Answer> {
        let at = |position: &u32| page.confirmations[*position as usize];
        let found = page
            .positions
            .find(self.slot(id), |position| at(position).id == *id)?;
        Some(Answer::Confirmed {
            ledger: page.sequence,
            first_output: at(found).first_output,
        })
    }

    fn slot(&self, id: &Hash) -> u64 {
        let product = u128::from(first_word(id)) * u128::from(self.salt);
        product as u64 ^ (product >> 64) as u64
    }
}
