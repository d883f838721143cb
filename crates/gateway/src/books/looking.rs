//! Reading rows by their keys. All who ask while one read runs share the next, so a thousand take as few round trips as one.
//!
//! Most find their rows in memory, and only need to know that it is not behind. They do not wait for the fetches of the rest.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::sleep;
use trellis_books::Books as Rows;

use super::working::{Phones, WorkingSet};
use crate::error::ApiError;

const MOST_AT_ONCE: usize = 8_192;
const FETCHES_AT_ONCE: usize = 3;
/// A round trip costs as much processor time as dozens of rows, so under load they begin at least this far apart.
const CHECK_GAP: Duration = Duration::from_millis(1);
const FETCH_GAP: Duration = Duration::from_millis(5);

trait Lookup: Send {
    fn run(&mut self, rows: &mut Rows);
    /// With what the last run found, unless the read has failed.
    fn answer(self: Box<Self>, read: Result<(), ApiError>);
}

struct Asked<F, T> {
    find: F,
    found: Option<T>,
    reply: oneshot::Sender<Result<T, ApiError>>,
}

impl<F: FnMut(&mut Rows) -> T + Send, T: Send> Lookup for Asked<F, T> {
    fn run(&mut self, rows: &mut Rows) {
        self.found = Some((self.find)(rows));
    }

    fn answer(self: Box<Self>, read: Result<(), ApiError>) {
        let Asked { found, reply, .. } = *self;
        let found = read.map(|()| found.expect("a read runs each lookup"));
        let _ = reply.send(found);
    }
}

type Group = Vec<Box<dyn Lookup>>;

/// Each in the queue has a caller that waits, which bounds it.
pub struct Lookups(UnboundedSender<Box<dyn Lookup>>);

impl Lookups {
    /// Its tasks end when it is dropped.
    pub fn new(working: Arc<WorkingSet>) -> Lookups {
        let ((sender, new), (missing, missed)) = (unbounded_channel(), unbounded_channel());
        tokio::spawn(answer_from_memory(working.clone(), new, missing));
        tokio::spawn(answer_by_fetching(working, missed));
        Lookups(sender)
    }

    pub async fn look<T: Send + 'static>(
        &self,
        find: impl FnMut(&mut Rows) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let (reply, answer) = oneshot::channel();
        let found = None;
        let _ = self.0.send(Box::new(Asked { find, found, reply }));
        answer.await.expect("no lookup panics")
    }
}

/// Passes on the rest, with the ledger that their askers may know of.
async fn answer_from_memory(
    working: Arc<WorkingSet>,
    mut new: UnboundedReceiver<Box<dyn Lookup>>,
    missing: UnboundedSender<(u64, Box<dyn Lookup>)>,
) {
    let (mut group, mut done) = (Group::new(), Group::new());
    while let count @ 1.. = new.recv_many(&mut group, MOST_AT_ONCE).await {
        match working.catch_up().await {
            Ok(promised) => {
                let run = |rows: &mut Rows| run_all(rows, &mut group, &mut done);
                working.glance(promised, run).await;
                group
                    .drain(..)
                    .for_each(|it| _ = missing.send((promised, it)));
                answer_all(&mut done, Ok(()));
            }
            Err(error) => answer_all(&mut group, Err(error.into())),
        }
        if count > 1 {
            sleep(CHECK_GAP).await;
        }
    }
}

async fn answer_by_fetching(
    working: Arc<WorkingSet>,
    mut missed: UnboundedReceiver<(u64, Box<dyn Lookup>)>,
) {
    let (places, mut waiting) = (Arc::new(Semaphore::new(FETCHES_AT_ONCE)), Vec::new());
    while let Ok(place) = places.clone().acquire_owned().await
        && let count @ 1.. = missed.recv_many(&mut waiting, MOST_AT_ONCE).await
    {
        let (working, promised) = (working.clone(), waiting[count - 1].0);
        let mut group = Group::from_iter(waiting.drain(..).map(|(_, it)| it));
        tokio::spawn(async move {
            let (_place, mut done) = (place, Group::new());
            let run = |rows: &mut Rows| {
                run_all(rows, &mut group, &mut done);
                Ok(())
            };
            let read = working.read(promised, &mut Phones::default(), run).await;
            answer_all(&mut done, Ok(()));
            answer_all(&mut group, read.map_err(ApiError::from));
        });
        if count > 1 {
            sleep(FETCH_GAP).await;
        }
    }
}

/// Moves those that had all their rows to `done`.
fn run_all(rows: &mut Rows, group: &mut Group, done: &mut Group) {
    done.extend(group.extract_if(.., |it| {
        let misses = rows.tables.misses();
        it.run(rows);
        rows.tables.misses() == misses
    }));
}

fn answer_all(group: &mut Group, read: Result<(), ApiError>) {
    group.drain(..).for_each(|it| it.answer(read.clone()));
}
