//! Keeping batches that others lack out of a later leader's proposal.
//!
//! A first leader lists all that it holds, since asking would cost every payment a message delay. So a liar can spoil
//! its round with large batches that nobody else has, and could do the same to each leader after it. Nodes that are
//! left without a ballot therefore tell the coming leaders what they hold.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use super::Consensus;
use super::limits::{LEADERS_TOLD, MAX_LISTED_HOLDINGS};
use super::open_slot::OpenSlot;
use crate::Message;
use crate::context::{Context, View};
use crate::message::ShortHash;
use crate::pool::Pool;

#[derive(Default)]
pub(super) struct Holdings {
    /// The last round in which we told the coming leaders.
    told_in_round: u32,
    /// What each validator has told us that it holds.
    heard: BTreeMap<NodeId, BTreeSet<ShortHash>>,
}

fn short(batch: &Batch) -> ShortHash {
    let hash = batch.hash();
    std::array::from_fn(|index| hash.0[index])
}

impl OpenSlot {
    pub(super) fn tell_holdings(&mut self, cx: &mut Context, pool: &Pool) {
        let round = self.scp.round();
        let is_due = round > self.holdings.told_in_round.max(1)
            && round < cx.config.tuning.timing.led_rounds
            && self.voting;
        if is_due && self.scp.needs_a_leader() && pool.iter().len() <= MAX_LISTED_HOLDINGS {
            self.holdings.told_in_round = round;
            let coming = self
                .leaders
                .iter()
                .copied()
                .skip(round as usize)
                .take(LEADERS_TOLD)
                .collect();
            let (slot, batches) = (self.sequence, pool.iter().map(short).collect());
            cx.send_to(coming, Message::Holding { slot, batches });
        }
    }

    /// For each lane, the number of the first batch that a blocking set has told us it lacks. Liars alone can keep
    /// none out.
    pub(super) fn first_scarce_batches(
        &self,
        view: &View,
        pool: &Pool,
    ) -> BTreeMap<PublicKey, u64> {
        let mut scarce = BTreeMap::new();
        for batch in pool.iter().filter(|batch| self.is_scarce(view, batch)) {
            let first = scarce.entry(batch.lane()).or_insert(u64::MAX);
            *first = batch.number().min(*first);
        }
        scarce
    }

    /// Our own batches never are, since they go out ahead of our proposal.
    fn is_scarce(&self, view: &View, batch: &Batch) -> bool {
        let hash = short(batch);
        let lacking = self
            .holdings
            .heard
            .iter()
            .filter(|(_, held)| !held.contains(&hash));
        let lacking: NodeSet = lacking.map(|(node, _)| *node).collect();
        batch.lane() != view.key && !lacking.is_empty() && view.membership.is_blocking(&lacking)
    }
}

impl Consensus {
    pub fn on_holding(
        &mut self,
        view: &View,
        from: &PublicKey,
        slot: u64,
        batches: Vec<ShortHash>,
    ) {
        let Some(open) = self.find_mut(slot) else {
            return;
        };
        let may_lead = open.is_leader_in(view, 0..view.config.tuning.timing.led_rounds);
        if may_lead
            && batches.len() <= MAX_LISTED_HOLDINGS
            && let Some(node) = view.roster().validator(from)
        {
            open.holdings
                .heard
                .insert(node, batches.into_iter().collect());
        }
    }
}
