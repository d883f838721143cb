//! What an append in flight sets aside. It may never be accepted, so it only makes other requests wait: it causes no refusal,
//! and its credits do not count.

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::hash_map::Entry;
use hashbrown::{DefaultHashBuilder, HashMap};
use indexmap::{IndexMap, IndexSet};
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
    /// On that day, by a party's [key](crate::Party::key).
    CustomerLimit(Text, AssetId, u64),
    TokenLimit(Text, AssetId, u64),
    Open(Share),
    /// It has no bound, but a fence waits until none is taken.
    PayoutRows(Id),
    /// What a partner sends on that day, or all of them.
    Taken(Option<Text>, AssetId, u64),
    /// A partner's open recalls.
    Cases(Text),
}

impl Subject {
    /// Every deal in flight has such a one. The other kinds are few, and are asked for several times for each deal.
    fn is_common(&self) -> bool {
        matches!(
            self,
            Subject::Key(_) | Subject::Transfer(_) | Subject::Claim(_)
        )
    }
}

/// Of a signed append. Each subject and each budget is there once.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Reserved {
    pub subjects: Vec<Subject>,
    budgets: Vec<(Budget, i128)>,
}

/// The same, while its append is being filled.
#[derive(Default)]
pub struct Reserving {
    /// The rare ones, and the common ones.
    subjects: [IndexSet<Subject, DefaultHashBuilder>; 2],
    budgets: IndexMap<Budget, i128, DefaultHashBuilder>,
}

impl Reserving {
    pub fn has(&self, subject: &Subject) -> bool {
        self.subjects[usize::from(subject.is_common())].contains(subject)
    }

    pub fn taken(&self, budget: &Budget) -> i128 {
        self.budgets.get(budget).copied().unwrap_or(0)
    }

    pub fn add(&mut self, subject: Subject) {
        self.subjects[usize::from(subject.is_common())].insert(subject);
    }

    /// With the transfers that the append initiates, whose ids follow from its own.
    pub fn finish(self, initiated: &[Hash]) -> Reserved {
        let initiated = initiated.iter().copied().map(Subject::Transfer);
        Reserved {
            subjects: (self.subjects.into_iter().flatten().chain(initiated)).collect(),
            budgets: self.budgets.into_iter().collect(),
        }
    }

    pub fn add_deal(&mut self, deal: &Deal, has_transfer: bool) {
        for (customer, money) in deal.debits().filter(|_| !deal.is_capture()) {
            self.take(Budget::Balance(customer.clone(), money.asset), money.amount);
        }
        let account = deal.accounts_order().map(|it| (it.payer.key(), it.paid));
        for (customer, money) in deal.spends().chain(account) {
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
    /// The rare ones, and the common ones.
    subjects: [HashMap<Subject, i128>; 2],
    budgets: HashMap<Budget, i128>,
}

impl Ahead {
    pub fn has(&self, subject: &Subject) -> bool {
        self.subjects[usize::from(subject.is_common())].contains_key(subject)
    }

    pub fn taken(&self, budget: &Budget) -> i128 {
        self.budgets.get(budget).copied().unwrap_or(0)
    }

    pub fn add(&mut self, reserved: &Reserved) {
        self.count(reserved, 1);
    }

    pub fn remove(&mut self, reserved: &Reserved) {
        self.count(reserved, -1);
    }

    fn count(&mut self, reserved: &Reserved, sign: i128) {
        for subject in &reserved.subjects {
            add_to(
                &mut self.subjects[usize::from(subject.is_common())],
                subject,
                sign,
            );
        }
        for (budget, amount) in &reserved.budgets {
            add_to(&mut self.budgets, budget, sign * amount);
        }
    }
}

/// A sum of zero has no entry.
fn add_to<K: Clone + Eq + std::hash::Hash>(sums: &mut HashMap<K, i128>, key: &K, amount: i128) {
    match sums.entry(key.clone()) {
        Entry::Occupied(sum) if sum.get() + amount == 0 => _ = sum.remove(),
        Entry::Vacant(_) if amount == 0 => {}
        sum => *sum.or_default() += amount,
    }
}
