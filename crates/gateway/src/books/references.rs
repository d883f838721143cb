//! The reference that a customer gives a payment, a payment request or a hold.

use trellis_ledger::MAX_REFERENCE_BYTES;

/// A record can hold one that is too long for an index, and none may stop posting.
pub(super) fn reference_column(reference: &[u8]) -> Option<String> {
    (1..=MAX_REFERENCE_BYTES)
        .contains(&reference.len())
        .then(|| hex::encode(reference))
}

/// A wallet's need not be text.
pub(super) fn reference_text(reference: &[u8]) -> Option<String> {
    String::from_utf8(reference.into())
        .ok()
        .filter(|it| !it.is_empty())
}
