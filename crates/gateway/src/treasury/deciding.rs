//! An issuer's decision on an order.

use std::sync::Arc;

use trellis_books::records::{TreasuryKind, TreasuryOrder, TreasuryState};
use trellis_books::{Credential, Decision, Premise};

use super::Treasury;
use crate::error::{ErrorCode, Reply};
use crate::model::{self, Qr, TreasuryStatus, name_of, short_text, to_text};
use crate::orders::unrecorded;

impl Treasury {
    /// Completing a funding pays it, and rejecting a redemption refunds it. The same decision again changes nothing.
    pub async fn decide(
        self: &Arc<Self>,
        token: &Credential,
        id: &str,
        completes: bool,
        note: &str,
    ) -> Reply<model::TreasuryOrder> {
        let remark = Some(short_text("note", note)?);
        let mut order = self.find(id).await?;
        let (None, Some(link)) = (&order.key, order.link) else {
            return Err(
                ErrorCode::BadRequest.because("only its issuer can complete or reject an order")
            );
        };
        // A refund by hand may have changed what is owed since the order last followed it.
        if order.kind == TreasuryKind::Redemption
            && order.state == TreasuryState::AwaitingIssuer
            && let Some(next) = self.follow_firm(&order).await?
        {
            order = self.orders.record_step(next, None).await?;
        }
        let outcome = if completes {
            TreasuryState::Completed
        } else {
            TreasuryState::Rejected
        };
        let to = match (order.kind, completes) {
            (TreasuryKind::Funding, true) => Some(
                Qr {
                    firm: order.partner.clone(),
                    request: link,
                }
                .to_string(),
            ),
            (TreasuryKind::Redemption, false) => Some(link.to_string()),
            _ => None,
        };
        if order.state == TreasuryState::AwaitingIssuer {
            let state = match &to {
                Some(to) => TreasuryState::Paying {
                    by: token.name.clone(),
                    to: to_text("the payee", to)?,
                },
                None => outcome.clone(),
            };
            let decided = TreasuryOrder {
                remark: remark.clone(),
                ..order.then(state)
            };
            let premises = match (order.kind, completes) {
                (TreasuryKind::Funding, true) => self.check_reference(&order).await?,
                _ => Vec::new(),
            };
            let recorded = self
                .orders
                .record_step_given(decided, Some(token), premises);
            order = recorded.await?;
        }
        let is_as_asked = match order.state {
            // Its payment has been refused already.
            TreasuryState::AwaitingIssuer if to.is_some() && order.problem.is_some() => true,
            TreasuryState::AwaitingIssuer => return Err(unrecorded(Decision::Overtaken)),
            TreasuryState::Paying { .. } => to.is_some() && order.remark == remark,
            _ => order.state == outcome && order.remark == remark,
        };
        if !is_as_asked {
            let status = name_of(TreasuryStatus::of(&order.state));
            return Err(ErrorCode::AlreadyDecided
                .because(format!("the order is {status}, and not by this decision")));
        }
        self.answer(order.id).await
    }

    /// Release 0.2.0 took in a funding for each spelling of a bank reference. This fails if another of those pays, and otherwise
    /// returns that none has moved on.
    async fn check_reference(&self, funding: &TreasuryOrder) -> Reply<Vec<Premise>> {
        use TreasuryState::*;
        let (firm, reference) = (funding.partner.as_str(), funding.bank_reference.as_str());
        let alike = self.books.fundings_of(firm, reference).await?;
        let others = alike.into_iter().filter(|it| it.id != funding.id);
        Reply::from_iter(others.map(
            |TreasuryOrder {
                 id, version, state, ..
             }| match state {
                Completed | Failed => Err(ErrorCode::AlreadyPaid.because(format!(
                    "tre_{id} has the same bank reference, and has been paid; reject this order"
                ))),
                Paying { .. } => Err(ErrorCode::TryLater.because(format!(
                    "tre_{id} has the same bank reference, and is being paid"
                ))),
                Placed | AwaitingIssuer | Rejected | Cancelled | Expired => {
                    let version = Some(version);
                    Ok(Premise::TreasuryOrder { id, version })
                }
            },
        ))
    }
}
