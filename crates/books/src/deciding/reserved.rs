//! What an append in flight sets aside. It may never be accepted, so it only makes other requests wait: it causes no refusal,
//! and its credits do not count.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;
use trellis_ledger::{AssetId, Hash};

use crate::records::{BaseName, Claim, Deal, SettingName, Share};
use crate::values::{Id, Text};

/// A row that an append changes.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    Chunk(BaseName, u32),
    Customer(Text),
    Phone(Text),
    Key(Id),
    Claim(Claim),
    Intent(Id),
    Transfer(Hash),
    Cancellation(Hash),
    Review(Text),
    Payout(Id),
    Setting(SettingName),
}

/// Something that is bounded, and of which an append takes a part.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Budget {
    Balance(Text, AssetId),
    /// On that day.
    CustomerLimit(Text, AssetId, u64),
    TokenLimit(Text, AssetId, u64),
    Open(Share),
    /// It has no bound, but a fence waits until none is taken.
    PayoutRows(Id),
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Reserved {
    pub subjects: BTreeSet<Subject>,
    pub budgets: BTreeMap<Budget, i128>,
}

impl Reserved {
    pub fn add_deal(&mut self, deal: &Deal, has_transfer: bool) {
        for (customer, money) in deal.debits().filter(|_| !deal.is_capture()) {
            self.take(Budget::Balance(customer.clone(), money.asset), money.amount);
        }
        for (customer, money) in deal.spends() {
            self.take(
                Budget::CustomerLimit(customer.clone(), money.asset, deal.day()),
                money.amount,
            );
        }
        if let Some(order) = deal.spending_order() {
            let limit = Budget::TokenLimit(order.key.token.clone(), order.paid.asset, deal.day());
            self.take(limit, order.paid.amount);
        }
        if has_transfer {
            for (share, amount) in deal.shares() {
                self.take(Budget::Open(share), amount);
            }
        }
    }

    pub fn take(&mut self, budget: Budget, amount: u64) {
        *self.budgets.entry(budget).or_default() += i128::from(amount);
    }
}

/// The sum of what all flights set aside, so that a decision costs the same however many there are.
#[derive(Clone, Default)]
pub struct Ahead {
    pub subjects: HashMap<Subject, i128>,
    pub budgets: HashMap<Budget, i128>,
}

impl Ahead {
    pub fn add(&mut self, reserved: &Reserved) {
        self.count(reserved, 1);
    }

    pub fn remove(&mut self, reserved: &Reserved) {
        self.count(reserved, -1);
    }

    fn count(&mut self, reserved: &Reserved, sign: i128) {
        for subject in &reserved.subjects {
            add_to(&mut self.subjects, subject, sign);
        }
        for (budget, amount) in &reserved.budgets {
            add_to(&mut self.budgets, budget, sign * amount);
        }
    }
}

/// A sum of zero has no entry.
fn add_to<K: Clone + Eq + std::hash::Hash>(sums: &mut HashMap<K, i128>, key: &K, amount: i128) {
    let sum = sums.entry(key.clone()).or_default();
    *sum += amount;
    if *sum == 0 {
        sums.remove(key);
    }
}
