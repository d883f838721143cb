//! Our opinion of which voters are too remote to lead.
//!
//! A payment travels to the leader, and the proposal from there to everyone, so a remote leader delays it twice. Voters
//! tell each other how far away they find each of the others. What a firm says of itself counts for nothing, and as
//! many of the highest reports about it are dropped as firms may lie, so no liar can bring itself nearer or push a rival away.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;
use trellis_quorum::{NodeId, NodeSet};

use crate::Message;
use crate::context::{Context, View};

/// A round trip that is this much longer than another is as good.
const TOLERANCE_MS: u64 = 10;
/// Stands for a voter that the sender has not measured.
const UNKNOWN: u16 = u16::MAX;

/// For each firm, the newest round trips that one of its voters has reported. They are kept by node and not by place
/// in the report, since the voters change under one map when an amendment voids a restart.
#[derive(Default)]
pub(super) struct Placement(BTreeMap<usize, BTreeMap<NodeId, u16>>);

impl Placement {
    pub fn report(&mut self, cx: &mut Context) {
        let voters = cx.membership.federation.voters();
        if cx.membership.only_me().meets(&voters) {
            let measured = |node| u16::try_from(cx.peers.round_trip_ms(&cx.key_of(node))?).ok();
            let round_trips =
                Vec::from_iter(voters.iter().map(|it| measured(it).unwrap_or(UNKNOWN)));
            self.on_report(cx, &cx.key, round_trips.clone());
            cx.send_to(voters, Message::RoundTrips(round_trips));
        }
    }

    pub fn on_report(&mut self, view: &View, from: &PublicKey, round_trips: Vec<u16>) {
        let (roster, voters) = (view.roster(), view.membership.federation.voters());
        if let Some(node) = roster.id(from).filter(|it| voters.contains(*it))
            && round_trips.len() == voters.len()
        {
            let measured = voters
                .iter()
                .zip(round_trips)
                .filter(|(_, ms)| *ms != UNKNOWN);
            self.0.insert(roster.firm_index(node), measured.collect());
        }
    }

    /// Those of `candidates` that are clearly further from the others than the nearest firms are. The nearest are more than
    /// twice as many as may be lying, so that most turns still go to honest firms.
    pub fn remote(&self, view: &View, candidates: NodeSet) -> NodeSet {
        let (roster, margin) = (view.roster(), view.charter().safety_margin as usize);
        let distance_of = |node| Some((self.distance_ms(view, node)?, node));
        let mut by_distance = Vec::from_iter(candidates.iter().filter_map(distance_of));
        by_distance.sort_unstable();
        let tuning = view.config.tuning;
        let firms = roster.parties().among(&candidates).len();
        let wanted = (firms * tuning.central_firms_percent / 100).max(2 * margin + 1);
        let mut seen = NodeSet::EMPTY;
        let mut nearest_of_each_firm = by_distance.iter().filter(|(_, node)| {
            let before = seen;
            seen = seen | roster.nodes_of(roster.firm_index(*node));
            seen != before
        });
        let Some((benchmark_ms, _)) = nearest_of_each_firm.nth(wanted) else {
            return NodeSet::EMPTY;
        };
        let is_remote = |(ms, _): &&(u64, _)| *ms > benchmark_ms + TOLERANCE_MS;
        by_distance
            .iter()
            .filter(is_remote)
            .map(|(_, node)| *node)
            .collect()
    }

    /// How far `node` is from the furthest firm, whose clients wait longest and so set the 99th percentile.
    fn distance_ms(&self, view: &View, node: NodeId) -> Option<u64> {
        let (firm, margin) = (
            view.roster().firm_index(node),
            view.charter().safety_margin as usize,
        );
        let others = self.0.iter().filter(|(reporter, _)| **reporter != firm);
        let mut reports = Vec::from_iter(others.filter_map(|(_, it)| it.get(&node).copied()));
        reports.sort_unstable();
        let kept = reports.get(margin..reports.len().checked_sub(margin)?)?;
        kept.last().map(|ms| u64::from(*ms))
    }
}
