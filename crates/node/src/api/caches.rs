//! Costly results that many clients ask for.

use hashlink::LruCache;
use parking_lot::Mutex;
use trellis_client::api::Margins;
use trellis_ledger::{Hash, Seal};
use trellis_quorum::NodeSet;

/// With 130 validators, that is 3 MB.
const MAX_VERIFIED_LEDGERS: usize = 256;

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
