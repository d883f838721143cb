//! What each process takes of the machine, phase by phase.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::premises::Premises;
use crate::clock::{Clock, micros};
use crate::measure::cpu_s;
use crate::workload::Workload;

/// The lab's own process: the back ends and the links.
pub const LOAD: &str = "load";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PhaseUsage {
    pub phase: String,
    /// The mean number that each process kept busy. A database's includes its children's.
    pub cores: BTreeMap<String, f64>,
    /// By firm, when the phase ended.
    pub gateway_memory_mb: BTreeMap<String, f64>,
}

impl PhaseUsage {
    /// With another host's.
    pub fn plus(mut self, other: PhaseUsage) -> PhaseUsage {
        for (process, cores) in other.cores {
            *self.cores.entry(process).or_default() += cores;
        }
        self.gateway_memory_mb.extend(other.gateway_memory_mb);
        self
    }
}

pub async fn measure(workload: &Workload, premises: &[Premises], clock: Clock) -> Vec<PhaseUsage> {
    clock.until(0).await;
    let (mut before, mut phases) = (cpu_times_s(premises), Vec::new());
    for (start_s, phase) in workload.timed_phases() {
        clock.until(micros(start_s + phase.duration_s)).await;
        let after = cpu_times_s(premises);
        let cores = |(name, cpu_s): (&String, &f64)| {
            (name.clone(), (cpu_s - before[name]) / phase.duration_s)
        };
        let memory = |it: &Premises| (it.name.clone(), it.gateway.server.lock().memory_mb());
        phases.push(PhaseUsage {
            phase: phase.name.clone(),
            cores: after.iter().map(cores).collect(),
            gateway_memory_mb: premises.iter().map(memory).collect(),
        });
        before = after;
    }
    phases
}

fn cpu_times_s(premises: &[Premises]) -> BTreeMap<String, f64> {
    let mut times = BTreeMap::from([(LOAD.into(), cpu_s(std::process::id()).unwrap_or(0.0))]);
    for firm in premises {
        times.extend(
            firm.servers()
                .map(|(role, it)| (format!("{} {role}", firm.name), it.lock().cpu_s())),
        );
    }
    times
}
