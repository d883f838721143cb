//! Slowing ledgers down for validators that could not catch up otherwise.

use std::collections::BTreeSet;

use trellis_quorum::{NodeId, NodeSet};

use super::Consensus;
use super::limits::{LAGGARD_SILENT_MS, LAGGARD_STUCK_MS, LAGGARD_WINDOWS, SLOWED_LEDGER_MS};
use crate::context::View;

impl Consensus {
    /// Ledgers must slow down for validators that lag and need each other, so that the seals of those who are level
    /// prove nothing to them. They catch up in lockstep, one slot at a time, which is slower than ledgers back to back.
    /// It takes more firms than may be lying. A dead one does not count, since slower ledgers would not help.
    pub(super) fn interval_for_laggards_ms(&self, view: &View) -> u64 {
        let (roster, peers, now_ms) = (view.roster(), view.peers, view.now.steady_ms);
        let near = view.tip().saturating_sub(view.windows(LAGGARD_WINDOWS));
        let trying = peers.coming_up_to(near, now_ms.saturating_sub(LAGGARD_STUCK_MS))
            & peers.heard_since(now_ms.saturating_sub(LAGGARD_SILENT_MS))
            & roster.validators();
        let level = peers.at_least(near) | view.membership.only_me();
        let needs_laggards = |node: &NodeId| !roster.fbas().satisfies(*node, &level.with(*node));
        let laggards = NodeSet::from_iter(trying.iter().filter(needs_laggards));
        let firms = BTreeSet::from_iter(laggards.iter().map(|node| roster.firm_index(node)));
        // A firm that they need lags too, though we may hear it only through a relay.
        let in_sight = (firms.iter()).fold(level, |nodes, firm| nodes | roster.nodes_of(*firm));
        let alive = in_sight | view.recently_heard() | self.heard_through_relays(view);
        let one_more = laggards.iter().any(|node| {
            !roster.fbas().satisfies(node, &in_sight) && roster.fbas().satisfies(node, &alive)
        });
        match firms.len() + usize::from(one_more) > view.charter().safety_margin as usize {
            true => SLOWED_LEDGER_MS,
            false => 0,
        }
    }
}
