//! Asking the twins for details that a restore has lost, before a webhook goes out without them.
//!
//! Each twin's spare copy has only what that twin wrote. So a gateway that misses details sets `asked_ms` in the rows of `spares`.
//! Each twin then puts back all that it has, and notes in `returned` up to which ledger there is no more to expect from it.

use super::putting_back::PuttingBack;
use crate::clock::now_ms;
use crate::database::{Database, Result, Session};

/// A twin that has not answered for this long may be gone for good.
const PATIENCE_MS: u64 = 60_000;

/// Whether a twin may yet bring details of that `ledger`. Give it the session that has missed them.
pub async fn are_awaited(session: &mut Session, ledger: u64) -> Result<bool> {
    let awaited = format!(
        "spares WHERE returned < {ledger} AND (asked_ms = 0 OR abs(asked_ms - {}) < {PATIENCE_MS}) AND (SELECT COUNT(*) FROM spares) > 1",
        now_ms()
    );
    session.has_rows(&awaited).await
}

pub async fn ask(database: &Database, ledger: u64) -> Result<()> {
    let sql = "UPDATE spares SET asked_ms = $1 WHERE returned < $2 AND asked_ms = 0";
    database
        .write()
        .await?
        .execute(sql, vec![now_ms().into(), ledger.into()])
        .await
}

/// For the gateway with that `name`.
pub async fn answer(putting_back: &PuttingBack, name: &str) -> Result<()> {
    let mut session = putting_back.database.even_if_behind().read().await?;
    let sql = "SELECT 1 FROM spares WHERE id = $1 AND asked_ms > 0";
    if session.first::<()>(sql, vec![name.into()]).await?.is_none() {
        return Ok(());
    }
    drop(session);
    let mut session = putting_back.begin().await?;
    let sql =
        "UPDATE spares SET asked_ms = 0, returned = (SELECT ledger FROM posted_head) WHERE id = $1";
    session.execute(sql, vec![name.into()]).await?;
    session.commit().await
}
