//! Sending one row, as a back end would send it by itself.

use trellis_books::Credential;
use trellis_books::records::{PauseCause, RowKey};
use trellis_books::rows::Payout;

use super::Payouts;
use crate::config::Scope;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::ivms101::Person;
use crate::model::{Payment, PaymentRequest, PayoutItem, PayoutTerms, RemittanceRequest};
use crate::orders::PATIENCE;

/// What all rows of a payout have in common.
pub struct Sender {
    /// The one that ordered it.
    pub token: Credential,
    /// With the payer's id for `from`.
    pub terms: PayoutTerms,
}

impl Sender {
    pub fn of(payout: &Payout, terms: &PayoutTerms) -> Sender {
        Sender {
            token: Scope::Pay.held_by(&payout.order.key.token),
            terms: PayoutTerms {
                from: payout.order.payer.customer.to_string(),
                ..terms.clone()
            },
        }
    }
}

pub enum Sent {
    Paid,
    /// It has failed, or waits for a review.
    Unpaid,
    /// It must be sent again.
    Undecided(ErrorCode),
    /// No row can be paid as things stand.
    Halted(PauseCause),
}

impl Payouts {
    pub(super) async fn send(&self, sender: &Sender, key: RowKey, item: PayoutItem) -> Sent {
        let (key, is_plain) = (
            key.to_string(),
            item.firm.is_none() && item.payee_asset.is_none(),
        );
        let desk = (item.payee_asset.as_ref())
            .and_then(|_| self.remittances.desk(sender.terms.desk.as_deref()).ok());
        let firms = [item.firm.clone(), desk.map(String::from)];
        let reply = match is_plain {
            true => Box::pin(self.pay(sender, &key, item)).await,
            false => self.remit(sender, &key, item).await,
        };
        match reply {
            Ok(_) => Sent::Paid,
            Err(ApiError { unpaid: true, .. }) => Sent::Unpaid,
            Err(ApiError { code, .. }) => match code {
                ErrorCode::Held => Sent::Unpaid,
                ErrorCode::InsufficientFunds => Sent::Halted(PauseCause::InsufficientFunds),
                ErrorCode::OverLimit => Sent::Halted(PauseCause::OverLimit),
                ErrorCode::Blocked => Sent::Halted(PauseCause::Blocked),
                ErrorCode::Frozen => Sent::Halted(PauseCause::Frozen),
                ErrorCode::Unauthorized => Sent::Halted(PauseCause::TokenRevoked),
                ErrorCode::PartnerUnavailable
                    if firms
                        .iter()
                        .flatten()
                        .any(|it| self.remittances.is_turned_away_by(it)) =>
                {
                    Sent::Undecided(ErrorCode::Unauthorized)
                }
                code => Sent::Undecided(code),
            },
        }
    }

    async fn pay(
        &self,
        Sender { token, terms }: &Sender,
        key: &str,
        item: PayoutItem,
    ) -> Reply<Payment> {
        let request = PaymentRequest {
            from: terms.from.clone(),
            from_account: terms.from_account.clone(),
            to: item.to,
            amount: item.amount,
            asset: terms.asset.clone(),
            reference: item.reference,
            ..PaymentRequest::default()
        };
        self.orders.pay(token, key, &request, PATIENCE).await
    }

    async fn remit(
        &self,
        Sender { token, terms }: &Sender,
        key: &str,
        item: PayoutItem,
    ) -> Reply<Payment> {
        let details = [("note", item.note), ("reference", item.reference)].into_iter();
        let request = RemittanceRequest {
            from: terms.from.clone(),
            from_account: terms.from_account.clone(),
            firm: item.firm.unwrap_or_else(|| self.books.firm().into()),
            beneficiary: Person::of_customer(&item.to, item.name.as_deref()),
            to: item.to,
            amount: item.amount,
            asset: terms.asset.clone(),
            payee_asset: item.payee_asset,
            desk: terms.desk.clone(),
            min_received: item.min_received,
            originator: terms.originator.clone(),
            details: details
                .filter_map(|(name, text)| Some((name.into(), text?)))
                .collect(),
            ..RemittanceRequest::default()
        };
        self.remittances.remit(token, key, request, PATIENCE).await
    }
}
