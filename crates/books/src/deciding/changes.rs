//! Requests that move no money.

use super::draft::{Decided, Draft, Item};
use super::request::{Change, Decision};
use super::reserved::Subject;
use crate::records::{Chunk, Hold, Reason, Record, Review, Verdict};
use crate::rows::Stage;

pub fn base(draft: &mut Draft, chunk: &Chunk) -> Decided {
    let seen = draft.books.tables.chunks.get(&(chunk.base, chunk.index));
    if seen.is_some() || draft.books.head.stage != Stage::Seeking {
        return Err(Decision::Done);
    }
    let subject = Subject::Chunk(chunk.base, chunk.index);
    draft.push(Item::new(Record::Base(chunk.clone()), subject))
}

pub fn hold(draft: &mut Draft, hold: &Hold) -> Decided {
    let tables = &mut draft.books.tables;
    let has_review = tables
        .reviews
        .get(&Review::id_of_order(hold.key.id))
        .is_some();
    if has_review || tables.answers.get(&hold.key.id).is_some() {
        return Err(Decision::Done);
    }
    draft.push(Item::new(
        Record::Hold(hold.clone()),
        Subject::Key(hold.key.id),
    ))
}

pub fn verdict(draft: &mut Draft, verdict: &Verdict) -> Decided {
    let review = draft.books.tables.reviews.get(&verdict.review);
    let review = review.ok_or(Decision::Declined(Reason::NotFound))?;
    if review
        .verdict
        .as_ref()
        .is_some_and(|(last, _)| last == verdict)
    {
        return Err(Decision::Done);
    } else if !review.may_become(verdict.state) {
        return Err(Decision::Overtaken);
    }
    let subject = Subject::Review(verdict.review.clone());
    draft.push(Item::new(Record::Verdict(verdict.clone()), subject))
}

/// It is recorded even if the row already says so, since these books may be behind.
pub fn change(draft: &mut Draft, change: &Change, since: u64) -> Decided {
    let (record, subject) = match change.clone() {
        Change::Customer(it) => (Record::Customer(it.clone()), Subject::Customer(it.id)),
        Change::Controls(it) => (Record::Controls(it.clone()), Subject::Customer(it.customer)),
        Change::Erasure(id) => (
            Record::Erasure {
                customer: id.clone(),
            },
            Subject::Customer(id),
        ),
        Change::Setting(it) => (Record::Setting(it.clone()), Subject::Setting(it.name())),
    };
    let tables = &mut draft.books.tables;
    let changed = match &subject {
        Subject::Customer(id) => tables.customers.get(id).map(|it| it.changed),
        Subject::Setting(name) => tables.settings.get(name).map(|it| it.changed),
        _ => None,
    };
    draft.await_changes(&subject)?;
    match (changed, change) {
        (Some(changed), _) if changed > since => Err(Decision::Overtaken),
        (None, Change::Controls(_) | Change::Erasure(_)) => {
            Err(Decision::Declined(Reason::UnknownCustomer))
        }
        _ => draft.push(Item::new(record, subject)),
    }
}
