//! Keeping batches that others lack out of a later leader's proposal.
//!
//! A first leader lists all that it holds, since asking would cost every payment a message delay. So a liar can spoil
//! its round with large batches that nobody else has, and could do the same to each leader after it. Nodes that give
//! up a round for want of its body therefore tell the coming leaders what they hold.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use super::Availability;
use super::limits::MAX_LISTED_HOLDINGS;
use crate::Message;
use crate::bodies::FailedRound;
use crate::context::{Context, View};
use crate::message::ShortHash;

#[derive(Default)]
pub(super) struct Holdings {
    /// What each validator has told us that it holds.
    heard: BTreeMap<NodeId, BTreeSet<ShortHash>>,
}

fn short(batch: &Batch) -> ShortHash {
    let hash = batch.hash();
    std::array::from_fn(|index| hash.0[index])
}

impl Holdings {
    pub(super) fn is_empty(&self) -> bool {
        self.heard.is_empty()
    }

    /// Our own batches never are, since they go out ahead of our proposal.
    pub(super) fn is_scarce(&self, view: &View, batch: &Batch) -> bool {
        let hash = short(batch);
        let lacking = self.heard.iter().filter(|(_, held)| !held.contains(&hash));
        let lacking: NodeSet = lacking.map(|(node, _)| *node).collect();
        batch.lane() != view.key && !lacking.is_empty() && view.membership.is_blocking(&lacking)
    }
}

impl Availability {
    /// For each lane, the number of the first batch that a blocking set has told us it lacks, either in `slot` or for a proposal
    /// of ours in another that is still open. Liars alone can keep none out.
    pub(super) fn first_scarce_batches(&self, view: &View, slot: u64) -> BTreeMap<PublicKey, u64> {
        let holdings = &self.slots[&slot].holdings;
        let here = self.pool.iter().filter(|it| holdings.is_scarce(view, it));
        let elsewhere = (self.slots.values()).flat_map(|it| self.scarce_in_own_proposal(view, it));
        let mut scarce = BTreeMap::new();
        for batch in here.chain(elsewhere) {
            let first = scarce.entry(batch.lane()).or_insert(u64::MAX);
            *first = batch.number().min(*first);
        }
        scarce
    }

    pub fn on_failed_round(&mut self, cx: &mut Context, failed: FailedRound) {
        self.suspect_hold_up(cx, &failed);
        let FailedRound { slot, audience, .. } = failed;
        if self.pool.iter().len() <= MAX_LISTED_HOLDINGS {
            let batches = self.pool.iter().map(short).collect();
            cx.send_to(audience, Message::Holding { slot, batches });
        }
    }

    pub(super) fn on_holding(
        &mut self,
        view: &View,
        from: &PublicKey,
        slot: u64,
        batches: Vec<ShortHash>,
    ) {
        if let Some(open) = self.slots.get_mut(&slot)
            && batches.len() <= MAX_LISTED_HOLDINGS
            && let Some(node) = view.roster().validator(from)
        {
            open.holdings
                .heard
                .insert(node, batches.into_iter().collect());
        }
    }
}
