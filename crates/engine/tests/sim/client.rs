//! The firm's back end, together with the gateway's routes. It sends each request until it has an outcome, and checks that.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::sync::{Arc, Mutex, Weak};

use trellis_books::records::{Answer, Profile, Status};
use trellis_books::{Asked, Authority, Books, Change, Decision, Grounds, Request, Text};
use trellis_engine::{Asker, Claim, Look, Outcome, SentTransfer, Unanswered};
use trellis_ledger::Hash;
use trellis_ledger::accounts::Transfer;

use crate::chain::{CUSTOMERS, Chain, Seen, base};
use crate::clock::Clock;
use crate::database::{Server, SimDatabase};
use crate::driver::Driver;
use crate::network::*;
use crate::oracles;
use crate::twin::{Running, Twin};

/// After this it withdraws its request, and may try another twin.
const PATIENCE_MS: u64 = 5_000;

#[derive(Default)]
pub struct Record {
    /// All that it has stored.
    pub contacts: BTreeMap<Hash, Claim>,
    /// When the database first had each customer's block, until someone asks to lift it.
    pub blocked_ms: BTreeMap<Text, u64>,
    /// What the run has reached, so that a test can tell that it tests something.
    pub counts: BTreeMap<&'static str, u64>,
}

#[derive(Clone)]
pub struct Client {
    pub clock: Clock,
    pub chain: Rc<RefCell<Chain>>,
    pub database: SimDatabase,
    pub twins: Rc<[Twin]>,
    pub record: Rc<RefCell<Record>>,
    pub answered: Rc<Cell<u64>>,
    pub only: Option<usize>,
}

/// What a request has come to so far.
#[derive(Default)]
struct Progress {
    unoffered: Vec<Transfer>,
    outcome: Option<Result<Outcome, Unanswered>>,
}

struct Asking {
    progress: Weak<Mutex<Progress>>,
    _waiting: Arc<()>,
}

impl Asking {
    fn note(&self, change: impl FnOnce(&mut Progress)) {
        if let Some(progress) = self.progress.upgrade() {
            change(&mut progress.lock().unwrap());
        }
    }
}

impl Asker for Asking {
    fn is_waiting(&self) -> bool {
        self.progress.strong_count() > 0
    }

    fn note_sent(&mut self, sent: Option<SentTransfer>) {
        self.note(|it| it.unoffered.extend(sent.map(|it| it.transfer)));
    }

    fn end(self: Box<Self>, outcome: Result<Outcome, Unanswered>) {
        self.note(|it| it.outcome = Some(outcome));
    }
}

/// With the ledger that it is from.
type Found<T> = Option<(u64, T)>;

struct Reading<F, T> {
    find: F,
    found: Found<T>,
    place: Arc<Mutex<Option<Found<T>>>>,
    _waiting: Arc<()>,
}

impl<F: FnMut(&mut Books) -> T + Send, T: Send> Look for Reading<F, T> {
    fn run(&mut self, books: &mut Books) {
        self.found = Some((books.head.last.sequence, (self.find)(books)));
    }

    fn end(self: Box<Self>, read: Result<(), Unanswered>) {
        let Reading { found, place, .. } = *self;
        *place.lock().unwrap() = Some(read.ok().map(|()| found.unwrap()));
    }
}

/// Reaching a twin.
impl Client {
    pub fn count(&self, what: &'static str) {
        *self.record.borrow_mut().counts.entry(what).or_default() += 1;
    }

    async fn connect(&self) -> Running {
        loop {
            let twin = self
                .only
                .unwrap_or_else(|| self.clock.draw(0..self.twins.len() as u64) as usize);
            let running = self.twins[twin].running();
            if running.borrow().is_some() {
                return running;
            }
            self.clock.sleep(1..100).await;
        }
    }

    /// `None` if the process has died, or is silent.
    async fn wait<T>(&self, running: &Running, mut find: impl FnMut() -> Option<T>) -> Option<T> {
        let (end_ms, mut found) = (self.clock.ms() + PATIENCE_MS, None);
        let has_ended = || {
            found = running.borrow().as_ref().map(|_| find());
            !matches!(found, Some(None)) || self.clock.ms() >= end_ms
        };
        self.clock.until(has_ended).await;
        found.flatten()
    }

    async fn attempt(
        &self,
        running: &Running,
        send: impl FnOnce(&mut Driver, Box<dyn Asker>),
    ) -> Option<(Decision, Option<Answer>)> {
        let progress = Arc::<Mutex<Progress>>::default();
        running.borrow_mut().as_mut().map(|driver| {
            let (progress, _waiting) = (Arc::downgrade(&progress), driver.waiting.clone());
            driver.has_news = true;
            send(driver, Box::new(Asking { progress, _waiting }));
        })?;
        self.count("requests");
        let outcome = self.wait(running, || {
            let mut progress = progress.lock().unwrap();
            (progress.unoffered.drain(..)).for_each(|it| self.chain.borrow_mut().offer(it));
            progress.outcome.take()
        });
        let why = match outcome.await? {
            Ok(Outcome { decision, answer }) => {
                (answer.iter()).for_each(|it| oracles::answer_is_true(self, it));
                return Some((decision, answer.map(|it| it.answer)));
            }
            Err(Unanswered::Full) => "turned away",
            Err(Unanswered::Unready) => "unready",
            Err(Unanswered::Failed | Unanswered::Behind) => "failed",
        };
        self.count(why);
        self.clock.sleep(100..500).await;
        None
    }

    async fn ask_at(
        &self,
        running: &Running,
        request: Request,
    ) -> Option<(Decision, Option<Answer>)> {
        let ask = |driver: &mut Driver, asker| {
            let grounds = Grounds::new(Authority::Gateway, driver.stamp());
            driver.engine.ask(Asked { request, grounds }, asker);
        };
        self.attempt(running, ask).await
    }

    pub async fn ask_once(&self, request: Request) -> Option<(Decision, Option<Answer>)> {
        self.ask_at(&self.connect().await, request).await
    }

    pub async fn look_once<T: Send + 'static>(
        &self,
        find: impl FnMut(&mut Books) -> T + Send + 'static,
    ) -> Found<T> {
        let (running, place) = (self.connect().await, Arc::new(Mutex::new(None)));
        let least = self.answered.get();
        running.borrow_mut().as_mut().map(|driver| {
            let look = Reading {
                find,
                found: None,
                place: place.clone(),
                _waiting: driver.waiting.clone(),
            };
            driver.engine.look(Box::new(look), self.clock.ms());
            driver.has_news = true;
        })?;
        let (ledger, found) = self
            .wait(&running, || place.lock().unwrap().take())
            .await??;
        assert!(
            ledger >= least,
            "stale read: ledger {ledger} after an answer from {least}"
        );
        Some((ledger, found))
    }

    pub async fn look<T: Send + 'static>(
        &self,
        find: impl FnMut(&mut Books) -> T + Send + Clone + 'static,
    ) -> (u64, T) {
        loop {
            match self.look_once(find.clone()).await {
                Some(found) => return found,
                None => self.clock.sleep(1..300).await,
            }
        }
    }
}

/// What a back end asks for.
impl Client {
    pub async fn open_the_books(self) {
        for chunk in base() {
            while self.ask_once(chunk.clone()).await.is_none() {}
        }
        for (number, id) in (0..).zip(CUSTOMERS) {
            assert_eq!(self.clone().put_contact(id, number).await, Decision::Done);
        }
        self.deposit(&CUSTOMERS, 1_000);
        self.clock.sleep(1_200..1_201).await;
    }

    pub fn deposit(&self, ids: &[&str], dollars: u64) {
        let mut chain = self.chain.borrow_mut();
        let owners = Vec::from_iter(ids.iter().map(|it| NORTH.customer(it).public()));
        let deposit = chain.net.deposit(&owners, usd(dollars));
        chain.submit(deposit);
    }

    pub async fn read(&self, id: &'static str) -> (u64, Option<Seen>) {
        let find = move |books: &mut Books| Seen::read(&mut books.tables, &text(id));
        let (ledger, seen) = self.look(find).await;
        let customers = &self.chain.borrow().closed[ledger as usize - 1].customers;
        let truth = customers.get(&text(id));
        assert_eq!(seen.as_ref(), truth, "wrong rows: {id} in ledger {ledger}");
        (ledger, seen)
    }

    pub async fn find(self, number: u64) {
        let find = move |books: &mut Books| {
            let is_in_doubt = books.tables.is_in_doubt(&phone(number));
            (!is_in_doubt).then(|| books.tables.holder_of(&phone(number)))
        };
        match self.look(find).await {
            (at, Some(holder)) => oracles::holder_is_true(&self, at, &phone(number), holder),
            (_, None) => self.count("number in doubt"),
        }
    }

    /// To `EAST`, if it has no payee.
    pub async fn pay(
        self,
        key: String,
        payer: &'static str,
        payee: Option<&'static str>,
        dollars: u64,
    ) -> Answer {
        let asked_ms = self.clock.ms();
        loop {
            let request = match payee {
                Some(payee) => payment(&key, payer, payee, usd(dollars)),
                None => {
                    (self.chain.borrow().net).remittance(NORTH, &key, payer, EAST, usd(dollars))
                }
            };
            let running = self.connect().await;
            let asked = self.ask_at(&running, request).await;
            assert!(
                !matches!(asked, Some((Decision::Done, None))),
                "an order is done, and has no answer"
            );
            let mut answer = asked.and_then(|it| it.1);
            if answer.as_ref().is_some_and(Answer::is_pending) {
                let watch = |it: &mut Driver, asker| it.engine.watch(id(&key), asker);
                let watched = self.attempt(&running, watch).await;
                answer = watched.map(|(_, answer)| {
                    // Nobody here cancels a transfer.
                    let ended = answer.filter(|it| !it.is_pending());
                    ended.expect("a watch ended early")
                });
            }
            match answer {
                Some(answer) => {
                    self.count(if is_paid(&answer) { "paid" } else { "unpaid" });
                    oracles::blocked_customer_does_not_pay(&self, payer, asked_ms, &answer);
                    return answer;
                }
                None => self.clock.sleep(1..300).await,
            }
        }
    }

    /// It is made again for each attempt.
    async fn change(&self, id: &'static str, make: impl AsyncFn() -> Option<Change>) -> Decision {
        loop {
            let (since, _) = self.read(id).await;
            let decided = match make().await {
                Some(change) => self.ask_once(Request::Change { change, since }).await,
                None => None,
            };
            match decided {
                None | Some((Decision::Overtaken, _)) => self.clock.sleep(1..300).await,
                Some((decision, _)) => return decision,
            }
        }
    }

    /// Its details are stored first.
    pub async fn put_contact(self, id: &'static str, number: u64) -> Decision {
        let make = async || {
            let (details, customer, number) = (self.clock.hash(), text(id), phone(number));
            let claim = Claim {
                number: number.clone(),
                customer,
                details,
            };
            (self.record.borrow_mut().contacts).insert(details, claim.clone());
            let store = move |it: &mut Server, _| _ = it.tables.contacts.insert(details, claim);
            self.database.statement(store).await?;
            Some(Change::Customer {
                profile: Profile {
                    details: Some(details),
                    ..NORTH.profile(id)
                },
                phone: Some(number),
                may_take_phone: false,
            })
        };
        self.change(id, make).await
    }

    pub async fn erase(self, id: &'static str) {
        let decision = self.change(id, async || Some(Change::Erasure(party(id))));
        assert_eq!(decision.await, Decision::Done);
        self.count("erased");
    }

    pub async fn set_block(self, id: &'static str, is_blocked: bool) {
        if !is_blocked {
            self.record.borrow_mut().blocked_ms.remove(&text(id));
        }
        let make = async || Some(Change::Controls(controls(id, is_blocked, &[])));
        let mut changing = pin!(self.change(id, make));
        let heeding = std::future::poll_fn(|context| {
            let decision = changing.as_mut().poll(context);
            if is_blocked && (decision.is_ready() || self.is_owed(id)) {
                let blocked_ms = &mut self.record.borrow_mut().blocked_ms;
                blocked_ms.entry(text(id)).or_insert(self.clock.ms());
            }
            decision
        });
        assert_eq!(heeding.await, Decision::Done);
    }

    pub fn is_owed(&self, id: &str) -> bool {
        let blocks = &self.database.server.borrow().tables.blocks;
        (blocks.values().flatten()).any(|it| it.customer().as_str() == id)
    }
}

pub fn phone(number: u64) -> Text {
    text(&format!("+1202555{number:04}"))
}

pub fn is_paid(answer: &Answer) -> bool {
    matches!(answer, Answer::Order(_, it) if matches!(it.status, Status::Confirmed { .. }))
}
