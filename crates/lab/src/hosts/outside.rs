//! Faults that something other than the lab applied to whole hosts, as told to the checker afterwards.

use anyhow::ensure;
use serde::Deserialize;

use crate::faults::Episode;
use crate::plan::{Setting, host_called};
use crate::workload::{Action, DiskFate};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    fault: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    action: Kind,
    /// Hosts by name or number, and regions.
    hosts: Vec<String>,
    /// By when it had taken hold.
    from_unix_s: f64,
    /// Before which it had not begun to end. Without this it never did, and its nodes are excused.
    until_unix_s: Option<f64>,
    catch_up_s: Option<f64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    PowerLoss,
    Pause,
    Partition,
    OneWayPartition,
}

pub fn parse(text: &str, setting: &Setting, start_unix_ms: u64) -> anyhow::Result<Vec<Episode>> {
    let (network, start_s) = (&setting.network, start_unix_ms as f64 / 1e3);
    let episode = |entry: Entry| {
        let mut targets = Vec::new();
        for name in &entry.hosts {
            let of_region: Vec<usize> = (0..network.nodes.len())
                .filter(|node| network.region(*node) == name)
                .collect();
            let of_host =
                || host_called(setting, name).map(|host| setting.plan.hosts[host].nodes.clone());
            targets.extend(if of_region.is_empty() {
                of_host()?
            } else {
                of_region
            });
        }
        let (from_s, until_s) = (
            entry.from_unix_s - start_s,
            entry.until_unix_s.unwrap_or(f64::INFINITY) - start_s,
        );
        ensure!(
            0.0 <= from_s && from_s <= until_s,
            "a fault must begin after {start_s}, and end after it begins"
        );
        let action = match entry.action {
            Kind::PowerLoss => Action::Kill(DiskFate::Synced),
            Kind::Pause => Action::Pause,
            Kind::Partition => Action::Partition { one_way: false },
            Kind::OneWayPartition => Action::Partition { one_way: true },
        };
        Ok(Episode {
            action,
            targets,
            from_s,
            until_s,
            catch_up_s: entry.catch_up_s,
            once_all_vote: false,
        })
    };
    toml::from_str::<File>(text)?
        .fault
        .into_iter()
        .map(episode)
        .collect()
}
