//! How long each order took: from when it was due, until its payer had the answer and its payee's back end the webhook.

use std::collections::BTreeMap;

use serde::Serialize;

use super::script::Order;
use super::terms::Firm;
use super::timings::Timings;
use crate::check::Findings;
use crate::clock::{Micros, SECOND, seconds};
use crate::measure::{Latencies, SLICE_S, worst_30s_p99_s};
use crate::workload::{GatewayFault, Gateways, OrderKind, Phase, Workload};

/// A fault's own bound holds for this long after it.
const RECOVERY_S: f64 = 15.0;

#[derive(Clone, Debug, Serialize)]
pub struct Waits {
    pub rows: Vec<Row>,
    /// By the payer's firm, over all its orders, for each 5 s of the run.
    pub p99_s_by_time: BTreeMap<String, Vec<f64>>,
    #[serde(skip)]
    lacking: u64,
}

/// The orders of one kind in one phase, or under a fault that has a bound of its own.
#[derive(Clone, Debug, Serialize)]
pub struct Row {
    pub part: String,
    pub kind: OrderKind,
    pub due: u64,
    /// Those that ended as they should. The others count as having waited until they were given up.
    pub done: u64,
    pub p50_s: f64,
    pub p99_s: f64,
    pub max_s: f64,
    /// Without the wait for the webhook.
    pub answer_p99_s: f64,
    /// The mean time until the ledger that paid an order was proposed, from then until its answer, and from then until it was done.
    pub stages_s: [f64; 3],
    pub worst_firm: String,
    pub worst_firm_p99_s: f64,
    pub worst_30s_p99_s: f64,
    pub bound_s: Option<f64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Phase(usize),
    Fault(usize),
}

#[derive(Default)]
struct Tally {
    done: u64,
    answers: Latencies,
    /// The sums over those that are done.
    stages: [Micros; 3],
    firms: BTreeMap<Firm, Latencies>,
    slices: BTreeMap<u64, Latencies>,
}

impl Waits {
    /// `hosts` have the timings of the orders in `sample`.
    pub fn new(
        workload: &Workload,
        gateways: &Gateways,
        sample: &[Order],
        hosts: &[&Timings],
    ) -> Waits {
        let mut tallies = BTreeMap::<(Part, OrderKind), Tally>::new();
        let slices = (workload.duration_s() / SLICE_S as f64).ceil() as usize;
        let mut by_time = vec![vec![Latencies::default(); slices]; gateways.firms.len()];
        for (order, [proposed, answered, told]) in sample.iter().zip(stages(sample.len(), hosts)) {
            let told = if order.kind == OrderKind::Refusal {
                answered
            } else {
                told
            };
            let done = answered
                .zip(told)
                .map(|(answered, told)| answered.max(told));
            let wait = |wait: Option<Micros>| wait.unwrap_or(gateways.give_up_after());
            let tally = tallies
                .entry((part_of(order, workload, gateways), order.kind))
                .or_default();
            let (firm, slice) = (
                order.payer.firm,
                order.due.saturating_sub(1) / SECOND / SLICE_S,
            );
            tally.done += u64::from(done.is_some());
            if let (Some(proposed), Some(answered), Some(done)) = (proposed, answered, done) {
                let stages = [proposed, answered.saturating_sub(proposed), done - answered];
                tally.stages = std::array::from_fn(|it| tally.stages[it] + stages[it]);
            }
            tally.answers.record(wait(answered));
            tally.firms.entry(firm).or_default().record(wait(done));
            tally.slices.entry(slice).or_default().record(wait(done));
            by_time[usize::from(firm)][slice as usize].record(wait(done));
        }
        let p99s = |slices: Vec<Latencies>| slices.iter().map(|it| it.quantile_s(0.99)).collect();
        let names = gateways.firms.iter().map(|firm| firm.name.clone());
        let row = |((part, kind), tally): (_, Tally)| tally.row(part, kind, workload, gateways);
        Waits {
            rows: tallies.into_iter().map(row).collect(),
            p99_s_by_time: names.zip(by_time.into_iter().map(p99s)).collect(),
            lacking: hosts.iter().map(|it| it.lacking).sum(),
        }
    }

    pub fn check(&self, findings: &mut Findings) {
        if let lacking @ 1.. = self.lacking {
            findings.miss(format!(
                "{lacking} answers and webhooks never came, for orders outside the sample"
            ));
        }
        for row @ Row {
            part,
            kind,
            due,
            done,
            ..
        } in &self.rows
        {
            let worst_s = row.p99_s.max(row.worst_firm_p99_s).max(row.worst_30s_p99_s);
            if done < due {
                findings.miss(format!(
                    "{part}, {kind}: {} of {due} orders did not end as they should",
                    due - done
                ));
            } else if let Some(bound_s) = row.bound_s.filter(|bound_s| worst_s > *bound_s) {
                findings.miss(format!(
                    "{part}, {kind}: the worst p99 is {worst_s} s, over the bound of {bound_s} s"
                ));
            }
        }
    }
}

/// For each order, how long after it was due it reached each stage.
fn stages(orders: usize, hosts: &[&Timings]) -> Vec<[Option<Micros>; 3]> {
    let mut orders = vec![[None; 3]; orders];
    for (stage, reached) in hosts.iter().flat_map(|it| it.stages.iter().enumerate()) {
        for it in &reached.0 {
            orders[it.place as usize][stage] = Some(Micros::from(it.after_ms) * 1_000);
        }
    }
    orders
}

impl Tally {
    fn row(&self, part: Part, kind: OrderKind, workload: &Workload, gateways: &Gateways) -> Row {
        let (part, bound_s) = match part {
            Part::Phase(it) => (
                workload.phases[it].name.clone(),
                bound_s(&workload.phases[it], kind),
            ),
            Part::Fault(it) => (gateways.faults[it].to_string(), gateways.faults[it].p99_s),
        };
        let all: Latencies = self.firms.values().sum();
        let firms = self
            .firms
            .iter()
            .map(|(firm, waits)| (*firm, waits.quantile_s(0.99)));
        let (worst_firm, worst_firm_p99_s) = firms
            .max_by(|one, other| one.1.total_cmp(&other.1))
            .unwrap_or_default();
        Row {
            part,
            kind,
            due: all.count(),
            done: self.done,
            p50_s: all.quantile_s(0.5),
            p99_s: all.quantile_s(0.99),
            max_s: all.quantile_s(1.0),
            answer_p99_s: self.answers.quantile_s(0.99),
            stages_s: self.stages.map(|sum| seconds(sum / self.done.max(1))),
            worst_firm: gateways.firms[usize::from(worst_firm)].name.clone(),
            worst_firm_p99_s,
            worst_30s_p99_s: worst_30s_p99_s(&self.slices),
            bound_s,
        }
    }
}

fn bound_s(phase: &Phase, kind: OrderKind) -> Option<f64> {
    match kind {
        OrderKind::Exchange => phase.exchange_p99_s.or(phase.p99_s),
        // Its rows give way to orders that somebody waits for.
        OrderKind::Payout => None,
        _ => phase.p99_s,
    }
}

/// A fault can touch an order that its firm has a part in, and that may still be under way when it strikes.
fn part_of(order: &Order, workload: &Workload, gateways: &Gateways) -> Part {
    let due_s = seconds(order.due);
    let phase = workload
        .timed_phases()
        .skip(1)
        .take_while(|it| it.0 <= due_s)
        .count();
    let under_way_s = bound_s(&workload.phases[phase], order.kind).unwrap_or(0.0);
    let has_a_part = |name: &String| {
        let is_it = |firm: Firm| gateways.firms[usize::from(firm)].name == *name;
        is_it(order.payer.firm)
            || is_it(order.payee.firm)
            || (order.kind == OrderKind::Exchange && gateways.desk == *name)
    };
    let touches = |it: &GatewayFault| {
        let span_s = it.at_s - under_way_s..it.at_s + it.for_s + RECOVERY_S;
        it.p99_s.is_some() && span_s.contains(&due_s) && has_a_part(&it.firm)
    };
    gateways
        .faults
        .iter()
        .position(touches)
        .map_or(Part::Phase(phase), Part::Fault)
}
