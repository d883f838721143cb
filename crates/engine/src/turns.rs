//! A turn: deciding the requests that are due.

use trellis_books::{Asked, Decision, Writer};

use crate::answers::{Ended, IfUnanswered};
use crate::fetches::Awaited;
use crate::flights::Flights;
use crate::interface::Now;
use crate::limits::{BUSY_GAP_MS, BUSY_REQUESTS, GROUPS_IN_A_TURN, QUIET_GAP_MS};
use crate::memory::Memory;
use crate::outbox::Outbox;
use crate::queue::{Job, Queue};

/// All that it takes to turn requests into appends.
pub struct Deciding {
    pub writer: Writer,
    pub queue: Queue,
    pub flights: Flights,
    group: usize,
    rows: Awaited,
    /// When the last turn began, unless it lost or left some requests to the next.
    last_ms: Option<u64>,
}

impl Deciding {
    pub fn new(writer: Writer, group: usize) -> Deciding {
        Deciding {
            writer,
            queue: Queue::default(),
            flights: Flights::default(),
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
            _ if !memory.may_decide() => return None,
            _ if !self.flights.has_own() => 0,
            due if due >= self.group => 0,
            due if due >= BUSY_REQUESTS || self.queue.has_urgent() => BUSY_GAP_MS,
            _ => QUIET_GAP_MS,
        };
        Some(self.last_ms.map_or(0, |it| it + gap))
    }

    /// Returns whether the writer had the rows for at least one group. Decisions that record nothing go to `ended`.
    pub fn decide(
        &mut self,
        now: Now,
        memory: &mut Memory,
        ended: &mut Vec<Ended>,
        out: &mut Outbox,
    ) -> bool {
        (self.writer.clock_ms, self.writer.entropy) = (now.clock_ms, now.entropy);
        for count in 0..GROUPS_IN_A_TURN {
            let group = match memory.may_decide() {
                true => self.queue.take_group(self.group, out),
                false => self.queue.take_blocks(),
            };
            if !self.decide_group(group, memory, ended) {
                return count > 0;
            } else if self.queue.due() == 0 || !memory.may_decide() {
                break;
            }
        }
        if !self.flights.turn().is_empty() {
            self.last_ms = (self.queue.due() == 0).then_some(now.ms);
        }
        true
    }

    fn decide_group(
        &mut self,
        group: Vec<Job>,
        memory: &mut Memory,
        ended: &mut Vec<Ended>,
    ) -> bool {
        let parts = group
            .into_iter()
            .map(|it| (it.asked, (it.asker, it.due_ms)));
        let (requests, rest): (Vec<Asked>, Vec<_>) = parts.unzip();
        self.rows = memory.foresee(0, |books| {
            (requests.iter()).for_each(|it| it.request.foresee_phones(&mut books.tables));
        });
        let written = match self.rows {
            Some(fetch) => Err(fetch),
            None => memory.attempt(|books| self.writer.decide(books, &requests)),
        };
        self.rows = written.as_ref().err().copied();
        let jobs = (requests.into_iter().zip(rest)).map(|(asked, (asker, due_ms))| Job {
            asked,
            asker,
            due_ms,
        });
        let Ok(written) = written else {
            self.queue.put_back(jobs.collect());
            return false;
        };
        let recorded = self.sort(jobs.zip(written.decisions), written.fitted, ended);
        if let Some(flight) = written.flight {
            self.flights.add_own(flight, written.bindings, recorded);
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
        for (place, (job, decision)) in decided.enumerate() {
            match decision {
                Decision::Recorded => recorded.push(job),
                Decision::Wait if place < fitted => self.queue.parked.push(job),
                Decision::Wait => left_over.push(job),
                Decision::Behind => self.queue.behind.push(job),
                decision => ended.push(Ended {
                    job,
                    decision,
                    if_unanswered: IfUnanswered::GiveDecision,
                }),
            }
        }
        self.queue.put_back(left_over);
        recorded
    }

    /// Its requests are decided again, without waiting for the pace. Returns whether there was a turn.
    pub fn lose_turn(&mut self) -> bool {
        let had_turn = !self.flights.turn().is_empty();
        let jobs = self.flights.abandon(&mut self.writer);
        self.queue.put_back(jobs);
        self.last_ms.take_if(|_| had_turn);
        had_turn
    }
}
