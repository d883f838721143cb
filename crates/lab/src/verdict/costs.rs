//! What the run cost each node, and the median validator.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::measure::Usage;
use crate::run::{LedgerDigest, Summary};
use trellis_sim::network::Network;

/// The first four are each the median over validators.
#[derive(Clone, Debug, Serialize)]
pub struct Costs {
    pub cpu_us_per_payment: f64,
    pub received_bytes_per_payment: f64,
    pub messages_per_ledger: f64,
    pub anonymous_rss_mb: f64,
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
    /// How much each of its Prometheus counters grew, where it did.
    pub counters: BTreeMap<String, f64>,
}

impl Costs {
    pub fn new(network: &Network, hosts: &[Summary], ledgers: &[LedgerDigest]) -> Costs {
        let usages = || hosts.iter().flat_map(|host| &host.usage);
        let nodes: Vec<(usize, NodeCosts)> = usages()
            .map(|(node, usage)| (*node, NodeCosts::new(usage, ledgers)))
            .collect();
        let ranked = |validators_only: bool, cost: fn(&NodeCosts) -> f64| {
            let chosen = nodes
                .iter()
                .filter(|(node, _)| !validators_only || network.is_validator(*node));
            let mut ranked: Vec<(f64, String)> = chosen
                .map(|(node, costs)| (cost(costs), network.name(*node).into()))
                .collect();
            ranked.sort_by(|one, other| one.0.total_cmp(&other.0));
            ranked
        };
        let median = |cost| middle(&ranked(true, cost)).map_or(0.0, |(cost, _)| *cost);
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
            ranked(true, |costs| costs.cpu_us_per_payment),
            totals(ledgers),
        );
        Costs {
            cpu_us_per_payment: median(|costs| costs.cpu_us_per_payment),
            received_bytes_per_payment: median(|costs| costs.received_bytes_per_payment),
            messages_per_ledger: median(|costs| costs.messages_per_ledger),
            anonymous_rss_mb: median(|costs| costs.anonymous_rss_mb),
            first_ballot_share: counted("first_ballot_ledgers")
                / counted("ledgers_agreed").max(1.0),
            mean_payment_bytes: bytes / payments,
            signature_floor_us: middle(&floors).copied().unwrap_or(0.0),
            ledgers_fetched: counted("ledgers_fetched") as u64,
            median_validator: middle(&by_cpu).map(|(_, name)| name.clone()),
            busiest_validator: by_cpu.last().map(|(_, name)| name.clone()),
            busiest_uploader: ranked(false, |costs| costs.sent_bytes_per_payment)
                .pop()
                .map(|(_, name)| name),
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

/// Of an even number, the worse of the two in the middle.
fn middle<T>(sorted: &[T]) -> Option<&T> {
    sorted.get(sorted.len() / 2)
}
