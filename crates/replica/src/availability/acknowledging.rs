//! Telling each author which of its batches we hold and have checked, so that its lane can tell full links from slow slots.

use std::collections::BTreeMap;

use trellis_ledger::{Batch, Checked, PublicKey};
use trellis_quorum::NodeSet;

use super::limits::HAVE_WAIT_MS;
use crate::Message;
use crate::context::Context;
use crate::message::{ShortHash, short_hash};

/// By author, the batches whose checks have ended in this turn.
#[derive(Default)]
pub(super) struct Acknowledgements(BTreeMap<PublicKey, Vec<ShortHash>>);

impl Acknowledgements {
    pub fn on_checked(&mut self, batch: &Batch, checked: &[Checked]) {
        if !checked.is_empty() && checked.iter().all(Checked::is_signed) {
            let of_lane = self.0.entry(batch.lane()).or_default();
            of_lane.push(short_hash(&batch.hash()));
        }
    }

    /// A voter sends every node a vote in each slot, so these seldom need a packet of their own.
    pub fn flush(&mut self, cx: &mut Context) {
        let membership = cx.membership;
        let is_voter = membership.only_me().meets(&membership.federation.voters());
        for (lane, batches) in std::mem::take(&mut self.0).into_iter().filter(|_| is_voter) {
            let author = NodeSet::from_iter(cx.roster().id(&lane)) - membership.only_me();
            cx.piggyback_to(author, Message::Have(batches), HAVE_WAIT_MS);
        }
    }
}
