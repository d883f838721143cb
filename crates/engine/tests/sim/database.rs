//! The firm's database. A statement goes on when its caller has died or given up, and so may commit late.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use trellis_books::rows::Phone;
use trellis_books::{Block, Flight, Table, Text};
use trellis_engine::{Call, Claim, Contacts, Epoch, Posting, Reply, TurnName};
use trellis_ledger::Hash;

use crate::clock::Clock;
use crate::store::Store;

/// A caller gives a statement up after this long.
const PATIENCE_MS: u64 = 1_000;

/// All that a backup has.
#[derive(Clone)]
pub struct Tables {
    pub books: Store,
    /// Customers' phone numbers, by the hash of their details.
    pub contacts: BTreeMap<Hash, Claim>,
    /// The details that a saved profile names, and that were lacking at its save.
    pub lost: BTreeMap<Text, Hash>,
    /// `None` once it is forgiven.
    pub blocks: BTreeMap<String, Option<Block>>,
    promise: Epoch,
    pub turns: Turns,
}

/// PostgreSQL empties these in a crash.
#[derive(Clone, Default)]
pub struct Turns {
    last: TurnName,
    /// For whom, and until when.
    reserved: Option<(u64, u64)>,
    pub flights: BTreeMap<Hash, (TurnName, Arc<Flight>)>,
}

impl Tables {
    /// As the gateway's script of an exchange does. The reply has no floor yet.
    pub fn exchange(&mut self, call: &Call, me: u64, token: u64, now_ms: u64) -> Reply {
        self.promise = self.promise.max(call.promise.unwrap_or_default());
        for block in &call.owed {
            self.blocks.entry(block.id()).or_insert(Some(block.clone()));
        }
        for block in &call.forgiven {
            self.blocks.entry(block.id()).and_modify(|it| *it = None);
        }
        let turns = &mut self.turns;
        turns.reserved.take_if(|(_, until)| *until <= now_ms);
        let is_committed = call.wants_turn && turns.take(call, me, token, now_ms);
        (turns.flights).retain(|id, _| !call.ended_flights.contains(id));
        Reply {
            is_committed,
            may_write: turns.is_open_to(me),
            last_turn: turns.last,
            promise: self.promise,
            floor: None,
            flights: turns.flights_since(call.last_turn, token),
            blocks: self.blocks.values().flatten().cloned().collect(),
        }
    }

    pub fn save(&mut self, posting: &Posting) {
        self.books.save(posting);
        for change in posting.changes.customers.changes() {
            let [before, after] = [change.before, change.row].map(|it| it?.profile.details);
            if before != after {
                self.lost.remove(change.key);
                before.map(|it| self.contacts.remove(&it));
                let lacking = after.filter(|it| !self.contacts.contains_key(it));
                self.lost.extend(lacking.map(|it| (change.key.clone(), it)));
            }
        }
    }

    pub fn load_phones(&self, phones: &mut Table<Phone>) {
        let some_are_lost = self.lost.values().any(|it| !self.contacts.contains_key(it));
        let rows = Vec::from_iter(phones.wanted().map(|number| {
            let claims = self.contacts.values().filter(|it| it.number == *number);
            Phone {
                number: number.clone(),
                claims: claims.map(|it| (it.customer.clone(), it.details)).collect(),
                some_are_lost,
            }
        }));
        phones.load(rows);
    }

    pub fn find_contacts(&self, details: &[Hash]) -> Contacts {
        let found = details.iter().filter_map(|it| self.contacts.get(it));
        let claims = Vec::from_iter(found.cloned());
        let lacks_any = claims.len() < details.len();
        Contacts { claims, lacks_any }
    }
}

impl Turns {
    fn is_open_to(&self, me: u64) -> bool {
        self.reserved.is_none_or(|(by, _)| by == me)
    }

    fn take(&mut self, call: &Call, me: u64, token: u64, now_ms: u64) -> bool {
        let follows = call.last_turn.is_some_and(|it| it.token == self.last.token);
        if call.flights.is_empty() || !follows || !self.is_open_to(me) {
            (self.reserved).get_or_insert((me, now_ms + Call::RESERVATION_MS));
            return false;
        }
        let number = self.last.number + 1;
        (self.last, self.reserved) = (TurnName { number, token }, None);
        let rows = call
            .flights
            .iter()
            .map(|it| (it.id, (self.last, it.clone())));
        self.flights.extend(rows);
        true
    }

    fn flights_since(&self, known: Option<TurnName>, own: u64) -> Vec<Flight> {
        let is_new = |turn: TurnName| {
            known.is_none_or(|it| {
                ![it.token, own].contains(&self.last.token)
                    && (turn.number > it.number || self.last.number <= it.number)
            })
        };
        let new = (self.flights.values()).filter(|(turn, _)| turn.token != own && is_new(*turn));
        new.map(|(_, it)| Flight::clone(it)).collect()
    }
}

type Statement = Box<dyn FnOnce(&mut Server, u64)>;

pub struct Server {
    pub tables: Tables,
    /// When it last lost commits, and when it last lost at least its turns.
    pub lost_ms: Option<u64>,
    pub lost_turns_ms: Option<u64>,
    /// Every append that it has ever had.
    pub committed: BTreeSet<Hash>,
    pub down_until_ms: u64,
    pub delay_ms: Range<u64>,
    /// One statement in this many is held up until its caller has given up, or is cut off from it.
    pub mishaps: Option<u64>,
    pub exchanges: u64,
    queue: Vec<(u64, Statement)>,
}

#[derive(Clone)]
pub struct SimDatabase {
    pub server: Rc<RefCell<Server>>,
    clock: Clock,
}

impl SimDatabase {
    pub fn new(clock: &Clock, books: Store) -> SimDatabase {
        let server = Server {
            tables: Tables {
                books,
                contacts: BTreeMap::new(),
                lost: BTreeMap::new(),
                blocks: BTreeMap::new(),
                promise: Epoch::default(),
                turns: Turns::default(),
            },
            lost_ms: None,
            lost_turns_ms: None,
            committed: BTreeSet::new(),
            down_until_ms: 0,
            delay_ms: 0..2,
            mishaps: None,
            exchanges: 0,
            queue: Vec::new(),
        };
        SimDatabase {
            server: Rc::new(server.into()),
            clock: clock.clone(),
        }
    }

    pub fn tick(&self) {
        let (server, now_ms) = (&mut *self.server.borrow_mut(), self.clock.ms());
        let due = Vec::from_iter(server.queue.extract_if(.., |it| it.0 <= now_ms));
        due.into_iter().for_each(|(_, run)| run(server, now_ms));
    }

    pub fn backup(&self) -> Tables {
        self.server.borrow().tables.clone()
    }

    /// As in a failover, or a restore.
    pub fn go_back_to(&self, tables: Tables) {
        let (server, now_ms) = (&mut *self.server.borrow_mut(), Some(self.clock.ms()));
        (server.tables, server.lost_ms, server.lost_turns_ms) = (tables, now_ms, now_ms);
    }

    pub fn crash(&self) {
        let server = &mut *self.server.borrow_mut();
        (server.tables.turns, server.lost_turns_ms) = (Turns::default(), Some(self.clock.ms()));
    }

    /// `None` if its caller has had no reply.
    pub async fn statement<T: 'static>(
        &self,
        run: impl FnOnce(&mut Server, u64) -> T + 'static,
    ) -> Option<T> {
        let (clock, result) = (&self.clock, Rc::new(Cell::new(None)));
        let (delay_ms, mishaps) = {
            let server = self.server.borrow();
            (server.delay_ms.clone(), server.mishaps)
        };
        let has_mishap = || mishaps.is_some_and(|it| clock.one_in(it));
        let due_ms = clock.after(if has_mishap() {
            0..2 * PATIENCE_MS
        } else {
            delay_ms.clone()
        });
        let place = result.clone();
        let statement = move |server: &mut Server, now_ms| {
            if now_ms >= server.down_until_ms {
                place.set(Some(run(server, now_ms)));
            }
        };
        (self.server.borrow_mut().queue).push((due_ms, Box::new(statement)));
        let end_ms = due_ms.min(clock.ms() + PATIENCE_MS);
        clock.until(|| clock.ms() > end_ms).await;
        let result = result.take().filter(|_| !has_mishap());
        clock.sleep(delay_ms).await;
        result
    }

    pub async fn read(&self) -> Option<Tables> {
        self.statement(|it, _| it.tables.clone()).await
    }
}
