//! A few firms that do everything as their operators would: through the `trellis` program.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use serde_json::Value;
use trellis_ledger::PublicKey;
use trellis_node::NodeConfig;

const PATIENCE: Duration = Duration::from_secs(90);

/// Below the ports that the system hands out by itself, so that one found free stays free. Where the whole loopback
/// range works, two runs of this test keep to different addresses too.
pub fn free_address() -> String {
    static TAKEN: AtomicU16 = AtomicU16::new(0);
    let [_, _, high, low] = if cfg!(target_os = "linux") {
        std::process::id().to_be_bytes()
    } else {
        [0; 4]
    };
    let ports = (0..1000).map(|_| 11_000 + TAKEN.fetch_add(1, Ordering::Relaxed));
    ports
        .map(|port| format!("127.{high}.{low}.1:{port}"))
        .find(|address| TcpListener::bind(address).is_ok())
        .unwrap()
}

pub struct Consortium {
    folder: tempfile::TempDir,
    pub network: String,
    /// By the node's folder.
    running: BTreeMap<String, Child>,
}

impl Consortium {
    /// Four firms of one validator that each need three. Firm `a` has a watcher too, which is not started.
    #[allow(dead_code, reason = "some tests give a charter of their own")]
    pub fn found() -> Consortium {
        Consortium::found_with(&["a", "b", "c", "d"], 3, 0)
    }

    /// The same for any firms. The charter's safety margin is 1.
    pub fn found_with(firms: &[&str], need: usize, liveness_margin: u32) -> Consortium {
        // These tests wait for empty ledgers. A `ledger_ms` of 1 never rests.
        let charter = format!("ledger_ms = 1, liveness_margin = {liveness_margin}");
        Consortium::found_under(firms, need, &charter)
    }

    /// `charter` has the fields of an inline table.
    pub fn found_under(firms: &[&str], need: usize, charter: &str) -> Consortium {
        let mut it = Consortium {
            folder: tempfile::tempdir().unwrap(),
            network: String::new(),
            running: BTreeMap::new(),
        };
        let all = firms.join(",");
        for firm in firms {
            let watcher = if *firm == "a" {
                format!("--watcher {}", free_address())
            } else {
                String::new()
            };
            it.ok(&format!(
                "firm {firm} --dir {firm} --trust {all} --need {need} --validator {} {watcher}",
                free_address()
            ));
        }
        let issuer = it
            .ok("key new issuer.key")
            .trim()
            .parse::<PublicKey>()
            .unwrap()
            .address();
        let charter = format!("charter = {{ safety_margin = 1, rollback_margin = 0, {charter} }}");
        let asset = format!("asset = [{{ code = 'USD', decimals = 2, issuer = '{issuer}' }}]");
        std::fs::write(
            it.path("terms.toml"),
            format!("name = 'test'\n{charter}\n{asset}\n"),
        )
        .unwrap();
        let files = Vec::from_iter(firms.iter().map(|firm| format!("{firm}/{firm}.firm.json")));
        let report = it.ok(&format!("genesis terms.toml {}", files.join(" ")));
        it.network = report.lines().last().unwrap().into();
        let validators = Vec::from_iter(firms.iter().map(|firm| format!("{firm}/{firm}-1")));
        for node in validators.iter().map(String::as_str).chain(["a/a-w1"]) {
            it.ok(&format!("init {node} --api {}", free_address()));
        }
        validators.iter().for_each(|node| it.start(node));
        validators.iter().for_each(|node| it.until_in_step(node));
        it
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// `line` is split at spaces, and then an underscore stands for a space.
    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_trellis"));
        command
            .current_dir(&self.folder)
            .args(line.split_whitespace().map(|word| word.replace('_', " ")));
        command
    }

    /// The exit code, and all that was printed.
    pub fn run(&self, line: &str) -> (i32, String) {
        let output = self.command(line).output().unwrap();
        (
            output.status.code().unwrap(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    }

    pub fn ok(&self, line: &str) -> String {
        let (code, said) = self.run(line);
        assert_eq!(code, 0, "trellis {line}\n{said}");
        said
    }

    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{line} --json")).1).unwrap_or_default()
    }

    pub fn config(&self, node: &str) -> NodeConfig {
        NodeConfig::load(&self.path(&format!("{node}/node.toml"))).unwrap()
    }

    pub fn api(&self, node: &str) -> String {
        format!("http://{}", self.config(node).api.listen)
    }

    /// Sets up an empty node that knows only the genesis' hash and one peer.
    pub fn join(&self, node: &str, seed: &str) {
        self.ok(&format!(
            "join {node} --network {} --seed {seed} --api {}",
            self.network,
            free_address()
        ));
    }

    pub fn start(&mut self, node: &str) {
        let log = File::create(self.path(&format!("{node}/log"))).unwrap();
        let mut command = self.command(&format!("node {node}/node.toml --stop-with-stdin"));
        command
            .stdin(Stdio::piped())
            .stdout(log.try_clone().unwrap())
            .stderr(log);
        self.running.insert(node.into(), command.spawn().unwrap());
    }

    pub fn kill(&mut self, node: &str) {
        let mut process = self.running.remove(node).unwrap();
        process.kill().and_then(|()| process.wait()).unwrap();
    }

    #[allow(dead_code, reason = "only the tests of disasters freeze a node")]
    pub fn signal(&self, node: &str, signal: &str) {
        let command = format!("kill -{signal} {}", self.running[node].id());
        assert!(
            Command::new("sh")
                .args(["-c", &command])
                .status()
                .unwrap()
                .success()
        );
    }

    pub fn status(&self, node: &str) -> Value {
        self.json(&format!("status {}", self.api(node)))
    }

    #[allow(dead_code, reason = "only the tests of archives read metrics")]
    pub fn metric(&self, node: &str, name: &str) -> f64 {
        let mut stream = TcpStream::connect(self.config(node).api.listen).unwrap();
        let request = "GET /metrics HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
        stream.write_all(request.as_bytes()).unwrap();
        let reply = std::io::read_to_string(stream).unwrap();
        let value = (reply.lines()).find_map(|line| line.strip_prefix(&format!("trellis_{name} ")));
        value.unwrap().parse().unwrap()
    }

    pub fn until(&self, node: &str, what: &str, holds: impl Fn(&Value) -> bool) {
        let began = Instant::now();
        while !holds(&self.status(node)) {
            let log = || std::fs::read_to_string(self.path(&format!("{node}/log"))).unwrap();
            assert!(
                began.elapsed() < PATIENCE,
                "{node} never {what}: {}\n{}",
                self.status(node),
                log()
            );
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Until it serves, votes if it is a validator, and has then closed some more ledgers.
    pub fn until_in_step(&self, node: &str) {
        let takes_part =
            |status: &Value| status["stage"] == "voting" || status["stage"] == "following";
        self.until(node, "took part", |status| {
            status["serving"] == true && takes_part(status)
        });
        let target = self.status(node)["applied"].as_u64().unwrap() + 2;
        self.until(node, "closed more ledgers", |status| {
            status["applied"].as_u64() >= Some(target)
        });
    }
}

impl Drop for Consortium {
    fn drop(&mut self) {
        Vec::from_iter(self.running.keys().cloned())
            .iter()
            .for_each(|node| self.kill(node));
    }
}
