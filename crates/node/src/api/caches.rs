//! Costly results that many clients ask for.

use std::sync::Arc;

use hashlink::LruCache;
use parking_lot::Mutex;
use trellis_client::api::Margins;
use trellis_ledger::{Hash, ReceiptMaker, Seal};
use trellis_quorum::NodeSet;

/// With 130 validators, that is 3 MB.
const MAX_VERIFIED_LEDGERS: usize = 256;

/// Each holds its ledger.
const MAX_RECEIPT_MAKERS: usize = 4;

/// The last margins that were worked out, and what they were worked out from.
pub(crate) struct CachedMargins {
    pub trust_map: Hash,
    pub present: NodeSet,
    pub margins: Margins,
}

/// The seals that have been found valid, on the ledgers that were asked about last. Every reader who follows the trust
/// map asks about the same ones.
pub(crate) struct VerifiedSeals(Mutex<LruCache<u64, Vec<Seal>>>);

impl Default for VerifiedSeals {
    fn default() -> VerifiedSeals {
        VerifiedSeals(Mutex::new(LruCache::new(MAX_VERIFIED_LEDGERS)))
    }
}

impl VerifiedSeals {
    pub fn on(&self, sequence: u64) -> Vec<Seal> {
        self.0.lock().get(&sequence).cloned().unwrap_or_default()
    }

    pub fn keep(&self, sequence: u64, seals: Vec<Seal>) {
        self.0.lock().insert(sequence, seals);
    }
}

/// Those of the ledgers that were asked about last. A busy wallet wants a receipt for each of its payments in a ledger.
pub(crate) struct ReceiptMakers(Mutex<LruCache<u64, Arc<ReceiptMaker>>>);

impl Default for ReceiptMakers {
    fn default() -> ReceiptMakers {
        ReceiptMakers(Mutex::new(LruCache::new(MAX_RECEIPT_MAKERS)))
    }
}

impl ReceiptMakers {
    pub fn of<E>(
        &self,
        sequence: u64,
        make: impl FnOnce() -> Result<ReceiptMaker, E>,
    ) -> Result<Arc<ReceiptMaker>, E> {
        if let Some(kept) = self.0.lock().get(&sequence) {
            return Ok(kept.clone());
        }
        let made = Arc::new(make()?);
        self.0.lock().insert(sequence, made.clone());
        Ok(made)
    }
}
