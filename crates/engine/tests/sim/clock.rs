//! Virtual time and the run's randomness, which all parts share.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::task::Poll;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_ledger::Hash;

#[derive(Clone)]
pub struct Clock(Rc<(Cell<u64>, RefCell<ChaCha8Rng>)>);

impl Clock {
    pub fn new(seed: u64) -> Clock {
        Clock(Rc::new((0.into(), ChaCha8Rng::seed_from_u64(seed).into())))
    }

    pub fn ms(&self) -> u64 {
        self.0.0.get()
    }

    pub fn tick(&self) {
        self.0.0.set(self.ms() + 1);
    }

    pub fn draw(&self, range: Range<u64>) -> u64 {
        self.0.1.borrow_mut().random_range(range)
    }

    pub fn one_in(&self, count: u64) -> bool {
        self.draw(0..count) == 0
    }

    pub fn pick<T: Clone>(&self, among: &[T]) -> T {
        among[self.draw(0..among.len() as u64) as usize].clone()
    }

    pub fn hash(&self) -> Hash {
        Hash(self.0.1.borrow_mut().random())
    }

    /// A time that much later.
    pub fn after(&self, delay_ms: Range<u64>) -> u64 {
        self.ms() + self.draw(delay_ms)
    }

    /// Every task is polled at every tick, so nothing needs waking.
    pub async fn until(&self, mut holds: impl FnMut() -> bool) {
        let mut poll = || {
            if holds() {
                Poll::Ready(())
            } else {
                Poll::Pending
            }
        };
        std::future::poll_fn(|_| poll()).await;
    }

    pub async fn sleep(&self, delay_ms: Range<u64>) {
        let end = self.after(delay_ms);
        self.until(|| self.ms() >= end).await;
    }
}

/// Work that goes on until it ends or is dropped.
#[derive(Default)]
pub struct Tasks(Vec<std::pin::Pin<Box<dyn Future<Output = ()>>>>);

impl Tasks {
    pub fn spawn(&mut self, task: impl Future<Output = ()> + 'static) {
        self.0.push(Box::pin(task));
    }

    pub fn poll(&mut self) {
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        (self.0).retain_mut(|it| it.as_mut().poll(&mut context).is_pending());
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
