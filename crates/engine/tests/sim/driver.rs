//! One process of a gateway: the engine, and all that carries out its outputs.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use trellis_books::rows::{Address, Customer};
use trellis_books::{Flight, Reader, Stamp, Stop, Writer};
use trellis_engine::*;
use trellis_ledger::{Hash, Payment};
use trellis_pages::{Log, LogSecret, Process, ProfileChange, Request};

use crate::chain::Chain;
use crate::clock::{Clock, Tasks};
use crate::database::SimDatabase;
use crate::folder::SimFolder;
use crate::network::*;

const RESEND_MS: u64 = 1_000;

pub fn secret() -> LogSecret {
    LogSecret::from_seed(&NORTH.seed(0))
}

/// What a process finds on its machine, and beyond.
#[derive(Clone)]
pub struct Machine {
    pub clock: Clock,
    pub chain: Rc<RefCell<Chain>>,
    pub database: SimDatabase,
    pub folder: SimFolder,
    /// Until then its nodes give it no ledger, and take no append.
    pub cut_until_ms: Rc<Cell<u64>>,
    /// Until then no fetch reads, or none that has read phone numbers returns.
    pub fetches_held_until_ms: Rc<Cell<u64>>,
    pub numbers_held_until_ms: Rc<Cell<u64>>,
    /// How long after their close it gets ledgers.
    pub lag_ms: u64,
    pub limits: Limits,
    pub pages_at_once: usize,
}

/// What a request has come to so far.
#[derive(Default)]
pub struct Progress {
    pub outcome: Option<Outcome>,
    pub owed_ms: Option<u64>,
}

type Delivery = Box<dyn FnOnce(&mut Engine, u64)>;

pub struct Driver {
    pub engine: Engine,
    pub process: Process,
    pub started_ms: u64,
    pub tickets: BTreeMap<Ticket, Progress>,
    pub has_news: bool,
    pub given_up: u64,
    pub stop: Option<Stop>,
    next_ledger_ms: u64,
    machine: Machine,
    stamps: u64,
    reader: Reader,
    log: Rc<Cell<Option<Log<SimDatabase, SimFolder>>>>,
    /// What tasks have for the engine.
    inbox: Rc<RefCell<Vec<Delivery>>>,
    tasks: Tasks,
    sending: BTreeMap<Hash, (u64, Payment)>,
    unsaved: VecDeque<Arc<Posting>>,
    may_save: Step,
    next_save_ms: u64,
}

impl Driver {
    /// An empty folder is first loaded from the database.
    pub async fn start(machine: Machine) -> Driver {
        let Machine {
            clock,
            database,
            folder,
            ..
        } = &machine;
        let process = Process(clock.draw(0..u64::MAX));
        let open = async || {
            let mut log = Log::open(database.clone(), folder.clone(), secret(), process)
                .await
                .unwrap();
            log.pages_at_once = machine.pages_at_once;
            log
        };
        while folder.contents.borrow().store.is_none() {
            let read =
                |it: &mut crate::database::Server, _| (it.tables.books.clone(), it.incarnation);
            let Ok((store, incarnation)) = database.statement(None, read).await else {
                continue;
            };
            let profiles = store
                .all("customers")
                .into_iter()
                .map(|it: Customer| ProfileChange {
                    customer: it.profile.id,
                    details: it.profile.details,
                });
            let request = Request {
                profiles: profiles.collect(),
                ..Request::default()
            };
            // The tables and the pages must be of one incarnation, or the pages could lack an erasure that the tables are past.
            if open()
                .await
                .exchange(request)
                .await
                .is_ok_and(|it| it.version.incarnation == incarnation)
            {
                let contents = &mut *folder.contents.borrow_mut();
                (contents.store, contents.synced_store) = (Some(store.clone()), Some(store));
            }
        }
        let log = open().await;
        Driver::new(machine, process, log)
    }

    fn new(machine: Machine, process: Process, log: Log<SimDatabase, SimFolder>) -> Driver {
        let store = machine.folder.contents.borrow().store.clone().unwrap();
        let Gateway {
            mut reader, writer, ..
        } = Gateway::new(&machine.chain.borrow().net, NORTH, 1);
        let mut writer = Writer::new(writer.network, writer.keys, LIFETIME_MS);
        writer.freezable = vec![KES];
        let mut addresses: Vec<Address> = store.all("addresses");
        addresses.sort_by_key(|it| it.serial);
        addresses.iter().for_each(|it| reader.learn(it));
        reader.read_ahead_from(&store.head);
        Driver {
            engine: Engine::new(store.head, writer, process, machine.limits),
            process,
            started_ms: machine.clock.ms(),
            tickets: BTreeMap::new(),
            has_news: true,
            given_up: 0,
            stop: None,
            next_ledger_ms: 0,
            machine,
            stamps: 0,
            reader,
            log: Rc::new(Some(log).into()),
            inbox: Rc::default(),
            tasks: Tasks::default(),
            sending: BTreeMap::new(),
            unsaved: VecDeque::new(),
            may_save: Step(0),
            next_save_ms: 0,
        }
    }

    pub fn stamp(&mut self) -> Stamp {
        self.stamps += 1;
        Stamp(self.stamps)
    }

    pub fn ticket(&mut self) -> Ticket {
        let ticket = Ticket(self.stamp().0);
        self.tickets.insert(ticket, Progress::default());
        self.has_news = true;
        ticket
    }

    /// The engine runs only when something has come, or it has asked to be woken.
    pub fn tick(&mut self) {
        let (clock, now_ms) = (self.machine.clock.clone(), self.machine.clock.ms());
        self.tasks.poll();
        for give in self.inbox.take() {
            give(&mut self.engine, now_ms);
            self.has_news = true;
        }
        self.follow(now_ms);
        self.save(now_ms);
        if std::mem::take(&mut self.has_news)
            || self.engine.wake_ms().is_some_and(|it| it <= now_ms)
        {
            let now = Now {
                ms: now_ms,
                clock_ms: 0,
                entropy: clock.hash(),
                stamp: self.stamp(),
            };
            self.engine
                .run(now)
                .into_iter()
                .for_each(|it| self.carry_out(it));
        }
        self.send(now_ms);
    }

    fn follow(&mut self, now_ms: u64) {
        let chain = self.machine.chain.borrow();
        while now_ms >= self.machine.cut_until_ms.get().max(self.next_ledger_ms)
            && let Some(wanted) = self.engine.wanted_ledger()
            && let Some(closed) = chain.closed.get(wanted as usize - 1)
            && closed.closed_ms + self.machine.lag_ms <= now_ms
        {
            (self.engine).take_ledger(ReadLedger::new(closed.ledger.clone(), &mut self.reader));
            self.has_news = true;
        }
    }

    fn send(&mut self, now_ms: u64) {
        for (due_ms, append) in self.sending.values_mut().filter(|it| it.0 <= now_ms) {
            *due_ms = now_ms + RESEND_MS;
            if now_ms >= self.machine.cut_until_ms.get() {
                self.machine.chain.borrow_mut().submit(append.clone());
            }
        }
    }

    fn save(&mut self, now_ms: u64) {
        let count = self.unsaved.partition_point(|it| it.step <= self.may_save);
        if count == 0 || now_ms < self.next_save_ms {
            return;
        }
        let Machine {
            clock,
            folder,
            database,
            ..
        } = &self.machine;
        let contents = &mut *folder.contents.borrow_mut();
        let store = contents.store.as_mut().unwrap();
        self.unsaved.drain(..count).for_each(|it| store.save(&it));
        self.engine.note_saved(self.may_save);
        (self.has_news, self.next_save_ms) = (true, clock.after(0..300));
        if clock.one_in(5) {
            contents.synced_store = Some(store.clone());
            let (database, books, incarnation) =
                (database.clone(), store.clone(), self.engine.incarnation());
            self.tasks.spawn(async move {
                let fill = |it: &mut crate::database::Server, _| {
                    if books.head.last.sequence > it.tables.books.head.last.sequence {
                        it.tables.books = books;
                    }
                };
                let _ = database.statement(incarnation, fill).await;
            });
        }
    }

    fn carry_out(&mut self, output: Output) {
        let now_ms = self.machine.clock.ms();
        match output {
            Output::Outcome(ticket, outcome) => {
                if matches!(outcome, Outcome::Decided { .. }) {
                    (self.machine.chain.borrow_mut()).note_answer(self.engine.head().last.sequence);
                }
                let before = self
                    .tickets
                    .get_mut(&ticket)
                    .unwrap()
                    .outcome
                    .replace(outcome);
                assert!(before.is_none(), "a request has had two outcomes");
            }
            Output::Owed(ticket) => self.tickets.get_mut(&ticket).unwrap().owed_ms = Some(now_ms),
            Output::Fetch(fetch) => self.fetch(*fetch),
            Output::Exchange(request) => self.exchange(*request),
            Output::Send { id, append } => _ = self.sending.insert(id, (now_ms, append)),
            Output::Transfers(transfers) => {
                let mut chain = self.machine.chain.borrow_mut();
                transfers.into_iter().for_each(|(_, it)| chain.offer(it));
            }
            Output::Adopted(flight) => self.offer_all(&flight),
            Output::Ended { id, is_accepted } => {
                self.sending.remove(&id).unwrap();
                self.given_up += u64::from(!is_accepted);
            }
            Output::Posted(posting) => self.unsaved.push_back(posting),
            Output::MaySave(step) => self.may_save = step.max(self.may_save),
            Output::Stopped(stop) => {
                (self.stop, self.next_ledger_ms) = (Some(stop), now_ms + RESEND_MS)
            }
        }
    }

    fn offer_all(&self, flight: &Flight) {
        let mut chain = self.machine.chain.borrow_mut();
        (chain.net.transfers_in(&flight.payment).into_iter()).for_each(|it| chain.offer(it));
    }

    /// A few take so long that the store has saved many ledgers by the time they are back.
    fn fetch(&mut self, mut fetch: Fetch) {
        let (
            Machine {
                clock,
                folder,
                database,
                fetches_held_until_ms,
                numbers_held_until_ms,
                ..
            },
            inbox,
        ) = (self.machine.clone(), self.inbox.clone());
        let is_slow = database.server.borrow().mishaps.is_some() && clock.one_in(30);
        self.tasks.spawn(async move {
            clock.sleep(0..3).await;
            clock
                .until(|| clock.ms() >= fetches_held_until_ms.get())
                .await;
            {
                let contents = folder.contents.borrow();
                contents.store.as_ref().unwrap().load(&mut fetch.tables);
                (fetch.phones.iter_mut())
                    .for_each(|(number, claims)| *claims = contents.claims(number));
                fetch.last_ending = contents.summary().last_ending;
            }
            clock.sleep(if is_slow { 0..2_000 } else { 0..2 }).await;
            clock
                .until(|| fetch.phones.is_empty() || clock.ms() >= numbers_held_until_ms.get())
                .await;
            (inbox.borrow_mut()).push(Box::new(|engine, _| engine.take_rows(fetch)));
        });
    }

    fn exchange(&mut self, request: Request) {
        let (place, inbox) = (self.log.clone(), self.inbox.clone());
        let mut log = place.take().expect("one exchange is under way at a time");
        self.tasks.spawn(async move {
            let reply = log.exchange(request).await.ok();
            place.set(Some(log));
            (inbox.borrow_mut()).push(Box::new(|engine, now_ms| engine.take_reply(reply, now_ms)));
        });
    }
}
