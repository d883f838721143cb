//! Putting entries from a spare copy back into the audit log, and finding them there later.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;

use serde::Serialize;
use serde_json::json;
use trellis_ledger::Hash;

use super::audit_chain::{Chain, ENTRY, GATEWAY, lock_end, unchained};
use crate::database::{Cell, Key, Result, Session};
use crate::model::AuditEntry;

const PUT_BACK: &str = "put back earlier entries";
const MOVED: Key = Key {
    table: "moved_entries",
    column: "hash",
};

#[derive(Serialize, sqlx::FromRow)]
struct Moved {
    #[sqlx(try_from = "Cell")]
    hash: Hash,
    #[sqlx(try_from = "Cell")]
    sequence: u64,
}

impl Chain {
    /// Those of `entries` that the log has, as it has them, by the hashes that were given. One that was forged there is left out.
    pub async fn find(
        &self,
        session: &mut Session,
        entries: Vec<&AuditEntry>,
    ) -> Result<HashMap<Hash, AuditEntry>> {
        let moved: Vec<Moved> = session
            .select(MOVED, entries.iter().map(|it| it.hash).collect())
            .await?;
        let moved = HashMap::<_, _>::from_iter(moved.iter().map(|it| (it.hash, it.sequence)));
        let place = |it: &AuditEntry| moved.get(&it.hash).copied().unwrap_or(it.sequence);
        let wanted = BTreeSet::from_iter(
            entries
                .iter()
                .flat_map(|it| [place(it).saturating_sub(1), place(it)]),
        );
        let logged: Vec<AuditEntry> = session.select(ENTRY, Vec::from_iter(wanted)).await?;
        let logged = HashMap::<_, _>::from_iter(logged.into_iter().map(|it| (it.sequence, it)));
        let find = |entry: &AuditEntry| {
            let found = logged.get(&place(entry))?;
            let before = logged
                .get(&found.sequence.saturating_sub(1))
                .map(|it| it.hash);
            let is_same = found.hash == entry.hash
                || moved.contains_key(&entry.hash) && found.time_ms == entry.time_ms;
            (is_same && self.is_true(&before.unwrap_or_default(), found))
                .then(|| (entry.hash, found.clone()))
        };
        Ok(entries.into_iter().filter_map(find).collect())
    }

    /// Adds those of `entries` that the log lacks, and returns their new numbers. Each gets its old place and hash if the log
    /// ends just before that. The others follow an entry that says so, with their old times.
    pub async fn put_back(
        &self,
        session: &mut Session,
        mut entries: Vec<AuditEntry>,
    ) -> Result<Option<RangeInclusive<u64>>> {
        if entries.is_empty() {
            return Ok(None);
        }
        let mut head = lock_end(session).await?;
        let first = head.0 + 1;
        let found = self.find(session, entries.iter().collect()).await?;
        let mut seen = HashSet::<_>::from_iter(found.into_keys());
        entries.retain(|it| seen.insert(it.hash));
        // Of two with one number, the chain went on from the later.
        let mut entries = Vec::from_iter(entries.into_iter().enumerate());
        entries.sort_by_key(|(place, it)| (it.sequence, Reverse(*place)));
        let (mut placed, mut left) = (Vec::new(), Vec::new());
        for (_, entry) in entries {
            if self.is_true(&head.1, &entry) {
                head = (entry.sequence, entry.hash);
                placed.push(entry);
            } else {
                left.push(entry);
            }
        }
        drop_moved_before(&mut left, &placed);
        if !left.is_empty() {
            let mut notice = unchained(GATEWAY, PUT_BACK, &json!({ "entries": left.len() }));
            self.link(&mut head, &mut notice);
            placed.push(notice);
        }
        let mut moved = Vec::new();
        for mut entry in left {
            moved.push(Moved {
                hash: entry.hash,
                sequence: head.0 + 1,
            });
            self.link(&mut head, &mut entry);
            placed.push(entry);
        }
        session.insert("audit", &placed).await?;
        session
            .upsert(
                MOVED.table,
                &moved,
                "ON CONFLICT (hash) DO UPDATE SET sequence = excluded.sequence",
            )
            .await?;
        Ok(Some(first..=head.0).filter(|it| !it.is_empty()))
    }
}

/// A copy can have an entry both as it was written, and as it was once put back.
fn drop_moved_before(left: &mut Vec<AuditEntry>, placed: &[AuditEntry]) {
    let text = |it: &AuditEntry| json!([it.time_ms, it.actor, it.action, it.detail]).to_string();
    let put_back = placed.iter().skip_while(|it| it.action != PUT_BACK);
    let put_back = HashSet::<_>::from_iter(put_back.map(text));
    left.retain(|it| !put_back.contains(&text(it)));
}
