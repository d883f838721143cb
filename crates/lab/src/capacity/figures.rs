//! A capacity run's report: for each phase, what was confirmed, how soon, and at what cost to a validator.

use std::collections::BTreeMap;

use serde::Serialize;

use super::sending::{Fate, Sent};
use crate::clock::{micros, seconds};
use crate::load::MOST_LATE;
use crate::measure::{Latencies, Usage};
use crate::plan::Setting;
use crate::report::Report;
use crate::workload::Phase;

#[derive(Serialize)]
pub struct Figures {
    phases: Vec<PhaseFigures>,
    load_cpu_us_per_payment: f64,
    misses: Vec<String>,
}

#[derive(Default, Serialize)]
struct PhaseFigures {
    name: String,
    /// The payments that fell due in it, and how many of them were confirmed in the end.
    due: u64,
    confirmed: u64,
    refusals: u64,
    /// The confirmations a second that were heard while it lasted.
    rate: f64,
    p50_s: f64,
    p99_s: f64,
    /// How long after they were due its requests left.
    late_p99_s: f64,
    /// The mean validator's, for each of those confirmations.
    cpu_us_per_payment: f64,
    threads_us_per_payment: BTreeMap<String, f64>,
}

impl PhaseFigures {
    fn of(number: usize, start_s: f64, phase: &Phase, sent: &Sent, validators: &[&Usage]) -> Self {
        let span = micros(start_s)..micros(start_s + phase.duration_s);
        let (mut waits, mut lateness) = (Latencies::default(), Latencies::default());
        let (mut figures, mut heard) = (PhaseFigures::default(), 0_usize);
        for delivery in &sent.deliveries {
            let is_ours = delivery.phase == number;
            if is_ours {
                figures.due += delivery.fates.len() as u64;
                figures.refusals += delivery.refusals;
                lateness.record(delivery.sent.saturating_sub(delivery.due));
            }
            for fate in &delivery.fates {
                if let Fate::Confirmed { at, .. } = fate {
                    heard += usize::from(span.contains(at));
                    is_ours.then(|| waits.record(at.saturating_sub(delivery.due)));
                }
            }
        }
        let us_each = 1e6 / (heard * validators.len()).max(1) as f64;
        for (thread, cpu_s) in validators.iter().flat_map(|it| it.threads_cpu_s()) {
            *(figures.threads_us_per_payment.entry(thread.into())).or_default() += cpu_s * us_each;
        }
        PhaseFigures {
            name: phase.name.clone(),
            confirmed: waits.count(),
            rate: heard as f64 / phase.duration_s,
            p50_s: waits.quantile_s(0.5),
            p99_s: waits.quantile_s(0.99),
            late_p99_s: lateness.quantile_s(0.99),
            cpu_us_per_payment: validators.iter().map(|it| it.cpu_s() * us_each).sum(),
            ..figures
        }
    }

    fn miss(&self, phase: &Phase) -> Option<String> {
        let why = if self.late_p99_s > seconds(MOST_LATE) {
            "it is void, since the load fell behind".into()
        } else if self.confirmed < self.due {
            format!("{} payments were not confirmed", self.due - self.confirmed)
        } else if let Some(most_s) = phase.p99_s.filter(|it| self.p99_s > *it) {
            format!("its p99 is over {most_s} s")
        } else {
            let least = phase.min_rate.filter(|it| self.rate < *it)?;
            format!("its rate is under {least} a second")
        };
        Some(format!("{}: {why}", self.name))
    }
}

impl Figures {
    /// `usages` are by phase and then by node.
    pub fn judge(
        setting: &Setting,
        sent: &Sent,
        usages: &[BTreeMap<usize, Usage>],
        wrong_answers: u64,
        troubles: BTreeMap<usize, String>,
    ) -> Report<Figures> {
        let (network, mut phases, mut misses) = (&setting.network, Vec::new(), Vec::new());
        for (number, (start_s, phase)) in setting.workload.timed_phases().enumerate() {
            let validators = usages[number]
                .iter()
                .filter(|it| network.is_validator(*it.0));
            let validators = Vec::from_iter(validators.map(|it| it.1));
            let figures = PhaseFigures::of(number, start_s, phase, sent, &validators);
            misses.extend(figures.miss(phase));
            phases.push(figures);
        }
        misses
            .extend((troubles.iter()).map(|(node, why)| format!("{}: {why}", network.name(*node))));
        misses.extend((wrong_answers > 0).then(|| format!("{wrong_answers} answers were wrong")));
        let due: u64 = phases.iter().map(|it| it.due).sum();
        Report {
            passed: misses.is_empty(),
            violations: wrong_answers,
            fields: Figures {
                phases,
                load_cpu_us_per_payment: sent.cpu_s * 1e6 / due.max(1) as f64,
                misses,
            },
        }
    }

    pub fn print(&self) {
        println!("phase        confirmed/s  refusals   p50 s   p99 s  µs a payment, and by thread");
        for phase in &self.phases {
            let threads = phase
                .threads_us_per_payment
                .iter()
                .filter(|it| *it.1 >= 0.02);
            let threads = Vec::from_iter(threads.map(|(name, us)| format!("{name} {us:.2}")));
            println!(
                "{:14}{:10.0}{:10}{:8.2}{:8.2}{:7.2}  {}",
                phase.name,
                phase.rate,
                phase.refusals,
                phase.p50_s,
                phase.p99_s,
                phase.cpu_us_per_payment,
                threads.join(", ")
            );
        }
        println!(
            "the load took {:.1} µs a payment",
            self.load_cpu_us_per_payment
        );
        self.misses
            .iter()
            .for_each(|miss| println!("missed: {miss}"));
    }
}
