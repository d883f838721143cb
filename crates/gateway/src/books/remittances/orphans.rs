//! A gateway that dies or stands still just after an append leaves transfers that nobody offers or cancels.
//!
//! The books do not say which gateway initiated a transfer. But one that no request here attends to, while no twin runs, is
//! an **orphan,** if this database has its details. Those are committed before the append, so any other is from a copy on another
//! database, whose life cannot be seen from here. Two such copies would cancel each other's transfers for ever.
//!
//! A mistake costs only a cancellation, which is safe at any time.

use std::collections::HashSet;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use trellis_ledger::Hash;

use crate::books::batcher::Batcher;
use crate::books::{Books, Kept};

/// If it was offered, its authorizations are usually only a ledger or two behind.
const GRACE: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_millis(200);

pub struct Orphans {
    books: Arc<Books>,
    /// The orders that requests here attend to, by the hash of their details. Each attempt has its own salt.
    attended: Mutex<HashSet<Hash>>,
    has_twin: Batcher<(), bool>,
}

/// It ends when it is dropped.
pub struct Attending<'a>(&'a Orphans, Hash);

impl Orphans {
    /// `name` tells this gateway from its twins.
    pub fn new(books: &Arc<Books>, name: String) -> Orphans {
        let read = async |(books, name): (Arc<Books>, String), askers: Vec<()>| {
            Ok(vec![books.has_running_twin(&name).await?; askers.len()])
        };
        let reader = (books.clone(), name);
        Orphans {
            books: books.clone(),
            attended: Mutex::default(),
            has_twin: Batcher::new(move |askers| read(reader.clone(), askers)),
        }
    }

    pub fn attend(&self, details: Hash) -> Attending<'_> {
        self.attended.lock().insert(details);
        Attending(self, details)
    }

    /// For the order with those `details`, whose transfer is open.
    pub async fn until_orphaned(&self, details: Option<Hash>) {
        let Some(details) = details else {
            return pending().await;
        };
        let is_attended = || self.attended.lock().contains(&details);
        sleep(GRACE).await;
        while is_attended() || self.has_twin.ask(()).await.unwrap_or(true) {
            sleep(PAUSE).await;
        }
        loop {
            match self.books.details(details).await {
                Ok(Kept::Present(_)) => return,
                Ok(_) => pending().await,
                Err(_) => sleep(PAUSE).await,
            }
        }
    }
}

impl Drop for Attending<'_> {
    fn drop(&mut self) {
        self.0.attended.lock().remove(&self.1);
    }
}
