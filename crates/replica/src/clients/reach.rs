//! Finding out within about a second that we are cut off, so that waiting clients can still make the next ledger elsewhere.
//!
//! When a route fails nobody is told, and between two slots silence is usual. So a node that owes answers pings one
//! trusted peer after another. When a ping stays unanswered it calls the roll of them all, and if most are silent it
//! tells its clients. A ping goes both ways, so this also finds a node that hears but is not heard.

use std::collections::BTreeMap;

use trellis_ledger::{Ledger, PublicKey};
use trellis_quorum::NodeSet;

use crate::{Halt, Message, Now, Replica, TryLater};

const PROBE_GAP_MS: u64 = 250;
/// A peer that owes an answer is not probed for this long, or one silent region would keep everyone calling the roll.
const LEFT_ALONE_MS: u64 = 10_000;
/// After a turn of our own that came late, silence is more likely slowness that we share.
const CALM_MS: u64 = 1_000;
const FIRST_ROUND_TRIP_MS: u64 = 400;
/// However slow answers have been, a cut is found within three seconds.
const MOST_MEAN_MS: u64 = 600;
/// A later answer was held up by a cut, and says nothing of the way.
const LONGEST_ROUND_TRIP_MS: u64 = 3_000;
/// What we sent before we were cut off is in a ledger this soon, if ever.
const IN_FLIGHT_LEDGERS: u64 = 2;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Verdict {
    #[default]
    Reached,
    /// Since this tip.
    CutOff(u64),
    /// We were, from this tip on, but have been too slow ourselves to tell whether we still are.
    Unsure(u64),
    /// The roll goes unanswered, but ledgers take our batches. Were we to refuse, so might every node of a sparse network.
    Relayed,
}

struct RollCall {
    began_ms: u64,
    asked: NodeSet,
}

#[derive(Default)]
pub(crate) struct Reach {
    verdict: Verdict,
    /// When each peer was sent the first ping that it has yet to answer.
    owing: BTreeMap<PublicKey, u64>,
    /// A running mean, so that patience follows the network.
    round_trip_ms: Option<u64>,
    probed_ms: u64,
    roll_call: Option<RollCall>,
    /// Pings from before this cast no more suspicion.
    settled_ms: u64,
    /// The slot for which we last cut an empty batch.
    tested_slot: u64,
}

impl Reach {
    pub fn answered(&mut self, now: Now, peer: &PublicKey) {
        let Some(sent_ms) = self.owing.remove(peer) else {
            return;
        };
        let (took_ms, mean_ms) = (now.steady_ms.saturating_sub(sent_ms), self.round_trip_ms());
        // A short cut looks like a slow network. One quick answer shows that it was none.
        let mean_ms = if took_ms <= FIRST_ROUND_TRIP_MS {
            mean_ms.min(FIRST_ROUND_TRIP_MS)
        } else {
            mean_ms
        };
        if took_ms <= LONGEST_ROUND_TRIP_MS {
            self.round_trip_ms = Some(MOST_MEAN_MS.min((7 * mean_ms + took_ms) / 8));
        }
    }

    pub fn forget(&mut self, peer: &PublicKey) {
        self.owing.remove(peer);
    }

    pub fn is_cut_off(&self) -> bool {
        matches!(self.verdict, Verdict::CutOff(_))
    }

    fn round_trip_ms(&self) -> u64 {
        self.round_trip_ms.unwrap_or(FIRST_ROUND_TRIP_MS)
    }

    /// When the oldest probe that is still out becomes a reason to call the roll.
    fn suspicion_ms(&self) -> Option<u64> {
        let sent_ms = self
            .owing
            .values()
            .filter(|sent_ms| **sent_ms >= self.settled_ms)
            .min()?;
        Some(sent_ms + 150 + self.round_trip_ms() * 3 / 2)
    }

    /// A false alarm makes clients send everything twice, so a roll call gets more time than a probe.
    fn patience_ms(&self) -> u64 {
        300 + 2 * self.round_trip_ms()
    }
}

impl Replica {
    pub(crate) fn step_reach(&mut self, now: Now) -> Result<(), Halt> {
        // In a rush every node is slow, and copies are the last thing that it needs.
        if self.is_rationing()
            || self
                .resumed_ms(now)
                .is_some_and(|at_ms| now.steady_ms < at_ms + CALM_MS)
        {
            // Peers that owe are not probed, so after a roll call nobody would be.
            self.reach.owing.clear();
            self.reach.roll_call = None;
            if let Verdict::CutOff(since) = self.reach.verdict {
                self.reach.verdict = Verdict::Unsure(since);
            }
            return Ok(());
        }
        if let Some(RollCall { began_ms, asked }) = self.reach.roll_call {
            // The answers that end a cut are seconds late, and make us that patient. Clients need not wait it out.
            let is_mended = self.reach.is_cut_off() && !self.is_unanswered(asked);
            if !is_mended && !self.is_due(now, began_ms + self.reach.patience_ms()) {
                return Ok(());
            }
            self.reach.roll_call = None;
            self.judge_roll_call(now, asked)?;
        }
        let is_suspicious = self
            .reach
            .suspicion_ms()
            .is_some_and(|at_ms| self.is_due(now, at_ms));
        if is_suspicious || self.reach.verdict != Verdict::Reached {
            let asked = self.witnesses();
            self.ping(now, asked | self.packers_to_call());
            self.reach.roll_call = Some(RollCall {
                began_ms: now.steady_ms,
                asked,
            });
            self.wake_at(now.steady_ms + self.reach.patience_ms());
        } else if self.pending.len() > 0 && self.is_due(now, self.reach.probed_ms + PROBE_GAP_MS) {
            self.probe(now);
        }
        Ok(())
    }

    /// The peers whom we trust, but for our own firm's, which are likely to be cut off with us.
    fn witnesses(&self) -> NodeSet {
        let trusted = self.seat.me.map_or(NodeSet::EMPTY, |me| {
            self.seat.roster.fbas().quorum_set(me).members()
        });
        (trusted & self.peers.linked()) - self.seat.colleagues
    }

    /// A watcher's way into ledgers leads through its firm's validators.
    fn packers_to_call(&self) -> NodeSet {
        let packers = self.seat.colleagues & self.seat.roster.validators() & self.peers.linked();
        if self.seat.validator().is_some() {
            NodeSet::EMPTY
        } else {
            packers
        }
    }

    fn probe(&mut self, now: Now) {
        self.reach
            .owing
            .retain(|_, sent_ms| now.steady_ms < *sent_ms + LEFT_ALONE_MS);
        let free: Vec<_> = (self.witnesses() - self.owing()).iter().collect();
        let probed = self.dice.pick(&free).into_iter().collect();
        self.ping(now, probed);
        self.reach.probed_ms = now.steady_ms;
        self.wake_at(now.steady_ms + PROBE_GAP_MS);
    }

    fn ping(&mut self, now: Now, nodes: NodeSet) {
        for node in nodes.iter() {
            self.reach
                .owing
                .entry(self.key_of(node))
                .or_insert(now.steady_ms);
        }
        self.send_to(nodes, Message::Ping(now.wall_ms));
    }

    fn owing(&self) -> NodeSet {
        self.reach
            .owing
            .keys()
            .filter_map(|key| self.seat.roster.id(key))
            .collect()
    }

    /// It takes a blocking set, so liars alone cannot make us turn clients away. And it takes most of those asked:
    /// where fewer block us, they probably block everyone, and a client gains nothing by going elsewhere.
    fn is_unanswered(&self, asked: NodeSet) -> bool {
        let silent = asked & self.owing();
        3 * silent.len() > 2 * asked.len() && self.seat.is_blocking(&silent)
    }

    fn judge_roll_call(&mut self, now: Now, asked: NodeSet) -> Result<(), Halt> {
        if !self.is_unanswered(asked) {
            (self.reach.verdict, self.reach.settled_ms) = (Verdict::Reached, now.steady_ms);
            return Ok(());
        }
        let since = match self.reach.verdict {
            Verdict::Reached => Some(self.tip()),
            Verdict::Unsure(since) => Some(since),
            Verdict::CutOff(_) | Verdict::Relayed => None,
        };
        if let Some(since) = since {
            tracing::warn!(
                asked = asked.len(),
                "our peers do not answer, so clients are sent to other nodes"
            );
            self.reach.verdict = Verdict::CutOff(since);
            self.release_clients(TryLater::Stalled);
        }
        // With no payments to carry, only an empty batch can show that there is a way around.
        if self.reach.is_cut_off()
            && self.seat.validator().is_some()
            && self.reach.tested_slot < self.open.sequence
        {
            self.reach.tested_slot = self.open.sequence;
            self.ask_for_relays(now);
            self.cut_batch(now, Vec::new(), &[])?;
        }
        Ok(())
    }

    pub(crate) fn note_reach(&mut self, ledger: &Ledger) {
        let (Verdict::CutOff(since) | Verdict::Unsure(since)) = self.reach.verdict else {
            return;
        };
        let carriers = self
            .seat
            .validator()
            .map_or(self.packers_to_call() - self.owing(), |me| {
                NodeSet::EMPTY.with(me)
            });
        let mut lanes = ledger
            .batches
            .iter()
            .filter_map(|batch| self.seat.roster.id(&batch.lane()));
        if ledger.header.sequence > since + IN_FLIGHT_LEDGERS
            && lanes.any(|lane| carriers.contains(lane))
        {
            self.reach.verdict = Verdict::Relayed;
        }
    }
}
