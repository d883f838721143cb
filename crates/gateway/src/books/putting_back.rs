//! Putting back from the spare copy what the database has lost.
//!
//! Nothing tells a gateway of a restore or a failover. So each transaction that adds a batch to the spare copy leaves a
//! **receipt** in the database. Each save trades the new receipts for a **mark,** which says how far the database has their
//! source's batches, and first writes again any batch that has no receipt. A restore takes rows, receipts and marks back together.
//! Nobody is answered from restored books before a save.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use serde_json::json;
use trellis_books::DAY_MS;

use super::audit_chain::Chain;
use super::spared::{self, Miss, Spared, UsedRation};
use super::{details, erased_numbers, erasure_rows};
use crate::clock::now_ms;
use crate::database::spare::{Batch, Mark, fit_in_memory};
use crate::database::{Database, DatabaseError, Key, Result, Session};

const RECEIPT: Key = Key {
    table: "spare_receipts",
    column: "id",
};
const MARK: Key = Key {
    table: "spare_marks",
    column: "source",
};
const BATCHES_AT_ONCE: usize = 256;
const UNLESS_THERE: &str = "ON CONFLICT DO NOTHING";

#[derive(Clone)]
pub struct PuttingBack {
    pub database: Database,
    pub chain: Arc<Chain>,
}

/// The place up to which the database has each of the `sources`, if it has any of its batches.
pub async fn marks(session: &mut Session, sources: Vec<&String>) -> Result<BTreeMap<String, u64>> {
    let marks: Vec<Mark> = session.select(MARK, sources).await?;
    Ok(marks.into_iter().map(|it| (it.source, it.place)).collect())
}

impl PuttingBack {
    /// A transaction in which the database has all of the spare copy. It excludes those that save.
    pub async fn begin(&self) -> Result<Session> {
        loop {
            let mut session = self.database.transaction().await?;
            let lock = session.either("SELECT 1 FROM posted_head FOR UPDATE", "SELECT 1");
            session.execute(lock, vec![]).await?;
            if !self.try_to_advance(&mut session).await? {
                return Ok(session);
            }
            session.commit().await?;
        }
    }

    /// The same in a transaction that has locked the head, and can lack only what has come since the last save.
    pub async fn catch_up_in(&self, session: &mut Session) -> Result<()> {
        while self.try_to_advance(session).await? {}
        Ok(())
    }

    /// Money does not wait for details.
    async fn try_to_advance(&self, session: &mut Session) -> Result<bool> {
        match self.advance(session).await {
            Err(error @ DatabaseError::Spare(_)) => {
                tracing::warn!(%error, "cannot look for lost details");
                Ok(false)
            }
            advanced => advanced,
        }
    }

    pub async fn finish(&self) -> Result<()> {
        self.begin().await?.commit().await
    }

    /// Returns whether there may be more.
    async fn advance(&self, session: &mut Session) -> Result<bool> {
        let mut batches = self.unmarked(session).await?;
        let has_more = (batches.len() == BATCHES_AT_ONCE) | fit_in_memory(&mut batches);
        let ends = BTreeMap::from_iter(batches.iter().map(|it| (it.source.clone(), it.place)));
        // An insert waits for a transaction that is just committing the same receipt.
        let sql = format!(
            "INSERT INTO spare_receipts SELECT id FROM given WHERE true {UNLESS_THERE} RETURNING id"
        );
        let receipts = Vec::from_iter(batches.iter().map(|it| it.receipt.clone()));
        let rows = Vec::from_iter(receipts.iter().map(|id| json!({ "id": id })));
        let lost: Vec<(String,)> = session
            .query_given(RECEIPT.table, &rows, &sql, vec![])
            .await?;
        if !lost.is_empty() {
            let lost = HashSet::<_>::from_iter(lost.into_iter().map(|it| it.0));
            // First, since the transaction goes on if the file cannot be read.
            session.delete(RECEIPT, lost.iter().collect()).await?;
            batches.retain(|it| lost.contains(&it.receipt));
            let texts = self.database.spare().texts(&batches).await?;
            let items = texts.iter().filter_map(|it| spared::parse(&it.1)).flatten();
            self.write(session, items.collect()).await?;
            tracing::info!(batches = lost.len(), "putting back from the spare copy");
        }
        session.delete(RECEIPT, receipts).await?;
        let ends = Vec::from_iter(
            ends.into_iter()
                .map(|(source, place)| Mark { source, place }),
        );
        let further = "ON CONFLICT (source) DO UPDATE SET place = excluded.place";
        session.upsert(MARK.table, &ends, further).await?;
        Ok(has_more)
    }

    /// The oldest batches that no mark covers.
    async fn unmarked(&self, session: &mut Session) -> Result<Vec<Batch>> {
        let (spare, mut batches) = (self.database.spare(), Vec::new());
        let ends = spare.ends().await?;
        let marks = marks(session, ends.iter().map(|it| &it.source).collect()).await?;
        for Mark { source, place: end } in ends {
            let place = marks.get(&source).copied().unwrap_or_default();
            if place < end {
                batches.extend(
                    spare
                        .after(&Mark { source, place }, BATCHES_AT_ONCE)
                        .await?,
                );
            }
        }
        batches.sort_by_key(|it| it.place);
        batches.truncate(BATCHES_AT_ONCE);
        Ok(batches)
    }

    async fn write(&self, session: &mut Session, items: Vec<Spared>) -> Result<()> {
        let (mut rows, mut erased, mut payees) = (Vec::new(), Vec::new(), Vec::new());
        let (mut offers, mut entries, mut replays) = (Vec::new(), Vec::new(), Vec::new());
        let (mut misses, mut rations) = (Vec::new(), Vec::new());
        for item in items {
            match item {
                Spared::Details(it) => rows.push(it),
                Spared::Erased(it) => erased.push(it),
                Spared::Beneficiary(it) => payees.push((it.id, it.beneficiary)),
                Spared::Offers(it) => offers.push(it),
                Spared::Audit(it) => entries.push(it),
                Spared::Replay(it) => replays.push(it),
                Spared::Miss(it) => misses.push(it),
                Spared::Ration(it) => rations.push(it),
                Spared::Sender(it) => {
                    let later = "ON CONFLICT (id) DO UPDATE SET seen_ms = excluded.seen_ms";
                    session.upsert("webhook_senders", &[it], later).await?
                }
            }
        }
        erasure_rows::put_back(session, &erased).await?;
        details::put_back(session, rows).await?;
        details::describe(session, &payees).await?;
        session.upsert("offers", &offers, UNLESS_THERE).await?;
        session
            .upsert("owed_replays", &replays, UNLESS_THERE)
            .await?;
        count_again(session, misses, &rations).await?;
        let numbers = erased_numbers::numbers_in(&entries);
        if let Some(added) = self.chain.put_back(session, entries).await? {
            let scrubbed = self.database.spare().scrubbed().await;
            erasure_rows::note_entries(session, scrubbed.unwrap_or_default(), added, numbers)
                .await?;
        }
        Ok(())
    }
}

/// What partners have used of their allowances.
async fn count_again(
    session: &mut Session,
    mut misses: Vec<Miss>,
    rations: &[UsedRation],
) -> Result<()> {
    misses.retain(|it| it.asked_ms.saturating_add(DAY_MS) > now_ms());
    session.upsert("inquiries", &misses, UNLESS_THERE).await?;
    let sql = "INSERT INTO rations (firm, what, day, sender, used)
        SELECT firm, what, day, sender, MAX(used) FROM given WHERE true GROUP BY 1, 2, 3, 4 ORDER BY 1, 2, 3, 4
        ON CONFLICT (firm, what, day, sender) DO UPDATE SET used = excluded.used WHERE rations.used < excluded.used";
    session.execute_given("rations", rations, sql).await
}
