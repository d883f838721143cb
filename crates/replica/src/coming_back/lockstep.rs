//! Catching up when no seals can prove history, because a node that we need is as far behind as we are.
//!
//! Such nodes have to agree on each slot in turn, faster than the others go on. Asking for every slot's seals and then
//! for its body takes longer than closing a new ledger does. But whoever sealed a header has externalized every value
//! before it, so one run of headers speaks for all its slots, and their bodies can be fetched ahead. What is left for
//! each slot is one statement from each of those who are behind.
//!
//! Even that is slower than a quorum that is close together, with ledgers back to back. So those ahead make way.

use std::collections::BTreeSet;

use trellis_ledger::Hash;
use trellis_quorum::{NodeId, NodeSet};
use trellis_scp::{Statement, Value};

use super::downloads::Downloads;
use crate::{Halt, Message, Now, Replica};

/// With a lag of this many ledgers, a node has lost the seals that it was sent.
const LAG_LEDGERS: u64 = 4;
/// A node that has closed nothing for this long is stuck, and slower ledgers would not help it. Finding a relay
/// takes over half of that.
const MOVING_MS: u64 = 10_000;
/// One that waits says so more often than this, unless it is cut off.
const HEARD_MS: u64 = 3_000;
/// Longer than a slot takes in lockstep, over any link and one relay.
const GENTLE_LEDGER_MS: u64 = 1_000;

/// What goes with a run of headers that we follow without a proof.
pub(super) struct Lockstep {
    pub downloads: Downloads,
    /// Whether our tip has moved along the run since we last looked.
    pub has_moved: bool,
    /// The run was proved, but its bodies did not come, so we went back to agreeing on each slot.
    pub is_fallback: bool,
}

impl Replica {
    /// Whether the open slot's seals and body come to us unasked.
    pub(crate) fn is_in_lockstep(&self) -> bool {
        self.catch_up
            .source
            .as_ref()
            .is_some_and(|source| source.lockstep.is_some())
    }

    /// How far apart ledgers must be for the sake of validators that lag, and that those who are level cannot satisfy.
    /// It takes more firms than may be lying, and a charter with slower ledgers than that never feels it.
    pub(crate) fn gentle_ledger_ms(&self, now: Now) -> u64 {
        let (roster, near) = (&self.seat.roster, self.tip().saturating_sub(LAG_LEDGERS));
        let trying = self
            .peers
            .coming_up_to(near, now.steady_ms.saturating_sub(MOVING_MS))
            & self
                .peers
                .heard_since(now.steady_ms.saturating_sub(HEARD_MS));
        let level = self.peers.at_least(near) | self.seat.me.into_iter().collect();
        let is_bound = |node: &NodeId| !roster.fbas().satisfies(*node, &level.with(*node));
        let bound: Vec<NodeId> = (trying & roster.validators())
            .iter()
            .filter(is_bound)
            .collect();
        let firms: BTreeSet<usize> = bound.iter().map(|node| roster.firm_index(*node)).collect();
        // A firm that they need lags too, though we may have no link with it.
        let in_sight = firms
            .iter()
            .fold(level, |nodes, firm| nodes | roster.nodes_of(*firm));
        let one_more = bound
            .iter()
            .any(|node| !roster.fbas().satisfies(*node, &in_sight));
        if firms.len() + usize::from(one_more) > self.genesis.charter.safety_margin as usize {
            GENTLE_LEDGER_MS
        } else {
            0
        }
    }

    /// Begins once a run is well vouched for, and all who have come that far would still not prove it.
    pub(super) fn step_lockstep(&mut self, now: Now) {
        let Some(last) = self
            .catch_up
            .source
            .as_ref()
            .and_then(|source| source.headers.back())
        else {
            return;
        };
        let begins = !self.is_in_lockstep() && self.can_follow_slots() && {
            let sealers = self.seals.sealers(last, &self.seat.roster);
            let able = sealers | self.peers.at_least(last.sequence) & self.seat.roster.validators();
            (self.seat.is_blocking(&sealers) || self.seat.roster.holds_a_quorum(&sealers))
                && !self.is_convinced_by(&able)
        };
        let Some(source) = &mut self.catch_up.source else {
            return;
        };
        if begins {
            source.lockstep = Some(Lockstep {
                downloads: Downloads::default(),
                has_moved: false,
                is_fallback: false,
            });
        }
        let Some(Lockstep { downloads, .. }) = &mut source.lockstep else {
            return;
        };
        let requests = downloads.requests(
            now,
            &source.headers,
            &self.peers,
            &mut self.sources,
            &mut self.dice,
        );
        let timeout_ms = downloads.next_timeout_ms(now);
        self.wake_at(timeout_ms);
        for (peer, request) in requests {
            self.send(peer, Message::HistoryRequest(request));
        }
    }

    /// The open slot's value in the run that we follow, and those who have sealed the run.
    fn later_seals(&self) -> Option<(Hash, NodeSet)> {
        let source = self
            .catch_up
            .source
            .as_ref()
            .filter(|source| source.lockstep.is_some())?;
        let sealers = self
            .seals
            .sealers(source.headers.back()?, &self.seat.roster);
        Some((source.headers.front()?.value, sealers))
    }

    pub(super) fn later_sealers_of(&self, value: Hash) -> NodeSet {
        self.later_seals()
            .filter(|(sealed, _)| *sealed == value)
            .map_or(NodeSet::EMPTY, |(_, sealers)| sealers)
    }

    /// Tells the open slot what the run's sealers decided in it.
    pub(crate) fn count_later_seals(&mut self) {
        let Some((value, sealers)) = self.later_seals() else {
            return;
        };
        let decided = Statement::externalized(Value(value.0));
        for sealer in sealers.iter() {
            self.open.scp.receive(sealer, &decided).ok();
        }
    }

    /// Hands the open slot the body that it wants, if that was fetched ahead. It is checked like any other.
    pub(crate) fn supply_body(&mut self, now: Now) -> Result<(), Halt> {
        let lockstep = self
            .catch_up
            .source
            .as_ref()
            .and_then(|source| source.lockstep.as_ref());
        let ledger = lockstep.and_then(|lockstep| lockstep.downloads.ready(self.open.sequence));
        match ledger
            .filter(|ledger| {
                self.open
                    .scp
                    .wanted()
                    .contains(&Value(ledger.header.value.0))
            })
            .cloned()
        {
            Some(ledger) => self.take_body(now, &self.key.clone(), &ledger),
            None => Ok(()),
        }
    }
}
