//! One run: a firm with twins on one database, its network, and its back end.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use trellis_books::Books;
use trellis_engine::Limits;

use crate::chain::Chain;
use crate::client::{Client, Record};
use crate::clock::{Clock, Tasks};
use crate::database::SimDatabase;
use crate::driver::Machine;
use crate::network::NORTH;
use crate::store::Store;
use crate::twin::Twin;

/// A few hundred orders reach each of these.
pub const TIGHT: Limits = Limits {
    requests: 64,
    group: 4,
    generation_rows: 4,
    unsaved_rows: 200,
    unsaved_deals: 20,
};

pub struct World {
    pub clock: Clock,
    pub chain: Rc<RefCell<Chain>>,
    pub database: SimDatabase,
    pub twins: Rc<[Twin]>,
    pub record: Rc<RefCell<Record>>,
    pub answered: Rc<Cell<u64>>,
    pub clients: Tasks,
    /// Those that need not end.
    pub background: Tasks,
}

impl World {
    /// It has a twin for each of the `lags_ms`. They have written the base, and each customer has a number and 1,000 dollars.
    pub fn new(clock: Clock, lags_ms: &[u64], limits: Limits) -> World {
        let chain = Chain::new(&clock);
        let empty = Store::of(&Books::whole(chain.net.empty_head(NORTH)));
        let (chain, database) = (
            Rc::new(RefCell::new(chain)),
            SimDatabase::new(&clock, empty),
        );
        let answered = Rc::<Cell<u64>>::default();
        let twins = lags_ms.iter().map(|&lag_ms| {
            Twin::new(Machine {
                clock: clock.clone(),
                chain: chain.clone(),
                database: database.clone(),
                answered: answered.clone(),
                holds: Rc::default(),
                lag_ms,
                distance_ms: Rc::default(),
                limits,
            })
        });
        let mut world = World {
            twins: twins.collect(),
            clock,
            chain,
            database,
            record: Rc::default(),
            answered,
            clients: Tasks::default(),
            background: Tasks::default(),
        };
        world.finish(world.client().open_the_books());
        world
    }

    /// It tries the twins at random.
    pub fn client(&self) -> Client {
        Client {
            clock: self.clock.clone(),
            chain: self.chain.clone(),
            database: self.database.clone(),
            twins: self.twins.clone(),
            record: self.record.clone(),
            answered: self.answered.clone(),
            only: None,
        }
    }

    pub fn client_of(&self, twin: usize) -> Client {
        Client {
            only: Some(twin),
            ..self.client()
        }
    }

    /// Its result does not matter, but it must end.
    pub fn start<T>(&mut self, work: impl Future<Output = T> + 'static) {
        self.clients.spawn(async { drop(work.await) });
    }

    /// Those that saved profiles lack, as from a gateway's spare copy.
    pub fn put_back_details(&self) {
        let (tables, record) = (
            &mut self.database.server.borrow_mut().tables,
            self.record.borrow(),
        );
        let lost = tables
            .lost
            .values()
            .map(|it| (*it, record.contacts[it].clone()));
        tables.contacts.extend(lost);
    }

    pub fn tick(&mut self) {
        self.clock.tick();
        self.chain.borrow_mut().tick();
        self.database.tick();
        self.clients.poll();
        self.background.poll();
        self.twins.iter().for_each(Twin::tick);
    }

    pub fn pass_ms(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.tick());
    }

    #[track_caller]
    pub fn run_until(&mut self, what: &str, mut holds: impl FnMut(&World) -> bool) {
        let end_ms = self.clock.ms() + 60_000;
        while !holds(self) {
            assert!(
                self.clock.ms() < end_ms,
                "no progress: {what} within a minute"
            );
            self.tick();
        }
    }

    #[track_caller]
    pub fn finish<T: 'static>(&mut self, work: impl Future<Output = T> + 'static) -> T {
        let result = Rc::new(RefCell::new(None));
        let place = result.clone();
        (self.clients).spawn(async move { drop(place.replace(Some(work.await))) });
        self.run_until("the client does not end", |_| result.borrow().is_some());
        result.take().unwrap()
    }
}
