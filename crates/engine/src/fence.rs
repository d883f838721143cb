//! Requests that have just come wait here, for their rows and for books that are no older than any answer.
//!
//! Say one twin confirms a payment to Bea in ledger 10, and the other has only ledger 9. If Bea now asks the second for her
//! balance, the next exchange tells it of the promise of ledger 10, and her request waits for that ledger.

use trellis_books::Foresight;
use trellis_ledger::Hash;

use crate::fetches::Awaited;
use crate::interface::Unanswered;
use crate::limits::PHONE_AHEAD_MS;
use crate::looks::{Looking, end_looks};
use crate::memory::Memory;
use crate::outbox::Outbox;
use crate::queue::{Job, turn_away};

/// Those that came before one run.
#[derive(Default)]
pub struct Arrivals {
    pub jobs: Vec<Job>,
    pub looks: Vec<Looking>,
    rows: Awaited,
}

impl Arrivals {
    fn is_empty(&self) -> bool {
        self.jobs.is_empty() && self.looks.is_empty()
    }
}

#[derive(Default)]
pub struct Fence {
    pub new: Arrivals,
    /// No exchange has begun since they came.
    unasked: Vec<Arrivals>,
    /// The exchange that is under way will tell.
    asked: Vec<Arrivals>,
    /// Each with the ledger that it waits for.
    told: Vec<(u64, Arrivals)>,
    /// Books from before this ledger have gone back, and must answer nobody. `None` while no ledger will do.
    least: Option<u64>,
}

impl Fence {
    /// Has the rows fetched that the new requests, and their postings, will need.
    pub fn foresee(&mut self, network: &Hash, memory: &mut Memory) {
        if self.new.is_empty() {
            return;
        }
        let (mut new, step) = (std::mem::take(&mut self.new), memory.posted());
        new.rows = memory.foresee(PHONE_AHEAD_MS, |books| {
            let requests = new.jobs.iter().map(|it| &it.asked.request);
            Foresight::of_requests(requests.clone(), network).read(&mut books.tables);
            requests.for_each(|it| it.foresee_phones(&mut books.tables));
            // What these find counts only if the books pass the fence as they are.
            new.looks
                .iter_mut()
                .for_each(|it| _ = it.has_run(books, step));
        });
        self.unasked.push(new);
    }

    pub fn needs_exchange(&self) -> bool {
        !self.unasked.is_empty()
    }

    pub fn begin_exchange(&mut self) {
        self.asked.append(&mut self.unasked);
    }

    /// A floor falls only when the books are rebuilt on another chain.
    pub fn take_floor(&mut self, floor: Option<u64>, last_ledger: u64) {
        let Some(floor) = floor else {
            self.unasked.append(&mut self.asked);
            self.least = None;
            return;
        };
        (self.told.iter_mut()).for_each(|(ledger, _)| *ledger = floor.min(*ledger));
        (self.told).extend(self.asked.drain(..).map(|it| (floor, it)));
        self.least = Some(
            self.least
                .map_or(floor, |it| it.max(last_ledger).min(floor)),
        );
    }

    pub fn note_failure(&mut self) {
        self.unasked.append(&mut self.asked);
    }

    /// For books that start again, and may go back from that ledger.
    pub fn note_reached(&mut self, ledger: u64) {
        self.least = self.least.map(|it| it.max(ledger));
    }

    /// Whether those who have passed may be answered from these books.
    pub fn is_current(&self, memory: &Memory) -> bool {
        (self.least).is_some_and(|it| it <= memory.head().last.sequence)
    }

    pub fn pass(&mut self, memory: &Memory) -> (Vec<Job>, Vec<Looking>) {
        let (mut jobs, mut looks) = (Vec::new(), Vec::new());
        self.told.retain_mut(|(ledger, arrivals)| {
            if *ledger > memory.head().last.sequence {
                return true;
            }
            let has_rows = !memory.is_fetching(arrivals.rows);
            let ready = (arrivals.looks).extract_if(.., |it| has_rows || it.ran_at.is_some());
            looks.extend(ready);
            if has_rows {
                jobs.append(&mut arrivals.jobs);
            }
            !arrivals.is_empty()
        });
        (jobs, looks)
    }

    pub fn turn_away_jobs(&mut self, why: Unanswered, out: &mut Outbox) {
        self.thin(|it| turn_away(&mut it.jobs, why, out));
    }

    pub fn end_looks(&mut self, by_ms: u64, why: Unanswered, out: &mut Outbox) {
        self.thin(|it| end_looks(&mut it.looks, by_ms, why, out));
    }

    pub fn sweep(&mut self, out: &mut Outbox) {
        self.thin(|it| it.jobs.retain(|job| out.keeps(&*job.asker)));
    }

    fn thin(&mut self, mut take_from: impl FnMut(&mut Arrivals)) {
        let mut any_waits = |it: &mut Arrivals| {
            take_from(it);
            !it.is_empty()
        };
        self.unasked.retain_mut(&mut any_waits);
        self.asked.retain_mut(&mut any_waits);
        self.told.retain_mut(|(_, it)| any_waits(it));
    }
}
