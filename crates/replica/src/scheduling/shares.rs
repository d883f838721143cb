//! Each firm's share of the replica's thread: the deficits of the round robin, and when a round begins.
//!
//! Plain DRR begins a round as soon as nobody with credit is waiting. A flood would then get all the time that honest peers
//! leave, which is the time that checks and clients need. So rounds go by the clock, and prices rise as the machine gets
//! busy. Only for firms that no quorum can do without do the rounds keep up with the prices.
//!
//! A debt belongs to the firm, so it outlasts links.

use std::sync::Arc;

use trellis_ledger::PublicKey;
use trellis_ledger::trust::Roster;
use trellis_quorum::NodeSet;

use super::cost::{Class, Cost};
use super::round_robin::{Debts, Firm};

const ROUND_MS: u64 = 10;
/// What each firm gets in a round, in each class: a tenth of the time.
const QUANTUM_US: u64 = 1_000;
/// A firm can save up two seconds of that. Once it owes as much, its messages wait.
const CREDIT_US: u64 = 200 * QUANTUM_US;
/// The work for one message is broken off at this debt.
const MOST_DEBT_US: u64 = 2 * CREDIT_US;
/// A thread with a core to itself wakes no later than this. One that wakes five times as late has about a fifth of a core.
const WAKING_US: u64 = 150;
/// Prices rise no further than this many times, which still leaves a firm of eight nodes three times what its votes cost.
const MOST_SLOWDOWN: u64 = 16;

/// Errands also fill links, so even an idle machine charges this many times their cost.
const LEAST_ERRAND_FACTOR: u64 = 4;

pub struct Shares {
    roster: Arc<Roster>,
    /// By class, in microseconds of this machine.
    debts: [Debts; 3],
    /// By node, so that one which floods cannot shut its firm's other nodes out.
    fines: Debts,
    round: u64,
    slowdown: u64,
}

impl Shares {
    pub(crate) fn new(roster: Arc<Roster>) -> Shares {
        Shares {
            roster,
            debts: Default::default(),
            fines: Debts::default(),
            round: 0,
            slowdown: 1,
        }
    }

    pub(crate) fn follow(&mut self, roster: Arc<Roster>) {
        self.roster = roster;
    }

    /// Turns have lately begun this late.
    pub(crate) fn set_lateness(&mut self, lateness_us: u64) {
        self.slowdown = (lateness_us / WAKING_US).clamp(1, MOST_SLOWDOWN);
    }

    /// How many times as long as on an idle machine work takes here.
    pub(crate) fn slowdown(&self) -> u64 {
        self.slowdown
    }

    /// Begins the rounds that are due. `are_needed` says whether no quorum can do without these validators.
    pub(crate) fn step(&mut self, now_ms: u64, are_needed: impl Fn(NodeSet) -> bool) {
        let rounds = (now_ms / ROUND_MS).saturating_sub(self.round);
        self.round += rounds;
        self.fines.grant(rounds.saturating_mul(QUANTUM_US));
        for class in Class::ALL.into_iter().filter(|_| rounds > 0) {
            let waiting = self.overdrawn_in(class);
            let is_hurried = !waiting.is_empty() && are_needed(waiting);
            let quantum_us = QUANTUM_US * if is_hurried { self.slowdown } else { 1 };
            self.debts[class as usize].grant(rounds.saturating_mul(quantum_us));
        }
    }

    /// When the next round begins, if any firm is waiting for one.
    pub(crate) fn next_round_ms(&self) -> Option<u64> {
        let is_awaited = self
            .debts
            .iter()
            .chain([&self.fines])
            .any(|it| it.highest() >= CREDIT_US);
        is_awaited.then_some((self.round + 1) * ROUND_MS)
    }

    /// The validators whose firms have used up their share of this class.
    pub fn overdrawn_in(&self, class: Class) -> NodeSet {
        if self.debts[class as usize].highest() < CREDIT_US {
            return NodeSet::EMPTY;
        }
        let lacks_credit =
            |node: &_| !self.has_credit(self.firm_of(&self.roster.node(*node).key), class);
        self.roster
            .validators()
            .iter()
            .filter(lacks_credit)
            .collect()
    }

    pub(crate) fn firm_of(&self, node: &PublicKey) -> Firm {
        Firm::of(Some(&self.roster), node)
    }

    pub(crate) fn has_credit(&self, firm: Firm, class: Class) -> bool {
        self.debts[class as usize].of(firm) < CREDIT_US
    }

    /// Charges for work that is about to be done. If it returns false, it has charged nothing, and the work must be left.
    pub(crate) fn charge(&mut self, firm: Firm, class: Class, cost: Cost) -> bool {
        let price = self.price(class, cost);
        let debts = &mut self.debts[class as usize];
        let can_pay = debts.of(firm) < MOST_DEBT_US;
        if can_pay {
            debts.charge(firm, price);
        }
        can_pay
    }

    pub(crate) fn refund(&mut self, firm: Firm, class: Class, cost: Cost) {
        let price = self.price(class, cost);
        self.debts[class as usize].refund(firm, price);
    }

    pub(crate) fn charge_packing(&mut self, node: &PublicKey, cost: Cost) -> bool {
        self.charge(Firm::of(None, node), Class::Lanes, cost)
    }

    /// Whether a node's messages must wait for a debt of its own, whatever credit its firm has.
    pub(crate) fn holds_back(&self, node: &PublicKey, class: Class) -> bool {
        match class {
            Class::Votes => false,
            Class::Lanes => !self.has_credit(Firm::of(None, node), class),
            Class::Errands => self.fines.of(Firm::of(None, node)) >= CREDIT_US,
        }
    }

    /// While a node owes too much in fines, its errands wait.
    pub(crate) fn fine(&mut self, node: &PublicKey, cost: Cost) {
        let (alone, price) = (Firm::of(None, node), self.price(Class::Errands, cost));
        if self.fines.of(alone) < MOST_DEBT_US {
            self.fines.charge(alone, price);
        }
    }

    fn price(&self, class: Class, cost: Cost) -> u64 {
        match class {
            Class::Errands => cost.0 * self.slowdown.max(LEAST_ERRAND_FACTOR),
            Class::Votes | Class::Lanes => cost.0 * self.slowdown,
        }
    }
}
