use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use trellis_client::Client;
use trellis_lab::node::{Launch, NodeProcess};
use trellis_lab::run::Ports;
use trellis_node::NodeConfig;
use trellis_sim::network::Network;

use crate::{expect_exit, report_in};

const LATECOMER: &str = "m10-1";
const LEDGERS: u64 = 300;

/// Three chunks of first outputs, and more ledgers than one request or one checkpoint takes.
fn catch_up(more: &str, folder: &Path) {
    let run = "catch-up --network networks/small.toml --workload workloads/smoke.toml --out DIR";
    // A p99 of a few seconds' payments on a shared machine is mostly noise.
    let run = format!("{run} --max-slowdown 1000");
    expect_exit(
        0,
        &format!("{run} --time 0.75 --wallets 2 --ledgers {LEDGERS} --payments 20000 {more}"),
        folder,
    );
    let report = report_in(folder);
    for name in [
        "voting_after_s",
        "complete_after_s",
        "healthy_p99_before_s",
        "healthy_p99_during_s",
    ] {
        assert!(
            report[name].as_f64().is_some_and(|figure| figure > 0.0),
            "{name} is {}",
            report[name]
        );
    }
}

#[test]
fn from_an_empty_disk() {
    catch_up("--disk empty", tempfile::tempdir().unwrap().path());
}

#[test]
fn with_its_data_on_another_disk() {
    let [folder, apart] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let more = format!(
        "--disk empty --keep --latecomer-in {}",
        apart.path().display()
    );
    catch_up(&more, folder.path());
    let has_a_log = |parent: &Path| {
        let home = parent.join("trellis-lab-data").join(LATECOMER);
        home.join("data/store/log-00000001").exists()
    };
    assert!(has_a_log(apart.path()) && !has_a_log(folder.path()));
}

#[test]
fn from_a_kept_disk_and_again_after_that_is_damaged() {
    let folder = tempfile::tempdir().unwrap();
    catch_up("--disk kept --keep", folder.path());
    let site = folder.path().join("trellis-lab-data");
    let config = |name: &str| site.join(name).join("node.toml");
    let base_port = NodeConfig::load(&config("m01-1"))
        .unwrap()
        .links
        .listen
        .map(|address| address.port());
    let _ports = Ports::claim(30, base_port).unwrap();
    let store = site.join(LATECOMER).join("data/store");
    let mut log = fs::read(store.join("log-00000001")).unwrap();
    log[100_000..200_000].fill(0);
    fs::write(store.join("log-00000001"), log).unwrap();
    fs::remove_file(store.join("genesis-outputs-00000000")).unwrap();
    fs::remove_file(store.join("outputs-00000000")).unwrap();

    let start = |name: &str| {
        let (program, network_file) = (
            env!("CARGO_BIN_EXE_trellis-lab").into(),
            site.join("network.toml"),
        );
        let launch = Launch {
            program,
            config: config(name),
            network_file,
            log: site.join("log"),
            arguments: vec![],
        };
        NodeProcess::start(&launch, false).unwrap()
    };
    let network = Network::parse(&fs::read_to_string(site.join("network.toml")).unwrap()).unwrap();
    let _nodes: Vec<_> = network.nodes.iter().map(|node| start(&node.name)).collect();
    let url = format!(
        "http://{}",
        NodeConfig::load(&config(LATECOMER)).unwrap().api.listen
    );
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, deadline) = (
            Client::new(&url).unwrap(),
            Instant::now() + Duration::from_secs(120),
        );
        for sequence in 1..=LEDGERS {
            while let Err(error) = client.ledger(sequence).await {
                assert!(
                    Instant::now() < deadline,
                    "ledger {sequence} was not repaired: {error}"
                );
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        let ledger = client.ledger(LEDGERS).await.unwrap();
        client.output(ledger.header.output_count - 1).await.unwrap();
        client.genesis_chunk(2).await.unwrap();
    });
}
