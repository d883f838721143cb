//! The firm's back end, together with the gateway's routes. It sends each request until it has an outcome, and checks that.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use trellis_books::records::{Answer, Profile, Status};
use trellis_books::{Asked, Authority, Books, Change, Decision, Grounds, Request, Text};
use trellis_engine::{Ask, Look, Outcome, Ticket};
use trellis_ledger::Hash;
use trellis_pages::{About, Epoch, Item};

use crate::chain::{CUSTOMERS, Chain, Seen, base};
use crate::clock::Clock;
use crate::database::SimDatabase;
use crate::driver::Driver;
use crate::network::*;
use crate::oracles;
use crate::twin::{Running, Twin};

const DEADLINE_MS: u64 = 4_000;
/// After this it tries another twin.
const PATIENCE_MS: u64 = 5_000;

#[derive(Default)]
pub struct Record {
    pub items: BTreeMap<Hash, Item>,
    /// Of those that were acknowledged without a record.
    pub kept: Vec<Hash>,
    /// When each customer's block was first known to be durable, until someone asks to lift it.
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
    pub only: Option<usize>,
}

type Found<T> = Option<(Epoch, T)>;

struct Reading<F, T> {
    find: F,
    found: Found<T>,
    place: Arc<Mutex<Option<Found<T>>>>,
}

impl<F: FnMut(&mut Books) -> T + Send, T: Send> Look for Reading<F, T> {
    fn run(&mut self, books: &mut Books) {
        self.found = Some((Epoch::of(&books.head), (self.find)(books)));
    }

    fn end(self: Box<Self>, is_sound: bool) {
        *self.place.lock().unwrap() = Some(self.found.filter(|_| is_sound));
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
    async fn wait<T>(
        &self,
        running: &Running,
        mut find: impl FnMut(&Driver) -> Option<T>,
    ) -> Option<T> {
        let (end_ms, mut found) = (self.clock.ms() + PATIENCE_MS, None);
        let has_ended = || {
            found = running.borrow().as_ref().map(&mut find);
            !matches!(found, Some(None)) || self.clock.ms() >= end_ms
        };
        self.clock.until(has_ended).await;
        found.flatten()
    }

    /// `heed` sees the process at each tick, also at the one that brings the outcome.
    async fn attempt(
        &self,
        send: impl FnOnce(&mut Driver, Ticket, u64),
        mut heed: impl FnMut(&Driver, Ticket),
    ) -> Option<Outcome> {
        let running = self.connect().await;
        let ticket = running.borrow_mut().as_mut().map(|driver| {
            let ticket = driver.ticket();
            send(driver, ticket, self.clock.ms() + DEADLINE_MS);
            ticket
        })?;
        let outcome = self.wait(&running, |driver| {
            heed(driver, ticket);
            driver.tickets[&ticket].outcome.clone()
        });
        let outcome = outcome.await;
        if outcome == Some(Outcome::TurnedAway) {
            self.count("turned away");
            self.clock.sleep(100..500).await;
        }
        outcome.filter(|it| matches!(it, Outcome::Decided { .. } | Outcome::Kept))
    }

    async fn ask_once(
        &self,
        request: Request,
        items: Option<Arc<[Item]>>,
        heed: impl FnMut(&Driver, Ticket),
    ) -> Option<(Decision, Option<Answer>)> {
        let ask = |driver: &mut Driver, ticket, deadline_ms| {
            let grounds = Grounds::new(Authority::Gateway, driver.stamp());
            let asked = Asked { request, grounds };
            driver.engine.ask(Ask {
                ticket,
                asked,
                items,
                deadline_ms,
            });
        };
        self.attempt(ask, heed).await.map(|it| self.decided(it))
    }

    fn decided(&self, outcome: Outcome) -> (Decision, Option<Answer>) {
        let Outcome::Decided { decision, answer } = outcome else {
            panic!("only items are kept");
        };
        answer
            .iter()
            .for_each(|it| oracles::answer_is_true(self, it));
        (decision, answer.map(|it| it.answer))
    }

    pub async fn look<T: Send + 'static>(
        &self,
        find: impl FnMut(&mut Books) -> T + Send + Clone + 'static,
    ) -> (Epoch, T) {
        loop {
            let (running, place) = (self.connect().await, Arc::new(Mutex::new(None)));
            let look = Reading {
                find: find.clone(),
                found: None,
                place: place.clone(),
            };
            let answered = self.chain.borrow().answered;
            running
                .borrow_mut()
                .iter_mut()
                .for_each(|it| it.has_news = true);
            (running.borrow_mut().as_mut().unwrap().engine)
                .look(Box::new(look), self.clock.ms() + DEADLINE_MS);
            match self.wait(&running, |_| place.lock().unwrap().take()).await {
                Some(Some((at, found))) => {
                    assert!(
                        at.ledger >= answered,
                        "stale read: ledger {} after an answer from {answered}",
                        at.ledger
                    );
                    self.chain.borrow_mut().note_answer(at.ledger);
                    return (at, found);
                }
                _ => self.clock.sleep(1..300).await,
            }
        }
    }

    fn item(&self, about: About) -> Arc<[Item]> {
        let name = self.clock.hash();
        let item = Item {
            name,
            about,
            text: self.clock.hash().0[..9].to_vec(),
        };
        self.record.borrow_mut().items.insert(name, item.clone());
        [item].into()
    }
}

/// What a back end asks for.
impl Client {
    pub async fn open_the_books(self) {
        for chunk in base() {
            while self
                .ask_once(chunk.clone(), None, |_, _| ())
                .await
                .is_none()
            {}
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

    pub async fn read(&self, id: &'static str) -> (Epoch, Option<Seen>) {
        let (at, seen) = self
            .look(move |books| Seen::read(&mut books.tables, &text(id)))
            .await;
        let chain = self.chain.borrow();
        let truth = chain.closed[at.ledger as usize - 1]
            .customers
            .get(&text(id));
        assert_eq!(
            seen.as_ref(),
            truth,
            "wrong rows: {id} in ledger {}",
            at.ledger
        );
        (at, seen)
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
        let (asked_ms, (read_at, _)) = (self.clock.ms(), self.read(payer).await);
        let items = self.item(About::Customer {
            id: text(payer),
            read_at,
        });
        loop {
            let mut request = match payee {
                Some(payee) => payment(&key, payer, payee, usd(dollars)),
                None => self
                    .chain
                    .borrow()
                    .net
                    .remittance(NORTH, &key, payer, EAST, usd(dollars)),
            };
            if let Request::Order(placement) = &mut request {
                placement.order.details = Some(items[0].name);
            }
            let asked = self.ask_once(request, Some(items.clone()), |_, _| ()).await;
            let mut answer = asked.and_then(|it| it.1);
            if answer.as_ref().is_some_and(Answer::is_pending) {
                let watch = |it: &mut Driver, ticket, deadline_ms| {
                    it.engine.watch(ticket, id(&key), deadline_ms)
                };
                answer = self
                    .attempt(watch, |_, _| ())
                    .await
                    .and_then(|it| self.decided(it).1);
                assert!(
                    !answer.as_ref().is_some_and(Answer::is_pending),
                    "a watch ended early"
                );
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

    /// It is sent again with what the customer has by then.
    async fn change(
        &self,
        id: &'static str,
        make: impl Fn(Epoch) -> (Change, Option<Arc<[Item]>>),
        mut heed: impl FnMut(&Driver, Ticket),
    ) -> Decision {
        loop {
            let (read_at, _) = self.read(id).await;
            let (change, items) = make(read_at);
            let request = Request::Change {
                change,
                since: read_at.ledger,
            };
            match self.ask_once(request, items, &mut heed).await {
                None | Some((Decision::Overtaken, _)) => self.clock.sleep(1..300).await,
                Some((decision, _)) => return decision,
            }
        }
    }

    pub async fn put_contact(self, id: &'static str, number: u64) -> Decision {
        let make = |read_at| {
            let phone = Some(phone(number));
            let items = self.item(About::Contact {
                id: text(id),
                read_at,
                phone: phone.clone(),
            });
            let profile = Profile {
                details: Some(items[0].name),
                ..NORTH.profile(id)
            };
            (
                Change::Customer {
                    profile,
                    phone,
                    may_take_phone: false,
                },
                Some(items),
            )
        };
        self.change(id, make, |_, _| ()).await
    }

    pub async fn erase(self, id: &'static str) {
        let (asked_ms, (read_at, _)) = (self.clock.ms(), self.read(id).await);
        let decision = self
            .change(id, |_| (Change::Erasure(text(id)), None), |_, _| ())
            .await;
        assert_eq!(decision, Decision::Done);
        oracles::erasure_is_done(&self, &text(id), read_at, asked_ms);
        self.count("erased");
    }

    pub async fn set_block(self, id: &'static str, is_blocked: bool) {
        if !is_blocked {
            self.record.borrow_mut().blocked_ms.remove(&text(id));
        }
        let heed = |driver: &Driver, ticket| {
            if let Some(owed_ms) = driver.tickets[&ticket].owed_ms {
                self.record
                    .borrow_mut()
                    .blocked_ms
                    .entry(text(id))
                    .or_insert(owed_ms);
            }
        };
        let make = |_| (Change::Controls(controls(id, is_blocked, &[])), None);
        assert_eq!(self.change(id, make, heed).await, Decision::Done);
    }

    /// About the customer, or else about the firm.
    pub async fn keep(self, customer: Option<&'static str>) -> Hash {
        let about = match customer {
            Some(id) => About::Customer {
                id: text(id),
                read_at: self.read(id).await.0,
            },
            None => About::Firm,
        };
        self.keep_about(about).await
    }

    pub async fn keep_about(self, about: About) -> Hash {
        let items = self.item(about);
        let keep = |it: &mut Driver, ticket, deadline_ms| {
            it.engine.keep(ticket, items.clone(), deadline_ms)
        };
        while self.attempt(keep, |_, _| ()).await.is_none() {}
        self.record.borrow_mut().kept.push(items[0].name);
        items[0].name
    }
}

pub fn phone(number: u64) -> Text {
    text(&format!("+1202555{number:04}"))
}

pub fn is_paid(answer: &Answer) -> bool {
    matches!(answer, Answer::Order(_, it) if matches!(it.status, Status::Confirmed { .. }))
}
