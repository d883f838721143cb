//! The partition detector: finding out within about a second that we are cut off, so that waiting clients can still make
//! the next ledger elsewhere.
//!
//! When a route fails nobody is told, and between two slots silence is usual. So a node that owes answers *probes* one
//! trusted peer after another with a ping. When a probe stays unanswered it *polls* them all, and if most are silent it
//! is partitioned. A ping goes both ways, so this also finds a node that hears but is not heard.

mod limits;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use trellis_ledger::{Ledger, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use self::limits::{
    IN_FLIGHT_WINDOWS, INITIAL_ROUND_TRIP_MS, MAX_MEAN_ROUND_TRIP_MS, MAX_ROUND_TRIP_MS,
    POLL_TIMEOUT_MS, PROBE_BACKOFF_MS, PROBE_INTERVAL_MS, PROBE_TIMEOUT_MS,
    SUSPENDED_AFTER_PAUSE_MS,
};
use crate::context::{Context, View};
use crate::{Message, Now};

/// What the rest of the replica should do about a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Partition {
    /// We have just found that we are cut off, so waiting clients should go elsewhere.
    Found,
    /// Ask peers to relay, and send an empty batch. With no payments to carry, only that can show a way around.
    SeekWayAround,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Connectivity {
    #[default]
    Connected,
    /// Since this tip.
    Partitioned(u64),
    /// We were, from this tip on, but have been too slow ourselves to tell whether we still are.
    Unsure(u64),
    /// Polls go unanswered, but ledgers take our batches. Were we to refuse, so might every node of a sparse network.
    Relayed,
}

#[derive(Clone, Copy)]
struct Poll {
    began_ms: u64,
    asked: NodeSet,
}

#[derive(Default)]
pub(crate) struct Liveness {
    connectivity: Connectivity,
    /// We are too slow ourselves for silence to mean anything.
    is_suspended: bool,
    /// When each peer was sent the first ping that it has yet to answer.
    unanswered: BTreeMap<PublicKey, u64>,
    /// A running mean, so that timeouts follow the network.
    round_trip_ms: Option<u64>,
    probed_ms: u64,
    poll: Option<Poll>,
    /// When a poll was last answered. Pings from before then are no reason for another.
    cleared_ms: u64,
    /// The slot in which we last sought a way around.
    sought_in_slot: u64,
}

impl Liveness {
    pub fn is_partitioned(&self) -> bool {
        matches!(self.connectivity, Connectivity::Partitioned(_))
    }

    pub fn on_pong(&mut self, now: Now, peer: &PublicKey) {
        let Some(sent_ms) = self.unanswered.remove(peer) else {
            return;
        };
        let (took_ms, mut mean_ms) = (now.steady_ms.saturating_sub(sent_ms), self.round_trip_ms());
        // A short partition looks like a slow network. One quick answer shows that the network is not slow.
        if took_ms <= INITIAL_ROUND_TRIP_MS {
            mean_ms = mean_ms.min(INITIAL_ROUND_TRIP_MS);
        }
        if took_ms <= MAX_ROUND_TRIP_MS {
            self.round_trip_ms = Some(MAX_MEAN_ROUND_TRIP_MS.min((7 * mean_ms + took_ms) / 8));
        }
    }

    pub fn on_link_down(&mut self, peer: &PublicKey) {
        self.unanswered.remove(peer);
    }

    /// A ledger with a batch that we sent after we were cut off shows that relays carry us.
    pub fn on_ledger(&mut self, view: &View, ledger: &Ledger) {
        let (Connectivity::Partitioned(since) | Connectivity::Unsure(since)) = self.connectivity
        else {
            return;
        };
        let our_lanes = if view.membership.is_validator() {
            view.membership.only_me()
        } else {
            packers(view) - self.silent(view)
        };
        let mut lanes = ledger
            .batches
            .iter()
            .filter_map(|batch| view.roster().id(&batch.lane()));
        if ledger.header.sequence > since + view.windows(IN_FLIGHT_WINDOWS)
            && lanes.any(|lane| our_lanes.contains(lane))
        {
            self.connectivity = Connectivity::Relayed;
        }
    }

    /// Concludes the poll if its time is up. `resumed_ms` is when the process last ran again after a pause.
    pub fn conclude_poll(
        &mut self,
        cx: &mut Context,
        is_overloaded: bool,
        resumed_ms: Option<u64>,
    ) -> Vec<Partition> {
        // In an overload every node is slow, and copies of payments are the last thing that it needs.
        self.is_suspended = is_overloaded
            || resumed_ms.is_some_and(|at_ms| cx.now.steady_ms < at_ms + SUSPENDED_AFTER_PAUSE_MS);
        if self.is_suspended {
            // Peers that owe an answer are not probed, so after a poll nobody would be.
            self.unanswered.clear();
            self.poll = None;
            if let Connectivity::Partitioned(since) = self.connectivity {
                self.connectivity = Connectivity::Unsure(since);
            }
        }
        let Some(Poll { began_ms, asked }) = self.poll else {
            return Vec::new();
        };
        let has_failed = self.has_failed(cx, asked);
        // The answers that end a partition are seconds late, and lengthen our timeouts. Clients need not wait those out.
        let has_healed = self.is_partitioned() && !has_failed;
        if !has_healed && !cx.is_due(began_ms + self.poll_timeout_ms()) {
            return Vec::new();
        }
        self.poll = None;
        if has_failed {
            return self.on_failed_poll(cx, asked);
        }
        self.connectivity = Connectivity::Connected;
        self.cleared_ms = cx.now.steady_ms;
        Vec::new()
    }

    /// It takes a blocking set, so liars alone cannot make us turn clients away. And it takes most of those asked:
    /// where fewer block us, they probably block everyone, and a client gains nothing by going elsewhere.
    fn has_failed(&self, view: &View, asked: NodeSet) -> bool {
        let silent = asked & self.silent(view);
        3 * silent.len() > 2 * asked.len() && view.membership.is_blocking(&silent)
    }

    fn on_failed_poll(&mut self, view: &View, asked: NodeSet) -> Vec<Partition> {
        let mut events = Vec::new();
        let since = match self.connectivity {
            Connectivity::Connected => Some(view.tip()),
            Connectivity::Unsure(since) => Some(since),
            Connectivity::Partitioned(_) | Connectivity::Relayed => None,
        };
        if let Some(since) = since {
            tracing::warn!(
                asked = asked.len(),
                "our peers do not answer, so clients are sent to other nodes"
            );
            self.connectivity = Connectivity::Partitioned(since);
            events.push(Partition::Found);
        }
        if self.is_partitioned()
            && view.membership.is_validator()
            && self.sought_in_slot <= view.tip()
        {
            self.sought_in_slot = view.tip() + 1;
            events.push(Partition::SeekWayAround);
        }
        events
    }

    /// Begins a poll if there is reason to, and otherwise probes the next peer while clients wait.
    pub fn probe(&mut self, cx: &mut Context, has_clients: bool) {
        if self.is_suspended || self.poll.is_some() {
            return;
        }
        let now_ms = cx.now.steady_ms;
        let is_suspicious = self
            .probe_deadline_ms()
            .is_some_and(|at_ms| cx.is_due(at_ms));
        if is_suspicious || self.connectivity != Connectivity::Connected {
            let asked = targets(cx);
            self.ping(cx, asked | packers(cx));
            self.poll = Some(Poll {
                began_ms: now_ms,
                asked,
            });
            cx.wake_at(now_ms + self.poll_timeout_ms());
        } else if has_clients && cx.is_due(self.probed_ms + PROBE_INTERVAL_MS) {
            self.unanswered
                .retain(|_, sent_ms| now_ms < *sent_ms + PROBE_BACKOFF_MS);
            let free: Vec<NodeId> = (targets(cx) - self.silent(cx)).iter().collect();
            let probed = cx.rng.pick(&free).into_iter().collect();
            self.ping(cx, probed);
            self.probed_ms = now_ms;
            cx.wake_at(now_ms + PROBE_INTERVAL_MS);
        }
    }

    fn ping(&mut self, cx: &mut Context, nodes: NodeSet) {
        for node in nodes.iter() {
            self.unanswered
                .entry(cx.key_of(node))
                .or_insert(cx.now.steady_ms);
        }
        cx.send_to(nodes, Message::Ping(cx.now.wall_ms));
    }

    /// Those who owe an answer.
    fn silent(&self, view: &View) -> NodeSet {
        self.unanswered
            .keys()
            .filter_map(|key| view.roster().id(key))
            .collect()
    }

    fn round_trip_ms(&self) -> u64 {
        self.round_trip_ms.unwrap_or(INITIAL_ROUND_TRIP_MS)
    }

    /// When the oldest probe that is still out becomes a reason to poll.
    fn probe_deadline_ms(&self) -> Option<u64> {
        let sent_ms = self
            .unanswered
            .values()
            .filter(|sent_ms| **sent_ms >= self.cleared_ms)
            .min()?;
        Some(sent_ms + PROBE_TIMEOUT_MS + self.round_trip_ms() * 3 / 2)
    }

    fn poll_timeout_ms(&self) -> u64 {
        POLL_TIMEOUT_MS + 2 * self.round_trip_ms()
    }
}

/// The peers whom we trust, but for our own firm's, which are likely to be cut off with us.
fn targets(view: &View) -> NodeSet {
    (view.membership.trusted() & view.peers.linked()) - view.membership.colleagues
}

/// If we are a watcher, the linked validators of our firm, through which our payments get into ledgers.
fn packers(view: &View) -> NodeSet {
    if view.membership.is_validator() {
        NodeSet::EMPTY
    } else {
        view.membership.colleagues & view.roster().validators() & view.peers.linked()
    }
}
