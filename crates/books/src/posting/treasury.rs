//! Funding and redemption orders, and balances that fall below their thresholds.

use std::collections::BTreeMap;

use super::{Contradiction, Posting, require};
use crate::records::{Setting, SettingName, Threshold, TreasuryOrder, TreasuryState};
use crate::rows::{Event, IntentState};

impl Posting<'_> {
    pub(super) fn put_treasury_order(
        &mut self,
        order: &TreasuryOrder,
    ) -> Result<(), Contradiction> {
        let present = self.tables.treasury_orders.get(&order.id);
        require(order.follows(present))?;
        let is_news = present.is_none_or(|it| it.state != order.state);
        if let Some(request) = order.payment_request() {
            match self.tables.intents.get(&request.key.id).cloned() {
                None if order.state == TreasuryState::AwaitingIssuer => {
                    self.open_intent(&request)?
                }
                Some(row) if row.state == IntentState::Open && order.state.is_final() => {
                    self.close_intent(row, IntentState::Cancelled)
                }
                _ => {}
            }
        }
        if is_news {
            self.events.push(Event::Treasury(order.clone().into()));
        }
        self.tables.treasury_orders.put(order.clone());
        Ok(())
    }

    /// After a ledger's last entry, so a balance that dips and recovers within it is not reported.
    pub(super) fn note_low_balances(&mut self) {
        if self.entries.is_empty() {
            return;
        }
        let setting = self.tables.settings.get(&SettingName::Thresholds);
        let Some(Setting::Thresholds(thresholds)) = setting.map(|it| it.setting.clone()) else {
            return;
        };
        let watched = thresholds.iter().map(|it| (&it.customer, it.below.asset));
        let mut changes = BTreeMap::from_iter(watched.map(|it| (it, 0)));
        for entry in &self.entries {
            (changes.entry((&entry.customer.customer, entry.asset)))
                .and_modify(|it| *it += entry.amount);
        }
        for threshold @ Threshold { customer, below } in &thresholds {
            let fall = -changes[&(customer, below.asset)];
            if fall <= 0 {
                continue;
            }
            let balance = self.tables.balance(customer, below.asset).amount;
            if (balance + 1..=balance + fall).contains(&below.amount.into()) {
                let threshold = threshold.clone();
                self.events.push(Event::LowBalance { threshold, balance });
            }
        }
    }
}
