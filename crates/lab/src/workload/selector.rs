//! Naming nodes. Workloads are written for the full network, and a smaller one stands in for it by wrapping around.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use serde::Deserialize;

use trellis_sim::network::Network;

const REGIONS: [&str; 7] = [
    "north-america",
    "south-america",
    "europe",
    "west-africa",
    "east-africa",
    "south-asia",
    "southeast-asia",
];
/// The sizes of the network that workloads are written for.
const FULL_TOP: usize = 13;
pub const FULL_FIRMS: usize = 45;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(
    untagged,
    expecting = "a name, a list of selectors, or { from = ..., validators = N } or firms = N"
)]
pub enum Selector {
    Name(String),
    Union(Vec<Selector>),
    Pick(Pick),
}

/// Has exactly one of `validators` and `firms`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pick {
    pub from: Box<Selector>,
    pub validators: Option<usize>,
    pub firms: Option<usize>,
}

impl Selector {
    /// The nodes selected, by number. A firm, a tier or a region includes its watchers.
    ///
    /// Picks pass over the nodes in `faulty`, and the firms that have one; they come out short if too few are left.
    pub fn nodes(
        &self,
        network: &Network,
        faulty: &BTreeSet<usize>,
        rng: &mut impl Rng,
    ) -> anyhow::Result<BTreeSet<usize>> {
        match self {
            Selector::Name(name) => named(network, name),
            Selector::Pick(pick) => pick.nodes(network, faulty, rng),
            Selector::Union(parts) => parts.iter().try_fold(BTreeSet::new(), |mut all, part| {
                let taken = faulty | &all;
                all.extend(part.nodes(network, &taken, rng)?);
                Ok(all)
            }),
        }
    }

    /// The firms that have a selected node, by position in the network file.
    pub fn firms(&self, network: &Network, rng: &mut impl Rng) -> anyhow::Result<BTreeSet<usize>> {
        Ok(network.firms_of(self.nodes(network, &BTreeSet::new(), rng)?))
    }
}

impl Pick {
    fn nodes(
        &self,
        network: &Network,
        faulty: &BTreeSet<usize>,
        rng: &mut impl Rng,
    ) -> anyhow::Result<BTreeSet<usize>> {
        let from = self.from.nodes(network, faulty, rng)?;
        let (count, mut choices): (usize, Vec<Vec<usize>>) = match (self.validators, self.firms) {
            (Some(count), None) => (
                count,
                from.into_iter()
                    .filter(|node| network.is_validator(*node))
                    .map(|node| vec![node])
                    .collect(),
            ),
            (None, Some(count)) => (
                count,
                network
                    .firms_of(from)
                    .into_iter()
                    .map(|firm| network.nodes_of(firm).collect())
                    .collect(),
            ),
            _ => bail!("a pick needs either validators = N or firms = N"),
        };
        ensure!(count > 0, "a pick needs a count of at least 1");
        choices.retain(|nodes| !nodes.iter().any(|node| faulty.contains(node)));
        choices.shuffle(rng);
        Ok(choices
            .into_iter()
            .take(self.shrunk(network, count))
            .flatten()
            .collect())
    }

    fn shrunk(&self, network: &Network, count: usize) -> usize {
        let (here, full) = match &*self.from {
            Selector::Name(name) if name == "top" => (tier(network, true).len(), FULL_TOP),
            Selector::Name(name) if name == "outer" => {
                (tier(network, false).len(), FULL_FIRMS - FULL_TOP)
            }
            _ => (network.file.firms.len(), FULL_FIRMS),
        };
        (count.saturating_mul(here.min(full)) / full).max(1)
    }
}

fn named(network: &Network, name: &str) -> anyhow::Result<BTreeSet<usize>> {
    let of_firms = |firms: Vec<usize>| {
        firms
            .into_iter()
            .flat_map(|firm| network.nodes_of(firm))
            .collect()
    };
    let everyone = 0..network.nodes.len();
    if let Some(node) = network.node_named(name) {
        return Ok(BTreeSet::from([node]));
    }
    let nodes = match name {
        "all" => Some(everyone.collect()),
        "watchers" => Some(
            everyone
                .filter(|node| !network.is_validator(*node))
                .collect(),
        ),
        "top" | "outer" => Some(of_firms(tier(network, name == "top"))),
        _ => (region(network, name)
            .or_else(|| Some(vec![firm(network, name)?]))
            .map(of_firms))
        .or_else(|| Some(BTreeSet::from([validator(network, name)?]))),
    };
    nodes.with_context(|| {
        format!("{name:?} is no validator, firm or region, nor top, outer, watchers or all")
    })
}

/// A network file without tiers has the first thirteen firms at the top.
fn tier(network: &Network, top: bool) -> Vec<usize> {
    let firms = &network.file.firms;
    let labelled = firms.iter().any(|firm| firm.tier == "top");
    let is_top = |firm: usize| {
        if labelled {
            firms[firm].tier == "top"
        } else {
            firm < FULL_TOP
        }
    };
    (0..firms.len())
        .filter(|firm| is_top(*firm) == top)
        .collect()
}

fn region(network: &Network, name: &str) -> Option<Vec<usize>> {
    let firms = &network.file.firms;
    let firms_in = |region: &str| {
        Some(
            (0..firms.len())
                .filter(|firm| firms[*firm].region == region)
                .collect::<Vec<_>>(),
        )
        .filter(|firms| !firms.is_empty())
    };
    firms_in(name).or_else(|| {
        let place = REGIONS.iter().position(|region| *region == name)?;
        REGIONS
            .iter()
            .cycle()
            .skip(place)
            .take(REGIONS.len())
            .find_map(|region| firms_in(region))
    })
}

fn firm(network: &Network, name: &str) -> Option<usize> {
    network
        .file
        .firms
        .iter()
        .position(|firm| firm.name == name)
        .or_else(|| {
            let place = name
                .strip_prefix('m')?
                .parse::<usize>()
                .ok()?
                .checked_sub(1)?;
            let (tier, place) = match place.checked_sub(FULL_TOP) {
                None => (tier(network, true), place),
                Some(place) => (tier(network, false), place),
            };
            Some(wrap(&tier, place).unwrap_or(place % network.file.firms.len()))
        })
}

fn validator(network: &Network, name: &str) -> Option<usize> {
    let (firm_name, number) = name.rsplit_once('-')?;
    let validators: Vec<usize> = network
        .nodes_of(firm(network, firm_name)?)
        .filter(|node| network.is_validator(*node))
        .collect();
    wrap(&validators, number.parse::<usize>().ok()?.checked_sub(1)?)
}

fn wrap(items: &[usize], place: usize) -> Option<usize> {
    Some(items[place.checked_rem(items.len())?])
}
