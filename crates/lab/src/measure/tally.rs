//! A record boiled down to counts and histograms.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_client::api::Delay;

use super::{Latencies, SLICE_S};
use crate::clock::{Micros, SECOND, micros};
use crate::columns::{self, Row};
use crate::load::GIVE_UP_AFTER;
use crate::record::{Ask, Errand, Exchange, Record, Word};
use crate::workload::Workload;
use trellis_sim::network::Network;

pub const TICK: Micros = SECOND / 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub phases: Vec<PhaseTally>,
    pub ticks: Vec<Tick>,
    /// By ledger: when clients heard that it had confirmed their payments, on each host.
    #[serde(with = "columns::by_key")]
    pub heard: BTreeMap<u64, Vec<Heard>>,
    /// By what was asked, then by what was answered.
    pub answers: BTreeMap<String, BTreeMap<String, u64>>,
    /// From when a payment was due to when its request left.
    pub lateness: Latencies,
}

/// Of the payments due in one phase. One that was never confirmed counts as a wait until its client gave up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PhaseTally {
    /// By the firm that they entered at: their waits, and how many were confirmed.
    pub firms: BTreeMap<u16, (Latencies, u64)>,
    /// By when they were due, in steps of [`SLICE_S`] from the start of the phase.
    pub slices: BTreeMap<u64, Latencies>,
    /// Confirmed payments whose rival was never rejected.
    pub rivals_unrejected: u64,
    /// Confirmations heard during the phase, whenever they were due.
    pub confirmations: u64,
    /// By the firm whose nodes were asked during the phase, whenever the payments were due.
    pub served: BTreeMap<u16, Served>,
    /// The waits of confirmed payments, split at the close time of their ledger, which is when it was proposed.
    pub before_proposal: Latencies,
    pub after_proposal: Latencies,
}

/// Tries of valid payments.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Served {
    pub asked: u64,
    pub confirmed: u64,
    /// First tries only, and only for the node's own reasons.
    pub refused: u64,
}

/// What happened in one [`TICK`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tick {
    pub due: u64,
    pub confirmed: u64,
    pub failed: u64,
    pub try_later: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heard {
    pub count: u64,
    pub first_ms: u64,
    pub median_ms: u64,
    pub last_ms: u64,
}

impl Tally {
    pub fn new(network: &Network, workload: &Workload, record: &Record) -> Tally {
        let spans: Vec<_> = workload
            .timed_phases()
            .map(|(start_s, phase)| micros(start_s)..micros(start_s + phase.duration_s))
            .collect();
        let mut tally = Tally {
            phases: vec![PhaseTally::default(); spans.len()],
            ..Tally::default()
        };
        let mut heard: BTreeMap<u64, Vec<u64>> = BTreeMap::new();
        for errand in &record.errands {
            let phase = usize::from(errand.phase);
            tally.phases[phase].count(errand, errand.due.saturating_sub(spans[phase].start));
            errand.sent.into_iter().for_each(|sent| {
                tally
                    .lateness
                    .record(sent.saturating_sub(errand.timed_from))
            });
            tally.tick(errand.due).due += 1;
            let Some(ledger) = errand.ledger else {
                tally.tick(errand.ended).failed += 1;
                continue;
            };
            tally.tick(errand.ended).confirmed += 1;
            heard.entry(ledger).or_default().push(errand.ended / 1_000);
            if let Some(during) = spans.iter().position(|span| span.contains(&errand.ended)) {
                tally.phases[during].confirmations += 1;
            }
        }
        tally.heard = heard
            .into_iter()
            .map(|(ledger, times)| (ledger, vec![Heard::new(times)]))
            .collect();
        for exchange in record
            .exchanges
            .iter()
            .filter(|exchange| exchange.ask.is_try())
        {
            if let Some(during) = spans.iter().position(|span| span.contains(&exchange.sent)) {
                let firm = network.nodes[usize::from(exchange.node)].firm as u16;
                tally.phases[during]
                    .served
                    .entry(firm)
                    .or_default()
                    .count(exchange);
            }
        }
        tally.count_answers(record);
        tally
    }

    /// `proposed` gives a ledger's close time, as a time of the run.
    pub fn split_waits(&mut self, errands: &[Errand], proposed: impl Fn(u64) -> Option<Micros>) {
        for errand in errands {
            let Some(proposed) = errand.ledger.and_then(&proposed) else {
                continue;
            };
            // The proposer's clock may differ a little from ours.
            let proposed = proposed.min(errand.ended).max(errand.timed_from);
            let phase = &mut self.phases[usize::from(errand.phase)];
            phase.before_proposal.record(proposed - errand.timed_from);
            phase
                .after_proposal
                .record(errand.ended.saturating_sub(proposed));
        }
    }

    pub fn add(&mut self, other: Tally) {
        self.phases.resize_with(
            other.phases.len().max(self.phases.len()),
            PhaseTally::default,
        );
        self.phases
            .iter_mut()
            .zip(other.phases)
            .for_each(|(phase, other)| phase.add(other));
        for (at, other) in (0..).step_by(TICK as usize).zip(other.ticks) {
            self.tick(at).add(&other);
        }
        other
            .heard
            .into_iter()
            .for_each(|(ledger, heard)| self.heard.entry(ledger).or_default().extend(heard));
        for (ask, words) in other.answers {
            let counts = self.answers.entry(ask).or_default();
            words
                .into_iter()
                .for_each(|(word, count)| *counts.entry(word).or_default() += count);
        }
        self.lateness.add(&other.lateness);
    }

    fn tick(&mut self, at: Micros) -> &mut Tick {
        let place = (at / TICK) as usize;
        self.ticks
            .resize(self.ticks.len().max(place + 1), Tick::default());
        &mut self.ticks[place]
    }

    fn count_answers(&mut self, record: &Record) {
        let mut counts: Vec<(Ask, Word, u64)> = Vec::new();
        for exchange in &record.exchanges {
            let word = kind_of(exchange.word);
            match counts
                .iter_mut()
                .find(|counted| (counted.0, counted.1) == (exchange.ask, word))
            {
                Some(counted) => counted.2 += 1,
                None => counts.push((exchange.ask, word, 1)),
            }
            if matches!(
                (exchange.ask, word),
                (Ask::Payment | Ask::Retry | Ask::Failover, Word::TryLater(_))
            ) {
                self.tick(exchange.heard).try_later += 1;
            }
        }
        self.answers
            .insert("requests that broke".into(), record.breaks.clone());
        for (ask, word, count) in counts {
            self.answers
                .entry(name_of(&ask))
                .or_default()
                .insert(name_of(&word), count);
        }
    }
}

/// The word without what is particular to one payment.
fn kind_of(word: Word) -> Word {
    match word {
        Word::Confirmed { .. } => Word::Confirmed {
            ledger: 0,
            first_output: 0,
        },
        Word::Rejected(_) => Word::Rejected(trellis_ledger::Rejection::NoInputs),
        Word::Expired { .. } => Word::Expired { expiry_ms: 0 },
        plain => plain,
    }
}

/// The name of an enum's variant as in JSON, with that of the plain variant inside it, if there is one.
fn name_of(variant: &impl Serialize) -> String {
    let json = serde_json::to_value(variant).unwrap_or_default();
    match json.as_object().and_then(|object| object.iter().next()) {
        Some((name, inner)) => inner
            .as_str()
            .map_or_else(|| name.clone(), |inner| format!("{name}: {inner}")),
        None => json.as_str().unwrap_or_default().into(),
    }
}

impl PhaseTally {
    fn count(&mut self, errand: &Errand, into_phase: Micros) {
        let confirmed = errand.ledger.is_some();
        let wait = if confirmed {
            errand.ended.saturating_sub(errand.timed_from)
        } else {
            GIVE_UP_AFTER
        };
        let (waits, confirmations) = self.firms.entry(errand.firm).or_default();
        waits.record(wait);
        *confirmations += u64::from(confirmed);
        self.slices
            .entry(into_phase / SECOND / SLICE_S)
            .or_default()
            .record(wait);
        self.rivals_unrejected += u64::from(confirmed && errand.loser_rejected == Some(false));
    }

    fn add(&mut self, other: PhaseTally) {
        for (firm, (waits, confirmed)) in other.firms {
            let own = self.firms.entry(firm).or_default();
            own.0.add(&waits);
            own.1 += confirmed;
        }
        other
            .slices
            .into_iter()
            .for_each(|(slice, waits)| self.slices.entry(slice).or_default().add(&waits));
        self.rivals_unrejected += other.rivals_unrejected;
        self.confirmations += other.confirmations;
        self.before_proposal.add(&other.before_proposal);
        self.after_proposal.add(&other.after_proposal);
        other
            .served
            .into_iter()
            .for_each(|(firm, served)| self.served.entry(firm).or_default().add(served));
    }
}

impl Served {
    fn count(&mut self, Exchange { ask, word, .. }: &Exchange) {
        let is_refusal = match word {
            Word::TryLater(Some(
                Delay::InputPending
                | Delay::UnknownInput
                | Delay::TooEarly
                | Delay::Frozen
                | Delay::NotYet,
            )) => false,
            word => matches!(word, Word::TryLater(_)),
        };
        let (confirmed, refused) = (
            matches!(word, Word::Confirmed { .. }),
            is_refusal && *ask == Ask::Payment,
        );
        self.add(Served {
            asked: 1,
            confirmed: confirmed.into(),
            refused: refused.into(),
        });
    }

    fn add(&mut self, other: Served) {
        self.asked += other.asked;
        self.confirmed += other.confirmed;
        self.refused += other.refused;
    }
}

impl Tick {
    pub fn add(&mut self, other: &Tick) {
        self.due += other.due;
        self.confirmed += other.confirmed;
        self.failed += other.failed;
        self.try_later += other.try_later;
    }
}

impl Row<4> for Heard {
    const IS_RISING: [bool; 4] = [false, true, true, true];

    fn to_numbers(&self) -> [u64; 4] {
        [self.count, self.first_ms, self.median_ms, self.last_ms]
    }

    fn from_numbers([count, first_ms, median_ms, last_ms]: [u64; 4]) -> Heard {
        Heard {
            count,
            first_ms,
            median_ms,
            last_ms,
        }
    }
}

impl Heard {
    fn new(mut times_ms: Vec<u64>) -> Heard {
        times_ms.sort_unstable();
        let count = times_ms.len();
        Heard {
            count: count as u64,
            first_ms: times_ms[0],
            median_ms: times_ms[count / 2],
            last_ms: times_ms[count - 1],
        }
    }

    /// Several hosts' as one. Its median is the median of theirs, by weight.
    pub fn together(hosts: &[Heard]) -> Option<Heard> {
        let mut by_median = hosts.to_vec();
        by_median.sort_by_key(|host| host.median_ms);
        let (count, mut so_far) = (hosts.iter().map(|host| host.count).sum(), 0);
        let middle = by_median.iter().find(|host| {
            so_far += host.count;
            2 * so_far >= count
        });
        let first_ms = hosts.iter().map(|host| host.first_ms).min()?;
        let last_ms = hosts.iter().map(|host| host.last_ms).max()?;
        Some(Heard {
            count,
            first_ms,
            median_ms: middle?.median_ms,
            last_ms,
        })
    }
}
