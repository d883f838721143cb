//! Getting a batch to every node without uploading it to every node: a multicast tree of two levels.
//!
//! Each region is divided into groups. An author sends one copy to each group, and the *forwarder* that gets it passes
//! it to the rest, a few milliseconds away. The duty moves several times a second, so all nodes share the upload. A forwarder
//! that fails costs its group one request to a neighbour, who is in another group.

use trellis_ledger::{Batch, Hash};
use trellis_quorum::{NodeId, NodeSet};

use super::limits::{DUTY_MS, LARGE_BATCH_BYTES};
use crate::basics::rng::{first_u64, mix};
use crate::context::peers::NEAR_MS;
use crate::context::{Context, View};
use crate::{Message, Region};

/// With groups of the square root of the network's size, authors and forwarders send about as many copies of a batch.
pub(super) fn largest_group(view: &View) -> usize {
    view.roster().node_count().isqrt() + 1
}

/// Deals each region's nodes out in turn, so that neighbours in the map, who are mostly colleagues, fall in different groups.
fn groups(view: &View, own: Region) -> Vec<NodeSet> {
    let mut regions = view.peers.by_region();
    let ours = regions.entry(own.anchor).or_default();
    *ours = *ours | view.membership.only_me();
    let (alone, mut regions): (Vec<_>, Vec<_>) =
        regions.into_values().partition(|it| it.len() == 1);
    // Machines that are too busy to answer pings quickly find no neighbours, and can least afford a copy for everyone.
    if 2 * alone.len() > view.roster().node_count() {
        regions.push(alone.into_iter().fold(NodeSet::EMPTY, |all, it| all | it));
    } else {
        regions.extend(alone);
    }
    let mut groups = Vec::new();
    for nodes in regions {
        let count = nodes.len().div_ceil(largest_group(view));
        groups.extend(
            (0..count).map(|first| NodeSet::from_iter(nodes.iter().skip(first).step_by(count))),
        );
    }
    groups
}

/// What the forwarders of `batch` are drawn by. The lanes of a region cut their batches at the same moment, so with the
/// same forwarders those travel on together, in one message. Large ones would gain nothing by that, and fill an uplink.
fn draw_for(view: &View, own: Region, batch: &Batch) -> u64 {
    if batch.size() < LARGE_BATCH_BYTES {
        mix(view.now.wall_ms / DUTY_MS) ^ first_u64(&Hash(own.anchor.0))
    } else {
        first_u64(&batch.hash())
    }
}

/// Rendezvous hashing, by which authors mostly choose alike even if they differ about who is fit. A node that is much
/// further from us than the others is slow, or is not where it says.
fn choose_forwarder(view: &View, fit: NodeSet, draw: u64) -> Option<NodeId> {
    let mut by_distance: Vec<(u64, NodeId)> = fit
        .iter()
        .map(|node| (view.peers.one_way_ms(&view.key_of(node)), node))
        .collect();
    by_distance.sort_unstable();
    let (median_ms, _) = *by_distance.get(by_distance.len().saturating_sub(1) / 2)?;
    by_distance
        .into_iter()
        .filter(|(one_way_ms, _)| *one_way_ms <= median_ms + NEAR_MS)
        .map(|(_, node)| node)
        .max_by_key(|node| mix(draw ^ u64::from(node.0)))
}

/// Sends out a batch of our own lane. The coming `leaders` get it directly, since each can list only what it
/// holds. `own` is our region, if we have announced one.
pub(super) fn publish(cx: &mut Context, batch: &Batch, own: Option<Region>, leaders: NodeSet) {
    let mut unserved = cx.peers.linked();
    let mut spread = Vec::new();
    if let Some(own) = own {
        let direct = leaders | cx.membership.only_me();
        let fit = cx.fit() & cx.peers.willing_to_forward();
        let draw = draw_for(cx, own, batch);
        for group in groups(cx, own) {
            if let Some(forwarder) = choose_forwarder(cx, group & fit, draw)
                && let served = (group - direct).without(forwarder)
                && !served.is_empty()
            {
                unserved = unserved - served.with(forwarder);
                spread.push((forwarder, served));
            }
        }
    }
    // The leaders' copies go first, since they have the least time to spare.
    cx.send_to(unserved, Message::Batch(batch.clone()));
    for (forwarder, served) in spread {
        let (to, batch) = (served.iter().map(|node| node.0).collect(), batch.clone());
        cx.send(cx.key_of(forwarder), Message::Spread { to, batch });
    }
}
