//! Each table's **tally:** how many rows it has, and the sum of their hashes.
//!
//! Triggers keep the tallies, in the transaction that changes the rows. So no code can forget them, and a backup carries the
//! tallies of just its own rows. Tables that are half loaded, or are from different days, do not match them.

use sha2::{Digest, Sha256};

use super::error::Result;
use super::session::Session;

/// The migration that brought tallies.
pub const FIRST_VERSION: i64 = 1070;
/// All but those that a crash may empty, each with a migration by which it exists.
const TABLES: &[(i64, &str)] = &[
    (
        1060,
        "posted_head network assets promise posted_customers posted_addresses posted_address_blocks posted_balances posted_deposits \
     posted_answers posted_transfers posted_received posted_claims posted_reviews posted_token_spending posted_settings posted_bases \
     posted_chunks posted_entries posted_events posted_alarms posted_days posted_intents posted_refusals posted_payouts \
     posted_payout_parts posted_treasury_orders personal_details lost_details former_rows review_work audit erasures finished_erasures \
     offers recalls inquiries told rations webhook_cursor webhooks payout_leases",
    ),
    (1080, "owed_blocks"),
    (1090, "webhook_senders"),
    (1095, "erased_details"),
    (
        1120,
        "spare_receipts spare_marks spares moved_entries owed_replays erasure_bounds erasure_times",
    ),
    (
        1140,
        "unspared unchecked_customers erased_numbers balance_checksum",
    ),
    (1150, "partner_accounts desk_penalties"),
    (1250, "posted_takings"),
    (2100, "posted_account_spending"),
    (2300, "posted_cases posted_case_counts"),
];
/// SQLite has these in files of their own.
const BESIDE_SQLITE: [&str; 2] = ["promise", "owed_blocks"];
const ROWS_AT_ONCE: u64 = 8_192;

#[derive(Clone, Copy, Default, PartialEq, Eq, sqlx::FromRow)]
pub struct Tally {
    pub row_count: i64,
    hash_sum: i64,
}

/// A table that has a tally.
#[derive(Clone, Copy)]
pub struct Tallied(pub &'static str);

/// All their names, each with its migration.
pub(super) fn with_versions() -> impl Iterator<Item = (i64, &'static str)> {
    (TABLES.iter()).flat_map(|(since, names)| names.split_whitespace().map(|name| (*since, name)))
}

/// Those that books have once they are migrated to `version`.
pub fn tables(session: &Session, version: i64) -> Vec<Tallied> {
    let names = with_versions().filter_map(|(since, name)| (since <= version).then_some(name));
    let names = names.filter(|name| session.either(true, !BESIDE_SQLITE.contains(name)));
    names.map(Tallied).collect()
}

impl Tally {
    /// Of texts that `group_concat` has joined.
    fn of(texts: &str) -> Tally {
        let hash = |text| {
            let digest = Sha256::digest(text);
            i32::from_le_bytes([digest[0], digest[1], digest[2], digest[3]])
        };
        let one = |text| Tally {
            row_count: 1,
            hash_sum: hash(text).into(),
        };
        texts.split(',').map(one).fold(Tally::default(), Tally::and)
    }

    fn and(self, other: Tally) -> Tally {
        Tally {
            row_count: self.row_count + other.row_count,
            hash_sum: self.hash_sum + other.hash_sum,
        }
    }
}

impl Tallied {
    /// The rules read bodies, and the id of personal details is their hash. Of other tables, only the rows are counted.
    fn hashed_column(self) -> Option<&'static str> {
        match self.0 {
            "personal_details" => Some("id"),
            "posted_address_blocks" | "posted_entries" | "posted_events" | "posted_days" => None,
            name => name.starts_with("posted_").then_some("body"),
        }
    }

    /// What the table should have. Call [`gather`] first.
    pub async fn noted(self, session: &mut Session) -> Result<Option<Tally>> {
        let sql = "SELECT CAST(SUM(row_count) AS BIGINT) AS row_count, CAST(SUM(hash_sum) AS BIGINT) AS hash_sum
            FROM tallies WHERE name = $1 GROUP BY name";
        session.first(sql, vec![self.0.into()]).await
    }

    /// What it has. This reads all of it.
    pub async fn count(self, session: &mut Session) -> Result<Tally> {
        let (table, column) = (self.0, self.hashed_column());
        let Some(column) = column.filter(|_| session.either(false, true)) else {
            let hash = column.map_or("0".into(), |it| format!("hashtext({it})"));
            let sql = format!(
                "SELECT COUNT(*) AS row_count, COALESCE(SUM({hash}), 0) AS hash_sum FROM {table}"
            );
            return session.one(&sql, vec![]).await;
        };
        let sql = format!(
            "SELECT MAX(position), group_concat({column})
             FROM (SELECT rowid AS position, {column} FROM {table} WHERE rowid >= $1 ORDER BY rowid LIMIT {ROWS_AT_ONCE}) HAVING COUNT(*) > 0"
        );
        let (mut tally, mut next) = (Tally::default(), 0);
        while let Some::<(i64, String)>((last, texts)) =
            session.first(&sql, vec![next.into()]).await?
        {
            (tally, next) = (tally.and(Tally::of(&texts)), last.unsigned_abs() + 1);
        }
        Ok(tally)
    }

    /// Takes the table's rows for the right ones, and keeps its tally from now on.
    pub async fn begin(self, session: &mut Session) -> Result<()> {
        // First, since that keeps other writers out until the commit.
        let triggers = session.either(self.postgres_triggers(""), self.sqlite_triggers());
        session.script(&triggers).await?;
        let (table, tally) = (self.0, self.count(session).await?);
        let sql = format!(
            "DELETE FROM tallies WHERE name = '{table}'; INSERT INTO tallies VALUES ('{table}', 0, {}, {})",
            tally.row_count, tally.hash_sum
        );
        session.script(&sql).await.map(drop)
    }

    /// Whether all of its triggers exist, and are on.
    pub async fn is_kept(self, session: &mut Session) -> Result<bool> {
        let sql = session.either(
            "SELECT COUNT(*) FROM pg_trigger WHERE tgrelid = to_regclass($1) AND tgname LIKE 'tally%' AND tgenabled <> 'D'",
            "SELECT COUNT(*) FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = $1 AND name LIKE 'tally%'",
        );
        let (found,): (i64,) = session.one(sql, vec![self.0.into()]).await?;
        Ok(found >= self.events().len() as i64)
    }

    fn events(self) -> &'static [&'static str] {
        match self.hashed_column() {
            Some("body") => &["insert", "delete", "update"],
            _ => &["insert", "delete"],
        }
    }

    fn postgres_triggers(self, condition: &str) -> String {
        let (table, column) = (self.0, self.hashed_column().unwrap_or_default());
        let trigger = |event: &&str| {
            let rows = match *event {
                "insert" => "NEW TABLE AS added",
                "delete" => "OLD TABLE AS removed",
                _ => "NEW TABLE AS added OLD TABLE AS removed",
            };
            format!(
                "DROP TRIGGER IF EXISTS tally_{event} ON {table};
                 CREATE TRIGGER tally_{event} AFTER {event} ON {table} REFERENCING {rows} {condition} EXECUTE FUNCTION books_tally('{column}');"
            )
        };
        self.events().iter().map(trigger).collect()
    }

    fn sqlite_triggers(self) -> String {
        let table = self.0;
        // Both do nothing while a script has not yet loaded the tallies.
        let note = |row: &str, change: i8| match self.hashed_column() {
            Some(column) => format!(
                "INSERT INTO untallied SELECT name, {change}, {row}.{column} FROM tallies WHERE name = '{table}';"
            ),
            None => format!(
                "UPDATE tallies SET row_count = row_count + {change} WHERE name = '{table}';"
            ),
        };
        let trigger = |event: &&str| {
            let steps = match *event {
                "insert" => note("NEW", 1),
                "delete" => note("OLD", -1),
                _ => note("NEW", 1) + &note("OLD", -1),
            };
            format!(
                "CREATE TRIGGER IF NOT EXISTS tally_{event}_{table} AFTER {event} ON {table} BEGIN {steps} END;"
            )
        };
        self.events().iter().map(trigger).collect()
    }
}

/// Begins the tallies of the tables that have none.
pub async fn begin_missing(session: &mut Session) -> Result<()> {
    gather(session).await?;
    for table in tables(session, i64::MAX) {
        if table.noted(session).await?.is_none() {
            table.begin(session).await?;
        }
    }
    // No backup may be loaded on top of the tallies either.
    let own = Tallied("tallies");
    if session.either(true, false) && !own.is_kept(session).await? {
        let triggers = own.postgres_triggers("WHEN (pg_trigger_depth() = 0)");
        session.script(&triggers).await?;
    }
    Ok(())
}

/// Adds up what triggers have left in parts, so that those do not pile up. The transaction must exclude saves.
pub async fn gather(session: &mut Session) -> Result<()> {
    if session.either(true, false) {
        let sql = "WITH ended AS (DELETE FROM tallies WHERE part <> 0 AND part <> ALL (ARRAY (SELECT pid FROM pg_stat_activity)) RETURNING *)
            INSERT INTO tallies SELECT name, 0, SUM(row_count), SUM(hash_sum) FROM ended GROUP BY name ON CONFLICT (name, part)
            DO UPDATE SET row_count = tallies.row_count + excluded.row_count, hash_sum = tallies.hash_sum + excluded.hash_sum";
        return session.execute(sql, vec![]).await;
    }
    let page =
        format!("untallied WHERE rowid < (SELECT MIN(rowid) FROM untallied) + {ROWS_AT_ONCE}");
    let sql = format!("SELECT name, change, group_concat(hashed) FROM {page} GROUP BY 1, 2");
    loop {
        let parts: Vec<(String, i64, String)> = session.query(&sql, vec![]).await?;
        if parts.is_empty() {
            return Ok(());
        }
        let add = |(name, change, texts): (String, i64, String)| {
            let (name, tally) = (name.replace('\'', "''"), Tally::of(&texts));
            let (rows, sum) = (change * tally.row_count, change * tally.hash_sum);
            format!(
                "UPDATE tallies SET row_count = row_count + {rows}, hash_sum = hash_sum + {sum} WHERE name = '{name}';"
            )
        };
        let adding = String::from_iter(parts.into_iter().map(add));
        session
            .script(&format!("{adding} DELETE FROM {page}"))
            .await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::database::Database;

    #[tokio::test]
    async fn every_table_of_the_books_has_a_tally() {
        let folder = tempfile::tempdir().unwrap();
        let database = Database::new(folder.path().join("books.db").to_str().unwrap()).unwrap();
        let mut session = database.transaction().await.unwrap();
        session.migrate().await.unwrap();
        let sql = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT IN (SELECT name FROM tallies) ORDER BY name";
        let rest: Result<Vec<(String,)>> = session.query(sql, vec![]).await;
        let rest = Vec::from_iter(rest.unwrap().into_iter().map(|it| it.0));
        assert_eq!(
            rest,
            ["_sqlx_migrations", "admission", "tallies", "untallied"]
        );
    }
}
