//! What a gateway does for a case by itself: it tells the payee's firm, takes in the report, and ends a case that is overdue.

use trellis_books::records::{CASE_EXTENSION_MS, CaseAction, CaseState};
use trellis_books::rows::Case;
use trellis_books::{DAY_MS, Id, Row};

use super::Recalls;
use crate::error::Reply;
use crate::money::Money;
use crate::partners::{CaseNotice, CaseReport, Signed};

impl Recalls {
    pub(super) async fn advance(&self, id: Id) {
        let step = async {
            let case = self.books.case(id).await?;
            if let Some(case) = case.filter(|it| !it.state.is_final())
                && let Some((action, statement)) = self.next_step(&case).await
            {
                self.orders.step_case(id, action, None, statement).await?;
            }
            Reply::Ok(())
        };
        if let Err(error) = step.await {
            tracing::debug!(%error, %id, "a recall has to wait");
        }
    }

    async fn next_step(&self, case: &Case) -> Option<(CaseAction, Option<String>)> {
        let mut ends_ms = case.due_ms;
        if case.opening.is_own() {
            ends_ms = ends_ms.saturating_add(grace_ms(case));
            match self.tell(case).await {
                Ok(Some(Signed { content, statement })) => {
                    if let Some(action) = news_in(&content, case) {
                        return Some((action, Some(statement)));
                    }
                }
                Ok(None) if case.state == CaseState::Withdrawing => {
                    return Some((CaseAction::Become(CaseState::Withdrawn), None));
                }
                Ok(None) => {}
                Err(error) => tracing::debug!(%error, "a partner has not reported on a recall"),
            }
        }
        let is_overdue = ends_ms <= self.books.working.head().close_time_ms;
        is_overdue.then_some((CaseAction::Become(CaseState::Expired), None))
    }

    async fn tell(&self, case: &Case) -> Reply<Option<Signed<CaseReport>>> {
        let (it, firm) = (&case.opening, case.opening.partner.as_str());
        let notice = CaseNotice {
            reference: it.reference.0,
            id: it.senders_id.0,
            ledger: it.ledger,
            number: it.number,
            money: Money {
                asset: it.money.asset,
                units: it.money.amount,
            },
            reason: it.reason,
            lifetime_ms: it.lifetime_ms,
            is_withdrawn: case.state == CaseState::Withdrawing,
        };
        let partners = self.remittances.reach(firm).await?;
        partners.tell_of_case(firm, &notice).await
    }
}

/// How long beyond its due time the sender's firm waits to hear how a case has ended.
fn grace_ms(case: &Case) -> u64 {
    case.opening.lifetime_ms.min(DAY_MS)
}

/// The other firm can keep a case open no longer than the rules allow, and cannot claim a return that these books lack.
fn news_in(report: &CaseReport, case: &Case) -> Option<CaseAction> {
    let action = match report.state {
        CaseState::Open => {
            let last_heard_ms = case.created_ms + case.opening.lifetime_ms + grace_ms(case);
            let extension_ms = u64::from(report.is_extended) * CASE_EXTENSION_MS;
            let latest_ms = last_heard_ms + case.opening.lifetime_ms + extension_ms;
            CaseAction::Hear {
                due_ms: report.due_ms.min(latest_ms),
                is_extended: report.is_extended,
            }
        }
        CaseState::Returned if case.returned < report.returned => return None,
        state if state.is_final() => CaseAction::Become(state),
        _ => return None,
    };
    (Id(report.case) == case.key() && case.admits(action)).then_some(action)
}
