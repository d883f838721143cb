//! Reading rows by their keys. All who ask while one read runs share the next, so a thousand take as few round trips as one.

use std::sync::Arc;

use tokio::sync::{mpsc, oneshot};
use trellis_books::Books as Rows;

use super::working::{Phones, WorkingSet};
use crate::database;
use crate::error::ApiError;

const MOST_AT_ONCE: usize = 8_192;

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

/// Each in the queue has a caller that waits, which bounds it.
pub struct Lookups(mpsc::UnboundedSender<Box<dyn Lookup>>);

impl Lookups {
    /// Its task ends when it is dropped.
    pub fn new(working: Arc<WorkingSet>) -> Lookups {
        let (sender, mut queue) = mpsc::unbounded_channel::<Box<dyn Lookup>>();
        tokio::spawn(async move {
            let mut group = Vec::new();
            while queue.recv_many(&mut group, MOST_AT_ONCE).await > 0 {
                let read = run_all(&working, &mut group).await.map_err(ApiError::from);
                group.drain(..).for_each(|it| it.answer(read.clone()));
            }
        });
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

async fn run_all(working: &WorkingSet, group: &mut [Box<dyn Lookup>]) -> database::Result<()> {
    let run = |rows: &mut Rows| {
        group.iter_mut().for_each(|it| it.run(rows));
        Ok(())
    };
    working
        .read(working.catch_up().await?, &mut Phones::default(), run)
        .await
}
