//! What ordinary payments do to the books: deposits, their sweeps, money for the account itself, and issuers' freezes.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{AssetId, Freeze, PaymentView, PublicKey};

use super::Posting;
use crate::records::Deposit;
use crate::rows::{Counterparty, Deposits, Entry, EntryKind, Event, Stage, Trouble};
use crate::values::{Money, Text};

type Amounts = BTreeMap<AssetId, i128>;

impl Posting<'_> {
    pub(super) fn take_payment(&mut self, payment: PaymentView, first_output: u64) {
        let arrived = self.credit_account(payment);
        for order in payment.freezes() {
            self.take_freeze(order);
        }
        if self.head.stage == Stage::Live {
            self.sweep(payment, arrived);
            self.take_deposits(payment, first_output);
        }
    }

    /// Its outputs to the account, and what the account's own append issues and redeems.
    fn credit_account(&mut self, payment: PaymentView) -> Amounts {
        let (me, mut arrived) = (self.head.address, Amounts::new());
        for output in payment.outputs().filter(|it| it.owner == me) {
            *arrived.entry(output.asset).or_default() += i128::from(output.amount);
        }
        for it in payment
            .supply_changes()
            .filter(|_| payment.account() == Some(me))
        {
            *arrived.entry(it.asset).or_default() +=
                i128::from(it.issued) - i128::from(it.redeemed);
        }
        for (asset, amount) in &arrived {
            self.change_account(*asset, *amount);
        }
        arrived
    }

    /// A spend of deposits is their sweep if at least as much has `arrived` in the account, and then changes no balance.
    fn sweep(&mut self, payment: PaymentView, mut arrived: Amounts) {
        let signers = Vec::from_iter(payment.signers().filter_map(|key| self.holder_of(&key)));
        let mut spent = BTreeMap::<AssetId, Vec<Deposit>>::new();
        for number in payment.inputs().filter(|_| !signers.is_empty()) {
            if let Some(deposit) = self.remove_deposit(number) {
                spent.entry(deposit.money.asset).or_default().push(deposit);
            }
        }
        for (asset, deposits) in spent {
            let sum: i128 = deposits.iter().map(|it| i128::from(it.money.amount)).sum();
            match arrived.get_mut(&asset).filter(|left| **left >= sum) {
                Some(left) => *left -= sum,
                None => deposits.iter().for_each(|it| self.debit_stolen(it)),
            }
        }
        // Only the customer's key can have spent the rest. So it came from outputs that are older than the customer's
        // record, such as those of the genesis.
        match &signers[..] {
            [customer] if payment.signers().len() == 1 && payment.key_sets().is_empty() => {
                for (asset, amount) in arrived {
                    self.enter(self.entry(EntryKind::Deposit, customer, asset, amount));
                }
            }
            _ => self.suspend(arrived),
        }
    }

    fn debit_stolen(
        &mut self,
        Deposit {
            customer, money, ..
        }: &Deposit,
    ) {
        self.raise(Trouble::UnknownSpend(customer.clone()));
        let amount = -i128::from(money.amount);
        self.enter(self.entry(EntryKind::UnknownSpend, customer, money.asset, amount));
    }

    /// One entry for each customer and asset, however many outputs and addresses that is.
    fn take_deposits(&mut self, payment: PaymentView, first_output: u64) {
        let mut sums = BTreeMap::<(Text, AssetId), i128>::new();
        for (number, output) in (first_output..).zip(payment.outputs()) {
            let Some(customer) = self.holder_of(&output.owner) else {
                continue;
            };
            let (asset, amount) = (output.asset, output.amount);
            *sums.entry((customer.clone(), asset)).or_default() += i128::from(amount);
            self.add_deposit(Deposit {
                number,
                customer,
                address: output.owner,
                money: Money { asset, amount },
            });
        }
        for ((customer, asset), amount) in sums {
            let payer = payment
                .signers()
                .next()
                .or_else(|| Some(payment.transfer()?.initiator));
            self.enter(Entry {
                counterparty: payer.map(Counterparty::Address),
                reference: payment.reference().into(),
                ..self.entry(EntryKind::Deposit, &customer, asset, amount)
            });
        }
    }

    pub(super) fn add_deposit(&mut self, deposit: Deposit) {
        self.count_unswept(&deposit, 1);
        let block = Deposits::block_of(deposit.number);
        let empty = || Deposits {
            block,
            unswept: Vec::new(),
        };
        self.tables
            .deposits
            .get_or_put(&block, empty)
            .unswept
            .push(deposit);
    }

    fn remove_deposit(&mut self, number: u64) -> Option<Deposit> {
        let block = Deposits::block_of(number);
        let unswept = &mut self.tables.deposits.get_mut(&block)?.unswept;
        let deposit = unswept.remove(unswept.iter().position(|it| it.number == number)?);
        if unswept.is_empty() {
            self.tables.deposits.remove(&block);
        }
        self.count_unswept(&deposit, -1);
        Some(deposit)
    }

    fn count_unswept(
        &mut self,
        Deposit {
            customer, money, ..
        }: &Deposit,
        sign: i128,
    ) {
        let amount = sign * i128::from(money.amount);
        self.balance(customer, money.asset).unswept += amount;
        self.head.totals.entry(money.asset).or_default().unswept += amount;
    }

    fn take_freeze(
        &mut self,
        Freeze {
            asset,
            owner,
            frozen,
        }: Freeze,
    ) {
        if owner == self.head.address {
            set_member(&mut self.account().frozen, asset, frozen);
        } else if self.head.stage == Stage::Live
            && let Some(customer) = self.holder_of(&owner)
            && set_member(&mut self.balance(&customer, asset).frozen, owner, frozen)
        {
            self.events.push(Event::Freeze {
                customer,
                address: owner,
                asset,
                frozen,
                ledger_payment: self.cause,
            });
        }
    }

    fn holder_of(&mut self, address: &PublicKey) -> Option<Text> {
        Some(self.tables.addresses.get(address)?.customer.clone())
    }
}

/// Returns whether that changed the set.
fn set_member<T: Ord>(set: &mut BTreeSet<T>, item: T, is_member: bool) -> bool {
    match is_member {
        true => set.insert(item),
        false => set.remove(&item),
    }
}
