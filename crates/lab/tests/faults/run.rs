//! One run of `trellis-lab` on the small network, and what it left behind.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use trellis_sim::network::Network;

const BASE: &str = include_str!("base.toml");
const NETWORK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../networks/small.toml");

pub struct Run {
    out: TempDir,
}

impl Run {
    /// Each fault is an inline TOML table, without its braces.
    pub fn passes(faults: &[&str]) -> Run {
        Run::of(BASE, faults)
    }

    pub fn passes_with_a_stall(faults: &[&str]) -> Run {
        Run::of(
            &BASE.replace("may_stall = false", "may_stall = true"),
            faults,
        )
    }

    /// The last phase goes on until second 40.
    pub fn passes_with_a_longer_end(faults: &[&str]) -> Run {
        Run::of(&BASE.replace("duration_s = 6", "duration_s = 24"), faults)
    }

    fn of(base: &str, faults: &[&str]) -> Run {
        let run = Run {
            out: tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
        };
        let workload = run.out.path().join("workload.toml");
        fs::write(
            &workload,
            format!("fault = [{{ {} }}]\n{base}", faults.join(" }, { ")),
        )
        .unwrap();
        let mut lab = Command::new(env!("CARGO_BIN_EXE_trellis-lab"));
        lab.args(["run", "--network", NETWORK, "--keep"]);
        let output = lab
            .arg("--workload")
            .arg(workload)
            .arg("--out")
            .arg(run.out.path())
            .output()
            .unwrap();
        println!(
            "{}{}",
            String::from_utf8_lossy(&output.stdout),
            String::from_utf8_lossy(&output.stderr)
        );
        assert!(output.status.success());
        let report: Value = serde_json::from_str(&run.read("report.json")).unwrap();
        assert_eq!(
            (
                report["violations"].as_u64(),
                report["faults_skipped"].as_u64()
            ),
            (Some(0), Some(0))
        );
        run
    }

    /// The node's log from its last start on.
    pub fn last_life(&self, node: &str) -> String {
        let log = self.read(format!("logs/{node}.log"));
        log.rsplit_once(" starting ").unwrap().1.into()
    }

    pub fn starts(&self, node: &str) -> usize {
        self.read(format!("logs/{node}.log"))
            .matches(" starting ")
            .count()
    }

    /// How many payments fell due in one span of seconds, and had been confirmed to their clients by its end.
    pub fn confirmed_within(&self, span_s: Range<f64>) -> usize {
        let is_within = |errand: &Value| {
            ["due", "ended"]
                .iter()
                .all(|time| span_s.contains(&seconds(&errand[time])))
        };
        self.lines("errands.jsonl")
            .iter()
            .filter(|errand| is_within(errand) && !errand["ledger"].is_null())
            .count()
    }

    /// How many ledgers further the node was seen to get in a span of seconds.
    pub fn progress(&self, node: &str, span_s: Range<f64>) -> u64 {
        let served = self.served(node, span_s);
        served[served.len() - 1] - served[0]
    }

    /// The second at which the newest ledger that the node served in a span of seconds was proposed.
    pub fn newest_proposed_s(&self, node: &str, span_s: Range<f64>) -> f64 {
        let newest = self.served(node, span_s).into_iter().max().unwrap();
        let report: Value = serde_json::from_str(&self.read("report.json")).unwrap();
        // The report leaves out ledgers from before the load. For one of those, the first that it has stands in.
        let ledger = report["by_ledger"]
            .as_array()
            .unwrap()
            .iter()
            .find(|it| it["sequence"].as_u64() >= Some(newest));
        ledger.unwrap()["close_s"].as_f64().unwrap()
    }

    /// The last second of a span in which the node was seen to serve.
    pub fn last_served_s(&self, node: &str, span_s: Range<f64>) -> f64 {
        let polls = self.answered_polls(node, span_s).into_iter();
        polls
            .map(|poll| seconds(&poll["heard"]))
            .fold(0.0, f64::max)
    }

    fn served(&self, node: &str, span_s: Range<f64>) -> Vec<u64> {
        let polls = self.answered_polls(node, span_s).into_iter();
        Vec::from_iter(polls.filter_map(|poll| poll["served"]["sequence"].as_u64()))
    }

    fn answered_polls(&self, node: &str, span_s: Range<f64>) -> Vec<Value> {
        let node = Network::parse(&fs::read_to_string(NETWORK).unwrap())
            .unwrap()
            .node_named(node)
            .unwrap();
        let is_within = |poll: &&Value| {
            ["sent", "heard"]
                .iter()
                .all(|time| span_s.contains(&seconds(&poll[time])))
        };
        let polls = self.lines("polls.jsonl");
        let polls = polls
            .iter()
            .filter(|poll| poll["node"] == node)
            .filter(is_within);
        let served = polls.filter(|poll| poll["served"]["sequence"].is_u64());
        let served = Vec::from_iter(served.cloned());
        assert!(!served.is_empty(), "it served nothing in that span");
        served
    }

    fn lines(&self, name: &str) -> Vec<Value> {
        self.read(name)
            .lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    }

    fn read(&self, name: impl AsRef<Path>) -> String {
        fs::read_to_string(self.out.path().join(name)).unwrap()
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.out.disable_cleanup(true);
            println!(
                "the logs and the record are in {}",
                self.out.path().display()
            );
        }
    }
}

fn seconds(micros: &Value) -> f64 {
    micros.as_f64().unwrap() / 1e6
}
