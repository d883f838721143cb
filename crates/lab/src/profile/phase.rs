//! One phase's column of the table, from all hosts' notes.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;
use trellis_ledger::trust::Roster;

use super::limit::{least_ms, one_way_ms};
use super::nodes::{Cause, typical};
use super::quantile::quantile;
use crate::gateways::GatewaySpending;
use crate::measure::NodeSpending;
use crate::plan::Setting;
use crate::run::{Arrivals, LedgerDigest, Machine, Summary};

/// Half of the nodes, 90% of them, and the last.
const SHARES: [f64; 3] = [0.5, 0.9, 1.0];

/// `docs/lab.md` says what each means.
#[derive(Clone, Debug, Default, Serialize)]
pub struct PhaseProfile {
    pub phase: String,
    pub due_per_s: f64,
    pub ledgers_per_s: f64,
    pub ledger_bytes_per_s: f64,
    /// The p50 and the p99, by kind of order.
    pub waits_s: BTreeMap<String, [f64; 2]>,
    pub least_wait_s: [f64; 2],
    /// Each of the three is by [`SHARES`].
    pub median_ledger_ms: [f64; 3],
    pub p99_ledger_ms: [f64; 3],
    pub least_ledger_ms: [f64; 3],
    pub last: Option<Last>,
    pub machines: BTreeMap<String, Machine>,
    pub tiers: BTreeMap<String, Tier>,
    /// By firm.
    pub gateways: BTreeMap<String, GatewaySpending>,
}

/// The node that was last most often.
#[derive(Clone, Debug, Serialize)]
pub struct Last {
    pub node: String,
    pub share_of_ledgers: f64,
    pub cause: Cause,
    pub spending: NodeSpending,
}

#[derive(Clone, Debug, Serialize)]
pub struct Tier {
    pub median: NodeSpending,
    pub most: NodeSpending,
}

pub struct Sources<'a> {
    pub setting: &'a Setting,
    pub hosts: &'a [Summary],
    /// The genesis's.
    pub roster: &'a Roster,
    /// Both by sequence.
    pub ledgers: &'a [LedgerDigest],
    pub closed_s: &'a [f64],
}

impl Sources<'_> {
    /// With all but what the clients and the gateways measured.
    pub fn profiles(&self) -> Vec<PhaseProfile> {
        let mut limits = BTreeMap::new();
        for proposer in self.ledgers.iter().filter_map(|it| it.proposer) {
            let least = || least_ms(&self.setting.network, self.roster.fbas(), proposer);
            limits.entry(proposer).or_insert_with(least);
        }
        let phases = self.setting.workload.timed_phases().enumerate();
        Vec::from_iter(phases.map(|(number, (start_s, phase))| {
            let span_s = start_s..start_s + phase.duration_s;
            let is_in = |sequence: &usize| span_s.contains(&self.closed_s[*sequence]);
            let ledgers = Vec::from_iter((0..self.ledgers.len()).filter(is_in));
            let bytes = ledgers.iter().map(|it| self.ledgers[*it].payment_bytes);
            let mut profile = PhaseProfile {
                phase: phase.name.clone(),
                ledgers_per_s: ledgers.len() as f64 / phase.duration_s,
                ledger_bytes_per_s: bytes.sum::<u64>() as f64 / phase.duration_s,
                machines: self.machines(number),
                tiers: self.tiers(number),
                ..PhaseProfile::default()
            };
            let stride = Arrivals::stride(self.setting) as usize;
            let sample = Vec::from_iter(ledgers.into_iter().filter(|it| it % stride == 0));
            self.add_limits(&mut profile, &sample, &limits);
            let last = self.add_arrivals(&mut profile, &sample);
            profile.last = last.and_then(|(node, share)| self.last(node, share, number, span_s));
            profile
        }))
    }

    /// A payment must reach the proposer from its node, which must then have the ledger.
    fn add_limits(
        &self,
        profile: &mut PhaseProfile,
        sample: &[usize],
        limits: &BTreeMap<usize, Vec<f64>>,
    ) {
        let network = &self.setting.network;
        let proposers = || sample.iter().filter_map(|it| self.ledgers[*it].proposer);
        profile.least_ledger_ms = SHARES.map(|share| {
            let of_ledger = |proposer| quantile(limits[&proposer].iter().copied(), share);
            quantile(proposers().map(of_ledger), 0.5)
        });
        let takes_payments = |node: &usize| {
            let firm = &network.file.firms[network.nodes[*node].firm].name;
            (self.setting.workload.gateways.as_ref()).is_none_or(|it| it.place_of(firm).is_ok())
        };
        let waits_s = |proposer| {
            let nodes = network.validators().filter(takes_payments);
            nodes.map(move |it| (one_way_ms(network, it, proposer) + limits[&proposer][it]) / 1e3)
        };
        profile.least_wait_s = [0.5, 0.99].map(|it| quantile(proposers().flat_map(waits_s), it));
    }

    /// Returns the node that was last most often, and for what share of the ledgers.
    fn add_arrivals(&self, profile: &mut PhaseProfile, sample: &[usize]) -> Option<(usize, f64)> {
        let (mut reached, mut times_last) = (Vec::new(), BTreeMap::<usize, u32>::new());
        for &sequence in sample {
            let hosts = self.hosts.iter();
            let arrivals =
                Vec::from_iter(hosts.flat_map(|it| it.arrivals.of_ledger(sequence as u64)));
            let after_ms = |it: &(usize, u64)| it.1 as f64 - self.closed_s[sequence] * 1e3;
            reached.push(SHARES.map(|share| quantile(arrivals.iter().map(after_ms), share)));
            let (last, _) = arrivals.iter().max_by_key(|it| it.1)?;
            *times_last.entry(*last).or_default() += 1;
        }
        [profile.median_ledger_ms, profile.p99_ledger_ms] = [0.5, 0.99].map(|of_ledgers| {
            std::array::from_fn(|place| quantile(reached.iter().map(|it| it[place]), of_ledgers))
        });
        let (node, times) = times_last.into_iter().max_by_key(|it| it.1)?;
        Some((node, f64::from(times) / sample.len() as f64))
    }

    fn last(&self, node: usize, share: f64, phase: usize, span_s: Range<f64>) -> Option<Last> {
        let (_, spending) = self.spendings(phase).find(|it| it.0 == node)?;
        let median = typical(&Vec::from_iter(self.spendings(phase).map(|it| it.1)), 0.5);
        let is_struck = self.setting.schedule.episodes.iter().any(|it| {
            it.targets.contains(&node) && it.from_s < span_s.end && it.until_s >= span_s.start
        });
        Some(Last {
            node: self.setting.network.name(node).into(),
            share_of_ledgers: share,
            cause: match is_struck {
                true => Cause::Fault,
                false => Cause::of(spending, &median),
            },
            spending: *spending,
        })
    }

    fn spendings(&self, phase: usize) -> impl Iterator<Item = (usize, &NodeSpending)> {
        let usages = self.hosts.iter().flat_map(|host| &host.usage);
        usages.filter_map(move |(node, usage)| Some((*node, usage.phases.get(phase)?)))
    }

    fn tiers(&self, phase: usize) -> BTreeMap<String, Tier> {
        let (network, mut tiers) = (&self.setting.network, BTreeMap::<_, Vec<_>>::new());
        for (node, spending) in self.spendings(phase) {
            let tier = &network.file.firms[network.nodes[node].firm].tier;
            tiers.entry(tier).or_default().push(spending);
        }
        BTreeMap::from_iter(tiers.into_iter().map(|(name, nodes)| {
            let [median, most] = [0.5, 1.0].map(|share| typical(&nodes, share));
            (name.clone(), Tier { median, most })
        }))
    }

    /// The only one, or else the median and the busiest.
    fn machines(&self, phase: usize) -> BTreeMap<String, Machine> {
        let mut all = Vec::from_iter(self.hosts.iter().filter_map(|it| it.machine.get(phase)));
        all.sort_by(|one, other| one.idle.total_cmp(&other.idle));
        match all[..] {
            [] => [].into(),
            [only] => [("only".into(), *only)].into(),
            [busiest, ..] => [
                ("busiest".into(), *busiest),
                ("median".into(), *all[all.len() / 2]),
            ]
            .into(),
        }
    }
}
