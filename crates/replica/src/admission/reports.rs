//! Overload reports, from node to node.
//!
//! Ledgers go no faster than a quorum, so a quick node has to learn that the others are slow. It would otherwise take on
//! all that they refuse. And shares are only equal if all nodes divide the same capacity.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;
use trellis_quorum::{NodeId, NodeSet};

use super::limits::{INTERVAL_MS, SETTLING_MS};
use crate::context::{Context, View};
use crate::{Message, OverloadReport};

/// The last from each validator, ourselves included.
#[derive(Default)]
pub(super) struct Reports(BTreeMap<PublicKey, Kept>);

struct Kept {
    capacity: u64,
    at_ms: u64,
}

impl Reports {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn send_if_due(&mut self, cx: &mut Context, capacity: u64) {
        let is_recent = |last: &Kept| cx.now.steady_ms < last.at_ms + INTERVAL_MS;
        if cx.membership.is_validator() && !self.0.get(&cx.key).is_some_and(is_recent) {
            cx.broadcast(Message::Overload(OverloadReport { capacity }));
            self.keep(cx, cx.key, capacity);
        }
    }

    pub fn keep(&mut self, view: &View, from: PublicKey, capacity: u64) {
        if view.roster().validator(&from).is_some() {
            let at_ms = view.now.steady_ms;
            self.0.insert(from, Kept { capacity, at_ms });
        }
    }

    pub fn lowest_capacity(&self) -> Option<u64> {
        self.0.values().map(|kept| kept.capacity).min()
    }

    /// The least capacity that a blocking set reports no more than. Liars alone can neither begin it nor lower it.
    /// Nor can they raise it above our own report: that takes a blocking set which reports at least as much.
    pub fn common_capacity(&mut self, view: &View) -> Option<u64> {
        self.0
            .retain(|_, kept| view.now.steady_ms <= kept.at_ms + SETTLING_MS);
        let reports = self.0.iter();
        let mut reports: Vec<_> = reports
            .filter_map(|(key, kept)| Some((kept.capacity, view.roster().id(key)?)))
            .collect();
        reports.sort_unstable();
        let common = first_blocking(view, reports.iter())?;
        let Some(own) = self.0.get(&view.key) else {
            return Some(common);
        };
        let vouched = first_blocking(view, reports.iter().rev()).unwrap_or(0);
        Some(common.min(vouched.max(own.capacity)))
    }
}

/// The capacity of the report with which those so far make a blocking set.
fn first_blocking<'a>(
    view: &View,
    mut reports: impl Iterator<Item = &'a (u64, NodeId)>,
) -> Option<u64> {
    let mut so_far = NodeSet::EMPTY;
    reports.find_map(|(capacity, node)| {
        so_far.insert(*node);
        view.membership.is_blocking(&so_far).then_some(*capacity)
    })
}
