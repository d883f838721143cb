//! The heads that the books in memory have had lately, each with a number that only rises: its **step.**
//!
//! A ledger's number would not do, since books go back: after a restore, and twice while they load their base.

use std::collections::VecDeque;

use trellis_books::rows::{Head, Link, Stage};

pub type Step = u64;

pub struct Trail {
    first: Step,
    /// Posting is deterministic, so these two say what every row is.
    places: VecDeque<(Stage, Link)>,
}

impl Trail {
    pub fn new(first: Step, head: &Head) -> Trail {
        Trail {
            first,
            places: [(head.stage, head.last)].into(),
        }
    }

    pub fn first(&self) -> Step {
        self.first
    }

    pub fn last(&self) -> Step {
        self.first + self.places.len() as u64 - 1
    }

    pub fn push(&mut self, head: &Head) -> Step {
        self.places.push_back((head.stage, head.last));
        self.last()
    }

    pub fn step_of(&self, head: &Head) -> Option<Step> {
        let place = (self.places.iter()).rposition(|it| *it == (head.stage, head.last))?;
        Some(self.first + place as u64)
    }

    pub fn forget_before(&mut self, step: Step) {
        self.places.drain(..(step - self.first) as usize);
        self.first = step;
    }
}
