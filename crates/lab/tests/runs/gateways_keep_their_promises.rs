//! These need PostgreSQL, and a `trellis` that was built beside the lab.

use std::fs;

use trellis_lab::clock::unix_ms;
use trellis_lab::run::Ports;

use crate::hosts_run_by_the_clock::start;
use crate::{expect_exit, report_in};

const NETWORK: &str = "--network networks/small.toml";
/// For nodes, databases and gateways to start and get their customers, on a busy machine.
const LEAD_S: u64 = 60;

#[test]
fn every_order_is_done_and_checked_whatever_befalls_its_gateway() {
    let out = tempfile::tempdir().unwrap();
    let run = format!("run {NETWORK} --workload crates/lab/tests/runs/gateways.toml --out DIR");
    let printed = expect_exit(0, &run, out.path());
    let report = report_in(out.path());
    assert!(report["violations"] == 0 && report["faults_done"] == 8);

    let (gateways, mut orders) = (&report["gateways"], 0);
    let rows = gateways["rows"].as_array().unwrap();
    for (place, kind) in ["within", "remittance", "exchange", "payout", "refusal"]
        .into_iter()
        .enumerate()
    {
        assert!(
            rows[place]["kind"] == kind && rows[place]["done"] == rows[place]["due"],
            "{printed}"
        );
        orders += rows[place]["due"].as_u64().unwrap();
    }
    for (heard, least) in [
        ("answers", orders),
        ("webhooks", 2 * orders),
        ("balance_reads", orders / 4),
    ] {
        assert!(
            gateways[heard].as_u64().unwrap() > least,
            "{heard}\n{printed}"
        );
    }
    for process in ["m01 gateway", "m01 primary", "m01 standby", "load"] {
        assert!(
            gateways["usage"][0]["cores"][process].as_f64().unwrap() > 0.0,
            "{process}"
        );
    }
    let log = fs::read_to_string(out.path().join("logs/m01-standby.log")).unwrap();
    assert!(log.contains("selected new timeline"), "{log}");
}

#[test]
fn gateways_at_separate_hosts_pay_each_other_and_are_judged_together() {
    let (folder, ports) = (
        tempfile::tempdir().unwrap(),
        Ports::claim(42, None).unwrap(),
    );
    let (folder, port) = (folder.path(), ports.base);
    let hosts = "127.0.0.1 both north-america,south-america,west-africa
        localhost both europe,east-africa,south-asia,southeast-asia";
    fs::write(folder.join("hosts"), hosts).unwrap();
    let is_not_bulk = |line: &&str| !line.contains("bulk_ms") && !line.contains("batch_size");
    let one_by_one = Vec::from_iter(include_str!("gateways.toml").lines().filter(is_not_bulk));
    // Hosts wait that long for each other.
    let workload = one_by_one
        .join("\n")
        .replace("give_up_s = 300", "give_up_s = 40");
    fs::write(folder.join("workload"), workload).unwrap();
    let files = format!("{NETWORK} --workload DIR/workload --hosts DIR/hosts");
    let plan = format!("plan {files} --base-port {port} --time 0.5 --out DIR");
    let printed = expect_exit(0, &plan, folder);
    assert!(printed.contains("m01 is at host 0") && printed.contains("m02 is at host 1"));

    let start_s = unix_ms() / 1_000 + LEAD_S;
    let mut hosts = [0, 1].map(|host| start(host, start_s, folder));
    for (number, host) in hosts.iter_mut().enumerate() {
        while !folder
            .join(format!("collected/{number}/host-{number}.summary.json.gz"))
            .exists()
        {
            assert_eq!(host.0.try_wait().unwrap(), None);
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
    }
    expect_exit(
        0,
        "check --plan DIR/plan.json --out DIR DIR/collected",
        folder,
    );
    let remittances = &report_in(folder)["gateways"]["rows"][1];
    assert!(remittances["done"].as_u64().unwrap() > 100, "{remittances}");
}
