//! Repair by exchange, which the literature calls *anti-entropy*: the asker's side.
//!
//! Nothing is sent twice in a slot that goes well. A node whose slot is one step late sends a [`Summary`] of what it holds to
//! two partners, who [answer](super::answering) with what it lacks. The summary also names the validators that it does not
//! hear, and a partner that brings news of one is asked again for as long as it does.

use std::collections::BTreeMap;

use trellis_ledger::{Hash, PublicKey};
use trellis_quorum::NodeSet;

use super::Consensus;
use super::limits::{
    EXCHANGES_BEFORE_PROBING_ALL, LONG_QUIET_MS, MIN_EXCHANGE_GAP_MS, SEEKING_GAP_MS,
};
use super::open_slot::OpenSlot;
use super::partners::Partners;
use super::silence::Silence;
use crate::basics::backoff::Backoff;
use crate::common::seal_book::SealBook;
use crate::context::{Context, OVERDUE_MS, View};
use crate::wire::summary::{Mark, SlotSummary, Summary};

pub(super) struct Exchange {
    silence: Silence,
    partners: Partners,
    /// The partners of the last exchange, and when that was.
    asked: Vec<PublicKey>,
    last_ms: u64,
    /// When the last one for a late slot was. Peers can set off the others, which therefore must not put the next of these off.
    last_late_ms: u64,
    /// The slot after the tip, and since when it has been that.
    first: (u64, u64),
    /// How many exchanges that slot has had since a partner last brought news.
    fruitless: u32,
    /// Until then messages are taken to get lost, since an exchange for a late slot has brought news.
    losing_until_ms: u64,
    /// When to ask new partners though no slot is late.
    seek_ms: Option<u64>,
    /// If that is for the sake of payments that do not get into ledgers, the batches that we know to be late.
    late_batches: Option<Vec<Hash>>,
    /// Whether we have answered a summary with our own since the last exchange.
    has_replied: bool,
    /// Whether each of our slices had an unheard member at the last exchange.
    hears_no_slice: bool,
    /// When the newest statement of each validator last reached us through another node.
    relayed_ms: BTreeMap<PublicKey, u64>,
}

impl Exchange {
    pub fn new(view: &View) -> Exchange {
        Exchange {
            silence: Silence::new(view),
            partners: Partners::default(),
            asked: Vec::new(),
            last_ms: view.now.steady_ms,
            last_late_ms: 0,
            first: (0, 0),
            fruitless: 0,
            losing_until_ms: 0,
            seek_ms: None,
            late_batches: None,
            has_replied: false,
            hears_no_slice: false,
            relayed_ms: BTreeMap::new(),
        }
    }

    /// `by` has brought us something of `author` that we lacked.
    pub fn on_news(&mut self, view: &View, by: PublicKey, author: PublicKey) {
        if std::mem::take(&mut self.fruitless) > 0 {
            self.losing_until_ms = view.now.steady_ms + OVERDUE_MS;
        }
        self.partners.on_news(view, by, author);
    }

    pub fn on_newest_relayed(&mut self, view: &View, author: PublicKey) {
        self.relayed_ms.insert(author, view.now.steady_ms);
    }

    /// Whether we have lately heard `node` through another.
    pub fn is_relayed(&self, view: &View, node: &PublicKey) -> bool {
        let relayed_ms = self.relayed_ms.get(node);
        relayed_ms.is_some_and(|at_ms| view.now.steady_ms < at_ms + 2 * OVERDUE_MS)
    }

    /// How many links the votes that we need must cross. No ping measures that way, and slots would show it only after many rounds.
    pub fn hops(&self) -> u64 {
        1 + u64::from(self.hears_no_slice && self.partners.has_routes())
    }

    fn seek_at(&mut self, at_ms: u64) {
        let at_ms = at_ms.max(self.last_ms + SEEKING_GAP_MS);
        self.seek_ms = Some(self.seek_ms.map_or(at_ms, |it| it.min(at_ms)));
    }
}

/// The validators whose statements can take our slots further.
fn needed(view: &View) -> NodeSet {
    let membership = view.membership;
    (membership.federation.voters() | membership.closure) - membership.only_me()
}

impl Consensus {
    /// For a slot that still needs something from the network.
    pub fn exchange_if_due(&mut self, cx: &mut Context, seals: &SealBook, in_lockstep: bool) {
        let now_ms = cx.now.steady_ms;
        if self.exchange.first.0 != self.first().sequence {
            (self.exchange.first, self.exchange.fruitless) = ((self.first().sequence, now_ms), 0);
        }
        if self.must_ask_at_once(cx, in_lockstep) {
            return self.rejoin(cx, seals);
        }
        let (lossless_ms, exchange) = (self.congestion.lossless_step_ms(cx), &self.exchange);
        // Slots that wait for exchanges are slow for that reason, which must not put the next exchange off.
        let step_ms = match self.behind.has_missed(self.first().sequence)
            || now_ms < exchange.losing_until_ms
        {
            true => lossless_ms,
            false => self.congestion.step_ms(cx),
        };
        let backoff = Backoff {
            first: (lossless_ms / 2).max(MIN_EXCHANGE_GAP_MS),
            factor: 2,
            most: OVERDUE_MS.max(lossless_ms),
        };
        // While ledgers keep closing, what is late is in a queue, and copies would only lengthen that.
        let late_ms = (self.late_ms(self.first(), step_ms)).max(exchange.first.1 + step_ms / 2);
        let is_late =
            cx.is_due(late_ms.max(exchange.last_late_ms + backoff.wait(exchange.fruitless)));
        let is_seeking = exchange.seek_ms.is_some_and(|at_ms| cx.is_due(at_ms));
        if is_late {
            self.slots[0].exchanges += 1;
            let suspects = match self.exchange.fruitless >= EXCHANGES_BEFORE_PROBING_ALL {
                true => cx.peers.linked(),
                false => needed(cx),
            };
            if let Some(due_ms) = self.exchange.silence.probe(cx, suspects, lossless_ms) {
                self.exchange.seek_ms = (due_ms > now_ms).then_some(due_ms);
            }
            self.exchange.fruitless += 1;
            self.exchange.last_late_ms = now_ms;
            self.ask_authors_again(cx);
        }
        if is_late || is_seeking || cx.is_due(self.exchange.last_ms + OVERDUE_MS) {
            let is_slot_late = |open: &OpenSlot| is_late && self.late_ms(open, step_ms) <= now_ms;
            let late = Vec::from_iter(self.slots.iter().map(is_slot_late));
            self.exchange(cx, seals, &late, needed(cx), is_late || is_seeking);
        }
    }

    /// A slot is late one step after it would usually have been decided. A faulty leader explains one step more.
    fn late_ms(&self, open: &OpenSlot, step_ms: u64) -> u64 {
        let usual_ms = self.congestion.latency_ms().min(2 * step_ms);
        open.schedule.due_ms + usual_ms + step_ms * u64::from(open.scp.round().min(2))
    }

    /// A batch is late if no slot has listed it by the time that the next one would be.
    pub fn batch_patience_ms(&self, view: &View) -> u64 {
        self.interval_ms() + self.congestion.latency_ms() + self.congestion.step_ms(view)
    }

    /// What was said in our open slots went by while we were not listening. Only its authors still have all of that, so each
    /// is asked for its own part, and partners only for that of the unheard.
    pub fn rejoin(&mut self, cx: &mut Context, seals: &SealBook) {
        self.ask_authors(cx);
        self.exchange.last_late_ms = cx.now.steady_ms;
        self.exchange.silence.probe(cx, needed(cx), OVERDUE_MS);
        let late = vec![true; self.slots.len()];
        self.exchange(cx, seals, &late, NodeSet::EMPTY, true);
    }

    /// Sends a summary to the partners that we keep, and to two more if we lack anything. In the slots that are `late` those are
    /// asked for the words of `authors`. Unless it `is_urgent`, they are not asked for what a kept partner brings.
    fn exchange(
        &mut self,
        cx: &mut Context,
        seals: &SealBook,
        late: &[bool],
        authors: NodeSet,
        is_urgent: bool,
    ) {
        let (now_ms, spares_link) = (cx.now.steady_ms, self.spares_link());
        let it = &mut self.exchange;
        (it.silence).probe(cx, cx.roster().validators(), LONG_QUIET_MS);
        it.relayed_ms.retain(|key, _| cx.roster().id(key).is_some());
        let (unheard, authors) = match spares_link {
            true => (NodeSet::EMPTY, NodeSet::EMPTY),
            false => (it.silence.unheard(cx, needed(cx)), authors),
        };
        it.hears_no_slice = !unheard.is_empty() && cx.membership.is_blocking(&unheard);
        let mut partners = it.partners.keep(cx, unheard);
        let brought = partners.values().filter(|_| !is_urgent);
        let sought = brought.fold(unheard, |sought, it| sought - *it);
        let mut chosen = NodeSet::EMPTY;
        if late[0] || !sought.is_empty() {
            let able = cx.peers.linked();
            let answering = able - it.silence.owing(cx, u64::MAX);
            let candidates = if answering.is_empty() {
                able
            } else {
                answering
            };
            chosen = it.partners.rotate(cx, candidates, needed(cx));
        }
        for partner in chosen.iter() {
            let carried = partners.entry(partner).or_default();
            *carried = (*carried | sought).without(partner);
        }
        let was_due = it.seek_ms.take_if(|at_ms| *at_ms <= now_ms);
        let late_batches = was_due.and_then(|_| it.late_batches.take());
        (it.last_ms, it.has_replied) = (now_ms, false);
        it.asked = partners.keys().map(|node| cx.key_of(*node)).collect();
        it.partners.on_asked(partners.clone());
        for (partner, unheard) in partners {
            let mut summary = match chosen.contains(partner) && late[0] {
                true => self.summary(cx, seals, unheard, authors - unheard, late),
                false => self.summary(cx, seals, unheard, NodeSet::EMPTY, late),
            };
            summary.is_late |= late_batches.is_some();
            summary.batches = late_batches.clone().unwrap_or_default();
            cx.counters.summaries_sent += 1;
            cx.send(cx.key_of(partner), summary.into());
        }
        cx.wake_at(now_ms + MIN_EXCHANGE_GAP_MS);
    }

    fn summary(
        &self,
        view: &View,
        seals: &SealBook,
        unheard: NodeSet,
        heard: NodeSet,
        late: &[bool],
    ) -> Summary {
        let keys = |nodes: NodeSet| Vec::from_iter(nodes.iter().map(|it| view.key_of(it)));
        let (unheard, heard) = (keys(unheard), keys(heard));
        let authors = [&unheard[..], &heard].concat();
        let of_slot = |(open, is_late): (&OpenSlot, &bool)| {
            let empty = SlotSummary::new(*is_late, open.scp.progress());
            self.with_what_we_hold(empty, seals, open.sequence, &authors)
        };
        let slots = self.slots.iter().zip(late).map(of_slot).collect();
        Summary::new(self.first().sequence, &unheard, &heard, slots)
    }

    pub(super) fn with_what_we_hold(
        &self,
        mut ours: SlotSummary,
        seals: &SealBook,
        slot: u64,
        authors: &[PublicKey],
    ) -> SlotSummary {
        for (place, author) in authors.iter().enumerate() {
            for said in self.heard.statements_of(author, slot) {
                ours.hold(place, Mark::from(&said.statement));
            }
            if seals.held(slot, author).is_some() {
                ours.hold(place, Mark::Seal);
            }
        }
        ours
    }

    /// The other half of an exchange: `asker` is late, and if we are too, it gets our summary. However many ask, only one
    /// does between two of our own exchanges.
    pub fn reply_in_kind(&mut self, cx: &mut Context, seals: &SealBook, asker: PublicKey) {
        let (step_ms, it) = (self.congestion.step_ms(cx), &self.exchange);
        let has_waited = it.fruitless > 0 && cx.now.steady_ms >= it.last_ms + step_ms;
        if !has_waited || it.has_replied || it.asked.contains(&asker) || self.spares_link() {
            return;
        }
        let is_late = |open: &OpenSlot| self.late_ms(open, step_ms) <= cx.now.steady_ms;
        let late = Vec::from_iter(self.slots.iter().map(is_late));
        let summary = self.summary(cx, seals, NodeSet::EMPTY, needed(cx), &late);
        self.exchange.has_replied = true;
        cx.counters.summaries_sent += 1;
        cx.send(asker, summary.into());
    }

    /// Payments do not get into ledgers, perhaps because leaders lack their `batches`. No late slot would show that.
    pub fn seek_partners(&mut self, cx: &mut Context, batches: Vec<Hash>) {
        let (step_ms, it) = (self.congestion.step_ms(cx), &mut self.exchange);
        if it.late_batches.replace(batches).is_none() || it.seek_ms.is_none() {
            let due_ms = it.silence.probe(cx, needed(cx), step_ms);
            it.seek_at(due_ms.unwrap_or(0));
        }
    }

    /// `carrier` says that `to` does not hear us. If we do not hear `to` either, it is the partner to ask.
    pub fn on_carrying(
        &mut self,
        cx: &mut Context,
        carrier: PublicKey,
        to: PublicKey,
        is_late: bool,
    ) {
        if cx.add_carrier(carrier, to) && !self.sends_everything_to(cx, &carrier) {
            self.repeat_to(cx, carrier, self.open_slots());
        }
        let (step_ms, it) = (self.congestion.step_ms(cx), &mut self.exchange);
        let since_ms = cx.now.steady_ms.saturating_sub(step_ms);
        if let Some((partner, node)) = cx.roster().id(&carrier).zip(cx.roster().validator(&to))
            && (it.partners.route_to(&to)).is_none_or(|by| is_late && by != carrier)
            && to != cx.key
            && !cx.peers.was_heard_since(&to, since_ms)
        {
            let unprobed = NodeSet::EMPTY.with(node) - it.silence.owing(cx, u64::MAX);
            let due_ms = it.silence.probe(cx, unprobed, step_ms);
            it.partners.on_offer(partner);
            if it.seek_ms.is_none() {
                it.seek_at(due_ms.unwrap_or(0));
            }
        }
    }

    /// Call it for each message. What an unheard peer said meanwhile may have reached nobody.
    pub fn on_heard(&mut self, cx: &mut Context, peer: PublicKey) {
        if self.exchange.silence.on_heard(cx, &peer)
            && self.exchange.fruitless >= EXCHANGES_BEFORE_PROBING_ALL
        {
            cx.send(peer, Summary::bare(self.first().sequence).into());
        }
    }

    /// A link that comes up brings all that still matters by itself.
    pub fn on_link_down(&mut self, view: &View, peer: &PublicKey) {
        self.exchange.silence.on_heard(view, peer);
        self.forget_pledges_of(peer);
    }

    /// The validators that we have lately heard through other nodes.
    pub fn heard_through_relays(&self, view: &View) -> NodeSet {
        let relayed = self.exchange.relayed_ms.keys();
        let recent = relayed.filter(|node| self.exchange.is_relayed(view, node));
        recent.filter_map(|node| view.roster().id(node)).collect()
    }
}
