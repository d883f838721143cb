//! What one node spent in one phase.

use serde::{Deserialize, Serialize};

use super::Readings;

/// Of a process: all its processor time, the kernel's part of that, and how long its threads waited for a core.
pub(super) const CPU: &str = "cpu_s";
pub(super) const KERNEL: &str = "kernel_s";
pub(super) const RUNNABLE: &str = "runnable_s";

/// Means over the phase.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NodeSpending {
    pub computing_cores: f64,
    pub kernel_cores: f64,
    /// Those that could have run, but had no core.
    pub runnable_threads: f64,
    pub syncs_under_way: f64,
    /// All that crossed its link, if that is capped, and otherwise only its peers' messages.
    pub in_mbit_s: f64,
    pub out_mbit_s: f64,
    /// How long bytes waited for a capped link.
    pub in_wait_s: f64,
    pub out_wait_s: f64,
}

impl NodeSpending {
    /// Whether [`NodeSpending::new`] needs that counter.
    pub(super) fn reads(name: &str) -> bool {
        let prefixes = [
            "trellis_link_",
            "trellis_sync_",
            "trellis_sent_bytes",
            "trellis_received_bytes",
        ];
        [CPU, KERNEL, RUNNABLE].contains(&name) || prefixes.iter().any(|it| name.starts_with(it))
    }

    pub(super) fn new(rates: &Readings) -> NodeSpending {
        let sum = |prefix: &str| {
            let named = rates.iter().filter(|it| it.0.starts_with(prefix));
            named.fold(0.0, |sum, it| sum + it.1)
        };
        // A peer's message counts whole as soon as it begins, which on a full link can be long before it has come.
        let mbit_s = |way, of_peers| {
            let capped = rates.get(&format!("trellis_link_{way}_bytes_total"));
            capped.copied().unwrap_or(sum(of_peers)) * 8.0 / 1e6
        };
        let wait_s = |way| {
            let of = |part| sum(&format!("trellis_link_{way}_wait_seconds_{part}"));
            of("sum") / of("count").max(f64::MIN_POSITIVE)
        };
        NodeSpending {
            computing_cores: sum(CPU) - sum(KERNEL),
            kernel_cores: sum(KERNEL),
            runnable_threads: sum(RUNNABLE),
            syncs_under_way: sum("trellis_sync_seconds_sum"),
            in_mbit_s: mbit_s("in", "trellis_received_bytes"),
            out_mbit_s: mbit_s("out", "trellis_sent_bytes"),
            in_wait_s: wait_s("in"),
            out_wait_s: wait_s("out"),
        }
    }
}
