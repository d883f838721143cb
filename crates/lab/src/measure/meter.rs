//! What a node uses: CPU and memory as the kernel counts them, and traffic and ledgers as the node does.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use trellis_client::Client;

use super::spending::{CPU, KERNEL, RUNNABLE};
use super::{Course, NodeSpending, Readings};
use crate::columns::{self, Row};
use crate::workload::Workload;

const THREAD: &str = "thread/";

/// Over the measured part of a run, and over all of the node's restarts in it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// How much each counter grew. The node's own go by their Prometheus names, labels and all.
    pub grown: Readings,
    pub peak_anonymous_mb: f64,
    /// The ledger that it had applied at the first reading, and at the last.
    pub ledgers: Option<(u64, u64)>,
    pub peak_sent_bytes_per_s: f64,
    /// What its folder took on the disk at the start, and at the end.
    pub first_disk_mb: f64,
    pub last_disk_mb: f64,
    pub samples: Vec<Sample>,
    pub phases: Vec<NodeSpending>,
    /// From peers, at each reading.
    #[serde(with = "columns")]
    pub received_messages: Vec<Count>,
}

/// How much a counter had grown by some time of the run.
#[derive(Clone, Copy, Debug)]
pub struct Count {
    pub at_ms: u64,
    pub count: u64,
}

impl Row<2> for Count {
    const IS_RISING: [bool; 2] = [true, true];

    fn to_numbers(&self) -> [u64; 2] {
        [self.at_ms, self.count]
    }

    fn from_numbers([at_ms, count]: [u64; 2]) -> Count {
        Count { at_ms, count }
    }
}

/// A node's size at one moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub at_s: u32,
    pub disk_mb: u32,
    pub anonymous_mb: u32,
}

#[derive(Default)]
pub struct Meter {
    pub usage: Usage,
    pid: Option<u32>,
    last: Readings,
    course: Course,
    /// When the node's counters were last read, in seconds, and the bytes that it had sent by then.
    sent: Option<(f64, f64)>,
}

impl Usage {
    /// The whole process's, user and system.
    pub fn cpu_s(&self) -> f64 {
        self.grown.get(CPU).copied().unwrap_or(0.0)
    }

    /// By thread name, less any number that it ends in.
    pub fn threads_cpu_s(&self) -> impl Iterator<Item = (&str, f64)> {
        self.grown
            .iter()
            .filter_map(|(name, cpu_s)| Some((name.strip_prefix(THREAD)?, *cpu_s)))
    }

    /// The mean of each of the node's histograms of time, by its name without `trellis_` and `_seconds`.
    pub fn mean_times_s(&self) -> impl Iterator<Item = (&str, f64)> {
        self.grown.iter().filter_map(|(key, sum)| {
            let name = key.strip_prefix("trellis_")?.strip_suffix("_seconds_sum")?;
            let count = self.grown.get(&format!("trellis_{name}_seconds_count"))?;
            (*count > 0.0).then(|| (name, sum / count))
        })
    }

    /// One of the node's counters, by its name without `trellis_` and `_total`, summed over its labels.
    pub fn counted(&self, name: &str) -> f64 {
        let name = format!("trellis_{name}_total");
        self.grown
            .iter()
            .filter(|(key, _)| key.split('{').next() == Some(&name))
            .map(|(_, grown)| grown)
            .sum()
    }
}

impl Meter {
    /// What a process used between its last reading and its death is lost, so read often.
    pub async fn read(&mut self, pid: u32, client: &Client, at_s: f64) {
        let (is_first, began) = (self.pid.is_none(), Instant::now());
        self.read_cpu(pid);
        self.usage.peak_anonymous_mb = self
            .usage
            .peak_anonymous_mb
            .max(anonymous_mb(pid).unwrap_or(0.0));

        let Ok(text) = client.metrics().await else {
            return;
        };
        let mut metrics = parse_metrics(&text);
        if let Some(applied) = metrics
            .get("trellis_ledger_sequence")
            .map(|sequence| *sequence as u64)
        {
            self.usage.ledgers.get_or_insert((applied, applied)).1 = applied;
        }
        metrics.retain(|name, _| {
            name.contains("_total")
                || name.ends_with("_seconds_sum")
                || name.ends_with("_seconds_count")
        });
        self.note(metrics, is_first);
        // A node that is short of processors may take long to answer.
        let at_ms = ((at_s + began.elapsed().as_secs_f64()) * 1e3) as u64;
        let spent = (self.usage.grown.iter()).filter(|it| NodeSpending::reads(it.0));
        let spent = spent.map(|(name, grown)| (name.clone(), *grown)).collect();
        self.course.note(at_ms as f64 / 1e3, spent);
        let count = self.usage.counted("received_messages") as u64;
        self.usage.received_messages.push(Count { at_ms, count });
        let sent = self.usage.counted("sent_bytes");
        if let Some((before_s, before)) = self
            .sent
            .replace((at_s, sent))
            .filter(|(before_s, _)| at_s > *before_s)
        {
            self.usage.peak_sent_bytes_per_s = self
                .usage
                .peak_sent_bytes_per_s
                .max((sent - before) / (at_s - before_s));
        }
    }

    pub fn finish(mut self, workload: &Workload) -> Usage {
        let phases = self.course.by_phase(workload);
        self.usage.phases = phases.iter().map(NodeSpending::new).collect();
        self.usage
    }

    /// Asks only the kernel, and so does not wait for a busy node.
    pub fn read_cpu(&mut self, pid: u32) {
        let before = self.pid.replace(pid);
        if before != Some(pid) {
            self.last.clear();
        }
        self.note(kernel_readings(pid), before.is_none());
    }

    pub fn sample(&mut self, at_s: f64, disk_mb: f64) {
        self.usage.samples.push(Sample {
            at_s: at_s as u32,
            disk_mb: disk_mb as u32,
            anonymous_mb: self.pid.and_then(anonymous_mb).unwrap_or(0.0) as u32,
        });
    }

    fn note(&mut self, readings: Readings, is_first: bool) {
        for (name, reading) in readings {
            let last = self
                .last
                .insert(name.clone(), reading)
                .unwrap_or(if is_first { reading } else { 0.0 });
            *self.usage.grown.entry(name).or_default() += (reading - last).max(0.0);
        }
    }
}

/// Prometheus's text, by each line's name with its labels.
pub fn parse_metrics(text: &str) -> Readings {
    let lines = text.lines().filter(|line| !line.starts_with('#'));
    Readings::from_iter(lines.filter_map(|line| {
        let (name, value) = line.rsplit_once(' ')?;
        Some((name.to_owned(), value.parse().ok()?))
    }))
}

fn kernel_readings(pid: u32) -> Readings {
    let mut readings = Readings::new();
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    if let Some(((_, user_s), (_, all_s))) = sum_of_times(&stat, 1).zip(parse_stat(&stat)) {
        readings.extend([(CPU.into(), all_s), (KERNEL.into(), all_s - user_s)]);
    }
    for thread in fs::read_dir(format!("/proc/{pid}/task"))
        .into_iter()
        .flatten()
        .flatten()
    {
        if let Some((name, cpu_s)) = fs::read_to_string(thread.path().join("stat"))
            .ok()
            .as_deref()
            .and_then(parse_stat)
        {
            let name =
                name.trim_end_matches(|letter: char| letter.is_ascii_digit() || letter == '-');
            *readings.entry(format!("{THREAD}{name}")).or_default() += cpu_s;
        }
        let schedule = fs::read_to_string(thread.path().join("schedstat")).unwrap_or_default();
        if let Some(Ok(waited_ns)) = schedule.split(' ').nth(1).map(str::parse::<f64>) {
            *readings.entry(RUNNABLE.into()).or_default() += waited_ns / 1e9;
        }
    }
    readings
}

/// A process's CPU time so far, user and system. Only Linux tells it this way.
pub fn cpu_s(pid: u32) -> Option<f64> {
    Some(parse_stat(&fs::read_to_string(format!("/proc/{pid}/stat")).ok()?)?.1)
}

/// Likewise, with that of its children, running or ended.
pub fn family_cpu_s(pid: u32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).ok()?;
    let running = children
        .split_whitespace()
        .filter_map(|it| cpu_s(it.parse().ok()?));
    Some(sum_of_times(&stat, 4)?.1 + running.sum::<f64>())
}

fn parse_stat(stat: &str) -> Option<(&str, f64)> {
    sum_of_times(stat, 2)
}

/// The name, and the sum of so many fields from the 14th on, of a `stat` file as proc(5) gives it.
fn sum_of_times(stat: &str, fields: usize) -> Option<(&str, f64)> {
    let (name, rest) = stat.split_once('(')?.1.rsplit_once(')')?;
    let ticks: Option<f64> = rest
        .split_whitespace()
        .skip(11)
        .take(fields)
        .map(|field| field.parse::<f64>().ok())
        .sum();
    Some((
        name,
        ticks? / rustix::param::clock_ticks_per_second() as f64,
    ))
}

/// The space that a folder takes. Files that it shares with others through hard links count in full.
pub fn disk_mb(folder: &Path) -> f64 {
    // The node is running, so a file may be gone by the time that it is looked at.
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let size_mb = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => disk_mb(&entry.path()),
        Ok(metadata) => metadata.blocks() as f64 * 512.0 / 1e6,
        Err(_) => 0.0,
    };
    entries.map(size_mb).sum()
}

pub fn anonymous_mb(pid: u32) -> Option<f64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib: f64 = status
        .split_once("RssAnon:")?
        .1
        .split_whitespace()
        .next()?
        .parse()
        .ok()?;
    Some(kib * 1024.0 / 1e6)
}
