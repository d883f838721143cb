//! Spreading a batch by erasure coding, as an alternative to whole copies.
//!
//! An author sends three Reed-Solomon shards to three forwarders in each region, and each passes its shard to the whole
//! region. Any two give the batch back, so one forwarder in three can fail at no cost.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use trellis_ledger::{Batch, Hash, PublicKey, encode};
use trellis_quorum::{NodeId, NodeSet};

use crate::context::Context;
use crate::{Message, Shard};

pub(super) const SHARDS: usize = 3;
const NEEDED: usize = 2;
/// The most batches that are pieced together at a time.
const MAX_PARTIAL: usize = 4_096;

pub(super) fn shards_of(batch: &Batch) -> Vec<Shard> {
    let mut bytes = encode(batch);
    bytes.resize(bytes.len().next_multiple_of(2 * NEEDED), 0);
    let halves: Vec<&[u8]> = bytes.chunks(bytes.len() / NEEDED).collect();
    let parity = reed_solomon_simd::encode(NEEDED, SHARDS - NEEDED, &halves)
        .expect("the halves have one even length");
    let all = halves.into_iter().map(<[u8]>::to_vec).chain(parity);
    let shard = |(index, bytes)| Shard {
        batch: batch.hash(),
        index,
        bytes,
    };
    (0..).zip(all).map(shard).collect()
}

fn join(one: &Shard, other: &Shard) -> Option<Batch> {
    let (data, parity): (Vec<_>, Vec<_>) = [one, other]
        .map(|shard| (usize::from(shard.index), &shard.bytes))
        .into_iter()
        .partition(|(index, _)| *index < NEEDED);
    let parity = parity.into_iter().map(|(index, it)| (index - NEEDED, it));
    let mut halves =
        reed_solomon_simd::decode(NEEDED, SHARDS - NEEDED, data.clone(), parity).ok()?;
    halves.extend(data.into_iter().map(|(index, it)| (index, it.clone())));
    let bytes: Vec<u8> = halves.into_values().flatten().collect();
    let batch = Batch::deserialize(&mut &bytes[..]).ok()?;
    (batch.hash() == one.batch).then_some(batch)
}

#[derive(Default)]
pub(super) struct Coding {
    partial: BTreeMap<Hash, BTreeMap<PublicKey, Shard>>,
    to_forward: BTreeMap<NodeSet, Vec<Shard>>,
}

impl Coding {
    /// Returns the batch once two shards fit together. A false shard only fails to fit.
    pub fn take(&mut self, from: PublicKey, shard: Shard) -> Option<Batch> {
        if self.partial.len() >= MAX_PARTIAL {
            self.partial.clear();
        }
        let hash = shard.batch;
        let held = self.partial.entry(hash).or_default();
        let batch = held.values().find_map(|other| join(&shard, other));
        held.insert(from, shard);
        batch.inspect(|_| _ = self.partial.remove(&hash))
    }

    pub fn push(&mut self, cx: &Context, shard: Shard, to: &[u16]) {
        let to = to.iter().map(|node| NodeId(*node));
        let to = to.filter(|node| node.index() < cx.roster().node_count());
        self.to_forward.entry(to.collect()).or_default().push(shard);
    }

    pub fn flush(&mut self, cx: &mut Context) {
        for (to, shards) in std::mem::take(&mut self.to_forward) {
            cx.send_to(to, Message::Shards(shards));
        }
    }
}
