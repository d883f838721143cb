//! The batches that wait for their payments to be checked.
//!
//! A signature costs a quarter as much in a group of a thousand as in one of thirty, so batches are held back to form
//! large groups, until a ledger needs them. The replica's byte budgets bound how many can wait.
//!
//! Firms take turns at filling a group, by deficit round robin, so no firm's batches wait behind another's backlog.
//!
//! One bad signature makes its whole group cost about three times as much. So lanes that have carried one are checked apart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Batch, Checked, Hash, PublicKey};

use super::round_robin::{Debts, Firm, RoundRobin};

const GROUP_PAYMENTS: usize = 1_536;
/// What each firm may have checked in a round.
const QUANTUM_SIGNATURES: u64 = 128;
/// No honest lane's window lets more checks queue than take this long.
const LONGEST_QUEUE_MS: u64 = 2_000;
/// A group that is quicker than this shows no shortage of processors.
const SLOW_GROUP_MS: u64 = 100;
/// After a slow group, a firm with a longer queue is passed over for this long. Votes need the time.
const REST_MS: u64 = 1_000;
const MAX_WAIT_MS: u64 = 500;
/// How long a lane is checked apart after a bad signature. It costs little, so a liar is not let back in soon.
const SUSPICION_MS: u64 = 3_600_000;

/// Its times are by any one steady clock.
#[derive(Default)]
pub struct CheckQueue {
    roster: Option<Arc<Roster>>,
    batches: RoundRobin<Batch>,
    /// Those that a decided ledger waits for. They are not among `batches` or `payments`.
    first: Vec<Batch>,
    debts: Debts,
    payments: usize,
    /// When the first of `batches` will have waited long enough.
    due_ms: Option<u64>,
    /// Until the queue is next empty, groups are checked however small they are.
    is_hurried: bool,
    /// The firm that had the last group of a long queue to itself, and the time by which that group is overdue.
    alone: Option<(Firm, u64)>,
    /// A firm whose batches are passed over, and until when.
    resting: Option<(Firm, u64)>,
    /// The lanes that have carried a bad signature, and when they last did.
    suspects: BTreeMap<PublicKey, u64>,
}

impl CheckQueue {
    /// For [`crate::Effect::Roster`].
    pub fn follow(&mut self, roster: Arc<Roster>) {
        self.roster = Some(roster);
    }

    /// For [`crate::Effect::Check`].
    pub fn push(&mut self, now_ms: u64, batch: Batch) {
        self.payments += batch.payment_count();
        let firm = self.firm_of(&batch);
        self.batches.push(firm, batch.lane(), batch);
        self.due_ms.get_or_insert(now_ms + MAX_WAIT_MS);
    }

    /// For [`crate::Effect::HurryChecks`], and at the deadline.
    pub fn hurry(&mut self) {
        self.is_hurried = !self.batches.is_empty();
    }

    /// For [`crate::Effect::CheckFirst`]. Otherwise a liar could hold up every ledger, with a batch that waits behind its own junk.
    pub fn check_first(&mut self, batches: &BTreeSet<Hash>) {
        // A short queue is checked all at once.
        if self.is_long() || self.resting.is_some() {
            let first = self.take_out(batches);
            self.first.extend(first);
        }
    }

    /// For [`crate::Effect::DropChecks`].
    pub fn take_out(&mut self, batches: &BTreeSet<Hash>) -> Vec<Batch> {
        let taken = self.batches.extract(|it| batches.contains(&it.hash()));
        self.payments -= taken.iter().map(Batch::payment_count).sum::<usize>();
        self.stand_down_if_empty();
        taken
    }

    fn stand_down_if_empty(&mut self) {
        if self.batches.is_empty() {
            (self.due_ms, self.is_hurried, self.resting) = (None, false, None);
        }
    }

    fn is_long(&self) -> bool {
        self.payments >= 2 * GROUP_PAYMENTS
    }

    /// When to call [`CheckQueue::hurry`] if nothing else does.
    pub fn deadline_ms(&self) -> Option<u64> {
        self.due_ms.filter(|_| !self.is_hurried)
    }

    pub fn is_ready(&self) -> bool {
        self.payments >= GROUP_PAYMENTS && self.resting.is_none()
            || self.is_hurried
            || !self.first.is_empty()
    }

    /// What one worker should check next, group by group, if the queue is ready. Of a long queue that is a round or a few, and about one
    /// group's worth at most, so that other cores get the rest and a batch that comes meanwhile waits little. Suspects come last,
    /// since a ledger seldom waits for them.
    pub fn take_groups(&mut self, now_ms: u64) -> Vec<Vec<Batch>> {
        self.resting.take_if(|(_, until_ms)| *until_ms <= now_ms);
        let (is_ready, is_long) = (self.is_ready(), self.is_long());
        (self.suspects).retain(|_, since_ms| now_ms < *since_ms + SUSPICION_MS);
        let (mut taken, mut payments) = (Vec::new(), 0);
        if !self.first.is_empty() {
            while payments < GROUP_PAYMENTS
                && let Some(batch) = self.first.pop()
            {
                payments += batch.payment_count();
                taken.push(batch);
            }
            return self.apart_from_suspects(taken);
        }
        let mut may_begin_rounds = true;
        while is_ready
            && !(is_long && payments >= GROUP_PAYMENTS)
            && let Some(batch) = self.pop(!is_long || may_begin_rounds)
        {
            payments += batch.payment_count();
            // A long queue of small batches must not cost more for each signature, or a node that lags would never catch up.
            let firm = self.firm_of(&batch);
            may_begin_rounds =
                payments < GROUP_PAYMENTS / 2 && self.batches.firms().any(|it| it == firm);
            taken.push(batch);
        }
        self.payments -= payments;
        let mut firms = taken.iter().map(|it| self.firm_of(it));
        let alone = firms
            .next()
            .filter(|first| is_long && firms.all(|it| it == *first));
        let allowed_ms = LONGEST_QUEUE_MS * payments as u64 / self.payments.max(1) as u64;
        self.alone = alone.map(|firm| (firm, now_ms + allowed_ms.max(SLOW_GROUP_MS)));
        self.stand_down_if_empty();
        if let Some((_, until_ms)) = self.resting
            && is_ready
            && !self.has_work()
        {
            (self.due_ms, self.is_hurried) = (Some(until_ms), false);
        }
        self.apart_from_suspects(taken)
    }

    fn apart_from_suspects(&self, batches: Vec<Batch>) -> Vec<Vec<Batch>> {
        let (suspects, others) = (batches.into_iter())
            .partition::<Vec<_>, _>(|it| self.suspects.contains_key(&it.lane()));
        Vec::from_iter([others, suspects].into_iter().filter(|it| !it.is_empty()))
    }

    fn firm_of(&self, batch: &Batch) -> Firm {
        Firm::of(self.roster.as_deref(), &batch.lane())
    }

    fn has_work(&self) -> bool {
        self.batches
            .firms()
            .any(|firm| self.resting.is_none_or(|it| it.0 != firm))
    }

    fn pop(&mut self, may_begin_rounds: bool) -> Option<Batch> {
        let resting = self.resting.map(|it| it.0);
        while self.has_work() {
            if let Some((firm, batch)) = self
                .batches
                .pop(|it, _| Some(it) != resting && self.debts.of(it) < QUANTUM_SIGNATURES)
            {
                self.debts
                    .charge(firm, batch.payments().map(|it| it.weight()).sum());
                return Some(batch);
            }
            self.debts.grant(QUANTUM_SIGNATURES);
            if !may_begin_rounds {
                break;
            }
        }
        None
    }

    pub fn on_checked(&mut self, now_ms: u64, batch: &Batch, checked: &[Checked]) {
        let firm = self.firm_of(batch);
        if let Some((_, overdue_ms)) = self.alone.take_if(|it| it.0 == firm)
            && now_ms >= overdue_ms
        {
            self.resting = Some((firm, now_ms + REST_MS));
        }
        if !checked.iter().all(Checked::is_signed) {
            self.suspects.insert(batch.lane(), now_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use trellis_ledger::{Output, PaymentBuilder, SecretKey, check_batches};

    use super::*;

    const NETWORK: Hash = Hash([7; 32]);

    fn batch(lane: u8, number: u64, is_well_signed: bool) -> Batch {
        let key = SecretKey::from_seed([lane; 32]);
        let payment = PaymentBuilder {
            inputs: vec![number],
            outputs: vec![Output {
                owner: key.public(),
                asset: 0,
                amount: 1,
            }],
            ..PaymentBuilder::default()
        };
        let mut bytes = payment.sign(&NETWORK, &[&key]).unwrap().bytes().to_vec();
        *bytes.last_mut().unwrap() ^= u8::from(!is_well_signed);
        Batch::sign(&NETWORK, &key, number, Vec::new(), bytes).unwrap()
    }

    fn numbers(groups: Vec<Vec<Batch>>) -> Vec<Vec<u64>> {
        let numbers = |group: Vec<Batch>| group.iter().map(Batch::number).collect();
        groups.into_iter().map(numbers).collect()
    }

    #[test]
    fn a_few_payments_wait_for_more_until_they_are_hurried() {
        let mut queue = CheckQueue::default();
        queue.push(100, batch(0, 1, true));
        queue.push(300, batch(0, 2, true));
        assert_eq!(queue.deadline_ms(), Some(100 + MAX_WAIT_MS));
        assert!(queue.take_groups(300).is_empty());
        queue.hurry();
        assert_eq!(numbers(queue.take_groups(300)), [[1, 2]]);
        queue.push(400, batch(0, 3, true));
        assert!(!queue.is_ready());
    }

    #[test]
    fn a_firms_batch_is_in_the_next_group_whatever_backlog_another_has() {
        let mut queue = CheckQueue::default();
        let bulk = batch(1, 1, true);
        (0..3 * GROUP_PAYMENTS).for_each(|_| queue.push(0, bulk.clone()));
        queue.push(0, batch(2, 2, true));
        assert!(numbers(queue.take_groups(0))[0].contains(&2));
    }

    /// Whether a firm's queue of six groups is served at once after one that took `took_ms`.
    fn goes_on(took_ms: u64) -> bool {
        let (mut queue, bulk) = (CheckQueue::default(), batch(1, 1, true));
        (0..3 * GROUP_PAYMENTS).for_each(|_| queue.push(0, bulk.clone()));
        queue.take_groups(0);
        queue.on_checked(took_ms, &bulk, &[]);
        queue.hurry();
        let goes_on = !queue.take_groups(took_ms).is_empty();
        assert_eq!(queue.is_ready(), goes_on, "workers would spin");
        let due_ms = queue.deadline_ms().unwrap_or(took_ms);
        queue.hurry();
        assert!(!queue.take_groups(due_ms).is_empty());
        goes_on
    }

    #[test]
    fn a_firm_rests_only_if_its_checks_would_take_seconds() {
        assert_eq!([300, 500].map(goes_on), [true, false]);
    }

    #[test]
    fn neither_its_firms_junk_nor_a_rest_holds_back_a_decided_batch() {
        let (mut queue, junk, decided) =
            (CheckQueue::default(), batch(1, 1, false), batch(1, 2, true));
        (0..9 * GROUP_PAYMENTS).for_each(|_| queue.push(0, junk.clone()));
        queue.push(0, decided.clone());
        queue.take_groups(0);
        queue.on_checked(500, &junk, &[]);
        assert!(!queue.is_ready(), "the firm rests");
        queue.check_first(&[decided.hash()].into());
        assert_eq!(numbers(queue.take_groups(500)), [[2]]);

        queue.take_out(&[junk.hash()].into());
        assert_eq!((queue.payments, queue.deadline_ms()), (0, None));
    }

    /// How many good payments shared a group with a bad one, and so were checked again.
    fn spoiled(queue: &mut CheckQueue, batches: Vec<Batch>) -> usize {
        let (mut spoiled, mut unchecked) = (0, batches.len());
        batches.into_iter().for_each(|it| queue.push(0, it));
        queue.hurry();
        for group in queue.take_groups(0) {
            let checked = check_batches(&NETWORK, &group);
            (group.iter().zip(&checked)).for_each(|(batch, it)| queue.on_checked(0, batch, it));
            let good = checked.concat().iter().filter(|it| it.is_signed()).count();
            spoiled += if good < group.len() { good } else { 0 };
            unchecked -= group.len();
        }
        assert_eq!(unchecked, 0);
        spoiled
    }

    #[test]
    fn a_lane_with_bad_signatures_spoils_only_one_group_of_the_others() {
        let mut queue = CheckQueue::default();
        let group = |number| Vec::from_iter((0..10).map(|lane| batch(lane, number, lane != 4)));
        let counts = [1, 2, 3].map(|number| spoiled(&mut queue, group(number)));
        assert_eq!(counts, [9, 0, 0]);
    }
}
