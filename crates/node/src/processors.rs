//! How busy the processors are that this node may use, whoever it is that keeps them busy.
//!
//! How late a thread wakes cannot tell that, and nor can its wait for a processor. A burst of the node's own work raises both
//! on a machine that is mostly idle. So this goes by the time that is left over. Where the system does not say, there is none.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const PERIOD: Duration = Duration::from_millis(500);
/// The unit of `/proc/stat`, whatever the kernel's own tick.
const STAT_TICK: Duration = Duration::from_millis(10);

/// It belongs to the replica's thread.
pub(crate) struct Processors {
    last: Reading,
    busy_percent: u64,
}

#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    /// The mean of the processors that we may run on.
    idle: Duration,
    /// The calling thread's time. It can use only one of them.
    worked: Duration,
    /// How often our control group has used up its quota.
    throttles: u64,
}

impl Processors {
    pub fn new() -> Processors {
        Processors {
            last: Reading::take(),
            busy_percent: 100,
        }
    }

    /// A rise counts at once, and a fall by half in each period.
    pub fn busy_percent_if_due(&mut self, now: Instant) -> Option<u64> {
        (now >= self.last.at + PERIOD).then(|| {
            let before = std::mem::replace(&mut self.last, Reading::take());
            let percent = self.last.busy_percent_since(&before);
            self.busy_percent = percent.max(percent.midpoint(self.busy_percent));
            self.busy_percent
        })
    }
}

impl Reading {
    fn take() -> Reading {
        let read = |path: &str| std::fs::read_to_string(path).unwrap_or_default();
        let groups = read("/proc/self/cgroup");
        let quota = match groups.lines().next().and_then(|it| it.strip_prefix("0::")) {
            Some(group) => read(&format!("/sys/fs/cgroup{group}/cpu.stat")),
            None => read("/sys/fs/cgroup/cpu/cpu.stat"),
        };
        let throttles =
            (quota.lines()).find_map(|it| it.strip_prefix("nr_throttled ")?.parse().ok());
        Reading {
            at: Instant::now(),
            idle: mean_idle(&read("/proc/stat"), allowed()),
            worked: (clock_gettime(ClockId::ThreadCPUTime).try_into()).unwrap_or_default(),
            throttles: throttles.unwrap_or(0),
        }
    }

    fn busy_percent_since(&self, before: &Reading) -> u64 {
        if self.throttles > before.throttles {
            return 100;
        }
        let passed = self.at - before.at;
        let by_all = passed.saturating_sub(self.idle.saturating_sub(before.idle));
        let busy = by_all.max(self.worked.saturating_sub(before.worked));
        (100 * busy.as_micros() / passed.as_micros()).min(100) as u64
    }
}

#[cfg(target_os = "linux")]
fn allowed() -> impl Fn(usize) -> bool {
    use rustix::thread::{CpuSet, sched_getaffinity};
    let set = sched_getaffinity(None).unwrap_or_default();
    move |number| number < CpuSet::MAX_CPU && set.is_set(number)
}

#[cfg(not(target_os = "linux"))]
fn allowed() -> impl Fn(usize) -> bool {
    |_| true
}

/// A processor that waits for a disk is idle too.
fn mean_idle(stat: &str, is_allowed: impl Fn(usize) -> bool) -> Duration {
    let idle_ticks = |line: &str| {
        let (number, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        number.parse().ok().filter(|it| is_allowed(*it))?;
        let idle_and_waiting = times.split(' ').skip(3).take(2);
        idle_and_waiting.map(|it| it.parse::<u64>().ok()).sum()
    };
    let ticks: Vec<u64> = stat.lines().filter_map(idle_ticks).collect();
    STAT_TICK.mul_f64(ticks.iter().sum::<u64>() as f64 / ticks.len().max(1) as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_processors_that_a_node_may_run_on_count() {
        let stat = "cpu  9 0 9 990 20 0\ncpu0 3 0 3 900 0 0\ncpu1 3 0 3 60 20 0\ncpu2 3 0 3 30 0 0\nctxt 7\n";
        assert_eq!(mean_idle(stat, |it| it > 0), 55 * STAT_TICK);
        assert_eq!(mean_idle("", |_| true), Duration::ZERO);
    }

    #[test]
    fn a_full_thread_or_a_spent_quota_is_as_bad_as_a_full_machine() {
        let before = Reading::take();
        let after = |idle_ms, worked_ms, throttles| {
            let reading = Reading {
                at: before.at + Duration::from_secs(1),
                idle: before.idle + Duration::from_millis(idle_ms),
                worked: before.worked + Duration::from_millis(worked_ms),
                throttles: before.throttles + throttles,
            };
            reading.busy_percent_since(&before)
        };
        assert_eq!(after(700, 100, 0), 30);
        assert_eq!(after(0, 100, 0), 100);
        assert_eq!(after(700, 950, 0), 95);
        assert_eq!(after(700, 100, 1), 100);
    }
}
