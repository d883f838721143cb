//! The list of hosts, and which nodes and traffic each of them gets.

use std::fmt::Write;

use anyhow::{Context, bail, ensure};

use crate::load::EntryShares;
use crate::plan::{Host, carriers};
use trellis_sim::network::Network;

struct Listed<'a> {
    name: &'a str,
    has_nodes: bool,
    has_load: bool,
    regions: Vec<&'a str>,
}

/// Hosts for nodes region by region, and then a host for each region's load.
pub fn suggest(network: &Network, nodes_per_host: usize, prefix: &str) -> String {
    let (mut counts, mut lines) = (String::new(), Vec::new());
    for region in regions(network) {
        let nodes = (0..network.nodes.len())
            .filter(|node| network.region(*node) == region)
            .count();
        let hosts = nodes.div_ceil(nodes_per_host);
        _ = writeln!(
            counts,
            "# {region}: {hosts} hosts for {nodes} nodes, and 1 for load"
        );
        lines.extend(std::iter::repeat_n(("nodes", region), hosts));
    }
    lines.extend(regions(network).into_iter().map(|region| ("load", region)));
    for (number, (role, region)) in lines.into_iter().enumerate() {
        _ = writeln!(
            counts,
            "{prefix}{number} {role} {}",
            if region.is_empty() { "all" } else { region }
        );
    }
    counts
}

/// Spreads each region's nodes over its hosts, and gives each firm's traffic to the nearest host that has load.
pub fn place(list: &str, network: &Network, shares: &EntryShares) -> anyhow::Result<Vec<Host>> {
    let lines = list
        .lines()
        .map(|line| line.split('#').next().unwrap_or("").trim())
        .filter(|line| !line.is_empty());
    let listed =
        lines.map(|line| parse(line, network).with_context(|| format!("in the line {line:?}")));
    let listed: Vec<Listed> = listed.collect::<anyhow::Result<_>>()?;
    let mut hosts: Vec<Host> = listed
        .iter()
        .map(|host| Host {
            name: host.name.into(),
            ..Host::default()
        })
        .collect();

    for node in 0..network.nodes.len() {
        let region = network.region(node);
        let fitting = (0..hosts.len())
            .filter(|host| listed[*host].has_nodes && listed[*host].regions.contains(&region));
        let emptiest = fitting.min_by_key(|host| hosts[*host].nodes.len());
        let host = emptiest.with_context(|| {
            format!("no host takes the nodes of {region}; `trellis-lab hosts` lists enough")
        })?;
        hosts[host].nodes.push(node);
    }
    let firms = &network.file.firms;
    for firm in 0..firms.len() {
        let distance = |host: usize| {
            let there = (0..firms.len()).filter(|other| {
                listed[host]
                    .regions
                    .contains(&firms[*other].region.as_str())
            });
            there
                .map(|other| {
                    (
                        firms[other].region != firms[firm].region,
                        network.file.round_trip_ms(firm, other),
                    )
                })
                .min()
        };
        let busy = |host: usize| (shares.mean_of_firms(&hosts[host].firms) * 1e9) as u64;
        let nearest = (0..hosts.len())
            .filter(|host| listed[*host].has_load)
            .min_by_key(|host| (distance(*host), busy(*host)));
        hosts[nearest
            .context("no host carries the load; give at least one the role load or both")?]
        .firms
        .push(firm);
    }
    // One host can decide about 100,000 payments a second, so a host that is left over helps with the busiest firm.
    for host in (0..hosts.len()).filter(|host| listed[*host].has_load) {
        if hosts[host].firms.is_empty() {
            let carried = shares.divided(|firm| carriers(&hosts, firm));
            let busiest = (0..firms.len())
                .filter(|firm| listed[host].regions.contains(&firms[*firm].region.as_str()))
                .max_by_key(|firm| (carried.mean_of_firms(&[*firm]) * 1e9) as u64);
            hosts[host].firms.extend(busiest);
        }
    }
    Ok(hosts)
}

fn parse<'a>(line: &'a str, network: &'a Network) -> anyhow::Result<Listed<'a>> {
    let &[name, role @ ("nodes" | "load" | "both"), named] =
        &line.split_whitespace().collect::<Vec<_>>()[..]
    else {
        bail!("write a host's name, then nodes, load or both, then its region");
    };
    let known = regions(network);
    ensure!(
        named == "all" || known != [""],
        "this network has no regions, so write all"
    );
    let regions = if named == "all" {
        known.clone()
    } else {
        named.split(',').collect()
    };
    ensure!(
        regions.iter().all(|region| known.contains(region)),
        "the regions are {}, or all",
        known.join(", ")
    );
    Ok(Listed {
        name,
        has_nodes: role != "load",
        has_load: role != "nodes",
        regions,
    })
}

/// In the order of the network file.
fn regions(network: &Network) -> Vec<&str> {
    let mut regions = Vec::new();
    for firm in &network.file.firms {
        if !regions.contains(&firm.region.as_str()) {
            regions.push(&firm.region);
        }
    }
    regions
}
