//! A turn: deciding the requests that are due, and gathering what their page must hold.

use std::sync::Arc;

use trellis_books::{Asked, Decision, Writer};
use trellis_pages::{Item, Turn};

use crate::answers::Ended;
use crate::flights::Flights;
use crate::interface::{Now, Outcome};
use crate::limits::{BUSY_GAP_MS, BUSY_REQUESTS, GROUPS_IN_A_TURN, QUIET_GAP_MS};
use crate::memory::{Awaited, Memory};
use crate::outbox::{Asker, Outbox};
use crate::queue::{Errand, Job, Queue};

/// All that it takes to turn requests into appends.
pub struct Deciding {
    pub writer: Writer,
    pub queue: Queue,
    pub flights: Flights,
    group: usize,
    rows: Awaited,
    /// When the last turn that has appends began, unless it lost.
    last_ms: Option<u64>,
}

impl Deciding {
    pub fn new(writer: Writer, flights: Flights, group: usize) -> Deciding {
        Deciding {
            writer,
            queue: Queue::default(),
            flights,
            group,
            rows: None,
            last_ms: None,
        }
    }

    /// When the next requests are to be decided. Blocks wait for nothing.
    pub fn due_ms(&self, memory: &Memory, blocks_are_due: bool) -> Option<u64> {
        let gap = match self.queue.due() {
            _ if memory.is_fetching(self.rows) => return None,
            _ if blocks_are_due => 0,
            0 => return None,
            _ if !self.flights.has_own() => 0,
            due if due >= self.group => 0,
            due if due >= BUSY_REQUESTS => BUSY_GAP_MS,
            _ => QUIET_GAP_MS,
        };
        Some(self.last_ms.map_or(0, |it| it + gap))
    }

    /// Returns whether the writer had the rows for at least one group. Decisions that record nothing go to `ended`.
    pub fn decide(
        &mut self,
        now: Now,
        turn: &mut Turn,
        memory: &mut Memory,
        ended: &mut Vec<Ended>,
        out: &mut Outbox,
    ) -> bool {
        self.writer.anchor(turn.name());
        (self.writer.clock_ms, self.writer.entropy) = (now.clock_ms, now.public_entropy());
        for count in 0..GROUPS_IN_A_TURN {
            let group = self.queue.take_group(self.group).into_iter();
            let (requests, errands): (Vec<Asked>, Vec<Errand>) =
                group.map(|it| (it.asked, it.errand)).unzip();
            self.rows = memory.foresee(out, |books| {
                (requests.iter()).for_each(|it| it.request.foresee_phones(&mut books.tables));
            });
            let written = match self.rows {
                Some(fetch) => Err(fetch),
                None => memory.attempt(out, |books| self.writer.decide(books, &requests)),
            };
            self.rows = written.as_ref().err().copied();
            let jobs =
                (requests.into_iter().zip(errands)).map(|(asked, errand)| Job { asked, errand });
            let Ok(written) = written else {
                self.queue.put_back(jobs.collect());
                return count > 0;
            };
            let recorded = self.sort(jobs.zip(written.decisions), written.fitted, ended);
            if let Some(flight) = written.flight {
                (turn.items).extend(recorded.iter().filter_map(|it| it.errand.items.clone()));
                turn.flights.push(flight.clone());
                self.flights.add_own(flight, recorded, now.ms);
                self.last_ms = Some(now.ms);
            }
            if self.queue.due() == 0 {
                break;
            }
        }
        true
    }

    /// Returns the recorded ones.
    fn sort(
        &mut self,
        decided: impl Iterator<Item = (Job, Decision)>,
        fitted: usize,
        ended: &mut Vec<Ended>,
    ) -> Vec<Job> {
        let (mut recorded, mut left_over) = (Vec::new(), Vec::new());
        for (place, (mut job, decision)) in decided.enumerate() {
            match decision {
                Decision::Recorded => {
                    job.errand
                        .asker
                        .iter_mut()
                        .for_each(|it| it.has_left = true);
                    recorded.push(job);
                }
                Decision::Wait if place < fitted => self.queue.parked.push(job),
                Decision::Wait => left_over.push(job),
                Decision::Behind => self.queue.behind.push(job),
                decision => ended.push(Ended {
                    job,
                    decision,
                    may_be_void: false,
                }),
            }
        }
        self.queue.put_back(left_over);
        recorded
    }

    /// Its requests are decided again, without waiting for the pace.
    pub fn lose_turn(&mut self) {
        let jobs = self.flights.abandon(&mut self.writer);
        self.queue.put_back(jobs);
        self.last_ms = None;
    }
}

/// Items that go with no record, such as the audit entry of a read.
#[derive(Default)]
pub struct Keeps {
    waiting: Vec<(Asker, Arc<[Item]>)>,
    in_turn: Vec<(Asker, Arc<[Item]>)>,
}

impl Keeps {
    pub fn add(&mut self, asker: Asker, items: Arc<[Item]>) {
        self.waiting.push((asker, items));
    }

    pub fn needs_turn(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn write(&mut self, turn: &mut Turn) {
        self.in_turn = std::mem::take(&mut self.waiting);
        for (asker, items) in &mut self.in_turn {
            asker.has_left = true;
            turn.items.push(items.clone());
        }
    }

    pub fn end_turn(&mut self, is_committed: bool, out: &mut Outbox) {
        match is_committed {
            true => (self.in_turn.drain(..)).for_each(|(it, _)| out.end(it.ticket, Outcome::Kept)),
            false => self.waiting.append(&mut self.in_turn),
        }
    }

    pub fn sweep(&mut self, now_ms: u64, out: &mut Outbox) {
        self.waiting.retain(|(it, _)| it.waits_on(now_ms, out));
        self.in_turn.retain(|(it, _)| it.waits_on(now_ms, out));
    }
}
