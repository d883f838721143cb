//! What the run cost each node, and the median validator.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::measure::{Sample, Usage};
use crate::run::{LedgerDigest, Summary};
use trellis_sim::network::Network;

/// The first seven are each the median over validators.
#[derive(Clone, Debug, Serialize)]
pub struct Costs {
    pub cpu_us_per_payment: f64,
    pub received_bytes_per_payment: f64,
    pub messages_per_ledger: f64,
    pub anonymous_rss_mb: f64,
    pub disk_mb: f64,
    pub disk_growth_mb: f64,
    pub node_mean_s: BTreeMap<String, f64>,
    /// The most of any node.
    pub busiest_upload_bytes_per_payment: f64,
    /// The same, as a multiple of the payments' own bytes.
    pub busiest_upload_ratio: f64,
    pub first_ballot_share: f64,
    pub mean_payment_bytes: f64,
    pub signature_floor_us: f64,
    /// Over all validators: ledgers that they took on the word of their seals, without checking signatures.
    pub ledgers_fetched: u64,
    /// By CPU.
    pub median_validator: Option<String>,
    pub busiest_validator: Option<String>,
    /// The node that sent most to its peers.
    pub busiest_uploader: Option<String>,
    pub by_node: BTreeMap<String, NodeCosts>,
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeCosts {
    pub cpu_us_per_payment: f64,
    pub thread_cpu_us_per_payment: BTreeMap<String, f64>,
    pub received_bytes_per_payment: f64,
    pub sent_bytes_per_payment: f64,
    /// The most over about two seconds.
    pub peak_upload_mbit_s: f64,
    pub messages_per_ledger: f64,
    pub anonymous_rss_mb: f64,
    pub disk_mb: f64,
    pub disk_growth_mb: f64,
    /// The mean of each time that the node measures itself.
    pub node_mean_s: BTreeMap<String, f64>,
    /// How much each of its Prometheus counters grew, where it did.
    pub counters: BTreeMap<String, f64>,
    pub samples: Vec<Sample>,
}

impl Costs {
    pub fn new(network: &Network, hosts: &[Summary], ledgers: &[LedgerDigest]) -> Costs {
        let usages = || hosts.iter().flat_map(|host| &host.usage);
        let nodes: Vec<(usize, NodeCosts)> = usages()
            .map(|(node, usage)| (*node, NodeCosts::new(usage, ledgers)))
            .collect();
        let ranked = |validators_only: bool, cost: &dyn Fn(&NodeCosts) -> f64| {
            let chosen = nodes
                .iter()
                .filter(|(node, _)| !validators_only || network.is_validator(*node));
            let mut ranked: Vec<(f64, String)> = chosen
                .map(|(node, costs)| (cost(costs), network.name(*node).into()))
                .collect();
            ranked.sort_by(|one, other| one.0.total_cmp(&other.0));
            ranked
        };
        let median = |cost: fn(&NodeCosts) -> f64| {
            middle(&ranked(true, &cost)).map_or(0.0, |(cost, _)| *cost)
        };
        let counted = |name: &str| -> f64 {
            usages()
                .filter(|(node, _)| network.is_validator(**node))
                .map(|(_, usage)| usage.counted(name))
                .sum()
        };
        let mut floors: Vec<f64> = hosts
            .iter()
            .flat_map(|host| host.usage.keys().map(|_| host.signature_floor_us))
            .collect();
        floors.sort_by(f64::total_cmp);
        let (by_cpu, (payments, bytes)) = (
            ranked(true, &|costs| costs.cpu_us_per_payment),
            totals(ledgers),
        );
        let busiest_uploader = ranked(false, &|costs| costs.sent_bytes_per_payment).pop();
        let most_sent = busiest_uploader.as_ref().map_or(0.0, |(bytes, _)| *bytes);
        let validators = nodes.iter().filter(|(node, _)| network.is_validator(*node));
        Costs {
            cpu_us_per_payment: median(|costs| costs.cpu_us_per_payment),
            received_bytes_per_payment: median(|costs| costs.received_bytes_per_payment),
            messages_per_ledger: median(|costs| costs.messages_per_ledger),
            anonymous_rss_mb: median(|costs| costs.anonymous_rss_mb),
            disk_mb: median(|costs| costs.disk_mb),
            disk_growth_mb: median(|costs| costs.disk_growth_mb),
            node_mean_s: medians(validators.flat_map(|(_, costs)| &costs.node_mean_s)),
            busiest_upload_bytes_per_payment: most_sent,
            busiest_upload_ratio: most_sent * payments / bytes.max(1.0),
            first_ballot_share: counted("first_ballot_ledgers")
                / counted("ledgers_agreed").max(1.0),
            mean_payment_bytes: bytes / payments,
            signature_floor_us: middle(&floors).copied().unwrap_or(0.0),
            ledgers_fetched: counted("ledgers_fetched") as u64,
            median_validator: middle(&by_cpu).map(|(_, name)| name.clone()),
            busiest_validator: by_cpu.last().map(|(_, name)| name.clone()),
            busiest_uploader: busiest_uploader.map(|(_, name)| name),
            by_node: nodes
                .iter()
                .map(|(node, costs)| (network.name(*node).into(), costs.clone()))
                .collect(),
        }
    }
}

impl NodeCosts {
    /// Its use is divided by what the ledgers that it applied meanwhile hold.
    fn new(usage: &Usage, ledgers: &[LedgerDigest]) -> NodeCosts {
        let (first, last) = usage.ledgers.unwrap_or_default();
        let applied = ledgers
            .get(first as usize + 1..ledgers.len().min(last as usize + 1))
            .unwrap_or_default();
        let (payments, _) = totals(applied);
        let threads = usage
            .threads_cpu_s()
            .map(|(name, cpu_s)| (name.into(), cpu_s * 1e6 / payments));
        let counters = usage.grown.iter().filter(|(_, grown)| **grown > 0.0);
        NodeCosts {
            cpu_us_per_payment: usage.cpu_s() * 1e6 / payments,
            thread_cpu_us_per_payment: threads.collect(),
            received_bytes_per_payment: usage.counted("received_bytes") / payments,
            sent_bytes_per_payment: usage.counted("sent_bytes") / payments,
            peak_upload_mbit_s: usage.peak_sent_bytes_per_s * 8.0 / 1e6,
            messages_per_ledger: usage.counted("received_messages") / applied.len().max(1) as f64,
            anonymous_rss_mb: usage.peak_anonymous_mb,
            disk_mb: usage.last_disk_mb,
            disk_growth_mb: usage.last_disk_mb - usage.first_disk_mb,
            node_mean_s: usage
                .mean_times_s()
                .map(|(name, mean_s)| (name.into(), mean_s))
                .collect(),
            samples: usage.samples.clone(),
            counters: counters
                .filter_map(|(name, grown)| Some((name.strip_prefix("trellis_")?.into(), *grown)))
                .collect(),
        }
    }
}

/// The number of payments, which is at least 1 so that it can divide, and their bytes.
fn totals(ledgers: &[LedgerDigest]) -> (f64, f64) {
    let sum = |part: fn(&LedgerDigest) -> u64| ledgers.iter().map(part).sum::<u64>() as f64;
    (
        sum(|ledger| ledger.payments).max(1.0),
        sum(|ledger| ledger.payment_bytes),
    )
}

/// For each name, the median of its values.
fn medians<'a>(named: impl Iterator<Item = (&'a String, &'a f64)>) -> BTreeMap<String, f64> {
    let mut by_name = BTreeMap::<&String, Vec<f64>>::new();
    named.for_each(|(name, value)| by_name.entry(name).or_default().push(*value));
    let median = |(name, mut values): (&String, Vec<f64>)| {
        values.sort_by(f64::total_cmp);
        Some((name.clone(), *middle(&values)?))
    };
    by_name.into_iter().filter_map(median).collect()
}

/// Of an even number, the worse of the two in the middle.
fn middle<T>(sorted: &[T]) -> Option<&T> {
    sorted.get(sorted.len() / 2)
}
