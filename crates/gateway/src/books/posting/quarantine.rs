//! The quarantine: the one place where money that reaches a customer is held.
//!
//! Nobody can refuse a payment on the ledger, so a credit is always entered, and the books go on matching the ledger.
//! But the transaction that enters it also marks its outputs with a review, and no payment chooses a marked output. So
//! there is no moment at which money that has not been screened can be spent.

use std::collections::HashMap;

use serde_json::{Value, json};

use crate::books::Books;
use crate::books::compliance::controls;
use crate::books::compliance::reviews::{FOUND_AGAIN, Part, ReviewRow, credit_review};
use crate::books::rows::{AnnouncementRow, EntryRow, OutputRow, PaymentRow};
use crate::database::{DatabaseError, Result, Session};
use crate::model::{Direction, EntryKind, PaymentKind, Proposal};

#[derive(Default)]
pub(super) struct Quarantine {
    /// A block goes by the time of a credit's ledger, since the books may enter the credit after the block has ended.
    blocked_until_ms: HashMap<String, u64>,
    /// Restored books cannot know which of the credits that they find again a block or a person had stopped.
    finds_again: bool,
    /// Whether the books may have lost announcements.
    pub is_in_doubt: bool,
    reviews: Vec<ReviewRow>,
    marks: Vec<Value>,
}

impl Quarantine {
    pub async fn load(
        books: &Books,
        session: &mut Session,
        created: &[OutputRow],
    ) -> Result<Quarantine> {
        let mut quarantine = Quarantine::default();
        if created.is_empty() {
            return Ok(quarantine);
        }
        let sql = "SELECT rules, EXISTS (SELECT 1 FROM alarms) FROM progress";
        let (rules, has_alarm): (Option<String>, bool) = session.one(sql, vec![]).await?;
        if books.has_other_rules(rules.as_ref()) {
            return Err(DatabaseError::OtherRules);
        }
        quarantine.is_in_doubt = has_alarm || books.is_unsure();
        if books.policy.is_some() {
            quarantine.finds_again = has_alarm;
            let customers = created.iter().map(|row| &row.customer).collect();
            quarantine.blocked_until_ms = controls::blocked_until_ms(session, customers).await?;
        }
        Ok(quarantine)
    }

    /// For a rescan, which finds credits again even if there is no alarm, and for a posting that raises one.
    pub fn distrust_all(&mut self, books: &Books) {
        (self.finds_again, self.is_in_doubt) = (books.policy.is_some(), true);
    }

    /// Allowing the review that was opened last will tell of each of `parts`.
    pub fn divide_last(&mut self, parts: &[Part]) {
        if let Some(review) = self.reviews.last_mut() {
            review.parts =
                Some(serde_json::to_string(parts).expect("a part has only strings for keys"));
        }
    }

    /// The outputs must have been inserted.
    pub async fn write(&self, books: &Books, session: &mut Session) -> Result<()> {
        let mark = "UPDATE outputs SET review = given.review FROM given WHERE outputs.number = given.number";
        session.execute_given("outputs", &self.marks, mark).await?;
        books
            .save_reviews(session, &Vec::from_iter(&self.reviews))
            .await
    }

    /// For an entry that raises a balance, even if the customer signed for it, as in a remittance to itself through a desk.
    /// `outputs` are those that the payment gave to customers, and `own` is the payment if the books made it for this one.
    pub fn examine<'a>(
        &mut self,
        books: &Books,
        entry: &mut EntryRow,
        outputs: impl Iterator<Item = &'a OutputRow>,
        own: Option<&PaymentRow>,
        announcement: Option<&AnnouncementRow>,
    ) {
        let until_ms = self.blocked_until_ms.get(&entry.customer);
        let reason = if until_ms.is_some_and(|until_ms| entry.close_time_ms <= *until_ms) {
            Some("The customer was blocked when it arrived.")
        } else {
            self.finds_again.then_some(FOUND_AGAIN)
        };
        // The price of a desk's trade was screened with that trade. Anything that came beside it was not.
        let price = own.map(|row| (row.kind, row.received_asset, row.received_amount.into()));
        let is_price = price == Some((PaymentKind::Exchange, entry.asset, entry.amount));
        let screens = books.policy.as_ref().is_some_and(|policy| policy.screens);
        if reason.is_none() && (is_price || !screens) {
            return;
        }
        let id = match entry.kind {
            EntryKind::RemittanceReceived => credit_review(&entry.reference),
            _ => credit_review(&format!("{}-{}", entry.cursor(), entry.customer)),
        };
        entry.review = Some(id.clone());
        let outputs =
            outputs.filter(|row| row.customer == entry.customer && row.asset == entry.asset);
        self.marks
            .extend(outputs.map(|row| json!({ "number": row.number, "review": id })));

        let shown = entry.show(&books.assets, announcement);
        let proposal = Proposal {
            direction: Direction::In,
            kind: json!(shown.kind).as_str().unwrap_or_default().into(),
            subject: json!(shown),
            customer: shown.customer,
            amount: shown.amount,
            asset: shown.asset,
            counterparty: shown.counterparty,
            firm: shown.firm,
        };
        let mut review = ReviewRow::open(id, &proposal, entry.close_time_ms);
        if let Some(reason) = reason {
            review.hold(reason.into());
        }
        self.reviews.push(review);
    }
}
