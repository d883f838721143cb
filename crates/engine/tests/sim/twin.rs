//! A machine of the firm's, and the process that runs on it, if any.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use crate::clock::Tasks;
use crate::driver::{Driver, Holds, Machine};

/// It is emptied when the process dies, by which its clients know.
pub type Running = Rc<RefCell<Option<Driver>>>;

pub struct Twin {
    pub machine: Machine,
    running: RefCell<Running>,
    starting: RefCell<Tasks>,
    pub paused_until_ms: Cell<u64>,
    start_ms: Cell<Option<u64>>,
}

impl Twin {
    pub fn new(machine: Machine) -> Twin {
        Twin {
            machine,
            running: RefCell::default(),
            starting: RefCell::default(),
            paused_until_ms: 0.into(),
            start_ms: Some(0).into(),
        }
    }

    pub fn running(&self) -> Running {
        self.running.borrow().clone()
    }

    /// It must be running.
    pub fn ask<T>(&self, find: impl FnOnce(&Driver) -> T) -> T {
        find(self.running().borrow().as_ref().unwrap())
    }

    /// Another process starts at that time.
    pub fn kill(&self, start_ms: u64) {
        self.running.take().take();
        self.starting.take();
        self.start_ms.set(Some(start_ms));
    }

    pub fn heal(&self) {
        self.start_ms.set(self.start_ms.get().map(|_| 0));
        self.paused_until_ms.set(0);
        let Holds {
            nodes,
            fetches,
            numbers,
            saves,
        } = &*self.machine.holds;
        for until_ms in [nodes, fetches, numbers, saves] {
            until_ms.set(0);
        }
    }

    pub fn tick(&self) {
        let now_ms = self.machine.clock.ms();
        if self.start_ms.get().is_some_and(|it| it <= now_ms) {
            self.start_ms.set(None);
            let (place, machine) = (self.running(), self.machine.clone());
            self.starting.borrow_mut().spawn(async move {
                let driver = Driver::start(machine).await;
                place.replace(Some(driver));
            });
        }
        if now_ms >= self.paused_until_ms.get() {
            self.starting.borrow_mut().poll();
            self.running()
                .borrow_mut()
                .iter_mut()
                .for_each(Driver::tick);
        }
    }
}
