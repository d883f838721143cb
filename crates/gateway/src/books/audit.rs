//! The audit log, which is a hash chain.
//!
//! Each entry's hash covers the entry and the hash before it, under a key from the seed. So whoever can write to the
//! database cannot change, insert or remove an entry unnoticed. A chain cannot show that its end has been cut off, so the
//! newest hash is also kept outside the database, in the *anchor* file. A gateway adds to the log only after it has followed
//! the chain from its anchor to the end. If it cannot, it first writes that into the log.

#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use serde_json::{Value, json};
use trellis_ledger::Hash;

use super::Books;
use super::batcher::Batcher;
use super::paging::bad_cursor;
use crate::clock::now_ms;
use crate::database::{Database, Result, Session};
use crate::error::{ErrorCode, Reply};
use crate::keys::Keys;
use crate::model::{AuditCheck, AuditEntry, AuditPage};

const GATEWAY: &str = "gateway";
const CUT_SHORT: &str = "found the log cut short";
const ENTRIES_AT_ONCE: u64 = 2_000;
const MAX_PROBLEMS: usize = 1_000;

fn unchained(actor: &str, action: &str, detail: &Value) -> AuditEntry {
    AuditEntry {
        sequence: 0,
        time_ms: now_ms(),
        actor: actor.into(),
        action: action.into(),
        detail: detail.to_string(),
        hash: Hash::default(),
    }
}

/// An entry that has been committed, by its sequence number and hash.
type Anchor = (u64, Hash);

pub struct AuditLog {
    is_kept: AtomicBool,
    chain: Arc<Chain>,
    appends: Batcher<AuditEntry, ()>,
}

struct Chain {
    database: Database,
    keys: Arc<Keys>,
    anchor: PathBuf,
}

impl AuditLog {
    pub fn new(database: &Database, keys: &Arc<Keys>, anchor: PathBuf, is_kept: bool) -> AuditLog {
        let chain = Arc::new(Chain {
            database: database.clone(),
            keys: keys.clone(),
            anchor,
        });
        let append = async |chain: Arc<Chain>, entries: Vec<AuditEntry>| {
            let replies = vec![(); entries.len()];
            chain.append(entries).await.map(|()| replies)
        };
        AuditLog {
            is_kept: is_kept.into(),
            chain: chain.clone(),
            appends: Batcher::new(move |entries| append(chain.clone(), entries)),
        }
    }
}

impl Chain {
    async fn append(&self, mut entries: Vec<AuditEntry>) -> Result<()> {
        let mut known = self.anchor();
        // The lock is given up after each page, since a gateway that was idle may have many to follow.
        let (mut session, mut head) = loop {
            let mut session = self.database.transaction().await?;
            let lock = session.either("SELECT 1 FROM pg_advisory_xact_lock(5526093)", "SELECT 1");
            session.execute(lock, vec![]).await?;
            let sql = "SELECT * FROM audit ORDER BY sequence DESC LIMIT 1";
            let last: Option<AuditEntry> = session.first(sql, vec![]).await?;
            let head = last.map_or(Anchor::default(), |entry| (entry.sequence, entry.hash));
            let Some(anchor) = known.filter(|anchor| *anchor != head) else {
                break (session, head);
            };
            known = self.follow(anchor, &page_after(&mut session, anchor.0).await?);
            if known.is_none() {
                tracing::error!(entry = anchor.0, "the audit log has lost entries");
                let lost = json!({ "lost_entry": anchor.0 });
                entries.insert(0, unchained(GATEWAY, CUT_SHORT, &lost));
            }
            if known.is_none_or(|reached| reached == head) {
                break (session, head);
            }
            session.commit().await?;
        };
        for entry in &mut entries {
            entry.sequence = head.0 + 1;
            entry.hash = self.hash(&head.1, entry);
            head = (entry.sequence, entry.hash);
        }
        session.insert("audit", &entries).await?;
        session.commit().await?;
        self.set_anchor(head);
        Ok(())
    }

    /// The last of `entries`, if there are any and they are an unbroken chain from `anchor`.
    fn follow(&self, anchor: Anchor, entries: &[AuditEntry]) -> Option<Anchor> {
        let link = |(_, before): Anchor, entry: &AuditEntry| {
            (entry.hash == self.hash(&before, entry)).then_some((entry.sequence, entry.hash))
        };
        let reached = entries.iter().try_fold(anchor, link);
        reached.filter(|_| !entries.is_empty())
    }

    fn hash(&self, before: &Hash, entry: &AuditEntry) -> Hash {
        let covered = json!([
            before,
            entry.sequence,
            entry.time_ms,
            entry.actor,
            entry.action,
            entry.detail
        ]);
        self.keys.tag("audit", covered.to_string().as_bytes())
    }

    /// Other processes may use the same file.
    fn open_anchor(&self) -> io::Result<File> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(&self.anchor)?;
        file.lock().map(|()| file)
    }

    fn anchor(&self) -> Option<Anchor> {
        let mut text = String::new();
        self.open_anchor().ok()?.read_to_string(&mut text).ok()?;
        serde_json::from_str(&text).ok()
    }

    fn set_anchor(&self, (sequence, hash): Anchor) {
        // The width is fixed, so that one write replaces all of it.
        let text = format!("[{sequence:20}, \"{hash}\"]\n");
        if let Err(error) = self
            .open_anchor()
            .and_then(|mut file| file.write_all(text.as_bytes()))
        {
            tracing::warn!(%error, "cannot write the audit log's anchor, so a loss of its end may go unnoticed");
        }
    }
}

impl Books {
    pub fn has_compliance(&self) -> bool {
        self.audit_log.is_kept.load(Relaxed)
    }

    /// The rules in force have a `[compliance]` section, though this gateway's file may not.
    pub fn note_compliance(&self) {
        self.audit_log.is_kept.store(true, Relaxed);
    }

    pub fn needs_compliance(&self) -> Reply<()> {
        let lacking = || {
            ErrorCode::NotFound.because("this gateway's configuration has no [compliance] section")
        };
        self.has_compliance().then_some(()).ok_or_else(lacking)
    }

    /// Returns once the entry is committed. Call it before doing what it tells of, so that nothing is done unrecorded.
    pub async fn audit(&self, actor: &str, action: &str, detail: &Value) -> Reply<()> {
        if !self.has_compliance() {
            return Ok(());
        }
        self.audit_log
            .appends
            .ask(unchained(actor, action, detail))
            .await
    }

    /// Newest first, from the entry before `cursor`.
    pub async fn audit_page(&self, cursor: Option<&str>, limit: usize) -> Reply<AuditPage> {
        self.needs_compliance()?;
        let before = cursor
            .map_or(Some(i64::MAX), |text| text.parse().ok())
            .and_then(|number| u64::try_from(number).ok());
        let before = before.ok_or_else(bad_cursor)?;
        let sql = "SELECT * FROM audit WHERE sequence < $1 ORDER BY sequence DESC LIMIT $2";
        let mut session = self.database.read().await?;
        let mut entries: Vec<AuditEntry> = session
            .query(sql, vec![before.into(), (limit as u64 + 1).into()])
            .await?;
        let next = (entries.len() > limit).then(|| entries[limit - 1].sequence.to_string());
        entries.truncate(limit);
        Ok(AuditPage { entries, next })
    }

    /// Reads the whole log.
    pub async fn check_audit(&self) -> Reply<AuditCheck> {
        self.needs_compliance()?;
        let anchor = self.audit_log.chain.anchor();
        let mut session = self.database.snapshot().await?;
        let (mut head, mut count, mut problems) = (Anchor::default(), 0, Vec::new());
        if let Some(anchor) = anchor
            && !has(&mut session, anchor).await?
        {
            problems.push(format!(
                "Entry {}, which this gateway saw committed, is gone.",
                anchor.0
            ));
        }
        let (rows,): (i64,) = session.one("SELECT COUNT(*) FROM audit", vec![]).await?;
        loop {
            let entries = page_after(&mut session, head.0).await?;
            if entries.is_empty() {
                if rows.unsigned_abs() != count {
                    problems.insert(0, "Entries have been added outside the chain.".into());
                    problems.truncate(MAX_PROBLEMS);
                }
                return Ok(AuditCheck {
                    intact: problems.is_empty(),
                    entries: count,
                    problems,
                });
            }
            for entry in entries {
                let sequence = entry.sequence;
                if sequence != head.0 + 1 {
                    problems.push(format!(
                        "Entries {} to {} are missing.",
                        head.0 + 1,
                        sequence - 1
                    ));
                } else if entry.hash != self.audit_log.chain.hash(&head.1, &entry) {
                    problems.push(format!("Entry {sequence} has been altered."));
                } else if (&*entry.actor, &*entry.action) == (GATEWAY, CUT_SHORT) {
                    problems.push(format!(
                        "The log was cut short before entry {sequence}, as by a restore."
                    ));
                }
                (head, count) = ((sequence, entry.hash), count + 1);
            }
            problems.truncate(MAX_PROBLEMS);
        }
    }
}

async fn page_after(session: &mut Session, sequence: u64) -> Result<Vec<AuditEntry>> {
    let sql = "SELECT * FROM audit WHERE sequence > $1 ORDER BY sequence LIMIT $2";
    let params = vec![sequence.into(), ENTRIES_AT_ONCE.into()];
    session.query(sql, params).await
}

async fn has(session: &mut Session, (sequence, hash): Anchor) -> Result<bool> {
    let sql = "SELECT 1 FROM audit WHERE sequence = $1 AND hash = $2";
    let found = session.first::<()>(sql, vec![sequence.into(), hash.to_string().as_str().into()]);
    Ok(found.await?.is_some())
}
