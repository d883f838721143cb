//! Telling a new idempotency key from one that restored books have forgotten.
//!
//! Nothing in the books can do that, since both are simply absent. So the key must show it. When books resume after a
//! restore they draw a *key prefix*, and from then on decide an unknown key only if it begins with that. No lost books can
//! have answered such a key, because nobody could have written it while they ran.
//!
//! A prefix is `after-`, the time at which it was drawn, some random digits, a tag, and a full stop. The tag keeps a back
//! end's own keys, and another firm's prefixes, from passing for one.

use super::Books;
use super::rows::suspect_restore;
use crate::clock::now_ms;
use crate::database::{Result, Session};
use crate::error::{ApiError, ErrorCode};

const HEAD: &str = "after-";
const TIME_DIGITS: usize = 11;

impl Books {
    pub async fn key_prefix(&self) -> Result<Option<String>> {
        read(&mut self.database.read().await?).await
    }

    /// Whether an unknown `key` was made for books with the prefix `own`, and so is really new.
    pub(super) fn check_new_key(
        &self,
        key: &str,
        own: Option<&str>,
    ) -> std::result::Result<(), ApiError> {
        if self.prefix_of(key) == own {
            return Ok(());
        }
        let advice = own.map(|own| format!("; new keys must begin with {own}"));
        Err(ErrorCode::StaleKey.because(format!(
            "the books were restored, and cannot tell what became of that idempotency key; it pays nothing now, but may \
             have paid before{}",
            advice.unwrap_or_default()
        )))
    }

    /// Raises an alarm if `key` has a prefix that is newer than the books' own. Only later books can have drawn it.
    pub async fn doubt_by_key(&self, key: &str) -> Result<()> {
        let Some(found) = self.prefix_of(key) else {
            return Ok(());
        };
        if Some(found) <= self.key_prefix().await?.as_deref() {
            return Ok(());
        }
        let what = format!(
            "The back end has the key prefix {found}, which later books than these gave out."
        );
        let mut session = self.database.transaction().await?;
        suspect_restore(&mut session, vec![what]).await?;
        session.commit().await
    }

    /// The caller holds the locks for posting and for signing. Prefixes sort by their age, even if the clock was set back.
    pub(super) async fn draw_key_prefix(&self, session: &mut Session) -> Result<()> {
        let earlier = read(session).await?.unwrap_or_default();
        let digits = earlier.get(HEAD.len()..HEAD.len() + TIME_DIGITS);
        let earlier_ms = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok());
        let time_ms = now_ms().max(earlier_ms.unwrap_or(0) + 1);
        let body = format!("{time_ms:0TIME_DIGITS$x}{:08x}", rand::random::<u32>());
        let params = vec![self.tagged(&body).as_str().into()];
        (session.execute("UPDATE progress SET key_prefix = $1", params)).await
    }

    fn prefix_of<'a>(&self, key: &'a str) -> Option<&'a str> {
        let prefix = self.tagged(key.strip_prefix(HEAD)?.get(..TIME_DIGITS + 8)?);
        key.get(..prefix.len()).filter(|start| *start == prefix)
    }

    fn tagged(&self, body: &str) -> String {
        let tag = self.keys.tag("key prefix", body.as_bytes());
        format!("{HEAD}{body}{}.", hex::encode(&tag.0[..4]))
    }
}

async fn read(session: &mut Session) -> Result<Option<String>> {
    let sql = "SELECT key_prefix FROM progress";
    let (prefix,) = session.one(sql, vec![]).await?;
    Ok(prefix)
}
