//! `networks/meridian.toml` loses five top-tier firms under load, and the rest restart it by the guide's commands.
//!
//! Each test runs 137 nodes for some minutes, so they run only when asked for:
//! `cargo test --release -p trellis-cli --test as_a_user -- meridian --ignored --nocapture --test-threads 1`

use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::*;
use crate::under_load::{Load, Network};

/// The load begins at the first of these, so some payments have been confirmed by nodes that are then lost.
const GONE: [&str; 5] = ["m01", "m03", "m04", "m05", "m06"];
const SURVIVORS: &str = "m02 m07 m08 m09 m10 m11 m12 m13";
/// The first node of `m02`, and the load's last resort.
const ASKED: usize = 4;
const PAYERS: u32 = 256;

#[test]
#[ignore = "runs 137 nodes"]
fn five_firms_are_killed_and_later_start_from_their_disks() {
    restart_without_five(
        |network, node| network.nodes[node] = None,
        |network, node| network.start(node, TRELLIS),
    );
}

/// Like firms behind a partition, these never learn that they were away, and have votes in flight when it ends.
#[test]
#[ignore = "runs 137 nodes"]
fn five_firms_are_frozen_and_later_wake() {
    fn signal(network: &Network, node: usize, signal: Signal) {
        let process = &network.nodes[node].as_ref().unwrap().0;
        kill_process(Pid::from_child(process), signal).unwrap();
    }
    restart_without_five(
        |network, node| signal(network, node, Signal::STOP),
        |network, node| signal(network, node, Signal::CONT),
    );
}

fn restart_without_five(lose: fn(&mut Network, usize), bring_back: fn(&mut Network, usize)) {
    let file = std::fs::read_to_string(in_repository("networks/meridian.toml")).unwrap();
    let mut network = Network::of_file(TRELLIS, &file, Ports::claim_among(27_000..27_900, 300));
    let is_gone = |node: &usize| {
        GONE.iter()
            .any(|firm| network.names[*node].starts_with(firm))
    };
    let (gone, staying): (Vec<usize>, Vec<usize>) = (0..network.nodes.len()).partition(is_gone);
    network.start_all(TRELLIS);
    let mut load = Load::start(&network, PAYERS);
    let id = &network.at(ASKED, "trellis status --json").json()["network"];
    let connect =
        format!("trellis wallet --home holder connect $TRELLIS_NODE --network {id} --firm m02");
    network.at(ASKED, &connect).says(0, "");
    let connect = format!(
        "cp -r devnet/wallet theirs
        trellis wallet --home theirs connect $TRELLIS_NODE --network {id} --firm m01
        trellis wallet --home theirs pay desk bob 1 USD"
    );
    network.at(0, &connect).says(0, "confirmed");
    network
        .at(ASKED, &pay_with_receipt("before"))
        .says(0, "valid");
    load.end_phase("before");

    let halted_at = Instant::now();
    gone.iter().for_each(|node| lose(&mut network, *node));
    eventually("m02 misses all five", || {
        let plan = network.at(ASKED, "trellis recover plan --out restart.json");
        plan.code == 0 && plan.out.contains("misses 5")
    });
    println!("planned after {:.0?}", halted_at.elapsed());
    let folders = staying
        .iter()
        .map(|node| format!("devnet/nodes/{} ", network.names[*node]));
    let folders: String = folders.collect();
    let recover = format!(
        "for firm in {SURVIVORS}; do trellis recover sign restart.json --key devnet/admin/$firm.key; done
        trellis recover install restart.json {folders} holder"
    );
    network.at(ASKED, &recover).says(0, "Proved");
    println!("signed and installed after {:.0?}", halted_at.elapsed());
    staying
        .iter()
        .for_each(|node| network.start(*node, TRELLIS));
    eventually("the restart is in force", || {
        let status = network.at(ASKED, "trellis trust status");
        status.out.contains("in force")
    });
    let restarted_by = network.applied(ASKED);
    network
        .at(ASKED, &pay_with_receipt("after"))
        .says(0, "valid");
    println!("confirming again after {:.0?}", halted_at.elapsed());
    for &node in &staying {
        network.until_it_serves(node);
        eventually("every firm that stays follows", || {
            network.applied(node) > restarted_by
        });
    }
    println!(
        "all {} nodes follow after {:.0?}",
        staying.len(),
        halted_at.elapsed()
    );
    assert!(halted_at.elapsed() < Duration::from_secs(300));
    load.end_phase("halted and restarted");

    gone.iter().for_each(|node| bring_back(&mut network, *node));
    eventually("those left out meet", || {
        network.at(0, "trellis status").out.contains("m06-1")
    });
    let through_them = "trellis wallet --home theirs pay desk bob 1 USD --timeout 20";
    let refused = network.at(0, through_them);
    println!("through a firm that was left out: {}", refused.all);
    assert_ne!(refused.code, 0);
    load.end_phase("after");
    load.finish(&network);
    for &node in &gone {
        assert!(network.applied(node) < restarted_by);
    }
    let verify = "trellis wallet --home holder verify before.json";
    network.at(ASKED, verify).says(0, "valid: payment");
    let audit = "trellis audit $TRELLIS_NODE --restarts-in holder";
    network.at(ASKED, audit).says(0, "");
}

/// A script that leaves the receipt in `name`.json, checked by the holder's wallet.
fn pay_with_receipt(name: &str) -> String {
    let id = "$(trellis wallet pay alice bob 1 USD | sed -n 's/^payment //p')";
    format!("trellis wallet --home holder receipt {id} --out {name}.json")
}
