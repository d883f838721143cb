//! Requests that have just come wait here, for their rows and for books that are no older than any answer.
//!
//! Say one twin confirms a payment to Bea in ledger 10, and the other has only ledger 9. If Bea now asks the second for her
//! balance, the next exchange tells it of the promise of ledger 10, and her request waits for that ledger.

use trellis_pages::Epoch;

use crate::looks::{Looking, sweep_looks};
use crate::memory::{Awaited, Memory};
use crate::outbox::Outbox;
use crate::queue::Job;

/// Those that came before one run.
#[derive(Default)]
pub struct Arrivals {
    pub jobs: Vec<Job>,
    pub looks: Vec<Looking>,
    rows: Awaited,
}

#[derive(Default)]
pub struct Fence {
    pub new: Arrivals,
    /// No exchange has begun since they came.
    unasked: Vec<Arrivals>,
    /// The exchange that is under way will tell.
    asked: Vec<Arrivals>,
    /// Each with the ledger that it waits for.
    told: Vec<(Epoch, Arrivals)>,
}

impl Fence {
    /// Begins one fetch for the rows that the new requests, and their postings, will need.
    pub fn foresee(
        &mut self,
        network: &trellis_ledger::Hash,
        memory: &mut Memory,
        out: &mut Outbox,
    ) {
        if self.new.jobs.len() + self.new.looks.len() == 0 {
            return;
        }
        let mut new = std::mem::take(&mut self.new);
        new.rows = memory.foresee(out, |books| {
            for Job { asked, .. } in &new.jobs {
                asked.request.foresee(network, &mut books.tables);
                asked.request.foresee_phones(&mut books.tables);
            }
        });
        self.unasked.push(new);
    }

    pub fn needs_exchange(&self) -> bool {
        !self.unasked.is_empty()
    }

    pub fn begin_exchange(&mut self) {
        self.asked.append(&mut self.unasked);
    }

    /// If an exchange fails, they go on waiting for the next.
    pub fn take_promise(&mut self, promise: Epoch) {
        (self.told).extend(self.asked.drain(..).map(|it| (promise, it)));
    }

    pub fn pass(&mut self, memory: &Memory) -> (Vec<Job>, Vec<Looking>) {
        let (mut jobs, mut looks) = (Vec::new(), Vec::new());
        self.told.retain_mut(|(ledger, arrivals)| {
            if *ledger > Epoch::of(memory.head()) {
                return true;
            }
            looks.append(&mut arrivals.looks);
            let waits = memory.is_fetching(arrivals.rows);
            if !waits {
                jobs.append(&mut arrivals.jobs);
            }
            waits
        });
        (jobs, looks)
    }

    pub fn sweep(&mut self, now_ms: u64, out: &mut Outbox) {
        let mut any_waits = |it: &mut Arrivals| {
            it.jobs.retain(|job| job.waits_on(now_ms, out));
            sweep_looks(&mut it.looks, now_ms, out);
            it.jobs.len() + it.looks.len() > 0
        };
        self.unasked.retain_mut(&mut any_waits);
        self.asked.retain_mut(&mut any_waits);
        self.told.retain_mut(|(_, it)| any_waits(it));
    }
}
