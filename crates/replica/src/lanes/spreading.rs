//! Getting a batch to every node without uploading it to every node.
//!
//! A busy lane sends one copy to each other firm, and the node that gets it passes it on to its colleagues. That
//! go-between can fail only its own firm. Its colleagues cannot tell its fault from the author's, so before they blame
//! a lane they ask to be sent to directly.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, PublicKey};
use trellis_quorum::NodeSet;

use crate::peers::Cost;
use crate::{Halt, Message, Now, Replica};

/// A lane's rate is taken over about this long.
const RATE_WINDOW_MS: u64 = 4_000;
/// Each batch passed on uses up credit that we have with our colleagues, and our votes need the rest.
const MOST_PASSED_ON_A_SECOND: u64 = 250;
/// For how many ledgers a firm that asked is sent to directly.
const DIRECT_LEDGERS: u64 = 32;
/// One miss is often an author with a full uplink, which more copies would only make worse. Two this close are not.
const MISSES_APART_LEDGERS: u64 = 4;
/// Batches that were spread before the author heard our request can turn up in this many more ledgers.
const IN_FLIGHT_LEDGERS: u64 = 3;

#[derive(Default)]
pub(crate) struct Spreading {
    /// About what our lane cut in the window that ended at `cut_ms`.
    recent_bytes: u64,
    cut_ms: u64,
    turn: usize,
    /// A second, and how many batches we have passed on in it.
    passed_on: (u64, u64),
    /// Nodes that want our batches directly, and up to which ledger.
    owed: BTreeMap<PublicKey, u64>,
    /// Lanes that we want directly, and the ledger at which we first said so.
    asked: BTreeMap<PublicKey, u64>,
    /// The last ledger in which each lane had a batch that never came by itself.
    missed: BTreeMap<PublicKey, u64>,
}

impl Spreading {
    /// Returns the lane's bytes a second, with this batch.
    fn count_cut(&mut self, now: Now, bytes: usize) -> u64 {
        let left_ms = RATE_WINDOW_MS.saturating_sub(now.steady_ms.saturating_sub(self.cut_ms));
        (self.recent_bytes, self.cut_ms) = (
            self.recent_bytes * left_ms / RATE_WINDOW_MS + bytes as u64,
            now.steady_ms,
        );
        self.recent_bytes * 1_000 / RATE_WINDOW_MS
    }

    fn may_pass_on(&mut self, now: Now) -> bool {
        let (second, (counted, count)) = (now.steady_ms / 1_000, self.passed_on);
        self.passed_on = (second, if second == counted { count + 1 } else { 1 });
        self.passed_on.1 <= MOST_PASSED_ON_A_SECOND
    }
}

impl Replica {
    /// Sends out a batch of our own lane.
    pub(super) fn publish(&mut self, now: Now, batch: &Batch) {
        let rate = self.spreading.count_cut(now, batch.size());
        let is_busy = rate >= self.config.tuning.spread_from_bytes_per_s;
        let (go_betweens, served) = if is_busy {
            self.go_betweens()
        } else {
            Default::default()
        };
        self.send_to(self.peers.linked() - served, Message::Batch(batch.clone()));
        self.send_to(go_betweens, Message::Spread(batch.clone()));
    }

    /// One node of each firm that can do with one copy, and all the nodes of those firms.
    fn go_betweens(&mut self) -> (NodeSet, NodeSet) {
        self.spreading.turn += 1;
        let (roster, tip, present) = (&self.seat.roster, self.tip(), self.present());
        let owed = self
            .spreading
            .owed
            .iter()
            .filter(|(_, until)| **until > tip)
            .filter_map(|(key, _)| roster.id(key));
        // A leader that lacks one batch and lists the next passes the first by, so no go-between stands before one.
        let direct = self.seat.colleagues | self.coming_leaders(present) | owed.collect();
        let (mut go_betweens, mut served) = (NodeSet::EMPTY, NodeSet::EMPTY);
        for firm in 0..roster.map().firms.len() {
            let nodes = roster.nodes_of(firm);
            let able = nodes & present;
            if nodes.len() > 1 && !able.is_empty() && (nodes & direct).is_empty() {
                go_betweens = go_betweens
                    | able
                        .iter()
                        .skip((self.spreading.turn + firm) % able.len())
                        .take(1)
                        .collect();
                served = served | nodes;
            }
        }
        (go_betweens, served)
    }

    pub(crate) fn on_spread(
        &mut self,
        now: Now,
        from: &PublicKey,
        batch: Batch,
    ) -> Result<(), Halt> {
        let from_colleague = self
            .seat
            .roster
            .id(from)
            .is_some_and(|node| self.seat.colleagues.contains(node));
        self.take_in(now, from, batch.clone(), from_colleague)?;
        // Only what the pool took goes further, so an author's budget bounds this too.
        let Some(held) = self
            .pool
            .held
            .get_mut(&batch.hash())
            .filter(|_| batch.lane() == *from)
        else {
            return Ok(());
        };
        if !std::mem::replace(&mut held.passed_on, true)
            && self.peers.charge_if_spare(
                now,
                from,
                Cost::of_relaying(self.seat.colleagues.len(), batch.size()),
            )
            && self.spreading.may_pass_on(now)
        {
            self.send_to(self.seat.colleagues, Message::Spread(batch));
        }
        Ok(())
    }

    pub(crate) fn on_want_direct(&mut self, from: PublicKey, until: u64) {
        if self.seat.roster.id(&from).is_some() {
            self.spreading
                .owed
                .insert(from, until.min(self.tip() + 2 * DIRECT_LEDGERS));
        }
    }

    /// The lanes that kept a batch that was proposed in this slot from us, where no go-between can be to blame. Where one could be, this
    /// asks the author to go around it.
    pub(crate) fn find_withholders(&mut self, sequence: u64) -> BTreeSet<PublicKey> {
        self.spreading.owed.retain(|_, until| *until > sequence);
        self.spreading
            .asked
            .retain(|_, since| *since + DIRECT_LEDGERS > sequence);
        self.spreading
            .missed
            .retain(|_, last| *last + MISSES_APART_LEDGERS >= sequence);
        let mut lanes = self.pool.undelivered_lanes(self.open.listed_batches());
        lanes.retain(|lane| self.peers.is_linked(lane));
        if self.seat.colleagues.len() > 1 {
            lanes.retain(|lane| self.insist(*lane, sequence));
        }
        lanes
    }

    /// Returns whether `lane` has had the time to heed us.
    fn insist(&mut self, lane: PublicKey, sequence: u64) -> bool {
        let is_again = self.spreading.missed.insert(lane, sequence).is_some();
        if !is_again && !self.spreading.asked.contains_key(&lane) {
            return false;
        }
        let since = *self.spreading.asked.entry(lane).or_insert(sequence);
        // Said at every miss, since the author may have restarted.
        self.send(
            lane,
            Message::WantDirect {
                until: since + DIRECT_LEDGERS,
            },
        );
        sequence > since + IN_FLIGHT_LEDGERS
    }
}
