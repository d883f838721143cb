//! Nodes that are far behind go on from a snapshot, as an operator would see it.

#[expect(dead_code, reason = "the tests of membership use the rest")]
#[path = "membership_changes_live/consortium.rs"]
mod consortium;
#[path = "membership_changes_live/issuer.rs"]
mod issuer;

use std::fs;

use consortium::Consortium;
use issuer::{final_answer, pay};

const NODES: [&str; 4] = ["a/a-1", "b/b-1", "c/c-1", "d/d-1"];
const WATCHER: &str = "a/a-w1";
const EVERY_LEDGERS: u64 = 10;
/// A node seeks a snapshot from peers that are three windows of 12 slots ahead, and may first close one window by their certificates.
const FAR_LEDGERS: u64 = 48;

fn found() -> Consortium {
    // These tests count ledgers by the dozen, which the default pace would outrun.
    let mut it = Consortium::found_under(&["a", "b", "c", "d"], 3, "ledger_ms = 200");
    for node in NODES.into_iter().chain([WATCHER]) {
        let path = it.path(&format!("{node}/node.toml"));
        let text = fs::read_to_string(&path).unwrap();
        let often = format!("every_ledgers = {EVERY_LEDGERS}");
        fs::write(path, text.replace("every_ledgers = 8192", &often)).unwrap();
    }
    for node in NODES {
        it.kill(node);
        it.start(node);
    }
    NODES.iter().for_each(|node| it.until_in_step(node));
    it
}

/// Until the nodes that are up have made two snapshots that are far from now.
fn await_snapshots(it: &Consortium) {
    let target = it.status(NODES[0])["applied"].as_u64().unwrap() + FAR_LEDGERS;
    for node in &NODES[..3] {
        it.until(node, "made two snapshots", |status| {
            status["snapshots"][1].as_u64() > Some(target)
        });
    }
}

fn assert_skipped_ahead(it: &Consortium, node: &str) {
    it.until_in_step(node);
    let log = fs::read_to_string(it.path(&format!("{node}/log"))).unwrap();
    assert!(log.contains("installing a snapshot"), "{log}");
    it.until(node, "fetched what it skipped", |status| {
        status["lacks"].as_array().is_some_and(Vec::is_empty)
    });
}

#[test]
fn a_validator_comes_back_by_snapshot_with_its_disk_and_without_and_ends_up_with_all_history() {
    let mut it = found();
    let laggard = NODES[3];
    for (round, loses_disk) in [(0, false), (1, true)] {
        it.kill(laggard);
        if loses_disk {
            fs::remove_dir_all(it.config(laggard).data).unwrap();
        }
        let missed = pay(&it, NODES[0], 2 * round);
        await_snapshots(&it);
        it.start(laggard);
        assert_skipped_ahead(&it, laggard);
        assert_eq!(
            final_answer(&it, laggard, &missed),
            final_answer(&it, NODES[0], &missed)
        );
        // The network now needs its vote, on a payment whose input it has only from the snapshot.
        it.kill(NODES[2]);
        pay(&it, laggard, 2 * round + 1);
        it.start(NODES[2]);
        it.until_in_step(NODES[2]);
        it.ok(&format!(
            "audit {} --network {}",
            it.api(laggard),
            it.network
        ));
    }
}

#[test]
fn a_watcher_that_skipped_a_payment_indexes_it_later_and_gives_its_receipt() {
    let mut it = found();
    let id = pay(&it, NODES[0], 0)
        .view()
        .id(&it.network.parse().unwrap());
    await_snapshots(&it);
    it.start(WATCHER);
    assert_skipped_ahead(&it, WATCHER);
    let tip = it.status(WATCHER)["applied"].as_u64();
    it.until(WATCHER, "indexed it", |status| {
        status["index"]["indexed"].as_u64() >= tip
    });
    let (api, network) = (it.api(WATCHER), &it.network);
    it.ok(&format!(
        "wallet --home wallet connect {api} --network {network} --firm c"
    ));
    it.ok(&format!("wallet --home wallet receipt {id}"));
}
