//! Payments and credits that wait for the screening service or for a person.
//!
//! ```text
//! screening ──> held ──> allowed or refused
//!     └──────────────────────┘
//! ```
//!
//! A payment's review holds no signature and no money. It only answers the gate when the request comes again. A credit's
//! review is named by the credit's outputs, which no payment can choose until it is allowed.

use serde::{Deserialize, Serialize};
use serde_json::json;
use trellis_ledger::Hash;

use crate::books::Books;
use crate::books::refunds::is_sent_back;
use crate::database::{self, Cell, Key, Session, read_as};
use crate::error::{ApiError, ErrorCode};
use crate::model::{
    Direction, Proposal, Review, ReviewDecision, ReviewPage, ReviewState, Screening, Verdict,
    check_text,
};

pub const REVIEW_ID: Key = Key {
    table: "reviews",
    column: "id",
};
pub const OUTPUT_REVIEW: Key = Key {
    table: "outputs",
    column: "review",
};
pub const UNSCREENED: &str = "The screening service has not answered.";
pub const FOUND_AGAIN: &str =
    "The books may have been restored, so it may have been held or refused before.";
/// Work that fails is tried again after a quarter of the review's age, within these bounds.
const PAUSE_MS: (u64, u64) = (1_000, 60_000);

type Reply<T> = Result<T, ApiError>;

read_as!(text: Direction, ReviewState);

/// The id of a credit's review. `credit` is a remittance's reference, or else says where in the ledger the credit is.
pub fn credit_review(credit: &str) -> String {
    format!("in_{credit}")
}

#[derive(Clone, Debug, Serialize, sqlx::FromRow)]
pub struct ReviewRow {
    pub id: String,
    #[sqlx(try_from = "Cell")]
    pub direction: Direction,
    #[sqlx(try_from = "Cell")]
    pub state: ReviewState,
    pub reason: String,
    /// In JSON.
    pub proposal: String,
    pub token: Option<String>,
    pub idempotency_key: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub request_hash: Option<Hash>,
    #[sqlx(try_from = "Cell")]
    pub resends: u8,
    #[sqlx(try_from = "Cell")]
    pub opened_ms: u64,
    #[sqlx(try_from = "Cell")]
    pub due_ms: Option<u64>,
    pub decided_by: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub decided_ms: Option<u64>,
    pub note: Option<String>,
    /// The `Part`s of a credit that is not told whole, in JSON.
    pub parts: Option<String>,
}

/// So much of a credit as has events of its own: see `posting::parts`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// That of its address, unless it is the first part.
    pub seed: Option<u32>,
    pub units: i128,
    /// As the API shows it.
    pub amount: String,
}

impl ReviewRow {
    /// It waits for the screening service.
    pub fn open(id: String, proposal: &Proposal, now_ms: u64) -> ReviewRow {
        ReviewRow {
            id,
            direction: proposal.direction,
            state: ReviewState::Screening,
            reason: UNSCREENED.into(),
            proposal: json!(proposal).to_string(),
            token: None,
            idempotency_key: None,
            request_hash: None,
            resends: (proposal.direction == Direction::Out).into(),
            opened_ms: now_ms,
            due_ms: Some(now_ms),
            decided_by: None,
            decided_ms: None,
            note: None,
            parts: None,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, ReviewState::Screening | ReviewState::Held)
    }

    /// It waits for a person.
    pub fn hold(&mut self, reason: String) {
        (self.state, self.reason, self.due_ms) = (ReviewState::Held, reason, None);
    }

    pub fn decide(&mut self, allow: bool, by: Option<&str>, note: Option<String>, now_ms: u64) {
        self.state = if allow {
            ReviewState::Allowed
        } else {
            ReviewState::Refused
        };
        (self.decided_by, self.decided_ms, self.note) = (by.map(Into::into), Some(now_ms), note);
        // A payment's request goes to the gate once more, to be paid or to be refused for good.
        self.due_ms = (self.resends != 0).then_some(now_ms);
    }

    /// The review once for each part of its credit, with that part's amount.
    fn show_parts(&self) -> database::Result<Vec<Review>> {
        let Some(parts) = &self.parts else {
            return Ok(vec![self.show()?]);
        };
        let show = |part: Part| {
            let mut review = self.show()?;
            review.proposal.subject["amount"] = json!(part.amount);
            if let Some(seed) = part.seed {
                review.proposal.subject["part"] = json!(seed);
            }
            review.proposal.amount = part.amount;
            Ok(review)
        };
        let parts: Vec<Part> = serde_json::from_str(parts)?;
        parts.into_iter().map(show).collect()
    }

    /// A remittance's entry is bare: see `books::particulars`.
    pub fn show(&self) -> database::Result<Review> {
        Ok(Review {
            id: self.id.clone(),
            state: self.state,
            reason: self.reason.clone(),
            found_again: self.reason == FOUND_AGAIN,
            proposal: serde_json::from_str(&self.proposal)?,
            token: self.token.clone(),
            idempotency_key: self.idempotency_key.clone(),
            opened_ms: self.opened_ms,
            decided_by: self.decided_by.clone(),
            decided_ms: self.decided_ms,
            note: self.note.clone(),
        })
    }
}

impl Screening {
    /// Cut short and cleaned, so that it can be stored.
    pub fn explain(&self) -> String {
        let verb = match self.verdict {
            Verdict::Allow => "allowed",
            Verdict::Hold => "held",
            Verdict::Refuse => "refused",
        };
        let reason = self
            .reason
            .as_ref()
            .map_or(".".into(), |reason| format!(": {reason}"));
        ErrorCode::Held
            .because(format!("The screening service {verb} it{reason}"))
            .message
    }
}

impl Books {
    /// Writes reviews whose state has changed, with all that follows from the new state.
    pub(in crate::books) async fn save_reviews(
        &self,
        session: &mut Session,
        rows: &[&ReviewRow],
    ) -> database::Result<()> {
        let update = "ON CONFLICT (id) DO UPDATE SET state = excluded.state, reason = excluded.reason, due_ms = excluded.due_ms,
            decided_by = excluded.decided_by, decided_ms = excluded.decided_ms, note = excluded.note, proposal = excluded.proposal,
            parts = excluded.parts";
        session.upsert("reviews", rows, update).await?;
        let (mut events, mut released, mut allowed) = (Vec::new(), Vec::new(), Vec::new());
        for row in rows {
            let kind = match (row.state, row.direction) {
                // The credit's own event has said that it waits.
                (ReviewState::Screening, Direction::In) => continue,
                (ReviewState::Screening, Direction::Out) => "review.screening",
                (ReviewState::Held, _) => "review.held",
                (ReviewState::Allowed, _) => "review.allowed",
                (ReviewState::Refused, _) => "review.refused",
            };
            let time_ms = row.decided_ms.unwrap_or(row.opened_ms);
            if (row.state, row.direction) != (ReviewState::Allowed, Direction::In) {
                let review = row.show()?;
                events.extend(self.event(kind, &json!(review).to_string(), time_ms, review));
                continue;
            }
            released.push(json!({ "review": row.id }));
            for review in row.show_parts()? {
                // A back end pays out cash on it, so it is the same event if restored books allow the credit again.
                let entry = &review.proposal.subject;
                let mut subject = vec![json!(kind)];
                subject.extend(["cursor", "customer"].map(|name| entry[name].clone()));
                subject.extend(entry.get("part").cloned());
                let event = self.event(kind, &json!(subject).to_string(), time_ms, review);
                allowed.extend(event.iter().map(|event| (event.id.clone(), &row.id)));
                events.extend(event);
            }
        }
        self.withhold_verdicts(session, &allowed).await?;
        let release =
            "UPDATE outputs SET review = NULL FROM given WHERE outputs.review = given.review";
        session.execute_given("outputs", &released, release).await?;
        let waiting = rows
            .iter()
            .filter(|row| row.direction == Direction::In && row.state != ReviewState::Allowed)
            .map(|row| json!({ "review": row.id, "is_stopped": u8::from(row.state != ReviewState::Screening) }));
        let stop = "UPDATE outputs SET is_stopped = given.is_stopped
            FROM given WHERE outputs.review = given.review AND outputs.is_stopped <> given.is_stopped";
        session
            .execute_given("outputs", &Vec::from_iter(waiting), stop)
            .await?;
        session
            .upsert("events", &events, "ON CONFLICT DO NOTHING")
            .await
    }

    pub async fn review(&self, id: &str) -> Reply<Review> {
        let row = find(&mut self.database.read().await?, id).await?;
        self.show_review(&row).await
    }

    async fn show_review(&self, row: &ReviewRow) -> Reply<Review> {
        let mut review = row.show()?;
        (self.complete_reviews(std::slice::from_mut(&mut review))).await?;
        Ok(review)
    }

    /// From the one after the review whose id is `cursor`.
    pub async fn reviews(
        &self,
        state: ReviewState,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<ReviewPage> {
        let mut session = self.database.read().await?;
        let (after, order) = match state {
            ReviewState::Screening | ReviewState::Held => (">", "ASC"),
            ReviewState::Allowed | ReviewState::Refused => ("<", "DESC"),
        };
        let mut params = vec![
            json!(state).as_str().unwrap_or_default().into(),
            (limit as u64 + 1).into(),
        ];
        let mut from = String::new();
        if let Some(id) = cursor {
            params.extend([find(&mut session, id).await?.opened_ms.into(), id.into()]);
            from = format!("AND (opened_ms, id) {after} ($3, $4)");
        }
        let sql = format!(
            "SELECT * FROM reviews WHERE state = $1 {from} ORDER BY opened_ms {order}, id {order} LIMIT $2"
        );
        let rows: Vec<ReviewRow> = session.query(&sql, params).await?;
        drop(session);
        let shown = rows.iter().take(limit).map(ReviewRow::show);
        let mut reviews: Vec<Review> = shown.collect::<database::Result<_>>()?;
        self.complete_reviews(&mut reviews).await?;
        Ok(ReviewPage {
            reviews,
            next: (rows.len() > limit).then(|| rows[limit - 1].id.clone()),
        })
    }

    /// A person's decision. It is final, except that a credit which was refused can be allowed until it is refunded.
    /// Books that are not ready allow no credit, since they may not have seen its refund yet.
    pub async fn decide_review(
        &self,
        id: &str,
        token: &str,
        decision: ReviewDecision,
        now_ms: u64,
    ) -> Reply<Review> {
        let ReviewDecision { allow, note } = decision;
        note.iter()
            .try_for_each(|note| check_text("a note", note))?;
        let (mut session, standing) = self.begin_decision(now_ms).await?;
        let mut row = find(&mut session, id).await?;
        match (row.state, row.direction, allow) {
            (ReviewState::Allowed, _, true) | (ReviewState::Refused, _, false) => {
                drop(session);
                return self.show_review(&row).await;
            }
            (ReviewState::Allowed, _, false) | (ReviewState::Refused, Direction::Out, true) => {
                return Err(
                    ErrorCode::AlreadyDecided.because("that review has been decided the other way")
                );
            }
            (_, Direction::In, true) => {
                standing.readiness?;
                if has_gone_back(&mut session, &row).await? {
                    return Err(ErrorCode::AlreadyRefunded
                        .because("that money has gone back to its sender, or is on its way"));
                }
            }
            _ if allow && row.token.as_deref() == Some(token) => {
                return Err(ErrorCode::Forbidden.because(
                    "a payment must be allowed by another token than the one that asked for it",
                ));
            }
            _ => {}
        }
        row.decide(allow, Some(token), note, now_ms);
        self.save_reviews(&mut session, &[&row]).await?;
        self.note_change(&mut session, json!([row])).await?;
        session.commit().await?;
        self.show_review(&row).await
    }

    /// Takes reviews that the gateway has work to do on. They fall due again at `until_ms`, in case it dies with them.
    pub async fn lease_reviews(
        &self,
        direction: Direction,
        now_ms: u64,
        until_ms: u64,
        limit: usize,
    ) -> database::Result<Vec<Review>> {
        let mut session = self.database.write().await?;
        let sql = format!(
            "WITH due AS MATERIALIZED (SELECT id FROM reviews WHERE direction = $4 AND due_ms <= $1 ORDER BY due_ms LIMIT $3 {})
             UPDATE reviews SET due_ms = $2 WHERE id {} RETURNING *",
            session.either("FOR UPDATE SKIP LOCKED", ""),
            session.either("= ANY (ARRAY (SELECT id FROM due))", "IN (SELECT id FROM due)")
        );
        let direction = json!(direction).as_str().unwrap_or_default().into();
        let params = vec![
            now_ms.into(),
            until_ms.into(),
            (limit as u64).into(),
            direction,
        ];
        let rows: Vec<ReviewRow> = session.query(&sql, params).await?;
        drop(session);
        let mut reviews = Vec::new();
        for row in rows {
            let review = row.show()?;
            if row.direction == Direction::In || self.was_asked_for(&row, &review.proposal) {
                reviews.push(review);
            } else {
                tracing::error!(review = row.id, "no token made this request");
            }
        }
        self.complete_reviews(&mut reviews).await?;
        Ok(reviews)
    }

    /// The gateway sends a payment's request again with no token. So whoever can write to the database must not be able
    /// to make one up.
    fn was_asked_for(&self, row: &ReviewRow, proposal: &Proposal) -> bool {
        let key = row.idempotency_key.as_deref().unwrap_or_default();
        let (id, request_hash) = self.keys.identify(key, &proposal.subject);
        id == row.id && Some(request_hash) == row.request_hash
    }

    /// Ends a lease. A credit comes with what the screening service said of it, if it answered. Whatever work is left
    /// falls due again after a pause. Books that are not ready take no answer, since they may be a backup.
    pub async fn finish_reviews(
        &self,
        leased: &[(String, Option<Screening>)],
        now_ms: u64,
    ) -> database::Result<()> {
        let (mut session, standing) = self.begin_decision(now_ms).await?;
        let ids = leased.iter().map(|(id, _)| id).collect();
        let mut rows: Vec<ReviewRow> = session
            .query_by("SELECT *", REVIEW_ID, ids, "AND due_ms IS NOT NULL")
            .await?;
        let (mut screened, mut postponed) = (Vec::new(), Vec::new());
        for row in &mut rows {
            let found = leased.iter().find(|(id, _)| *id == row.id);
            let (Some((_, Some(answer))), Ok(())) = (found, &standing.readiness) else {
                let pause_ms =
                    (now_ms.saturating_sub(row.opened_ms) / 4).clamp(PAUSE_MS.0, PAUSE_MS.1);
                postponed.push(json!({ "id": row.id, "due_ms": now_ms + pause_ms }));
                continue;
            };
            match answer.verdict {
                Verdict::Hold => row.hold(answer.explain()),
                verdict => row.decide(
                    verdict == Verdict::Allow,
                    None,
                    Some(answer.explain()),
                    now_ms,
                ),
            }
            screened.push(&*row);
        }
        self.save_reviews(&mut session, &screened).await?;
        let postpone =
            "UPDATE reviews SET due_ms = given.due_ms FROM given WHERE reviews.id = given.id";
        session
            .execute_given("reviews", &postponed, postpone)
            .await?;
        if !screened.is_empty() {
            self.note_change(&mut session, json!(screened)).await?;
        }
        session.commit().await
    }

    /// Restored books cannot know what became of the reviews that were open, so each needs a person again. A payment
    /// may even have been made, and so is paid only if the back end sends it again. A credit that was refused may have
    /// been allowed since, unless its money has left. The caller holds the lock for signing.
    pub(in crate::books) async fn distrust_open_reviews(
        &self,
        session: &mut Session,
    ) -> database::Result<()> {
        let sql = "UPDATE reviews SET state = 'held', resends = 0, due_ms = NULL, decided_by = NULL, decided_ms = NULL, note = NULL, reason = $1
            WHERE direction = 'out' AND (state = 'held' OR (state <> 'refused' AND due_ms IS NOT NULL))";
        let reason = "The books were restored, so it may have been paid or refused already. If allowed, it is paid only when it is sent again, which takes a new key if there is a new key prefix.";
        session.execute(sql, vec![reason.into()]).await?;
        let sql = "SELECT * FROM reviews WHERE state = 'screening' UNION ALL SELECT * FROM reviews WHERE state = 'refused'
            AND EXISTS (SELECT 1 FROM outputs WHERE review = reviews.id AND held_by IS NULL)";
        let mut credits: Vec<ReviewRow> = session.query(sql, vec![]).await?;
        for row in &mut credits {
            row.hold(FOUND_AGAIN.into());
            (row.decided_by, row.decided_ms, row.note) = (None, None, None);
        }
        self.save_reviews(session, &Vec::from_iter(&credits)).await
    }
}

/// Whether a refund has taken the outputs of a credit. Restored books may hold a credit that was allowed since, and
/// then spent, or refunded with other money. That one can be allowed again.
async fn has_gone_back(session: &mut Session, credit: &ReviewRow) -> database::Result<bool> {
    #[derive(Deserialize)]
    struct Entry {
        customer: String,
        ledger: u64,
        reference: String,
    }
    let sql = "SELECT 1 FROM outputs WHERE review = $1 AND held_by IS NULL LIMIT 1";
    if session
        .first::<()>(sql, vec![credit.id.as_str().into()])
        .await?
        .is_some()
    {
        return Ok(false);
    }
    let entry: Entry = serde_json::from_value(credit.show()?.proposal.subject)?;
    is_sent_back(session, &entry.customer, entry.ledger, &entry.reference).await
}

async fn find(session: &mut Session, id: &str) -> Reply<ReviewRow> {
    check_text("an id", id)?;
    let row = session
        .first("SELECT * FROM reviews WHERE id = $1", vec![id.into()])
        .await?;
    row.ok_or_else(|| ErrorCode::NotFound.because("there is no review with that id"))
}
