//! The batches' part in an exchange: naming those that are late, fetching those that a peer names, and sending it the lanes that it
//! does not hear.

use std::collections::BTreeSet;

use trellis_ledger::{Batch, Hash, PublicKey};

use super::Availability;
use crate::Message;
use crate::context::{Class, Context, Cost, View};
use crate::wire::message::MAX_WANTED_BATCHES;
use crate::wire::summary::Author;

/// As many as one request may name. A ledger takes a lane's batches in order.
fn earliest<'a>(batches: impl Iterator<Item = &'a Batch>) -> impl Iterator<Item = &'a Batch> {
    let mut batches = Vec::from_iter(batches);
    batches.sort_by_key(|batch| batch.number());
    batches.into_iter().take(MAX_WANTED_BATCHES)
}

impl Availability {
    /// Our own batches that no leader has listed after `wait_ms`. Too few nodes may have them.
    pub fn late_batches(&self, view: &View, wait_ms: u64) -> Vec<Hash> {
        let is_late = |batch: &&Batch| {
            (self.pool.arrived_ms(batch)).is_some_and(|ms| ms + wait_ms <= view.now.steady_ms)
        };
        let late = self.pool.unlisted(view.state).filter(is_late);
        earliest(late.filter(|batch| batch.lane() == view.key))
            .map(Batch::hash)
            .collect()
    }

    /// Asks `holder` for those of its `late` batches that we lack, unless they may be queueing on our own links.
    pub fn fetch_late(&mut self, cx: &mut Context, holder: PublicKey, late: &[Hash]) {
        let late = late.iter().take(MAX_WANTED_BATCHES).copied();
        let lacked = Vec::from_iter(late.filter(|hash| self.pool.get(hash).is_none()));
        if !lacked.is_empty()
            && self.transit.extra_wait_ms(cx) == 0
            && self.budget.copies(lacked.len()) > 1
            && let budget = self.late_budgets.entry(holder).or_default()
            && budget.copies(lacked.len()) > 1
        {
            budget.spend(lacked.len());
            cx.send(holder, Message::WantBatches(lacked));
        }
    }

    /// Sends a peer the batches of `authors` that wait to be listed, since it has not been hearing them.
    pub fn send_lanes(&self, cx: &mut Context, to: PublicKey, authors: &[Author]) {
        let lanes = BTreeSet::from_iter(authors.iter().map(|it| it.key));
        if lanes.is_empty() || cx.peers.declines(cx.now, &to) {
            return;
        }
        let waiting = self.pool.unlisted(cx.state);
        for batch in earliest(waiting.filter(|it| lanes.contains(&it.lane()))) {
            if cx.charge(&to, Cost::of_a_copy(batch.size()), Class::Errands) {
                cx.send(to, Message::Batch(batch.clone()));
            }
        }
    }
}
