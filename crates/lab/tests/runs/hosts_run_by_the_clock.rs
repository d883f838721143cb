//! Five hosts on loopback. The lab kills a node on one, and another is killed whole from outside and started again.

use std::fs;
use std::path::Path;
use std::process::Child;
use std::thread::sleep;
use std::time::Duration;

use trellis_lab::clock::unix_ms;
use trellis_lab::run::Ports;

use crate::{expect_exit, lab, report_in};

/// The one that goes by a name listens on every address, as a real host does.
const HOSTS: &str = "
    127.0.0.1 nodes north-america,south-america,west-africa
    localhost nodes europe,south-asia,southeast-asia
    127.0.0.1 nodes east-africa
    127.0.0.1 load north-america
    127.0.0.1 load south-asia";
const LOSES_POWER: usize = 2;
const PHASE_AND_FAULT: &str = "
    [[phase]]
    name = 'steady'
    duration_s = 12
    rate = 100
    p99_s = 60
    traffic = { duplicate = 0, status_reads = 0 }
    [[fault]]
    at_s = 1
    for_s = 2
    action = 'kill'
    target = 'm09-1'
    catch_up_s = 60";
/// For the nodes to start and agree on a ledger or two, on a busy machine.
const LEAD_S: u64 = 15;

/// Its nodes end with it, when their standard input closes.
pub struct Host(pub Child);

impl Drop for Host {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn place(host: usize) -> String {
    format!("--plan DIR/plan.json --host {host} --data DIR/data-{host}")
}

pub fn start(host: usize, start_s: u64, folder: &Path) -> Host {
    let arguments = format!(
        "host {} --out DIR/collected/{host} --start {start_s} --linger-s 200",
        place(host)
    );
    Host(lab(&arguments, folder).spawn().unwrap())
}

fn sleep_until(unix_s: u64) {
    sleep(Duration::from_millis(
        (1_000 * unix_s).saturating_sub(unix_ms()),
    ));
}

#[test]
fn a_plan_for_several_hosts_is_carried_out_and_checked_through_a_loss_of_power() {
    let (folder, ports) = (
        tempfile::tempdir().unwrap(),
        Ports::claim(30, None).unwrap(),
    );
    let folder = folder.path();
    let traffic = include_str!("../../../../workloads/smoke.toml")
        .split("[[phase]]")
        .next()
        .unwrap();
    fs::write(
        folder.join("workload.toml"),
        format!("{traffic}{PHASE_AND_FAULT}"),
    )
    .unwrap();
    fs::write(folder.join("hosts"), HOSTS).unwrap();
    let files =
        "--network networks/small.toml --workload DIR/workload.toml --hosts DIR/hosts --out DIR";
    expect_exit(
        0,
        &format!("plan {files} --base-port {}", ports.base),
        folder,
    );
    (0..5).for_each(|host| _ = expect_exit(0, &format!("prepare {}", place(host)), folder));

    let start_s = unix_ms() / 1_000 + LEAD_S;
    let mut hosts: Vec<Host> = (0..5).map(|host| start(host, start_s, folder)).collect();
    sleep_until(start_s + 4);
    drop(hosts.remove(LOSES_POWER));
    let lost_s = unix_ms() / 1_000 + 1;
    sleep_until(lost_s + 4);
    hosts.insert(LOSES_POWER, start(LOSES_POWER, start_s, folder));
    assert!(
        hosts[3..]
            .iter_mut()
            .all(|load| load.0.wait().unwrap().success())
    );
    let summary =
        |host: usize| folder.join(format!("collected/{host}/host-{host}.summary.json.gz"));
    (0..600)
        .take_while(|_| !(0..5).all(|host| summary(host).exists()))
        .for_each(|_| sleep(Duration::from_millis(100)));
    drop(hosts);

    let check = |code: i32| {
        let outage = format!(
            "from_unix_s = {lost_s}\nuntil_unix_s = {}\ncatch_up_s = 60",
            lost_s + 4
        );
        fs::write(
            folder.join("outside"),
            format!("[[fault]]\naction = 'power_loss'\nhosts = ['{LOSES_POWER}']\n{outage}"),
        )
        .unwrap();
        expect_exit(
            code,
            "check --plan DIR/plan.json --outside DIR/outside --out DIR DIR/collected",
            folder,
        )
    };
    check(0);
    let report = report_in(folder);
    assert!(
        report["hosts"] == 5 && report["faults_done"] == 1 && report["outside_faults"] == 1,
        "{report}"
    );
    assert!(
        report["phases"][0]["due"]
            .as_u64()
            .is_some_and(|due| (1_050..1_350).contains(&due))
    );
    assert_eq!(report["catch_ups"].as_array().unwrap().len(), 2);

    fs::remove_file(summary(3)).unwrap();
    assert!(check(1).contains("handed back no summary"));
}
