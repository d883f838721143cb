//! The alarms that posting has raised, and that no operator has seen yet.

use trellis_books::records::{Setting, SettingName};
use trellis_books::rows::Alarm;

use super::Books;
use super::tables::{decode, setting};
use crate::database::{Result, Session};

const MAX_LISTED: u64 = 1_000;

impl Books {
    /// The oldest 1,000.
    pub async fn unseen_alarms(&self) -> Result<Vec<Alarm>> {
        let mut session = self.database.even_if_behind().read().await?;
        let sql =
            "SELECT body FROM posted_alarms WHERE ledger > $1 ORDER BY ledger, place LIMIT $2";
        let params = vec![seen_until(&mut session).await?.into(), MAX_LISTED.into()];
        let rows: Vec<(String,)> = session.query(sql, params).await?;
        rows.iter().map(|(body,)| decode(body)).collect()
    }
}

pub(super) async fn seen_until(session: &mut Session) -> Result<u64> {
    Ok(match setting(session, SettingName::AlarmsSeen).await? {
        Some(Setting::AlarmsSeen(ledger)) => ledger.min(i64::MAX as u64),
        _ => 0,
    })
}
