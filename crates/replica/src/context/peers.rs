//! What we know of each peer that we have a link with. It guides whom we ask and whom we wait for, never what we decide.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;
use trellis_ledger::trust::Roster;
use trellis_quorum::{NodeId, NodeSet};

use crate::{Now, Region};

/// Nodes are in one region if a message between them takes no longer than this. It is what a forwarder may add.
pub(crate) const NEAR_MS: u64 = 20;
/// The one-way delay to a peer until it is measured.
const UNMEASURED_DELAY_MS: u64 = 150;
/// The most that it is believed to be.
const MAX_DELAY_MS: u64 = 600;
/// A driver may put off a peer's further votes to the next turn, but not before it has read this many.
const SURELY_READ_MESSAGES: u32 = 110;

/// What one ping showed, worked out as NTP does.
#[derive(Clone, Copy)]
struct Sample {
    /// Half of the round trip.
    one_way_ms: u64,
    /// When the ping left, by our steady clock.
    sent_ms: u64,
    /// The peer's clock less ours.
    clock_offset_ms: i64,
}

struct Peer {
    id: Option<NodeId>,
    /// The last ledger that it claims to have applied.
    closed: u64,
    /// When that last rose.
    moved_ms: u64,
    /// The newest version of the protocol that it says it can run, or 0 until it has said.
    newest_protocol: u16,
    heard_ms: u64,
    /// How many of its messages were taken in then.
    heard_at_once: u32,
    /// The last two, newest first.
    samples: [Option<Sample>; 2],
    /// The least of all samples on this link, which shows its length however busy either end is now.
    least_one_way_ms: u64,
    region: Option<Region>,
}

#[derive(Default)]
pub(crate) struct Peers {
    by_key: BTreeMap<PublicKey, Peer>,
    linked: NodeSet,
    /// The furthest ledger that any peer claims.
    highest: u64,
    /// Until when each peer that is far behind wants no live messages.
    far_behind: BTreeMap<PublicKey, u64>,
}

impl Peers {
    pub fn link_up(&mut self, now: Now, key: PublicKey, roster: &Roster) {
        let peer = self.by_key.entry(key).or_insert(Peer {
            id: roster.id(&key),
            closed: 0,
            moved_ms: now.steady_ms,
            newest_protocol: 0,
            heard_ms: now.steady_ms,
            heard_at_once: 0,
            samples: [None; 2],
            least_one_way_ms: u64::MAX,
            region: None,
        });
        if let Some(id) = peer.id {
            self.linked.insert(id);
        }
    }

    pub fn link_down(&mut self, key: &PublicKey) {
        self.by_key.remove(key);
        self.far_behind.remove(key);
        self.linked = self.those(|_| true);
        self.highest = self
            .by_key
            .values()
            .map(|peer| peer.closed)
            .max()
            .unwrap_or(0);
    }

    pub fn renumber(&mut self, roster: &Roster) {
        self.by_key
            .iter_mut()
            .for_each(|(key, peer)| peer.id = roster.id(key));
        self.linked = self.those(|_| true);
    }

    pub fn heard_from(&mut self, now: Now, key: &PublicKey) {
        if let Some(peer) = self.by_key.get_mut(key) {
            let before = u32::from(peer.heard_ms == now.steady_ms) * peer.heard_at_once;
            (peer.heard_ms, peer.heard_at_once) = (now.steady_ms, before.saturating_add(1));
        }
    }

    pub fn reached(&mut self, key: &PublicKey, sequence: u64) {
        if let Some(peer) = self.by_key.get_mut(key)
            && sequence > peer.closed
        {
            (peer.closed, peer.moved_ms) = (sequence, peer.heard_ms);
            self.highest = self.highest.max(sequence);
        }
    }

    pub fn is_far_behind(&mut self, key: PublicKey, until_ms: u64) {
        self.far_behind.insert(key, until_ms);
    }

    pub fn is_following(&mut self, key: &PublicKey) {
        self.far_behind.remove(key);
    }

    /// Whether the peer wants no live messages for now.
    pub fn declines(&self, now: Now, key: &PublicKey) -> bool {
        (self.far_behind.get(key)).is_some_and(|until_ms| *until_ms > now.steady_ms)
    }

    pub fn far_behind(&self, now: Now) -> NodeSet {
        self.lasting(now, &self.far_behind)
    }

    /// The linked peers whose time in `until_ms` has yet to come.
    fn lasting(&self, now: Now, until_ms: &BTreeMap<PublicKey, u64>) -> NodeSet {
        let lasting = until_ms.iter().filter(|it| now.steady_ms < *it.1);
        lasting
            .filter_map(|(key, _)| self.by_key.get(key)?.id)
            .collect()
    }

    pub fn can_run(&mut self, key: &PublicKey, protocol: u16) {
        if let Some(peer) = self.by_key.get_mut(key) {
            peer.newest_protocol = protocol;
        }
    }

    pub fn is_in(&mut self, key: &PublicKey, region: Region) {
        if let Some(peer) = self.by_key.get_mut(key) {
            peer.region = Some(region);
        }
    }

    /// A ping that left at `sent_ms` by our wall clock was answered at `answered_ms` by the peer's.
    pub fn measured(&mut self, now: Now, key: &PublicKey, sent_ms: u64, answered_ms: u64) {
        if let Some(peer) = self.by_key.get_mut(key)
            && let Some(round_trip_ms) = now.wall_ms.checked_sub(sent_ms)
        {
            let sample = Sample {
                one_way_ms: round_trip_ms / 2,
                sent_ms: now.steady_ms.saturating_sub(round_trip_ms),
                clock_offset_ms: answered_ms.wrapping_sub(sent_ms.midpoint(now.wall_ms)) as i64,
            };
            peer.samples = [Some(sample), peer.samples[0]];
            peer.least_one_way_ms = peer.least_one_way_ms.min(sample.one_way_ms);
        }
    }

    /// The quicker sample, since the other was probably held up in a queue.
    fn best_sample(&self, key: &PublicKey) -> Option<Sample> {
        self.by_key
            .get(key)?
            .samples
            .into_iter()
            .flatten()
            .min_by_key(|sample| sample.one_way_ms)
    }

    /// Those whose last round trip was this much longer than their shortest.
    pub fn delayed_by(&self, delay_ms: u64) -> NodeSet {
        self.those(|peer| {
            let least_ms = peer.least_one_way_ms.saturating_add(delay_ms / 2);
            peer.samples[0].is_some_and(|it| it.one_way_ms >= least_ms)
        })
    }

    /// Those who have answered a ping that left since `since_ms`.
    pub fn measured_since(&self, since_ms: u64) -> NodeSet {
        self.those(|peer| peer.samples[0].is_some_and(|it| it.sent_ms >= since_ms))
    }

    /// Those who have answered some ping, but none that left since `since_ms`.
    pub fn unmeasured_since(&self, since_ms: u64) -> NodeSet {
        self.those(|peer| peer.samples[0].is_some_and(|it| it.sent_ms < since_ms))
    }

    /// The length of the link, however busy it is now. It is 0 until that has been measured.
    pub fn least_round_trip_ms(&self, key: &PublicKey) -> u64 {
        let least_ms = self.by_key.get(key).map(|peer| peer.least_one_way_ms);
        least_ms.and_then(|it| it.checked_mul(2)).unwrap_or(0)
    }

    /// What our wall clock showed when the peer's showed `their_ms`.
    pub fn by_our_clock(&self, key: &PublicKey, their_ms: u64) -> u64 {
        their_ms.saturating_sub_signed(
            self.best_sample(key)
                .map_or(0, |sample| sample.clock_offset_ms),
        )
    }

    pub fn linked(&self) -> NodeSet {
        self.linked
    }

    pub fn is_linked(&self, key: &PublicKey) -> bool {
        self.by_key.contains_key(key)
    }

    pub fn has_reached(&self, key: &PublicKey, sequence: u64) -> bool {
        self.by_key
            .get(key)
            .is_some_and(|peer| peer.closed >= sequence)
    }

    /// The last ledger that each peer claims to have closed.
    pub fn tips(&self) -> impl Iterator<Item = u64> {
        self.by_key.values().map(|peer| peer.closed)
    }

    /// The furthest ledger that any peer claims, truly or not.
    pub fn highest(&self) -> u64 {
        self.highest
    }

    pub fn at_least(&self, sequence: u64) -> NodeSet {
        if self.highest < sequence {
            NodeSet::EMPTY
        } else {
            self.those(|it| it.closed >= sequence)
        }
    }

    /// Like [`Peers::at_least`], but with peers of a later map than ours too.
    pub fn keys_at_least(&self, sequence: u64) -> impl Iterator<Item = PublicKey> {
        self.by_key
            .iter()
            .filter(move |(_, peer)| peer.closed >= sequence)
            .map(|(key, _)| *key)
    }

    /// Those who are short of `sequence`, and have closed a ledger since `since_ms`.
    pub fn coming_up_to(&self, sequence: u64, since_ms: u64) -> NodeSet {
        self.those(|peer| peer.closed < sequence && peer.moved_ms >= since_ms)
    }

    pub fn able_to_run(&self, protocol: u16) -> NodeSet {
        self.those(|peer| peer.newest_protocol >= protocol)
    }

    pub fn was_heard_since(&self, key: &PublicKey, since_ms: u64) -> bool {
        (self.by_key.get(key)).is_some_and(|peer| peer.heard_ms >= since_ms)
    }

    pub fn heard_since(&self, since_ms: u64) -> NodeSet {
        self.those(|peer| peer.heard_ms >= since_ms)
    }

    /// The same, but a link that has only come up does not count.
    pub fn spoken_since(&self, since_ms: u64) -> NodeSet {
        self.those(|peer| peer.heard_ms >= since_ms && peer.heard_at_once > 0)
    }

    /// Those of whom a turn since `since_ms` has taken so many messages that it may have left others in the socket.
    pub fn with_more_to_read(&self, since_ms: u64) -> NodeSet {
        self.those(|peer| peer.heard_ms >= since_ms && peer.heard_at_once >= SURELY_READ_MESSAGES)
    }

    pub fn one_way_ms(&self, key: &PublicKey) -> u64 {
        self.best_sample(key)
            .map_or(UNMEASURED_DELAY_MS, |sample| sample.one_way_ms)
            .min(MAX_DELAY_MS)
    }

    /// As measured, however long.
    pub fn round_trip_ms(&self, key: &PublicKey) -> Option<u64> {
        self.best_sample(key).map(|sample| 2 * sample.one_way_ms)
    }

    /// The newest round trip, if its ping left no earlier than `since_ms`.
    pub fn round_trip_since(&self, key: &PublicKey, since_ms: u64) -> Option<u64> {
        let newest = self.by_key.get(key)?.samples[0]?;
        (newest.sent_ms >= since_ms).then_some(2 * newest.one_way_ms)
    }

    /// Those whom a message has reached in this time or less.
    pub fn ever_within(&self, one_way_ms: u64) -> NodeSet {
        self.those(|peer| peer.least_one_way_ms <= one_way_ms)
    }

    /// Those who have announced a region, by its anchor.
    pub fn by_region(&self) -> BTreeMap<PublicKey, NodeSet> {
        let mut regions = BTreeMap::<PublicKey, NodeSet>::new();
        for peer in self.by_key.values() {
            if let Some((id, region)) = peer.id.zip(peer.region) {
                regions.entry(region.anchor).or_default().insert(id);
            }
        }
        regions
    }

    pub fn willing_to_forward(&self) -> NodeSet {
        self.those(|peer| peer.region.is_some_and(|region| region.will_forward))
    }

    fn those(&self, test: impl Fn(&Peer) -> bool) -> NodeSet {
        self.by_key
            .values()
            .filter(|peer| test(peer))
            .filter_map(|peer| peer.id)
            .collect()
    }
}
