//! The firm's database. A statement goes on when its caller has died or given up, and so may commit late.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use trellis_books::{Block, Flight};
use trellis_ledger::Hash;
use trellis_pages::*;

use crate::clock::Clock;
use crate::store::Store;

/// A caller gives a statement up after this long.
const PATIENCE_MS: u64 = 1_000;

/// All that a backup has.
#[derive(Clone)]
pub struct Tables {
    pub pages: BTreeMap<PageName, Rc<(Lineage, Vec<u8>)>>,
    pub keys: Vec<(PageName, Key)>,
    pub tips: Tips,
    endings: BTreeSet<Ending>,
    pub flights: BTreeMap<Hash, (PageName, Process, Rc<Flight>)>,
    /// `None` once it is forgiven.
    blocks: BTreeMap<String, Option<Block>>,
    promise: Epoch,
    reserved: Option<(Process, u64)>,
    /// When each was last heard.
    pub twins: BTreeMap<Process, (u64, Option<Version>)>,
    pub books: Store,
}

impl Tables {
    pub fn new(books: Store) -> Tables {
        Tables {
            pages: BTreeMap::new(),
            keys: Vec::new(),
            tips: Tips::new(),
            endings: BTreeSet::new(),
            flights: BTreeMap::new(),
            blocks: BTreeMap::new(),
            promise: Epoch::default(),
            reserved: None,
            twins: BTreeMap::new(),
            books,
        }
    }

    fn insert(
        &mut self,
        Entry {
            page,
            bytes,
            keys,
            flights,
        }: Entry,
    ) {
        let name = page.lineage.name;
        if self.pages.contains_key(&name) {
            return;
        }
        page.lineage.add_to(&mut self.tips);
        self.pages.insert(name, Rc::new((page.lineage, bytes)));
        let flights = flights.into_iter();
        (self.flights).extend(flights.map(|(author, it)| (it.id, (name, author, it.into()))));
        self.endings.extend(page.endings);
        self.keys.extend(keys.into_iter().map(|it| (name, it)));
        self.keys.retain(|(_, Key { lock, .. })| {
            !(self.endings.iter()).any(|it| it.customer == lock.customer && it.scope.ends(lock))
        });
        for block in page.owed {
            self.blocks.entry(block.id()).or_insert(Some(block));
        }
        (self.blocks).extend(page.forgiven.into_iter().map(|id| (id, None)));
    }

    fn flights_of(&self, is_wanted: impl Fn(PageName) -> bool) -> Vec<(Process, Flight)> {
        let wanted = self.flights.values().filter(|it| is_wanted(it.0));
        Vec::from_iter(wanted.map(|(_, author, it)| (*author, Flight::clone(it))))
    }

    fn stored(&self, name: &PageName) -> Stored {
        let keys = self.keys.iter().filter(|it| it.0 == *name);
        Stored {
            bytes: self.pages[name].1.clone(),
            secrets: keys.map(|it| it.1.secret).collect(),
            flights: self.flights_of(|page| page == *name),
        }
    }

    fn call(&mut self, call: Call, incarnation: Incarnation, now_ms: u64) -> Answer {
        let me = call.process;
        self.twins.insert(me, (now_ms, call.in_step));
        self.promise = self.promise.max(call.promise);
        (self.flights).retain(|id, _| !call.ended_flights.contains(id));
        self.reserved
            .take_if(|(by, until)| *until <= now_ms || *by == me && !call.wants_turn);
        let may_write = self.reserved.is_none_or(|(by, _)| by == me);
        let entry = (call.entry).filter(|it| may_write && it.page.lineage.parents == self.tips);
        let is_inserted = entry.is_some();
        if let Some(entry) = entry {
            self.insert(entry);
            self.reserved = None;
        } else if call.wants_turn {
            (self.reserved).get_or_insert((me, now_ms + Call::RESERVATION_MS));
        }
        let newer = (self.pages.keys()).filter(|it| !is_inserted && Some(**it) > call.newest);
        let twins = self.twins.iter().filter(|(it, _)| **it != me);
        Answer {
            version: Version {
                incarnation,
                pages: self.pages.len() as u64,
            },
            tips: self.tips.clone(),
            is_inserted,
            may_write,
            promise: self.promise,
            pages: newer
                .take(call.most_pages)
                .map(|it| self.stored(it))
                .collect(),
            flights: self.flights_of(|_| call.wants_all_flights),
            blocks: self.blocks.values().flatten().cloned().collect(),
            twins: Vec::from_iter(twins.map(|(&process, &(heard_ms, in_step))| Twin {
                process,
                silent_ms: now_ms - heard_ms,
                in_step,
            })),
        }
    }
}

type Statement = Box<dyn FnOnce(&mut Server, u64)>;

pub struct Server {
    pub tables: Tables,
    pub incarnation: Incarnation,
    /// When it last went back.
    pub lost_ms: Option<u64>,
    pub down_until_ms: u64,
    pub delay_ms: Range<u64>,
    /// One statement in this many is held up until its caller has given up, or is cut off from it.
    pub mishaps: Option<u64>,
    pub statements: u64,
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
            tables: Tables::new(books),
            incarnation: Incarnation(0),
            lost_ms: None,
            down_until_ms: 0,
            delay_ms: 0..2,
            mishaps: None,
            statements: 0,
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

    /// As in a failover, or a restore.
    pub fn go_back_to(&self, tables: Tables) {
        let server = &mut *self.server.borrow_mut();
        (server.tables, server.lost_ms) = (tables, Some(self.clock.ms()));
        server.incarnation.0 += 1;
    }

    pub async fn statement<T: 'static>(
        &self,
        of: Option<Incarnation>,
        run: impl FnOnce(&mut Server, u64) -> T + 'static,
    ) -> Result<T, Failure> {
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
            server.statements += 1;
            if now_ms >= server.down_until_ms && of.is_none_or(|it| it == server.incarnation) {
                place.set(Some(run(server, now_ms)));
            }
        };
        self.server
            .borrow_mut()
            .queue
            .push((due_ms, Box::new(statement)));
        let end_ms = due_ms.min(clock.ms() + PATIENCE_MS);
        clock.until(|| clock.ms() > end_ms).await;
        let result = result.take().filter(|_| !has_mishap());
        clock.sleep(delay_ms).await;
        result.ok_or_else(|| Failure::Database("no reply".into()))
    }
}

impl Database for SimDatabase {
    async fn call(&self, call: &Call) -> Result<Answer, Failure> {
        let call = call.clone();
        (self.statement(None, |it, now_ms| {
            it.tables.call(call, it.incarnation, now_ms)
        }))
        .await
    }

    async fn lineages(
        &self,
        of: Incarnation,
        top: PageName,
        most: usize,
    ) -> Result<Vec<Lineage>, Failure> {
        let list = move |server: &mut Server, _| {
            let highest = server.tables.pages.range(..=top).rev().take(most);
            highest.map(|(_, it)| it.0.clone()).collect()
        };
        self.statement(Some(of), list).await
    }

    async fn pages(&self, of: Incarnation, names: &[PageName]) -> Result<Vec<Stored>, Failure> {
        let names = names.to_vec();
        let read =
            move |it: &mut Server, _| names.iter().map(|name| it.tables.stored(name)).collect();
        self.statement(Some(of), read).await
    }

    async fn put_back(&self, into: Incarnation, entries: &[Entry]) -> Result<(), Failure> {
        let entries = entries.to_vec();
        let insert =
            |server: &mut Server, _| entries.into_iter().for_each(|it| server.tables.insert(it));
        self.statement(Some(into), insert).await
    }
}
