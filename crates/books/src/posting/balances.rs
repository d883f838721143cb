//! The one place where a customer's balance changes, and so where every credit can be held for review.

use std::collections::BTreeMap;

use trellis_ledger::AssetId;

use super::Posting;
use crate::rows::{Balance, Entry, EntryKind, Event, Holdings, Trouble};
use crate::values::{DAY_MS, Text};

impl Posting<'_> {
    pub(super) fn balance(&mut self, customer: &Text, asset: AssetId) -> &mut Balance {
        let empty = || Balance::empty(customer, asset);
        (self.tables.balances).get_or_put(&(customer.clone(), asset), empty)
    }

    /// The next entry, to be filled in and then entered.
    pub(super) fn entry(
        &self,
        kind: EntryKind,
        customer: &Text,
        asset: AssetId,
        amount: i128,
    ) -> Entry {
        Entry {
            customer: customer.clone().into(),
            ledger: self.ledger,
            place: self.entries.len() as u32,
            close_time_ms: self.now_ms,
            asset,
            amount,
            kind,
            ledger_payment: self.cause,
            payment: None,
            counterparty: None,
            reference: Vec::new(),
            review: None,
            details: None,
        }
    }

    /// Returns the id of its review, if it gets one.
    pub(super) fn enter(&mut self, mut entry: Entry) -> Option<Text> {
        if entry.amount == 0 {
            return None;
        }
        let customer = &entry.customer.customer;
        let before = self.add_to_balance(customer, entry.asset, entry.amount);
        if before >= 0 && before + entry.amount < 0 {
            self.raise(Trouble::Overdrawn(customer.clone()));
        }
        // The firm's own orders and trades are reported as payments, but their payees are told too.
        let is_payees = matches!(
            entry.kind,
            EntryKind::TransferReceived | EntryKind::RefundReceived
        );
        if entry.payment.is_none() || is_payees {
            let (customer, place) = (customer.clone(), entry.place);
            self.events.push(Event::Entry { customer, place });
        }
        entry.review = self.quarantine(&entry);
        let review = entry.review.clone();
        self.entries.push(entry);
        review
    }

    /// Returns the balance before.
    pub(super) fn add_to_balance(&mut self, customer: &Text, asset: AssetId, amount: i128) -> i128 {
        self.head.totals.entry(asset).or_default().balances += amount;
        let balance = self.balance(customer, asset);
        balance.amount += amount;
        balance.amount - amount
    }

    /// After a ledger's last entry.
    pub(super) fn note_holdings(&mut self) {
        let mut changes = BTreeMap::<AssetId, i128>::new();
        for entry in &self.entries {
            *changes.entry(entry.asset).or_default() += entry.amount;
        }
        for (asset, change) in changes {
            let in_account = self.account().balances.get(&asset).copied();
            let closing = in_account.unwrap_or(0) + self.head.totals[&asset].unswept;
            let opening = closing - change;
            let day = self.posted.days.entry((self.now_ms / DAY_MS, asset));
            day.or_insert(Holdings { opening, closing }).closing = closing;
        }
    }

    /// Money that has reached or left the firm, and is no customer's.
    pub(super) fn suspend(&mut self, amounts: BTreeMap<AssetId, i128>) {
        for (asset, amount) in amounts {
            if amount < 0 {
                self.raise(Trouble::Unexplained);
            }
            self.enter(self.entry(EntryKind::Suspense, &Text::suspense(), asset, amount));
        }
    }
}
