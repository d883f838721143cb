//! What a firm's gateway spent in a phase, and how long each stage of an order took there.
//!
//! The lab names no stage. It shows every histogram of time that the gateway's metrics have.

use std::collections::BTreeMap;

use serde::Serialize;

use super::script::Order;
use super::usage::PhaseUsage;
use crate::clock::micros;
use crate::measure::Readings;
use crate::workload::{Gateways, Workload};

/// Twins count as one gateway.
#[derive(Clone, Debug, Serialize)]
pub struct GatewaySpending {
    /// Those that fell due at its own back end.
    pub orders_per_s: f64,
    pub gateway_cores: f64,
    /// Its primary's and its standby's.
    pub database_cores: f64,
    pub stages: BTreeMap<String, StageTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct StageTime {
    pub mean_s: f64,
    pub per_s: f64,
}

/// For each phase, by firm.
pub fn spending(
    workload: &Workload,
    gateways: &Gateways,
    script: &[Order],
    usage: &[PhaseUsage],
) -> Vec<BTreeMap<String, GatewaySpending>> {
    let phases = workload.timed_phases().zip(usage);
    Vec::from_iter(phases.map(|((start_s, phase), usage)| {
        let place = |at_s| script.partition_point(|it| it.due < micros(at_s));
        let orders = &script[place(start_s)..place(start_s + phase.duration_s)];
        BTreeMap::from_iter((0..).zip(&gateways.firms).map(|(firm, it)| {
            let cores = |roles: [&str; 2]| {
                let cores = roles.map(|role| usage.cores.get(&format!("{} {role}", it.name)));
                cores.into_iter().flatten().sum()
            };
            let own = orders.iter().filter(|order| order.payer.firm == firm);
            let times = usage.times.get(&it.name);
            let spending = GatewaySpending {
                orders_per_s: own.count() as f64 / phase.duration_s,
                gateway_cores: cores(["gateway", "twin"]),
                database_cores: cores(["primary", "standby"]),
                stages: times.map(stages).unwrap_or_default(),
            };
            (it.name.clone(), spending)
        }))
    }))
}

/// A histogram goes by the value of its label, or else by its name.
fn stages(rates: &Readings) -> BTreeMap<String, StageTime> {
    BTreeMap::from_iter(rates.iter().filter_map(|(key, sum)| {
        let (name, labels) = key.split_once("_seconds_sum")?;
        let per_s = *rates.get(&format!("{name}_seconds_count{labels}"))?;
        let name = (labels.split('"').nth(1)).or(name.strip_prefix("trellis_gateway_"))?;
        let mean_s = sum / per_s;
        (per_s > 0.0).then(|| (name.into(), StageTime { mean_s, per_s }))
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measure::parse_metrics;

    #[test]
    fn every_histogram_of_time_that_grew_is_a_stage() {
        let rates = parse_metrics(
            "trellis_gateway_saving_seconds_sum 0.5\ntrellis_gateway_saving_seconds_count 2\n\
             trellis_gateway_stage_seconds_sum{stage=\"new\"} 8\n\
             trellis_gateway_stage_seconds_count{stage=\"new\"} 4\n\
             trellis_gateway_idle_seconds_sum 0\ntrellis_gateway_idle_seconds_count 0",
        );
        let stages = stages(&rates).into_iter();
        let found = Vec::from_iter(stages.map(|(name, it)| (name, it.mean_s, it.per_s)));
        assert_eq!(
            found,
            [("new".into(), 2.0, 4.0), ("saving".into(), 0.25, 2.0)]
        );
    }
}
