//! The failure detector: finding out within a second that no payment gets from here into a ledger, so that waiting
//! clients can go elsewhere.
//!
//! It is Raft's *check quorum*. A *poll* pings every peer that we trust, and fails unless a slice answers. Only a failed
//! poll makes this node *stalled*. A ping goes both ways, so this also finds a node that hears but is not heard.
//!
//! Polling all the time would cost too many messages. So, as in SWIM, a node that owes answers *probes* one peer after
//! another, and polls when one is silent. It also probes while a slot is overdue, and polls until a slice answers directly
//! again. An overdue slot alone is no reason to poll, since full links make slots overdue at every node at once.
//!
//! While slots overlap, each brings a message from every trusted validator, which is a heartbeat. So a node also polls
//! once most of them have missed two, and that poll is a short one.
//!
//! A node whose turns come late has no time for a probe and then a poll, so each late turn begins a poll. If that keeps
//! happening, the gaps between turns count too, as far as the driver vouches that the pings had left, and that what came has
//! been read.

mod clock;
mod limits;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Ledger, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use self::clock::ListeningClock;
use self::limits::{
    ANSWER_MARGIN_MS, IN_A_ROW_MS, IN_FLIGHT_WINDOWS, INITIAL_ROUND_TRIP_MS, LATE_POLL_MS,
    LATE_SILENCE_MS, MAX_GAP_MS, MAX_MEAN_ROUND_TRIP_MS, MAX_ROUND_TRIP_MS, MAX_STALLED_MS,
    PING_INTERVAL_MS, PROBE_BACKOFF_MS, SPLIT_POLL_MS, STALLED_MS, STARVED_TURNS,
};
use crate::context::{Context, OVERDUE_MS, View};
use crate::{Listened, Now};

/// What the other components know that bears on a poll.
#[derive(Clone, Copy)]
pub(crate) struct Signs {
    pub has_clients: bool,
    /// When the proposal of the slot after the tip was due.
    pub due_ms: u64,
    /// The time from one slot to the next.
    pub interval_ms: u64,
    pub heard_through_relays: NodeSet,
    /// Those whose news a partner brings, and who are asking for ours. That cannot be hearsay from before a cut.
    pub relayed_both_ways: NodeSet,
}

/// What the rest of the replica should do about a failed poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stall {
    /// We have just found that we are stalled, so waiting clients should go elsewhere.
    Found,
    /// Ask peers to relay, and send an empty batch. With no payments to carry, only that can show a way around.
    SeekWayAround,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Reach {
    #[default]
    Direct,
    /// No slice answers, but our payments get through. Were we to refuse, so might every node of a sparse network.
    Relayed,
    /// Stalled, as no slice answers.
    CutOff { since_tip: u64, since_wall_ms: u64 },
    /// Stalled until the next ledger, although a slice answers.
    Stuck,
}

struct Poll {
    began_ms: u64,
    /// The same by the steady clock.
    began_steady_ms: u64,
    answered: BTreeSet<PublicKey>,
    late_pings: LatePings,
}

/// The first pings that a poll has sent in a late turn of a starved node. Earlier ones may have sat out a pause of the whole machine.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LatePings {
    None,
    Queued,
    /// They had left by `sent_ms`, and all that came before `read_ms` has been read, by the steady clock.
    Out(Listened),
}

/// Its times are by the listening clock, but for `closed_ms`.
#[derive(Default)]
pub(crate) struct Liveness {
    reach: Reach,
    clock: ListeningClock,
    /// When each peer was sent the first ping that it has yet to answer.
    unanswered: BTreeMap<PublicKey, u64>,
    /// A running mean, so that timeouts follow the network.
    round_trip_ms: Option<u64>,
    pinged_ms: u64,
    poll: Option<Poll>,
    /// When a poll last ended. Pings from before then are no reason for another.
    polled_ms: u64,
    /// When the last ledger closed here.
    closed_ms: u64,
    /// When the wait for the next ledger began.
    awaited_ms: u64,
    /// The longest such wait of late that did end, and when it did.
    slowest: (u64, u64),
    /// The slot in which we last sought a way around.
    sought_in_slot: u64,
    /// Whether a turn has come late since clients last waited.
    was_late: bool,
    /// How many turns have come late with little listening between them, and until when another would add to those.
    late_turns: (u32, u64),
}

impl Liveness {
    pub fn is_stalled(&self) -> bool {
        matches!(self.reach, Reach::CutOff { .. } | Reach::Stuck)
    }

    /// Peers that keep their links and yet leave a ping unanswered, as a frozen process does.
    pub fn silent(&self, view: &View) -> NodeSet {
        let late = self
            .unanswered
            .iter()
            .filter(|(_, sent_ms)| **sent_ms + MAX_ROUND_TRIP_MS < self.pinged_ms);
        ids(view, late.map(|(peer, _)| peer))
    }

    pub fn on_pong(&mut self, now: Now, peer: &PublicKey) {
        let Some(sent_ms) = self.unanswered.remove(peer) else {
            return;
        };
        if let Some(poll) = &mut self.poll {
            poll.answered.insert(*peer);
        }
        let took_ms = self.clock.read(now) - sent_ms;
        let mut mean_ms = self
            .round_trip_ms
            .unwrap_or((took_ms + INITIAL_ROUND_TRIP_MS) / 2);
        // A short cut looks like a slow network. One quick answer shows that the network is not slow.
        if took_ms <= INITIAL_ROUND_TRIP_MS {
            mean_ms = mean_ms.min(INITIAL_ROUND_TRIP_MS);
        }
        if took_ms <= MAX_ROUND_TRIP_MS {
            self.round_trip_ms = Some(MAX_MEAN_ROUND_TRIP_MS.min((7 * mean_ms + took_ms) / 8));
        }
    }

    /// `due_ms` is when the coming turn was asked for.
    pub fn on_listened(&mut self, listened: Listened, due_ms: u64) {
        if listened.read_ms > due_ms.saturating_add(MAX_GAP_MS - PING_INTERVAL_MS)
            && listened.read_ms > self.clock.read_at_ms + MAX_GAP_MS
        {
            let now_ms = self.clock.listened_ms;
            let count = self.late_turns_in_a_row(now_ms).saturating_add(1);
            (self.was_late, self.late_turns) = (true, (count, now_ms + IN_A_ROW_MS));
        }
        if let Some(Poll { late_pings, .. }) = &mut self.poll {
            match late_pings {
                LatePings::None => {}
                LatePings::Queued => *late_pings = LatePings::Out(listened),
                LatePings::Out(since) => since.read_ms = listened.read_ms,
            }
        }
    }

    fn late_turns_in_a_row(&self, now_ms: u64) -> u32 {
        let (count, until_ms) = self.late_turns;
        if now_ms <= until_ms { count } else { 0 }
    }

    pub fn on_link_down(&mut self, peer: &PublicKey) {
        self.unanswered.remove(peer);
    }

    /// A ledger with a batch that we sent after we were cut off shows that relays carry us.
    pub fn on_ledger(&mut self, view: &View, ledger: &Ledger) {
        self.closed_ms = view.now.steady_ms;
        let waited_ms = self.closed_ms.saturating_sub(self.awaited_ms);
        if waited_ms >= self.slowest_wait_ms(view.now) {
            self.slowest = (waited_ms, self.closed_ms);
        }
        if self.reach == Reach::Stuck {
            self.reach = Reach::Direct;
        }
        let Reach::CutOff { since_tip, .. } = self.reach else {
            return;
        };
        let our_lanes = if view.membership.is_validator() {
            view.membership.only_me()
        } else {
            packers(view) - ids(view, self.unanswered.keys())
        };
        let mut lanes = ledger
            .batches
            .iter()
            .filter_map(|batch| view.roster().id(&batch.lane()));
        if lanes.any(|lane| our_lanes.contains(lane)) {
            // The cut may be over, so the silent are asked again at once.
            self.pinged_ms = self.pinged_ms.saturating_sub(PING_INTERVAL_MS);
            if ledger.header.sequence > since_tip + view.windows(IN_FLIGHT_WINDOWS) {
                self.reach = Reach::Relayed;
            }
        }
    }

    pub fn step(&mut self, cx: &mut Context, signs: Signs) -> Vec<Stall> {
        let now_ms = self.clock.read(cx.now);
        // Among overlapping slots, the oldest may be long past its due time although ledgers keep closing.
        let awaited_ms = signs.due_ms.max(self.closed_ms);
        self.awaited_ms = awaited_ms;
        let overdue_ms = cx.now.steady_ms.saturating_sub(awaited_ms);
        let is_late = signs.has_clients && std::mem::take(&mut self.was_late);
        let events = self.conclude_poll(cx, now_ms, overdue_ms, &signs);
        // Nobody need speak before a slot is due.
        let since_ms = cx.now.steady_ms.saturating_sub(2 * signs.interval_ms);
        let has_missed_beats =
            signs.has_clients && signs.due_ms <= since_ms && are_most_unheard(cx, since_ms);
        // Probes go by lot, and may miss the other side of a split for a while.
        let since_ms = cx.now.steady_ms.saturating_sub(self.probe_timeout_ms());
        let seems_split = signs.has_clients
            && cx.now.steady_ms >= awaited_ms + self.probe_timeout_ms()
            && now_ms >= self.polled_ms + PING_INTERVAL_MS
            && blocks(cx, others(cx) - cx.peers.heard_since(since_ms));
        // No probe goes to a peer that we have no link with.
        let is_suspicious = has_missed_beats
            || seems_split
            || is_late
            || blocks(cx, others(cx) - cx.peers.linked())
            || matches!(self.reach, Reach::CutOff { .. } | Reach::Relayed)
            || self.reach == Reach::Direct && cx.is_due(awaited_ms + self.patience_ms(cx.now))
            || self
                .probe_deadline_ms()
                .is_some_and(|at_ms| is_due(cx, now_ms, at_ms));
        let begins_poll = is_suspicious && self.poll.is_none();
        if begins_poll {
            self.poll = Some(Poll {
                began_ms: now_ms,
                began_steady_ms: cx.now.steady_ms,
                answered: BTreeSet::new(),
                late_pings: LatePings::None,
            });
        }
        let has_reason =
            signs.has_clients || self.poll.is_some() || cx.is_due(awaited_ms + OVERDUE_MS);
        if begins_poll
            || is_late
            || has_reason && is_due(cx, now_ms, self.pinged_ms + PING_INTERVAL_MS)
        {
            self.ping(cx, now_ms);
        }
        // A machine that has paused once may well do so again, and with it all the peers that it runs.
        let is_starved = self.late_turns_in_a_row(now_ms) >= STARVED_TURNS;
        if let Some(poll) = &mut self.poll
            && is_late
            && is_starved
            && poll.late_pings == LatePings::None
        {
            poll.late_pings = LatePings::Queued;
        }
        events
    }

    fn conclude_poll(
        &mut self,
        cx: &mut Context,
        now_ms: u64,
        overdue_ms: u64,
        signs: &Signs,
    ) -> Vec<Stall> {
        let Some(poll) = &self.poll else {
            return Vec::new();
        };
        let silent = others(cx) - ids(cx, &poll.answered);
        let is_cut_off = blocks(cx, silent);
        // Those who are cut off with us relay what they had heard, and that may close the slots that were open. An idle
        // network takes minutes to get past those, so it is enough that a later ledger has closed and no payment waits here.
        let is_hearsay = matches!(self.reach, Reach::CutOff { since_tip, since_wall_ms }
            if cx.tip() <= since_tip + cx.window()
                && (signs.has_clients || cx.state.tip().close_time_ms <= since_wall_ms));
        let is_relayed = !is_hearsay && !blocks(cx, silent - signs.heard_through_relays)
            || !blocks(cx, silent - signs.relayed_both_ways)
            // A way around may be so long that every slot is overdue.
            || self.reach == Reach::Relayed && overdue_ms < OVERDUE_MS.max(signs.interval_ms * 3 / 2);
        let reach = match self.reach {
            Reach::CutOff { .. } if is_cut_off && !is_relayed => self.reach,
            _ if is_cut_off && !is_relayed => Reach::CutOff {
                since_tip: cx.tip(),
                since_wall_ms: cx.now.wall_ms,
            },
            _ if overdue_ms >= self.patience_ms(cx.now) => Reach::Stuck,
            _ if is_cut_off => Reach::Relayed,
            _ => Reach::Direct,
        };
        // Clients need not wait for the end of a poll that has shown a cut to be over.
        let has_healed = matches!(self.reach, Reach::CutOff { .. }) && reach != self.reach;
        // Nor may an answered poll run on, since it would not notice a new cut.
        let ends_early = has_healed || !is_cut_off || has_failed_meanwhile(cx, poll, silent);
        let deadline_ms =
            poll.began_ms + self.timeout_ms(cx, poll, silent | self.fallen_silent(cx, now_ms));
        if !ends_early && !is_due(cx, now_ms, deadline_ms) {
            return Vec::new();
        }
        let was_stalled = self.is_stalled();
        (self.reach, self.poll, self.polled_ms) = (reach, None, now_ms);
        let mut events = Vec::new();
        if !self.is_stalled() {
            return events;
        }
        if !was_stalled {
            tracing::warn!(
                silent = silent.len(),
                overdue_ms,
                "our peers do not answer or close no ledger, so clients are sent to other nodes"
            );
            events.push(Stall::Found);
        }
        if is_cut_off && cx.membership.is_validator() && self.sought_in_slot <= cx.tip() {
            self.sought_in_slot = cx.tip() + 1;
            events.push(Stall::SeekWayAround);
        }
        events
    }

    /// The peers that owe an answer for longer than it should take. One that has answered the poll may be among them, if
    /// a cut came in the middle of it.
    fn fallen_silent(&self, view: &View, now_ms: u64) -> NodeSet {
        let is_late = |(peer, sent_ms): &(&PublicKey, &u64)| {
            let measured_ms = view.peers.round_trip_ms(peer).unwrap_or(0);
            now_ms > **sent_ms + self.round_trip_ms().max(measured_ms) + ANSWER_MARGIN_MS
        };
        let late = self.unanswered.iter().filter(is_late);
        others(view) & ids(view, late.map(|(peer, _)| peer))
    }

    /// In a poll, pings all who count for it, even those who have answered. Otherwise probes one peer.
    fn ping(&mut self, cx: &mut Context, now_ms: u64) {
        let nodes = match &self.poll {
            Some(_) => others(cx) | packers(cx),
            None => {
                self.unanswered
                    .retain(|_, sent_ms| now_ms < *sent_ms + PROBE_BACKOFF_MS);
                let free = (strangers(cx) & cx.peers.linked()) - ids(cx, self.unanswered.keys());
                let free: Vec<NodeId> = free.iter().collect();
                cx.rng.pick(&free).into_iter().collect()
            }
        } & cx.peers.linked();
        for node in nodes.iter() {
            self.unanswered.entry(cx.key_of(node)).or_insert(now_ms);
        }
        cx.send_to(nodes, cx.ping());
        self.pinged_ms = now_ms;
        cx.wake_at(cx.now.steady_ms + PING_INTERVAL_MS);
    }

    fn slowest_wait_ms(&self, now: Now) -> u64 {
        let (waited_ms, ended_ms) = self.slowest;
        if now.steady_ms < ended_ms + MAX_STALLED_MS {
            waited_ms
        } else {
            0
        }
    }

    /// A network whose every slot is slow is not stalled, and its clients would do no better elsewhere.
    fn patience_ms(&self, now: Now) -> u64 {
        (2 * self.slowest_wait_ms(now)).clamp(STALLED_MS, MAX_STALLED_MS)
    }

    fn round_trip_ms(&self) -> u64 {
        self.round_trip_ms.unwrap_or(INITIAL_ROUND_TRIP_MS)
    }

    /// When the oldest probe that is still out becomes a reason to poll.
    fn probe_deadline_ms(&self) -> Option<u64> {
        let sent_ms = self
            .unanswered
            .values()
            .filter(|sent_ms| **sent_ms >= self.polled_ms)
            .min()?;
        Some(sent_ms + self.probe_timeout_ms())
    }

    fn probe_timeout_ms(&self) -> u64 {
        ANSWER_MARGIN_MS + self.round_trip_ms() * 3 / 2
    }

    /// Where most are silent, the fault is probably ours, and another node can help. If they send us other things, or we
    /// were held up, their answers may be in a queue, so they get twice the time. Where fewer block us, they probably
    /// block everyone, or are only slow, and get twice that again. But a blocking set that sends nothing at all is on the
    /// other side of a split, and that must be found in three seconds too.
    fn timeout_ms(&self, view: &View, poll: &Poll, silent: NodeSet) -> u64 {
        // On the slowest links, not even the nearest of them could answer in the usual time.
        let nearest_ms = silent
            .iter()
            .filter_map(|node| view.peers.round_trip_ms(&view.key_of(node)))
            .min()
            .map_or(0, |ms| ms.min(MAX_ROUND_TRIP_MS));
        let round_trip_ms = self.round_trip_ms().max(nearest_ms).max(PING_INTERVAL_MS);
        let has_listened = self.clock.resumed_ms <= poll.began_steady_ms;
        let answers = match are_most(view, silent) {
            true if has_listened && are_most_unheard(view, poll.began_steady_ms) => 1,
            true => 2,
            false => 4,
        };
        let answer_ms = round_trip_ms + ANSWER_MARGIN_MS;
        let split_ms = SPLIT_POLL_MS.max(answer_ms * 3 / 2);
        let heard = (view.peers).heard_since(view.now.steady_ms.saturating_sub(split_ms));
        match has_listened && blocks(view, silent - heard) {
            true => split_ms.min(answers * answer_ms),
            false => answers * answer_ms,
        }
    }
}

/// Whether `silent` have had their time to answer, if the gaps between our turns count.
fn has_failed_meanwhile(view: &View, poll: &Poll, silent: NodeSet) -> bool {
    let LatePings::Out(Listened { sent_ms, read_ms }) = poll.late_pings else {
        return false;
    };
    // Our own lateness is in every recent round trip, so this goes by the shortest.
    let out_ms = read_ms.saturating_sub(sent_ms);
    let had_time = |node: &NodeId| {
        let round_trip_ms = view.peers.least_round_trip_ms(&view.key_of(*node));
        round_trip_ms.min(MAX_ROUND_TRIP_MS) + ANSWER_MARGIN_MS <= out_ms
    };
    let silent = silent.iter().filter(had_time).collect::<NodeSet>();
    let silent = silent - view.peers.with_more_to_read(read_ms);
    let unheard_for = |ms| silent - view.peers.heard_since(read_ms.saturating_sub(ms) + 1);
    out_ms >= LATE_SILENCE_MS && are_most(view, unheard_for(LATE_SILENCE_MS))
        || out_ms >= LATE_POLL_MS
            && (are_most(view, silent) || blocks(view, unheard_for(LATE_POLL_MS)))
}

/// Whether `nodes` are over two thirds of the trusted peers of other firms.
fn are_most(view: &View, nodes: NodeSet) -> bool {
    3 * (nodes & strangers(view)).len() > 2 * strangers(view).len()
}

fn are_most_unheard(view: &View, since_ms: u64) -> bool {
    are_most(view, strangers(view) - view.peers.heard_since(since_ms))
}

/// [`Context::is_due`] by the listening clock.
fn is_due(cx: &mut Context, now_ms: u64, at_ms: u64) -> bool {
    cx.is_due(cx.now.steady_ms + at_ms.saturating_sub(now_ms))
}

/// It takes a blocking set, so liars alone cannot make us turn clients away.
fn blocks(view: &View, nodes: NodeSet) -> bool {
    !nodes.is_empty() && view.membership.is_blocking(&nodes)
}

fn ids<'a>(view: &View, keys: impl IntoIterator<Item = &'a PublicKey>) -> NodeSet {
    keys.into_iter()
        .filter_map(|key| view.roster().id(key))
        .collect()
}

/// The peers whom we trust.
fn others(view: &View) -> NodeSet {
    view.membership.trusted() - view.membership.only_me()
}

/// The same but for our own firm's, which are likely to be cut off with us.
fn strangers(view: &View) -> NodeSet {
    view.membership.trusted() - view.membership.colleagues
}

/// If we are a watcher, the linked validators of our firm, through which our payments get into ledgers.
fn packers(view: &View) -> NodeSet {
    if view.membership.is_validator() {
        NodeSet::EMPTY
    } else {
        view.membership.colleagues & view.roster().validators() & view.peers.linked()
    }
}
