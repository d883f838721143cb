//! The figures of a run, in forms that are small and that several hosts' can be added in.

mod course;
mod floor;
mod latencies;
mod meter;
mod slowest;
mod spending;
mod tally;

pub use course::{Course, Readings};
pub use floor::signature_floor_us;
pub use latencies::{Latencies, SLICE_S, worst_30s_p99_s};
pub use meter::{
    Count, Meter, Sample, Usage, anonymous_mb, cpu_s, disk_mb, family_cpu_s, parse_metrics,
};
pub use slowest::SlowPayment;
pub use spending::NodeSpending;
pub use tally::{Heard, PhaseTally, TICK, Tally, Tick};
