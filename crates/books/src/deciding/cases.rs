//! Opening a recall, and its steps.
//!
//! A case's steps have the subject of its remittance's refunds. So no two of a lock, an end, a return and a refund are in flight at once.

use super::draft::{Decided, Draft, Item, decline_if, stop_if, wait_unless};
use super::gate;
use super::request::Decision;
use super::reserved::{Budget, Subject};
use crate::records::{
    CASES_PER_PARTNER, CaseAction, CaseOpening, CaseState, CaseStep, Reason, Record,
};
use crate::rows::{Case, Counted};

pub fn open(draft: &mut Draft, case: &CaseOpening) -> Decided {
    let is_known = draft.books.tables.cases.get(&case.id()).is_some();
    stop_if(is_known, Decision::Done)?;
    let subject = Subject::Claim(case.claim());
    draft.await_changes(&subject)?;
    (case.key.iter()).try_for_each(|it| gate::check_token(draft, &it.token))?;
    let tables = &mut draft.books.tables;
    stop_if(!tables.may_open(case), Decision::Overtaken)?;
    decline_if(tables.left_of(case.claim()) == 0, Reason::AlreadyRefunded)?;
    let item = Item::new(Record::Case(case.clone().into()), subject);
    if case.is_own() {
        return draft.push(item);
    }
    let open = tables.count_of(&Counted::From(case.partner.clone()));
    stop_if(open >= CASES_PER_PARTNER, Decision::TooManyCases)?;
    let budget = Budget::Cases(case.partner.clone());
    draft.await_room(&budget, (CASES_PER_PARTNER - open).into(), 1)?;
    draft.push(item)?;
    draft.reserved.take(budget, 1);
    Ok(())
}

/// It is `Done` also if the case has gone beyond it.
pub fn step(draft: &mut Draft, step: &CaseStep) -> Decided {
    let case = draft.books.tables.cases.get(&step.case).cloned();
    let case = case.ok_or(Decision::Declined(Reason::NotFound))?;
    stop_if(!case.admits(step.action), Decision::Done)?;
    (step.by.iter()).try_for_each(|token| gate::check_token(draft, token))?;
    wait_unless(case.returning == 0)?;
    let is_overdue = case.due_ms <= draft.now_ms();
    match step.action {
        CaseAction::Lock { .. } | CaseAction::Extend if is_overdue => {
            return Err(Decision::Declined(Reason::NoLongerOpen));
        }
        CaseAction::Lock { .. } => return lock(draft, &case, step),
        // The sender's firm may also have it from the other.
        CaseAction::Become(CaseState::Expired) => {
            wait_unless(is_overdue || step.statement.is_some())?
        }
        _ => {}
    }
    let subject = Subject::Claim(case.opening.claim());
    draft.push(Item::new(Record::CaseStep(step.clone()), subject))
}

/// It takes what is free beside all that is in flight, and so waits for no payment. While the credit is under review, the very
/// money is there, and it takes no other.
fn lock(draft: &mut Draft, case: &Case, step: &CaseStep) -> Decided {
    let (customer, asset) = (&case.opening.customer.customer, case.opening.money.asset);
    let tables = &mut draft.books.tables;
    let (balance, review) = (tables.balance(customer, asset), tables.review_before(case));
    let wanted = match review {
        None => tables.still_asked(case).saturating_sub(case.locked),
        Some(_) => 0,
    };
    let budget = Budget::Balance(customer.clone(), asset);
    let free = balance.own() - balance.held - balance.unswept - draft.taken(&budget);
    let more = free.clamp(0, wanted.into()) as u64;
    let record = Record::CaseStep(CaseStep {
        action: CaseAction::Lock { more },
        ..step.clone()
    });
    let mut item = Item::new(record, Subject::Claim(case.opening.claim()));
    (item.subjects).extend(review.map(|it| Subject::Review(it.id)));
    draft.push(item)?;
    draft.reserved.take(budget, more);
    Ok(())
}
