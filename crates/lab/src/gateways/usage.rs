//! What each process takes of the machine, phase by phase.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::back_end::BackEnd;
use super::premises::Premises;
use crate::clock::{Clock, micros, seconds};
use crate::measure::{Course, Readings, cpu_s, parse_metrics};
use crate::workload::Workload;

/// The lab's own process: the back ends and the links.
pub const LOAD: &str = "load";
/// A gateway that is frozen gives none.
const METRICS_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PhaseUsage {
    pub phase: String,
    /// The mean number that each process kept busy. A database's includes its children's.
    pub cores: BTreeMap<String, f64>,
    /// By firm, when the phase ended.
    pub gateway_memory_mb: BTreeMap<String, f64>,
    /// By firm, how much the sums and counts of its histograms of time grew in a second.
    pub times: BTreeMap<String, Readings>,
}

impl PhaseUsage {
    /// With another host's.
    pub fn plus(mut self, other: PhaseUsage) -> PhaseUsage {
        for (process, cores) in other.cores {
            *self.cores.entry(process).or_default() += cores;
        }
        self.gateway_memory_mb.extend(other.gateway_memory_mb);
        self.times.extend(other.times);
        self
    }
}

/// `back_ends` are those of `premises`, in the same order.
pub async fn measure(
    workload: &Workload,
    premises: &[Premises],
    back_ends: &[Arc<BackEnd>],
    clock: Clock,
) -> Vec<PhaseUsage> {
    let times = join_all(
        back_ends
            .iter()
            .map(|it| measure_times(workload, it, clock)),
    );
    let (mut phases, times) = tokio::join!(measure_processes(workload, premises, clock), times);
    for (firm, times) in premises.iter().zip(times) {
        for (phase, times) in phases.iter_mut().zip(times) {
            phase.times.insert(firm.name.clone(), times);
        }
    }
    phases
}

async fn measure_processes(
    workload: &Workload,
    premises: &[Premises],
    clock: Clock,
) -> Vec<PhaseUsage> {
    clock.until(0).await;
    let (mut before, mut phases) = (cpu_times_s(premises), Vec::new());
    for (start_s, phase) in workload.timed_phases() {
        clock.until(micros(start_s + phase.duration_s)).await;
        let after = cpu_times_s(premises);
        let cores = |(name, cpu_s): (&String, &f64)| {
            (name.clone(), (cpu_s - before[name]) / phase.duration_s)
        };
        let memory = |it: &Premises| (it.name.clone(), it.gateways[0].server.lock().memory_mb());
        phases.push(PhaseUsage {
            phase: phase.name.clone(),
            cores: after.iter().map(cores).collect(),
            gateway_memory_mb: premises.iter().map(memory).collect(),
            times: BTreeMap::new(),
        });
        before = after;
    }
    phases
}

/// Metrics cost a gateway some queries, so they are read only between phases.
async fn measure_times(workload: &Workload, back_end: &BackEnd, clock: Clock) -> Vec<Readings> {
    let ends = workload
        .timed_phases()
        .map(|(start_s, it)| start_s + it.duration_s);
    let (mut course, mut grown) = (Course::default(), Readings::new());
    let mut last = vec![Readings::new(); back_end.monitors.len()];
    for at_s in [0.0].into_iter().chain(ends) {
        clock.until(micros(at_s)).await;
        for (monitor, last) in back_end.monitors.iter().zip(&mut last) {
            let Ok(Ok(text)) = timeout(METRICS_TIME, monitor.metrics()).await else {
                continue;
            };
            let mut now = parse_metrics(&text);
            now.retain(|name, _| name.contains("_seconds_sum") || name.contains("_seconds_count"));
            let before = |name: &String| last.get(name).copied().unwrap_or(0.0);
            // One that has restarted counts from 0 again.
            let is_same = now.iter().all(|(name, count)| *count >= before(name));
            for (name, count) in &now {
                *grown.entry(name.clone()).or_default() +=
                    count - if is_same { before(name) } else { 0.0 };
            }
            *last = now;
        }
        course.note(seconds(clock.now()), grown.clone());
    }
    course.by_phase(workload)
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
