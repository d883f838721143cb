//! Slowing ledgers down for validators that could not catch up otherwise.

use std::collections::BTreeSet;

use trellis_quorum::NodeId;

use super::limits::{LAGGARD_SILENT_MS, LAGGARD_STUCK_MS, LAGGARD_WINDOWS};
use crate::context::View;

/// Whether ledgers must slow down for validators that lag and need each other, so that the seals of those who are level
/// prove nothing to them. They catch up in lockstep, one slot at a time, which is slower than ledgers back to back.
/// It takes more firms than may be lying.
pub(super) fn must_make_way(view: &View) -> bool {
    let (roster, peers, now_ms) = (view.roster(), view.peers, view.now.steady_ms);
    let near = view.tip().saturating_sub(view.windows(LAGGARD_WINDOWS));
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
