//! What is waiting, for `/v1/status` and the metrics.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::timeout;
use trellis_books::rows::{Address, Deposits, Head};
use trellis_ledger::PublicKey;

use super::loading::with_rows;
use super::tables::{decode, find};
use super::{Books, alarms, read_head, webhooks};
use crate::database::{Cell, Result, Session};

/// So that a flood of deposits cannot make the status slow. Each has up to 128.
const MAX_ROWS_COUNTED: u64 = 1_000;
/// How long it waits for posted ledgers to be saved.
const SAVE_TIME: Duration = Duration::from_secs(1);

pub struct Backlog {
    pub head: Head,
    pub key_prefix: String,
    pub alarms: u64,
    pub webhooks: u64,
    pub unswept: u64,
    pub under_old_seeds: u64,
}

#[derive(sqlx::FromRow)]
struct Counts {
    #[sqlx(try_from = "Cell")]
    alarms: u64,
    #[sqlx(try_from = "Cell")]
    unswept: u64,
}

impl Books {
    /// Books that are behind answer too, since this is how an operator sees that they are.
    pub async fn backlog(&self) -> Result<Backlog> {
        let _ = timeout(SAVE_TIME, self.saved()).await;
        let mut session = self.database.even_if_behind().read().await?;
        let sql = "SELECT (SELECT COUNT(*) FROM posted_alarms WHERE ledger > $1) AS alarms,
            (SELECT COALESCE(SUM(outputs), 0) FROM posted_deposits) AS unswept";
        let seen = alarms::seen_until(&mut session).await?;
        let Counts { alarms, unswept } = session.one(sql, vec![seen.into()]).await?;
        let mut rows = trellis_books::Books::partial(read_head(&mut session).await?);
        Ok(Backlog {
            key_prefix: with_rows(&mut session, &mut rows, |it| {
                Ok(it.tables.key_prefix().into())
            })
            .await?,
            webhooks: webhooks::pending(&mut session, rows.head.last.sequence).await?,
            head: rows.head,
            under_old_seeds: match self.shown_seed() {
                0 => 0,
                newest => deposits_before(&mut session, newest).await?,
            },
            alarms,
            unswept,
        })
    }
}

/// How many of the oldest unswept deposits are at addresses of a seed before `seed`.
async fn deposits_before(session: &mut Session, seed: u32) -> Result<u64> {
    let sql = "SELECT body FROM posted_deposits ORDER BY id LIMIT $1";
    let mut counts = BTreeMap::<PublicKey, u64>::new();
    for (body,) in session
        .query::<(String,)>(sql, vec![MAX_ROWS_COUNTED.into()])
        .await?
    {
        for deposit in decode::<Deposits>(&body)?.unswept {
            *counts.entry(deposit.address).or_default() += 1;
        }
    }
    let addresses: Vec<Address> = find(session, &Vec::from_iter(counts.keys().copied())).await?;
    let old = addresses.iter().filter(|it| it.seed < seed);
    Ok(old.filter_map(|it| counts.get(&it.address)).sum())
}
