//! A forwarder's duty: passing other lanes' batches on to the nodes that their authors name.

use std::collections::BTreeMap;

use trellis_ledger::{Batch, MAX_BATCH_BYTES};
use trellis_quorum::{NodeId, NodeSet};

use super::spreading::largest_group;
use crate::Message;
use crate::context::{Class, Context, Cost};
use crate::wire::message::MAX_FORWARDED_BATCHES;

/// The batches that came in this turn, each with whom it is for.
#[derive(Default)]
pub(super) struct Forwarding(Vec<(Batch, NodeSet)>);

impl Forwarding {
    /// The author pays for it out of its share of errands, and can have no more made than a group needs.
    pub fn push(&mut self, cx: &mut Context, batch: Batch, to: &[u16]) {
        let to: NodeSet = to
            .iter()
            .take(largest_group(cx))
            .map(|node| NodeId(*node))
            .filter(|node| node.index() < cx.roster().node_count())
            .collect();
        // The author pays what one receiver would charge us for a batch that it has no use for.
        let (author, cost) = (&batch.lane(), Cost::of_sending(batch.size()));
        if cx.has_credit(author, Class::Errands) && cx.charge(author, cost, Class::Errands) {
            self.0.push((batch, to));
        }
    }

    /// Sends each node all of its batches in as few messages as will hold them.
    pub fn flush(&mut self, cx: &mut Context) {
        let queued = std::mem::take(&mut self.0);
        let everyone = queued.iter().fold(NodeSet::EMPTY, |all, (_, to)| all | *to);
        let mut by_places = BTreeMap::<Vec<usize>, NodeSet>::new();
        for node in everyone.iter() {
            let places = (0..queued.len()).filter(|place| queued[*place].1.contains(node));
            by_places.entry(places.collect()).or_default().insert(node);
        }
        for (places, to) in by_places {
            for bundle in bundles(places.into_iter().map(|place| queued[place].0.clone())) {
                cx.send_to(to, Message::Forwarded(bundle));
            }
        }
    }
}

fn bundles(batches: impl Iterator<Item = Batch>) -> Vec<Vec<Batch>> {
    let (mut bundles, mut bytes) = (Vec::<Vec<Batch>>::new(), 0);
    for batch in batches {
        bytes += batch.size();
        match bundles.last_mut() {
            Some(last) if bytes <= MAX_BATCH_BYTES && last.len() < MAX_FORWARDED_BATCHES => {
                last.push(batch)
            }
            _ => {
                bytes = batch.size();
                bundles.push(vec![batch]);
            }
        }
    }
    bundles
}
