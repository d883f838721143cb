//! What goes into the spare copy: all that a restore would lose, and that neither the ledger nor a partner can vouch for.

use serde::{Deserialize, Serialize};
use trellis_books::Id;
use trellis_ledger::Hash;

use super::details_row::{DetailsRow, ErasedRow};
use crate::database::Cell;
use crate::database::spare::Item;
use crate::model::AuditEntry;

/// A batch is an array of these in JSON. That is a stored format.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Spared {
    Details(DetailsRow),
    /// It takes the place of details that were erased.
    Erased(ErasedRow),
    Beneficiary(Beneficiary),
    Offers(OfferGroup),
    Audit(AuditEntry),
    Replay(Replay),
    Sender(WebhookSender),
    Miss(Miss),
    Ration(UsedRation),
}

impl Item for Spared {
    fn row_id(&self) -> Option<String> {
        match self {
            Spared::Details(it) => Some(it.id.to_string()),
            // These sort in their order, and before all details.
            Spared::Audit(it) => Some(format!("+{:020}", it.sequence)),
            // No command writes the others.
            _ => None,
        }
    }
}

/// A row of `inquiries`, about somebody who is no customer.
#[derive(Serialize, Deserialize)]
pub struct Miss {
    firm: String,
    /// Only the count matters, so this stands in for a number that would have to be erased.
    payee: String,
    pub asked_ms: u64,
    paid: u8,
    is_payout: u8,
    sender: Option<String>,
}

impl Miss {
    pub fn new(firm: &str, sender: Option<String>, is_payout: bool, asked_ms: u64) -> Miss {
        Miss {
            firm: firm.into(),
            payee: format!("(lost {})", Id(rand::random())),
            asked_ms,
            paid: 0,
            is_payout: is_payout.into(),
            sender,
        }
    }
}

/// A row of `rations`.
#[derive(Serialize, Deserialize, sqlx::FromRow)]
pub struct UsedRation {
    firm: String,
    what: String,
    day: i64,
    sender: String,
    used: i64,
}

/// What a payee's firm has added to the details with that `id`.
#[derive(Serialize, Deserialize, sqlx::FromRow)]
pub struct Beneficiary {
    #[sqlx(try_from = "Cell")]
    pub id: Hash,
    pub customer: String,
    pub other_customer: Option<String>,
    pub beneficiary: String,
}

/// A row of `offers`.
#[derive(Serialize, Deserialize)]
pub struct OfferGroup {
    id: String,
    expires_ms: u64,
    body: String,
}

impl OfferGroup {
    pub fn new(expires_ms: u64, body: String) -> OfferGroup {
        OfferGroup {
            id: Id(rand::random()).to_string(),
            expires_ms,
            body,
        }
    }
}

/// Consecutive webhooks that were asked for again.
#[derive(Serialize, Deserialize, sqlx::FromRow)]
pub struct Replay {
    pub id: String,
    pub last_id: String,
}

/// A gateway that had a `[webhook]` at that time.
#[derive(Serialize, Deserialize, sqlx::FromRow)]
pub struct WebhookSender {
    id: String,
    seen_ms: i64,
}

/// A text that a disk has garbled has nothing.
pub fn parse(text: &str) -> Option<Vec<Spared>> {
    let parsed = serde_json::from_str(text);
    parsed
        .inspect_err(|_| tracing::error!("a batch of the spare copy is unreadable"))
        .ok()
}
