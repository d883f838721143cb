//! The answer to `/ready`. Anyone may ask, so those who ask at about the same time share one query. Otherwise strangers
//! could keep all of the database's connections busy.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use crate::books::Books;
use crate::error::ApiError;

const SHARED_FOR: Duration = Duration::from_millis(20);

type Query = Shared<BoxFuture<'static, Result<(), ApiError>>>;

/// The last query, and when it began.
#[derive(Default)]
pub struct Probe(Mutex<Option<(Instant, Query)>>);

impl Probe {
    pub fn check_ready(&self, books: &Arc<Books>) -> Query {
        let mut last = self.0.lock();
        last.take_if(|(began, _)| began.elapsed() > SHARED_FOR);
        let (_, query) = last.get_or_insert_with(|| {
            let books = books.clone();
            let query = async move { books.check_ready().await };
            (Instant::now(), query.boxed().shared())
        });
        query.clone()
    }
}
