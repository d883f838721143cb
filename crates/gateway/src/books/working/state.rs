//! The working set's rules, free of I/O.
//!
//! **Memory has every row that changed since the first head of its trail.** So a database at any head of the trail has the
//! right value for each row that memory lacks, whichever gateway saved it.

use std::collections::VecDeque;
use std::sync::Arc;

use trellis_books::rows::Head;
use trellis_books::{Books as Rows, Posted, RowsNeeded, Tables};

use super::holders::Holders;
use super::trail::{Step, Trail};
use crate::books::memory::Trust;

/// A row goes once this many others have been used without it, or at most twice as many. A payment takes six, so the rows of
/// all 65,536 requests that may wait are still there to decide and post them.
const GENERATION_ROWS: usize = if cfg!(test) { 4 } else { 1 << 19 };
const GENERATION_LEDGERS: u64 = 1_024;

/// What some consecutive ledgers have done to the books.
pub struct Unsaved {
    pub step: Step,
    pub head: Arc<Head>,
    pub changes: Tables,
    pub posted: Posted,
    pub trust: Option<Trust>,
}

/// How far the database is behind memory.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Lag {
    pub saved: Step,
    pub posted: Step,
    /// These two leave out what is being saved.
    pub rows: usize,
    pub answers: usize,
}

pub struct State {
    pub rows: Rows,
    /// A copy of that in `rows`.
    pub head: Arc<Head>,
    pub saved_head: Arc<Head>,
    pub lag: Lag,
    /// The last step that had an erasure, or at which memory started again.
    pub era: Step,
    /// The last step that gave a customer new details, or the highest while it is not known whether the database has them.
    pub new_details: Step,
    /// The last step that gave a customer details which the database lacks.
    pub lost_details: Step,
    pub holders: Holders,
    trail: Trail,
    unsaved: VecDeque<Unsaved>,
    /// Rows that are to go next last changed by then.
    aged: Step,
}

impl State {
    pub fn new(step: Step, head: Arc<Head>) -> State {
        State {
            rows: Rows::partial(Head::clone(&head)),
            trail: Trail::new(step, &head),
            saved_head: head.clone(),
            head,
            lag: Lag {
                saved: step,
                posted: step,
                ..Lag::default()
            },
            era: step,
            new_details: step,
            lost_details: 0,
            holders: Holders::default(),
            unsaved: VecDeque::new(),
            aged: step,
        }
    }

    /// Forgets everything. The ledgers after `head` will be posted again.
    pub fn start_from(&mut self, head: Arc<Head>) {
        *self = State::new(self.trail.last() + 1, head);
    }

    /// The step of a database's `head`, if its rows go with those in memory. `saved` is from before it was read.
    ///
    /// If the database is ahead, has gone back or is on another chain, memory starts again from there.
    pub fn meet(&mut self, saved: Step, head: &Head) -> Option<Step> {
        match self.trail.step_of(head) {
            Some(step) if step >= saved => return Some(step),
            // The read may just have been slow.
            None if saved < self.trail.first() => {}
            _ => self.start_from(head.clone().into()),
        }
        None
    }

    /// After [`trellis_books::post`] has posted one ledger to `rows`.
    pub fn note_posting(&mut self, posted: Posted, trust: Option<Trust>) -> &Unsaved {
        self.head = self.rows.head.clone().into();
        let changes = self.rows.tables.take_changes();
        let unsaved = Unsaved {
            step: self.trail.push(&self.head),
            head: self.head.clone(),
            changes,
            posted,
            trust,
        };
        if !unsaved.posted.erased.is_empty() {
            self.era = unsaved.step;
        }
        self.lag.posted = unsaved.step;
        self.lag.rows += unsaved.rows();
        self.lag.answers += unsaved.changes.answers.changed_rows();
        self.unsaved.push_back(unsaved);
        &self.unsaved[self.unsaved.len() - 1]
    }

    /// Of those that the last posting gave to customers.
    pub fn note_details(&mut self, are_kept: bool) {
        self.new_details = self.lag.posted;
        if !are_kept {
            self.lost_details = self.lag.posted;
        }
    }

    /// Hands over the ledgers after `step`, until they have `most_rows`. Unless they are then saved, memory must start again.
    pub fn take_unsaved(&mut self, step: Step, most_rows: usize) -> Vec<Unsaved> {
        let (mut taken, mut rows) = (Vec::new(), 0);
        while rows < most_rows
            && let Some(next) = self.unsaved.pop_front()
        {
            self.lag.rows -= next.rows();
            self.lag.answers -= next.changes.answers.changed_rows();
            if next.step > step {
                // An erasure covers all that the saved books name, so they must have nothing later.
                rows += if next.posted.erased.is_empty() {
                    next.rows()
                } else {
                    most_rows
                };
                taken.push(next);
            }
        }
        taken
    }

    pub fn note_saved(&mut self, step: Step, head: Arc<Head>) {
        if step > self.lag.saved {
            (self.lag.saved, self.saved_head) = (step, head);
        }
    }

    /// Takes out the rows that have long been unused, once their changes are saved.
    pub fn evict(&mut self) -> Option<Tables> {
        let is_full = self.rows.tables.used_rows() >= GENERATION_ROWS
            || self.lag.posted - self.aged >= GENERATION_LEDGERS;
        (is_full && self.lag.saved >= self.aged).then(|| {
            self.trail.forget_before(self.aged);
            self.aged = self.lag.posted;
            self.rows.tables.age()
        })
    }
}

impl Unsaved {
    fn rows(&self) -> usize {
        self.changes.changed_rows() + self.posted.entries.len()
    }

    pub fn then(mut self, later: Unsaved) -> Unsaved {
        self.changes.add_changes(later.changes);
        self.posted.add(later.posted);
        Unsaved {
            step: later.step,
            head: later.head,
            trust: later.trust.or(self.trust),
            ..self
        }
    }
}

/// Gives what `rules` found, or else the rows that they lacked.
pub(super) fn attempt<T>(
    rows: &mut Rows,
    rules: impl FnOnce(&mut Rows) -> Result<T, RowsNeeded>,
) -> Result<T, Box<Tables>> {
    let found = rules(rows).and_then(|found| rows.check_loaded().map(|()| found));
    found.map_err(|RowsNeeded| rows.tables.take_wanted().into())
}
