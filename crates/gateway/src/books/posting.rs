//! The transaction that posts ledgers.
