//! The requests that wait to be decided, and in which order they are.

use std::collections::VecDeque;

use trellis_books::{Asked, Request, Writer};

use crate::interface::{Asker, Unanswered};
use crate::outbox::Outbox;

pub struct Job {
    pub asked: Asked,
    pub asker: Box<dyn Asker>,
    /// When it last became due.
    pub due_ms: u64,
}

impl Job {
    /// A partner's order, or a partner's money, waits for these. A block must also go ahead of all else.
    fn is_urgent(&self) -> bool {
        let request = &self.asked.request;
        matches!(request, Request::Authorize { .. } | Request::Cancel(_)) || request.is_block()
    }
}

/// Blocks go on waiting, since they stay owed.
pub fn turn_away(jobs: &mut Vec<Job>, why: Unanswered, out: &mut Outbox) {
    let rest = jobs.extract_if(.., |it| !it.asked.request.is_block());
    rest.for_each(|it| out.end(it.asker, Err(why)));
}

#[derive(Default)]
pub struct Queue {
    urgent: VecDeque<Job>,
    due: VecDeque<Job>,
    /// To be decided once the books have moved on, or an append has ended.
    pub parked: Vec<Job>,
    /// To be decided once the books are present for them.
    pub behind: Vec<Job>,
}

impl Queue {
    pub fn due(&self) -> usize {
        self.urgent.len() + self.due.len()
    }

    pub fn has_urgent(&self) -> bool {
        !self.urgent.is_empty()
    }

    /// Since when the first has been due.
    pub fn due_since_ms(&self) -> Option<u64> {
        let first = self.urgent.front().into_iter().chain(self.due.front());
        first.map(|it| it.due_ms).min()
    }

    pub fn push(&mut self, job: Job, due_ms: u64) {
        self.line_of(&job).push_back(Job { due_ms, ..job });
    }

    /// They keep their order, ahead of those that came later.
    pub fn put_back(&mut self, jobs: Vec<Job>) {
        for job in jobs.into_iter().rev() {
            self.line_of(&job).push_front(job);
        }
    }

    /// The same, for those that have waited for something else since they were last due.
    pub fn decide_again(&mut self, mut jobs: Vec<Job>, now_ms: u64) {
        jobs.iter_mut().for_each(|it| it.due_ms = now_ms);
        self.put_back(jobs);
    }

    fn line_of(&mut self, job: &Job) -> &mut VecDeque<Job> {
        match job.is_urgent() {
            true => &mut self.urgent,
            false => &mut self.due,
        }
    }

    /// The parked ones go behind the rest, or those of one busy payer could fill every turn.
    pub fn wake(&mut self, writer: &Writer, now_ms: u64) {
        let is_witnessed = |it: &mut Job| !writer.awaits_witness(it.asked.grounds.came);
        let mut woken = std::mem::take(&mut self.parked);
        woken.extend(self.behind.extract_if(.., is_witnessed));
        woken.into_iter().for_each(|it| self.push(it, now_ms));
    }

    /// Takes those of the first `most` that may share an append. The receipt of a payment within the firm holds its whole append,
    /// so that must have no step, which would show another customer's payment.
    pub fn take_group(&mut self, most: usize, out: &mut Outbox) -> Vec<Job> {
        let (mut first, urgent) = (None, most.min(self.urgent.len()));
        let others = (most - urgent).min(self.due.len());
        let fits = |job: &Job| {
            (job.asked.request.is_public()).is_none_or(|it| it == *first.get_or_insert(it))
        };
        let jobs = self.urgent.drain(..urgent).chain(self.due.drain(..others));
        let (group, rest) = jobs.filter(|it| out.keeps(&*it.asker)).partition(fits);
        self.put_back(rest);
        group
    }

    pub fn take_blocks(&mut self) -> Vec<Job> {
        let (blocks, rest): (Vec<_>, Vec<_>) =
            (self.urgent.drain(..)).partition(|it| it.asked.request.is_block());
        self.urgent = rest.into();
        blocks
    }

    pub fn take_due_but_blocks(&mut self) -> Vec<Job> {
        let blocks = self.take_blocks();
        let rest = self.urgent.drain(..).chain(self.due.drain(..)).collect();
        self.urgent = blocks.into();
        rest
    }

    pub fn turn_away(&mut self, why: Unanswered, out: &mut Outbox) {
        turn_away(&mut self.take_due_but_blocks(), why, out);
        turn_away(&mut self.parked, why, out);
        turn_away(&mut self.behind, why, out);
    }

    pub fn sweep(&mut self, out: &mut Outbox) {
        self.urgent.retain(|it| out.keeps(&*it.asker));
        self.due.retain(|it| out.keeps(&*it.asker));
        self.parked.retain(|it| out.keeps(&*it.asker));
        self.behind.retain(|it| out.keeps(&*it.asker));
    }
}
