//! Which payments go to a second node, and when the first has lost its place.
//!
//! A node can say that it has taken payments on, and then drop them or sit on them. Time alone cannot show that, since
//! the network may be slow, and copying every payment would double what the network carries. So only a few of the late
//! ones are copied, as probes. A slow network settles payments in about the order in which they were sent. If a probe is
//! settled while earlier payments still wait, the trouble is with their node.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use trellis_ledger::{Hash, Payment};

/// No payment is copied before it has waited this long.
const LATE: Duration = Duration::from_millis(200);
/// A probe is earned in this time, however many payments there are.
const PROBE_TIME: Duration = Duration::from_millis(200);
const MOST_SAVED_PROBES: u32 = 8;
/// The outbox has sent a payment again several times by then.
const FORGOTTEN: Duration = Duration::from_secs(8);
/// It takes this many payments that the favourite gets through to make up for one that it has left behind. So a node that
/// drops enough to show in the p99 falls ever further into debt.
const DEBT_OF_A_DROP: usize = 100;
/// What a favourite may owe and keep its place. An honest node loses a request now and then.
const MOST_DEBT: usize = 8 * DEBT_OF_A_DROP;

struct Sent {
    id: Hash,
    payment: Payment,
    node: usize,
    at: Instant,
    is_copied: bool,
}

/// Payments to send again, each with the node that it first went to.
pub type Copies = Vec<(usize, Payment)>;

pub struct Hedges {
    /// Those that are not settled, oldest first.
    waiting: VecDeque<Sent>,
    /// In units of [`PROBE_TIME`], as of `earned_at`.
    saved: Duration,
    earned_at: Instant,
    /// The favourite, and what it owes for the payments that it has left behind.
    debt: (usize, usize),
}

impl Hedges {
    pub fn new(now: Instant) -> Hedges {
        Hedges {
            waiting: VecDeque::new(),
            saved: MOST_SAVED_PROBES * PROBE_TIME,
            earned_at: now,
            debt: (0, 0),
        }
    }

    pub fn note_sent(&mut self, id: Hash, payment: Payment, node: usize, at: Instant) {
        self.waiting.push_back(Sent {
            id,
            payment,
            node,
            at,
            is_copied: false,
        });
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    /// For when it is not known which have been settled. Otherwise those would seem to have been left behind.
    pub fn forget_all(&mut self) {
        self.waiting.clear();
    }

    /// The newest of the late payments, since those can overtake the most.
    pub fn probes(&mut self, now: Instant) -> Copies {
        let earned = now - std::mem::replace(&mut self.earned_at, now);
        self.saved = (self.saved + earned).min(MOST_SAVED_PROBES * PROBE_TIME);
        let older_than = |age| self.waiting.partition_point(|sent| now - sent.at >= age);
        let (forgotten, late) = (older_than(FORGOTTEN), older_than(LATE));
        let mut copies = Copies::new();
        for sent in self.waiting.range_mut(forgotten..late).rev() {
            if self.saved < PROBE_TIME {
                break;
            } else if !sent.is_copied {
                self.saved -= PROBE_TIME;
                copies.push(sent.copy());
            }
        }
        self.waiting.drain(..forgotten);
        copies
    }

    /// Takes in a posting. Returns the payments that it has left behind, and whether `favourite` has lost its place.
    pub fn settle(
        &mut self,
        is_applied: impl Fn(&Hash) -> bool,
        favourite: usize,
    ) -> (Copies, bool) {
        let (mut overtaken_until, mut unaided) = (None, 0);
        self.waiting.retain(|sent| {
            let is_settled = is_applied(&sent.id);
            if is_settled {
                // Payments that go the same way at about the same time may well arrive in another order.
                let lead = if sent.is_copied { Duration::ZERO } else { LATE };
                overtaken_until = overtaken_until.max(sent.at.checked_sub(lead));
                unaided += usize::from(!sent.is_copied && sent.node == favourite);
            }
            !is_settled
        });
        let is_overtaken = |sent: &Sent| Some(sent.at) <= overtaken_until;
        let favourites = |sent: &&Sent| !sent.is_copied && sent.node == favourite;
        let left_behind = self.waiting.iter().filter(favourites);
        let left_behind = left_behind.filter(|sent| is_overtaken(sent)).count();
        let owed = if self.debt.0 == favourite {
            self.debt.1
        } else {
            0
        };
        let owed = (owed + DEBT_OF_A_DROP * left_behind).saturating_sub(unaided);
        let has_lost = left_behind > unaided || owed > MOST_DEBT;
        self.debt = (favourite, if has_lost { 0 } else { owed });
        let due = self.waiting.iter_mut().filter(|sent| {
            !sent.is_copied && (is_overtaken(sent) || (has_lost && sent.node == favourite))
        });
        (due.map(Sent::copy).collect(), has_lost)
    }
}

impl Sent {
    fn copy(&mut self) -> (usize, Payment) {
        self.is_copied = true;
        (self.node, self.payment.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use trellis_ledger::{Output, PaymentBuilder, SecretKey};

    use super::*;

    /// For 20 s a gateway pays every `gap_ms`. Ledgers close every 50 ms, and apply what reached the network `network_ms`
    /// ago. Node 0 holds each payment for `held_ms` first. Returns the longest wait, the share that was copied in
    /// percent, and the last favourite.
    fn play(gap_ms: u64, network_ms: u64, held_ms: u64) -> (u64, u64, usize) {
        play_where(gap_ms, network_ms, |_| held_ms)
    }

    /// How long node 0 holds a payment depends on when that was sent.
    fn play_where(gap_ms: u64, network_ms: u64, held_ms: impl Fn(u64) -> u64) -> (u64, u64, usize) {
        let (began, key) = (Instant::now(), SecretKey::from_seed([1; 32]));
        let (mut hedges, mut favourite) = (Hedges::new(began), 0);
        let id_of = |ms: u64| Hash(std::array::from_fn(|place| ms.to_le_bytes()[place % 8]));
        let delay_ms = |node, ms| network_ms + if node == 0 { held_ms(ms) } else { 0 };
        // When each is applied, by when it was sent, which it also carries as its expiry.
        let mut due = BTreeMap::<u64, u64>::new();
        let (mut longest_ms, mut copied) = (0, 0);
        for ms in 0..40_000 {
            let now = began + Duration::from_millis(ms);
            if ms < 20_000 && ms % gap_ms == 0 {
                let draft = PaymentBuilder {
                    expiry_ms: ms,
                    inputs: vec![0],
                    outputs: vec![Output {
                        owner: key.public(),
                        asset: 0,
                        amount: 1,
                    }],
                    ..Default::default()
                };
                let payment = draft.sign(&Hash::default(), &[&key]).unwrap();
                hedges.note_sent(id_of(ms), payment, favourite, now);
                due.insert(ms, ms + delay_ms(favourite, ms));
            }
            let mut copies = hedges.probes(now);
            if ms % 50 == 0 {
                let applied = Vec::from_iter(due.extract_if(.., |_, due_ms| *due_ms <= ms));
                longest_ms = longest_ms.max(applied.first().map_or(0, |(sent, _)| ms - sent));
                let is_applied = |id: &Hash| applied.iter().any(|(sent, _)| id_of(*sent) == *id);
                let (behind, has_lost) = hedges.settle(is_applied, favourite);
                copies.extend(behind);
                favourite ^= usize::from(has_lost);
            }
            for (node, payment) in copies {
                let due_ms = due.entry(payment.view().expiry_ms());
                due_ms.and_modify(|due_ms| *due_ms = (*due_ms).min(ms + delay_ms(node ^ 1, ms)));
                copied += 1;
            }
        }
        assert!(due.is_empty(), "{} were never applied", due.len());
        (longest_ms, 100 * copied * gap_ms / 20_000, favourite)
    }

    #[test]
    fn a_node_that_drops_or_delays_payments_costs_under_half_a_second() {
        for gap_ms in [5, 100, 150, 190, 330, 450, 1_000] {
            for held_ms in [400, 1_500, 60_000] {
                let (longest_ms, ..) = play(gap_ms, 50, held_ms);
                assert!(
                    longest_ms < 50 + 500,
                    "{longest_ms} ms, paying every {gap_ms} and held for {held_ms}"
                );
            }
        }
    }

    #[test]
    fn on_a_slow_network_it_costs_one_more_trip_and_loses_its_place() {
        let (longest_ms, _, favourite) = play(5, 1_000, 60_000);
        assert!(longest_ms < 2 * 1_000 + 500, "{longest_ms} ms");
        assert_eq!(favourite, 1);
    }

    #[test]
    fn a_node_that_drops_only_some_payments_loses_its_place_too() {
        for one_in in [3, 10, 50] {
            let held_ms = |ms| if ms % (5 * one_in) == 0 { 60_000 } else { 0 };
            let (.., favourite) = play_where(5, 1_000, held_ms);
            assert_eq!(favourite, 1, "it dropped one in {one_in}");
        }
    }

    /// Until a copy has been confirmed, a drop looks like a slow network.
    #[test]
    #[should_panic(expected = "on top of the network's")] // Expected to fail: bug 84.
    fn on_a_slow_network_too_it_costs_under_half_a_second() {
        let extra_ms = play(5, 1_000, 60_000).0 - 1_000;
        assert!(extra_ms < 500, "{extra_ms} ms on top of the network's");
    }

    #[test]
    fn a_network_that_is_only_slow_gets_few_copies_and_the_favourite_stays() {
        for network_ms in [50, 1_000, 5_000] {
            let (_, percent, favourite) = play(5, network_ms, 0);
            assert!(percent <= 5 && favourite == 0, "{percent}% were copied");
        }
    }
}
