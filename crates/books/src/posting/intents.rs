//! Payment requests and holds. A hold keeps its money from being spent until it is captured or ended.

use super::{Contradiction, Posting, require};
use crate::records::{Answer, Deal, Ending, Intent};
use crate::rows::{Event, Incoming, Intended, IntentState, Settlement};
use crate::values::Id;

impl Posting<'_> {
    pub(super) fn open_intent(&mut self, intent: &Intent) -> Result<(), Contradiction> {
        let id = intent.key.id;
        let has_row = self.tables.intents.get(&id).is_some();
        require(self.tables.answers.get(&id).is_none() && !has_row)?;
        self.answer(id, Answer::Intent(intent.key.clone()));
        let row = Intended {
            intent: intent.clone(),
            created_ms: self.now_ms,
            state: IntentState::Open,
        };
        if let Some(payer) = &intent.payer {
            self.balance(payer, intent.money.asset).on_hold += i128::from(intent.money.amount);
        }
        self.events.push(Event::Intent(row.clone().into()));
        self.tables.intents.put(row);
        Ok(())
    }

    pub(super) fn end_intent(&mut self, ending: &Ending) -> Result<(), Contradiction> {
        let row = self.tables.intents.get(&ending.intent).cloned();
        let row = row.filter(|it| it.state == IntentState::Open);
        let state = match ending.by {
            Some(_) => IntentState::Cancelled,
            None => IntentState::Expired,
        };
        self.close_intent(row.ok_or(Contradiction)?, state);
        Ok(())
    }

    /// The deal must fit the intent that it pays, if it pays one. Only an account gives it another deadline than that one's.
    pub(super) fn check_intent(&mut self, deal: &Deal) -> Result<(), Contradiction> {
        let Some(id) = deal.intent() else {
            return require(deal.deadline_ms.is_none() || deal.has_account());
        };
        let row = self.tables.intents.get(&id).ok_or(Contradiction)?;
        require(row.state == IntentState::Open && row.is_met_by(deal))?;
        let deadline_ms = deal.deadline_ms.ok_or(Contradiction)?;
        let is_earlier = deadline_ms < row.expires_ms() && deal.has_account();
        require(deadline_ms == row.expires_ms() || is_earlier)
    }

    pub(super) fn mark_intent(&mut self, deal: &Deal, state: IntentState) {
        if let Some(row) = deal
            .intent()
            .and_then(|id| self.tables.intents.get_mut(&id))
        {
            row.state = state;
        }
    }

    /// Right after the payee's entry.
    pub(super) fn pay_intent(&mut self, deal: &Deal, remittance: impl Fn() -> Id) {
        let row = deal.intent().and_then(|id| self.tables.intents.get(&id));
        let (Some(row), Some((_, got))) = (row.cloned(), deal.payee()) else {
            return;
        };
        let settlement = Settlement {
            by: match (&deal.credit, &deal.order) {
                (None, Some(order)) => Incoming::Order(order.key.id),
                _ => Incoming::Remittance(remittance()),
            },
            firm: deal.credit.as_ref().map(|it| it.firm.clone()),
            amount: got.amount,
            ledger: self.ledger,
            place: self.entries.last().map_or(0, |it| it.place),
            review: self.entries.last().and_then(|it| it.review.clone()),
        };
        self.close_intent(row, IntentState::Paid(settlement));
    }

    pub(super) fn close_intent(&mut self, mut row: Intended, state: IntentState) {
        let Intent { payer, money, .. } = &row.intent;
        if let Some(payer) = payer {
            self.balance(payer, money.asset).on_hold -= i128::from(money.amount);
        }
        row.state = state;
        self.events.push(Event::Intent(row.clone().into()));
        self.tables.intents.put(row);
    }
}
