//! Which node a client turns to.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::mix::Weighted;
use crate::clock::{Clock, Micros, SECOND, seconds};
use crate::faults::Schedule;
use crate::workload::Workload;
use trellis_sim::network::Network;

const AVOID_FOR: u64 = 10 * SECOND;
/// Draws to try before weighing all the nodes that are left.
const QUICK_DRAWS: usize = 4;

/// For each phase, the share of payments that enter at each firm.
#[derive(Clone, Debug)]
pub struct EntryShares(pub Vec<Vec<f64>>);

impl EntryShares {
    pub fn new(network: &Network, workload: &Workload) -> anyhow::Result<EntryShares> {
        let phases = workload.phases.iter().map(|phase| {
            let entry = &phase.traffic.entry;
            // Seeded afresh, so that phases which share a selector share its picks.
            let mut rng = SmallRng::seed_from_u64(workload.seed);
            let hot = entry
                .hot
                .as_ref()
                .map(|hot| hot.firms(network, &mut rng))
                .transpose()?
                .unwrap_or_default();
            let hot_share = if hot.is_empty() { 0.0 } else { entry.hot_share };
            let zipf: Vec<f64> = (1..=network.file.firms.len())
                .map(|rank| (rank as f64).powf(-entry.zipf))
                .collect();
            let total: f64 = zipf.iter().sum();
            let share = |(firm, weight): (usize, &f64)| {
                let hot = if hot.contains(&firm) {
                    hot_share / hot.len() as f64
                } else {
                    0.0
                };
                hot + (1.0 - hot_share) * weight / total
            };
            Ok(zipf.iter().enumerate().map(share).collect())
        });
        Ok(EntryShares(phases.collect::<anyhow::Result<_>>()?))
    }

    /// The shares that one host carries of each firm, if `carriers` hosts divide that firm's traffic evenly.
    pub fn divided(&self, carriers: impl Fn(usize) -> usize) -> EntryShares {
        let part = |(firm, share): (usize, &f64)| share / carriers(firm).max(1) as f64;
        let of_phase = |shares: &Vec<f64>| shares.iter().enumerate().map(part).collect();
        EntryShares(self.0.iter().map(of_phase).collect())
    }

    pub fn of_firms(&self, phase: usize, firms: &[usize]) -> f64 {
        firms.iter().map(|firm| self.0[phase][*firm]).sum()
    }

    /// The share that enters at `firms`, as a mean over the phases.
    pub fn mean_of_firms(&self, firms: &[usize]) -> f64 {
        (0..self.0.len())
            .map(|phase| self.of_firms(phase, firms))
            .sum::<f64>()
            / self.0.len() as f64
    }
}

pub struct Entrances {
    phases: Vec<Odds>,
    firm_of: Vec<usize>,
    avoided_until: Vec<AtomicU64>,
    schedule: Arc<Schedule>,
    clock: Clock,
}

/// Over nodes.
struct Odds {
    shares: Vec<f64>,
    anywhere: Weighted<usize>,
    /// `None` if no traffic enters at this host's firms.
    home: Option<Weighted<usize>>,
}

impl Entrances {
    pub fn new(
        network: &Network,
        shares: &EntryShares,
        home: &[usize],
        schedule: Arc<Schedule>,
        clock: Clock,
    ) -> Self {
        let firm_of: Vec<usize> = network.nodes.iter().map(|node| node.firm).collect();
        let odds = |of_firms: &Vec<f64>| {
            let shares: Vec<f64> = firm_of
                .iter()
                .map(|firm| of_firms[*firm] / network.nodes_of(*firm).count() as f64)
                .collect();
            let nodes = || shares.iter().copied().enumerate();
            let anywhere = Weighted::new(nodes()).expect("the shares add up to 1");
            Odds {
                anywhere,
                home: Weighted::new(nodes().filter(|(node, _)| home.contains(&firm_of[*node]))),
                shares,
            }
        };
        let avoided_until = firm_of.iter().map(|_| AtomicU64::new(0)).collect();
        Entrances {
            phases: shares.0.iter().map(odds).collect(),
            firm_of,
            avoided_until,
            schedule,
            clock,
        }
    }

    pub fn firm_of(&self, node: usize) -> usize {
        self.firm_of[node]
    }

    /// Where a new payment enters: at one of this host's firms, unless the node drawn there is to be avoided.
    pub fn first(&self, phase: usize, rng: &mut impl Rng) -> usize {
        let odds = &self.phases[phase];
        let node = odds.home.as_ref().unwrap_or(&odds.anywhere).draw(rng);
        self.unless_avoided(node, phase, rng)
    }

    pub fn unless_avoided(&self, node: usize, phase: usize, rng: &mut impl Rng) -> usize {
        if self.is_welcome(node) {
            node
        } else {
            self.fresh(phase, rng)
        }
    }

    pub fn fresh(&self, phase: usize, rng: &mut impl Rng) -> usize {
        self.draw(phase, rng, |_| true)
    }

    pub fn at_another_firm(&self, than: usize, phase: usize, rng: &mut impl Rng) -> usize {
        self.draw(phase, rng, |node| self.firm_of[node] != self.firm_of[than])
    }

    /// The node broke a connection or was silent.
    pub fn avoid(&self, node: usize) {
        self.avoided_until[node].store(self.clock.now() + AVOID_FOR, Relaxed);
    }

    pub fn draw(&self, phase: usize, rng: &mut impl Rng, fits: impl Fn(usize) -> bool) -> usize {
        let odds = &self.phases[phase];
        // After a blackout every retry weighs every node, so the clock is read once.
        let now = self.clock.now();
        let best = |node: usize| fits(node) && self.is_welcome_at(node, now);
        if let Some(node) = (0..QUICK_DRAWS)
            .map(|_| odds.anywhere.draw(rng))
            .find(|node| best(*node))
        {
            return node;
        }
        // A node that no traffic enters at is still better than one to be avoided.
        let among = |left: &dyn Fn(usize) -> bool| {
            let nodes = odds
                .shares
                .iter()
                .enumerate()
                .filter(|(node, _)| left(*node));
            Weighted::new(nodes.map(|(node, share)| (node, share + f64::EPSILON)))
        };
        let left = among(&best).or_else(|| among(&|node| fits(node) && !self.is_lying(node, now)));
        left.as_ref().unwrap_or(&odds.anywhere).draw(rng)
    }

    pub fn is_welcome(&self, node: usize) -> bool {
        self.is_welcome_at(node, self.clock.now())
    }

    fn is_welcome_at(&self, node: usize, now: Micros) -> bool {
        self.avoided_until[node].load(Relaxed) <= now
            && !self.is_lying(node, now)
            && !self.schedule.is_latecomer(node)
    }

    fn is_lying(&self, node: usize, now: Micros) -> bool {
        self.schedule.is_lying(node, seconds(now))
    }
}
