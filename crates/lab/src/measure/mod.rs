//! The figures of a run, in forms that are small and that several hosts' can be added in.

mod floor;
mod latencies;
mod meter;
mod slowest;
mod tally;

pub use floor::signature_floor_us;
pub use latencies::Latencies;
pub use meter::{Count, Meter, Sample, Usage, cpu_s, disk_mb};
pub use slowest::SlowPayment;
pub use tally::{Heard, PhaseTally, SLICE_S, TICK, Tally, Tick};
