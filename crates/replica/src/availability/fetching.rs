//! Asking peers for the proposals and batches that open slots lack.
//!
//! A lost batch holds up every ledger after it, so we ask soon. But when links or processors are full everything looks
//! lost, and asking for it all again would fill them further. So each wait for an answer is a measured round trip that
//! doubles with every request, and requests that bring nothing new come out of a [budget](super::budget).

use std::collections::BTreeSet;

use trellis_ledger::{Batch, Hash, PublicKey, Value};

use super::Availability;
use super::limits::{ATTEMPTS_BEFORE_HISTORY, GRACE_MS, MAX_FETCH_WAIT_MS};
use super::neighbours::neighbours;
use super::storing::Payer;
use crate::basics::backoff::Backoff;
use crate::basics::rng::{first_u64, mix};
use crate::chain::LAST_WINDOWS;
use crate::common::bodies::Want;
use crate::context::peers::NEAR_MS;
use crate::context::{Context, View};
use crate::wire::message::MAX_WANTED_BATCHES;
use crate::{Effect, HistoryRequest, Message};

/// Our requests for what one value lacks.
pub(super) struct Fetch {
    began_ms: u64,
    has_asked_neighbours: bool,
    has_asked_history: bool,
    /// How often we have asked holders, and whom, since we last ran out of them.
    attempts: u32,
    asked: BTreeSet<PublicKey>,
    /// How long the last of them get to answer, and until when.
    wait_ms: u64,
    next_ms: u64,
    /// How many batches were missing when we last looked.
    lacking: usize,
}

impl Fetch {
    /// Neighbours make up for a forwarder. Without forwarders, what we lack was most likely kept from them too.
    fn new(view: &View, is_on_its_way: bool) -> Fetch {
        let now_ms = view.now.steady_ms;
        let first_wait_ms = match (is_on_its_way, view.spreads()) {
            (false, _) => 0,
            (true, false) => GRACE_MS,
            (true, true) => 2 * GRACE_MS,
        };
        Fetch {
            began_ms: now_ms,
            has_asked_neighbours: !view.spreads(),
            has_asked_history: false,
            attempts: 0,
            asked: BTreeSet::new(),
            wait_ms: 0,
            next_ms: now_ms + first_wait_ms,
            lacking: 0,
        }
    }

    /// Whether it is time to ask holders.
    fn is_due(&mut self, cx: &mut Context, lacking: usize, queue_ms: u64) -> bool {
        if lacking < std::mem::replace(&mut self.lacking, lacking) {
            // Answers are coming in, and asking again would only have them sent twice.
            self.next_ms = self.next_ms.max(cx.now.steady_ms + self.wait_ms);
        }
        cx.is_due(self.next_ms + queue_ms)
    }

    /// Chooses whom to ask now: the first of `holders` who have not failed us yet. Once all have, they may be withholding
    /// it or out of reach, so anyone is tried before we go through them again.
    fn attempt(
        &mut self,
        cx: &mut Context,
        holders: Vec<PublicKey>,
        copies: usize,
    ) -> Vec<PublicKey> {
        let mut chosen = Vec::new();
        if holders.iter().all(|it| self.asked.contains(it)) {
            self.asked.clear();
            let mut anyone = Vec::from_iter(cx.recently_heard().iter().map(|it| cx.key_of(it)));
            if anyone.is_empty() {
                anyone.extend(cx.peers.keys_at_least(0));
            }
            chosen.extend(cx.rng.pick(&anyone));
            self.asked.extend(&chosen);
        }
        chosen.extend(
            holders
                .into_iter()
                .filter(|it| self.asked.insert(*it))
                .take(copies),
        );
        let one_way_ms = chosen.iter().map(|it| cx.peers.one_way_ms(it)).max();
        let backoff = Backoff {
            first: 2 * one_way_ms.unwrap_or(0) + GRACE_MS,
            factor: 2,
            most: MAX_FETCH_WAIT_MS,
        };
        self.wait_ms = backoff.wait(self.attempts);
        (self.attempts, self.next_ms) = (self.attempts + 1, cx.now.steady_ms + self.wait_ms);
        cx.wake_at(self.next_ms);
        chosen
    }
}

/// Asks a peer that no longer has the slot's ledger in memory. From the third attempt any peer that has applied it
/// will do, since one that has restarted has it only in its history too.
fn ask_history(cx: &mut Context, from: u64, count: u32, attempts: u32) {
    let ahead_by = if attempts < ATTEMPTS_BEFORE_HISTORY {
        cx.windows(LAST_WINDOWS)
    } else {
        0
    };
    let ahead: Vec<PublicKey> = cx.peers.keys_at_least(from + ahead_by).collect();
    if let Some(peer) = cx.rng.pick(&ahead) {
        cx.send(
            peer,
            Message::HistoryRequest(HistoryRequest::Ledgers { from, count }),
        );
    }
}

/// Peers that should hold a body, since they voted for it or have applied it, in the order in which to ask them.
fn holders(cx: &mut Context, want: &Want, proposer: Option<PublicKey>) -> Vec<PublicKey> {
    let (view, draw) = (**cx, cx.rng.next_u64());
    let roster = view.roster();
    // A voter that we hear only through a relay cannot hear us either, though its link may look up.
    let known = (want.holders | view.peers.at_least(want.slot)) & view.recently_heard();
    let of_later_maps = view
        .peers
        .keys_at_least(want.slot)
        .filter(|it| roster.id(it).is_none());
    let mut holders = Vec::from_iter(known.iter().map(|it| view.key_of(it)).chain(of_later_maps));
    // While few have voted, they may all be liars but the proposer.
    let first = proposer.filter(|_| !view.membership.is_blocking(&known));
    holders.sort_by_cached_key(|peer| {
        // The nearer the better, but by lot among those about as near, or a liar could always be asked first.
        let distance_ms = view.peers.one_way_ms(peer) + NEAR_MS;
        let drawn_ms = distance_ms + mix(draw ^ first_u64(&Hash(peer.0))) % distance_ms;
        (Some(*peer) != first, drawn_ms)
    });
    holders
}

impl Availability {
    pub(super) fn is_fetching(&self, value: &Value) -> bool {
        self.slots
            .get(&value.sequence)
            .is_some_and(|open| open.fetches.contains_key(&value.hash()))
    }

    /// Whether some slot has been without a body for longer than a forwarder takes.
    pub(super) fn has_asked_holders(&self) -> bool {
        let mut lacking = self.slots.values().filter(|it| it.is_lacking());
        lacking.any(|open| open.fetches.values().any(|it| it.attempts > 0))
    }

    /// Whether a wanted proposal lists this batch and we lack it. Such a batch gets past every budget of the pool.
    pub(super) fn is_missing(&self, batch: &Batch) -> bool {
        self.payer_of_missing(batch).is_some()
    }

    pub(super) fn payer_of_missing(&self, batch: &Batch) -> Option<Payer> {
        let mut open = self.slots.values();
        let listed = open.find_map(|open| open.missing.get(&batch.hash()).copied());
        listed.or_else(|| self.outlines.leader_missing(batch).map(Payer::AuthorOr))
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
        let proposer = self.proposer_of(want);
        let Some(open) = self.slots.get_mut(&slot) else {
            return;
        };
        // What a body lacks is usually on its way already.
        let fetch =
            (open.fetches.entry(value)).or_insert_with(|| Fetch::new(cx, !is_past || in_lockstep));
        let queue_ms = self.transit.extra_wait_ms(cx) * u64::from(!is_past);
        let outlined = self
            .outlines
            .lacking(slot, &value)
            .filter(|_| missing.is_empty());
        let payer = proposer.map_or(Payer::Author, |leader| Payer::of(cx, want, leader));
        open.missing.extend(missing.iter().map(|it| (*it, payer)));

        // A proposal counts as one batch.
        let size = (outlined.as_ref()).map_or(missing.len().max(1), |ids| ids.count());
        let (copies, is_oldest) = (self.budget.copies(size), slot == cx.tip() + 1);
        // A proposal is many times the size of its outline. When links are full everyone lacks batches, and would ask the
        // leader for it at once. So with an outline in hand we first wait, unless enough others hold it to share that work.
        let needs_proposal = missing.is_empty()
            && (self.outlines.proposer_of(&value).is_none()
                || outlined.is_none() && (is_past || cx.membership.is_blocking(&want.holders))
                || cx.is_due(fetch.began_ms + MAX_FETCH_WAIT_MS + queue_ms));
        if missing.is_empty() && outlined.is_none() && !needs_proposal {
            return;
        }
        let requests = || {
            let chunks = missing.chunks(MAX_WANTED_BATCHES);
            let batches = chunks.map(|it| Message::WantBatches(it.to_vec()));
            let proposal = needs_proposal.then_some(Message::WantProposal(value));
            Vec::from_iter(
                batches
                    .chain(outlined.map(Message::WantOutlined))
                    .chain(proposal),
            )
        };
        // No ledger can close before the oldest slot's, so that one never waits for the budget.
        let is_attempt = fetch.is_due(cx, size, queue_ms) && (copies > 0 || is_oldest);
        if is_attempt {
            let holders = holders(cx, want, proposer);
            let to = fetch.attempt(cx, holders, copies.max(1));
            self.budget.spend(to.len() * size);
            for message in requests() {
                cx.emit(Effect::Send {
                    to: to.clone(),
                    message,
                });
            }
        } else if !is_past
            && !fetch.has_asked_neighbours
            && cx.is_due(fetch.began_ms + GRACE_MS + queue_ms)
        {
            fetch.has_asked_neighbours = true;
            if copies > 1 {
                self.budget.spend(copies * size);
                cx.send_to(neighbours(cx, cx.fit()), requests().swap_remove(0));
            }
        }
        // A slot may have run up a long wait before it became the oldest, or before anyone had closed it.
        let attempts = fetch.attempts;
        let is_first_chance = is_oldest
            && !fetch.has_asked_history
            && attempts >= ATTEMPTS_BEFORE_HISTORY
            && cx.peers.keys_at_least(slot).next().is_some();
        if !(is_attempt || is_first_chance) {
            return;
        }
        // Far behind, catching up may ask for the same ledgers, and can tell our answers from its own only if they hold one.
        let is_near = !cx.is_behind_by(LAST_WINDOWS);
        if is_attempt && (is_oldest || is_past && is_near)
            || is_first_chance && is_near && self.transit.extra_wait_ms(cx) == 0
        {
            fetch.has_asked_history |= is_first_chance;
            // The slots that wait behind the oldest come in the same reply. At one ledger a round trip, a node that
            // gets no batches would never keep up.
            let behind = self
                .slots
                .values()
                .skip(1)
                .take_while(|it| is_oldest && is_near && it.is_lacking());
            ask_history(cx, slot, 1 + behind.count() as u32, attempts);
        }
    }
}
