//! What every component may read.

use std::collections::BTreeSet;

use std::ops::Range;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Charter, Genesis, Hash, PublicKey, State, Value};
use trellis_quorum::{NodeId, NodeSet};

use super::limits::{PING_ALL_MS, UNHEARD_MS};
use crate::chain::{Chain, Membership};
use crate::context::peers::Peers;
use crate::{Config, Message, Now, Ping};

#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub now: Now,
    pub config: &'a Config,
    /// This node's own key.
    pub key: PublicKey,
    pub chain: &'a Chain,
    /// The chain's state. It and the next three are here for brevity.
    pub state: &'a State,
    pub membership: &'a Membership,
    pub genesis: &'a Genesis,
    pub network: &'a Hash,
    pub peers: &'a Peers,
    /// False while the store lacks some unspent outputs, so that payments cannot be judged.
    pub has_all_outputs: bool,
    /// How long our writes take to become durable, and so how long a vote waits for the disk.
    pub write_ms: u64,
    /// The longest that one has lately taken.
    pub stall_ms: u64,
}

impl<'a> View<'a> {
    /// The sequence of the last ledger that we applied.
    pub fn tip(&self) -> u64 {
        self.state.tip().sequence
    }

    /// How many slots may be open at once.
    pub fn window(&self) -> u64 {
        self.state.window()
    }

    /// The gap between the ledgers of a network that has nothing to do. Wallets give a payment half of the longest lifetime
    /// from the latest close time, and a rest may use up only half of that.
    pub fn rest_ms(&self) -> u64 {
        let chosen_ms = match self.charter().ledger_ms {
            0 => self.config.tuning.rest_ms,
            ms => ms,
        };
        chosen_ms.min(self.charter().max_lifetime_ms / 4)
    }

    /// The ledgers in `count` windows. A window of ledgers takes about as long as one slot does from start to end, or a
    /// little longer, however many slots overlap. So limits that stand for "a few slots' time" are given in windows.
    pub fn windows(&self, count: u64) -> u64 {
        count * self.window()
    }

    /// The slots that a peer may have open, if `slot` is its first.
    pub fn window_from(&self, slot: u64) -> Range<u64> {
        slot..slot.saturating_add(self.window())
    }

    /// Whether the ledger of this open slot may change the trust map. Only the last one's can.
    pub fn may_change_map_in(&self, slot: u64) -> bool {
        let (governance, tip) = (self.state.governance(), self.state.tip());
        slot == self.state.last_open_slot()
            && (governance.has_live_edit_of_the_map(tip.close_time_ms)
                || self.has_restart_of_the_map())
    }

    /// Whether our operator has installed a restart of the map in force.
    pub fn has_restart_of_the_map(&self) -> bool {
        let map = self.state.tip().trust_map;
        self.config.restarts.of_map(map).next().is_some()
    }

    /// The last slot that we take part in. The value of a ledger that changes the trust map names its header, which can be
    /// worked out only from the ledger before. So a slot that may do so waits until it is the first.
    pub fn last_slot_to_open(&self) -> u64 {
        let last = self.state.last_open_slot();
        last - u64::from(last > self.tip() + 1 && self.may_change_map_in(last))
    }

    /// What the value of an open slot may name if its ledger leaves the map as it is: the hash of the header one window before.
    pub fn earlier_outcome(&self, slot: u64) -> Option<Hash> {
        // One that cannot be read is for the repair to find.
        let header = self.chain.header(slot.checked_sub(self.window())?).ok()??;
        Some(header.hash())
    }

    /// Whether `value` is fit for a ledger that leaves the map as it is.
    pub fn has_ordinary_outcome(&self, value: &Value) -> bool {
        value.outcome.is_none() || value.outcome == self.earlier_outcome(value.sequence)
    }

    pub fn charter(&self) -> &'a Charter {
        &self.state.rulebook().charter
    }

    /// The most bytes that the firm of `node` may put in a ledger, and may send in a second.
    pub fn ceiling_of(&self, node: &PublicKey) -> u64 {
        match self.roster().id(node) {
            Some(id) => (self.state.rulebook()).ceiling_of(&self.roster().firm(id).name),
            None => self.charter().max_firm_bytes,
        }
    }

    pub fn own_ceiling(&self) -> u64 {
        self.ceiling_of(&self.key)
    }

    pub fn roster(&self) -> &'a Roster {
        &self.membership.roster
    }

    /// Whether batches go by way of forwarders, and proposals as outlines. A small network would gain nothing by that.
    pub fn spreads(&self) -> bool {
        self.roster().node_count() >= self.config.tuning.spread_from_nodes
    }

    pub fn ping(&self) -> Message {
        Message::Ping(Ping::new(&self.config.seed, self.now.wall_ms))
    }

    /// Whether a ping that has come back in a pong is one that we sent.
    pub fn has_sent(&self, ping: &Ping) -> bool {
        *ping == Ping::new(&self.config.seed, ping.sent_ms)
    }

    pub fn key_of(&self, node: NodeId) -> PublicKey {
        self.roster().key(node)
    }

    /// Whether a proposal with this value is not too far ahead of our clock to vote for.
    pub fn is_timely(&self, value: &Value) -> bool {
        self.chain
            .clock()
            .is_acceptable(value.close_time_ms, self.now)
    }

    /// Whether we can take part in slots, voting or not. Otherwise we can only replay what others have sealed.
    pub fn can_follow_slots(&self) -> bool {
        self.membership.me.is_some() && self.has_all_outputs
    }

    /// The validators that keep up with the ledgers.
    pub fn present(&self) -> NodeSet {
        self.present_for(self.tip() + 1)
    }

    /// Those that are near enough to `slot` to take part. Every validator tells every node of its tip once in a window,
    /// and going back two windows leaves time for that to arrive, so that nodes agree on the answer.
    pub fn present_for(&self, slot: u64) -> NodeSet {
        let others = self.peers.at_least(slot.saturating_sub(self.windows(2)));
        (others | self.membership.only_me()) & self.roster().validators()
    }

    /// The validators that say that they have closed a ledger after all our open slots.
    pub fn beyond_our_window(&self) -> NodeSet {
        self.peers.at_least(self.tip() + self.window() + 1) & self.roster().validators()
    }

    /// The nodes that say that they can run the version of the protocol after the one in force.
    pub fn upgraded(&self) -> NodeSet {
        let next = self.charter().protocol.saturating_add(1);
        let others = self.peers.able_to_run(next);
        if self.config.newest_protocol >= next {
            others | self.membership.only_me()
        } else {
            others
        }
    }

    /// The peers that do not seem to be cut off from us.
    pub fn recently_heard(&self) -> NodeSet {
        self.peers
            .heard_since(self.now.steady_ms.saturating_sub(UNHEARD_MS))
    }

    /// The validators that can be relied on to pass a batch on.
    pub fn fit(&self) -> NodeSet {
        self.present() & self.recently_heard()
    }

    /// Whether `nodes` belong to no more firms than the safety margin.
    pub fn could_all_lie(&self, nodes: NodeSet) -> bool {
        let (parties, mut seen) = (self.roster().parties(), BTreeSet::new());
        let mut firms = nodes.iter().filter(|it| seen.insert(parties.party_of(*it)));
        firms.nth(self.charter().safety_margin as usize).is_none()
    }

    /// Whether a blocking set is this many windows ahead. Liars alone cannot make it so.
    pub fn is_behind_by(&self, windows: u64) -> bool {
        self.is_behind_by_ledgers(self.windows(windows))
    }

    pub fn is_behind_by_ledgers(&self, ledgers: u64) -> bool {
        let ahead = self.peers.at_least(self.tip() + ledgers);
        !ahead.is_empty() && self.membership.is_blocking(&ahead)
    }

    /// Whether `peers` are a blocking set, or all that we hear. A node behind relays may have too few peers to block it. If all
    /// of those lie they can cut it off anyway, so it loses nothing by believing them about its link.
    pub fn can_believe(&self, peers: NodeSet) -> bool {
        !peers.is_empty()
            && (self.membership.is_blocking(&peers)
                || self.membership.me.is_some() && self.speaking().is_subset(&peers))
    }

    /// Whether we could close no slot without relays.
    pub fn hears_no_slice(&self) -> bool {
        let silent = self.membership.trusted() - self.speaking() - self.membership.only_me();
        !silent.is_empty() && self.membership.is_blocking(&silent)
    }

    /// The peers whose links have lately worked both ways.
    pub fn neighbours(&self) -> NodeSet {
        (self.peers).measured_since(self.now.steady_ms.saturating_sub(2 * PING_ALL_MS))
    }

    /// Every peer that reaches us, even while the network rests and they send only pings.
    fn speaking(&self) -> NodeSet {
        (self.peers).spoken_since(self.now.steady_ms.saturating_sub(2 * PING_ALL_MS))
    }
}
