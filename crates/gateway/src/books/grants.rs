//! Noticing an older `gateway.toml` beside books that have lost nothing.
//!
//! An edit makes something new, or takes something away. An older file brings back what was taken away. So the books
//! remember each *grant* that a file has had: a token, a partner, or the rules as a whole. One that returns raises an alarm.

use serde::Serialize;
use serde_json::{Value, json};

use super::{Books, alarms};
use crate::database::{Key, Result, Session};

const DIGEST: Key = Key {
    table: "grants",
    column: "digest",
};

#[derive(Serialize)]
struct GrantRow {
    digest: String,
    is_in_force: u8,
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
            let digest = |it| (self.keys).id("grant", part, json!(it).to_string().as_bytes());
            let digests = Vec::from_iter(grants.into_iter().flatten().map(digest));
            let is_withdrawn = "AND is_in_force = 0";
            let back: Vec<(String,)> = session
                .query_by("SELECT digest", DIGEST, digests.clone(), is_withdrawn)
                .await?;
            signs.extend((!back.is_empty()).then(|| {
                format!("A gateway started with {part} that an earlier gateway.toml had, and a later one had not. Check that its file is the newest.")
            }));
            rows.extend(digests.into_iter().map(|digest| GrantRow {
                digest,
                is_in_force: 1,
            }));
        }
        (session.execute("UPDATE grants SET is_in_force = 0", vec![])).await?;
        let renew = "ON CONFLICT (digest) DO UPDATE SET is_in_force = 1";
        session.upsert("grants", &rows, renew).await?;
        alarms::raise(session, signs).await
    }
}
