//! Telling a partner who a payee is, once it has paid.

use std::borrow::Cow;
use std::collections::HashMap;

use tokio::time::{Instant, timeout_at};
use trellis_books::Id;
use trellis_books::records::{Credit, Source};
use trellis_ledger::Hash;

use super::authorized::Authorized;
use crate::books::Books;
use crate::error::Reply;
use crate::ivms101::Person;
use crate::model::Particulars;
use crate::partners::{Beneficiary, HOLDING_TIME};

/// A remittance's reference, and its id at the sender's firm.
type Sent = [Id; 2];

/// Those of one message's remittances that its firm has paid, each with the hash of its details.
#[derive(Default)]
pub struct Paid(HashMap<Sent, Hash>);

impl Paid {
    fn among<'a>(
        firm: &str,
        sent: &[Sent],
        mut credit: impl FnMut(Id) -> Option<Cow<'a, Credit>>,
    ) -> Paid {
        Paid(HashMap::from_iter(sent.iter().filter_map(
            |&[reference, id]| {
                let credit = credit(reference)?;
                let (Source::Remittance { senders_id } | Source::Refund { senders_id, .. }) =
                    credit.source;
                let is_its = credit.firm.as_str() == firm && senders_id == id;
                Some(([reference, id], credit.details.filter(|_| is_its)?))
            },
        )))
    }
}

/// Waits a while until `firm` has paid one of these remittances, if there are any.
///
/// If this gateway has just authorized them all, the news of the ledgers since then will do, and the books are not asked.
pub async fn await_any(
    books: &Books,
    authorized: &Authorized,
    firm: &str,
    sent: Vec<Sent>,
) -> Reply<Paid> {
    if sent.is_empty() {
        return Ok(Paid::default());
    }
    let (mut heads, deadline) = (books.in_memory(), Instant::now() + HOLDING_TIME);
    let mut unpaid_at = authorized.unpaid_at(sent.iter().map(|[reference, _]| *reference));
    loop {
        let last = heads.borrow_and_update().last.sequence;
        let paid = match unpaid_at.and_then(|it| books.working.news.between(it, last)) {
            Some(news) => Paid::among(firm, &sent, |reference| {
                let received = news.iter().find_map(|it| it.received.get(&reference))?;
                Some(Cow::Borrowed(&received.credit))
            }),
            None => look_for(books, firm.into(), sent.clone()).await?,
        };
        if !paid.0.is_empty() {
            return Ok(paid);
        } else if timeout_at(deadline, heads.changed()).await.is_err() {
            // The books may have gone back, and posted other ledgers of the same numbers.
            return look_for(books, firm.into(), sent).await;
        }
        unpaid_at = unpaid_at.map(|_| last);
    }
}

async fn look_for(books: &Books, firm: String, sent: Vec<Sent>) -> Reply<Paid> {
    let paid = books.look(move |rows| {
        Paid::among(&firm, &sent, |reference| {
            Some(Cow::Owned(
                rows.tables.received.get(&reference)?.credit.clone(),
            ))
        })
    });
    paid.await
}

pub async fn find(
    books: &Books,
    authorized: &Authorized,
    paid: &Paid,
    sent: Sent,
) -> Reply<Beneficiary> {
    let Some(&details) = paid.0.get(&sent) else {
        return Ok(Beneficiary::NotYet);
    };
    if let Some(payee) = authorized.payee(sent[0], details, books.working.position.era()) {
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

fn payee_in(details: &str) -> Option<Person> {
    let particulars: Particulars = serde_json::from_str(details).ok()?;
    particulars.ivms101?.beneficiary?.beneficiary_person.pop()
}
