//! What the working set's threads show of it.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use trellis_books::rows::Head;
use trellis_engine::Unanswered;

use super::backlog::{Backlog, Lag};
use crate::books::news::LatestNews;
use crate::books::position::Position;
use crate::database::{Database, DatabaseError};
use crate::error::{ApiError, ErrorCode};

pub struct Shared {
    pub(super) database: Database,
    pub position: Arc<Position>,
    lag: watch::Sender<Lag>,
    backlog: Mutex<Backlog>,
    /// That of the last exchange or fetch which failed.
    pub(super) failure: Mutex<Option<ApiError>>,
    pub news: LatestNews,
}

impl Shared {
    pub(super) fn new(database: &Database, head: Arc<Head>) -> Shared {
        Shared {
            database: database.as_saved(),
            position: Position::new(head.clone()).into(),
            lag: watch::Sender::default(),
            backlog: Backlog::new(0, head).into(),
            failure: Mutex::default(),
            news: LatestNews::default(),
        }
    }

    pub fn head(&self) -> Arc<Head> {
        self.position.head()
    }

    pub fn heads(&self) -> watch::Receiver<Arc<Head>> {
        self.position.heads()
    }

    pub fn lag(&self) -> Lag {
        *self.lag.borrow()
    }

    pub async fn until(&self, holds: impl FnMut(&Lag) -> bool) {
        let _ = self.lag.subscribe().wait_for(holds).await;
    }

    /// Returns once all that is posted now has been saved, or forgotten.
    pub async fn saved(&self) {
        let posted = self.lag().posted;
        self.until(|lag| lag.saved >= posted).await;
    }

    pub fn with_backlog<T>(&self, change: impl FnOnce(&mut Backlog) -> T) -> T {
        let mut backlog = self.backlog.lock();
        let outcome = change(&mut backlog);
        if self.lag() != backlog.lag() {
            self.lag.send_replace(backlog.lag());
        }
        outcome
    }

    /// Only whoever writes knows why books are not ready.
    pub fn explain(&self, why: Unanswered) -> ApiError {
        match why {
            Unanswered::Full => ErrorCode::TryLater
                .because("the gateway is overloaded; send the same request again"),
            Unanswered::Failed => (self.failure.lock().clone()).expect("it is noted first"),
            Unanswered::Behind | Unanswered::Unready => DatabaseError::Behind.into(),
        }
    }
}
