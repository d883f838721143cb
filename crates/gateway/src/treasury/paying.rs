//! The payment that an order's version asks for: a firm's redemption, or an issuer's funding or refund.

use std::time::Duration;

use trellis_books::records::{Answer, Reason, Status, TreasuryKind, TreasuryOrder, TreasuryState};
use trellis_books::{Credential, Id, Text};

use super::Treasury;
use crate::config::Scope;
use crate::error::Reply;
use crate::model::{Details, Payment, PaymentKind, QrPayment, RefundRequest, RemittanceRequest};
use crate::orders::PATIENCE;
use crate::partners::BANK_REFERENCE;

impl Treasury {
    /// Only the books' answer under its key moves the order on, whatever the attempt to pay has returned.
    pub(super) async fn pay(
        &self,
        order: &TreasuryOrder,
        by: &Text,
        to: &Text,
    ) -> Reply<Option<TreasuryOrder>> {
        let (key, by) = (
            self.books.treasury_key(order).await?,
            &Scope::Treasury.held_by(by),
        );
        if let Err(error) = self.send(order, by, &key, to.to_string()).await
            && !error.code.leaves_open()
            && !error.unpaid
        {
            // As when its token was revoked. The key must be used up before the order can do without it.
            let it = (self.orders).begin(by, &key, PaymentKind::Payment, &(), Duration::ZERO)?;
            let reason = error.code.reason().unwrap_or(Reason::Declined);
            self.orders.refuse(&it, reason.into()).await?;
        }
        let id = self.books.keys().id_of_key(&key);
        let answer =
            (self.books).look(move |rows| Some(rows.tables.answers.get(&id)?.answer.clone()));
        let (if_paid, if_refused) = match (&order.key, order.kind) {
            (Some(_), _) => (TreasuryState::AwaitingIssuer, TreasuryState::Failed),
            (None, TreasuryKind::Funding) => {
                (TreasuryState::Completed, TreasuryState::AwaitingIssuer)
            }
            (None, TreasuryKind::Redemption) => {
                (TreasuryState::Rejected, TreasuryState::AwaitingIssuer)
            }
        };
        Ok(match answer.await? {
            Some(Answer::Refused(refusal)) => Some(TreasuryOrder {
                problem: Some(refusal.reason),
                remark: None,
                ..order.then(if_refused)
            }),
            Some(Answer::Order(_, progress)) => match progress.status {
                Status::Pending => None,
                Status::Expired => Some(order.then(order.state.clone())),
                Status::Confirmed { .. } => Some(TreasuryOrder {
                    payment: Some(id),
                    link: order.link.or(Some(Id::of(progress.ledger_payment))),
                    ..order.then(if_paid)
                }),
            },
            None if order.key.is_none() && order.kind == TreasuryKind::Funding => {
                self.end_if_withdrawn(order, by).await?
            }
            _ => None,
        })
    }

    /// A funding that its firm no longer wants does not wait for the verdict on its payment.
    async fn end_if_withdrawn(
        &self,
        funding: &TreasuryOrder,
        by: &Credential,
    ) -> Reply<Option<TreasuryOrder>> {
        let Some(ended) = self.follow_firm(funding).await? else {
            return Ok(None);
        };
        let is_stopped = self.refuse_its_review(by, funding).await?;
        Ok(is_stopped.then_some(TreasuryOrder {
            remark: None,
            ..ended
        }))
    }

    /// `to` is the issuer's reserve, the firm's payment request, or the remittance to return.
    async fn send(
        &self,
        order: &TreasuryOrder,
        by: &Credential,
        key: &str,
        to: String,
    ) -> Reply<Payment> {
        let shown = self.books.show_treasury_order(order);
        let (from, amount, asset) = (shown.customer, shown.amount, shown.asset);
        let details = Details::from([(BANK_REFERENCE.into(), shown.bank_reference)]);
        match (&order.key, order.kind) {
            (Some(_), _) => {
                let request = RemittanceRequest {
                    from,
                    firm: shown.issuer,
                    to,
                    amount,
                    asset,
                    details,
                    ..RemittanceRequest::default()
                };
                self.remittances.remit(by, key, request, PATIENCE).await
            }
            (None, TreasuryKind::Funding) => {
                let request = QrPayment {
                    from,
                    from_account: None,
                    deadline_ms: None,
                    qr: to,
                    amount,
                    asset,
                    quote: None,
                    originator: None,
                    details,
                };
                (self.remittances.pay_request(by, key, request, PATIENCE)).await
            }
            (None, TreasuryKind::Redemption) => {
                let request = RefundRequest {
                    amount: Some(amount),
                    reason: shown.issuer_note,
                    ..RefundRequest::default()
                };
                (self.remittances.refund(by, key, &to, &request, PATIENCE)).await
            }
        }
    }
}
