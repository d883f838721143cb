//! Appending to the audit log's hash chain, and the file that says how far it has come.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use serde_json::{Map, Value, json};
use trellis_ledger::Hash;

use super::spared::Spared;
use crate::clock::now_ms;
use crate::database::{Database, Key, Result, Session};
use crate::keys::Keys;
use crate::model::AuditEntry;

pub const ENTRIES_AT_ONCE: u64 = 2_000;
pub const GATEWAY: &str = "gateway";
pub const CUT_SHORT: &str = "found the log cut short";
pub const ENTRY: Key = Key {
    table: "audit",
    column: "sequence",
};
const REDACTION: &str = "redaction";

pub fn unchained(actor: &str, action: &str, detail: &Value) -> AuditEntry {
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
pub type Anchor = (u64, Hash);

/// What to do with new entries if the log lacks one that this gateway saw committed.
#[derive(PartialEq)]
pub enum IfCutShort {
    GiveBack,
    SaySo,
}

pub struct Chain {
    database: Database,
    keys: Arc<Keys>,
    anchor: PathBuf,
}

impl Chain {
    pub fn new(database: &Database, keys: &Arc<Keys>, anchor: PathBuf) -> Arc<Chain> {
        Arc::new(Chain {
            database: database.clone(),
            keys: keys.clone(),
            anchor,
        })
    }

    pub async fn append(
        &self,
        mut entries: Vec<AuditEntry>,
        if_cut_short: IfCutShort,
    ) -> Result<Option<Vec<AuditEntry>>> {
        let mut known = self.anchor().unwrap_or_default();
        // The spare copy also gets what twins have added, or what a crash kept from it, so that its chain has no gap.
        let mut spared = Vec::new();
        // The lock is given up after each page, since a gateway that was idle may have many to follow.
        let (mut session, mut head) = loop {
            let mut session = self.database.transaction().await?;
            let head = lock_end(&mut session).await?;
            let Some(anchor) = known.filter(|anchor| *anchor != head) else {
                break (session, head);
            };
            let page = page_after(&mut session, anchor.0).await?;
            known = self.follow(anchor, &page);
            spared.extend(
                page.into_iter()
                    .filter(|_| known.is_some())
                    .map(Spared::Audit),
            );
            if known.is_none() && if_cut_short == IfCutShort::GiveBack {
                return Ok(Some(entries));
            } else if known.is_none() {
                tracing::error!(entry = anchor.0, "the audit log has lost entries");
                let lost = json!({ "lost_entry": anchor.0 });
                entries.insert(0, unchained(GATEWAY, CUT_SHORT, &lost));
            }
            if known.is_none_or(|reached| reached == head) {
                break (session, head);
            }
            self.database
                .commit_with_spare(session, &std::mem::take(&mut spared))
                .await?;
        };
        for entry in &mut entries {
            self.link(&mut head, entry);
        }
        session.insert("audit", &entries).await?;
        spared.extend(entries.into_iter().map(Spared::Audit));
        self.database.commit_with_spare(session, &spared).await?;
        self.set_anchor(head);
        Ok(None)
    }

    pub fn link(&self, head: &mut Anchor, entry: &mut AuditEntry) {
        entry.sequence = head.0 + 1;
        entry.hash = self.hash(&head.1, entry);
        *head = (entry.sequence, entry.hash);
    }

    /// The last of `entries`, if there are any and they are an unbroken chain from `anchor`.
    pub fn follow(&self, anchor: Anchor, entries: &[AuditEntry]) -> Option<Anchor> {
        let link = |(_, before): Anchor, entry: &AuditEntry| {
            self.is_true(&before, entry)
                .then_some((entry.sequence, entry.hash))
        };
        let reached = entries.iter().try_fold(anchor, link);
        reached.filter(|_| !entries.is_empty())
    }

    /// Whether the entry follows `before`, and is as it was written or as an erasure left it.
    pub fn is_true(&self, before: &Hash, entry: &AuditEntry) -> bool {
        entry.hash == self.hash(before, entry) || {
            let mut vouched = entry.clone();
            self.vouch_for_redaction(before, &mut vouched);
            vouched.detail == entry.detail
        }
    }

    /// A redacted entry keeps its hash, on which the later ones rest. So its new text gets a tag of its own.
    pub fn vouch_for_redaction(&self, before: &Hash, entry: &mut AuditEntry) {
        let mut fields: Map<String, Value> =
            serde_json::from_str(&entry.detail).unwrap_or_default();
        fields.remove(REDACTION);
        entry.detail = json!(fields).to_string();
        let covered = [self.hash(before, entry).0, entry.hash.0].concat();
        let tag = self.keys.tag("audit redaction", &covered);
        fields.insert(REDACTION.into(), json!(tag));
        entry.detail = json!(fields).to_string();
    }

    pub fn hash(&self, before: &Hash, entry: &AuditEntry) -> Hash {
        let covered = (
            before,
            entry.sequence,
            entry.time_ms,
            &entry.actor,
            &entry.action,
            &entry.detail,
        );
        let covered = serde_json::to_vec(&covered).expect("it has no map");
        self.keys.tag("audit", &covered)
    }

    /// Other processes may use the same file.
    pub fn open_anchor(&self) -> io::Result<File> {
        if let Some(folder) = self.anchor.parent().filter(|it| !it.is_dir()) {
            std::fs::create_dir_all(folder)?;
        }
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(&self.anchor)?;
        file.lock().map(|()| file)
    }

    /// `None` before the first entry.
    pub fn anchor(&self) -> io::Result<Option<Anchor>> {
        // An auditor may be allowed only to read it.
        let file = self
            .open_anchor()
            .or_else(|error| File::open(&self.anchor).map_err(|_| error));
        match io::read_to_string(file?)?.as_str() {
            "" => Ok(None),
            text => Ok(serde_json::from_str(text)?),
        }
    }

    pub fn set_anchor(&self, (sequence, hash): Anchor) {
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

/// The last entry. No other transaction adds one until this one ends.
pub async fn lock_end(session: &mut Session) -> Result<Anchor> {
    let lock = session.either("SELECT 1 FROM pg_advisory_xact_lock(5526093)", "SELECT 1");
    session.execute(lock, vec![]).await?;
    let sql = "SELECT * FROM audit ORDER BY sequence DESC LIMIT 1";
    let last: Option<AuditEntry> = session.first(sql, vec![]).await?;
    Ok(last.map_or(Anchor::default(), |entry| (entry.sequence, entry.hash)))
}

pub async fn has(session: &mut Session, (sequence, hash): Anchor) -> Result<bool> {
    let sql = "SELECT 1 FROM audit WHERE sequence = $1 AND hash = $2";
    let found = session.first::<()>(sql, vec![sequence.into(), hash.to_string().as_str().into()]);
    Ok(found.await?.is_some())
}

pub async fn page_after(session: &mut Session, sequence: u64) -> Result<Vec<AuditEntry>> {
    let sql = "SELECT * FROM audit WHERE sequence > $1 ORDER BY sequence LIMIT $2";
    let params = vec![sequence.into(), ENTRIES_AT_ONCE.into()];
    session.query(sql, params).await
}
