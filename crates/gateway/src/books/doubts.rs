//! What books with an alarm must make good before they pay again.
//!
//! Seeing the alarms is not enough. Payments that the lost books signed may still be under way, a seed may be missing,
//! and addresses may have been learned after ledgers had paid them. The books note each of these as it arises, so that
//! none depends on an operator's memory.

use trellis_client::api::Address;

use super::Books;
use crate::clock::now_ms;
use crate::database::{Cell, Result, Session};

/// By how much the clock that signed a payment may have been ahead of this machine's.
const CLOCK_SLACK_MS: u64 = 5_000;

#[derive(sqlx::FromRow)]
pub struct Doubts {
    /// The last ledger up to which the books are known to be whole.
    #[sqlx(try_from = "Cell")]
    pub doubted_ledger: Option<u64>,
    /// Until when other books may have signed payments.
    #[sqlx(try_from = "Cell")]
    pub doubted_ms: Option<u64>,
    #[sqlx(try_from = "Cell")]
    pub owed_rescans: u64,
    /// 1 if an alarm shows that they have lost something, and not only that they cannot tell.
    #[sqlx(try_from = "Cell")]
    pub has_lost: u8,
    /// 1 for books of version 0.1.0, until they first resume.
    #[sqlx(try_from = "Cell")]
    pub is_inherited: u8,
    /// An address that a sweep paid, or that made a refund under version 0.1.0, and that no seed of these books gives.
    pub unknown_target: Option<String>,
}

impl Doubts {
    /// The ledger after which a rescan must read, if one is owed.
    pub fn rescan_after(&self) -> Option<u64> {
        self.doubted_ledger.filter(|_| self.owed_rescans > 0)
    }
}

impl Books {
    pub async fn doubts(&self) -> Result<Doubts> {
        let mut session = self.database.write().await?;
        // A clock that was ahead must not prolong the wait.
        let sql = "UPDATE progress SET doubted_ms = $1 WHERE doubted_ms > $1";
        session.execute(sql, vec![now_ms().into()]).await?;
        read(&mut session).await
    }

    /// A ledger that closes this long after a payment was signed shows whether it was applied.
    pub fn settling_ms(&self) -> u64 {
        self.lifetime_ms() + CLOCK_SLACK_MS
    }

    /// On an operator's word, the unknown addresses are a thief's or a stranger's, and so show no missing seed.
    pub async fn declare_theft(&self) -> Result<()> {
        let mut session = self.database.write().await?;
        session.execute("DELETE FROM sweep_targets", vec![]).await
    }
}

pub(super) async fn read(session: &mut Session) -> Result<Doubts> {
    let sql = "SELECT doubted_ledger, doubted_ms, owed_rescans, has_lost, is_inherited, (SELECT address FROM sweep_targets
        WHERE NOT EXISTS (SELECT 1 FROM addresses WHERE address = sweep_targets.address) LIMIT 1) AS unknown_target FROM progress";
    session.one(sql, vec![]).await
}

/// The books did not make a payment that a customer's key signed, in the ledger after `ledger`.
pub(super) async fn note_spend_after(session: &mut Session, ledger: u64) -> Result<()> {
    let sql = "UPDATE progress SET has_lost = 1, doubted_ms = COALESCE(doubted_ms, $1),
        doubted_ledger = CASE WHEN doubted_ledger < $2 THEN doubted_ledger ELSE $2 END";
    let params = vec![now_ms().into(), ledger.into()];
    session.execute(sql, params).await
}

/// These addresses seem to be customers', so the books do not resume until their seeds give them all.
pub(super) async fn note_targets(session: &mut Session, addresses: &[Address]) -> Result<()> {
    let rows = Vec::from_iter(
        addresses
            .iter()
            .map(|it| serde_json::json!({ "address": it })),
    );
    (session.upsert("sweep_targets", &rows, "ON CONFLICT DO NOTHING")).await
}

/// The books are about to learn of addresses, which the ledgers that they have posted in doubt may have paid.
pub(super) async fn note_new_addresses(session: &mut Session) -> Result<()> {
    let sql = "UPDATE progress SET owed_rescans = owed_rescans + 1 WHERE ledger > doubted_ledger";
    session.execute(sql, vec![]).await
}

/// A rescan has read all ledgers after `ledger`. That settles what was `owed` when it began, and nothing newer.
pub(super) async fn note_rescan(session: &mut Session, ledger: u64, owed: u64) -> Result<()> {
    let sql =
        "UPDATE progress SET owed_rescans = 0 WHERE doubted_ledger >= $1 AND owed_rescans = $2";
    session.execute(sql, vec![ledger.into(), owed.into()]).await
}

pub(super) async fn clear(session: &mut Session) -> Result<()> {
    session.execute("DELETE FROM sweep_targets", vec![]).await?;
    // Only books in doubt have waited for all that lost books signed.
    let sql = "UPDATE progress SET is_inherited = 0 WHERE doubted_ms IS NOT NULL";
    session.execute(sql, vec![]).await?;
    let sql = "UPDATE progress SET doubted_ledger = NULL, doubted_ms = NULL, owed_rescans = 0, has_lost = 0";
    session.execute(sql, vec![]).await
}
