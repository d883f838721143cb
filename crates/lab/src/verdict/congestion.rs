//! The signs of a congestion collapse: ledgers stop, messages multiply, and waits stay long after the cause has gone.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use crate::check::Sighting;
use crate::measure::Count;
use crate::run::{ClientSummary, Summary};

/// A node's messages are counted over stretches of this length.
const WINDOW_S: f64 = 5.0;
/// The p99 of five seconds counts as back once it is within this many times the first phase's.
const BACK_WITHIN: f64 = 1.2;

/// Of one phase. The run's first phase stands for calm.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Congestion {
    /// The longest stretch in which no node was seen to serve a new ledger.
    pub longest_gap_s: f64,
    /// From when on, into the phase, the payments that fell due had the calm p99 again. `None` if they never did.
    pub p99_back_after_s: Option<f64>,
    /// The messages a second that a node received in its worst five seconds, over its own mean when calm.
    pub median_message_growth: f64,
    pub worst_message_growth: f64,
}

/// What was seen over the whole run.
pub struct Observations<'a> {
    /// The times at which the highest ledger seen so far rose, in order.
    rises_s: Vec<f64>,
    /// By node.
    received: Vec<&'a [Count]>,
}

impl<'a> Observations<'a> {
    pub fn new(hosts: &'a [Summary], clients: &ClientSummary) -> Observations<'a> {
        let polled = clients.sightings.values().flatten().copied();
        let told = (clients.tally.heard.iter())
            .flat_map(|(ledger, hosts)| hosts.iter().map(|it| Sighting(it.first_ms, *ledger)));
        let mut sightings = Vec::from_iter(polled.chain(told));
        sightings.sort_by_key(|Sighting(at_ms, _)| *at_ms);
        let mut highest = 0;
        sightings.retain(|&Sighting(_, sequence)| {
            let is_new = sequence > highest;
            highest = highest.max(sequence);
            is_new
        });
        let usages = hosts.iter().flat_map(|host| host.usage.values());
        Observations {
            rises_s: sightings.iter().map(|it| it.0 as f64 / 1e3).collect(),
            received: usages.map(|it| &it.received_messages[..]).collect(),
        }
    }

    /// `p99_s_by_time` is the phase's, and `calm` has the span and the p99 of the first phase.
    pub fn of_phase(
        &self,
        span_s: Range<f64>,
        p99_s_by_time: &BTreeMap<u64, f64>,
        (calm_s, calm_p99_s): (Range<f64>, f64),
    ) -> Congestion {
        let rises_s = self.rises_s.iter().copied();
        let rises_s = rises_s.filter(|at_s| span_s.contains(at_s));
        let marks_s = Vec::from_iter(
            [span_s.start]
                .into_iter()
                .chain(rises_s)
                .chain([span_s.end]),
        );
        let gaps_s = marks_s.windows(2).map(|pair| pair[1] - pair[0]);

        let slices = p99_s_by_time.iter().rev();
        let back = slices.take_while(|(_, p99_s)| **p99_s <= BACK_WITHIN * calm_p99_s);

        let growth = |counts: &&[Count]| {
            let calm = rate(counts, calm_s.clone());
            (calm > 0.0).then(|| worst_rate(counts, span_s.clone()) / calm)
        };
        let mut growths = Vec::from_iter(self.received.iter().filter_map(growth));
        growths.sort_by(f64::total_cmp);
        Congestion {
            longest_gap_s: gaps_s.fold(0.0, f64::max),
            p99_back_after_s: back.last().map(|(from_s, _)| *from_s as f64),
            median_message_growth: growths.get(growths.len() / 2).copied().unwrap_or(0.0),
            worst_message_growth: growths.last().copied().unwrap_or(0.0),
        }
    }
}

/// The median over a phase's stretches. The p99 of the whole phase would not do for calm: a fault that follows it catches
/// the payments of its last second, and they are more than one in a hundred.
pub fn usual_p99_s(p99_s_by_time: &BTreeMap<u64, f64>) -> f64 {
    let mut p99s_s = Vec::from_iter(p99_s_by_time.values().copied());
    p99s_s.sort_by(f64::total_cmp);
    p99s_s
        .get(p99s_s.len().saturating_sub(1) / 2)
        .copied()
        .unwrap_or(0.0)
}

/// Of the windows that begin at a whole second of the span, and end within it.
fn worst_rate(counts: &[Count], span_s: Range<f64>) -> f64 {
    let last = (span_s.end - span_s.start - WINDOW_S).max(0.0) as u32;
    let starts_s = (0..=last).map(|second| span_s.start + f64::from(second));
    let rates = starts_s.map(|from_s| rate(counts, from_s..span_s.end.min(from_s + WINDOW_S)));
    rates.fold(0.0, f64::max)
}

/// Between two readings, messages are taken to have come evenly.
fn rate(counts: &[Count], span_s: Range<f64>) -> f64 {
    let count_at = |at_s: f64| {
        let next = counts.partition_point(|it| it.at_ms as f64 <= at_s * 1e3);
        match (counts[..next].last(), counts.get(next)) {
            (Some(before), Some(after)) => {
                let part = (at_s * 1e3 - before.at_ms as f64) / (after.at_ms - before.at_ms) as f64;
                before.count as f64 + part * (after.count - before.count) as f64
            }
            (only, other) => only.or(other).map_or(0.0, |it| it.count as f64),
        }
    };
    (count_at(span_s.end) - count_at(span_s.start)) / (span_s.end - span_s.start)
}
