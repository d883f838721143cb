//! What nodes spent in a phase, and why the last of them was last.

use serde::Serialize;

use super::quantile::quantile;
use crate::measure::NodeSpending;

/// A link is full when the bytes that cross it wait this long on average.
const FULL_LINK_WAIT_S: f64 = 0.02;
/// A node stands out if it spends twice what the median one does, and this share of its time more.
const LEAST_EXCESS: f64 = 0.05;

/// Each figure's quantile by itself.
pub(super) fn typical(nodes: &[&NodeSpending], share: f64) -> NodeSpending {
    let of = |figure: fn(&NodeSpending) -> f64| quantile(nodes.iter().map(|it| figure(it)), share);
    NodeSpending {
        computing_cores: of(|it| it.computing_cores),
        kernel_cores: of(|it| it.kernel_cores),
        runnable_threads: of(|it| it.runnable_threads),
        syncs_under_way: of(|it| it.syncs_under_way),
        in_mbit_s: of(|it| it.in_mbit_s),
        out_mbit_s: of(|it| it.out_mbit_s),
        in_wait_s: of(|it| it.in_wait_s),
        out_wait_s: of(|it| it.out_wait_s),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Fault,
    FullLinkIn,
    FullLinkOut,
    BusyProcessors,
    SlowDisk,
    MoreWork,
    /// Nothing at the node itself stands out.
    DistanceOrOthers,
}

impl Cause {
    /// For a node under no fault.
    pub(super) fn of(node: &NodeSpending, median: &NodeSpending) -> Cause {
        let stands_out = |figure: fn(&NodeSpending) -> f64| {
            figure(node) > (2.0 * figure(median)).max(figure(median) + LEAST_EXCESS)
        };
        if node.in_wait_s > FULL_LINK_WAIT_S.max(node.out_wait_s) {
            Cause::FullLinkIn
        } else if node.out_wait_s > FULL_LINK_WAIT_S {
            Cause::FullLinkOut
        } else if stands_out(|it| it.runnable_threads) {
            Cause::BusyProcessors
        } else if stands_out(|it| it.syncs_under_way) {
            Cause::SlowDisk
        } else if stands_out(|it| it.computing_cores + it.kernel_cores) {
            Cause::MoreWork
        } else {
            Cause::DistanceOrOthers
        }
    }

    pub(super) fn words(self) -> &'static str {
        match self {
            Cause::Fault => "a fault",
            Cause::FullLinkIn => "full link in",
            Cause::FullLinkOut => "full link out",
            Cause::BusyProcessors => "busy processors",
            Cause::SlowDisk => "slow disk",
            Cause::MoreWork => "more work",
            Cause::DistanceOrOthers => "distance or others",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cause_is_named_only_where_the_node_stands_out() {
        let median = NodeSpending {
            computing_cores: 0.2,
            runnable_threads: 0.01,
            syncs_under_way: 0.1,
            ..NodeSpending::default()
        };
        let cause = |change: fn(&mut NodeSpending)| {
            let mut node = median;
            change(&mut node);
            Cause::of(&node, &median)
        };
        assert_eq!(
            cause(|it| it.runnable_threads = 0.04),
            Cause::DistanceOrOthers
        );
        assert_eq!(cause(|it| it.runnable_threads = 0.4), Cause::BusyProcessors);
        assert_eq!(cause(|it| it.syncs_under_way = 0.9), Cause::SlowDisk);
        assert_eq!(cause(|it| it.kernel_cores = 0.3), Cause::MoreWork);
        assert_eq!(cause(|it| it.in_wait_s = 0.1), Cause::FullLinkIn);
        assert_eq!(
            cause(|it| (it.in_wait_s, it.out_wait_s) = (0.1, 0.2)),
            Cause::FullLinkOut
        );
    }
}
