//! The Stellar Consensus Protocol: nomination and ballots over opaque values.
