//! Keeping batches that others lack out of a later leader's proposal.
//!
//! A first leader lists all that it holds, since asking would cost every payment a message delay. So a liar can spoil
//! its round with large batches that nobody else has, and could do the same to each leader after it. Nodes that give
//! up a round for want of its body therefore tell the coming leaders what they hold.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use super::Availability;
use super::bodies::{Body, SlotBodies};
use super::limits::MAX_LISTED_HOLDINGS;
use super::pool::Pool;
use crate::Message;
use crate::bodies::FailedRound;
use crate::context::{Context, View};
use crate::message::{ShortHash, short_hash};

#[derive(Default)]
pub(super) struct Holdings {
    /// What each validator has told us that it holds.
    heard: BTreeMap<NodeId, BTreeSet<ShortHash>>,
    /// The firms whose batches in our own proposal too many have lacked.
    pub scarce_firms: BTreeSet<usize>,
}

fn short(batch: &Batch) -> ShortHash {
    short_hash(&batch.hash())
}

impl Holdings {
    /// Nobody lacks our own batches, since they go out ahead of our proposal.
    fn lacking(&self, view: &View, batch: &Batch) -> NodeSet {
        let hash = short(batch);
        let lacking = self.heard.iter().filter(|(_, held)| !held.contains(&hash));
        let lacking = lacking.filter(|_| batch.lane() != view.key);
        lacking.map(|(node, _)| *node).collect()
    }

    fn is_scarce(&self, view: &View, batch: &Batch) -> bool {
        can_fail_a_round(view, self.lacking(view, batch), firm_of(view, batch))
    }

    /// The batches of `body` that its round may have failed for. A firm can keep each from another node, so they count together.
    fn scarce_in<'a>(&self, view: &View, pool: &'a Pool, body: &Body) -> Vec<&'a Batch> {
        let mut by_firm = BTreeMap::<_, (NodeSet, Vec<_>)>::new();
        let listed = (body.proposal.manifest.iter()).take_while(|_| !self.heard.is_empty());
        for batch in listed.filter_map(|it| pool.get(&it.hash)) {
            let lacking = self.lacking(view, batch);
            if !lacking.is_empty() {
                let (all, batches) = by_firm.entry(firm_of(view, batch)).or_default();
                *all = *all | lacking;
                batches.push(batch);
            }
        }
        by_firm.retain(|firm, (lacking, _)| can_fail_a_round(view, *lacking, *firm));
        by_firm.into_values().flat_map(|it| it.1).collect()
    }
}

impl SlotBodies {
    fn scarce_in_own_proposal<'a>(&self, view: &View, pool: &'a Pool) -> Vec<&'a Batch> {
        let own = self.proposed.and_then(|value| self.bodies.get(&value));
        own.map_or(Vec::new(), |it| self.holdings.scarce_in(view, pool, it))
    }
}

fn firm_of(view: &View, batch: &Batch) -> Option<usize> {
    let author = view.roster().id(&batch.lane());
    author.map(|it| view.roster().firm_index(it))
}

/// Whether a round can fail because these nodes lack a batch of `firm`, which need not vote. Liars alone cannot make it seem so.
pub(super) fn can_fail_a_round(view: &View, lacking: NodeSet, firm: Option<usize>) -> bool {
    let (membership, author) = (view.membership, firm.map(|it| view.roster().nodes_of(it)));
    let author = author.unwrap_or_default() - membership.only_me();
    !lacking.is_empty() && membership.is_blocking(&lacking)
        || (membership.federation).includes_an_honest_node(&lacking)
            && membership.is_blocking(&(lacking | author))
}

impl Availability {
    /// For each lane, the number of the first batch that too many have told us they lack, either in `slot` or for a proposal
    /// of ours in another that is still open. Liars alone can keep none out.
    pub(super) fn first_scarce_batches(&self, view: &View, slot: u64) -> BTreeMap<PublicKey, u64> {
        let SlotBodies {
            holdings, bodies, ..
        } = &self.slots[&slot];
        let listed = (bodies.values()).flat_map(|it| holdings.scarce_in(view, &self.pool, it));
        let here = self.pool.iter().filter(|it| holdings.is_scarce(view, it));
        let elsewhere =
            (self.slots.values()).flat_map(|it| it.scarce_in_own_proposal(view, &self.pool));
        let mut scarce = BTreeMap::new();
        for batch in here.chain(listed).chain(elsewhere) {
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
            let heard = &mut open.holdings.heard;
            if heard.insert(node, batches.into_iter().collect()).is_none() {
                // By the time that the slot closes, an earlier one may have taken those batches.
                let scarce = open.scarce_in_own_proposal(view, &self.pool);
                let firms = Vec::from_iter(scarce.iter().filter_map(|it| firm_of(view, it)));
                open.holdings.scarce_firms.extend(firms);
            }
        }
    }
}
