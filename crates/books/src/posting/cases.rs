//! Recalls. A lock is a part of the payee's `on_hold`, which ends with its case.

use super::{Contradiction, Posting, require};
use crate::records::{
    CASE_EXTENSION_MS, CaseAction, CaseOpening, CaseState, CaseStep, Deal, Order, Review,
};
use crate::rows::{Case, CaseCount, Counted, Event};
use crate::table::Row;
use crate::values::Id;

impl Posting<'_> {
    pub(super) fn open_case(&mut self, opening: &CaseOpening) -> Result<(), Contradiction> {
        require(self.tables.may_open(opening))?;
        let mut opening = opening.clone();
        let case = Case {
            statements: opening.statement.take().into_iter().collect(),
            created_ms: self.now_ms,
            due_ms: self.now_ms.saturating_add(opening.lifetime_ms),
            is_extended: false,
            state: match opening.is_own() {
                true => CaseState::Unsent,
                false => CaseState::Open,
            },
            opening,
            locked: 0,
            awaits_review: false,
            returning: 0,
            returned: 0,
            payment: None,
            changed: self.ledger,
        };
        self.put_case(case);
        Ok(())
    }

    /// A settlement is no append, so a refund may have lowered what can be locked, or ended the case, since the step was decided.
    pub(super) fn step_case(&mut self, step: &CaseStep) -> Result<(), Contradiction> {
        let case = self.tables.cases.get(&step.case).cloned();
        let mut case = case.ok_or(Contradiction)?;
        if case.state == CaseState::Returned {
            return Ok(());
        }
        require(case.admits(step.action) && case.returning == 0)?;
        match step.action {
            CaseAction::Lock { more } => {
                case.locked = case.locked.saturating_add(more);
                case.awaits_review = self.tables.review_before(&case).is_some();
            }
            CaseAction::Extend => {
                case.due_ms = case.due_ms.saturating_add(CASE_EXTENSION_MS);
                case.is_extended = true;
            }
            CaseAction::Hear {
                due_ms,
                is_extended,
            } => {
                (case.due_ms, case.is_extended) = (due_ms, is_extended);
                if case.state == CaseState::Unsent {
                    case.state = CaseState::Open;
                }
            }
            CaseAction::Become(state) => case.state = state,
        }
        case.statements.extend(step.statement.clone());
        self.put_case(case);
        Ok(())
    }

    /// A return must be of the remittance of an open case.
    pub(super) fn check_return(&mut self, deal: &Deal) -> Result<(), Contradiction> {
        let Some(id) = deal.order.as_ref().and_then(Order::case) else {
            return Ok(());
        };
        let case = deal.refunded().and_then(|it| self.tables.open_case_of(it));
        require(case.is_some_and(|it| it.key() == id && !it.opening.is_own()))
    }

    /// While a return's transfer `is_open`, that holds the money in place of the lock.
    pub(super) fn mark_returning(&mut self, deal: &Deal, is_open: bool) {
        if let Some(order) = &deal.order
            && let Some(mut case) =
                (order.case()).and_then(|id| self.tables.cases.get(&id).cloned())
        {
            case.returning = if is_open { order.paid.amount } else { 0 };
            self.put_case(case);
        }
    }

    /// For a deal that has been confirmed. Of a part that comes back, the sender's firm cannot tell whether it is the answer.
    pub(super) fn follow_refund(&mut self, deal: &Deal) {
        let Some((reference, amount)) = self.tables.refunded_by(deal) else {
            return;
        };
        let Some(mut case) = self.tables.open_case_of(reference) else {
            return;
        };
        (case.returning, case.returned) = (0, case.returned.saturating_add(amount));
        let answer = deal.order.as_ref().filter(|it| it.is_return());
        case.payment = answer.map(|it| it.key.id);
        if !case.opening.is_own() && (answer.is_some() || case.unreturned() == 0) {
            case.state = CaseState::Returned;
        }
        self.put_case(case);
    }

    /// For a credit's review that has been allowed. So there is no moment at which that money can be spent.
    pub(super) fn pass_to_case(&mut self, review: &Review) {
        if self.tables.count_of(&Counted::AwaitingReview) == 0 {
            return;
        }
        let reference = (review.id.as_str().strip_prefix("in_"))
            .and_then(|it| hex::FromHex::from_hex(it).ok().map(Id));
        let case = reference.and_then(|it| self.tables.open_case_of(it));
        if let Some(mut case) = case.filter(|it| it.awaits_review) {
            case.locked = case.locked.saturating_add(review.money.amount);
            case.awaits_review = false;
            self.put_case(case);
        }
    }

    /// Also brings up to date all that follows from it.
    fn put_case(&mut self, mut case: Case) {
        if !case.state.is_final() && self.tables.left_of(case.opening.claim()) == 0 {
            case.state = CaseState::Returned;
        }
        case.locked = case.locked.min(self.tables.still_asked(&case));
        if case.state.is_final() {
            (case.locked, case.awaits_review) = (0, false);
        }
        case.changed = self.ledger;
        let before = self.tables.cases.get(&case.key()).cloned();
        before.iter().for_each(|it| self.count_case(it, -1));
        self.count_case(&case, 1);
        let is_told = case.state == CaseState::Open || case.state.is_final();
        if is_told && before.is_none_or(|it| it.state != case.state) {
            self.events.push(Event::Case(case.clone().into()));
        }
        self.tables.cases.put(case);
    }

    fn count_case(&mut self, case: &Case, sign: i32) {
        let CaseOpening {
            customer, money, ..
        } = &case.opening;
        if case.on_hold() > 0 {
            let balance = self.balance(&customer.customer, money.asset);
            balance.on_hold += i128::from(sign) * i128::from(case.on_hold());
        }
        for of in case.counts() {
            let count = self.tables.count_of(&of).saturating_add_signed(sign);
            self.tables.case_counts.put(CaseCount { of, count });
        }
    }
}
