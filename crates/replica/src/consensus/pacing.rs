//! When the next slot's proposal is due.

use std::collections::BTreeSet;

use trellis_quorum::NodeId;

use super::limits::{
    LAGGARD_LEDGERS, LAGGARD_SILENT_MS, LAGGARD_STUCK_MS, MAX_PROPOSAL_AGE_MS, SLOWED_LEDGER_MS,
    USUAL_SKEW_MS,
};
use crate::chain::SHORTEST_LEDGER_MS;
use crate::context::View;

/// `proposed_ms` is when the tip's proposal reached us, if it did.
///
/// Timing from the close time keeps all nodes in step. The bounds keep a wrong clock, ours or the leader's, from
/// hurrying or holding up the next slot.
pub(super) fn next_due_ms(view: &View, proposed_ms: Option<u64>) -> u64 {
    let now = view.now;
    let least_ms = if must_make_way(view) {
        SLOWED_LEDGER_MS
    } else {
        SHORTEST_LEDGER_MS
    };
    let ledger_ms = view.charter().ledger_ms.max(least_ms);
    let by_clock = (now.steady_ms + ledger_ms)
        .saturating_add(view.state.tip().close_time_ms)
        .saturating_sub(now.wall_ms);
    let by_arrival = proposed_ms.unwrap_or(now.steady_ms) + ledger_ms;
    let latest = by_arrival + USUAL_SKEW_MS.min(ledger_ms / 10);
    let earliest = proposed_ms.map_or(0, |_| by_arrival.saturating_sub(MAX_PROPOSAL_AGE_MS));
    by_clock.clamp(earliest, latest).max(now.steady_ms)
}

/// Whether ledgers must slow down for validators that lag and need each other, so that the seals of those who are level
/// prove nothing to them. They catch up in lockstep, one slot at a time, which is slower than ledgers back to back.
/// It takes more firms than may be lying.
fn must_make_way(view: &View) -> bool {
    let (roster, peers, now_ms) = (view.roster(), view.peers, view.now.steady_ms);
    let near = view.tip().saturating_sub(LAGGARD_LEDGERS);
    let trying = peers.coming_up_to(near, now_ms.saturating_sub(LAGGARD_STUCK_MS))
        & peers.heard_since(now_ms.saturating_sub(LAGGARD_SILENT_MS));
    let level = peers.at_least(near) | view.membership.only_me();
    let needs_laggards = |node: &NodeId| !roster.fbas().satisfies(*node, &level.with(*node));
    let laggards: Vec<NodeId> = (trying & roster.validators())
        .iter()
        .filter(needs_laggards)
        .collect();
    let firms: BTreeSet<usize> = laggards
        .iter()
        .map(|node| roster.firm_index(*node))
        .collect();
    // A firm that they need lags too, though we may have no link with it.
    let in_sight = firms
        .iter()
        .fold(level, |nodes, firm| nodes | roster.nodes_of(*firm));
    let one_more = laggards
        .iter()
        .any(|node| !roster.fbas().satisfies(*node, &in_sight));
    firms.len() + usize::from(one_more) > view.charter().safety_margin as usize
}
