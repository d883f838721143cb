//! What `[compliance]` adds to the books. `docs/compliance.md` is the guide.
//!
//! Money is checked in two places, and nowhere else. Every payment that a customer's key signs passes the gate in the
//! transaction that signs it (`orders::batch::gate`). Every credit passes the quarantine in the transaction that enters
//! it (`posting::quarantine`). Whatever either stops becomes one of the [`reviews`].
//!
//! Reviews and controls change only under the lock for signing, so once a block has been answered, nothing more is signed.

pub mod audit;
pub mod controls;
pub mod reviews;

use std::collections::{BTreeMap, HashMap};

use serde::Serialize;
use trellis_ledger::AssetId;

use super::Books;
use super::rows::EventRow;
use crate::SetupError;
use crate::clock::timestamp;
use crate::config::Compliance;
use crate::database::Session;
use crate::error::{ApiError, ErrorCode};
use crate::model::{Amounts, Event};
use crate::money::Assets;

/// Units by asset. An asset that is not named has no limit.
pub type Limits = BTreeMap<AssetId, u64>;

/// The configured rules, with their amounts read.
pub struct Policy {
    pub screens: bool,
    pub approval_above: Limits,
    pub customer_limits: Limits,
    pub token_limits: HashMap<String, Limits>,
}

impl Policy {
    /// Books that have been under these rules do not open without them, since that would end every hold and block.
    pub(super) async fn load(
        config: Option<&Compliance>,
        assets: &Assets,
        session: &mut Session,
    ) -> Result<Option<Policy>, SetupError> {
        let Some(config) = config else {
            return match session.first::<()>("SELECT 1 FROM audit LIMIT 1", vec![]).await? {
                None => Ok(None),
                Some(()) => Err(SetupError::Config(
                    "these books have an audit log, so the configuration must keep its [compliance] section".into(),
                )),
            };
        };
        let read = |amounts| {
            read_limits(amounts, assets)
                .map_err(|error| SetupError::Config(format!("in [compliance]: {error}")))
        };
        let by_token = config.token_daily_limits.iter();
        Ok(Some(Policy {
            screens: config.screening_url.is_some(),
            approval_above: read(&config.approval_above)?,
            customer_limits: read(&config.customer_daily_limits)?,
            token_limits: by_token
                .map(|(name, amounts)| Ok((name.clone(), read(amounts)?)))
                .collect::<Result<_, SetupError>>()?,
        }))
    }
}

pub fn read_limits(amounts: &Amounts, assets: &Assets) -> Result<Limits, ApiError> {
    let read = |(code, amount): (&String, &String)| {
        let money = assets.parse_or_zero(amount, code)?;
        Ok((money.asset, money.units))
    };
    amounts.iter().map(read).collect()
}

impl Books {
    pub fn has_compliance(&self) -> bool {
        self.policy.is_some()
    }

    /// Otherwise a block would be recorded, and never enforced.
    fn needs_compliance(&self) -> Result<(), ApiError> {
        let lacking = || {
            ErrorCode::NotFound.because("this gateway's configuration has no [compliance] section")
        };
        self.policy.as_ref().map(drop).ok_or_else(lacking)
    }

    /// `None` without a webhook. An event's id follows from its `subject`, so it stays the same even if the books are rebuilt.
    pub(super) fn event(
        &self,
        kind: &'static str,
        subject: &str,
        time_ms: u64,
        data: impl Serialize,
    ) -> Option<EventRow> {
        self.has_webhook.then(|| {
            let event = Event {
                kind,
                timestamp: timestamp(time_ms),
                data,
            };
            EventRow {
                id: self.keys.id("evt", "event", subject.as_bytes()),
                body: serde_json::to_string(&event).expect("an event has only strings for keys"),
                attempts: 0,
                due_ms: time_ms,
            }
        })
    }
}
