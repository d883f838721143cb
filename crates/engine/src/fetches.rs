//! Rows on their way from the tables. All who lack some share the next fetch.

use std::collections::BTreeMap;

use trellis_books::Tables;
use trellis_books::rows::Head;

use crate::limits::FETCHES_AT_ONCE;
use crate::trail::Step;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FetchId(u64);

/// The fetch that something waits for, if any.
pub type Awaited = Option<FetchId>;

pub struct Fetch {
    pub id: FetchId,
    /// Load their wanted rows, phone numbers too.
    pub tables: Tables,
    /// The head of each read that has loaded any. They need not be the same.
    pub heads: Vec<Head>,
}

#[derive(Default)]
pub struct Fetches {
    /// Each with the last step that was saved when it began.
    open: BTreeMap<FetchId, Step>,
    next: FetchId,
    /// What that one is to load.
    wanted: Option<Box<Tables>>,
    began_ms: Option<u64>,
}

impl Fetches {
    /// Moves the keys that `tables` want to the next fetch.
    pub fn want(&mut self, tables: &mut Tables) -> FetchId {
        tables.pass_wanted(self.wanted.get_or_insert_default());
        self.next
    }

    pub fn has(&self, id: FetchId) -> bool {
        id == self.next || self.open.contains_key(&id)
    }

    pub fn oldest(&self) -> Option<Step> {
        self.open.values().next().copied()
    }

    pub fn due_ms(&self, gap_ms: u64) -> Option<u64> {
        let is_due = self.wanted.is_some() && self.open.len() < FETCHES_AT_ONCE;
        is_due.then(|| self.began_ms.map_or(0, |it| it + gap_ms))
    }

    pub fn begin(&mut self, saved: Step, now_ms: u64) -> Option<Fetch> {
        let (id, tables, heads) = (self.next, *self.wanted.take()?, Vec::new());
        self.open.insert(id, saved);
        (self.next.0, self.began_ms) = (id.0 + 1, Some(now_ms));
        Some(Fetch { id, tables, heads })
    }

    /// `None` if it has been given up.
    pub fn end(&mut self, id: FetchId) -> Option<Step> {
        self.open.remove(&id)
    }

    /// Those who wait for an open one then ask again.
    pub fn give_up(&mut self) {
        self.open.clear();
    }
}
