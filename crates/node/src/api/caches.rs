//! Costly results that many clients ask for.

use std::collections::VecDeque;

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
#[derive(Default)]
pub(crate) struct VerifiedSeals(Mutex<VecDeque<SealedLedger>>);

struct SealedLedger {
    sequence: u64,
    seals: Vec<Seal>,
}

impl VerifiedSeals {
    pub fn on(&self, sequence: u64) -> Vec<Seal> {
        let ledgers = self.0.lock();
        let found = ledgers.iter().find(|ledger| ledger.sequence == sequence);
        found.map(|ledger| ledger.seals.clone()).unwrap_or_default()
    }

    pub fn keep(&self, sequence: u64, seals: Vec<Seal>) {
        let mut ledgers = self.0.lock();
        ledgers.retain(|ledger| ledger.sequence != sequence);
        ledgers.push_front(SealedLedger { sequence, seals });
        ledgers.truncate(MAX_VERIFIED_LEDGERS);
    }
}
