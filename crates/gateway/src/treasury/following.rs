//! While an order awaits the issuer's decision, each firm watches the other. For money on the ledger, neither takes the other's word.

use trellis_books::Money;
use trellis_books::records::{
    Claim, Reason, ReviewState, TreasuryKind, TreasuryOrder, TreasuryState,
};
use trellis_books::rows::IntentState;

use super::Treasury;
use crate::error::Reply;
use crate::model::{RequestToPayStatus, TreasuryStatus, short_text};
use crate::money;
use crate::partners::{TreasuryNotice, TreasuryReport};

impl Treasury {
    pub(super) async fn follow_issuer(
        &self,
        order: &TreasuryOrder,
    ) -> Reply<Option<TreasuryOrder>> {
        let report = self.ask_issuer(order).await;
        let (id, payment) = (order.id, order.payment);
        let by_the_books = self.books.look(move |rows| match payment {
            Some(paid) => (rows.tables.left_of(Claim::RefundReceived(paid)) == 0)
                .then_some(TreasuryState::Rejected),
            None => match rows.tables.intents.get(&id)?.state.clone() {
                IntentState::Open | IntentState::Paying => None,
                IntentState::Paid(it) => {
                    let review = it.review.and_then(|id| rows.tables.reviews.get(&id));
                    let is_free = review.is_none_or(|it| it.state == ReviewState::Allowed);
                    is_free.then_some(TreasuryState::Completed)
                }
                IntentState::Cancelled => Some(TreasuryState::Cancelled),
                IntentState::Expired => Some(TreasuryState::Expired),
            },
        });
        let note = report.as_ref().ok().and_then(|it| it.note.as_deref());
        let remark = note.and_then(|it| short_text("note", it).ok());
        let state = match by_the_books.await? {
            Some(state) => state,
            None => match (order.kind, report?.status) {
                (TreasuryKind::Funding, TreasuryStatus::Rejected) => TreasuryState::Rejected,
                (TreasuryKind::Redemption, TreasuryStatus::Completed) => TreasuryState::Completed,
                _ => return Ok(None),
            },
        };
        Ok(Some(TreasuryOrder {
            remark,
            ..order.then(state)
        }))
    }

    async fn ask_issuer(&self, order: &TreasuryOrder) -> Reply<TreasuryReport> {
        let (issuer, Money { asset, amount }) = (order.partner.as_str(), order.money);
        let notice = TreasuryNotice {
            kind: order.kind.into(),
            link: order.link.unwrap_or_default().0,
            money: money::Money {
                asset,
                units: amount,
            },
            bank_reference: order.bank_reference.to_string(),
        };
        let partners = self.remittances.reach(issuer).await?;
        partners.tell_issuer(issuer, notice).await
    }

    /// The firm may have cancelled a funding, and the issuer's own staff may have paid it, or refunded a redemption, by hand.
    pub(super) async fn follow_firm(&self, order: &TreasuryOrder) -> Reply<Option<TreasuryOrder>> {
        let (firm, link) = (order.partner.as_str(), order.link.unwrap_or_default());
        if order.kind == TreasuryKind::Redemption {
            let left = (self.books).look(move |rows| rows.tables.left_of(Claim::RefundSent(link)));
            return Ok(match left.await? {
                0 => Some(order.then(TreasuryState::Rejected)),
                amount => (amount < order.money.amount).then(|| TreasuryOrder {
                    money: Money {
                        amount,
                        ..order.money
                    },
                    ..order.then(TreasuryState::AwaitingIssuer)
                }),
            });
        }
        let partners = self.remittances.reach(firm).await?;
        Ok(match partners.scan(firm, link).await?.status {
            RequestToPayStatus::Open => None,
            RequestToPayStatus::Cancelled => Some(order.then(TreasuryState::Cancelled)),
            RequestToPayStatus::Expired => Some(order.then(TreasuryState::Expired)),
            RequestToPayStatus::Paid => Some(TreasuryOrder {
                problem: Some(Reason::AlreadyPaid),
                ..order.then(TreasuryState::Failed)
            }),
        })
    }
}
