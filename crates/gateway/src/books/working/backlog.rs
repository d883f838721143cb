//! The posted ledgers that the database lacks.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use trellis_books::rows::Head;
use trellis_books::{Posted, Tables};
use trellis_engine::{Place, Step};

use crate::books::memory::Trust;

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
}

pub struct Backlog {
    lag: Lag,
    saved_head: Arc<Head>,
    /// It leaves out what is being saved.
    unsaved: VecDeque<Unsaved>,
}

impl Backlog {
    pub(super) fn new(step: Step, saved_head: Arc<Head>) -> Backlog {
        let (saved, posted, unsaved) = (step, step, VecDeque::new());
        let lag = Lag { saved, posted };
        Backlog {
            lag,
            saved_head,
            unsaved,
        }
    }

    pub fn lag(&self) -> Lag {
        self.lag
    }

    pub fn saved_head(&self) -> &Arc<Head> {
        &self.saved_head
    }

    pub(super) fn add(&mut self, unsaved: Unsaved) {
        self.lag.posted = unsaved.step;
        self.unsaved.push_back(unsaved);
    }

    /// The step of the database's `head`, and the ledgers after that, until they have `most_rows`. Unless those are then saved,
    /// memory must start again. `None` if that head is none of these.
    pub fn take_after(&mut self, head: &Head, most_rows: usize) -> Option<(Step, Vec<Unsaved>)> {
        let is_it = |it: &Head| Place::of(it) == Place::of(head);
        let posted = self
            .unsaved
            .iter()
            .rfind(|it| is_it(&it.head))
            .map(|it| it.step);
        let step = posted.or(is_it(&self.saved_head).then_some(self.lag.saved))?;
        let (mut taken, mut rows) = (Vec::new(), 0);
        while rows < most_rows
            && let Some(next) = self.unsaved.pop_front()
        {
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
        Some((step, taken))
    }

    /// The ledgers that follow that `step`, up to the first with an erasure, if they have at least the first of those `rows`. They
    /// too must then be saved.
    pub fn take_next(&mut self, step: Step, rows: Range<usize>) -> Vec<Unsaved> {
        let (mut count, mut found) = (0, 0);
        for (it, step) in self.unsaved.iter().zip(step + 1..) {
            if it.step != step || !it.posted.erased.is_empty() || found >= rows.end {
                break;
            }
            (count, found) = (count + 1, found + it.rows());
        }
        Vec::from_iter(
            self.unsaved
                .drain(..if found < rows.start { 0 } else { count }),
        )
    }

    pub(super) fn note_saved(&mut self, step: Step, head: Arc<Head>) {
        if step > self.lag.saved {
            (self.lag.saved, self.saved_head) = (step, head);
        }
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
