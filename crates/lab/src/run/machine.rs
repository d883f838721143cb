//! How a host's processors spent each phase.

use serde::{Deserialize, Serialize};

use crate::clock::{Clock, micros};
use crate::workload::Workload;

/// Shares of the time of the processors that the run may use. They add up to 1, or to 0 where there is no `/proc`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    pub computing: f64,
    /// On loopback this has all the sending and receiving.
    pub kernel: f64,
    /// Idle, while some thread waited for the disk.
    pub disk: f64,
    pub idle: f64,
    /// By a virtual machine's host.
    pub withheld: f64,
}

/// The first eight columns of `/proc/stat`, as proc(5) gives them.
type Ticks = [f64; 8];

pub async fn watch_machine(workload: &Workload, clock: Clock) -> Vec<Machine> {
    clock.until(0).await;
    let (mut before, mut phases) = (ticks(), Vec::new());
    for (start_s, phase) in workload.timed_phases() {
        clock.until(micros(start_s + phase.duration_s)).await;
        let after = ticks();
        phases.push(Machine::new(std::array::from_fn(|it| {
            after[it] - before[it]
        })));
        before = after;
    }
    phases
}

impl Machine {
    fn new(ticks: Ticks) -> Machine {
        let total = ticks.iter().sum::<f64>().max(1.0);
        let [
            user,
            nice,
            system,
            idle,
            disk,
            interrupts,
            soft_interrupts,
            withheld,
        ] = ticks.map(|it| it / total);
        Machine {
            computing: user + nice,
            kernel: system + interrupts + soft_interrupts,
            disk,
            idle,
            withheld,
        }
    }
}

fn ticks() -> Ticks {
    let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    sum_over(&stat, &crate::cores::allowed().unwrap_or_default())
}

fn sum_over(stat: &str, cores: &[usize]) -> Ticks {
    let mut sums = Ticks::default();
    for (name, columns) in stat.lines().filter_map(|line| line.split_once(' ')) {
        let core = name.strip_prefix("cpu").and_then(|it| it.parse().ok());
        if core.is_some_and(|it| cores.contains(&it)) {
            for (sum, column) in sums.iter_mut().zip(columns.split(' ')) {
                *sum += column.parse().unwrap_or(0.0);
            }
        }
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_runs_own_cores_count() {
        let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 900 0 0 0 0 0 0 0 0 0\n\
            cpu1 20 5 5 10 6 0 5 4 0 0\ncpu2 25 0 10 10 0 0 0 0 0 0\nintr 7 7";
        let shares = Machine {
            computing: 0.5,
            kernel: 0.2,
            disk: 0.06,
            idle: 0.2,
            withheld: 0.04,
        };
        assert_eq!(Machine::new(sum_over(stat, &[1, 2])), shares);
    }
}
