//! A workload file, as `workloads/README.md` defines it: wallets or gateways, phases of traffic, and faults.

mod fault;
mod gateways;
mod phase;
mod ranges;
mod scale;
mod selector;
mod traffic;

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use serde::Deserialize;

pub use fault::{Action, DiskFate, Expected, Fault, LieMode};
pub use gateways::{GatewayAction, GatewayFault, Gateways, OrderKind};
pub use phase::{Burst, Phase};
use ranges::{check_positive, check_weights};
pub use scale::Scale;
pub use selector::{FULL_FIRMS, Pick, Selector};
pub use traffic::{Entry, Flaw, Popularity, Shape, Traffic};

#[derive(Clone, Debug)]
pub struct Workload {
    pub seed: u64,
    pub wallets: Wallets,
    /// If there are any, all the traffic is orders to them, and the wallets only fund their customers.
    pub gateways: Option<Gateways>,
    pub phases: Vec<Phase>,
    pub faults: Vec<Fault>,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wallets {
    pub count: u32,
    pub outputs: u32,
    #[serde(default)]
    pub businesses: u32,
    #[serde(default)]
    pub business_outputs: u32,
    pub assets: BTreeMap<String, f64>,
}

impl Wallets {
    /// Half have each asset, and one can fund 254 customers, so these are plenty.
    fn to_fund(gateways: &Gateways) -> Wallets {
        let customers = gateways.firms.iter().map(|firm| firm.customers / 100);
        Wallets {
            count: 100 + customers.sum::<u32>(),
            outputs: 1,
            assets: [("KES".into(), 1.0), ("USD".into(), 1.0)].into(),
            ..Wallets::default()
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    seed: u64,
    wallets: Option<Wallets>,
    gateways: Option<Gateways>,
    #[serde(default)]
    traffic: toml::Table,
    phase: Vec<phase::PhaseEntry>,
    #[serde(default)]
    fault: Vec<fault::FaultEntry>,
}

impl Workload {
    /// Reads a workload, and applies the scale factors to it.
    pub fn parse(text: &str, scale: Scale) -> anyhow::Result<Workload> {
        let File {
            seed,
            wallets,
            gateways,
            traffic,
            phase,
            fault,
        } = toml::from_str(text)?;
        ensure!(
            wallets.is_some() != gateways.is_some(),
            "a workload needs either [wallets] or [gateways]"
        );
        let phases = phase
            .into_iter()
            .map(|entry| entry.over(&traffic, gateways.is_some()))
            .collect::<anyhow::Result<_>>()?;
        let faults = (fault.into_iter().zip(1..))
            .map(|(entry, number)| {
                entry
                    .try_into()
                    .with_context(|| format!("in [[fault]] number {number}"))
            })
            .collect::<anyhow::Result<_>>()?;
        let mut workload = Workload {
            seed,
            wallets: wallets.unwrap_or_default(),
            gateways,
            phases,
            faults,
        };
        workload.scale_by(scale)?;
        workload.check()?;
        Ok(workload)
    }

    pub fn duration_s(&self) -> f64 {
        self.phases.iter().map(|phase| phase.duration_s).sum()
    }

    /// Each phase, with its start in seconds from the start of the run.
    pub fn timed_phases(&self) -> impl Iterator<Item = (f64, &Phase)> {
        self.phases.iter().scan(0.0, |end_s, phase| {
            let start_s = *end_s;
            *end_s += phase.duration_s;
            Some((start_s, phase))
        })
    }

    fn scale_by(&mut self, scale: Scale) -> anyhow::Result<()> {
        for (name, factor) in [
            ("--rate", scale.rate),
            ("--wallets", scale.wallets),
            ("--time", scale.time),
        ] {
            check_positive(name, factor)?;
        }
        let largest_hot = self.largest_hot();
        let wallets = &mut self.wallets;
        ensure!(
            f64::from(wallets.count) * scale.wallets < f64::from(u32::MAX),
            "there can be at most 2^32 wallets"
        );
        let scaled = |count: u32| (f64::from(count) * scale.wallets).round() as u32;
        wallets.businesses = scaled(wallets.businesses).max(largest_hot);
        wallets.count = scaled(wallets.count).max(largest_hot);
        if let Some(gateways) = &mut self.gateways {
            gateways.scale_by(scale, largest_hot.max(2));
            *wallets = Wallets::to_fund(gateways);
        }

        for phase in &mut self.phases {
            phase.duration_s *= scale.time;
            phase.rate *= scale.rate;
            phase.rate_to = phase.rate_to.map(|rate| rate * scale.rate);
            phase.min_rate = phase.min_rate.map(|rate| rate * scale.rate);
            if let Some(burst) = &mut phase.burst {
                burst.rate *= scale.rate;
                burst.every_s *= scale.time;
                burst.for_s *= scale.time;
            }
        }
        for fault in &mut self.faults {
            fault.at_s *= scale.time;
            fault.every_s *= scale.time;
            fault.for_s = fault.for_s.map(|for_s| for_s * scale.time);
            if let Action::Kill(DiskFate::Old { age_s }) = &mut fault.action {
                *age_s *= scale.time;
            }
        }
        Ok(())
    }

    /// The most wallets that any phase treats as hot.
    fn largest_hot(&self) -> u32 {
        self.phases
            .iter()
            .map(|phase| phase.traffic.senders.hot.max(phase.traffic.receivers.hot))
            .max()
            .unwrap_or(0)
    }

    fn check(&self) -> anyhow::Result<()> {
        let Wallets {
            count,
            businesses,
            assets,
            ..
        } = &self.wallets;
        ensure!(
            !self.phases.is_empty(),
            "a workload needs at least one [[phase]]"
        );
        ensure!(
            *count >= 2 && count >= businesses,
            "[wallets] needs a count of at least 2, and of at least businesses"
        );
        if let Some(gateways) = &self.gateways {
            let hot = self.phases.iter().map(|phase| phase.traffic.senders.hot);
            (gateways.check(self.duration_s(), hot.max().unwrap_or(0))).context("in [gateways]")?;
        }
        check_weights("[wallets] assets", assets.values().copied())
    }
}
