//! Each phase's figures, and whether it met its expectations.

use std::collections::BTreeMap;

use serde::Serialize;

use super::congestion::{Congestion, Observations, usual_p99_s};
use super::fairness;
use crate::check::Findings;
use crate::clock::{SECOND, seconds};
use crate::measure::{Latencies, PhaseTally, SLICE_S, TICK, Tally, worst_30s_p99_s};
use crate::plan::Setting;
use crate::workload::{Phase, Workload};
use trellis_sim::network::Network;

const STALL_TICKS: u64 = 10 * SECOND / TICK;

#[derive(Clone, Debug, Serialize)]
pub struct PhaseFigures {
    pub name: String,
    pub due: u64,
    pub confirmed: u64,
    pub p50_s: f64,
    pub p99_s: f64,
    pub p999_s: f64,
    pub max_s: f64,
    pub worst_firm_p99_s: f64,
    pub worst_30s_p99_s: f64,
    /// By when the payments were due, in seconds from the start of the phase.
    pub p99_s_by_time: BTreeMap<u64, f64>,
    #[serde(flatten)]
    pub congestion: Congestion,
    /// The two parts of a wait: until the ledger that took the payment was proposed, and from then on.
    pub before_proposal: Quantiles,
    pub after_proposal: Quantiles,
    /// Confirmations heard during the phase, whenever they were due.
    pub confirmed_per_s: f64,
    /// First tries that a node turned away for reasons of its own.
    pub refused: u64,
    /// By firm: the payments that its nodes got through, as a part of its fair share of them all.
    pub fair_shares: BTreeMap<String, f64>,
    pub firms: BTreeMap<String, FirmFigures>,
}

#[derive(Clone, Debug, Serialize)]
pub struct FirmFigures {
    pub due: u64,
    pub confirmed_share: f64,
    pub p50_s: f64,
    pub p99_s: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Quantiles {
    pub p50_s: f64,
    pub p99_s: f64,
}

impl Quantiles {
    fn of(waits: &Latencies) -> Quantiles {
        Quantiles {
            p50_s: waits.quantile_s(0.5),
            p99_s: waits.quantile_s(0.99),
        }
    }
}

pub fn figures(
    setting: &Setting,
    tally: &Tally,
    observations: &Observations,
    findings: &mut Findings,
) -> Vec<PhaseFigures> {
    if setting.workload.gateways.is_some() {
        return Vec::new();
    }
    check_stalls(&setting.workload, tally, findings);
    let nothing = PhaseTally::default();
    let mut calm = None;
    let of_phase = |(number, (start_s, phase)): (usize, (f64, &Phase))| {
        let tally = tally.phases.get(number).unwrap_or(&nothing);
        let mut figures =
            PhaseFigures::new(&setting.network, phase, &setting.shares.0[number], tally);
        let span_s = start_s..start_s + phase.duration_s;
        let p99_s = usual_p99_s(&figures.p99_s_by_time).min(figures.p99_s);
        let calm = calm.get_or_insert((span_s.clone(), p99_s)).clone();
        figures.congestion = observations.of_phase(span_s, &figures.p99_s_by_time, calm);
        check_expectations(phase, tally, &figures, findings);
        check_congestion(phase, &figures.congestion, findings);
        figures
    };
    setting
        .workload
        .timed_phases()
        .enumerate()
        .map(of_phase)
        .collect()
}

impl PhaseFigures {
    fn new(network: &Network, phase: &Phase, entry: &[f64], tally: &PhaseTally) -> PhaseFigures {
        let all: Latencies = tally.slices.values().sum();
        let of_firm = |(firm, (waits, confirmed)): (&u16, &(Latencies, u64))| {
            let (due, p50_s, p99_s) =
                (waits.count(), waits.quantile_s(0.5), waits.quantile_s(0.99));
            let figures = FirmFigures {
                due,
                confirmed_share: *confirmed as f64 / due as f64,
                p50_s,
                p99_s,
            };
            (network.file.firms[usize::from(*firm)].name.clone(), figures)
        };
        let firms: BTreeMap<String, FirmFigures> = tally.firms.iter().map(of_firm).collect();
        let names = network.file.firms.iter().map(|firm| firm.name.clone());
        PhaseFigures {
            name: phase.name.clone(),
            due: all.count(),
            confirmed: tally.firms.values().map(|(_, confirmed)| confirmed).sum(),
            p50_s: all.quantile_s(0.5),
            p99_s: all.quantile_s(0.99),
            p999_s: all.quantile_s(0.999),
            max_s: all.quantile_s(1.0),
            worst_firm_p99_s: firms.values().map(|firm| firm.p99_s).fold(0.0, f64::max),
            p99_s_by_time: (tally.slices.iter())
                .map(|(slice, waits)| (slice * SLICE_S, waits.quantile_s(0.99)))
                .collect(),
            worst_30s_p99_s: worst_30s_p99_s(&tally.slices),
            congestion: Congestion::default(),
            before_proposal: Quantiles::of(&tally.before_proposal),
            after_proposal: Quantiles::of(&tally.after_proposal),
            confirmed_per_s: tally.confirmations as f64 / phase.duration_s,
            refused: tally.served.values().map(|served| served.refused).sum(),
            fair_shares: names
                .zip(fairness::shares(tally, all.count(), entry))
                .collect(),
            firms,
        }
    }
}

fn check_expectations(
    phase: &Phase,
    tally: &PhaseTally,
    figures: &PhaseFigures,
    findings: &mut Findings,
) {
    let PhaseFigures {
        name,
        due,
        confirmed,
        p99_s,
        confirmed_per_s,
        refused,
        ..
    } = figures;
    if let Some(bound_s) = phase.p99_s {
        if *p99_s > bound_s {
            findings.miss(format!(
                "phase {name}: p99 is {p99_s} s, over the bound of {bound_s} s"
            ));
        }
        if confirmed < due {
            findings.miss(format!(
                "phase {name}: {} of {due} payments were never confirmed",
                due - confirmed
            ));
        }
    }
    if let Some(floor) = phase.min_rate.filter(|floor| confirmed_per_s < floor) {
        findings.miss(format!(
            "phase {name}: {confirmed_per_s:.0} confirmations a second, under the floor of {floor}"
        ));
    }
    if let Some(bound) = phase
        .max_refused
        .filter(|bound| *refused as f64 > bound * *due as f64)
    {
        findings.miss(format!(
            "phase {name}: {refused} of {due} payments were refused, over the share of {bound}"
        ));
    }
    for (firm, share) in &figures.fair_shares {
        if let Some(floor) = phase.min_fair_share.filter(|floor| share < floor) {
            findings.miss(format!(
                "phase {name}: {firm} got {share:.2} of its fair share, under the floor of {floor}"
            ));
        }
    }
    if tally.rivals_unrejected > 0 {
        findings.miss(format!(
            "phase {name}: {} double spends were never told so",
            tally.rivals_unrejected
        ));
    }
}

fn check_congestion(phase: &Phase, congestion: &Congestion, findings: &mut Findings) {
    let (name, growth) = (&phase.name, congestion.worst_message_growth);
    let back_s = congestion.p99_back_after_s.unwrap_or(f64::INFINITY);
    if let Some(bound_s) = phase.p99_back_s.filter(|bound_s| back_s > *bound_s) {
        findings.miss(format!(
            "phase {name}: the first phase's p99 was not back within {bound_s} s"
        ));
    }
    if let Some(bound) = phase.max_message_growth.filter(|bound| growth > *bound) {
        findings.miss(format!(
            "phase {name}: a node received {growth:.1} times the messages of the first phase, over the bound of {bound}"
        ));
    }
}

/// A stall is time without a confirmation while some payment waits for one. It may span phases.
fn check_stalls(workload: &Workload, tally: &Tally, findings: &mut Findings) {
    let (mut waiting, mut quiet) = (0, 0);
    for (at, tick) in (0..).step_by(TICK as usize).zip(&tally.ticks) {
        waiting = waiting + tick.due - tick.confirmed - tick.failed;
        let mut phases = workload.timed_phases();
        let phase = phases
            .find(|(start_s, phase)| seconds(at) < start_s + phase.duration_s)
            .map(|(_, phase)| phase);
        let Some(phase) = phase else { return };
        quiet = if tick.confirmed > 0 || waiting == 0 || phase.may_stall {
            0
        } else {
            quiet + 1
        };
        if quiet == STALL_TICKS {
            findings.miss(format!(
                "phase {}: nothing was confirmed in the 10 s up to {} s",
                phase.name,
                seconds(at + TICK)
            ));
        }
    }
}
