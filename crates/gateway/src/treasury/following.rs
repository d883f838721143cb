//! While an order awaits the issuer's decision, each firm watches the other. For money on the ledger, neither takes the other's word.

use trellis_books::records::{
    Claim, Reason, ReviewState, TreasuryKind, TreasuryOrder, TreasuryState,
};
use trellis_books::rows::{Incoming, IntentState};
use trellis_books::{Money, Tables};

use super::Treasury;
use crate::error::{ErrorCode, Reply};
use crate::model::{RequestToPayStatus, TreasuryStatus, short_text};
use crate::money;
use crate::partners::{TreasuryNotice, TreasuryReport};

impl Treasury {
    pub(super) async fn follow_issuer(
        &self,
        order: &TreasuryOrder,
    ) -> Reply<Option<TreasuryOrder>> {
        let report = self.ask_issuer(order).await;
        let own = order.clone();
        let mut next = (self.books)
            .look(move |rows| by_the_books(&mut rows.tables, &own))
            .await?;
        if next.state == TreasuryState::AwaitingIssuer && next.problem.is_none() {
            match (order.kind, report.as_ref().map(|it| it.status)) {
                (TreasuryKind::Funding, Ok(TreasuryStatus::Rejected)) => {
                    next.state = TreasuryState::Rejected
                }
                (TreasuryKind::Redemption, Ok(TreasuryStatus::Completed)) => {
                    next.state = TreasuryState::Completed
                }
                (_, Ok(_)) => {}
                (_, Err(error)) if error.code == ErrorCode::Declined => {
                    next.problem = Some(Reason::Declined)
                }
                (_, Err(error)) => return Err(error.clone()),
            }
        }
        let note = report
            .ok()
            .and_then(|it| it.note)
            .filter(|_| next.state.is_final());
        next.remark = note.and_then(|it| short_text("note", &it).ok());
        let is_news =
            (&next.state, next.problem, next.money) != (&order.state, order.problem, order.money);
        Ok(is_news.then_some(next))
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

    /// The firm may have cancelled a funding. Under an earlier release, the issuer's staff may have paid or refunded an order by hand.
    pub(super) async fn follow_firm(&self, order: &TreasuryOrder) -> Reply<Option<TreasuryOrder>> {
        let (firm, link) = (order.partner.as_str(), order.link.unwrap_or_default());
        if order.kind == TreasuryKind::Redemption {
            let left = (self.books).look(move |rows| rows.tables.left_of(Claim::RefundSent(link)));
            return Ok(match left.await? {
                0 => Some(order.then(TreasuryState::Rejected)),
                amount => (amount < order.money.amount).then(|| lowered(order, amount)),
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

/// The next version of a firm's order that awaits its issuer, by what has become of its money on the ledger.
fn by_the_books(tables: &mut Tables, order: &TreasuryOrder) -> TreasuryOrder {
    use TreasuryState::{AwaitingIssuer, Cancelled, Completed, Expired, Failed, Rejected};
    if let Some(paid) = order.payment {
        return match tables.left_of(Claim::RefundReceived(paid)) {
            0 => order.then(Rejected),
            amount => lowered(order, amount),
        };
    }
    let (state, problem) = match tables.intents.get(&order.id).map(|it| it.state.clone()) {
        None | Some(IntentState::Open | IntentState::Paying) => (AwaitingIssuer, None),
        Some(IntentState::Cancelled) => (Cancelled, None),
        Some(IntentState::Expired) => (Expired, None),
        Some(IntentState::Paid(paid)) => {
            let is_back = matches!(paid.by, Incoming::Remittance(it) if tables.left_of(Claim::RefundSent(it)) == 0);
            match (paid.review).and_then(|id| Some(tables.reviews.get(&id)?.state)) {
                None | Some(ReviewState::Allowed) => (Completed, None),
                Some(ReviewState::Screening | ReviewState::Held) => (AwaitingIssuer, None),
                Some(ReviewState::Refused) if is_back => (Failed, Some(Reason::RefusedInReview)),
                Some(ReviewState::Refused) => (AwaitingIssuer, Some(Reason::RefusedInReview)),
            }
        }
    };
    TreasuryOrder {
        problem,
        ..order.then(state)
    }
}

/// A redemption of which the issuer has kept only that `amount`.
fn lowered(order: &TreasuryOrder, amount: u64) -> TreasuryOrder {
    TreasuryOrder {
        money: Money {
            amount,
            ..order.money
        },
        ..order.then(TreasuryState::AwaitingIssuer)
    }
}
