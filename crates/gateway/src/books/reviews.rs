//! Payments and credits that wait for the screening service or for a person, as the API shows them.
//!
//! ```text
//! screening ──> held ──> allowed or refused
//!     └──────────────────────┘
//! ```

use serde_json::json;
use trellis_books::records::{self, Reviewed};
use trellis_books::{Money, Party, Text};
use trellis_ledger::Hash;

use super::Books;
use super::kept::{Kept, Texts};
use super::tables::decode;
use crate::database::{Result, Session};
use crate::error::{ErrorCode, Reply};
use crate::model::{
    Direction, Entry, HeldRequest, Proposal, Review, ReviewPage, ReviewState, check_text, name_of,
};

pub const UNSCREENED: &str = "The screening service has not answered.";
const SCREENED: &str = "It had to be screened.";
pub const BLOCKED: &str = "The customer was blocked when it arrived.";
pub const FOUND_AGAIN: &str =
    "The books may have been restored, so it may have been held or refused before.";
const LOST: &str = "This text was lost in a restore.";
const ERASED: &str = "This text was erased.";

impl Books {
    pub async fn review(&self, id: &str) -> Reply<Review> {
        let row = self.review_row(id).await?;
        let mut shown = self
            .show_reviews(&mut self.database.read().await?, &[row])
            .await?;
        Ok(shown.remove(0))
    }

    pub async fn review_row(&self, id: &str) -> Reply<records::Review> {
        check_text("an id", id)?;
        let id = self.review_ids.name_of(id);
        let found = self.look(move |rows| rows.tables.reviews.get(id.as_ref()?).cloned());
        (found.await?).ok_or_else(|| ErrorCode::NotFound.because("there is no review with that id"))
    }

    /// Whether it is of an order whose request has been erased.
    pub async fn has_erased_request(&self, review: &str) -> Reply<bool> {
        Ok(match self.review_row(review).await?.of {
            Reviewed::Order { details, .. } => self.details(details).await?.is_erased(),
            Reviewed::Credit { .. } => false,
        })
    }

    /// From the one after the review whose id is `cursor`.
    pub async fn reviews(
        &self,
        state: ReviewState,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<ReviewPage> {
        let (after, order) = match state {
            ReviewState::Screening | ReviewState::Held => (">", "ASC"),
            ReviewState::Allowed | ReviewState::Refused => ("<", "DESC"),
        };
        let mut params = vec![name_of(state).as_str().into(), (limit as u64 + 1).into()];
        let mut from = String::new();
        if let Some(id) = cursor {
            let last = self.review_row(id).await?;
            params.extend([last.opened_ms.into(), last.id.as_str().into()]);
            from = format!("AND (opened_ms, id) {after} ($3, $4)");
        }
        let sql = format!(
            "SELECT body FROM posted_reviews WHERE state = $1 {from} ORDER BY opened_ms {order}, id {order} LIMIT $2"
        );
        let mut session = self.database.read().await?;
        let bodies: Vec<(String,)> = session.query(&sql, params).await?;
        let rows: Vec<records::Review> = bodies
            .iter()
            .take(limit)
            .map(|(body,)| decode(body))
            .collect::<Result<_>>()?;
        Ok(ReviewPage {
            reviews: self.show_reviews(&mut session, &rows).await?,
            next: (bodies.len() > limit)
                .then(|| self.review_ids.id_of(rows[limit - 1].id.as_str())),
        })
    }

    /// One for each, in order.
    pub async fn show_reviews(
        &self,
        session: &mut Session,
        rows: &[records::Review],
    ) -> Result<Vec<Review>> {
        let (mut hashes, mut places) = (Vec::new(), Vec::new());
        for row in rows {
            hashes.extend(row.reason);
            hashes.extend(row.verdict.as_ref().and_then(|(it, _)| it.details));
            match row.of {
                Reviewed::Order { details, .. } => hashes.push(details),
                Reviewed::Credit { ledger, place, .. } => {
                    places.push((row.customer.customer.clone(), ledger, place))
                }
            }
        }
        self.load_names(session, rows.iter().map(|it| it.money.asset).collect())
            .await?;
        let texts = self.details_of(session, hashes).await?;
        let mut entries = self
            .entries_at(session, &places, &Default::default())
            .await?
            .into_iter();
        let show = |row: &records::Review| {
            let proposal = match &row.of {
                Reviewed::Order { payee, details, .. } => {
                    let held = texts.get(*details).parse().shown();
                    self.propose_order(&row.customer, row.money, payee.as_ref(), held)
                }
                Reviewed::Credit { .. } => self.propose_credit(row, entries.next().flatten()),
            };
            show_review(
                self.review_ids.id_of(row.id.as_str()),
                row,
                proposal,
                &texts,
            )
        };
        Ok(rows.iter().map(show).collect())
    }

    /// Without the request, its `subject` is null.
    pub fn propose_order(
        &self,
        payer: &Party,
        money: Money,
        payee: Option<&Text>,
        held: Option<HeldRequest>,
    ) -> Proposal {
        let (kind, subject) = held.map(|it| (name_of(it.kind), it.request)).unzip();
        let subject = subject.unwrap_or_default();
        let field = |name: &str| subject[name].as_str().map(String::from);
        Proposal {
            direction: Direction::Out,
            kind: kind.unwrap_or_else(|| "unknown".into()),
            customer: payer.customer.to_string(),
            amount: self.assets().format(money.asset, money.amount),
            asset: self.assets().code(money.asset),
            counterparty: payee.map(Text::to_string).or(field("to")),
            firm: field("firm"),
            subject,
        }
    }

    fn propose_credit(&self, row: &records::Review, entry: Option<Entry>) -> Proposal {
        let subject = json!(entry);
        let field = |name: &str| subject[name].as_str().map(String::from);
        Proposal {
            direction: Direction::In,
            kind: field("kind").unwrap_or_default(),
            counterparty: field("counterparty"),
            firm: field("firm"),
            subject,
            ..self.propose_order(&row.customer, row.money, None, None)
        }
    }
}

fn show_review(id: String, row: &records::Review, proposal: Proposal, texts: &Texts) -> Review {
    let text = |hash: Hash| match texts.get(hash) {
        Kept::Present(text) => text,
        Kept::Lost => LOST.into(),
        Kept::Erased { .. } => ERASED.into(),
    };
    let state = ReviewState::from(row.state);
    let (verdict, decided_ms) = row.verdict.clone().filter(|_| !row.is_open()).unzip();
    Review {
        id,
        state,
        reason: match (row.reason, &row.of) {
            (Some(hash), _) => text(hash),
            (
                None,
                Reviewed::Credit {
                    came_while_blocked: true,
                    ..
                },
            ) => BLOCKED.into(),
            (None, _) if state == ReviewState::Screening => UNSCREENED.into(),
            (None, _) => SCREENED.into(),
        },
        found_again: row.reason.is_some_and(|it| text(it) == FOUND_AGAIN),
        proposal,
        token: row.key().map(|key| key.token.to_string()),
        idempotency_key: row.key().map(|key| key.text.to_string()),
        opened_ms: row.opened_ms,
        decided_by: verdict
            .as_ref()
            .and_then(|it| Some(it.by.as_ref()?.to_string())),
        decided_ms,
        note: verdict.and_then(|it| match (it.details, it.by) {
            (None, None) => Some(format!("The screening service {} it.", name_of(state))),
            (details, _) => details.map(text),
        }),
    }
}
