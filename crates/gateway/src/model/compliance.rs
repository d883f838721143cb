//! Reviews, controls, refunds and the audit log, as the API has them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_books::records;
use trellis_ledger::Hash;
use utoipa::ToSchema;

use super::fields;
use crate::error::ErrorCode;
use crate::ivms101::{Ivms101, Person};

/// Amounts by their asset's code.
pub type Amounts = BTreeMap<String, String>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// A credit to a customer.
    In,
    /// A payment from a customer.
    Out,
}

/// A movement of a customer's money, as the screening service and a reviewer see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Proposal {
    pub direction: Direction,
    /// The kind of the payment, or of the credit's entry. It is `unknown` while `subject` is null.
    pub kind: String,
    /// The customer's id.
    pub customer: String,
    pub amount: String,
    pub asset: String,
    /// The other side: a customer's id, a payee at `firm`, or an address.
    pub counterparty: Option<String>,
    pub firm: Option<String>,
    /// The whole request of a payment, or the whole `Entry` of a credit. Null if a restore has lost the request, or it was erased.
    #[schema(value_type = Option<Object>, required = true)]
    pub subject: serde_json::Value,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Allow,
    Hold,
    Refuse,
}

/// A remittance that a partner has announced, and not yet paid.
#[derive(Debug, Serialize, ToSchema)]
pub struct RemittanceProposal {
    /// The sender's.
    pub firm: String,
    /// The payee's id.
    pub customer: String,
    pub amount: String,
    pub asset: String,
    pub reference: String,
    pub details: BTreeMap<String, String>,
    pub ivms101: Option<Ivms101>,
}

/// The data of `controls.changed`.
#[derive(Debug, Serialize, ToSchema)]
pub struct ControlsEvent {
    pub customer: String,
    pub blocked: bool,
    pub daily_limits: BTreeMap<String, String>,
}

/// What the screening service answers.
#[derive(Clone, Debug, Deserialize, ToSchema)]
pub struct Screening {
    pub verdict: Verdict,
    pub reason: Option<String>,
}

impl Screening {
    /// It takes only the documented form. By itself, serde would also take `["allow", null]` or `{"verdict": {"allow": null}}`.
    pub fn read(body: &[u8]) -> serde_json::Result<Screening> {
        if !serde_json::from_slice::<serde_json::Value>(body)?["verdict"].is_string() {
            return Err(serde::de::Error::custom("it has no string `verdict`"));
        }
        serde_json::from_slice(body)
    }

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReviewState {
    /// The screening service has not answered yet, and is asked until it does.
    Screening,
    /// It waits for a person.
    Held,
    Allowed,
    Refused,
}

impl From<records::ReviewState> for ReviewState {
    fn from(state: records::ReviewState) -> ReviewState {
        match state {
            records::ReviewState::Screening => ReviewState::Screening,
            records::ReviewState::Held => ReviewState::Held,
            records::ReviewState::Allowed => ReviewState::Allowed,
            records::ReviewState::Refused => ReviewState::Refused,
        }
    }
}

/// A payment that is not made, or a credit that cannot be spent, unless this is allowed.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Review {
    /// For a payment, this is also the id that it will have.
    pub id: String,
    pub state: ReviewState,
    /// Why it had to wait.
    pub reason: String,
    /// Only for a credit of books that were restored before their upgrade to an account. No later restore loses a verdict.
    pub found_again: bool,
    pub proposal: Proposal,
    /// The name of the token that asked for the payment. That token cannot allow it.
    pub token: Option<String>,
    pub idempotency_key: Option<String>,
    pub opened_ms: u64,
    /// A token's name. Null if it is open, or if the screening service or a rule decided it.
    pub decided_by: Option<String>,
    pub decided_ms: Option<u64>,
    pub note: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct ReviewPage {
    /// Those that are open come oldest first, and the others newest first.
    pub reviews: Vec<Review>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReviewDecision {
    /// False refuses it.
    pub allow: bool,
    /// Why, for the record.
    pub note: Option<String>,
}

/// What the firm has laid down for one customer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Controls {
    /// A blocked customer pays nothing, and whatever reaches its address is held.
    pub blocked: bool,
    /// The most that it may pay in a day (UTC), by asset. For the assets named, this replaces the configured limit.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, String>)]
    pub daily_limits: Amounts,
}

/// [`Controls`] as a request has them, which may leave the limits as they are.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ControlsChange {
    blocked: bool,
    #[serde(default, deserialize_with = "fields::each_once")]
    daily_limits: Option<Amounts>,
}

impl ControlsChange {
    pub fn applied_to(&self, controls: &Controls) -> Controls {
        let daily_limits = self.daily_limits.as_ref();
        Controls {
            blocked: self.blocked,
            daily_limits: daily_limits.unwrap_or(&controls.daily_limits).clone(),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RefundRequest {
    /// In the asset that the payee got. By default all that it got.
    // Left out when absent, so that a request without it keeps the hash that its key has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount: Option<String>,
    /// For the sender's firm.
    pub reason: Option<String>,
    /// The asset that the sender paid, to have a desk change the money back at today's price. By default the sender gets
    /// the asset that the payee got.
    pub payee_asset: Option<String>,
    /// The firm that makes the exchange, if not the configured one.
    pub desk: Option<String>,
    /// Refuse to pay if the sender would get less.
    pub min_received: Option<String>,
    /// Needed if an account was paid, and only then. No ledger that closes later pays it, and from then on it gets `too_late`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u64>,
    /// Who returns a remittance, for the sender's firm. By default, the customer's name and a pseudonym. An account has no name here.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub originator: Option<Person>,
}

impl RefundRequest {
    pub fn details(&self) -> BTreeMap<String, String> {
        let named = |reason: &String| ("reason".into(), reason.clone());
        self.reason.iter().map(named).collect()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, sqlx::FromRow)]
pub struct AuditEntry {
    /// Counts from 1, with no gaps.
    #[sqlx(try_from = "crate::database::Cell")]
    pub sequence: u64,
    #[sqlx(try_from = "crate::database::Cell")]
    pub time_ms: u64,
    /// `token NAME`, `operator USER`, `partner FIRM` or `gateway`.
    pub actor: String,
    pub action: String,
    /// The text of a JSON object.
    pub detail: String,
    /// Covers this entry and all before it.
    #[sqlx(try_from = "crate::database::Cell")]
    pub hash: Hash,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct AuditPage {
    /// Newest first.
    pub entries: Vec<AuditEntry>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct AuditCheck {
    /// Whether there are no problems.
    pub intact: bool,
    pub entries: u64,
    /// At most 1,000.
    pub problems: Vec<String>,
}
