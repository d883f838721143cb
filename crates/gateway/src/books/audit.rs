//! The audit log, which is a hash chain.
//!
//! Each entry's hash covers the entry and the hash before it, under a key from the seed. So whoever can write to the
//! database cannot change, insert or remove an entry unnoticed. A chain cannot show that its end has been cut off, so the
//! newest hash is also kept outside the database, in the *anchor* file. A gateway adds to the log only after it has followed
//! the chain from its anchor to the end. If it cannot, it first writes that into the log.

pub mod phrases;
pub mod search;
#[cfg(test)]
mod tests;

use std::sync::atomic::Ordering::Relaxed;

use serde_json::Value;

use super::Books;
use super::audit_chain::{Anchor, CUT_SHORT, GATEWAY, has, page_after, unchained};
use crate::error::{ErrorCode, Reply};
use crate::model::AuditCheck;

const MAX_PROBLEMS: usize = 1_000;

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
        let key = detail["idempotency_key"]
            .as_str()
            .filter(|_| detail.get("body").is_some());
        let entry = (
            unchained(actor, action, detail),
            key.map(|it| self.keys.id_of_key(it)),
        );
        self.audit_log.appends.ask(entry).await
    }

    /// A gateway must not start without it.
    pub fn check_audit_anchor(&self) -> std::io::Result<()> {
        match self.has_compliance() {
            true => self.audit_log.chain.open_anchor().map(drop),
            false => Ok(()),
        }
    }

    /// Reads the whole log.
    pub async fn check_audit(&self) -> Reply<AuditCheck> {
        self.needs_compliance()?;
        let anchor = self.audit_log.chain.anchor();
        let mut session = self.database.snapshot().await?;
        let (mut head, mut count, mut problems) = (Anchor::default(), 0, Vec::new());
        if let Err(error) = &anchor {
            problems.push(format!("The `audit_mark_file` cannot be read, so the log's end may have been cut off: {error}."));
        }
        if let Ok(Some(anchor)) = anchor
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
                } else if !self.audit_log.chain.is_true(&head.1, &entry) {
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
