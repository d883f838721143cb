//! The order in which the engine does things.

use std::sync::Arc;

use trellis_books::rows::Head;
use trellis_books::{Asked, Authority, Grounds, Id, Request, Stop, Writer};
use trellis_pages::{Epoch, Incarnation, Item, Process, Reply, Summary, Turn};

use crate::answers::Answers;
use crate::blocks::Blocks;
use crate::exchanges::Exchanges;
use crate::fence::Fence;
use crate::flights::Flights;
use crate::followups::Followups;
use crate::freshness::Freshness;
use crate::interface::{Ask, Fetch, Look, Now, Outcome, Output, Posting, Step, Ticket};
use crate::ledgers::{Ledgers, ReadLedger};
use crate::limits::{LEDGERS_IN_A_RUN, Limits, SWEEP_MS};
use crate::looks::{Looking, Looks};
use crate::memory::Memory;
use crate::outbox::{Asker, Outbox};
use crate::queue::{Errand, Job};
use crate::turns::{Deciding, Keeps};

pub struct Engine {
    memory: Memory,
    ledgers: Ledgers,
    followups: Followups,
    exchanges: Exchanges,
    freshness: Freshness,
    fence: Fence,
    looks: Looks,
    deciding: Deciding,
    keeps: Keeps,
    blocks: Blocks,
    answers: Answers,
    out: Outbox,
    swept_ms: u64,
    limits: Limits,
}

/// What a driver gives it. None of these does the work, so that all who come before one [`Engine::run`] share it.
impl Engine {
    /// `head` is the store's, and `process` is that of the private log.
    pub fn new(head: Head, writer: Writer, process: Process, limits: Limits) -> Engine {
        Engine {
            memory: Memory::new(head, limits),
            ledgers: Ledgers::default(),
            followups: Followups::default(),
            exchanges: Exchanges::default(),
            freshness: Freshness::default(),
            fence: Fence::default(),
            looks: Looks::default(),
            deciding: Deciding::new(writer, Flights::new(process), limits.group),
            keeps: Keeps::default(),
            blocks: Blocks::default(),
            answers: Answers::default(),
            out: Outbox::default(),
            swept_ms: 0,
            limits,
        }
    }

    /// Decides the request again and again, until the posted books have its outcome. A block stays owed whatever that is.
    pub fn ask(&mut self, ask: Ask) {
        let Ask {
            ticket,
            asked,
            items,
            deadline_ms,
        } = ask;
        if let Some(block) = asked.block() {
            (self.blocks).owe(ticket, block, &mut self.deciding.writer.blocks);
        }
        let Some(asker) = self.admit(ticket, deadline_ms) else {
            return;
        };
        let asker = Some(asker);
        let job = Job {
            asked,
            errand: Errand { asker, items },
        };
        match job.asked.request {
            // Books that have no base yet can have no witness, and have answered nobody.
            Request::Base(_) => self.deciding.queue.push(job),
            _ => self.fence.new.jobs.push(job),
        }
    }

    /// For items that go with no record.
    pub fn keep(&mut self, ticket: Ticket, items: Arc<[Item]>, deadline_ms: u64) {
        if let Some(asker) = self.admit(ticket, deadline_ms) {
            self.keeps.add(asker, items);
        }
    }

    /// For a key whose answer was pending. It is `Done` once that is no longer so.
    pub fn watch(&mut self, ticket: Ticket, payment: Id, deadline_ms: u64) {
        if let Some(asker) = self.admit(ticket, deadline_ms) {
            self.answers.new_watches.push((payment, asker));
        }
    }

    pub fn look(&mut self, look: Box<dyn Look>, deadline_ms: u64) {
        match self.out.admit(self.limits.requests) {
            true => self.fence.new.looks.push(Looking { look, deadline_ms }),
            false => self.out.end_look(look, false),
        }
    }

    fn admit(&mut self, ticket: Ticket, deadline_ms: u64) -> Option<Asker> {
        if !self.out.admit(self.limits.requests) {
            self.out.end(ticket, Outcome::TurnedAway);
            return None;
        }
        Some(Asker::new(ticket, deadline_ms))
    }

    /// For new seeds, rules of the network, or outputs that are not credited yet.
    pub fn brief(&mut self, change: impl FnOnce(&mut Writer)) {
        change(&mut self.deciding.writer);
        self.deciding.queue.wake(&self.deciding.writer);
    }

    /// It is dropped unless it is the [wanted](Engine::wanted_ledger) one.
    pub fn take_ledger(&mut self, ledger: ReadLedger) {
        self.ledgers.add(ledger, self.memory.head());
    }

    pub fn take_rows(&mut self, fetch: Fetch) {
        self.memory.take_rows(fetch);
    }

    pub fn note_saved(&mut self, step: Step) {
        self.memory.note_saved(step);
    }

    /// `None` if the exchange has failed.
    pub fn take_reply(&mut self, reply: Option<Reply>, now_ms: u64) {
        let is_committed = reply.as_ref().is_some_and(|it| it.is_committed);
        if self.exchanges.end() {
            self.end_turn(is_committed, now_ms);
        }
        if self.followups.note_exchange(reply.is_some(), is_committed) {
            self.out.push(Output::MaySave(self.followups.followed()));
        }
        let Some(reply) = reply else {
            return;
        };
        if self.exchanges.take(&reply) {
            self.freshness.doubt();
        }
        self.fence.take_promise(self.exchanges.promised);
        (self.memory).take_claims(reply.news.claims, !reply.news.omits_claims);
        self.note_lacking_contacts();
        let Deciding {
            writer, flights, ..
        } = &mut self.deciding;
        self.blocks.take_shared(reply.blocks, &mut writer.blocks);
        flights.note_deleted();
        let mut has_adopted = false;
        for (author, flight) in reply.news.flights {
            has_adopted |= flights.adopt(author, flight, writer, now_ms);
        }
        if has_adopted {
            self.land(now_ms, false);
        }
        (self.deciding.flights).take_over(&reply.twins, now_ms, &mut self.out);
        let followed = self.followups.followed();
        (self.answers).note_exchange(followed, reply.version, &reply.twins, &mut self.out);
    }
}

/// What a driver may ask of it.
impl Engine {
    pub fn head(&self) -> &Head {
        self.memory.head()
    }

    /// `None` while it has enough to post.
    pub fn wanted_ledger(&self) -> Option<u64> {
        (self.ledgers.len() < self.limits.ledgers).then(|| self.ledgers.wanted(self.head()))
    }

    /// Whether requests can pass their fences.
    pub fn is_fresh(&self) -> bool {
        self.freshness.is_fresh()
    }

    /// SQL's tables may be filled only in this one. A later one may lack the page with an erasure, and a folder that is loaded
    /// from those tables would never post that erasure.
    pub fn incarnation(&self) -> Option<Incarnation> {
        self.exchanges.incarnation
    }

    /// As of the last exchange.
    pub fn folder(&self) -> &Summary {
        &self.exchanges.folder
    }

    /// When to run again, if nothing comes before.
    pub fn wake_ms(&self) -> Option<u64> {
        let turn = self.turn_ms().filter(|_| self.exchanges.may_take_turn());
        let times = [
            self.can_post().then_some(0),
            turn,
            self.exchanges.next_ms(self.needs_exchange()),
            (self.out.waiting() > 0).then_some(self.swept_ms + SWEEP_MS),
        ];
        times.into_iter().flatten().min()
    }

    pub fn run(&mut self, now: Now) -> Vec<Output> {
        let network = self.deciding.writer.network;
        (self.fence).foresee(&network, &mut self.memory, &mut self.out);
        for _ in 0..LEDGERS_IN_A_RUN {
            if self.can_post() {
                self.post(now.ms);
            }
        }
        self.ask_for_a_witness(now);
        self.pass_the_fence();
        self.exchange(now);
        self.answer();
        // That may have been the answer which shows that the books are fresh.
        self.pass_the_fence();
        if now.ms >= self.swept_ms + SWEEP_MS {
            self.sweep(now.ms);
        }
        self.out.take()
    }
}

/// Posting.
impl Engine {
    fn can_post(&self) -> bool {
        self.exchanges.knows_the_promise()
            && self.ledgers.next(self.exchanges.promised).is_some()
            && self.memory.has_room()
            && !self.memory.is_fetching(self.ledgers.rows)
    }

    fn post(&mut self, now_ms: u64) {
        let Some(ledger) = self.ledgers.next(self.exchanges.promised) else {
            return;
        };
        let posted = match ledger.replaces(self.exchanges.promised) {
            true => Ok(Err(Stop::OtherChain(self.exchanges.promised.ledger))),
            false => self.memory.post(ledger.extract(), &mut self.out),
        };
        match posted {
            Err(fetch) => return self.ledgers.rows = Some(fetch),
            Ok(Ok(posting)) => self.note_posting(posting, now_ms),
            Ok(Err(stop)) => {
                self.freshness.doubt();
                self.out.push(Output::Stopped(stop));
            }
        }
        self.ledgers.go_on_from(self.memory.head());
    }

    fn note_posting(&mut self, posting: Posting, now_ms: u64) {
        self.followups.note_posting(&posting, &self.memory.phones);
        self.note_lacking_contacts();
        (self.answers).note_posting(&posting.changes.answers, &mut self.out);
        self.deciding.writer.note_freezes(&posting.posted.freezes);
        self.out.push(Output::Posted(posting.into()));
        self.land(now_ms, true);
        self.answer();
    }

    fn note_lacking_contacts(&mut self) {
        let is_known = self.exchanges.folder.lacked_contacts > 0;
        (self.memory).note_lacking_contacts(is_known || self.followups.has_unseen_contact());
    }

    /// `has_moved` says that requests which wait may now be decided otherwise, even if no append has ended.
    fn land(&mut self, now_ms: u64, has_moved: bool) {
        let Deciding {
            writer,
            flights,
            queue,
            ..
        } = &mut self.deciding;
        let landed = flights.land(self.memory.head(), writer, now_ms, &mut self.out);
        self.answers.ended.extend(landed.accepted);
        queue.put_back(landed.given_up);
        if has_moved || landed.has_any {
            queue.wake(writer);
            self.blocks.are_due |= writer.owes_blocks();
        }
    }
}

/// Requests.
impl Engine {
    /// Not before it has caught up, since an append from old books has no chance.
    fn ask_for_a_witness(&mut self, now: Now) {
        let is_level = self.ledgers.len() == 0 && Epoch::of(self.head()) >= self.exchanges.promised;
        if is_level && self.freshness.ask(now.stamp) {
            let asked = Asked {
                request: Request::CatchUp,
                grounds: Grounds::new(Authority::Gateway, now.stamp),
            };
            let errand = Errand {
                asker: None,
                items: None,
            };
            self.deciding.queue.push(Job { asked, errand });
        }
    }

    fn pass_the_fence(&mut self) {
        if self.freshness.is_fresh() {
            let (jobs, looks) = self.fence.pass(&self.memory);
            jobs.into_iter().for_each(|it| self.deciding.queue.push(it));
            self.looks.extend(looks);
        }
        self.looks.run(&mut self.memory, &mut self.out);
    }

    fn answer(&mut self) {
        let own = (self.answers.ended).extract_if(.., |it| it.job.errand.asker.is_none());
        own.for_each(|it| self.freshness.note_witness(it.job.asked.grounds.came));
        let again = self.answers.give(&mut self.memory, &mut self.out);
        self.deciding.queue.put_back(again);
    }

    fn sweep(&mut self, now_ms: u64) {
        let out = &mut self.out;
        self.fence.sweep(now_ms, out);
        self.looks.sweep(now_ms, out);
        self.deciding.queue.sweep(now_ms, out);
        self.deciding.flights.sweep(now_ms, out);
        self.keeps.sweep(now_ms, out);
        self.answers.sweep(now_ms, out);
        self.swept_ms = now_ms;
    }
}

/// Exchanges.
impl Engine {
    fn owes_a_page(&self) -> bool {
        self.keeps.needs_turn()
            || self.followups.needs_turn()
            || self.blocks.needs_turn(&self.deciding.writer.blocks)
    }

    fn turn_ms(&self) -> Option<u64> {
        let deciding = self.deciding.due_ms(&self.memory, self.blocks.are_due);
        self.owes_a_page().then_some(0).or(deciding)
    }

    fn to_promise(&self) -> Epoch {
        match self.exchanges.knows_the_promise() {
            true => self.ledgers.to_promise(self.exchanges.promised),
            false => Epoch::default(),
        }
    }

    fn needs_exchange(&self) -> bool {
        self.fence.needs_exchange()
            || self.followups.needs_exchange()
            || self.to_promise() > self.exchanges.promised
            || !self.exchanges.may_take_turn() && self.turn_ms().is_some()
    }

    fn exchange(&mut self, now: Now) {
        let is_due = |time: Option<u64>| time.is_some_and(|it| it <= now.ms);
        let wants_turn = is_due(self.turn_ms());
        let turn = (wants_turn && self.exchanges.may_take_turn()).then(|| self.take_turn(now));
        let turn = turn.flatten();
        if turn.is_none() && !is_due(self.exchanges.next_ms(self.needs_exchange())) {
            return;
        }
        let mut request = trellis_pages::Request {
            wants_turn: is_due(self.turn_ms()),
            promise: self.to_promise(),
            ended_flights: self.deciding.flights.old(now.ms),
            turn,
            ..Default::default()
        };
        self.followups.send(&mut request);
        self.fence.begin_exchange();
        self.exchanges.begin(now.ms, request.turn.is_some());
        self.out.push(Output::Exchange(request.into()));
    }

    /// `None` if it has nothing to write after all.
    fn take_turn(&mut self, now: Now) -> Option<Turn> {
        let mut turn = Turn::after(
            &self.exchanges.folder.tips,
            Epoch::of(self.head()),
            now.entropy,
        );
        let due_ms = self.deciding.due_ms(&self.memory, self.blocks.are_due);
        if due_ms.is_some_and(|it| it <= now.ms) {
            let (memory, ended) = (&mut self.memory, &mut self.answers.ended);
            self.blocks.are_due &=
                !(self.deciding).decide(now, &mut turn, memory, ended, &mut self.out);
        }
        if turn.flights.is_empty() && !self.owes_a_page() {
            return None;
        }
        self.keeps.write(&mut turn);
        self.blocks.write(&self.deciding.writer.blocks, &mut turn);
        Some(turn)
    }

    fn end_turn(&mut self, is_committed: bool, now_ms: u64) {
        self.keeps.end_turn(is_committed, &mut self.out);
        if is_committed {
            self.blocks.note_commit(&mut self.out);
            (self.deciding.flights).launch(self.memory.head(), &mut self.out);
        } else {
            self.deciding.lose_turn();
            self.land(now_ms, true);
        }
    }
}
