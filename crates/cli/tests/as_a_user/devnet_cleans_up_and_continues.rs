use std::net::TcpStream;

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::*;

fn listeners(ports: &Ports) -> usize {
    (ports.first..ports.first + 10)
        .filter(|port| TcpStream::connect(("127.0.0.1", *port)).is_ok())
        .count()
}

#[test]
fn however_it_ends_no_node_is_left_and_the_ledger_goes_on() {
    let (user, ports) = (User::new(), Ports::claim());
    let mut devnet = Devnet::start(&user, &ports);
    user.run("devnet").says(2, "running in devnet already");
    user.run("node devnet/nodes/east-1/node.toml")
        .says(2, "in use by another process");
    let paid = user.ok("wallet pay alice bob 1 USD --json").json();
    assert_eq!(listeners(&ports), 10);
    kill_process(Pid::from_child(&devnet.process.0), Signal::INT).unwrap();
    assert!(devnet.process.0.wait().unwrap().success());
    assert_eq!(listeners(&ports), 0);
    user.run("devnet list").says(2, "is not running");

    let devnet = Devnet::start(&user, &ports);
    assert!(devnet.first_ledger > paid["ledger"].as_u64().unwrap());
    assert_eq!(user.balance("bob"), "501.00");
    drop(devnet);
    let is_free = |node| {
        std::fs::File::open(user.path(&format!("devnet/nodes/{node}/data/lock")))
            .unwrap()
            .try_lock()
            .is_ok()
    };
    eventually("the nodes of a killed devnet stop", || {
        ["north-1", "north-w1", "east-1", "south-1", "west-1"]
            .into_iter()
            .all(is_free)
    });

    user.run("devnet --for 0").says(0, "confirmed");
    assert_eq!(listeners(&ports), 0);
}

#[test]
fn status_names_whom_a_stalled_node_waits_for_and_a_payment_waits_it_out() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    let status = || {
        user.run(&format!("status {} --json", api(&ports, 0)))
            .json()
    };
    eventually("all are heard", || status()["outages"]["takes"] == 1);
    user.run("devnet stop nobody")
        .says(2, "no node or firm called nobody");
    user.ok("devnet stop east");
    user.run("wallet pay alice bob 1 USD").says(0, "confirmed");
    eventually("the margin is gone", || status()["outages"]["takes"] == 0);

    user.ok("devnet stop west-1");
    user.run("devnet list").says(0, "stopped");
    eventually("it reports a stall", || status()["stalled"] == true);
    user.run(&format!("status {}", api(&ports, 0)))
        .says(1, "waiting for  east-1, west-1\n");
    user.run(&format!("status {}", api(&ports, 2)))
        .says(1, "cannot reach");
    let pay = "wallet pay alice bob 2 USD --idempotency-key stalled";
    user.run(&format!("{pay} --timeout 1"))
        .says(1, "no final answer yet");

    user.ok("devnet start east");
    user.run(pay).says(0, "confirmed");
    assert_eq!(user.balance("bob"), "503.00");
}

#[test]
fn a_bad_network_or_folder_is_refused_and_leaves_nothing() {
    let (user, network) = (
        User::new(),
        std::fs::read_to_string(in_repository("networks/quick.toml")).unwrap(),
    );
    user.write("unsafe.toml", &network.replace("need = 3", "need = 2"));
    user.run("devnet --network unsafe.toml")
        .says(2, "could close different ledgers");
    user.write("paths.toml", &network.replace("west", "../west"));
    user.run("devnet --network paths.toml")
        .says(2, "cannot be a name");
    user.run("devnet --network missing.toml")
        .says(2, "cannot read missing.toml");
    user.run("devnet --port 65530").says(2, "free ports");
    assert_eq!(std::fs::read_dir(user.path("devnet")).unwrap().count(), 1);
    user.run("devnet --dir .").says(2, "is not empty");
}
