//! The old tables, which wait under names that begin with `old_` until their history has been converted.

use crate::books::setup_transaction;
use crate::database::{Database, Result, Session};

const VIEWS: &str =
    "balances daily_totals ledger_totals net_positions history disclosures addresses";
/// Each comes before those that it refers to. The database may also have tables of the firm's own.
const TABLES: &str = "changes withheld grants particulars thawed first_outputs examined witnesses forgotten fingerprints watch \
    seen_refunds sweep_targets frozen former_addresses seeds audit spending controls reviews rates taken_events events ledger_days \
    entries inquiries announcements leases deferred outputs outbox refusals payments customers assets alarms trust progress owner";

pub async fn has_old_books(database: &Database) -> Result<bool> {
    let session = &mut database.read().await?;
    Ok(session.has_table("ledger_days").await? || session.has_table("old_ledger_days").await?)
}

/// A transaction that excludes other gateways that are starting, and may take long.
pub async fn lock(database: &Database) -> Result<Session> {
    setup_transaction(database).await?.without_haste().await
}

/// From then on an old program finds no table.
pub async fn set_aside(session: &mut Session) -> Result<()> {
    if !session.has_table("ledger_days").await? {
        return Ok(());
    }
    let old = session.either(
        sqlx::migrate!("migrations/outputs/postgres"),
        sqlx::migrate!("migrations/outputs/sqlite"),
    );
    session.apply(old).await?;
    let views = VIEWS.split_whitespace().map(|it| format!("DROP VIEW {it}"));
    let tables = TABLES
        .split_whitespace()
        .map(|it| format!("ALTER TABLE {it} RENAME TO old_{it}"));
    let consent = "ALTER TABLE old_progress ADD COLUMN has_consent INTEGER".into();
    for sql in Vec::from_iter(views.chain(tables).chain([consent])) {
        session.execute(&sql, vec![]).await?;
    }
    Ok(())
}

/// They have personal details, which an erasure would miss.
pub async fn drop_old_tables(session: &mut Session) -> Result<()> {
    for table in TABLES.split_whitespace() {
        session
            .execute(&format!("DROP TABLE old_{table}"), vec![])
            .await?;
    }
    Ok(())
}
