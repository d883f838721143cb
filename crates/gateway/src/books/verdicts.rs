//! Keeping the webhook `review.allowed` of a credit back until the beacon has marked that verdict.
//!
//! A back end pays out cash on it, and lost books may have refused the credit. So the event is listed among the
//! [withheld](super::withheld) decisions, and released with them. The money can be spent at once, since any payment of it is
//! withheld too. If the verdict becomes void, nobody has been sent it, and the credit waits for a person again.

use std::collections::{BTreeSet, HashMap};

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::Books;
use super::compliance::reviews::{FOUND_AGAIN, OUTPUT_REVIEW, REVIEW_ID, ReviewRow};
use super::rows::OutputRow;
use super::witness::has_beacon;
use crate::database::{Result, Session};

/// For a row of `events`.
pub(super) const MAY_BE_TOLD: &str = "NOT EXISTS (SELECT 1 FROM withheld WHERE id = events.id)";

/// The `outcome` of such an event in `withheld`, in JSON.
#[derive(Serialize, Deserialize)]
struct Allowed {
    review: String,
    /// Those that the review had kept from being spent.
    outputs: BTreeSet<u64>,
}

impl Books {
    /// Takes the ids of events with those of their reviews, which must still have their outputs. The caller holds the lock
    /// for signing.
    pub(super) async fn withhold_verdicts(
        &self,
        session: &mut Session,
        events: &[(String, &String)],
    ) -> Result<()> {
        if events.is_empty() || !has_beacon(session).await? {
            return Ok(());
        }
        let reviews = BTreeSet::from_iter(events.iter().map(|(_, review)| *review));
        let rows: Vec<OutputRow> = (session.select(OUTPUT_REVIEW, Vec::from_iter(reviews))).await?;
        let mut outputs = HashMap::<String, BTreeSet<u64>>::new();
        for row in rows {
            let review = row.review.unwrap_or_default();
            outputs.entry(review).or_default().insert(row.number);
        }
        let rows = Vec::from_iter(events.iter().map(|(id, review)| {
            let allowed = Allowed {
                review: review.to_string(),
                outputs: outputs.get(*review).cloned().unwrap_or_default(),
            };
            json!({ "id": id, "outcome": json!(allowed).to_string() })
        }));
        (session.upsert("withheld", &rows, "ON CONFLICT DO NOTHING")).await
    }

    /// What is withheld is about to become void. The caller holds both locks.
    pub(super) async fn take_back_verdicts(&self, session: &mut Session) -> Result<()> {
        let sql = "SELECT outcome FROM withheld JOIN events USING (id)";
        let outcomes: BTreeSet<(String,)> = session.query(sql, vec![]).await?.into_iter().collect();
        let sql = "DELETE FROM events WHERE id IN (SELECT id FROM withheld)";
        session.execute(sql, vec![]).await?;
        let (mut ids, mut marks) = (Vec::new(), Vec::new());
        for (outcome,) in outcomes {
            let Allowed { review, outputs } = serde_json::from_str(&outcome)?;
            let mark = |number| json!({ "number": number, "review": review });
            marks.extend(outputs.into_iter().map(mark));
            ids.push(review);
        }
        let sql = "UPDATE outputs SET review = given.review FROM given WHERE outputs.number = given.number";
        session.execute_given("outputs", &marks, sql).await?;
        let mut credits: Vec<ReviewRow> = session.select(REVIEW_ID, ids).await?;
        for row in &mut credits {
            row.hold(FOUND_AGAIN.into());
            (row.decided_by, row.decided_ms, row.note) = (None, None, None);
        }
        self.save_reviews(session, &Vec::from_iter(&credits)).await
    }
}
