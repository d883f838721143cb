//! The rows that are in use, as the last posted ledger has left them (a write-behind cache).
//!
//! **Memory has every row that has changed since the first head of its trail.** So tables at any head of the trail have the right
//! value for each row that memory lacks, whichever gateway saved them.

use std::collections::VecDeque;

use trellis_books::rows::Head;
use trellis_books::{Books, Extract, RowsNeeded, Stop, Table, post};

use crate::fetches::{Awaited, Fetch, FetchId, Fetches};
use crate::interface::{Output, Posting};
use crate::limits::{GENERATION_LEDGERS, Limits};
use crate::outbox::Outbox;
use crate::phones::Phones;
use crate::trail::{Step, Trail};

pub struct Memory {
    books: Books,
    pub phones: Phones,
    pub fetches: Fetches,
    trail: Trail,
    saved: Step,
    /// The rows that are to go next last changed by then.
    aged: Step,
    /// The size of each posting that the tables lack.
    unsaved: VecDeque<Size>,
    lag: Size,
    now_ms: u64,
    limits: Limits,
}

#[derive(Clone, Copy, Default)]
struct Size {
    rows: usize,
    deals: usize,
}

impl Memory {
    pub fn new(step: Step, head: Head, limits: Limits) -> Memory {
        Memory {
            trail: Trail::new(step, &head),
            books: Books::partial(head),
            phones: Phones::default(),
            fetches: Fetches::default(),
            saved: step,
            aged: step,
            unsaved: VecDeque::new(),
            lag: Size::default(),
            now_ms: 0,
            limits,
        }
    }

    pub fn head(&self) -> &Head {
        &self.books.head
    }

    pub fn posted(&self) -> Step {
        self.trail.last()
    }

    pub fn saved(&self) -> Step {
        self.saved
    }

    pub fn saved_ledger(&self) -> u64 {
        self.trail.ledger_at(self.saved)
    }

    pub fn may_post(&self) -> bool {
        self.lag.rows < self.limits.unsaved_rows
            && (self.unsaved.len() as u64) < 4 * GENERATION_LEDGERS
    }

    pub fn may_decide(&self) -> bool {
        self.lag.deals < self.limits.unsaved_deals
    }

    pub fn is_fetching(&self, awaited: Awaited) -> bool {
        awaited.is_some_and(|it| self.fetches.has(it))
    }

    pub fn begin_run(&mut self, now_ms: u64) {
        (self.now_ms, self.books.tables.phones) = (now_ms, Table::default());
        self.phones.sweep(self.readable(), now_ms);
    }

    /// Every fetch that counts, open or yet to begin, finds the tables at this step or later.
    fn readable(&self) -> Step {
        self.fetches.oldest().unwrap_or(self.saved)
    }

    /// Gives what `rules` found, or else the fetch of the rows that they lacked.
    pub fn attempt<T>(
        &mut self,
        mut rules: impl FnMut(&mut Books) -> Result<T, RowsNeeded>,
    ) -> Result<T, FetchId> {
        loop {
            if let (Ok(found), Ok(())) = (rules(&mut self.books), self.books.check_loaded()) {
                return Ok(found);
            }
            if !(self.phones).fill(&mut self.books.tables.phones, self.now_ms) {
                return Err(self.fetches.want(&mut self.books.tables));
            }
        }
    }

    /// The same, for rules that only read rows which will be needed, within that time.
    pub fn foresee(&mut self, within_ms: u64, read: impl FnOnce(&mut Books)) -> Awaited {
        read(&mut self.books);
        (self.phones).fill(&mut self.books.tables.phones, self.now_ms + within_ms);
        let lacks_any = self.books.check_loaded().is_err();
        lacks_any.then(|| self.fetches.want(&mut self.books.tables))
    }

    pub fn begin_fetch(&mut self) -> Option<Fetch> {
        self.fetches.begin(self.saved, self.now_ms)
    }

    /// A head of the `fetch` from which memory must start again, since that is ahead, has gone back or is on another chain.
    /// The fetch began after the step `saved`.
    pub fn strange_head<'a>(&self, fetch: &'a Fetch, saved: Step) -> Option<&'a Head> {
        let is_strange = |it: &&Head| self.trail.step_of(it, saved).is_none();
        (fetch.heads.iter().filter(is_strange)).max_by_key(|it| it.last.sequence)
    }

    /// The same for one read, which began after the step `saved`. If that is not in the trail, an earlier head may just be from a
    /// slow read. A later one still counts, since twins delete the appends that it has.
    pub fn is_strange(&self, head: &Head, saved: Step) -> bool {
        let is_ahead = head.last.sequence > self.head().last.sequence;
        (is_ahead || saved >= self.trail.first()) && self.trail.step_of(head, saved).is_none()
    }

    /// They are dropped unless they go with the rows in memory.
    pub fn absorb(&mut self, mut fetch: Fetch, now_ms: u64) {
        let steps = fetch.heads.iter().map(|it| self.trail.step_of(it, 0));
        // `None` is the least.
        if let Some(Some(read)) = steps.min() {
            let phones = std::mem::take(&mut fetch.tables.phones);
            self.phones.take_fetched(&phones, read, now_ms);
            self.books.tables.absorb(fetch.tables);
        }
    }

    /// Forgets all rows. The ledgers after `head` will be posted again.
    pub fn start_from(&mut self, head: Head, out: &mut Outbox) {
        let step = self.posted() + 1;
        let mut old = std::mem::replace(self, Memory::new(step, head.clone(), self.limits));
        old.fetches.give_up();
        (self.fetches, self.now_ms) = (old.fetches, old.now_ms);
        let head = head.into();
        out.push(Output::Restarted { step, head });
        out.push(Output::Evicted(old.books.tables.into()));
    }

    pub fn post(&mut self, ledger: &Extract) -> Result<Result<Posting, Stop>, FetchId> {
        let posted = self.attempt(|books| post(books, std::slice::from_ref(ledger)))?;
        Ok(posted.map(|posted| {
            let changes = self.books.tables.take_changes();
            let size = Size {
                rows: changes.changed_rows() + posted.entries.len(),
                deals: changes.answers.changed_rows() + changes.received.changed_rows(),
            };
            self.unsaved.push_back(size);
            self.lag.rows += size.rows;
            self.lag.deals += size.deals;
            Posting {
                step: self.trail.push(&self.books.head),
                head: self.head().clone(),
                changes,
                posted,
            }
        }))
    }

    pub fn note_saved(&mut self, step: Step, out: &mut Outbox) {
        for size in (self.unsaved).drain(..step.saturating_sub(self.saved) as usize) {
            self.lag.rows -= size.rows;
            self.lag.deals -= size.deals;
        }
        self.saved = self.saved.max(step);
        self.phones.note_save();
        self.evict(out);
    }

    /// Only a save calls this, so a request that lacks rows gets them before they can go again.
    fn evict(&mut self, out: &mut Outbox) {
        let is_full = self.books.tables.used_rows() >= self.limits.generation_rows
            || self.posted() - self.aged >= GENERATION_LEDGERS;
        if is_full && self.readable() >= self.aged {
            self.trail.forget_before(self.aged);
            self.aged = self.posted();
            out.push(Output::Evicted(self.books.tables.age().into()));
        }
    }
}
