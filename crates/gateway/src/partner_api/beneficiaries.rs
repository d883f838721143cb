//! Telling a partner who a payee is, once it has paid.

use tokio::time::{Instant, timeout_at};
use trellis_books::records::Credit;
use trellis_books::{Books as Rows, Id};

use crate::books::Books;
use crate::error::{ErrorCode, Reply};
use crate::ivms101::Person;
use crate::model::Particulars;
use crate::partners::{Beneficiary, HOLDING_TIME};

/// Waits a while until `firm` has paid one of these remittances, if there are any.
pub async fn await_any(books: &Books, firm: &str, references: Vec<Id>) -> Reply<()> {
    let (mut postings, deadline) = (books.in_memory(), Instant::now() + HOLDING_TIME);
    while !references.is_empty() {
        let (firm, references) = (firm.to_owned(), references.clone());
        let is_paid = books.look(move |rows| {
            references
                .iter()
                .any(|it| paid_by(rows, &firm, it).is_some())
        });
        if is_paid.await? || timeout_at(deadline, postings.changed()).await.is_err() {
            break;
        }
    }
    Ok(())
}

pub async fn find(books: &Books, firm: &str, reference: Id) -> Reply<Beneficiary> {
    let firm = firm.to_owned();
    let kept = books.look(move |rows| paid_by(rows, &firm, &reference)?.details);
    let Some(details) = kept.await? else {
        return Ok(Beneficiary::NotYet);
    };
    let payee = books.details(details).await?.and_then(|it| payee_in(&it));
    let lost = || ErrorCode::TryLater.because("it lacks the details of that remittance");
    Ok(Beneficiary::Paid(payee.ok_or_else(lost)?.into()))
}

fn paid_by<'a>(rows: &'a mut Rows, firm: &str, reference: &Id) -> Option<&'a Credit> {
    let credit = &rows.tables.received.get(reference)?.credit;
    (credit.firm.as_str() == firm).then_some(credit)
}

fn payee_in(details: &str) -> Option<Person> {
    let particulars: Particulars = serde_json::from_str(details).ok()?;
    particulars.ivms101?.beneficiary?.beneficiary_person.pop()
}
