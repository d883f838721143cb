//! Carrying out erasures in the spare copy. Once one is finished in the database, the copy takes over what that has left.

use std::collections::{HashMap, HashSet};

use trellis_ledger::Hash;

use crate::books::audit_chain::{Chain, lock_end};
use crate::books::details::{self, ERASED_ID};
use crate::books::details_row::ErasedRow;
use crate::books::putting_back::{PuttingBack, marks};
use crate::books::spared::{self, Spared};
use crate::database::spare::{Batch, Erasure, fit_in_memory};
use crate::database::{Database, DatabaseError, Result, Session};
use crate::model::AuditEntry;

const BATCHES_AT_ONCE: u64 = 256;

pub async fn count_finished(session: &mut Session) -> Result<u64> {
    let sql = "SELECT COUNT(*) FROM finished_erasures";
    Ok(session.one::<(i64,)>(sql, vec![]).await?.0.unsigned_abs())
}

/// Reads all of the copy, unless it has missed no erasure. Returns how many the database had finished.
pub async fn scrub(putting_back: &PuttingBack) -> Result<u64> {
    let (database, spare) = (&putting_back.database, putting_back.database.spare());
    let done = spare.scrubbed().await?;
    let mut session = database.read().await?;
    let sql = "SELECT customer, ledger FROM finished_erasures";
    let mut missed: Vec<Erasure> = session.query(sql, vec![]).await?;
    let finished = missed.len() as u64;
    drop(session);
    missed.retain(|it| !done.contains(it));
    if missed.is_empty() {
        return Ok(finished);
    }
    // These wait for the batches that are being written, which may have entries as they were before.
    lock_end(&mut database.transaction().await?).await?;
    spare.own().await?;
    let last = spare.ends().await?.iter().map(|it| it.place).max();
    putting_back.finish().await?;
    let pass = Pass {
        database,
        chain: &putting_back.chain,
        customers: missed.iter().map(|it| it.customer.clone()).collect(),
        finished,
    };
    // The newest first. If a restore cuts this short, the erasure must still find the entries that say whose a number was.
    let mut last = last.unwrap_or_default();
    loop {
        let mut page = spare.back_from(last, BATCHES_AT_ONCE).await?;
        fit_in_memory(&mut page);
        let Some(oldest) = page.last() else { break };
        last = oldest.place - 1;
        pass.go_through(&page).await?;
    }
    match spare.note_scrubbed(&missed).await? {
        true => Ok(finished),
        false => Err(DatabaseError::Silent),
    }
}

struct Pass<'a> {
    database: &'a Database,
    chain: &'a Chain,
    customers: HashSet<String>,
    finished: u64,
}

/// What the database has of some items.
struct Left {
    kept: HashSet<Hash>,
    erased: HashMap<Hash, ErasedRow>,
    entries: HashMap<Hash, AuditEntry>,
}

impl Pass<'_> {
    async fn go_through(&self, page: &[Batch]) -> Result<()> {
        let spare = self.database.spare();
        let texts = spare.texts(page).await?;
        let parsed = Vec::from_iter(
            texts
                .iter()
                .map(|it| spared::parse(&it.1).unwrap_or_default()),
        );
        let left = self.find(page, parsed.iter().flatten().collect()).await?;
        for ((place, text), items) in texts.into_iter().zip(parsed).rev() {
            let items = Vec::from_iter(items.into_iter().filter_map(|it| self.as_left(it, &left)));
            let scrubbed = serde_json::to_string(&items)?;
            if scrubbed != text.trim_end() {
                spare.rewrite(place, text.len(), scrubbed).await?;
            }
        }
        Ok(())
    }

    async fn find(&self, page: &[Batch], items: Vec<&Spared>) -> Result<Left> {
        let mut session = self.database.as_saved().read().await?;
        // A database that has gone back meanwhile lacks more than was erased, or has what was.
        let marks = marks(&mut session, page.iter().map(|it| &it.source).collect()).await?;
        if page
            .iter()
            .any(|it| marks.get(&it.source) < Some(&it.place))
            || count_finished(&mut session).await? < self.finished
        {
            return Err(DatabaseError::Behind);
        }
        let hashes = Vec::from_iter(items.iter().filter_map(|it| self.concerned(it)));
        let entries = Vec::from_iter(items.iter().filter_map(|it| match it {
            Spared::Audit(entry) => Some(entry),
            _ => None,
        }));
        let sql = "erasures JOIN finished_erasures USING (customer, ledger)";
        if !entries.is_empty() && session.has_rows(sql).await? {
            // Entries that were put back late are still being redacted.
            return Err(DatabaseError::Behind);
        }
        let entries = self.chain.find(&mut session, entries).await?;
        let erased: Vec<ErasedRow> = session.select(ERASED_ID, hashes.clone()).await?;
        Ok(Left {
            kept: details::kept_of(&mut session, hashes).await?,
            erased: erased.into_iter().map(|it| (it.id, it)).collect(),
            entries,
        })
    }

    /// The hash of the item's details, if they are those of an erased customer.
    fn concerned(&self, item: &Spared) -> Option<Hash> {
        let (id, customers) = match item {
            Spared::Details(it) => (it.id, [Some(&it.customer), it.other_customer.as_ref()]),
            Spared::Erased(it) => (it.id, [it.customer.as_ref(), None]),
            Spared::Beneficiary(it) => (it.id, [Some(&it.customer), it.other_customer.as_ref()]),
            Spared::Audit(_)
            | Spared::Offers(_)
            | Spared::Replay(_)
            | Spared::Sender(_)
            | Spared::Miss(_)
            | Spared::Ration(_) => {
                return None;
            }
        };
        (customers
            .into_iter()
            .flatten()
            .any(|it| self.customers.contains(it)))
        .then_some(id)
    }

    fn as_left(&self, item: Spared, left: &Left) -> Option<Spared> {
        match (self.concerned(&item), item) {
            (_, Spared::Audit(it)) => {
                let logged = left.entries.get(&it.hash)?;
                let is_same = (&logged.action, &logged.detail) == (&it.action, &it.detail);
                Some(Spared::Audit(if is_same { it } else { logged.clone() }))
            }
            (Some(id), _) if !left.kept.contains(&id) => {
                left.erased.get(&id).cloned().map(Spared::Erased)
            }
            (_, item) => Some(item),
        }
    }
}
