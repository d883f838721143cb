//! Payments, batches, headers, apply, the trust map and receipts.
