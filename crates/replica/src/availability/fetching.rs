//! Asking peers for the proposals and batches that open slots lack.

use std::collections::BTreeSet;

use trellis_ledger::{Batch, Hash, Ledger, PublicKey, Value};
use trellis_quorum::{NodeId, NodeSet};

use super::Availability;
use super::limits::{
    FETCH_BACKOFF_MS, FETCH_DELAY_MS, MAX_FETCH_BACKOFF_MS, MAX_HEDGED_BATCHES, MAX_NEARBY_BATCHES,
    NEARBY_FETCH_DELAY_MS, NEIGHBOURS_ASKED,
};
use crate::bodies::Want;
use crate::chain::LAST_WINDOWS;
use crate::context::{Context, View};
use crate::message::MAX_WANTED_BATCHES;
use crate::{HistoryRequest, Message, Now};

/// Our requests for what one value lacks.
pub(super) struct Fetch {
    /// When to ask our nearest peers, if we have yet to.
    nearby_ms: Option<u64>,
    next_ms: u64,
    attempts: u64,
    /// How many batches were missing when we last looked.
    lacking: usize,
}

impl Fetch {
    /// Returns whether a request is due now, and if so counts it.
    fn take_attempt(&mut self, now: Now, lacking: usize) -> bool {
        if lacking < std::mem::replace(&mut self.lacking, lacking) && self.attempts > 0 {
            // Answers are coming in, and asking again would only have them sent twice.
            self.next_ms = self.next_ms.max(now.steady_ms + FETCH_BACKOFF_MS);
        }
        let is_due = self.next_ms <= now.steady_ms;
        if is_due {
            self.attempts += 1;
            self.next_ms =
                now.steady_ms + (self.attempts * FETCH_BACKOFF_MS).min(MAX_FETCH_BACKOFF_MS);
        }
        is_due
    }
}

/// Proposals and batches are sent to everyone. So one that was lost on its way to us is most likely held next door, a few
/// milliseconds away, long before any vote says who has it. These are two validators there that are unlikely to have
/// lost it with us.
fn neighbours(view: &View) -> NodeSet {
    let fit = view.present() & view.recently_heard();
    let mut nearest: Vec<NodeId> = (fit - view.membership.colleagues).iter().collect();
    nearest.sort_by_cached_key(|node| view.peers.one_way_ms(&view.key_of(*node)));
    let is_ours = |region: &NodeSet| nearest.first().is_some_and(|node| region.contains(*node));
    if let Some(region) = view.peers.by_region().into_values().find(is_ours)
        && let region = Vec::from_iter((region & fit).iter())
        && region.len() >= NEIGHBOURS_ASKED
    {
        // A region is dealt out to its groups in turn, so the nodes on either side of us have another forwarder.
        let next = region.partition_point(|node| Some(*node) < view.membership.me);
        let around = region.iter().cycle().skip(next + region.len() - 1);
        return around.take(NEIGHBOURS_ASKED).copied().collect();
    }
    let mut firms = BTreeSet::new();
    nearest.retain(|node| firms.insert(view.roster().firm_index(*node)));
    nearest.into_iter().take(NEIGHBOURS_ASKED).collect()
}

/// Where little is `lacking`, asking two peers makes up for a silent one cheaply.
fn ask_holders(cx: &mut Context, holders: &[PublicKey], requests: Vec<Message>, lacking: usize) {
    let copies = if lacking <= MAX_HEDGED_BATCHES { 2 } else { 1 };
    for request in requests {
        let mut unasked = holders.to_vec();
        for _ in 0..copies {
            if let Some(holder) = cx.rng.pick(&unasked) {
                unasked.retain(|other| *other != holder);
                cx.send(holder, request.clone());
            }
        }
    }
}

impl Availability {
    pub(super) fn is_fetching(&self, value: &Value) -> bool {
        self.slots
            .get(&value.sequence)
            .is_some_and(|open| open.fetches.contains_key(&value.hash()))
    }

    /// Whether a ledger from a peer's history has a sound body that we are asking for.
    pub fn is_fetching_body_of(&self, ledger: &Ledger) -> bool {
        self.is_fetching(&ledger.proposal.value) && ledger.check_body().is_ok()
    }

    /// Whether a wanted proposal lists this batch and we lack it. Such a batch gets past every budget of the pool.
    pub(super) fn is_missing(&self, batch: &Batch) -> bool {
        self.slots
            .values()
            .any(|open| open.missing.contains(&batch.hash()))
            || self.outlines.is_missing(batch)
    }

    /// Because missing batches get past every budget, each turn lists them afresh.
    pub fn forget_missing(&mut self, view: &View) {
        self.slots
            .values_mut()
            .for_each(|open| open.missing.clear());
        self.outlines.forget_missing(view.tip() + 1);
    }

    /// Asks for the `missing` batches of a value, or if there are none, for its proposal.
    pub(super) fn fetch(
        &mut self,
        cx: &mut Context,
        want: &Want,
        missing: Vec<Hash>,
        in_lockstep: bool,
    ) {
        let Want {
            slot,
            value,
            is_past,
            ..
        } = *want;
        let delay_ms = if is_past && !in_lockstep {
            0
        } else {
            FETCH_DELAY_MS
        };
        let first = Fetch {
            nearby_ms: (!is_past && cx.window() > 1)
                .then_some(cx.now.steady_ms + NEARBY_FETCH_DELAY_MS),
            next_ms: cx.now.steady_ms + delay_ms,
            attempts: 0,
            lacking: missing.len(),
        };
        let Some(open) = self.slots.get_mut(&slot) else {
            return;
        };
        let fetch = open.fetches.entry(value).or_insert(first);
        let (is_due, attempt) = (fetch.take_attempt(cx.now, missing.len()), fetch.attempts);
        cx.wake_at(fetch.next_ms);
        let is_nearby_due = missing.len() <= MAX_NEARBY_BATCHES
            && fetch.nearby_ms.take_if(|at_ms| cx.is_due(*at_ms)).is_some();
        open.missing.extend(&missing);
        if is_due {
            open.hard_to_get.extend(&missing);
        }
        if !is_nearby_due && !is_due {
            return;
        }
        let chunks = missing.chunks(MAX_WANTED_BATCHES);
        let mut requests = Vec::from_iter(chunks.map(|it| Message::WantBatches(it.to_vec())));
        if missing.is_empty() {
            let outlined = self.outlines.lacking(slot, &value, is_due);
            requests.extend(outlined.map(Message::WantOutlined));
            requests.push(Message::WantProposal(value));
        }
        if is_nearby_due {
            let asked = neighbours(cx);
            cx.send_to(asked, requests[0].clone());
        }
        if is_due {
            self.ask_history(cx, slot, attempt);
            let holders = self.holders(cx, want, attempt);
            ask_holders(cx, &holders, requests, missing.len());
        }
    }

    /// Asks a peer that no longer has the slot's ledger in memory. From the third attempt any peer that has applied it
    /// will do, since one that has restarted has it only in its history too.
    fn ask_history(&self, cx: &mut Context, sequence: u64, attempt: u64) {
        let ahead_by = if attempt < 3 {
            cx.windows(LAST_WINDOWS)
        } else {
            0
        };
        let ahead: Vec<PublicKey> = cx.peers.keys_at_least(sequence + ahead_by).collect();
        if let Some(peer) = cx.rng.pick(&ahead) {
            let request = HistoryRequest::Ledgers {
                from: sequence,
                count: 1,
            };
            cx.send(peer, Message::HistoryRequest(request));
        }
    }

    /// Peers that should hold the body: those who voted for it, or have applied it. In case they all withhold it or
    /// are out of reach, every third attempt goes to anyone that we hear.
    fn holders(&self, view: &View, want: &Want, attempt: u64) -> Vec<PublicKey> {
        let (roster, sequence, value) = (view.roster(), want.slot, &want.value);
        let mut holders: Vec<PublicKey> = (want.holders & view.peers.linked())
            .iter()
            .map(|node| view.key_of(node))
            .chain(view.peers.keys_at_least(sequence))
            .collect();
        // While few have voted, they may all be liars but the proposer.
        let proposer = self.slots[&sequence]
            .bodies
            .get(value)
            .map(|body| body.proposal.value.proposer)
            .or_else(|| self.outlines.proposer_of(value));
        let known = holders
            .iter()
            .filter_map(|holder| roster.id(holder))
            .collect();
        if let Some(proposer) = proposer.filter(|it| attempt == 1 && holders.contains(it))
            && !view.membership.is_blocking(&known)
        {
            holders = vec![proposer];
        }
        // A voter that we hear only through a relay cannot hear us either, though its link may look up.
        let heard = view.recently_heard();
        holders.retain(|holder| roster.id(holder).is_none_or(|node| heard.contains(node)));
        if holders.is_empty() || attempt.is_multiple_of(3) {
            holders = heard.iter().map(|node| view.key_of(node)).collect();
        }
        if holders.is_empty() {
            view.peers.keys_at_least(0).collect()
        } else {
            holders
        }
    }
}
