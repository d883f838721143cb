//! When seals prove a ledger to this node.
//!
//! The gate accepts a trust map if any two of its quorums share an honest node, whichever firms within the safety margin
//! lie. It promises nothing about slices: all of a node's slice may be lying, as long as the others need that node. In a
//! slot such a node is safe because it accepts only one value and checks that value itself. A replay does neither, so seals
//! must show two things:
//!
//! 1. An honest validator is among the sealers: they contain a quorum, or are of more firms than may lie. Its ledger is
//!    then every honest node's.
//! 2. They satisfy our own quorum set. This is what protects us when more firms lie than the margin allows.

use std::collections::{BTreeSet, VecDeque};

use trellis_ledger::{Hash, Header};
use trellis_quorum::NodeSet;

use crate::Replica;

impl Replica {
    /// Whether `sealers` cannot all be lying within the safety margin.
    fn include_an_honest_node(&self, sealers: &NodeSet) -> bool {
        let roster = &self.seat.roster;
        let firms: BTreeSet<usize> = sealers.iter().map(|node| roster.firm_index(node)).collect();
        firms.len() > self.genesis.charter.safety_margin as usize || roster.holds_a_quorum(sealers)
    }

    /// Whether seals by `sealers` prove a ledger to us, leaving aside what we have accepted ourselves.
    pub(crate) fn is_convinced_by(&self, sealers: &NodeSet) -> bool {
        let (roster, is_quorum) = (&self.seat.roster, self.seat.roster.holds_a_quorum(sealers));
        // Under a map that we are not in we have no quorum set.
        let Some(me) = self.seat.me else {
            return is_quorum;
        };
        if !is_quorum {
            return roster.fbas().satisfies(me, sealers) && self.include_an_honest_node(sealers);
        }
        // Our slices may need ourselves, and the others may have gone on without us. After a loss of memory our
        // colleagues may be stuck too, waiting for us.
        let own = if self.remembers_open_slot() {
            self.seat.validator().into_iter().collect()
        } else {
            self.seat.colleagues
        };
        roster
            .fbas()
            .satisfies(me, &self.seat.joined_by(sealers, own))
            || self.catch_up.satisfies_newer_set(roster, sealers)
    }

    /// Whether the first `count` headers of `run` may be replayed. They must be linked to our tip.
    pub(super) fn is_proved(&self, run: &VecDeque<Header>, count: usize) -> bool {
        let (journal, last) = (self.memory.journal(), &run[count - 1]);
        let sealers = self.seals.sealers(last, &self.seat.roster);
        // We closed this very ledger before our log was damaged.
        if journal.closed.as_ref() == Some(last) {
            return true;
        }
        if run
            .range(..count)
            .any(|header| self.memory.contradicts(header.sequence, header.value))
        {
            return self.seat.is_quorum(&sealers);
        }
        // An operator who overrides amnesia from a slot has seen the network come that far. The nodes that would complete
        // our slice may have lost their disks too.
        let is_vouched_for = journal.amnesia
            && self
                .config
                .override_amnesia_from
                .is_some_and(|slot| last.sequence < slot);
        self.is_convinced_by(&sealers) || is_vouched_for && self.include_an_honest_node(&sealers)
    }

    /// The value that the open slot may be closed on. A validator that does not vote in the slot is not held to one value
    /// by its own statements, so it waits for seals as a replay does.
    pub(crate) fn decided_value(&self) -> Option<Hash> {
        let (slot, value) = (self.open.sequence, Hash(self.open.scp.externalized()?.0));
        if self.open.voting || self.seat.validator().is_none() {
            return Some(value);
        }
        let sealers = self.seals.sealers_of_value(slot, value, &self.seat.roster)
            | self.later_sealers_of(value);
        let is_proved = if self.memory.contradicts(slot, value) {
            self.seat.is_quorum(&sealers)
        } else {
            self.include_an_honest_node(&sealers)
        };
        is_proved.then_some(value)
    }
}
