//! Payments, remittances and trades.
//!
//! A deal with a transfer holds its debits from its record until the transfer's result. Only that result ends it, since a
//! transfer can settle in the same ledger that carries its cancellation.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_ledger::accounts::{Outcome, Step};
use trellis_ledger::{AssetId, Domain, Hash};

use super::{Contradiction, Posting, require};
use crate::party::Party;
use crate::reader::Appended;
use crate::records::{
    Answer, Attempt, Cancellation, Credit, Deal, Destination, Order, Progress, Purpose, Reason,
    Received, Refusal, Route, Source, Status, Trade,
};
use crate::rows::{
    AccountSpending, Answered, Claimed, Counterparty, Entry, EntryKind, Event, IntentState,
    OpenDeal, Refused, Spent, Stage, TokenSpending, Transfer,
};
use crate::values::{Id, Money, Text};

const DEAL_ID: Domain = Domain::new("trellis/books-deal-id");

/// The reference of a remittance. All its firms know the transfer's id, and nobody can give another transfer the same.
fn reference(deal: &Deal, progress: &Progress) -> Id {
    match deal.route {
        Route::WithinFirm => reference_within_firm(progress.ledger_payment, progress.record),
        _ => Id::of(progress.ledger_payment),
    }
}

/// That of a remittance which has no transfer, and is this `record` of that `append`.
pub fn reference_within_firm(append: Hash, record: u32) -> Id {
    Id::of(DEAL_ID.hash_of(&(append, record)))
}

fn trade_id(deal: &Deal, progress: &Progress) -> Id {
    Trade::id(reference(deal, progress))
}

/// When its step expires, if the append has the one that the route names.
fn expiry_ms(route: Route, appended: &Appended) -> Option<u64> {
    let steps = &appended.append.steps;
    match route {
        Route::WithinFirm => Some(appended.expiry_ms),
        Route::Initiation { step } => match steps.get(usize::from(step))? {
            Step::Initiate(terms) => Some(terms.expiry_ms),
            _ => None,
        },
        Route::Authorization { transfer } => appended.authorized.get(&transfer).copied(),
    }
}

impl Posting<'_> {
    pub(super) fn refuse(&mut self, refusal: &Refusal) -> Result<(), Contradiction> {
        require(self.tables.answers.get(&refusal.key.id).is_none())?;
        self.answer(refusal.key.id, Answer::Refused(refusal.clone()));
        Ok(())
    }

    /// After a ledger's last effect.
    pub(super) fn refuse_if_short(&mut self, refusal: &Refusal) -> Result<(), Contradiction> {
        let Attempt {
            customer, money, ..
        } = refusal.attempt.as_ref().ok_or(Contradiction)?;
        require(refusal.reason == Reason::InsufficientFunds)?;
        match self
            .tables
            .balance(&customer.customer, money.asset)
            .lacks(money.amount.into())
        {
            true => self.refuse(refusal),
            false => Ok(()),
        }
    }

    pub(super) fn answer(&mut self, id: Id, answer: Answer) {
        self.follow_answer(&answer);
        if let Answer::Refused(refusal) = &answer {
            self.tables.refusals.put(Refused {
                refusal: refusal.clone(),
                refused_ms: (self.head.stage == Stage::Live).then_some(self.now_ms),
            });
        }
        let changed = self.ledger;
        self.tables.answers.put(Answered {
            id,
            answer,
            changed,
        });
    }

    pub(super) fn begin_deal(
        &mut self,
        deal: &Deal,
        appended: &Appended,
        index: u32,
    ) -> Result<(), Contradiction> {
        let transfer = appended.transfer_of(deal.route);
        let progress = Progress {
            status: Status::Pending,
            ledger_payment: transfer.unwrap_or(appended.id),
            record: index,
            created_ms: deal.decided_ms,
            expires_ms: expiry_ms(deal.route, appended).ok_or(Contradiction)?,
        };
        // A day ahead of the ledger's would wipe out what has been counted toward today's limits.
        require(deal.decided_ms <= self.now_ms && self.is_new(deal, transfer))?;
        self.check_intent(deal)?;
        self.check_return(deal)?;
        // The ledger lapses a transfer that is too late, and this does the same within the firm.
        if let Some(expires_ms) = deal.deadline_ms
            && transfer.is_none()
            && expires_ms < self.now_ms
        {
            self.put_answers(
                deal,
                Progress {
                    status: Status::Expired,
                    expires_ms,
                    // Not its append's id, for which any node would give a receipt.
                    ledger_payment: DEAL_ID.hash_of(&(appended.id, index)),
                    ..progress
                },
            );
            return Ok(());
        }
        self.count_toward_limits(deal, 1);
        self.mark_returned(deal, true);
        let Some(id) = transfer else {
            self.confirm(deal, progress, BTreeMap::new());
            return Ok(());
        };
        self.hold_for(deal, 1);
        self.open_claims(deal);
        self.mark_intent(deal, IntentState::Paying);
        self.mark_returning(deal, true);
        self.put_answers(deal, progress);
        let open = OpenDeal {
            deal: deal.clone(),
            progress,
            cancellation: None,
        };
        self.tables.transfers.put(Transfer {
            id,
            open: Some(open.into()),
        });
        Ok(())
    }

    fn is_new(&mut self, deal: &Deal, transfer: Option<Hash>) -> bool {
        let tables = &mut self.tables;
        (deal.order.iter()).all(|it| tables.answers.get(&it.key.id).is_none())
            && transfer.is_none_or(|id| tables.transfers.get(&id).is_none())
            && deal.claims().all(|(claim, amount)| {
                amount <= tables.left_of(claim)
                    && tables.claims.get(&claim).is_none_or(|it| !it.is_open)
            })
    }

    pub(super) fn note_cancellation(&mut self, cancellation: &Cancellation) {
        let transfer = self.tables.transfers.get_mut(&cancellation.transfer);
        if let Some(open) = transfer.and_then(|it| it.open.as_mut()) {
            open.cancellation
                .get_or_insert_with(|| cancellation.clone());
        }
    }

    /// `moved` is what the transfer did to the account.
    pub(super) fn settle(&mut self, transfer: Hash, moved: BTreeMap<AssetId, i128>) {
        let row = self.close_transfer(transfer);
        match row.as_ref().and_then(|it| it.open.as_ref()) {
            Some(open) => self.confirm(&open.deal, open.progress, moved),
            None => self.suspend(moved),
        }
    }

    pub(super) fn end_unsettled(&mut self, transfer: Hash, outcome: Outcome) {
        let Some(OpenDeal {
            deal,
            mut progress,
            cancellation,
        }) = (self.close_transfer(transfer)).and_then(|it| it.open.as_deref().cloned())
        else {
            return;
        };
        self.close_claims(&deal, false);
        self.mark_intent(&deal, IntentState::Open);
        self.mark_returned(&deal, false);
        self.mark_returning(&deal, false);
        progress.status = Status::Expired;
        let cancellation = match outcome {
            Outcome::Cancelled => cancellation,
            // A change of seed ends all open transfers, and must not use up their keys.
            Outcome::Lapsed if self.now_ms < progress.expires_ms => {
                cancellation.or(Some(Cancellation {
                    transfer,
                    reason: None,
                    details: None,
                }))
            }
            _ => None,
        };
        match (cancellation, &deal.order) {
            (Some(cancellation), Some(order)) => {
                self.count_toward_limits(&deal, -1);
                self.withdraw(order, cancellation);
                self.put_answers(
                    &Deal {
                        order: None,
                        ..deal
                    },
                    progress,
                );
            }
            (_, Some(order)) if !order.payer.is_account() => self.put_answers(&deal, progress),
            // Or else a partner could use up the desk's daily limit with trades that it never makes, or an account's by being
            // silent until its deadlines.
            _ => {
                self.count_toward_limits(&deal, -1);
                self.put_answers(&deal, progress);
            }
        }
    }

    fn withdraw(
        &mut self,
        order: &Order,
        Cancellation {
            reason, details, ..
        }: Cancellation,
    ) {
        match reason {
            Some(reason) => self.answer(
                order.key.id,
                Answer::Refused(Refusal {
                    details,
                    ..Refusal::of(order, reason)
                }),
            ),
            None => {
                self.follow_withdrawal(&order.key);
                self.tables.answers.remove(&order.key.id);
            }
        }
    }

    /// Returns its row as that was, if it was open.
    fn close_transfer(&mut self, id: Hash) -> Option<Arc<Transfer>> {
        let row = self.tables.transfers.get_shared(&id)?.clone();
        self.tables.transfers.put(Transfer { id, open: None });
        self.hold_for(&row.open.as_ref()?.deal, -1);
        Some(row)
    }

    fn hold_for(&mut self, deal: &Deal, sign: i8) {
        self.change_takings(deal, |it, amount| it.open += i128::from(sign) * amount);
        for (customer, money) in deal.debits() {
            self.balance(customer, money.asset).held += i128::from(sign) * i128::from(money.amount);
        }
        if let Some(order) = deal.accounts_order() {
            self.account_spending(order).held += i128::from(sign) * i128::from(order.paid.amount);
        }
        for (share, amount) in deal.shares() {
            let open = self.head.open.entry(share.clone()).or_default();
            *open += i128::from(sign) * i128::from(amount);
            if *open <= 0 {
                self.head.open.remove(&share);
            }
        }
    }

    fn count_toward_limits(&mut self, deal: &Deal, sign: i128) {
        self.change_takings(deal, |it, amount| it.taken.add(deal.day(), sign * amount));
        for (customer, money) in deal.spends() {
            let spent = &mut self.balance(customer, money.asset).spent;
            spent.add(deal.day(), sign * i128::from(money.amount));
        }
        if let Some(order) = deal.accounts_order() {
            let spent = &mut self.account_spending(order).spent;
            spent.add(deal.day(), sign * i128::from(order.paid.amount));
        }
        if let Some(Order { key, paid, .. }) = deal.spending_order() {
            let spent = self.token_spent(&key.token, paid.asset);
            spent.add(deal.day(), sign * i128::from(paid.amount));
        }
    }

    fn account_spending(&mut self, Order { payer, paid, .. }: &Order) -> &mut AccountSpending {
        let new = || AccountSpending {
            account: payer.clone(),
            asset: paid.asset,
            spent: Spent::default(),
            held: 0,
        };
        (self.tables.account_spending).get_or_put(&(payer.clone(), paid.asset), new)
    }

    pub(super) fn token_spent(&mut self, token: &Text, asset: AssetId) -> &mut Spent {
        let new = || TokenSpending {
            token: token.clone(),
            asset,
            spent: Spent::default(),
        };
        &mut (self
            .tables
            .token_spending
            .get_or_put(&(token.clone(), asset), new))
        .spent
    }

    fn open_claims(&mut self, deal: &Deal) {
        for (claim, _) in deal.claims() {
            let used = self.tables.claims.get(&claim).map_or(0, |it| it.used);
            self.tables.claims.put(Claimed {
                claim,
                used,
                is_open: true,
            });
        }
    }

    fn close_claims(&mut self, deal: &Deal, is_confirmed: bool) {
        for (claim, amount) in deal.claims() {
            let claims = &mut self.tables.claims;
            let before = claims.get(&claim).map_or(0, |it| it.used);
            match before + if is_confirmed { amount } else { 0 } {
                0 => claims.remove(&claim),
                used => claims.put(Claimed {
                    claim,
                    used,
                    is_open: false,
                }),
            }
        }
    }

    fn put_answers(&mut self, deal: &Deal, progress: Progress) {
        let order = (deal.order.clone()).map(|it| (it.key.id, Answer::Order(it, progress)));
        let trade =
            (deal.trade.clone()).map(|it| (trade_id(deal, &progress), Answer::Trade(it, progress)));
        for (id, answer) in order.into_iter().chain(trade) {
            self.answer(id, answer);
            if progress.status != Status::Pending {
                self.events.push(Event::Payment(id));
            }
        }
    }

    fn confirm(&mut self, deal: &Deal, mut progress: Progress, mut moved: BTreeMap<AssetId, i128>) {
        progress.status = Status::Confirmed {
            ledger: self.ledger,
        };
        self.close_claims(deal, true);
        self.put_answers(deal, progress);
        if let Some(order) = &deal.order {
            self.enter_order(order, || reference(deal, &progress));
        }
        if let Some(trade) = &deal.trade {
            self.enter_trade(trade, trade_id(deal, &progress));
        }
        if let Some(credit) = &deal.credit {
            self.enter_credit(credit, reference(deal, &progress));
        }
        self.pay_intent(deal, || reference(deal, &progress));
        self.follow_refund(deal);
        for (asset, amount) in deal.net() {
            *moved.entry(asset).or_default() -= amount;
        }
        self.suspend(moved);
    }

    fn enter_order(&mut self, order: &Order, remittance: impl Fn() -> Id) {
        let (sent, received) = match order.purpose {
            Some(Purpose::Refund(_)) => (EntryKind::RefundSent, EntryKind::RefundReceived),
            _ => (EntryKind::Payment, EntryKind::TransferReceived),
        };
        let (kind, counterparty) = match &order.to {
            Destination::Customer(payee)
                if (payee, order.received) == (&order.payer, order.paid) =>
            {
                return;
            }
            Destination::Customer(payee) => (sent, Counterparty::Customer(payee.customer.clone())),
            Destination::Address(owner) | Destination::Freeze { owner, .. } => {
                (EntryKind::Payment, Counterparty::Address(*owner))
            }
            Destination::Remittance { firm } => {
                (EntryKind::RemittanceSent, Counterparty::Firm(firm.clone()))
            }
            Destination::Refund { firm, .. } => {
                (EntryKind::RefundSent, Counterparty::Firm(firm.clone()))
            }
        };
        self.enter(Entry {
            payment: Some(order.key.id),
            details: order.details,
            reference: match counterparty {
                Counterparty::Firm(_) => remittance().0.into(),
                _ => order.reference.clone(),
            },
            counterparty: Some(counterparty),
            ..self.leg(kind, &order.payer, order.paid, -1)
        });
        if let Destination::Customer(payee) = &order.to {
            self.enter(Entry {
                payment: Some(order.key.id),
                counterparty: Some(Counterparty::Customer(order.payer.customer.clone())),
                reference: order.reference.clone(),
                ..self.leg(received, payee, order.received, 1)
            });
        }
    }

    fn enter_trade(&mut self, trade: &Trade, id: Id) {
        for (money, sign) in [(trade.gives, -1), (trade.gets, 1)] {
            self.enter(Entry {
                payment: Some(id),
                counterparty: Some(Counterparty::Firm(trade.firm.clone())),
                ..self.leg(
                    EntryKind::Exchange,
                    &trade.customer.clone().into(),
                    money,
                    sign,
                )
            });
        }
    }

    fn enter_credit(&mut self, credit: &Credit, reference: Id) {
        let kind = match credit.source {
            Source::Remittance { .. } => EntryKind::RemittanceReceived,
            Source::Refund { .. } => EntryKind::RefundReceived,
        };
        let review = self.enter(Entry {
            counterparty: Some(Counterparty::Firm(credit.firm.clone())),
            reference: reference.0.into(),
            details: credit.details,
            ..self.leg(kind, &credit.customer, credit.money, 1)
        });
        let credit = credit.clone();
        self.tables.received.put(Received {
            reference,
            credit,
            review,
            payer: None,
        });
    }

    fn leg(&self, kind: EntryKind, party: &Party, money: Money, sign: i128) -> Entry {
        let amount = sign * i128::from(money.amount);
        Entry {
            customer: party.clone(),
            ..self.entry(kind, &party.customer, money.asset, amount)
        }
    }
}
