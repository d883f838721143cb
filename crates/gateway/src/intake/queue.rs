//! The requests that wait to be decided, and in which order they are.

use std::collections::VecDeque;

use tokio::time::Instant;
use trellis_books::Writer;

use super::job::Job;
use crate::door::note_wait;

#[derive(Default)]
pub struct Queue {
    /// Those that have come since the last turn.
    pub new: Vec<Job>,
    /// Their askers may know of a credit in that ledger, which is not posted here yet.
    early: VecDeque<(u64, Vec<Job>)>,
    /// To be decided at the next turn, oldest first.
    pub due: VecDeque<Job>,
    /// Whether the last turn left some of those. They then go ahead of the parked ones, which could otherwise fill every turn.
    pub has_backlog: bool,
    /// To be decided once the books have moved on, or a flight has ended.
    pub parked: Vec<Job>,
    /// To be decided once the books are present for them.
    pub behind: Vec<Job>,
    last_turn: Option<Instant>,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.new.len() + self.early.len() + self.due.len() + self.parked.len() + self.behind.len()
            == 0
    }

    pub fn drop_unwanted(&mut self) {
        self.new.retain(is_wanted);
        self.due.retain(is_wanted);
        self.early.retain(|(_, jobs)| jobs.iter().any(is_wanted));
    }

    /// The new ones must wait for that ledger. Returns whether there were any.
    pub fn stamp_new(&mut self, ledger: u64) -> bool {
        let has_new = !self.new.is_empty();
        if has_new {
            self.early
                .push_back((ledger, std::mem::take(&mut self.new)));
        }
        has_new
    }

    /// Each turn begins with this.
    pub fn admit(&mut self, is_posted: impl Fn(u64) -> bool) {
        let last_turn = self.last_turn.replace(Instant::now());
        if let Some(began) = last_turn.filter(|_| !self.due.is_empty()) {
            note_wait(began.elapsed());
        }
        let ready = self.early.iter().take_while(|it| is_posted(it.0)).count();
        let jobs = self.early.drain(..ready).flat_map(|(_, jobs)| jobs);
        self.due.extend(jobs.filter(is_wanted));
    }

    /// Makes those due whose appends were `given_up`, then the parked ones, and then those that await no witness any more.
    pub fn wake(&mut self, given_up: Vec<Job>, writer: &Writer) {
        let before = self.due.len();
        let witnessed =
            (self.behind).extract_if(.., |it| !writer.awaits_witness(it.0.grounds.came));
        let again = given_up
            .into_iter()
            .chain(self.parked.drain(..))
            .chain(witnessed);
        self.due.extend(again.filter(is_wanted));
        if !self.has_backlog {
            self.due.rotate_left(before);
        }
    }

    /// Takes those of the first `most` that may share an append. The receipt of a payment within the firm holds its whole append,
    /// so that must have no step, which would show another customer's payment.
    pub fn take_group(&mut self, most: usize) -> Vec<Job> {
        let mut first = None;
        let fits =
            |job: &Job| (job.0.request.is_public()).is_none_or(|it| it == *first.get_or_insert(it));
        let (group, rest): (Vec<_>, _) = self.due.drain(..most.min(self.due.len())).partition(fits);
        rest.into_iter()
            .rev()
            .for_each(|job| self.due.push_front(job));
        group
    }

    pub fn take_due_but_blocks(&mut self) -> VecDeque<Job> {
        let (blocks, rest) = self.due.drain(..).partition(is_block);
        self.due = blocks;
        rest
    }

    pub fn take_all_but_blocks(&mut self) -> Vec<Job> {
        let Queue {
            new,
            early,
            due,
            parked,
            behind,
            ..
        } = std::mem::take(self);
        let early = early.into_iter().flat_map(|(_, jobs)| jobs);
        let all = parked
            .into_iter()
            .chain(behind)
            .chain(due)
            .chain(early)
            .chain(new);
        let (blocks, rest) = all.partition(is_block);
        self.new = blocks;
        rest
    }
}

fn is_block(job: &Job) -> bool {
    job.0.request.is_block()
}

fn is_wanted(job: &Job) -> bool {
    !job.1.reply.is_closed()
}
