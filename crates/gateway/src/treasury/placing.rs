//! A firm's side of an order, until the issuer has it.

use std::sync::Arc;
use std::time::Duration;

use trellis_books::records::{Key, Reason, TreasuryKind, TreasuryOrder, TreasuryState};
use trellis_books::{Credential, Decision};

use super::Treasury;
use crate::clock::now_ms;
use crate::error::{ErrorCode, Reply};
use crate::firm_name;
use crate::model::{
    self, NewTreasuryOrder, PaymentKind, ReviewDecision, check_id, short_text, to_text,
};
use crate::orders::unrecorded;

impl Treasury {
    /// It is recorded before anything can refuse it, so a refusal is its status, and is the same for every copy of the request.
    pub async fn place(
        self: &Arc<Self>,
        token: &Credential,
        key: &str,
        request: &NewTreasuryOrder,
    ) -> Reply<model::TreasuryOrder> {
        check_id(&request.customer)?;
        firm_name::check(&request.issuer).map_err(|error| ErrorCode::BadRequest.because(error))?;
        if request.issuer == self.books.firm() {
            return Err(ErrorCode::BadRequest.because("the issuer must be another firm"));
        }
        let ordering =
            (self.orders).begin(token, key, PaymentKind::Payment, request, Duration::ZERO)?;
        let id = self.books.keys().id_of_treasury_key(key);
        let key = Key { id, ..ordering.key };
        let money =
            (self.books).with_assets(|assets| assets.parse(&request.amount, &request.asset));
        let is_listed = self.customers.contains(&request.customer);
        let order = TreasuryOrder {
            id,
            version: 0,
            kind: request.kind.into(),
            key: Some(key.clone()),
            partner: to_text("the issuer", &request.issuer)?,
            customer: to_text("the customer", &request.customer)?,
            money: money.await?.into(),
            bank_reference: short_text("bank_reference", &request.bank_reference)?,
            created_ms: now_ms(),
            state: if is_listed {
                TreasuryState::Placed
            } else {
                TreasuryState::Failed
            },
            link: None,
            payment: None,
            remark: None,
            problem: (!is_listed).then_some(Reason::UnknownCustomer),
        };
        let recorded = self.orders.record_step(order, Some(token)).await?;
        if recorded.key.is_none_or(|it| it.request != key.request) {
            return Err(unrecorded(Decision::KeyReused));
        }
        self.answer(id).await
    }

    pub async fn cancel(&self, token: &Credential, id: &str) -> Reply<model::TreasuryOrder> {
        let mut order = self.find(id).await?;
        if order.key.is_none() {
            return Err(ErrorCode::BadRequest
                .because("only the firm that placed an order can cancel it; reject it"));
        }
        if self.refuse_its_review(token, &order).await? {
            order = (self.orders)
                .record_step(order.then(TreasuryState::Cancelled), Some(token))
                .await?;
        }
        while let (TreasuryState::Placed, _)
        | (TreasuryState::AwaitingIssuer, TreasuryKind::Funding) = (&order.state, order.kind)
        {
            let cancelled = order.then(TreasuryState::Cancelled);
            order = self.orders.record_step(cancelled, Some(token)).await?;
        }
        match order.state {
            TreasuryState::Paying { .. }
            | TreasuryState::AwaitingIssuer
            | TreasuryState::Completed => {
                Err(ErrorCode::AlreadyPaid.because("its payment has been made, or is under way"))
            }
            _ => Ok(self.books.show_treasury_order(&order)),
        }
    }

    /// Whether the order's payment was waiting in a review, which is now refused. That is final, so it can never be made.
    pub(super) async fn refuse_its_review(
        &self,
        token: &Credential,
        order: &TreasuryOrder,
    ) -> Reply<bool> {
        let id = (self.books.keys()).payment_id(&self.books.treasury_key(order).await?);
        let refused = async {
            self.books.review_row(&id).await?;
            let (allow, note) = (false, Some("Its treasury order was cancelled.".into()));
            (self.orders)
                .decide_review(&id, token, ReviewDecision { allow, note })
                .await
        };
        match refused.await {
            Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::AlreadyDecided) => {
                Ok(false)
            }
            refused => refused.and(Ok(true)),
        }
    }

    /// Nothing is paid to a partner, or asked of it, unless it says that it keeps a reserve.
    pub(super) async fn begin(&self, order: &TreasuryOrder) -> Reply<TreasuryOrder> {
        let begun = async {
            if !self.customers.contains(&order.customer.to_string()) {
                return Err(ErrorCode::TryLater
                    .because("only a twin lists that customer in treasury_customers"));
            }
            let issuer = order.partner.as_str();
            let to = self
                .remittances
                .reach(issuer)
                .await?
                .reserve(issuer)
                .await?;
            let (TreasuryKind::Redemption, Some(key)) = (order.kind, &order.key) else {
                self.check_payee(order).await?;
                return Ok(TreasuryOrder {
                    link: Some(order.id),
                    ..order.then(TreasuryState::AwaitingIssuer)
                });
            };
            let by = key.token.clone();
            Reply::Ok(order.then(TreasuryState::Paying { by, to }))
        };
        begun.await.or_else(|error| {
            Ok(TreasuryOrder {
                problem: Some(error.code.reason().ok_or(error)?),
                ..order.then(TreasuryState::Failed)
            })
        })
    }

    /// The issuer's payment is checked again when it comes.
    async fn check_payee(&self, order: &TreasuryOrder) -> Reply<()> {
        let id = order.customer.clone();
        let is_blocked =
            (self.books).look(move |rows| Some(rows.tables.customers.get(&id)?.controls.blocked));
        match is_blocked.await?.ok_or(Reason::UnknownCustomer)? {
            true => Err(Reason::Blocked.into()),
            false => Ok(()),
        }
    }
}
