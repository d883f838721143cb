//! One process of a gateway: the engine, and all that carries out its outputs as the gateway's working set does.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use trellis_books::rows::Head;
use trellis_books::{Stamp, Stop};
use trellis_engine::*;
use trellis_ledger::{Hash, Payment};

use crate::chain::Chain;
use crate::clock::{Clock, Tasks};
use crate::database::{Server, SimDatabase, Tables};
use crate::network::*;
use crate::oracles;

const RESEND_MS: u64 = 1_000;
const PAUSE_AFTER_FAILURE_MS: u64 = 100;
/// Books whose last ledger is older are not ready.
pub const OVERDUE_MS: u64 = 6_000;
/// An engine that asks to be run more often within a millisecond would keep its thread busy for nothing.
const MOST_RUNS_AT_ONCE: usize = 100;

/// What a process finds on its machine, and beyond.
#[derive(Clone)]
pub struct Machine {
    pub clock: Clock,
    pub chain: Rc<RefCell<Chain>>,
    pub database: SimDatabase,
    /// The last ledger that concerns the firm from which anyone has been answered.
    pub answered: Rc<Cell<u64>>,
    pub holds: Rc<Holds>,
    /// How long after their close it gets ledgers.
    pub lag_ms: u64,
    /// How much longer its exchanges take to reach the database.
    pub distance_ms: Rc<Cell<u64>>,
    pub limits: Limits,
}

/// Until when each thing is held up.
#[derive(Default)]
pub struct Holds {
    /// Its nodes give it no ledger, and take no append.
    pub nodes: Cell<u64>,
    /// No fetch reads.
    pub fetches: Cell<u64>,
    /// None that has read phone numbers returns.
    pub numbers: Cell<u64>,
    pub saves: Cell<u64>,
}

type Delivery = Box<dyn FnOnce(&mut Driver)>;

pub struct Driver {
    pub engine: Engine,
    /// Each asker and each look holds it.
    pub waiting: Arc<()>,
    pub has_news: bool,
    pub counts: BTreeMap<&'static str, u64>,
    pub stop: Option<Stop>,
    pub unsaved: VecDeque<Rc<Posting>>,
    machine: Machine,
    me: u64,
    stamps: u64,
    /// What tasks have for it.
    inbox: Rc<RefCell<Vec<Delivery>>>,
    tasks: Tasks,
    sending: BTreeMap<Hash, (u64, Payment)>,
    /// `None` while one is under way.
    next_ledger_ms: Option<u64>,
    next_save_ms: Option<u64>,
    saved: (Step, Head),
    freshness: Freshness,
}

/// What the gateway's own `Freshness` does.
#[derive(Default)]
struct Freshness {
    /// The first ledger that closed since the start. It must have been seen saved.
    first: u64,
    saved: Epoch,
    promised: u64,
    /// What stands for the database's incarnation, and the number of its last turn, as the last exchange found them.
    seen: Option<(Option<u64>, u64)>,
}

impl Freshness {
    fn note_saved(&mut self, head: &Head) {
        let (close_time_ms, ledger) = (head.close_time_ms, head.last.sequence);
        self.saved = self.saved.max(Epoch {
            close_time_ms,
            ledger,
        });
        self.promised = self.promised.max(ledger);
    }

    /// `next` is the ledger that the network will close next.
    fn note_database(&mut self, incarnation: Option<u64>, turns: u64, next: u64) {
        let before = self.seen.replace((incarnation, turns));
        if before.is_some_and(|it| it.0 != incarnation || it.1 > turns) {
            self.first = next;
        }
    }

    fn floor(&mut self, call: &Call, reply: &Reply, saved: &Head) -> Option<u64> {
        self.promised = self.promised.max(call.promise.map_or(0, |it| it.ledger));
        if self.saved.ledger < self.first {
            return None;
        }
        self.promised = self.promised.max(saved.last.sequence);
        if reply.promise.close_time_ms >= self.saved.close_time_ms {
            self.promised = self.promised.max(reply.promise.ledger);
        }
        Some(self.promised)
    }
}

impl Driver {
    pub async fn start(machine: Machine) -> Driver {
        let head = loop {
            match machine.database.read().await {
                Some(tables) => break tables.books.head,
                None => machine.clock.sleep(0..PAUSE_AFTER_FAILURE_MS).await,
            }
        };
        let chain = machine.chain.borrow();
        let mut engine = Engine::new(head.clone(), chain.net.hash, machine.limits);
        let writer = engine.writer();
        (writer.keys, writer.lifetime_ms) = (chain.truth.writer.keys.clone(), LIFETIME_MS);
        writer.freezable = vec![KES];
        engine.begin_writing(machine.clock.ms());
        Driver {
            engine,
            waiting: Arc::default(),
            has_news: true,
            counts: BTreeMap::new(),
            stop: None,
            unsaved: VecDeque::new(),
            machine: machine.clone(),
            me: machine.clock.draw(0..u64::MAX),
            stamps: 0,
            inbox: Rc::default(),
            tasks: Tasks::default(),
            sending: BTreeMap::new(),
            next_ledger_ms: Some(0),
            next_save_ms: Some(0),
            saved: (0, head),
            freshness: Freshness {
                first: chain.closed.len() as u64 + 1,
                ..Freshness::default()
            },
        }
    }

    pub fn stamp(&mut self) -> Stamp {
        self.stamps += 1;
        Stamp(self.stamps)
    }

    pub fn count(&self, what: &str) -> u64 {
        self.counts.get(what).copied().unwrap_or(0)
    }

    fn note(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    /// The engine runs only when something has come, or it has asked to be woken.
    pub fn tick(&mut self) {
        let (clock, ms) = (self.machine.clock.clone(), self.machine.clock.ms());
        self.tasks.poll();
        for give in self.inbox.take() {
            give(self);
            self.has_news = true;
        }
        self.follow(ms);
        self.save(ms);
        let mut runs = 0;
        while std::mem::take(&mut self.has_news) || self.engine.wake_ms().is_some_and(|it| it <= ms)
        {
            runs += 1;
            assert!(runs < MOST_RUNS_AT_ONCE, "the engine spins");
            self.engine.set_ready(self.is_recent(ms));
            let (clock_ms, entropy) = (0, clock.hash());
            let outputs = self.engine.run(Now {
                ms,
                clock_ms,
                entropy,
            });
            outputs.into_iter().for_each(|it| self.carry_out(it));
        }
        self.send(ms);
    }

    fn is_recent(&self, now_ms: u64) -> bool {
        let chain = self.machine.chain.borrow();
        let last = self.engine.head().last.sequence.saturating_sub(1);
        (chain.closed.get(last as usize)).is_some_and(|it| now_ms < it.closed_ms + OVERDUE_MS)
    }

    /// Runs the `work`, and later `then` with what that has given.
    fn spawn<T: 'static>(
        &mut self,
        work: impl AsyncFnOnce(&Machine) -> Option<T> + 'static,
        then: impl FnOnce(&mut Driver, Option<T>) + 'static,
    ) {
        let (machine, inbox) = (self.machine.clone(), self.inbox.clone());
        self.tasks.spawn(async move {
            let result = work(&machine).await;
            if result.is_none() {
                let pause_ms = PAUSE_AFTER_FAILURE_MS..PAUSE_AFTER_FAILURE_MS + 1;
                machine.clock.sleep(pause_ms).await;
            }
            (inbox.borrow_mut()).push(Box::new(|driver| then(driver, result)));
        });
    }

    fn follow(&mut self, now_ms: u64) {
        let is_due = (self.next_ledger_ms)
            .is_some_and(|it| now_ms >= it.max(self.machine.holds.nodes.get()));
        let Some(mut ledger) = is_due.then(|| self.read_next(now_ms)).flatten() else {
            return;
        };
        self.next_ledger_ms = None;
        let details = ledger.extract().new_details();
        self.spawn(
            async move |machine| {
                if !details.is_empty() {
                    ledger.contacts = machine.database.read().await?.find_contacts(&details);
                }
                Some(ledger)
            },
            |driver, ledger| match ledger {
                Some(ledger) => driver.engine.take_ledger(ledger),
                None => driver.next_ledger_ms = Some(0),
            },
        );
    }

    fn read_next(&self, now_ms: u64) -> Option<ReadLedger> {
        let (chain, head) = (self.machine.chain.borrow(), self.engine.head());
        let later = chain.closed.get(head.last.sequence as usize..)?.iter();
        let mut proved = later.take_while(|it| it.closed_ms + self.machine.lag_ms <= now_ms);
        let (next, mut reader) = (proved.next()?, chain.truth.reader.clone());
        reader.has_read_all(&chain.truth.books.head);
        let mut ledger = ReadLedger::new(next.ledger.clone(), head, &mut reader);
        ledger.promise = Epoch::of(&proved.take(7).last().unwrap_or(next).ledger.header);
        Some(ledger)
    }

    fn send(&mut self, now_ms: u64) {
        for (due_ms, append) in self.sending.values_mut().filter(|it| it.0 <= now_ms) {
            *due_ms = now_ms + RESEND_MS;
            if now_ms >= self.machine.holds.nodes.get() {
                self.machine.chain.borrow_mut().submit(append.clone());
            }
        }
    }

    /// One transaction saves the postings after the tables' head, unless that is none which it knows.
    fn save(&mut self, now_ms: u64) {
        let is_due =
            (self.next_save_ms).is_some_and(|it| now_ms >= it.max(self.machine.holds.saves.get()));
        if !is_due || self.unsaved.is_empty() {
            return;
        }
        self.next_save_ms = None;
        let (unsaved, (saved, saved_head)) = (self.unsaved.clone(), self.saved.clone());
        let most = self.machine.clock.pick(&[1, 4, 100]);
        let write = move |Server { tables, .. }: &mut Server, _| {
            let place = Place::of(&tables.books.head);
            let posted = unsaved.iter().rfind(|it| Place::of(&it.head) == place);
            let known = (Place::of(&saved_head) == place).then_some(saved);
            let step = posted.map(|it| it.step).or(known).map(|first| {
                let new = unsaved.iter().filter(|it| it.step > first).take(most);
                let steps = new.inspect(|it| tables.save(it)).map(|it| it.step);
                steps.fold(first, Step::max)
            });
            (step, tables.books.head.clone())
        };
        self.spawn(
            async |machine| machine.database.statement(write).await,
            move |driver, result| driver.end_save(saved, result),
        );
    }

    fn end_save(&mut self, before: Step, result: Option<(Option<Step>, Head)>) {
        match result {
            Some((Some(step), head)) => {
                self.engine.note_saved(step);
                self.note_saved(step, head);
            }
            Some((None, head)) => self.engine.meet(head, before),
            None => self.engine.start_from(self.saved.1.clone()),
        }
        let clock = &self.machine.clock;
        self.next_save_ms = Some(clock.after(0..clock.pick(&[10, 300])));
    }

    fn note_saved(&mut self, step: Step, head: Head) {
        if step > self.saved.0 {
            self.unsaved.retain(|it| it.step > step);
            self.freshness.note_saved(&head);
            self.saved = (step, head);
        }
    }

    fn carry_out(&mut self, output: Output) {
        let now_ms = self.machine.clock.ms();
        match output {
            Output::Outcome(asker, outcome) => {
                outcome.is_ok().then(|| self.note_answer());
                asker.end(*outcome);
            }
            Output::Looked(look, read) => {
                read.is_ok().then(|| self.note_answer());
                look.end(read);
            }
            Output::Fetch(fetch) => self.fetch(*fetch),
            Output::Exchange(call) => self.exchange(*call),
            Output::Send { flight, .. } => {
                oracles::append_is_committed(&self.machine, flight.id);
                (self.sending).insert(flight.id, (now_ms, flight.payment.clone()));
            }
            Output::Ended { id, is_accepted } => {
                self.sending.remove(&id).expect("only what was sent ends");
                (!is_accepted).then(|| self.note("given up"));
            }
            Output::Beaten => oracles::rival_is_possible(&self.machine),
            Output::Posted(posting) => {
                self.unsaved.push_back(posting.into());
                (self.stop, self.next_ledger_ms) = (None, Some(0));
            }
            Output::Unposted(Unposted::Stopped(stop)) => {
                (self.stop, self.next_ledger_ms) = (Some(stop), Some(now_ms + RESEND_MS));
                (self.freshness.saved, self.freshness.promised) = Default::default();
            }
            Output::Unposted(_) => self.next_ledger_ms = Some(0),
            Output::Restarted { step, head } => {
                self.note("started again");
                self.note_saved(step, *head);
            }
            Output::Evicted(_) => self.note("evicted"),
        }
    }

    fn note_answer(&mut self) {
        let ledger = self.engine.head().last.sequence;
        let ledger = self.machine.chain.borrow().concerning(ledger);
        self.machine.answered.update(|it| it.max(ledger));
    }

    fn fetch(&mut self, mut fetch: Fetch) {
        let (id, has_numbers) = (fetch.id, fetch.tables.phones.wanted().count() > 0);
        self.spawn(
            async move |machine| {
                let Machine { clock, holds, .. } = machine;
                clock.until(|| clock.ms() >= holds.fetches.get()).await;
                load(&mut fetch, machine).await?;
                // A few take so long that many ledgers have been saved by the time they are back.
                let has_mishaps = machine.database.server.borrow().mishaps.is_some();
                if has_mishaps && clock.one_in(30) {
                    clock.sleep(0..2_000).await;
                }
                (clock.until(|| !has_numbers || clock.ms() >= holds.numbers.get())).await;
                Some(fetch)
            },
            move |driver, fetch| match fetch {
                Some(fetch) => driver.engine.take_rows(fetch, driver.machine.clock.ms()),
                None => driver.engine.note_failed_fetch(id),
            },
        );
    }

    fn exchange(&mut self, call: Call) {
        let (me, token) = (self.me, self.machine.clock.draw(1..u64::MAX));
        let (saved, sent) = (self.saved.0, call.clone());
        let known = self.saved.1.last.sequence..=self.engine.head().last.sequence;
        let run = move |server: &mut Server, now_ms| {
            let reply = server.tables.exchange(&sent, me, token, now_ms);
            server.exchanges += 1;
            (server.committed).extend(server.tables.turns.flights.keys());
            (reply, server.tables.books.head.clone(), server.lost_ms)
        };
        self.spawn(
            async |machine| {
                let there_ms = machine.clock.ms() + machine.distance_ms.get();
                machine.clock.until(|| machine.clock.ms() >= there_ms).await;
                machine.database.statement(run).await
            },
            move |driver, result| {
                let reply = result.map(|(reply, head, incarnation)| {
                    let next = driver.machine.chain.borrow().closed.len() as u64 + 1;
                    (driver.freshness).note_database(incarnation, reply.last_turn.number, next);
                    let floor = driver.freshness.floor(&call, &reply, &head);
                    if !known.contains(&head.last.sequence) {
                        driver.engine.meet(head, saved);
                    }
                    Reply { floor, ..reply }
                });
                driver.engine.take_reply(reply, driver.machine.clock.ms());
            },
        );
    }
}

/// Some are read in two parts, which may find different heads.
async fn load(fetch: &mut Fetch, machine: &Machine) -> Option<()> {
    let first = machine.database.read().await?;
    let second = match machine.clock.one_in(4) {
        true => machine.database.read().await?,
        false => first.clone(),
    };
    let reads: [&Tables; 2] = machine.clock.pick(&[[&first, &second], [&second, &first]]);
    reads[0].load_phones(&mut fetch.tables.phones);
    reads[0]
        .books
        .load(&mut fetch.tables, |it| it != "balances");
    reads[1]
        .books
        .load(&mut fetch.tables, |it| it == "balances");
    fetch.heads = reads.map(|it| it.books.head.clone()).into();
    Some(())
}
