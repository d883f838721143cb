//! Where the books in memory stand.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::watch;
use trellis_books::rows::Head;

pub struct Position {
    head: watch::Sender<Arc<Head>>,
    era: AtomicU64,
}

impl Position {
    pub fn new(head: Arc<Head>) -> Position {
        let (head, era) = (watch::Sender::new(head), AtomicU64::new(0));
        Position { head, era }
    }

    pub fn head(&self) -> Arc<Head> {
        self.head.borrow().clone()
    }

    pub fn heads(&self) -> watch::Receiver<Arc<Head>> {
        self.head.subscribe()
    }

    /// It rises at each posted erasure, and whenever memory starts again and so may have passed over one.
    pub fn era(&self) -> u64 {
        self.era.load(Ordering::SeqCst)
    }

    /// Call it before the head moves.
    pub fn begin_era(&self) {
        self.era.fetch_add(1, Ordering::SeqCst);
    }

    pub fn move_to(&self, head: Arc<Head>) {
        self.head.send_replace(head);
    }
}
