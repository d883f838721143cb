//! A leader's duty: listing only batches that it has checked, and that will not keep the voters waiting.
//!
//! 1. It lists whatever nearly all the voters that are heard have [acknowledged](super::acknowledging).
//! 2. Beyond that each firm has a base share, for which a quorum is enough. With more, one firm's burst would go at the pace of
//!    the quickest quorum, and the other voters' clients would wait behind it.
//! 3. A [punctual](super::punctuality) firm's share needs no acknowledgement yet, and [grows](super::shares) with a steady flow.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, BatchRef, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use super::Availability;
use super::limits::{BASE_SHARE_BYTES, MAX_ACKNOWLEDGED, OUTLINE_WINDOWS, QUEUED_CHECK_MS};
use super::outcomes::carries_a_restart;
use super::pool::{Held, share_out, weight};
use crate::common::bodies::{COMING_LEADERS, ProposalRequest};
use crate::context::{Class, Context, Relayed, View};
use crate::wire::message::{ShortHash, short_hash};
use crate::{Acknowledgement, Message};

/// What each voter has acknowledged for one slot.
#[derive(Default)]
pub(super) struct Acknowledged(BTreeMap<NodeId, BTreeSet<ShortHash>>);

impl Acknowledged {
    fn holders_of(&self, batch: &Batch) -> NodeSet {
        let name = short_hash(&batch.hash());
        let holders = self.0.iter().filter(|(_, held)| held.contains(&name));
        holders.map(|(voter, _)| *voter).collect()
    }

    pub fn has_quorum(&self, view: &View, batch: &Batch) -> bool {
        let holders = self.holders_of(batch) | view.membership.only_me();
        view.membership.federation.holds_a_quorum(&holders)
    }

    /// Those of one firm's `waiting` batches, oldest first, that the rules allow.
    ///
    /// A lane's later batches can make an earlier one stale, so they wait behind it. But after a window it is overdue, and
    /// probably lost. One overdue batch also counts as within the share, however large, so that no minority can keep it out.
    fn allowed<'a>(
        &self,
        view: &View,
        waiting: Vec<&'a Held>,
        may_be_early: impl Fn(&Held) -> bool,
        early_share: u64,
    ) -> Vec<&'a Batch> {
        let (me, federation) = (view.membership.only_me(), &view.membership.federation);
        let heard = NodeSet::from_iter(self.0.keys().copied());
        let (mut allowed, mut bytes, mut stopped) = (Vec::new(), 0, BTreeSet::new());
        let mut is_punctual = true;
        for held in waiting {
            let batch = &held.batch;
            if stopped.contains(&batch.lane()) {
                continue;
            }
            let holders = self.holders_of(batch) | me;
            let has_quorum = federation.holds_a_quorum(&holders);
            let is_overdue = view.tip() > held.kept_at + view.window();
            let share = match may_be_early(held) {
                true => early_share,
                false => BASE_SHARE_BYTES,
            };
            let is_in_share =
                bytes + weight(batch) <= share || bytes == 0 && is_overdue && has_quorum;
            is_punctual &= has_quorum || !held.is_sound() || may_be_early(held);
            if held.is_sound() && has_quorum && view.could_all_lie(heard - holders) {
                allowed.push(batch);
            } else if held.is_sound() && is_in_share && (has_quorum || is_punctual) {
                bytes += weight(batch);
                allowed.push(batch);
            } else if !is_overdue || has_quorum {
                stopped.insert(batch.lane());
            }
        }
        allowed
    }
}

impl Availability {
    pub(super) fn on_acknowledgement(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        word: Box<Acknowledgement>,
    ) {
        let voters = cx.membership.federation.voters();
        let Some(voter) = (cx.roster().id(&word.voter)).filter(|it| voters.contains(*it)) else {
            return;
        };
        let last = cx.tip() + cx.windows(OUTLINE_WINDOWS) + COMING_LEADERS as u64;
        if !(cx.tip() + 1..=last).contains(&word.slot) {
            return;
        }
        let of_slot = self.acknowledged.entry(word.slot).or_default();
        let is_news = of_slot.0.get(&voter).is_none_or(|held| {
            held.len() < MAX_ACKNOWLEDGED && word.batches.iter().any(|it| !held.contains(it))
        });
        let is_signed = |view: &View| word.is_signed(view.network);
        if !is_news
            || word.voter != *from
                && !cx.check_relayed(from, &word.voter, Relayed::News(Class::Lanes), is_signed)
        {
            return;
        }
        let held = of_slot.0.entry(voter).or_default();
        let room = MAX_ACKNOWLEDGED - held.len();
        held.extend(word.batches.iter().take(room));
        self.note_gaps(cx, voter, word.slot, &word.batches);
        if word.signature.is_some() {
            let (author, bytes) = (word.voter, size_of_val(&word.batches[..]));
            cx.pass_on(from, &author, bytes, || Message::Acknowledgement(word));
        }
    }

    /// The manifest of our proposal. It leaves out what earlier slots have listed.
    pub(super) fn choose_batches(
        &mut self,
        cx: &mut Context,
        request: &ProposalRequest,
    ) -> Vec<BatchRef> {
        let slot = request.slot;
        let holds_restarts_back = self.holds_restarts_back();
        // The voters' checks then probably queue too, and the slot would wait for them.
        let checks_queue = (self.pool.unchecked_since_ms())
            .is_some_and(|it| it + QUEUED_CHECK_MS <= cx.now.steady_ms);
        let acknowledged = self.acknowledged.entry(slot).or_default();
        let pool = self.pool.authenticate(cx.network);
        let firms = pool.waiting_by_firm(cx.state, slot).into_iter();
        let allowed = Vec::from_iter(firms.map(|mut waiting| {
            waiting.retain(|it| !(holds_restarts_back && carries_a_restart(&it.batch)));
            let bytes: u64 = waiting.iter().map(|it| weight(&it.batch)).sum();
            let large = waiting.first().filter(|_| bytes > BASE_SHARE_BYTES);
            let share = large.map_or(BASE_SHARE_BYTES, |it| self.shares.of(cx, &it.batch.lane()));
            let may_be_early = |held: &Held| {
                !checks_queue
                    && held.arrived_ms > request.early_after_ms
                    && self.punctuality.allows(cx, held)
            };
            acknowledged.allowed(cx, waiting, may_be_early, share)
        }));
        let early = allowed
            .iter()
            .flatten()
            .filter(|it| !acknowledged.has_quorum(cx, it));
        self.punctuality
            .on_listed(slot, early.map(|it| (*it).clone()).collect());
        share_out(cx.state, allowed, cx.rng.next_u64())
    }
}
