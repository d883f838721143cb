//! Overload reports, from node to node.
//!
//! Each node detects an overload at another moment, and some never do, because the others' quotas have ended it for
//! them. Such a node would take on all that the others refuse, keep its clients waiting, and then be shunned.
//! Nor do ledgers show what a lane would have taken: one that was held up once looks like one that has no clients.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;
use trellis_quorum::NodeSet;

use super::limits::REPORT_GRACE_DIVISOR;
use super::shares::period_ms;
use crate::context::{Context, View};
use crate::{Message, Now, OverloadReport};

/// The last from each validator, ourselves included.
#[derive(Default)]
pub(super) struct Reports(BTreeMap<PublicKey, Kept>);

struct Kept {
    report: OverloadReport,
    until_ms: u64,
}

impl Reports {
    pub fn send(&mut self, cx: &mut Context, report: OverloadReport) {
        if cx.membership.is_validator() {
            cx.broadcast(Message::Overload(report));
            self.keep(cx, cx.key, report);
        }
    }

    pub fn keep(&mut self, view: &View, from: PublicKey, report: OverloadReport) {
        let period_ms = period_ms(view.charter());
        let until_ms = view.now.steady_ms + period_ms + period_ms / REPORT_GRACE_DIVISOR;
        self.0.insert(from, Kept { report, until_ms });
    }

    pub fn expire(&mut self, now: Now) {
        self.0.retain(|_, kept| now.steady_ms <= kept.until_ms);
    }

    pub fn refused_by(&self, lane: &PublicKey) -> u64 {
        self.0.get(lane).map_or(0, |kept| kept.report.refused)
    }

    /// If a blocking set is overloaded: the middle of their estimates. Liars alone can move neither end of it, unless
    /// they are needed to make up that set.
    pub fn common_capacity(&self, view: &View) -> Option<u64> {
        let mut estimates: Vec<u64> = self.0.values().map(|kept| kept.report.capacity).collect();
        estimates.sort_unstable();
        let low = estimates
            .partition_point(|it| !self.are_blocking(view, |report| report.capacity <= *it));
        let high = estimates
            .partition_point(|it| self.are_blocking(view, |report| report.capacity >= *it))
            .checked_sub(1)?;
        Some(estimates.get(low)?.midpoint(estimates[high]))
    }

    /// Whether the senders of the reports that count are a blocking set.
    pub fn are_blocking(&self, view: &View, counts: impl Fn(&OverloadReport) -> bool) -> bool {
        let counted = self.0.iter().filter(|(_, kept)| counts(&kept.report));
        let nodes: NodeSet = counted
            .filter_map(|(key, _)| view.roster().id(key))
            .collect();
        !nodes.is_empty() && view.membership.is_blocking(&nodes)
    }
}
