//! The heads that the books in memory have had lately, each with a number that only rises: its **step.**

use std::collections::VecDeque;

use trellis_books::rows::{Head, Link, Stage};

/// A ledger's number would not do, since books go back: after a restore, and twice while they load their base.
pub type Step = u64;

/// Posting is deterministic, so this says what every row is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Place(Stage, Link);

impl Place {
    pub fn of(head: &Head) -> Place {
        Place(head.stage, head.last)
    }
}

pub struct Trail {
    first: Step,
    places: VecDeque<Place>,
}

impl Trail {
    pub fn new(first: Step, head: &Head) -> Trail {
        let places = [Place::of(head)].into();
        Trail { first, places }
    }

    pub fn first(&self) -> Step {
        self.first
    }

    pub fn last(&self) -> Step {
        self.first + self.places.len() as u64 - 1
    }

    pub fn push(&mut self, head: &Head) -> Step {
        self.places.push_back(Place::of(head));
        self.last()
    }

    /// Unless that is before `least`.
    pub fn step_of(&self, head: &Head, least: Step) -> Option<Step> {
        let place = (self.places.iter()).rposition(|it| *it == Place::of(head))?;
        Some(self.first + place as u64).filter(|it| *it >= least)
    }

    pub fn ledger_at(&self, step: Step) -> u64 {
        self.places[(step - self.first) as usize].1.sequence
    }

    pub fn forget_before(&mut self, step: Step) {
        self.places.drain(..(step - self.first) as usize);
        self.first = step;
    }
}
