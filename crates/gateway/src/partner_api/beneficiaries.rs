//! Telling a partner who a payee is, once it has paid.

use tokio::time::{Instant, timeout_at};
use trellis_books::records::{Credit, Source};
use trellis_books::{Books as Rows, Id};

use super::authorized::Authorized;
use crate::books::Books;
use crate::error::Reply;
use crate::ivms101::Person;
use crate::model::Particulars;
use crate::partners::{Beneficiary, HOLDING_TIME};

/// A remittance's reference, and its id at the sender's firm.
type Sent = [Id; 2];

/// Waits a while until `firm` has paid one of these remittances, if there are any.
pub async fn await_any(books: &Books, firm: &str, sent: Vec<Sent>) -> Reply<()> {
    let (mut postings, deadline) = (books.in_memory(), Instant::now() + HOLDING_TIME);
    while !sent.is_empty() {
        let (firm, sent) = (firm.to_owned(), sent.clone());
        let is_paid =
            books.look(move |rows| sent.iter().any(|it| paid_by(rows, &firm, *it).is_some()));
        if is_paid.await? || timeout_at(deadline, postings.changed()).await.is_err() {
            break;
        }
    }
    Ok(())
}

pub async fn find(
    books: &Books,
    authorized: &Authorized,
    firm: &str,
    sent: Sent,
) -> Reply<Beneficiary> {
    let firm = firm.to_owned();
    let kept = books.look(move |rows| paid_by(rows, &firm, sent)?.details);
    let Some(details) = kept.await? else {
        return Ok(Beneficiary::NotYet);
    };
    if let Some(payee) = authorized.payee(details) {
        return Ok(Beneficiary::Paid(Some(payee)));
    }
    let details = books
        .details(details)
        .await?
        .needed("the details of that remittance")?;
    Ok(Beneficiary::Paid(
        details.and_then(|it| payee_in(&it)).map(Box::new),
    ))
}

fn paid_by<'a>(rows: &'a mut Rows, firm: &str, [reference, id]: Sent) -> Option<&'a Credit> {
    let credit = &rows.tables.received.get(&reference)?.credit;
    let (Source::Remittance { senders_id } | Source::Refund { senders_id, .. }) = credit.source;
    (credit.firm.as_str() == firm && senders_id == id).then_some(credit)
}

fn payee_in(details: &str) -> Option<Person> {
    let particulars: Particulars = serde_json::from_str(details).ok()?;
    particulars.ivms101?.beneficiary?.beneficiary_person.pop()
}
