//! What books that have lost something must not take for decided, since the lost ones may have decided otherwise.

use std::collections::HashSet;

use serde_json::Value;

use super::rows::all;
use crate::database::{Result, Session};

/// The old program told nobody of these until the ledger had shown that its books were the only ones.
const VOID: &str =
    "SELECT id, outcome FROM old_withheld WHERE (SELECT has_lost FROM old_progress) = 1";

pub struct Losses {
    pub are_any: bool,
    /// The ids of payments, refusals and webhooks, and those of the reviews that such webhooks allow.
    pub void: HashSet<String>,
}

impl Losses {
    pub async fn read(session: &mut Session) -> Result<Losses> {
        let sql = "SELECT has_lost FROM old_progress";
        let (has_lost,): (i64,) = session.one(sql, vec![]).await?;
        let mut void = HashSet::new();
        for (id, outcome) in all::<(String, String)>(session, VOID).await? {
            let verdict: Value = serde_json::from_str(&outcome).unwrap_or_default();
            void.extend(verdict["review"].as_str().map(String::from));
            void.insert(id);
        }
        Ok(Losses {
            are_any: has_lost == 1,
            void,
        })
    }
}
