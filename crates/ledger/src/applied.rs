//! The leaves and outputs of one ledger.

use crate::genesis::OUTPUTS;
use crate::{Confirmation, Hash, OUTPUT_BYTES, merkle};

/// What a ledger did, for the store to write and for clients to hear.
#[derive(Clone, Debug, Default)]
pub struct Applied {
    /// The new outputs, laid end to end.
    pub created: Vec<u8>,
    pub confirmations: Vec<Confirmation>,
}

/// What a header says of an [`Applied`].
#[derive(Debug)]
pub(crate) struct Commitments {
    pub confirmed: Hash,
    pub created: Hash,
}

impl Applied {
    pub(crate) fn with_room_for(payments: usize) -> Applied {
        // Most payments make two outputs: the payee's and the change.
        Applied {
            created: Vec::with_capacity(payments * 5 / 2 * OUTPUT_BYTES),
            confirmations: Vec::with_capacity(payments),
        }
    }

    pub(crate) fn commitments(&self) -> Commitments {
        let confirmed = merkle::root(Confirmation::leaves(&self.confirmations));
        Commitments {
            confirmed,
            created: OUTPUTS.hash(&self.created),
        }
    }

    pub fn output_count(&self) -> u64 {
        (self.created.len() / OUTPUT_BYTES) as u64
    }
}
