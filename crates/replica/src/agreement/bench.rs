//! Leaders that looked present, and then failed their turn.
//!
//! Each node keeps its own bench, so no leader can put another on it. But nodes whose benches differ follow different
//! leaders, and split the ballot. So the rules go by what everyone sees, and proof that only some have is passed on.

use std::collections::BTreeMap;

use trellis_ledger::{Batch, Ledger, PublicKey, Value};
use trellis_scp::INFINITY;

use crate::{Message, Now, Replica};

/// For how many slots a leader is passed over after its first failure. Each further one makes it four times as many.
const FIRST_BENCH_SLOTS: u64 = 64;
const LONGEST_BENCH_SLOTS: u64 = 4_096;
/// A batch that we have held this long before a proposal came should have reached its leader too.
const SURELY_ARRIVED_MS: u64 = 1_000;
/// A slot that lasts this many reminders' time has outlasted every led round. What it lacked was a quorum, not a leader.
const BLAMELESS_AFTER: u64 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Offence {
    MissedTurn,
    LeftOutMuch,
    Equivocated,
}

impl Offence {
    fn words(self) -> &'static str {
        match self {
            Offence::MissedTurn => "it missed its turn to lead",
            Offence::LeftOutMuch => "its ledger left out most of what was waiting",
            Offence::Equivocated => "its firm made two proposals for one slot",
        }
    }
}

#[derive(Default)]
pub(crate) struct Bench(BTreeMap<PublicKey, Sentence>);

struct Sentence {
    /// The slot of the offence. Its own order of leaders stays as it was.
    after: u64,
    until: u64,
    slots: u64,
    offence: Offence,
}

impl Bench {
    fn add(&mut self, leader: PublicKey, sequence: u64, offence: Offence) {
        let slots = match self.0.get_mut(&leader) {
            Some(served) if served.until <= sequence => (4 * served.slots).min(LONGEST_BENCH_SLOTS),
            Some(serving) if offence == Offence::Equivocated => return serving.offence = offence,
            Some(_) => return,
            None => FIRST_BENCH_SLOTS,
        };
        tracing::info!(%leader, slots, "passing over a leader: {}", offence.words());
        self.0.insert(
            leader,
            Sentence {
                after: sequence,
                until: sequence + slots,
                slots,
                offence,
            },
        );
    }

    fn has_convicted(&self, leader: &PublicKey, sequence: u64) -> bool {
        self.0
            .get(leader)
            .is_some_and(|it| it.offence == Offence::Equivocated && it.until > sequence)
    }

    /// A leader whose value won was followed by a quorum. Pardoning it brings our view back in line with theirs.
    fn pardon(&mut self, leader: &PublicKey, sequence: u64) {
        // Unless the others have the proof too, and are about to act on it.
        if self
            .0
            .get(leader)
            .is_some_and(|sentence| sentence.after < sequence)
        {
            self.0.remove(leader);
        }
    }

    /// Lets off those whose time is nearest its end. A liar who got every honest leader benched would lead every slot.
    fn keep_at_most(&mut self, most: usize, sequence: u64) {
        let mut serving: Vec<&mut Sentence> = self
            .0
            .values_mut()
            .filter(|it| it.until > sequence)
            .collect();
        serving.sort_by_key(|sentence| sentence.until);
        serving
            .into_iter()
            .rev()
            .skip(most)
            .for_each(|sentence| sentence.until = sequence);
    }

    pub fn benched(&self, sequence: u64) -> impl Iterator<Item = (&PublicKey, &'static str)> {
        let serving = self
            .0
            .iter()
            .filter(move |(_, sentence)| sentence.after < sequence && sequence < sentence.until);
        serving.map(|(key, sentence)| (key, sentence.offence.words()))
    }
}

impl Replica {
    pub(super) fn judge_leaders(&mut self, now: Now, ledger: &Ledger, arrived_ms: u64) {
        let (sequence, winner) = (ledger.header.sequence, ledger.proposal.value.proposer);
        for leader in self.who_missed_their_turn(now, &winner, arrived_ms) {
            self.bench.add(leader, sequence, Offence::MissedTurn);
        }
        if self.left_out_too_much(ledger, arrived_ms) {
            self.bench.add(winner, sequence, Offence::LeftOutMuch);
        } else {
            self.bench.pardon(&winner, sequence);
        }
        for pair in self.open.rival_proposals(&ledger.header.parent) {
            if !self.bench.has_convicted(&pair[0].proposer, sequence) {
                self.convict(&pair[0]);
                self.broadcast(Message::Equivocated(Box::new(pair)));
            }
        }
        self.bench
            .keep_at_most(self.seat.roster.validators().len() / 2, sequence);
    }

    fn who_missed_their_turn(
        &self,
        now: Now,
        winner: &PublicKey,
        arrived_ms: u64,
    ) -> Vec<PublicKey> {
        if self.is_overdue(now, BLAMELESS_AFTER) {
            return Vec::new();
        }
        let (timing, leaders, fit) = (
            self.config.tuning.timing,
            &self.open.leaders,
            self.fit_leaders(self.present()),
        );
        let place = leaders
            .iter()
            .take(timing.led_rounds as usize)
            .position(|node| self.key_of(*node) == *winner);
        // If the winner was on time and had the first ballot, it was first for the others, and our own view is at fault.
        let late = arrived_ms >= self.open.due_ms + timing.first_round_ms / 2;
        let took_over = place
            .is_some_and(|place| (place as u32 + 1..INFINITY).contains(&self.open.scp.counter()));
        let ahead = leaders
            .iter()
            .take(place.unwrap_or(1))
            .filter(|node| (late || took_over) && fit.contains(**node));
        ahead
            .map(|node| self.key_of(*node))
            .filter(|leader| leader != winner)
            .collect()
    }

    pub(crate) fn on_equivocated(&mut self, [first, second]: &[Value; 2]) {
        let is_news = (self.tip()..=self.open.sequence).contains(&first.sequence)
            && !self.bench.has_convicted(&first.proposer, first.sequence);
        // The parent ties a value to this network.
        let parent = if first.sequence == self.tip() {
            self.state.tip().parent
        } else {
            self.state.tip().hash()
        };
        let slot_of = |value: &Value| (value.sequence, value.parent, value.proposer);
        let are_rivals =
            first.parent == parent && slot_of(first) == slot_of(second) && first != second;
        let is_of_a_leader = self.seat.roster.validator(&first.proposer).is_some();
        if is_news && is_of_a_leader && are_rivals && first.is_signed() && second.is_signed() {
            self.convict(first);
            // The liar itself may have sent this, to half of us.
            self.broadcast(Message::Equivocated(Box::new([
                first.clone(),
                second.clone(),
            ])));
            self.open.reconsider_leaders();
        }
    }

    /// No accident makes two proposals, so the rest of the liar's firm would most likely do the same in their turns.
    fn convict(&mut self, value: &Value) {
        let Some(liar) = self.seat.roster.validator(&value.proposer) else {
            return;
        };
        for colleague in self.seat.roster.firm(liar).validators() {
            self.bench
                .add(colleague.key, value.sequence, Offence::Equivocated);
        }
    }

    /// The leader's own firm counts for nothing, or it could pad its ledger. Nor do the firms that had most left out,
    /// as many as may be lying, since a liar can send its batches to everyone but the leader.
    fn left_out_too_much(&self, ledger: &Ledger, arrived_ms: u64) -> bool {
        let (roster, charter) = (&self.seat.roster, &self.genesis.charter);
        let firm_of = |key: &PublicKey| roster.id(key).map(|node| roster.firm_index(node));
        let leading = firm_of(&ledger.proposal.value.proposer);
        let by_firm = |batches: &mut dyn Iterator<Item = &Batch>| {
            let mut bytes = vec![0; roster.map().firms.len()];
            for batch in batches {
                if let Some(firm) = firm_of(&batch.lane()).filter(|firm| Some(*firm) != leading) {
                    bytes[firm] += batch.size() as u64;
                }
            }
            bytes
        };
        let taken: u64 = by_firm(&mut ledger.batches.iter()).iter().sum();
        let mut overlooked = by_firm(
            &mut self
                .pool
                .overlooked(ledger, arrived_ms.saturating_sub(SURELY_ARRIVED_MS)),
        );
        overlooked.sort_unstable();
        let surely: u64 = overlooked
            .iter()
            .rev()
            .skip(charter.safety_margin.max(1) as usize)
            .sum();
        surely > taken && taken < charter.max_firm_bytes / 2
    }
}
