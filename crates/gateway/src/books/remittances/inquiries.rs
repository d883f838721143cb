//! The record of whom partners have asked about.
//!
//! A partner learns a payee's name when it pays, and could as well ask about every phone number in the country. What tells
//! the two apart is whether a payment follows. So each new payee is recorded before the partner is answered, and only so
//! many may stay unpaid.

use std::collections::{BTreeSet, HashMap};

use serde::Serialize;
use serde_json::json;
use trellis_books::rows::{Counterparty, Entry, EntryKind};
use trellis_books::{DAY_MS, OPEN_PER_PARTNER};

use crate::books::Books;
use crate::books::batcher::Batcher;
use crate::clock::now_ms;
use crate::database::{Database, Result, Session};
use crate::error::Reply;

/// An offer that is older has been paid, or never will be.
const OFFER_MS: u64 = 15_000;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct Inquiry {
    pub payee: String,
    /// Whom that names.
    pub customer: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disclosure {
    Now,
    /// A busy partner has more new payees in flight than may stay unpaid. It can pay this one, and learns the name then.
    OncePaid,
    Refused,
}

/// One partner's. Each inquiry comes with whether it is an offer to pay.
pub struct Inquiries(Batcher<(Inquiry, bool), Disclosure>);

/// A partner's payees of the last day that it has not paid.
struct Unpaid {
    all: i64,
    /// Those of them that it has just offered to pay.
    offered: i64,
    most: i64,
}

impl Unpaid {
    fn admit(&mut self, is_offer: bool, is_customer: bool) -> Disclosure {
        let has_room =
            self.all - self.offered < self.most && self.offered < OPEN_PER_PARTNER.into();
        let disclosure = match (self.all < self.most, is_offer && has_room) {
            (false, false) => return Disclosure::Refused,
            (false, true) if is_customer => Disclosure::OncePaid,
            _ => Disclosure::Now,
        };
        self.all += 1;
        self.offered += i64::from(is_offer && is_customer);
        disclosure
    }
}

impl Inquiries {
    pub fn new(books: &Books, firm: &str, most_unpaid: u32) -> Inquiries {
        let (database, firm) = (books.database.clone(), firm.to_owned());
        Inquiries(Batcher::new(move |asked| {
            record(database.clone(), firm.clone(), most_unpaid, asked)
        }))
    }

    pub async fn record(&self, inquiry: Inquiry, is_offer: bool) -> Reply<Disclosure> {
        self.0.ask((inquiry, is_offer)).await
    }
}

/// Twins that answer at the same moment can each give away the last places.
async fn record(
    database: Database,
    firm: String,
    most: u32,
    asked: Vec<(Inquiry, bool)>,
) -> Result<Vec<Disclosure>> {
    let mut session = database.as_saved().read().await?;
    let mut known = known(&mut session, &firm, &asked).await?;
    let mut new = Vec::new();
    if asked.iter().any(|(it, _)| !known.contains_key(it)) {
        let mut unpaid = count_unpaid(&mut session, &firm, most).await?;
        for (it, is_offer) in &asked {
            known.entry(it.clone()).or_insert_with(|| {
                let disclosure = unpaid.admit(*is_offer, it.customer.is_some());
                new.push((it, *is_offer && it.customer.is_some(), disclosure));
                disclosure
            });
        }
    }
    drop(session);
    new.retain(|(.., disclosure)| *disclosure != Disclosure::Refused);
    if !new.is_empty() {
        // Twins that write the same rows in two orders would wait for each other.
        new.sort_by_key(|(it, ..)| *it);
        let rows = Vec::from_iter(new.into_iter().map(|(it, is_offer, disclosure)| {
            json!({
                "firm": firm, "payee": it.payee, "customer": it.customer, "asked_ms": now_ms(), "paid": 0,
                "is_offer": u8::from(is_offer), "is_told": u8::from(disclosure == Disclosure::Now),
            })
        }));
        let mut session = database.write().await?;
        session
            .upsert("inquiries", &rows, "ON CONFLICT DO NOTHING")
            .await?;
    }
    let answer = |(it, is_offer): &(Inquiry, bool)| match known[it] {
        Disclosure::OncePaid if !is_offer => Disclosure::Refused,
        disclosure => disclosure,
    };
    Ok(asked.iter().map(answer).collect())
}

async fn known(
    session: &mut Session,
    firm: &str,
    asked: &[(Inquiry, bool)],
) -> Result<HashMap<Inquiry, Disclosure>> {
    let given = Vec::from_iter(
        asked
            .iter()
            .map(|(it, _)| json!({ "firm": firm, "payee": it.payee })),
    );
    let sql = "SELECT known.payee, known.customer, known.is_told + known.paid
        FROM given CROSS JOIN inquiries AS known WHERE known.firm = given.firm AND known.payee = given.payee";
    let rows: Vec<(String, Option<String>, i64)> = session
        .query_given("inquiries", &given, sql, vec![])
        .await?;
    let read = |(payee, customer, is_told)| {
        let disclosure = if is_told > 0 {
            Disclosure::Now
        } else {
            Disclosure::OncePaid
        };
        (Inquiry { payee, customer }, disclosure)
    };
    Ok(rows.into_iter().map(read).collect())
}

async fn count_unpaid(session: &mut Session, firm: &str, most: u32) -> Result<Unpaid> {
    let sql = "SELECT COUNT(*), COUNT(*) FILTER (WHERE is_offer = 1 AND asked_ms > $3)
        FROM inquiries WHERE firm = $1 AND paid = 0 AND asked_ms > $2";
    let since = |age_ms| now_ms().saturating_sub(age_ms).into();
    let (all, offered) = session
        .one(sql, vec![firm.into(), since(DAY_MS), since(OFFER_MS)])
        .await?;
    Ok(Unpaid {
        all,
        offered,
        most: most.into(),
    })
}

pub(super) async fn mark_paid(session: &mut Session, entries: &[Entry]) -> Result<()> {
    let paid = entries
        .iter()
        .filter_map(|it| match (it.kind, &it.counterparty) {
            (EntryKind::RemittanceReceived, Some(Counterparty::Firm(firm))) => {
                Some((firm, &it.customer))
            }
            _ => None,
        });
    let row = |(firm, customer)| json!({ "firm": firm, "customer": customer });
    let rows = Vec::from_iter(BTreeSet::from_iter(paid).into_iter().map(row));
    let sql = "UPDATE inquiries SET paid = 1 FROM given
        WHERE inquiries.customer = given.customer AND inquiries.firm = given.firm AND inquiries.paid = 0";
    session.execute_given("inquiries", &rows, sql).await
}

#[cfg(test)]
mod tests {
    use super::Disclosure::{Now, OncePaid, Refused};
    use super::*;

    #[test]
    fn offers_beyond_the_allowance_can_be_paid_but_buy_no_name_and_no_more_misses() {
        let mut unpaid = Unpaid {
            all: 0,
            offered: 0,
            most: 2,
        };
        assert_eq!(
            [(); 3].map(|()| unpaid.admit(true, true)),
            [Now, Now, OncePaid]
        );
        assert_eq!(unpaid.admit(false, true), Refused);
        assert_eq!(
            [(); 3].map(|()| unpaid.admit(true, false)),
            [Now, Now, Refused]
        );
        assert_eq!(unpaid.admit(true, true), Refused);
    }
}
