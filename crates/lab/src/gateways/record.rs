//! All that the firms' back ends were told. Each keeps its own, and they are put together when the run is over.

use std::collections::{BTreeMap, HashMap};

use rayon::slice::ParallelSliceMut;

use super::terms::{Customer, Firm, Holdings, Key, Money, OrderNumber, PayoutId};
use crate::clock::Micros;

#[derive(Clone, Debug, Default)]
pub struct Record {
    pub answers: Vec<Answer>,
    pub payouts: Vec<PayoutAnswer>,
    /// Those that were taken, copies included.
    pub webhooks: Vec<Webhook>,
    pub balance_reads: Vec<BalanceRead>,
    /// How long each page of history took.
    pub history_waits: Vec<Micros>,
    /// The questions that were allowed.
    pub screenings: u64,
    /// How many requests failed, by cause. Refusals that were asked for do not count.
    pub failures: BTreeMap<String, u64>,
    /// Replies and webhooks that make no sense, such as one with a bad signature.
    pub nonsense: Vec<String>,
}

/// What a core ledger's statement has said so far.
#[derive(Default)]
pub struct Posted {
    /// What each account has got, less what it has paid. Lines with no account are the pool's.
    pub accounts: HashMap<Customer, Holdings>,
    /// Their sum.
    pub mirror: Holdings,
    pub through_ms: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct PayoutAnswer {
    /// The number of its first row.
    pub first: OrderNumber,
    pub id: PayoutId,
    /// Once it is: how many rows were paid, and how many cents.
    pub completed: Option<(u32, u64)>,
}

/// A final one.
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub order: OrderNumber,
    pub heard: Micros,
    pub fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Fate {
    Paid(Paid),
    InsufficientFunds,
    /// For any other reason.
    Refused,
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Paid {
    pub ledger: u64,
    pub payer: Customer,
    pub paid: Money,
    pub received: Money,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Credit {
    pub ledger: u64,
    pub payee: Customer,
    pub money: Money,
}

#[derive(Clone, Copy, Debug)]
pub struct Webhook {
    pub firm: Firm,
    /// A hash of it.
    pub id: u64,
    pub heard: Micros,
    pub event: Event,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Event {
    Ended(Key, Fate),
    Received(Credit),
    Traded(Paid),
    /// A trade has expired, or a payout's status has changed. No money moves by these.
    Other,
    Deposited(Credit),
}

#[derive(Clone, Copy, Debug)]
pub struct BalanceRead {
    pub customer: Customer,
    /// The newest ledger that an answer had named to this back end when it asked.
    pub known_ledger: u64,
    pub due: Micros,
    pub heard: Micros,
    pub holdings: Holdings,
}

impl Record {
    pub fn absorb(&mut self, mut other: Record) {
        self.answers.append(&mut other.answers);
        self.payouts.append(&mut other.payouts);
        self.webhooks.append(&mut other.webhooks);
        self.balance_reads.append(&mut other.balance_reads);
        self.history_waits.append(&mut other.history_waits);
        self.screenings += other.screenings;
        self.nonsense.append(&mut other.nonsense);
        for (cause, count) in other.failures {
            *self.failures.entry(cause).or_default() += count;
        }
    }

    /// The deliveries of each event, the earliest first.
    pub fn deliveries(&mut self) -> impl Iterator<Item = &[Webhook]> {
        (self.webhooks).par_sort_unstable_by_key(|it| (it.firm, it.id, it.heard));
        (self.webhooks).chunk_by(|one, other| (one.firm, one.id) == (other.firm, other.id))
    }
}
