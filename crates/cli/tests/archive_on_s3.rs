//! A network's archive on a real S3 server that goes down, hangs and rots, and the network rebuilt from it.
//!
//! `scripts/test archive` installs the server and runs this. It sets `S3_SERVER` and the `AWS_` variables.

#[expect(dead_code, reason = "the tests of membership use the rest")]
#[path = "membership_changes_live/consortium.rs"]
mod consortium;
#[path = "membership_changes_live/issuer.rs"]
mod issuer;

use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs};

use consortium::Consortium;
use issuer::{final_answer, pay};
use trellis_client::api::PaymentStatus;

const NODES: [&str; 4] = ["a/a-1", "b/b-1", "c/c-1", "d/d-1"];
const LOCATION: &str = "s3://history/network";

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(
            began.elapsed() < Duration::from_secs(120),
            "gave up waiting until {what}"
        );
        std::thread::sleep(Duration::from_millis(100));
    }
}

struct Server(Child);

impl Server {
    /// Each folder in `root` is a bucket, and each file an object.
    fn start(root: &Path) -> Server {
        let variable = |name| env::var(name).expect("run this with `scripts/test archive`");
        let address = variable("AWS_ENDPOINT").replace("http://", "");
        let mut command = Command::new(variable("S3_SERVER"));
        command
            .args(["--quiet", "--port", &address])
            .args(["--access", &variable("AWS_ACCESS_KEY_ID")])
            .args(["--secret", &variable("AWS_SECRET_ACCESS_KEY")])
            .arg("posix")
            .arg(root);
        let server = Server(command.stdout(Stdio::null()).spawn().unwrap());
        eventually("the server listens", || {
            TcpStream::connect(&address).is_ok()
        });
        server
    }

    fn signal(&self, signal: &str) {
        let command = format!("kill -{signal} {}", self.0.id());
        assert!(
            Command::new("sh")
                .args(["-c", &command])
                .status()
                .unwrap()
                .success()
        );
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// In the order of their ledgers.
fn bundles(root: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(root.join("history/network/ledgers/00000000"))
        .into_iter()
        .flatten();
    let mut paths: Vec<PathBuf> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

fn await_archived(it: &Consortium, root: &Path) {
    let tip = it.status(NODES[0])["applied"].as_u64().unwrap();
    let last = |path: &PathBuf| {
        path.file_name()?
            .to_str()?
            .split('-')
            .nth(1)?
            .parse::<u64>()
            .ok()
    };
    eventually("the archive has the tip", || {
        bundles(root).iter().any(|it| last(it) >= Some(tip))
    });
}

fn stop_cleanly(it: &mut Consortium, nodes: &[&str]) {
    nodes.iter().for_each(|node| it.signal(node, "TERM"));
    for node in nodes {
        let log = || fs::read_to_string(it.path(&format!("{node}/log"))).unwrap();
        eventually("it stops", || {
            log().lines().any(|line| line.ends_with(" stopped"))
        });
        it.kill(node);
    }
}

fn delete_all_but_the_vote_journal(data: &Path) {
    fs::remove_file(data.join("label")).unwrap();
    for entry in fs::read_dir(data.join("store"))
        .unwrap()
        .map(Result::unwrap)
    {
        if !entry.file_name().to_string_lossy().starts_with("votes") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

#[test]
fn a_network_outlasts_its_archives_troubles_and_is_rebuilt_from_it() {
    // These tests count ledgers by the dozen, which the default pace would outrun.
    let mut it = Consortium::found_under(&["a", "b", "c", "d"], 3, "ledger_ms = 200");
    let root = it.path("s3");
    fs::create_dir_all(root.join("history")).unwrap();
    let first = pay(&it, NODES[0], 0);

    // The server is down at first. Nodes start and confirm all the same, and say so.
    for node in NODES {
        let path = it.path(&format!("{node}/node.toml"));
        let archived = format!("every_s = 1\nlocation = '{LOCATION}'");
        fs::write(
            &path,
            fs::read_to_string(&path)
                .unwrap()
                .replace("every_s = 60", &archived),
        )
        .unwrap();
        it.kill(node);
        it.start(node);
        it.until_in_step(node);
    }
    pay(&it, NODES[1], 1);
    eventually("it counts a failure", || {
        it.metric(NODES[0], "archive_failures_total") > 0.0
    });
    assert!(it.metric(NODES[0], "unarchived_ledgers") > 0.0);
    let server = Server::start(&root);
    await_archived(&it, &root);

    // While it hangs, they confirm, stop and start.
    server.signal("STOP");
    pay(&it, NODES[2], 2);
    stop_cleanly(&mut it, &NODES[3..]);
    it.start(NODES[3]);
    it.until_in_step(NODES[3]);
    server.signal("CONT");
    await_archived(&it, &root);

    let last = pay(&it, NODES[3], 3);
    let answer = final_answer(&it, NODES[3], &last);
    stop_cleanly(&mut it, &NODES);
    for node in NODES {
        delete_all_but_the_vote_journal(&it.config(node).data);
        it.ok(&format!("archive restore {node}/node.toml"));
    }
    NODES.iter().for_each(|node| it.start(node));
    NODES.iter().for_each(|node| it.until_in_step(node));
    assert!(matches!(answer, PaymentStatus::Confirmed { .. }));
    assert_eq!(final_answer(&it, NODES[0], &last), answer);
    pay(&it, NODES[0], 4);
    it.ok(&format!(
        "audit {} --network {}",
        it.api(NODES[1]),
        it.network
    ));
    stop_cleanly(&mut it, &NODES);

    let (audit, network) = (
        format!("audit {LOCATION} --network {}", it.network),
        &it.network,
    );
    it.ok(&audit);
    let id = first.view().id(&network.parse().unwrap());
    it.ok(&format!(
        "archive receipt {LOCATION} {id} --network {network} --firm c"
    ));
    it.ok("wallet verify receipt.json --genesis genesis.json --firm c");

    // Nodes that share an archive may each have put the first ledger there.
    let holds_first = |path: &&PathBuf| path.to_string_lossy().contains("/000000000001-");
    for path in bundles(&root).iter().filter(holds_first) {
        let mut bytes = fs::read(path).unwrap();
        bytes[100] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    let (code, said) = it.run(&audit);
    assert!(
        code == 1 && said.contains("ledger 1: it is damaged"),
        "{said}"
    );
}
