//! The payouts that were ordered here, until the tables have them. So their rows wait for no save.

use tokio::sync::watch;
use trellis_books::Id;

/// Each with a ledger that has it.
#[derive(Default)]
pub struct Unsaved(watch::Sender<Vec<(Id, u64)>>);

impl Unsaved {
    pub fn add(&self, payout: Id, ledger: u64) {
        self.0.send_modify(|it| it.push((payout, ledger)));
    }

    pub fn additions(&self) -> watch::Receiver<Vec<(Id, u64)>> {
        self.0.subscribe()
    }

    /// Forgets the others.
    pub fn after(&self, saved: u64) -> Vec<Id> {
        self.0.send_if_modified(|it| {
            it.retain(|(_, ledger)| *ledger > saved);
            false
        });
        self.0.borrow().iter().map(|(id, _)| *id).collect()
    }
}
