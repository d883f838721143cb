//! The rows that are in use, as the last posted ledger has left them (a write-behind cache).
//!
//! **Memory has every row that has changed since the save that was the store's last when the oldest open fetch began.** So
//! whichever save a fetch reads, it has the right value for each row that memory lacks.

use std::collections::{BTreeMap, VecDeque};

use trellis_books::rows::Head;
use trellis_books::{Books, Extract, RowsNeeded, Stop, Table, post};
use trellis_pages::{Claim, Epoch};

use crate::interface::{Fetch, FetchId, Output, Posting, Step};
use crate::limits::Limits;
use crate::outbox::Outbox;
use crate::phones::Phones;

pub struct Memory {
    books: Books,
    pub phones: Phones,
    /// Some customer may have a number that the folder does not know.
    lacks_contacts: bool,
    posted: Step,
    saved: Step,
    /// The rows that are to go next last changed by then.
    aged: Step,
    /// How many rows each posting has that the store lacks, and their sum.
    unsaved: VecDeque<usize>,
    unsaved_rows: usize,
    fetches: BTreeMap<FetchId, Fetching>,
    next_fetch: u64,
    /// A twin that is ahead has destroyed the keys of replaced contacts, so their numbers would seem to be nobody's in these books.
    early: Vec<Fetch>,
    limits: Limits,
}

struct Fetching {
    saved: Step,
    era: u64,
}

/// The fetch that something waits for, if any.
pub type Awaited = Option<FetchId>;

impl Memory {
    pub fn new(head: Head, limits: Limits) -> Memory {
        Memory {
            books: Books::partial(head),
            phones: Phones::new(limits.phones),
            lacks_contacts: true,
            posted: Step(0),
            saved: Step(0),
            aged: Step(0),
            unsaved: VecDeque::new(),
            unsaved_rows: 0,
            fetches: BTreeMap::new(),
            next_fetch: 0,
            early: Vec::new(),
            limits,
        }
    }

    pub fn head(&self) -> &Head {
        &self.books.head
    }

    pub fn posted(&self) -> Step {
        self.posted
    }

    pub fn has_room(&self) -> bool {
        self.unsaved_rows < self.limits.unsaved_rows
    }

    pub fn is_fetching(&self, awaited: Awaited) -> bool {
        awaited.is_some_and(|it| self.fetches.contains_key(&it))
    }

    /// Gives what `rules` found, or else begins a fetch of the rows that they lacked.
    pub fn attempt<T>(
        &mut self,
        out: &mut Outbox,
        mut rules: impl FnMut(&mut Books) -> Result<T, RowsNeeded>,
    ) -> Result<T, FetchId> {
        loop {
            if let (Ok(found), Ok(())) = (rules(&mut self.books), self.books.check_loaded()) {
                return Ok(found);
            }
            if !(self.phones).fill(&mut self.books.tables.phones, self.lacks_contacts) {
                return Err(self.fetch(out));
            }
        }
    }

    /// The same, for rules that only read rows which will be needed.
    pub fn foresee(&mut self, out: &mut Outbox, read: impl FnOnce(&mut Books)) -> Awaited {
        read(&mut self.books);
        (self.phones).fill(&mut self.books.tables.phones, self.lacks_contacts);
        self.books.check_loaded().err().map(|_| self.fetch(out))
    }

    fn fetch(&mut self, out: &mut Outbox) -> FetchId {
        let (id, mut tables) = (FetchId(self.next_fetch), self.books.tables.take_wanted());
        self.next_fetch += 1;
        let (saved, era) = (self.saved, self.phones.era());
        self.fetches.insert(id, Fetching { saved, era });
        let numbers = std::mem::take(&mut tables.phones);
        out.push(Output::Fetch(Box::new(Fetch {
            id,
            tables,
            phones: Vec::from_iter(numbers.wanted().map(|it| (it.clone(), Vec::new()))),
            last_ending: Epoch::default(),
        })));
        id
    }

    pub fn take_rows(&mut self, fetch: Fetch) {
        if !fetch.phones.is_empty() && fetch.last_ending > Epoch::of(self.head()) {
            self.early.push(fetch);
        } else if let Some(Fetching { era, .. }) = self.fetches.remove(&fetch.id) {
            self.books.tables.absorb(fetch.tables);
            self.phones.take_fetched(era, fetch.phones);
        }
    }

    pub fn take_claims(&mut self, claims: Vec<Claim>, are_all: bool) {
        if !are_all {
            self.phones.forget();
        }
        if !are_all || !claims.is_empty() {
            self.books.tables.phones = Table::default();
        }
        self.phones.take_claims(claims);
    }

    pub fn note_lacking_contacts(&mut self, lacks_any: bool) {
        if std::mem::replace(&mut self.lacks_contacts, lacks_any) != lacks_any {
            self.books.tables.phones = Table::default();
        }
    }

    pub fn post(
        &mut self,
        ledger: &Extract,
        out: &mut Outbox,
    ) -> Result<Result<Posting, Stop>, FetchId> {
        let posted = self.attempt(out, |books| post(books, std::slice::from_ref(ledger)))?;
        Ok(posted.map(|posted| {
            let changes = self.books.tables.take_changes();
            let rows = 1 + changes.changed_rows() + posted.entries.len();
            self.posted.0 += 1;
            self.unsaved.push_back(rows);
            self.unsaved_rows += rows;
            (std::mem::take(&mut self.early).into_iter()).for_each(|it| self.take_rows(it));
            Posting {
                step: self.posted,
                head: self.head().clone(),
                changes,
                posted,
            }
        }))
    }

    pub fn note_saved(&mut self, step: Step) {
        let saved = self.unsaved.drain(..(step.0 - self.saved.0) as usize);
        self.unsaved_rows -= saved.sum::<usize>();
        self.saved = step;
        self.evict();
    }

    /// Only a save calls this, so a request that lacks rows gets them before they can go again.
    fn evict(&mut self) {
        let oldest = self.fetches.values().next();
        let readable = oldest.map_or(self.saved, |it| it.saved);
        if self.books.tables.used_rows() >= self.limits.generation_rows && readable >= self.aged {
            self.aged = self.posted;
            self.books.tables.age();
        }
        if self.phones.is_full() {
            self.phones.forget();
        }
    }
}
