//! Quorum sets, and the questions that federated voting asks of them.
//!
//! A set of nodes *satisfies* a quorum set if it holds at least `threshold` of its members. A *quorum* is a
//! non-empty set that satisfies the quorum set of each of its members. A set *blocks* a node if that node's
//! quorum set cannot be satisfied without it. A node counts toward its own threshold only where its quorum
//! set names it.

pub mod analysis;
mod circuit;
mod fbas;
mod node_set;
mod quorum_set;

pub use fbas::Fbas;
pub use node_set::{MAX_NODES, NodeId, NodeSet};
pub use quorum_set::QuorumSet;
