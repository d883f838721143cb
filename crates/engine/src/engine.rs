//! The order in which the engine does things.

use trellis_books::rows::Head;
use trellis_books::{Asked, Decision, Id, Writer};
use trellis_ledger::Hash;

use crate::answers::{Answers, Ended, IfUnanswered};
use crate::blocks::Blocks;
use crate::exchanges::{Call, Exchanges, Reply};
use crate::fence::Fence;
use crate::fetches::{Awaited, Fetch, FetchId};
use crate::interface::{Asker, Look, Now, Output, Unanswered};
use crate::ledgers::{ReadLedger, Unposted};
use crate::limits::{BUSY_REQUESTS, CATCH_UP_MS, FEW_REQUESTS, Limits, STATEMENT_GAP_MS, SWEEP_MS};
use crate::looks::{Looking, Looks};
use crate::memory::Memory;
use crate::outbox::Outbox;
use crate::queue::Job;
use crate::trail::{Place, Step};
use crate::turns::Deciding;

pub struct Engine {
    memory: Memory,
    /// The next to be posted, with the fetch that it waits for.
    ledger: Option<(ReadLedger, Awaited)>,
    exchanges: Exchanges,
    fence: Fence,
    looks: Looks,
    deciding: Deciding,
    blocks: Blocks,
    answers: Answers,
    out: Outbox,
    is_writer: bool,
    is_ready: bool,
    wakes_network: bool,
    /// Memory has started again. Twins' appends that it has passed over would seem a rival's until the next exchange.
    owes_landing: bool,
    /// When a ledger was last posted, or else when the engine began to write.
    posted_ms: u64,
    swept_ms: u64,
    limits: Limits,
}

/// What a driver gives it. None of these does the work, so that all who come before one [`Engine::run`] share it.
impl Engine {
    /// `head` is that of the tables, and is step 0. It only reads and posts, until it [begins to write](Engine::begin_writing).
    pub fn new(head: Head, network: Hash, limits: Limits) -> Engine {
        Engine {
            memory: Memory::new(0, head, limits),
            ledger: None,
            exchanges: Exchanges::default(),
            fence: Fence::default(),
            looks: Looks::default(),
            deciding: Deciding::new(Writer::new(network, Vec::new(), 0), limits.group),
            blocks: Blocks::default(),
            answers: Answers::default(),
            out: Outbox::default(),
            is_writer: false,
            is_ready: true,
            wakes_network: false,
            owes_landing: false,
            posted_ms: 0,
            swept_ms: 0,
            limits,
        }
    }

    /// It takes on the appends and blocks that earlier processes have left.
    pub fn begin_writing(&mut self, now_ms: u64) {
        (self.is_writer, self.posted_ms) = (true, now_ms);
        self.exchanges.is_wanted = true;
    }

    /// For its seeds and the network's rules. It has none at first.
    pub fn writer(&mut self) -> &mut Writer {
        &mut self.deciding.writer
    }

    /// Decides again the requests that wait, since the [writer](Engine::writer) has learned something.
    pub fn wake_requests(&mut self, now_ms: u64) {
        self.deciding.queue.wake(&self.deciding.writer, now_ms);
    }

    /// Books that are not ready, as in a stall, decide only blocks. Other requests get their keys' answers, or are turned away.
    pub fn set_ready(&mut self, is_ready: bool) {
        self.is_ready = is_ready;
    }

    /// Decides the request again and again, until the posted books have its outcome. A block stays owed whatever that is.
    pub fn ask(&mut self, asked: Asked, asker: Box<dyn Asker>) {
        if let Some(block) = asked.block() {
            self.blocks.owe(block, &mut self.deciding.writer.blocks);
        }
        match self.out.admit(self.limits.requests) {
            true => self.fence.new.jobs.push(Job {
                asked,
                asker,
                due_ms: 0,
            }),
            false => self.out.end(asker, Err(Unanswered::Full)),
        }
    }

    /// For a key whose answer was pending. It is `Done` once that is no longer so.
    pub fn watch(&mut self, payment: Id, asker: Box<dyn Asker>) {
        match self.out.admit(self.limits.requests) {
            true => self.answers.new_watches.push((payment, asker)),
            false => self.out.end(asker, Err(Unanswered::Full)),
        }
    }

    pub fn look(&mut self, look: Box<dyn Look>, now_ms: u64) {
        let deadline_ms = now_ms + CATCH_UP_MS;
        match self.out.admit(self.limits.requests) {
            true => self.fence.new.looks.push(Looking {
                look,
                deadline_ms,
                ran_at: None,
            }),
            false => self.out.end_look(look, Err(Unanswered::Full)),
        }
    }

    /// It leads to one [`Output::Posted`] or [`Output::Unposted`]. One that still waits gives way to it.
    pub fn take_ledger(&mut self, ledger: ReadLedger) {
        self.drop_ledger(Unposted::Moved);
        let fits = ledger.after == Place::of(self.head());
        self.ledger = Some((ledger, None));
        if !fits {
            self.drop_ledger(Unposted::Moved);
        }
    }

    pub fn take_rows(&mut self, fetch: Fetch, now_ms: u64) {
        if let Some(saved) = self.memory.fetches.end(fetch.id) {
            if let Some(head) = self.memory.strange_head(&fetch, saved) {
                self.start_from(head.clone());
            }
            self.memory.absorb(fetch, now_ms);
        }
    }

    /// Those who must still have their rows ask again at once, so give this only after a pause.
    pub fn note_failed_fetch(&mut self, id: FetchId) {
        if self.memory.fetches.end(id).is_some() {
            self.fail();
        }
    }

    /// The tables had that `head` in a read which began after the step `saved` was saved.
    pub fn meet(&mut self, head: Head, saved: Step) {
        if self.memory.is_strange(&head, saved) {
            self.start_from(head);
        }
    }

    /// For the tables' `head`, as after a save that has failed.
    pub fn start_from(&mut self, head: Head) {
        self.fence.note_reached(self.head().last.sequence);
        self.memory.start_from(head, &mut self.out);
        self.drop_ledger(Unposted::Moved);
        self.answers.watch_anew();
        self.owes_landing = self.is_writer;
    }

    /// The tables have all postings up to that step.
    pub fn note_saved(&mut self, step: Step) {
        self.memory.note_saved(step, &mut self.out);
    }

    /// `None` if the exchange has failed.
    pub fn take_reply(&mut self, reply: Option<Reply>, now_ms: u64) {
        self.exchanges.end(reply.as_ref());
        let mut has_changed = false;
        match reply.as_ref().is_some_and(|it| it.is_committed) {
            true => (self.deciding.flights).launch(&self.memory, &mut self.out),
            false => has_changed = self.deciding.lose_turn(),
        }
        self.blocks.are_due |= has_changed && self.deciding.writer.owes_blocks();
        let Some(reply) = reply else {
            self.fence.note_failure();
            return self.fail();
        };
        (self.fence).take_floor(reply.floor, self.head().last.sequence);
        let Deciding {
            writer, flights, ..
        } = &mut self.deciding;
        self.blocks.take_shared(reply.blocks, &mut writer.blocks);
        flights.note_deleted();
        let mut has_adopted = false;
        for flight in reply.flights {
            has_adopted |= flights.adopt(flight, writer, self.memory.head().last.sequence, now_ms);
        }
        has_changed |= std::mem::take(&mut self.owes_landing);
        if has_changed || has_adopted {
            self.land(now_ms, has_changed);
            self.deciding.flights.send_adopted(&mut self.out);
        }
    }

    /// While nothing can be read or decided, only blocks and what is in flight go on waiting.
    fn fail(&mut self) {
        let (why, out) = (Unanswered::Failed, &mut self.out);
        self.fence.end_looks(u64::MAX, why, out);
        self.looks.end(u64::MAX, why, out);
        self.turn_away_jobs(why);
        self.drop_ledger(Unposted::Failed);
    }

    fn turn_away_jobs(&mut self, why: Unanswered) {
        self.fence.turn_away_jobs(why, &mut self.out);
        self.deciding.queue.turn_away(why, &mut self.out);
    }

    fn drop_ledger(&mut self, why: Unposted) {
        if self.ledger.take().is_some() {
            self.out.push(Output::Unposted(why));
        }
    }
}

/// What a driver may ask of it.
impl Engine {
    pub fn head(&self) -> &Head {
        self.memory.head()
    }

    /// The last step that the tables are known to have.
    pub fn saved(&self) -> Step {
        self.memory.saved()
    }

    /// Whether so many wait that statements are paced.
    pub fn is_busy(&self) -> bool {
        self.out.waiting() > FEW_REQUESTS
    }

    /// How long requests have been waiting for nothing but their turn, if there are many.
    pub fn backlog_ms(&self, now_ms: u64) -> u64 {
        let queue = &self.deciding.queue;
        let since_ms =
            (queue.due_since_ms()).filter(|_| queue.due() >= BUSY_REQUESTS && self.is_current());
        since_ms.map_or(0, |it| now_ms.saturating_sub(it))
    }

    /// When to run again, if nothing comes before.
    pub fn wake_ms(&self) -> Option<u64> {
        let is_behind = self.is_writer && !self.is_current();
        let times = [
            self.can_post().then_some(0),
            self.turn_ms().filter(|_| self.exchanges.may_take_turn()),
            self.exchange_ms(),
            self.memory.fetches.due_ms(self.gap_ms()),
            (self.out.waiting() > 0 || is_behind).then_some(self.swept_ms + SWEEP_MS),
        ];
        times.into_iter().flatten().min()
    }

    pub fn run(&mut self, now: Now) -> Vec<Output> {
        self.memory.begin_run(now.ms);
        (self.fence).foresee(&self.deciding.writer.network, &mut self.memory);
        self.post(now.ms);
        if self.is_current() {
            self.pass_the_fence(now.ms);
        }
        self.exchange(now);
        if self.is_current() {
            let again = self.answers.give(&mut self.memory, &mut self.out);
            self.deciding.queue.decide_again(again, now.ms);
        }
        if is_due(self.memory.fetches.due_ms(self.gap_ms()), now.ms) {
            let fetch = self.memory.begin_fetch();
            fetch
                .into_iter()
                .for_each(|it| self.out.push(Output::Fetch(it.into())));
        }
        if now.ms >= self.swept_ms + SWEEP_MS {
            self.sweep(now.ms);
        }
        self.out.take()
    }

    fn is_current(&self) -> bool {
        self.fence.is_current(&self.memory)
    }

    fn gap_ms(&self) -> u64 {
        if self.is_busy() { STATEMENT_GAP_MS } else { 0 }
    }
}

/// Posting.
impl Engine {
    fn can_post(&self) -> bool {
        self.ledger.as_ref().is_some_and(|(ledger, rows)| {
            !ledger.needs_more_than(self.exchanges.promised)
                && !self.memory.is_fetching(*rows)
                && self.memory.may_post()
        })
    }

    fn post(&mut self, now_ms: u64) {
        let can_post = self.can_post();
        let Some((ledger, _)) = self.ledger.take_if(|_| can_post) else {
            return;
        };
        let posting = match self.memory.post(ledger.extract()) {
            Err(fetch) => return self.ledger = Some((ledger, Some(fetch))),
            Ok(Err(stop)) => return self.out.push(Output::Unposted(Unposted::Stopped(stop))),
            Ok(Ok(posting)) => posting,
        };
        self.memory
            .phones
            .note_posting(posting.step, ledger.contacts);
        self.deciding.writer.note_freezes(&posting.posted.freezes);
        self.answers.note_posting(&posting.changes.answers);
        self.out.push(Output::Posted(posting.into()));
        self.posted_ms = now_ms;
        if !self.owes_landing {
            self.land(now_ms, true);
        }
    }

    /// `has_moved` says that requests which wait may now be decided otherwise, even if no append has ended.
    fn land(&mut self, now_ms: u64, has_moved: bool) {
        let Deciding {
            writer,
            flights,
            queue,
            ..
        } = &mut self.deciding;
        let landed = flights.land(&self.memory, writer, now_ms, &mut self.out);
        self.answers.ended.extend(landed.accepted);
        queue.decide_again(landed.given_up, now_ms);
        if has_moved || landed.has_any {
            queue.wake(writer, now_ms);
            self.blocks.are_due |= writer.owes_blocks();
        }
    }
}

/// Requests.
impl Engine {
    fn pass_the_fence(&mut self, now_ms: u64) {
        let (jobs, looks) = self.fence.pass(&self.memory);
        for mut job in jobs {
            job.asker.note_read();
            self.deciding.queue.push(job, now_ms);
        }
        self.looks.run(looks, &mut self.memory, &mut self.out);
        if !self.is_ready {
            let (decision, if_unanswered) = (Decision::Done, IfUnanswered::TurnAway);
            let due = self.deciding.queue.take_due_but_blocks().into_iter();
            (self.answers.ended).extend(due.map(|job| Ended {
                job,
                decision,
                if_unanswered,
            }));
        }
    }

    fn sweep(&mut self, now_ms: u64) {
        let (is_current, out) = (self.is_current(), &mut self.out);
        self.fence.end_looks(now_ms, Unanswered::Behind, out);
        self.fence.sweep(out);
        self.deciding.queue.sweep(out);
        self.deciding.flights.sweep(out);
        self.answers.sweep(out);
        self.swept_ms = now_ms;
        if !is_current {
            self.looks.end(now_ms, Unanswered::Behind, out);
        }
        // After a start nothing is answered until a ledger has closed, which on a resting network would take seconds.
        let stands_behind = self.is_writer && !is_current && now_ms >= self.posted_ms + SWEEP_MS;
        self.wakes_network = stands_behind && self.is_ready;
        if stands_behind && !self.is_ready {
            self.turn_away_jobs(Unanswered::Unready);
        }
        // If its nodes give it no ledgers, a twin may have saved the one that a request waits for.
        let is_starved = self.out.waiting() > 0 && now_ms >= self.posted_ms + SWEEP_MS;
        self.exchanges.is_wanted |= self.is_writer && (!is_current || is_starved);
    }
}

/// Exchanges.
impl Engine {
    fn turn_ms(&self) -> Option<u64> {
        match self.is_current() {
            _ if self.owes_landing => None,
            true => self.deciding.due_ms(&self.memory, self.blocks.are_due),
            false => self.wakes_network.then_some(0),
        }
    }

    fn to_promise(&self) -> Option<&ReadLedger> {
        let ledger = self.ledger.as_ref().map(|(ledger, _)| ledger);
        ledger.filter(|it| it.needs_more_than(self.exchanges.promised))
    }

    /// For one without a turn.
    fn exchange_ms(&self) -> Option<u64> {
        if self.to_promise().is_some() {
            return self.exchanges.is_idle().then_some(0);
        }
        let is_needed = self.fence.needs_exchange()
            || self.exchanges.is_wanted
            || self.owes_landing
            || self.blocks.needs_exchange(&self.deciding.writer.blocks)
            || self.out.waiting() > 0 && !self.is_current();
        let waits_for_turn = (self.turn_ms()).filter(|_| !self.exchanges.may_take_turn());
        let tidying = self.deciding.flights.tidying_ms(self.memory.saved_ledger());
        let wanted_ms = [is_needed.then_some(0), waits_for_turn, tidying]
            .into_iter()
            .flatten()
            .min()?;
        let gap_ms = if self.is_current() && waits_for_turn.is_none() {
            self.gap_ms()
        } else {
            STATEMENT_GAP_MS
        };
        Some(wanted_ms.max(self.exchanges.next_ms(gap_ms)?))
    }

    fn exchange(&mut self, now: Now) {
        if is_due(self.turn_ms(), now.ms) && self.exchanges.may_take_turn() {
            self.take_turn(now);
        }
        let flights = self.deciding.flights.turn();
        if !self.exchanges.is_idle() || flights.is_empty() && !is_due(self.exchange_ms(), now.ms) {
            return;
        }
        let mut call = Call {
            is_writer: self.is_writer,
            // A restore may bring back deleted ones without changing the last turn. Asking for all is free while there are none.
            last_turn: (self.exchanges.last_turn).filter(|_| !self.deciding.flights.is_empty()),
            wants_turn: !flights.is_empty()
                || !self.exchanges.may_take_turn() && is_due(self.turn_ms(), now.ms),
            flights,
            promise: self.to_promise().map(|it| it.promise),
            ended_flights: self
                .deciding
                .flights
                .begin_deleting(self.memory.saved_ledger()),
            ..Call::default()
        };
        self.blocks.send(&self.deciding.writer.blocks, &mut call);
        self.fence.begin_exchange();
        self.exchanges.begin(&call, now.ms);
        self.out.push(Output::Exchange(call.into()));
    }

    fn take_turn(&mut self, now: Now) {
        if self.is_current() {
            let (memory, ended) = (&mut self.memory, &mut self.answers.ended);
            self.blocks.are_due &= !self.deciding.decide(now, memory, ended, &mut self.out);
        } else if let Some(flight) = self.deciding.writer.wake_network(self.memory.head()) {
            self.deciding.flights.add_own(flight, None, Vec::new());
        }
        self.wakes_network = false;
    }
}

fn is_due(time_ms: Option<u64>, now_ms: u64) -> bool {
    time_ms.is_some_and(|it| it <= now_ms)
}
