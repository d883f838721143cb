//! Telling a machine's present process from its earlier ones.

/// One run of a machine's process. What was meant for an earlier one is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Incarnation {
    pub machine: usize,
    pub number: u64,
}
