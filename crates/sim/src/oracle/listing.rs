//! An honest leader lists only batches that a quorum has acknowledged to it, for that slot, but for a few of each firm that
//! hold only payments.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Hash, Ledger, PublicKey, State};
use trellis_quorum::NodeSet;
use trellis_replica::{Message, Outline};

use super::{Verdict, ensure};

/// The most that a proposal may list of one firm without a quorum's word...
const EARLY_BYTES: usize = 128 << 10;
/// ...unless most of this many ledgers have each just taken half as much...
const STEADY_LEDGERS: u64 = 9;
/// ...and then this.
const STEADY_EARLY_BYTES: usize = 768 << 10;
/// A ledger's batch counts as no less.
const LEAST_BATCH_BYTES: usize = 4 << 10;

type Name = [u8; 16];

#[derive(Default)]
pub struct Listings {
    /// Every batch that anyone has sent.
    batches: BTreeMap<Name, Hash>,
    /// Those that hold payments and nothing else, oldest first, with their lanes and sizes.
    of_payments: Vec<(Hash, PublicKey, usize)>,
    /// By machine and slot, who has told that machine that it holds each batch.
    told: BTreeMap<(usize, u64), BTreeMap<Name, Vec<PublicKey>>>,
    /// The lanes and sizes of each ledger's batches.
    taken: BTreeMap<u64, Vec<(PublicKey, usize)>>,
}

impl Listings {
    pub fn on_sent(&mut self, message: &Message) {
        for batch in message.batches() {
            let hash = batch.hash();
            let is_new = self.batches.insert(hash.0.as_chunks().0[0], hash).is_none();
            if is_new && batch.payment_count() > 0 && batch.notices().is_empty() {
                self.of_payments.push((hash, batch.lane(), batch.size()));
            }
        }
    }

    pub fn on_received(&mut self, network: &Hash, at: usize, from: &PublicKey, message: &Message) {
        if let Message::Acknowledgement(word) = message
            && (word.voter == *from || word.is_signed(network))
        {
            let told = self.told.entry((at, word.slot)).or_default();
            for name in &word.batches {
                told.entry(*name).or_default().push(word.voter);
            }
        }
    }

    pub fn on_closed(&mut self, at: usize, ledger: &Ledger) {
        let (sequence, batches) = (ledger.header.sequence, ledger.batches.iter());
        self.told.remove(&(at, sequence));
        let sizes = batches.map(|it| (it.lane(), it.size().max(LEAST_BATCH_BYTES)));
        self.taken.insert(sequence, sizes.collect());
    }

    /// For a leader whose last ledger was one of the `tips`. One that no node has published yet may have any size.
    fn early_bytes(&self, tips: RangeInclusive<u64>, is_own: impl Fn(&PublicKey) -> bool) -> usize {
        let taken = |sequence: u64| {
            let Some(batches) = self.taken.get(&sequence) else {
                return STEADY_EARLY_BYTES * usize::from(sequence > 0);
            };
            batches
                .iter()
                .filter(|it| is_own(&it.0))
                .map(|it| it.1)
                .sum()
        };
        let median = |tip: u64| {
            let ledgers = (0..STEADY_LEDGERS).map(|age| taken(tip.saturating_sub(age)));
            let mut sizes: Vec<usize> = ledgers.collect();
            sizes.sort_unstable();
            sizes[sizes.len() / 2]
        };
        (2 * tips.map(median).max().unwrap_or(0)).clamp(EARLY_BYTES, STEADY_EARLY_BYTES)
    }

    /// `roster` is the map whose quorums count in the outline's slot. The leader's own word needs no message.
    pub fn check(&self, at: usize, roster: &Roster, state: &State, outline: &Outline) -> Verdict {
        let (slot, leader) = (outline.value.sequence, &outline.value.proposer);
        let hold_a_quorum = |voters: &[PublicKey]| {
            let nodes = voters.iter().chain([leader]).filter_map(|it| roster.id(it));
            !(roster
                .fbas()
                .greatest_quorum(&nodes.collect(), &NodeSet::EMPTY))
            .is_empty()
        };
        let told = self.told.get(&(at, slot)).into_iter().flatten();
        let backed = BTreeSet::from_iter(told.filter_map(|(name, voters)| {
            (self.batches.get(name)).filter(|it| outline.lists(it) && hold_a_quorum(voters))
        }));
        let (mut allowed, listed) = (backed.len(), outline.batches.len());
        let mut early_bytes = BTreeMap::new();
        let early = self.of_payments.iter().rev();
        let early = early.filter(|(hash, ..)| outline.lists(hash) && !backed.contains(hash));
        for (_, lane, size) in early.take(listed.saturating_sub(allowed)) {
            let firm_of = |lane: &PublicKey| roster.id(lane).map(|it| roster.firm_index(it));
            let bytes = early_bytes.entry(firm_of(lane)).or_insert(0);
            *bytes += size;
            let tips = slot.saturating_sub(state.window())..=state.tip().sequence;
            let most = || self.early_bytes(tips, |it| firm_of(it) == firm_of(lane));
            allowed += usize::from(*bytes <= EARLY_BYTES || *bytes <= most());
        }
        ensure!(
            allowed >= listed || hold_a_quorum(&[]),
            Listing,
            "it lists {listed} batches in slot {slot}, and only {allowed} of them have a quorum or may be early"
        );
        Ok(())
    }
}
