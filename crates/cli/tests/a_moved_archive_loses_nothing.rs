//! Every firm's archive is moved away while payments go on and each node is over its disk budget.

#[expect(dead_code, reason = "the tests of membership use the rest")]
#[path = "membership_changes_live/consortium.rs"]
mod consortium;

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use consortium::Consortium;
use trellis_client::Client;
use trellis_client::api::PaymentStatus;
use trellis_ledger::{Hash, Output, PaymentBuilder};
use trellis_node::key_file;

const NODES: [&str; 4] = ["a/a-1", "b/b-1", "c/c-1", "d/d-1"];
const LIFETIME_MS: u64 = 5_000;
/// A start reads back the ledgers of the lifetime and 20 s more, so only older ones may be pruned.
const PRUNABLE_AFTER_MS: u64 = LIFETIME_MS + 20_000;

/// The issuer, who pays itself its one output again and again, through each node in turn.
struct Load {
    runtime: tokio::runtime::Runtime,
    clients: Vec<Client>,
    /// Each payment that a node called confirmed, with its ledger.
    confirmed: Vec<(Hash, u64)>,
}

impl Load {
    fn new(it: &Consortium) -> Load {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let connect = |node| runtime.block_on(async { Client::new(&it.api(node)).unwrap() });
        Load {
            clients: NODES.map(connect).into(),
            confirmed: Vec::new(),
            runtime,
        }
    }

    fn close_time_ms(&self) -> u64 {
        let network = self.runtime.block_on(self.clients[0].network());
        network.unwrap().close_time_ms
    }

    fn pay(&mut self, it: &Consortium) {
        let (input, network) = (self.confirmed.len(), it.network.parse().unwrap());
        let issuer = key_file::read(&it.path("issuer.key")).unwrap();
        let draft = PaymentBuilder {
            expiry_ms: self.close_time_ms() + LIFETIME_MS - 1_000,
            inputs: vec![input as u64],
            outputs: vec![Output {
                owner: issuer.public(),
                asset: 0,
                amount: 1,
            }],
            ..Default::default()
        };
        let payment = draft.sign(&network, &[&issuer]).unwrap();
        let client = &self.clients[input % NODES.len()];
        let status = loop {
            let answer = (self.runtime).block_on(client.submit(&payment, Duration::from_secs(5)));
            if let Some(answer) = answer.ok().filter(|answer| answer.status.is_final()) {
                break answer.status;
            }
        };
        if let PaymentStatus::Confirmed { ledger, .. } = status {
            self.confirmed.push((payment.view().id(&network), ledger));
        }
    }

    /// Pays until `holds` is true of each node.
    fn until(&mut self, it: &Consortium, what: &str, holds: impl Fn(&Load, &str) -> bool) {
        let began = Instant::now();
        for node in NODES {
            while !holds(self, node) {
                assert!(began.elapsed().as_secs() < 180, "{node} never {what}");
                self.pay(it);
            }
        }
    }
}

fn archive(it: &Consortium, node: &str) -> PathBuf {
    it.path(&format!("{node}/archive"))
}

/// The numbers of the node's files of one kind.
fn files(it: &Consortium, node: &str, kind: &str) -> BTreeSet<u64> {
    let entries = fs::read_dir(it.config(node).data.join("store")).unwrap();
    let number = |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix(kind)?.parse().ok();
    entries.flatten().filter_map(number).collect()
}

/// The start also ends the first segment of the log, which can then be pruned.
fn restart_with_an_archive(it: &mut Consortium, node: &str) {
    let (mut config, path) = (it.config(node), it.path(&format!("{node}/node.toml")));
    fs::create_dir(archive(it, node)).unwrap();
    config.archive.location = Some("archive".into());
    config.archive.every_s = 1.try_into().unwrap();
    config.disk.budget_mb = 1.try_into().ok();
    fs::remove_file(&path).unwrap();
    config.save(&path).unwrap();
    it.kill(node);
    it.start(node);
    it.until_in_step(node);
}

#[test]
fn nodes_stop_pruning_and_say_so_until_their_archives_are_back() {
    let charter = format!("ledger_ms = 20, liveness_margin = 0, max_lifetime_ms = {LIFETIME_MS}");
    let mut it = Consortium::found_under(&["a", "b", "c", "d"], 3, &charter);
    let mut load = Load::new(&it);
    load.until(&it, "confirmed", |load, _| load.confirmed.len() >= 8);
    (NODES.iter()).for_each(|node| restart_with_an_archive(&mut it, node));
    let (it, applied) = (&it, |node: &str| it.status(node)["applied"].as_u64());

    // The first segment may go once a checkpoint after it is archived, is no longer the newest, and is old enough.
    let restarted_at = applied(NODES[3]).unwrap();
    let checkpoints = |node: &str| {
        files(it, node, "checkpoint-")
            .split_off(&restarted_at)
            .len()
    };
    load.until(it, "made a checkpoint", |_, node| checkpoints(node) > 0);
    let (checkpointed_at, checkpointed_ms) = (applied(NODES[0]).unwrap(), load.close_time_ms());
    load.until(it, "archived", |_, node| {
        applied(node) > Some(checkpointed_at + it.metric(node, "unarchived_ledgers") as u64)
    });

    let moved = |node: &str| archive(it, node).with_extension("moved");
    let failures = |node: &str| it.metric(node, "archive_failures_total");
    (NODES.iter()).for_each(|node| fs::rename(archive(it, node), moved(node)).unwrap());
    load.until(it, "counted a failure", |_, node| failures(node) > 0.0);
    // A request that was under way may have made the folder anew. No later one does.
    (NODES.iter()).for_each(|node| drop(fs::remove_dir_all(archive(it, node))));
    let held = NODES.map(|node| files(it, node, "log-"));
    load.until(it, "came of age", |load, node| {
        checkpoints(node) > 1 && load.close_time_ms() > checkpointed_ms + PRUNABLE_AFTER_MS
    });
    let failed = NODES.map(failures).into_iter().fold(0.0, f64::max);
    load.until(it, "tried again", |_, node| failures(node) > failed + 1.0);
    for (node, held) in NODES.iter().zip(&held) {
        assert!(files(it, node, "log-").is_superset(held), "{node} pruned");
        assert!(!archive(it, node).exists(), "{node} made a new archive");
        fs::rename(moved(node), archive(it, node)).unwrap();
    }

    load.until(it, "pruned", |_, node| {
        !files(it, node, "log-").contains(&1)
    });
    for (node, client) in NODES.iter().zip(&load.clients) {
        it.ok(&format!("audit {} --network {}", it.api(node), it.network));
        let tip = load.runtime.block_on(client.network()).unwrap().as_of;
        let network = it.network.parse().unwrap();
        for (id, ledger) in load.confirmed.iter().filter(|(_, ledger)| *ledger <= tip) {
            let ledger = load.runtime.block_on(client.ledger(*ledger)).unwrap();
            let mut payments = ledger.batches.iter().flat_map(|batch| batch.payments());
            assert!(payments.any(|payment| payment.id(&network) == *id));
        }
    }
}
