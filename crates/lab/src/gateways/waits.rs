//! How long each order took: from when it was due, until its payer had the answer and its payee's back end the webhook.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

use super::back_end::GIVE_UP_AFTER;
use super::record::{Answer, Credit, Event, Fate, Record};
use super::script::Order;
use super::terms::{Firm, Key};
use crate::check::Findings;
use crate::clock::{Micros, SECOND, seconds};
use crate::measure::{Latencies, SLICE_S, worst_30s_p99_s};
use crate::workload::{GatewayFault, Gateways, OrderKind, Phase, Workload};

/// A fault's own bound holds for this long after it.
const RECOVERY_S: f64 = 15.0;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Waits {
    pub rows: Vec<Row>,
    /// By the payer's firm, over all its orders, for each 5 s of the run.
    pub p99_s_by_time: BTreeMap<String, Vec<f64>>,
    pub balance_reads: u64,
    pub balance_read_p99_s: f64,
}

/// The orders of one kind in one phase, or under a fault that has a bound of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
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

/// When an order first had the answer that it should get, and when its payee had the webhook too.
#[derive(Default)]
struct Ending {
    ledger: Option<u64>,
    answered: Option<Micros>,
    done: Option<Micros>,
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
    /// `proposed` has the time of each ledger.
    pub fn new(
        workload: &Workload,
        gateways: &Gateways,
        script: &[Order],
        record: &mut Record,
        proposed: &BTreeMap<u64, Micros>,
    ) -> Waits {
        let mut tallies = BTreeMap::<(Part, OrderKind), Tally>::new();
        let slices = (workload.duration_s() / SLICE_S as f64).ceil() as usize;
        let mut by_time = vec![vec![Latencies::default(); slices]; gateways.firms.len()];
        for (order, ending) in script.iter().zip(endings(script, record)) {
            let Ending { answered, done, .. } = ending;
            let wait = |end: Option<Micros>| {
                end.map_or(GIVE_UP_AFTER, |end| end.saturating_sub(order.due))
            };
            let tally = tallies
                .entry((part_of(order, workload, gateways), order.kind))
                .or_default();
            let (firm, slice) = (
                order.payer.firm,
                order.due.saturating_sub(1) / SECOND / SLICE_S,
            );
            tally.done += u64::from(done.is_some());
            let stages = ending.stages(order.due, proposed).unwrap_or_default();
            tally.stages = std::array::from_fn(|it| tally.stages[it] + stages[it]);
            tally.answers.record(wait(answered));
            tally.firms.entry(firm).or_default().record(wait(done));
            tally.slices.entry(slice).or_default().record(wait(done));
            by_time[usize::from(firm)][slice as usize].record(wait(done));
        }
        let mut reads = Latencies::default();
        record
            .balance_reads
            .iter()
            .for_each(|it| reads.record(it.heard - it.due));
        let p99s = |slices: Vec<Latencies>| slices.iter().map(|it| it.quantile_s(0.99)).collect();
        let names = gateways.firms.iter().map(|firm| firm.name.clone());
        let row = |((part, kind), tally): (_, Tally)| tally.row(part, kind, workload, gateways);
        Waits {
            rows: tallies.into_iter().map(row).collect(),
            p99_s_by_time: names.zip(by_time.into_iter().map(p99s)).collect(),
            balance_reads: reads.count(),
            balance_read_p99_s: reads.quantile_s(0.99),
        }
    }

    pub fn check(&self, findings: &mut Findings) {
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

impl Ending {
    fn stages(&self, due: Micros, proposed: &BTreeMap<u64, Micros>) -> Option<[Micros; 3]> {
        let times = [
            due,
            *proposed.get(&self.ledger?)?,
            self.answered?,
            self.done?,
        ];
        Some(std::array::from_fn(|it| {
            times[it + 1].saturating_sub(times[it])
        }))
    }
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

fn endings(script: &[Order], record: &mut Record) -> Vec<Ending> {
    let mut first_answers: Vec<Option<Answer>> = vec![None; script.len()];
    for answer in &record.answers {
        first_answers[answer.order as usize].get_or_insert(*answer);
    }
    let payouts = HashMap::from_iter(record.payouts.iter().map(|it| (it.id, it.first)));
    // Nothing tells equal credits of one ledger apart, so each of their orders takes one of their webhooks.
    let mut webhooks = HashMap::<Credit, Vec<Micros>>::new();
    for first in record.deliveries().map(|copies| copies[0]) {
        match first.event {
            Event::Received(credit) => webhooks.entry(credit).or_default().push(first.heard),
            // The payer's back end has a row's answer from its webhook.
            Event::Ended(key @ Key::Row { .. }, fate @ Fate::Paid(_)) => {
                if let Some(order) = key.order(&payouts)
                    && let Some(answer) = first_answers.get_mut(order as usize)
                {
                    *answer = Some(Answer {
                        order,
                        heard: first.heard,
                        fate,
                    });
                }
            }
            _ => {}
        }
    }
    let ending = |(order, answer): (&Order, Option<Answer>)| match (
        order.kind,
        answer.map(|it| (it.fate, it.heard)),
    ) {
        (OrderKind::Refusal, Some((Fate::InsufficientFunds, heard))) => Ending {
            ledger: None,
            answered: Some(heard),
            done: Some(heard),
        },
        (_, Some((Fate::Paid(paid), heard))) => {
            let credit = Credit {
                ledger: paid.ledger,
                payee: order.payee,
                money: order.received(),
            };
            let told = webhooks.get_mut(&credit).and_then(Vec::pop);
            Ending {
                ledger: Some(paid.ledger),
                answered: Some(heard),
                done: told.map(|told| told.max(heard)),
            }
        }
        _ => Ending::default(),
    };
    script.iter().zip(first_answers).map(ending).collect()
}
