//! The requests that wait to be decided, and in which order they are.

use std::collections::VecDeque;
use std::sync::Arc;

use trellis_books::{Asked, Request, Writer};
use trellis_pages::Item;

use crate::outbox::{Asker, Outbox};

pub struct Job {
    pub asked: Asked,
    pub errand: Errand,
}

/// All of a job but its request, which the writer takes in a list of its own.
pub struct Errand {
    /// `None` for the engine's own request, by which it learns that its books are not behind.
    pub asker: Option<Asker>,
    /// Until a page has them.
    pub items: Option<Arc<[Item]>>,
}

impl Job {
    pub fn waits_on(&self, now_ms: u64, out: &mut Outbox) -> bool {
        (self.errand.asker).is_none_or(|it| it.waits_on(now_ms, out))
    }

    /// A partner's order, or a partner's money, waits for these.
    fn is_urgent(&self) -> bool {
        matches!(
            self.asked.request,
            Request::Authorize { .. } | Request::Cancel(_)
        )
    }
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

    pub fn push(&mut self, job: Job) {
        self.line_of(&job).push_back(job);
    }

    /// They keep their order, ahead of those that came later.
    pub fn put_back(&mut self, jobs: Vec<Job>) {
        for job in jobs.into_iter().rev() {
            self.line_of(&job).push_front(job);
        }
    }

    fn line_of(&mut self, job: &Job) -> &mut VecDeque<Job> {
        match job.is_urgent() {
            true => &mut self.urgent,
            false => &mut self.due,
        }
    }

    /// The parked ones go behind the rest, or those of one busy payer could fill every turn.
    pub fn wake(&mut self, writer: &Writer) {
        let is_witnessed = |it: &mut Job| !writer.awaits_witness(it.asked.grounds.came);
        let mut woken = std::mem::take(&mut self.parked);
        woken.extend(self.behind.extract_if(.., is_witnessed));
        woken.into_iter().for_each(|it| self.push(it));
    }

    /// Takes those of the first `most` that may share an append. The receipt of a payment within the firm holds its whole append,
    /// so that must have no step, which would show another customer's payment.
    pub fn take_group(&mut self, most: usize) -> Vec<Job> {
        let (mut first, urgent) = (None, most.min(self.urgent.len()));
        let others = (most - urgent).min(self.due.len());
        let fits = |job: &Job| {
            (job.asked.request.is_public()).is_none_or(|it| it == *first.get_or_insert(it))
        };
        let jobs = self.urgent.drain(..urgent).chain(self.due.drain(..others));
        let (group, rest) = jobs.partition(fits);
        self.put_back(rest);
        group
    }

    pub fn sweep(&mut self, now_ms: u64, out: &mut Outbox) {
        self.urgent.retain(|it| it.waits_on(now_ms, out));
        self.due.retain(|it| it.waits_on(now_ms, out));
        self.parked.retain(|it| it.waits_on(now_ms, out));
        self.behind.retain(|it| it.waits_on(now_ms, out));
    }
}
