//! The **working set:** the rows that are in use, in memory, as the last proven ledger has left them.
//!
//! One thread owns it, and runs the [`Engine`]. A second hands out what that finds, so that the first wakes nobody and frees
//! little. Ledgers are posted here, and [saved](super::saving) behind.

mod backlog;
mod courier;
mod driver;
pub(super) mod exchange;
mod fetching;
mod shared;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Sender, channel};

use tokio::sync::oneshot;
use trellis_books::rows::{Address, Answered, Head};
use trellis_books::{Asked, Authority, Books as Rows, Grounds, Id, Request, Stamp, Stop};
use trellis_engine::{
    Asker, Engine, Limits, Look, Outcome, ReadLedger, Step, Unanswered, Unposted,
};
use trellis_ledger::Hash;

pub use self::backlog::Unsaved;
pub use self::driver::Author;
use self::driver::{Driver, Input};
use self::shared::Shared;
use super::loading::read_head;
use super::memory::Trust;
use crate::database::{Database, DatabaseError, Result, Session};
use crate::error::Reply;

/// The grounds of a request that has just come. Keep them through all its attempts.
pub fn grounds(authority: impl Into<Authority>) -> Grounds {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    Grounds::new(authority.into(), Stamp(NEXT.fetch_add(1, Ordering::SeqCst)))
}

/// Its threads end when it is dropped.
pub struct WorkingSet {
    inbox: Sender<Input>,
    shared: Arc<Shared>,
}

impl std::ops::Deref for WorkingSet {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}

impl WorkingSet {
    /// Also returns a task that panics if a thread does.
    pub fn start(
        database: &Database,
        network: Hash,
        head: Arc<Head>,
    ) -> (WorkingSet, impl Future<Output = Infallible> + use<>) {
        let limits = Limits::default();
        let limits = match cfg!(test) {
            true => Limits {
                generation_rows: 4,
                ..limits
            },
            false => limits,
        };
        let engine = Engine::new(Head::clone(&head), network, limits);
        let shared = Arc::new(Shared::new(database, head));
        let ((inbox, inputs), (parcels, to_deliver)) = (channel(), channel());
        let (driver, for_courier) = (
            Driver::new(engine, shared.clone(), inbox.clone(), parcels),
            shared.clone(),
        );
        let ends = [
            spawn_thread("engine", move || driver.run(inputs)),
            spawn_thread("courier", move || courier::run(&for_courier, to_deliver)),
        ];
        let watch = async move {
            match futures_util::future::select_all(ends).await.0 {
                Ok(()) => std::future::pending().await,
                Err(_) => panic!("a thread of the books has panicked"),
            }
        };
        (WorkingSet { inbox, shared }, watch)
    }

    fn send(&self, input: Input) {
        let _ = self.inbox.send(input);
    }

    /// Returns once what it leads to can be seen here.
    async fn tell(&self, change: impl FnOnce(&mut Engine) + Send + 'static) {
        let (done, is_done) = oneshot::channel();
        self.send(Input::Change(Box::new(change), Some(done)));
        let _ = is_done.await;
    }

    pub fn begin_writing(&self, author: impl Author + 'static) {
        self.send(Input::Author(Box::new(author)));
    }

    /// Has the [`Author`] brief the engine again.
    pub fn rouse(&self) {
        self.send(Input::Change(Box::new(|_| {}), None));
    }

    pub fn ask(&self, asked: Asked, asker: impl Asker + 'static) {
        self.send(Input::Ask(asked.into(), Box::new(asker)));
    }

    /// See [`Books::look`](super::Books::look).
    pub async fn look<T: Send + 'static>(
        &self,
        find: impl FnMut(&mut Rows) -> T + Send + 'static,
    ) -> Reply<T> {
        let ((reply, answer), found) = (oneshot::channel(), None);
        self.send(Input::Look(Box::new(Looking { find, found, reply })));
        (answer.await.expect("no look panics")).map_err(|why| self.explain(why))
    }

    /// The answer under `id`, once that is not pending. It passes no fence, so the caller must have seen it pending.
    pub async fn watch(&self, id: Id) -> Reply<Option<Answered>> {
        let (reply, answer) = oneshot::channel();
        self.send(Input::Watch(id, Box::new(Waiting(reply))));
        let outcome = answer.await.expect("no watch panics");
        Ok(outcome.map_err(|why| self.explain(why))?.answer)
    }

    /// Returns once memory has a ledger that closed since it was called.
    pub async fn catch_up(&self) -> Reply<()> {
        let (reply, answer) = oneshot::channel();
        let (request, grounds) = (Request::CatchUp, grounds(Authority::Gateway));
        self.ask(Asked { request, grounds }, Waiting(reply));
        let outcome = answer.await.expect("no request panics");
        outcome.map(drop).map_err(|why| self.explain(why))
    }

    /// The newest head, even if that is behind, and a read of the database that is no newer.
    pub async fn newest(&self) -> Result<(Arc<Head>, Session)> {
        let saved = self.lag().saved;
        let mut session = self.database.even_if_behind().rows().await?;
        self.meet(read_head(&mut session).await?, saved).await;
        Ok((self.head(), session))
    }

    /// If the database's `head` is ahead, has gone back or is on another chain, memory starts again from there. `saved` is from
    /// before it was read.
    pub async fn meet(&self, head: Head, saved: Step) {
        self.tell(move |engine| engine.meet(head, saved)).await;
    }

    /// Forgets all that is not saved. Those ledgers will be posted again.
    pub async fn forget_unsaved(&self) {
        let head = self.with_backlog(|it| Head::clone(it.saved_head()));
        self.tell(move |engine| engine.start_from(head)).await;
    }

    pub fn note_saved(&self, step: Step, head: Arc<Head>) {
        self.with_backlog(|it| it.note_saved(step, head));
        self.send(Input::Change(Box::new(move |it| it.note_saved(step)), None));
    }

    /// Posts a ledger, and returns the addresses that it adds. It does nothing unless memory stays at the head that the ledger was
    /// read for.
    pub async fn post(
        &self,
        mut ledger: ReadLedger,
        trust: Option<Trust>,
    ) -> Result<std::result::Result<Vec<Address>, Stop>> {
        ledger.contacts = fetching::contacts(&self.database, ledger.extract()).await?;
        let (reply, posted) = oneshot::channel();
        self.send(Input::Ledger(
            ledger.into(),
            courier::Poster { trust, reply },
        ));
        match posted.await.expect("no posting panics") {
            Ok(addresses) => Ok(Ok(addresses)),
            Err(Unposted::Moved) => Ok(Ok(Vec::new())),
            Err(Unposted::Stopped(stop)) => Ok(Err(stop)),
            Err(Unposted::Failed) => {
                self.database.guard().check()?;
                Err(DatabaseError::Told(
                    self.explain(Unanswered::Failed).message,
                ))
            }
        }
    }
}

impl Drop for WorkingSet {
    fn drop(&mut self) {
        self.send(Input::End);
    }
}

/// What it returns is an error if the thread has panicked.
fn spawn_thread(name: &str, work: impl FnOnce() + Send + 'static) -> oneshot::Receiver<()> {
    let ((ended, end), runtime) = (oneshot::channel(), tokio::runtime::Handle::current());
    let spawned = std::thread::Builder::new()
        .name(name.into())
        .spawn(move || {
            let _runtime = runtime.enter();
            work();
            let _ = ended.send(());
        });
    spawned.expect("a process can have a few threads");
    end
}

struct Looking<F, T> {
    find: F,
    found: Option<T>,
    reply: oneshot::Sender<std::result::Result<T, Unanswered>>,
}

impl<F: FnMut(&mut Rows) -> T + Send, T: Send> Look for Looking<F, T> {
    fn run(&mut self, rows: &mut Rows) {
        self.found = Some((self.find)(rows));
    }

    fn end(self: Box<Self>, read: std::result::Result<(), Unanswered>) {
        let Looking { found, reply, .. } = *self;
        let _ = reply.send(read.map(|()| found.expect("a read runs each look")));
    }
}

struct Waiting(oneshot::Sender<std::result::Result<Outcome, Unanswered>>);

impl Asker for Waiting {
    fn is_waiting(&self) -> bool {
        !self.0.is_closed()
    }

    fn end(self: Box<Self>, outcome: std::result::Result<Outcome, Unanswered>) {
        let _ = self.0.send(outcome);
    }
}
