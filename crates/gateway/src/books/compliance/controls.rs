//! Blocks, and limits that are a customer's own.

use std::collections::HashMap;

use serde::Serialize;
use serde_json::json;

use crate::books::policy::read_limits;
use crate::books::{Books, Standing};
use crate::database::{Cell, Key, Result, Session};
use crate::error::{ApiError, ErrorCode};
use crate::model::Controls;

const CONTROLS_CUSTOMER: Key = Key {
    table: "controls",
    column: "customer",
};

#[derive(Serialize, sqlx::FromRow)]
struct ControlsRow {
    customer: String,
    #[sqlx(try_from = "Cell")]
    blocked: u8,
    daily_limits: String,
}

/// Leaves out the customers that have none.
pub async fn load(
    session: &mut Session,
    customers: Vec<&String>,
) -> Result<HashMap<String, Controls>> {
    let rows: Vec<ControlsRow> = session.select(CONTROLS_CUSTOMER, customers).await?;
    let read = |row: ControlsRow| {
        let daily_limits = serde_json::from_str(&row.daily_limits)?;
        Ok((
            row.customer,
            Controls {
                blocked: row.blocked != 0,
                daily_limits,
            },
        ))
    };
    rows.into_iter().map(read).collect()
}

/// For those who are or have been blocked, the last time at which they were. It is `u64::MAX` while a block lasts.
pub async fn blocked_until_ms(
    session: &mut Session,
    customers: Vec<&String>,
) -> Result<HashMap<String, u64>> {
    let columns = "SELECT customer, blocked, blocked_until_ms";
    let rows: Vec<(String, i64, Option<i64>)> = session
        .query_by(columns, CONTROLS_CUSTOMER, customers, "")
        .await?;
    let read = |(customer, blocked, until_ms): (String, i64, Option<i64>)| match blocked {
        0 => Some((customer, until_ms?.unsigned_abs())),
        _ => Some((customer, u64::MAX)),
    };
    Ok(rows.into_iter().filter_map(read).collect())
}

impl Books {
    pub async fn controls(&self, customer: &String) -> Result<Controls> {
        if !self.has_compliance() {
            return Ok(Controls::default());
        }
        let mut found = load(&mut self.database.read().await?, vec![customer]).await?;
        Ok(found.remove(customer).unwrap_or_default())
    }

    /// If the change was made from a page that had `shown` some controls, those must still be the customer's. If the
    /// customer has the new ones instead, as after the first half of a double click, there is nothing left to do.
    pub async fn set_controls(
        &self,
        customer: &str,
        controls: &Controls,
        shown: Option<&Controls>,
        now_ms: u64,
    ) -> std::result::Result<(), ApiError> {
        self.needs_compliance()?;
        self.with_assets(|assets| read_limits(&controls.daily_limits, assets))
            .await?;
        let row = ControlsRow {
            customer: customer.into(),
            blocked: controls.blocked.into(),
            daily_limits: json!(controls.daily_limits).to_string(),
        };
        // This change would make restored books seem newer than the ones that they must come up to.
        self.keep_fingerprint().await?;
        let (mut session, _) = self.begin_decision(now_ms).await?;
        if let Some(shown) = shown {
            let mut found = load(&mut session, vec![&row.customer]).await?;
            let stored = found.remove(customer).unwrap_or_default();
            if stored != *shown && stored == *controls {
                return Ok(());
            } else if stored != *shown {
                return Err(ErrorCode::AlreadyDecided.because(
                    "someone has changed this customer's controls since the page was opened, so nothing was saved; open it again",
                ));
            }
        }
        let note = "UPDATE controls SET blocked_until_ms = $2 WHERE customer = $1 AND blocked = 1";
        session
            .execute(note, vec![customer.into(), now_ms.into()])
            .await?;
        let new = (
            row.customer.clone(),
            row.blocked.into(),
            row.daily_limits.clone(),
        );
        self.note_controls(&mut session, &new).await?;
        let replace = "ON CONFLICT (customer) DO UPDATE SET blocked = excluded.blocked, daily_limits = excluded.daily_limits";
        session.upsert("controls", &[row], replace).await?;
        // After a restore, this is the firm's only record of the blocks that the books have lost.
        let data = json!({ "customer": customer, "blocked": controls.blocked, "daily_limits": controls.daily_limits });
        let event = self.event(
            "controls.changed",
            &format!("{now_ms} {data}"),
            now_ms,
            &data,
        );
        session
            .upsert("events", event.as_slice(), "ON CONFLICT DO NOTHING")
            .await?;
        session.commit().await?;
        Ok(self.keep_fingerprint().await?)
    }

    /// A transaction during which nothing is signed.
    pub(super) async fn begin_decision(&self, now_ms: u64) -> Result<(Session, Standing)> {
        let mut session = self.database.transaction().await?;
        self.check_not_moved(&mut session).await?;
        let standing = self.lock_for_signing(&mut session, now_ms).await?;
        Ok((session, standing))
    }
}
