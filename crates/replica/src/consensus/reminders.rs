//! What happens when a slot is overdue: reminding everyone to repeat themselves, and going around broken links.
//!
//! Nothing is resent or relayed in a slot that goes well. A node that is waiting pulls what it lacks, and asks a peer
//! to carry statements, seals, proposals and batches both ways between it and those whom it cannot hear.

use std::collections::BTreeMap;
use std::ops::Range;

use trellis_ledger::PublicKey;
use trellis_quorum::{MAX_NODES, NodeId, NodeSet};
use trellis_scp::Progress;

use super::Consensus;
use super::limits::{HEARD_WINDOWS, LOCKSTEP_REMINDER_MS, RELAYS_ASKED, REMINDERS_WITHOUT_RELAYS};
use crate::chain::LAST_WINDOWS;
use crate::context::{Cause, Context, Cost, OVERDUE_MS, SUBSCRIPTION_MS, View};
use crate::{Halt, Message};

/// Only the slot after the tip is ever overdue. A reminder about it is answered for a whole window of slots.
#[derive(Default)]
pub(super) struct Reminders {
    /// Until then our links are still coming up, and a missing one is no reason to have its peer relayed.
    starting_until_ms: u64,
    last_ms: u64,
    /// The last slot that the answers to that reminder were about.
    covered_up_to: u64,
    /// What was said in the slots up to this one went by while we were too far behind to keep it.
    missed_up_to: u64,
    /// Since when we have been far behind, and when we last told our peers so.
    far_behind_since_ms: Option<u64>,
    declined_ms: Option<u64>,
    /// Whether history needs our link, which the answer to one request for relays could hold up for seconds.
    shuns_relays: bool,
    /// The furthest slot of any statement that was relayed to us, true or not.
    highest_relayed_slot: u64,
    /// When a new statement of each validator last reached us through a relay.
    relayed_ms: BTreeMap<PublicKey, u64>,
}

impl Reminders {
    pub fn new(view: &View) -> Reminders {
        Reminders {
            starting_until_ms: view.now.steady_ms + OVERDUE_MS,
            ..Reminders::default()
        }
    }

    /// Whether nothing more of `slot` will come unless we ask for it.
    pub fn has_missed(&self, slot: u64) -> bool {
        slot <= self.missed_up_to
    }

    /// Whether we have lately heard `node` through a relay.
    pub fn is_relayed(&self, view: &View, node: &PublicKey) -> bool {
        let relayed_ms = self.relayed_ms.get(node);
        relayed_ms.is_some_and(|at_ms| view.now.steady_ms < at_ms + 2 * OVERDUE_MS)
    }

    pub fn note_relayed_news(&mut self, node: PublicKey, now_ms: u64) {
        self.relayed_ms.insert(node, now_ms);
    }

    pub fn note_relayed(&mut self, slot: u64) {
        self.highest_relayed_slot = self.highest_relayed_slot.max(slot);
    }
}

/// Whether we can close any slot without a relay. We cannot vote under a leader that we do not hear, so its slots take the
/// votes of a quorum without us.
fn has_enough_links(view: &View) -> bool {
    let (federation, linked) = (&view.membership.federation, view.peers.linked());
    view.membership.me.is_some_and(|me| {
        view.roster().fbas().satisfies(me, &linked.with(me))
            && (federation.voters().is_subset(&linked.with(me))
                || federation.holds_a_quorum(&linked))
    })
}

impl Consensus {
    /// A node that stays far behind has no use for live votes and batches, which on a thin link would leave too little
    /// room for history. So it tells those who are ahead, and does so again before they forget. Nodes in lockstep
    /// still agree on each slot, and may relay for each other, so they decline nothing. A node that trails
    /// declines however near it is. Each second of live messages can hold a thin link up for several, so a node that
    /// `needs_link` for history does not wait to see whether it stays behind.
    pub fn decline_live_messages(
        &mut self,
        cx: &mut Context,
        in_lockstep: bool,
        is_trailing: bool,
        needs_link: bool,
    ) {
        let (reminders, now_ms) = (&mut self.reminders, cx.now.steady_ms);
        reminders.shuns_relays = needs_link && !in_lockstep;
        if in_lockstep || !is_trailing && !needs_link && !cx.is_behind_by(LAST_WINDOWS) {
            reminders.far_behind_since_ms = None;
            return;
        }
        let since_ms = *reminders.far_behind_since_ms.get_or_insert(now_ms);
        let due_ms = match reminders.declined_ms {
            Some(at_ms) if since_ms < at_ms + OVERDUE_MS => at_ms + OVERDUE_MS / 2,
            _ if is_trailing || needs_link => since_ms,
            _ => since_ms + OVERDUE_MS,
        };
        if cx.is_due(due_ms) {
            reminders.declined_ms = Some(now_ms);
            // A peer whose messages queue on our link seems no further than we are.
            let ahead = match is_trailing || needs_link {
                true => cx.peers.linked(),
                false => cx.peers.at_least(cx.tip() + cx.windows(LAST_WINDOWS)),
            };
            cx.send_to(ahead, Message::FarBehind);
        }
    }

    /// For a slot that still needs something from the network.
    pub fn remind_if_overdue(&mut self, cx: &mut Context, in_lockstep: bool) {
        if cx.membership.me.is_none() {
            return;
        }
        // Nodes that need each other, and fell behind together, find no seals that prove history to any of them. They
        // have to agree on each slot in turn, faster than the others go on. Lockstep keeps slots from ever being
        // overdue, so this is also what gets such a node its relays.
        if self.is_left_behind(cx) || in_lockstep {
            self.reminders.missed_up_to = cx.tip() + cx.windows(HEARD_WINDOWS);
        }
        let (open, reminders) = (self.first(), &self.reminders);
        let first_ms = open.opened_ms + if in_lockstep { LOCKSTEP_REMINDER_MS } else { 0 };
        let must_ask_at_once = open.sequence > reminders.covered_up_to
            && reminders.has_missed(open.sequence)
            && cx.is_due(first_ms);
        // Slots that others have long closed, and that history will not bring, are slow because they wait for our reminders, so that is no reason to
        // put those off. Nor would peers go on making way for a laggard that is silent for long.
        let only_reminders_help =
            in_lockstep || self.is_left_behind_by(cx, 1) && !cx.is_behind_by(LAST_WINDOWS);
        let overdue_ms = match only_reminders_help {
            true => OVERDUE_MS,
            false => self.overdue_ms(cx),
        };
        if must_ask_at_once || cx.is_due(open.schedule.due_ms.max(reminders.last_ms) + overdue_ms) {
            self.slots[0].reminders += 1;
            self.remind(cx);
        } else if (self.relay_renewal_ms(cx)).is_some_and(|at_ms| cx.is_due(at_ms)) {
            if !self.first().schedule.is_resting {
                return self.remind(cx);
            }
            // A reminder would end the network's rest, though we want no ledger.
            self.ask_for_relays(cx);
            self.reminders.last_ms = cx.now.steady_ms;
            cx.wake_at(cx.now.steady_ms + self.overdue_ms(cx));
        }
    }

    /// When to ask for relays though no slot is overdue: before those that we use lapse, or because our links alone could
    /// not carry the next slot.
    fn relay_renewal_ms(&self, view: &View) -> Option<u64> {
        let last_ms = self.reminders.last_ms;
        if self.needs_relays(view) {
            return Some(last_ms + SUBSCRIPTION_MS - OVERDUE_MS);
        }
        (!has_enough_links(view)).then(|| last_ms + self.overdue_ms(view))
    }

    /// A network that is slow is not asked to repeat itself, which would make it slower.
    fn overdue_ms(&self, view: &View) -> u64 {
        self.congestion.patience_ms(view).max(OVERDUE_MS)
    }

    /// Like [`View::is_behind_by`], but it counts those whom we hear only through a relay, and any quorum will do:
    /// those who went on may be unable to block us without a node that is as far behind as we are.
    pub fn is_left_behind(&self, view: &View) -> bool {
        self.is_left_behind_by(view, HEARD_WINDOWS)
    }

    fn is_left_behind_by(&self, view: &View, windows: u64) -> bool {
        let (roster, far) = (view.roster(), view.tip() + view.windows(windows));
        let linked = view.peers.at_least(far);
        if linked.is_empty() && self.reminders.highest_relayed_slot <= far {
            return false;
        }
        let heard = self
            .journal
            .heard()
            .values()
            .filter(|envelope| envelope.frontier() >= far + view.window());
        let ahead = linked
            | heard
                .filter_map(|envelope| roster.validator(&envelope.node))
                .collect();
        view.membership.is_blocking(&ahead) || roster.holds_a_quorum(&ahead)
    }

    /// The validators that we have lately heard through a relay.
    pub fn heard_through_relays(&self, view: &View) -> NodeSet {
        let relayed = self.reminders.relayed_ms.keys();
        let recent = relayed.filter(|node| self.reminders.is_relayed(view, node));
        recent.filter_map(|node| view.roster().id(node)).collect()
    }

    /// Tells every peer that we are waiting in the slot after our tip.
    pub fn remind(&mut self, cx: &mut Context) {
        self.reminders
            .relayed_ms
            .retain(|node, _| cx.roster().id(node).is_some());
        self.reminders.covered_up_to = self.open_slots().end - 1;
        if self.reminders.declined_ms >= Some(self.reminders.last_ms) {
            // Live messages resume with this reminder, from wherever our peers have got to.
            self.reminders.missed_up_to = cx.tip() + cx.windows(HEARD_WINDOWS + 1);
        }
        cx.wake_at(cx.now.steady_ms + self.overdue_ms(cx));
        let (slot, relays) = (self.first().sequence, self.ask_for_relays(cx));
        self.reminders.last_ms = cx.now.steady_ms;
        cx.send_to(
            cx.peers.linked() - relays,
            Message::Waiting {
                slot,
                unheard: Vec::new(),
            },
        );
        let progress = self.slots.iter().map(|it| it.scp.progress()).collect();
        let silent = self.silent_in_slot(cx) - cx.membership.only_me();
        let silent = silent.iter().map(|node| cx.key_of(node)).collect();
        cx.send_to(
            relays,
            Message::WantCertificates {
                slot,
                progress,
                silent,
            },
        );
    }

    /// Validators whose acceptance we still wait for, though we have reminded them. One that has lost its journal still
    /// answers on its link, but what it said before may be all that we lack, and only other peers hold that.
    fn silent_in_slot(&self, view: &View) -> NodeSet {
        let first = self.first();
        // A slot that went by without us has its first reminder at once, and seals usually end it.
        let patience = if self.reminders.has_missed(first.sequence) {
            3
        } else {
            2
        };
        if first.reminders < patience || first.scp.accepted().is_none() {
            return NodeSet::EMPTY;
        }
        first.scp.waiting_for() - view.peers.at_least(first.sequence)
    }

    /// Asks a few peers to relay between us and the validators that we do not hear. Returns whom it asked.
    pub fn ask_for_relays(&self, cx: &mut Context) -> NodeSet {
        let (slot, reminders) = (self.first().sequence, self.first().reminders);
        // Nodes that are far from us in the trust graph, or whose slots are slow, may just have had nothing to say. A peer
        // is silent only once it has ignored a reminder.
        let is_starting = cx.now.steady_ms < self.reminders.starting_until_ms;
        let quiet = match reminders {
            ..REMINDERS_WITHOUT_RELAYS if self.reminders.shuns_relays => cx.roster().validators(),
            _ if is_starting && has_enough_links(cx) => cx.roster().validators(),
            1 if !self.reminders.has_missed(slot) => {
                cx.peers.at_least(slot.saturating_sub(cx.windows(2))) - cx.membership.trusted()
            }
            2.. => cx.peers.heard_since(self.reminders.last_ms),
            _ => NodeSet::EMPTY,
        };
        let heard = cx.recently_heard();
        let unheard = cx.roster().validators() - heard - quiet - cx.membership.only_me();
        let unheard = Vec::from_iter(unheard.iter().map(|node| cx.key_of(node)));
        let candidates: Vec<NodeId> = heard.iter().collect();
        let relays: NodeSet = (0..RELAYS_ASKED)
            .filter_map(|_| cx.rng.pick(&candidates))
            .collect();
        if !unheard.is_empty() && !self.first().schedule.is_resting {
            // A request for relays does not end their rest by itself.
            cx.send_to(relays, Message::Due(slot));
        }
        cx.send_to(relays, Message::Waiting { slot, unheard });
        relays
    }

    /// Sends a peer the certificates that we hold and it lacks, in the slots from `first` on. Those of the slots that we have
    /// closed are in our log.
    pub fn serve_certificates(
        &self,
        cx: &mut Context,
        to: PublicKey,
        first: u64,
        progress: &[Progress],
    ) -> Result<(), Halt> {
        let slots = cx.window_from(first).zip(progress);
        for (slot, theirs) in slots.filter(|(_, theirs)| !theirs.is_committed()) {
            let remembered = || self.journal.vote_in(slot).map(|vote| vote.saved.clone());
            let saved = self
                .find(slot)
                .map(|open| open.scp.saved())
                .or_else(remembered);
            let mut held = saved.unwrap_or_default().certificates;
            if slot <= cx.tip()
                && cx.charge(&to, Cost::SIGNATURE, Cause::Sender)
                && let Some(committed) = cx.chain.certificate(slot)?
            {
                held = vec![committed];
            }
            for certificate in held {
                if certificate.claim().is_some_and(|claim| theirs.lacks(claim)) {
                    cx.send(to, Message::Certificate { slot, certificate });
                }
            }
        }
        Ok(())
    }

    /// Sends a peer what we hold from `authors` in the window from slot `first`, but for our own statements.
    pub fn serve_statements(
        &self,
        cx: &mut Context,
        to: PublicKey,
        first: u64,
        authors: &[PublicKey],
    ) {
        let me = cx.key;
        for author in authors.iter().take(MAX_NODES).filter(|it| **it != me) {
            for envelope in self.heard.statements_in(author, cx.window_from(first)) {
                if !cx.charge(&to, Cost::of_passing_on(1), Cause::ThirdParty) {
                    return;
                }
                cx.send(to, Message::Statement(envelope.clone()));
            }
        }
    }

    /// Relays between a peer that is waiting in `slots` and those whom it cannot hear. Returns whether we agreed to.
    pub fn relay_unheard(
        &self,
        cx: &mut Context,
        from: PublicKey,
        slots: Range<u64>,
        unheard: &[PublicKey],
    ) -> bool {
        let cost = Cost::of_passing_on(unheard.len());
        // A subscription has every node send copies, which is more than a peer that floods us is owed. It pays for asking
        // all the same, or it could spend those tokens on other answers.
        if unheard.is_empty()
            || cx.roster().id(&from).is_none()
            || !cx.charge(&from, cost, Cause::Sender)
            || cx.peers.is_flooding(cx.now, &from)
        {
            return false;
        }
        let (now, heard) = (cx.now, cx.recently_heard());
        // We may hold a statement of ours that we have forgotten. From us, it would say that we still have its ledgers.
        let me = cx.key;
        for node in unheard.iter().take(MAX_NODES).filter(|node| **node != me) {
            // A watcher of our map may be a validator of the peer's.
            let Some(id) = cx.roster().id(node) else {
                continue;
            };
            let both_ways = heard.contains(id) && *node != from;
            cx.subscriptions().subscribe(now, from, *node, both_ways);
            // Beyond the peer's window, only the newest: it shows how far that node has come.
            let newest = self.journal.heard().get(node);
            let of_window = self.heard.statements_in(node, slots.clone());
            for envelope in of_window.chain(newest.filter(|it| it.slot >= slots.end)) {
                if cx.subscriptions().pay(now, &from) {
                    cx.send(from, Message::Statement(envelope.clone()));
                }
            }
        }
        true
    }
}
