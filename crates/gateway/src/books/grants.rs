//! Noticing an older `gateway.toml` beside books that have lost nothing.
//!
//! An edit makes something new, or takes something away. An older file brings back what was taken away. So the books
//! remember each *grant* that a file has had: a token, a partner, or the rules as a whole. One that returns raises an alarm,
//! and that file changes nothing of what is in force until an operator has cleared it.

use std::sync::atomic::Ordering;

use serde::Serialize;
use serde_json::Value;

use super::Books;
use super::rows::raise;
use crate::clock::{now_ms, timestamp};
use crate::database::{Key, Result, Session};

const DIGEST: Key = Key {
    table: "grants",
    column: "digest",
};

#[derive(Serialize)]
struct GrantRow {
    digest: String,
    is_in_force: u8,
    is_in_file: u8,
}

impl Books {
    /// Each field of `settings` is a list of grants, or one grant. The caller holds the lock for signing.
    pub(super) async fn note_grants(&self, session: &mut Session, settings: &Value) -> Result<()> {
        let mut rows = Vec::new();
        let mut signs = Vec::new();
        for (part, value) in settings.as_object().into_iter().flatten() {
            // Without rules no books open that have had some, and without partners nothing is granted.
            let one = Some(std::slice::from_ref(value)).filter(|_| !value.is_null());
            let grants = value.as_array().map(Vec::as_slice).or(one);
            let digest = |it| self.digest_grant(part, it);
            let digests = Vec::from_iter(grants.into_iter().flatten().map(digest));
            // With the time, so that `resume` accepts no start that the operator has not seen.
            signs.extend(any_is_withdrawn(session, digests.clone()).await?.then(|| {
                format!(
                    "At {}, a gateway started with {part} that an earlier gateway.toml had, and a later one had not. Check that its file is the newest.",
                    timestamp(now_ms())
                )
            }));
            rows.extend(digests.into_iter().map(|digest| GrantRow {
                digest,
                is_in_force: 1,
                is_in_file: 1,
            }));
        }
        (session.execute("UPDATE grants SET is_in_file = 0", vec![])).await?;
        let renew = "ON CONFLICT (digest) DO UPDATE SET is_in_file = 1";
        session.upsert("grants", &rows, renew).await?;
        (self.has_older_file).store(!signs.is_empty(), Ordering::Release);
        if signs.is_empty() {
            accept_last_file(session).await?;
        }
        raise(session, signs).await
    }

    /// Whether this gateway's file has brought back that grant, and no operator has accepted it.
    pub async fn withholds(&self, part: &str, grant: impl FnOnce() -> Value) -> Result<bool> {
        if !self.has_older_file.load(Ordering::Acquire) {
            return Ok(false);
        }
        let digests = vec![self.digest_grant(part, &grant())];
        any_is_withdrawn(&mut self.database.read().await?, digests).await
    }

    fn digest_grant(&self, part: &str, grant: &Value) -> String {
        self.keys.id("grant", part, grant.to_string().as_bytes())
    }
}

/// Puts in force what the file of the gateway that started last has, and nothing else.
pub(super) async fn accept_last_file(session: &mut Session) -> Result<()> {
    (session.execute("UPDATE grants SET is_in_force = is_in_file", vec![])).await
}

async fn any_is_withdrawn(session: &mut Session, digests: Vec<String>) -> Result<bool> {
    let found =
        session.query_by::<(String,)>("SELECT digest", DIGEST, digests, "AND is_in_force = 0");
    Ok(!found.await?.is_empty())
}
