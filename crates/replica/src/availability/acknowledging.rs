//! A voter's duty: checking batches as they come, and saying which it holds and has found well signed.
//!
//! The coming leaders [list](super::listing) by that word. Each is told of all that is waiting when its turn comes near, and then
//! of what is new, until just after it has proposed. So a word that is lost costs one slot at most.
//! A batch's author is told too, so that its lane can tell full links from slow slots.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, Checked, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use super::Availability;
use super::limits::{
    ACKNOWLEDGED_PER_LANE, CHECKS_PER_INTERVAL, GRACE_MS, HAVE_WAIT_MS, LONGEST_CHECK_GAP_MS,
    MAX_ACKNOWLEDGED,
};
use crate::common::bodies::Turn;
use crate::context::{Context, View};
use crate::wire::message::{ShortHash, short_hash};
use crate::{Acknowledgement, Effect, Halt, Message};

#[derive(Default)]
pub(super) struct Acknowledging {
    /// What the leader of each coming turn has been told.
    told: BTreeMap<(u64, NodeId), BTreeSet<ShortHash>>,
    /// When they were last told, and whether a batch has been checked since.
    told_ms: u64,
    has_news: bool,
    /// When we last had the waiting batches checked, and how many the pool had ever taken in by then.
    hurried: (u64, u64),
    /// By author, the batches whose checks have ended in this turn.
    for_authors: BTreeMap<PublicKey, Vec<ShortHash>>,
}

impl Acknowledging {
    pub fn on_checked(&mut self, batch: &Batch, checked: &[Checked]) {
        self.has_news = true;
        if !checked.is_empty() && checked.iter().all(Checked::is_signed) {
            let of_lane = self.for_authors.entry(batch.lane()).or_default();
            of_lane.push(short_hash(&batch.hash()));
        }
    }

    /// What was sent to `peer` may have been lost.
    pub fn on_link_up(&mut self, view: &View, peer: &PublicKey) {
        let node = view.roster().id(peer);
        self.told.retain(|(_, leader), _| Some(*leader) != node);
    }

    /// The coming leaders will be told everything again.
    pub fn begin_anew(&mut self) {
        self.told.clear();
    }
}

impl Availability {
    /// `turns` are those whose leaders will soon propose, or whose slots are under way.
    pub fn acknowledge(
        &mut self,
        cx: &mut Context,
        turns: &[Turn],
        interval_ms: u64,
    ) -> Result<(), Halt> {
        let for_authors = std::mem::take(&mut self.acknowledging.for_authors);
        if !cx.membership.is_voter() {
            return Ok(());
        }
        // A voter sends every node a vote in each slot, so these seldom need a packet of their own.
        for (lane, batches) in for_authors {
            let author = NodeSet::from_iter(cx.roster().id(&lane)) - cx.membership.only_me();
            cx.piggyback_to(
                author,
                Message::Have(batches),
                interval_ms.clamp(HAVE_WAIT_MS, 2 * HAVE_WAIT_MS),
            );
        }
        let gap_ms = (interval_ms / CHECKS_PER_INTERVAL).min(LONGEST_CHECK_GAP_MS);
        // A leader lists only what it has checked itself, and lanes cut their batches at the last moment.
        let is_ours = |it: &Turn| Some(it.leader) == cx.membership.me && it.nominated_ms.is_none();
        self.hurry_checks(cx, gap_ms * u64::from(!turns.iter().any(is_ours)))?;
        let it = &mut self.acknowledging;
        it.told
            .retain(|key, _| turns.iter().any(|it| (it.slot, it.leader) == *key));
        if it.told.len() < turns.len() || it.has_news && cx.is_due(it.told_ms + gap_ms / 2) {
            self.tell_leaders(cx, turns, interval_ms);
        }
        Ok(())
    }

    /// Signatures are cheaper to check in large groups, so batches gather for up to `gap_ms`.
    fn hurry_checks(&mut self, cx: &mut Context, gap_ms: u64) -> Result<(), Halt> {
        let (hurried_ms, arrivals) = self.acknowledging.hurried;
        let has_more = arrivals < self.pool.arrivals() || !self.unverified.is_empty();
        if has_more && cx.is_due(hurried_ms + gap_ms) {
            self.verify_forwarded(cx)?;
            cx.emit(Effect::HurryChecks);
            self.acknowledging.hurried = (cx.now.steady_ms, self.pool.arrivals());
        }
        Ok(())
    }

    /// The first word for a turn goes out even if it names no batch, since it shows the leader that we are heard.
    fn tell_leaders(&mut self, cx: &mut Context, turns: &[Turn], interval_ms: u64) {
        // On busy machines the interval is longer, and so is a forwarder's turn.
        let grace_ms = (2 * GRACE_MS).max(interval_ms / 2);
        let (it, state) = (&mut self.acknowledging, cx.state);
        (it.told_ms, it.has_news) = (cx.now.steady_ms, false);
        let mut sound = Vec::from_iter(self.pool.authenticate(cx.network).sound());
        sound.sort_by_key(|held| (held.batch.lane(), held.batch.number()));
        for &turn in turns {
            let latest_ms = turn.nominated_ms.map_or(u64::MAX, |ms| ms + grace_ms);
            let lanes = sound.chunk_by(|a, b| a.batch.lane() == b.batch.lane());
            let waiting = lanes.flat_map(|lane| {
                let waiting = lane.iter().filter(|held| {
                    held.waits_for(state, turn.slot) && held.arrived_ms <= latest_ms
                });
                waiting.take(ACKNOWLEDGED_PER_LANE)
            });
            let is_first = !it.told.contains_key(&(turn.slot, turn.leader));
            let told = it.told.entry((turn.slot, turn.leader)).or_default();
            let room = MAX_ACKNOWLEDGED - told.len();
            let names = waiting.map(|held| short_hash(&held.batch.hash()));
            let mut word = Acknowledgement {
                voter: cx.key,
                slot: turn.slot,
                batches: names.filter(|name| told.insert(*name)).take(room).collect(),
                signature: None,
            };
            if is_first && turn.nominated_ms.is_none() || !word.batches.is_empty() {
                let mut to = NodeSet::EMPTY.with(turn.leader) - cx.membership.only_me();
                if !cx.carriers().is_empty()
                    && !to.is_subset(&((cx.recently_heard() & cx.neighbours()) - cx.carried_to()))
                {
                    word.sign(cx.network, &cx.config.key);
                    to = to | cx.carriers();
                }
                if turns.last().is_some_and(|it| it.slot == turn.slot) {
                    to = to | self.neighbours.nodes;
                }
                cx.send_to(to, Message::Acknowledgement(Box::new(word)));
            }
        }
    }
}
