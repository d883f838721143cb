//! What a host hands back about its gateways, and the verdict on those of all hosts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::figures::Figures;
use super::script::script;
use super::spending::spending;
use super::timings::Timings;
use super::usage::PhaseUsage;
use super::waits::Waits;
use crate::check::Findings;
use crate::measure::Latencies;
use crate::plan::Setting;
use crate::workload::Gateways;

/// So that the summary of a host with half of them stays under 300 KB.
const MOST_SAMPLED: usize = 80_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    pub(super) findings: Findings,
    pub(super) timings: Timings,
    pub(super) opening_s: f64,
    pub(super) usage: Vec<PhaseUsage>,
    pub(super) failures: BTreeMap<String, u64>,
    pub(super) answers: usize,
    pub(super) webhooks: usize,
    pub(super) screenings: u64,
    pub(super) balance_reads: Latencies,
    pub(super) history_reads: Latencies,
    pub(super) lateness: Latencies,
}

/// Every order is checked. But where they must be handed back, only one in so many has its wait measured.
pub fn stride(setting: &Setting, orders: usize) -> usize {
    match setting.plan.hosts.len() {
        1 => 1,
        _ => orders.div_ceil(MOST_SAMPLED).max(1),
    }
}

pub fn judge(
    setting: &Setting,
    gateways: &Gateways,
    hosts: &[Outcome],
    findings: &mut Findings,
) -> Figures {
    let script = script(&setting.workload, gateways);
    let stride = stride(setting, script.len());
    let sample = Vec::from_iter(script.iter().copied().step_by(stride));
    let timings = Vec::from_iter(hosts.iter().map(|it| &it.timings));
    let waits = Waits::new(&setting.workload, gateways, &sample, &timings);
    hosts
        .iter()
        .for_each(|it| findings.absorb(it.findings.clone()));
    waits.check(findings);

    let reads: Latencies = hosts.iter().map(|it| &it.balance_reads).sum();
    let pages: Latencies = hosts.iter().map(|it| &it.history_reads).sum();
    let lateness: Latencies = hosts.iter().map(|it| &it.lateness).sum();
    let usage = |phase| {
        hosts
            .iter()
            .filter_map(|it| it.usage.get(phase).cloned())
            .reduce(PhaseUsage::plus)
    };
    let usage = Vec::from_iter((0..setting.workload.phases.len()).filter_map(usage));
    let firms = &gateways.firms;
    Figures {
        customers: firms.iter().map(|it| u64::from(it.customers)).sum(),
        payers: (0..firms.len())
            .map(|it| u64::from(gateways.payers(it)))
            .sum(),
        opening_s: hosts.iter().map(|it| it.opening_s).fold(0.0, f64::max),
        stride,
        waits,
        spending: spending(&setting.workload, gateways, &script, &usage),
        usage,
        failures: hosts.iter().flat_map(|it| it.failures.clone()).collect(),
        answers: hosts.iter().map(|it| it.answers).sum(),
        webhooks: hosts.iter().map(|it| it.webhooks).sum(),
        screenings: hosts.iter().map(|it| it.screenings).sum(),
        balance_reads: reads.count(),
        balance_read_p99_s: reads.quantile_s(0.99),
        history_reads: pages.count(),
        history_read_p99_s: pages.quantile_s(0.99),
        late_p99_s: lateness.quantile_s(0.99),
        late_max_s: lateness.quantile_s(1.0),
    }
}
