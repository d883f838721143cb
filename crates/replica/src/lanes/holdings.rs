//! Keeping batches that others lack out of a later leader's proposal.
//!
//! A first leader lists all that it holds, since asking would cost every payment a message delay. So a liar can spoil
//! its round with large batches that nobody else has, and could do the same to each leader after it. Nodes that are
//! left without a ballot therefore tell the coming leaders what they hold.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, Hash, MAX_MANIFEST_BATCHES, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use crate::{Message, Replica};

/// Half of a batch's hash.
pub type ShortHash = [u8; 16];

const MOST_LISTED: usize = 2 * MAX_MANIFEST_BATCHES;
/// A round that is cut short leaves no time to tell its successor, so the one after is told too.
const LEADERS_TOLD: usize = 2;

#[derive(Default)]
pub(crate) struct Holdings {
    told_in_round: u32,
    heard: BTreeMap<NodeId, BTreeSet<ShortHash>>,
}

fn short(hash: &Hash) -> ShortHash {
    std::array::from_fn(|index| hash.0[index])
}

impl Replica {
    pub(crate) fn tell_holdings(&mut self) {
        let (round, open) = (self.open.scp.round(), &mut self.open);
        let is_due = round > open.holdings.told_in_round.max(1)
            && round < self.config.tuning.timing.led_rounds
            && open.voting;
        if is_due && open.scp.needs_a_leader() && self.pool.held.len() <= MOST_LISTED {
            open.holdings.told_in_round = round;
            let coming = open
                .leaders
                .iter()
                .copied()
                .skip(round as usize)
                .take(LEADERS_TOLD)
                .collect();
            let (slot, batches) = (open.sequence, self.pool.held.keys().map(short).collect());
            self.send_to(coming, Message::Holding { slot, batches });
        }
    }

    pub(crate) fn on_holding(&mut self, from: &PublicKey, slot: u64, batches: Vec<ShortHash>) {
        let mut coming = self
            .open
            .leaders
            .iter()
            .take(self.config.tuning.timing.led_rounds as usize);
        let may_lead =
            slot == self.open.sequence && coming.any(|leader| Some(*leader) == self.seat.me);
        if let Some(node) = self
            .seat
            .roster
            .validator(from)
            .filter(|_| may_lead && batches.len() <= MOST_LISTED)
        {
            self.open
                .holdings
                .heard
                .insert(node, batches.into_iter().collect());
        }
    }

    /// For each lane, the first batch that a blocking set has told us it lacks. Liars alone can keep none out.
    pub(crate) fn scarce_from(&self) -> BTreeMap<PublicKey, u64> {
        let mut scarce = BTreeMap::new();
        for batch in self
            .pool
            .held
            .values()
            .map(|held| &held.batch)
            .filter(|batch| self.is_scarce(batch))
        {
            let first = scarce.entry(batch.lane()).or_insert(u64::MAX);
            *first = batch.number().min(*first);
        }
        scarce
    }

    /// Our own batches go out ahead of our proposal.
    fn is_scarce(&self, batch: &Batch) -> bool {
        let hash = short(&batch.hash());
        let lacking = self
            .open
            .holdings
            .heard
            .iter()
            .filter(|(_, held)| !held.contains(&hash));
        let lacking: NodeSet = lacking.map(|(node, _)| *node).collect();
        batch.lane() != self.key && !lacking.is_empty() && self.seat.is_blocking(&lacking)
    }
}
