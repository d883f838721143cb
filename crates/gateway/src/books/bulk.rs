//! The bulk deposits that the database has only by their ids.
//!
//! A flood of dust is megabytes in each ledger, and writing those would hold up that ledger's other payments. So they
//! wait in memory. After a restart, at a twin, or once memory is full, their ledger is downloaded again. The id was
//! recorded from a proven ledger and covers all that is credited, so no node is believed.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use trellis_client::{Client, MAX_REPLY_BYTES};
use trellis_ledger::{Hash, Ledger, Payment};

use crate::database::{DatabaseError, Result};

/// Any one ledger fits.
const MAX_KEPT_BYTES: usize = MAX_REPLY_BYTES;

#[derive(Default)]
pub struct Bulk {
    nodes: Vec<Client>,
    /// The node that last gave a ledger.
    favourite: AtomicUsize,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    by_first_output: BTreeMap<u64, Payment>,
    bytes: usize,
}

impl Bulk {
    pub fn new(nodes: Vec<Client>) -> Bulk {
        Bulk {
            nodes,
            ..Bulk::default()
        }
    }

    /// If there is no room, those that would be credited last give way.
    pub fn keep(&self, first_output: u64, payment: Payment) {
        let mut kept = self.kept.lock();
        kept.bytes += payment.bytes().len();
        let replaced = kept.by_first_output.insert(first_output, payment);
        kept.bytes -= replaced.map_or(0, |payment| payment.bytes().len());
        while kept.bytes > MAX_KEPT_BYTES
            && let Some((_, last)) = kept.by_first_output.pop_last()
        {
            kept.bytes -= last.bytes().len();
        }
    }

    pub fn forget_before(&self, output: u64) {
        let mut kept = self.kept.lock();
        while let Some(first) = kept.by_first_output.first_entry()
            && *first.key() < output
        {
            kept.bytes -= first.remove().bytes().len();
        }
    }

    /// The payment with that id, which `ledger` applied.
    pub async fn find(
        &self,
        network: &Hash,
        id: Hash,
        ledger: u64,
        first_output: u64,
    ) -> Result<Payment> {
        let kept = self.kept.lock().by_first_output.get(&first_output).cloned();
        if let Some(payment) = kept.filter(|payment| payment.view().id(network) == id) {
            return Ok(payment);
        }
        let first = self.favourite.load(Ordering::Relaxed);
        for place in (first..self.nodes.len()).chain(0..first) {
            if let Ok(found) = self.nodes[place].ledger(ledger).await
                && let Some(payment) = self.keep_from(&found, network, id)
            {
                self.favourite.store(place, Ordering::Relaxed);
                return Ok(payment);
            }
        }
        Err(DatabaseError::LedgerNeeded(ledger))
    }

    /// Returns the payment with that id, and keeps it and the bulk after it, which will be wanted next.
    fn keep_from(&self, ledger: &Ledger, network: &Hash, id: Hash) -> Option<Payment> {
        let bulk = ledger.applied().filter(|(it, _)| it.outputs().len() > 1);
        let mut wanted = None;
        for (payment, first_output) in bulk.skip_while(|(it, _)| it.id(network) != id) {
            let payment = payment.to_payment();
            wanted.get_or_insert_with(|| payment.clone());
            self.keep(first_output, payment);
        }
        wanted
    }
}
