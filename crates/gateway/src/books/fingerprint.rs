//! Whether restored books have their newest blocks, limits and settings again.
//!
//! A *fingerprint* stands for all of those in 24 bytes, and is kept in two places that no backup of the books has: a file
//! beside `last_ledger_file` at every gateway, and the beacon's payments. Books that meet a newer one than their own note it
//! as *lost*, and do not resume until theirs is the same.

use serde::Serialize;
use serde_json::json;
use trellis_ledger::{Hash, PaymentBuilder, PaymentView, encode};

use super::Books;
pub(super) use super::fingerprint_file::Fingerprint;
use crate::clock::now_ms;
use crate::database::{Result, Session};

const OWN: &str = "own";
const LOST: &str = "lost";
/// Of the digest of withheld decisions, in a payment of the beacon.
const DIGEST_BYTES: usize = 24;

/// What the books have otherwise than the lost ones had.
#[derive(Default)]
pub struct Unrestored {
    pub controls: bool,
    pub settings: bool,
}

impl Books {
    /// `settings` are the parts of `gateway.toml` that say who may do what.
    pub async fn note_settings(&self, settings: &serde_json::Value) -> Result<()> {
        let mut session = self.database.transaction().await?;
        self.lock_for_signing(&mut session, now_ms()).await?;
        self.note_grants(&mut session, settings).await?;
        let settings = self.digest(settings);
        let own = self.own_fingerprint(&mut session).await?;
        if own.settings != settings {
            (self.save_change(&mut session, Fingerprint { settings, ..own })).await?;
            // So that the beacon carries it.
            self.count_if_sure(&mut session).await?;
        }
        session.commit().await?;
        self.keep_fingerprint().await
    }

    /// Call it before the customer's row changes, under the lock for signing.
    pub(super) async fn note_controls(
        &self,
        session: &mut Session,
        new: &(String, i64, String),
    ) -> Result<()> {
        let mut own = self.own_fingerprint(session).await?;
        let sql = "SELECT customer, blocked, daily_limits FROM controls WHERE customer = $1";
        let old = session.first(sql, vec![new.0.as_str().into()]).await?;
        own.controls ^= self.digest_controls(old.iter().chain([new]));
        self.save_change(session, own).await
    }

    /// Brings the file up to the books, or raises an alarm if it is ahead of them.
    pub async fn keep_fingerprint(&self) -> Result<()> {
        let kept = self.fingerprint_file.get();
        let (own, lost) = read(&mut self.database.read().await?).await?;
        if is_ahead(kept, own, lost) {
            self.bookmark().await?;
        } else if let (Some(own), None) = (own, lost) {
            // Until the books have resumed, the file is what a second restore would go by.
            self.fingerprint_file.advance(own);
        }
        Ok(())
    }

    /// The sign of a restore, if the file is ahead of the books. It is given only once.
    pub(super) async fn lost_changes(&self, session: &mut Session) -> Result<Option<String>> {
        let kept = self.fingerprint_file.get();
        let (own, lost) = read(session).await?;
        if !is_ahead(kept, own, lost) {
            return Ok(None);
        }
        save(session, LOST, kept).await?;
        let what = "The books have lost changes of blocks, of limits or of gateway.toml.";
        Ok(Some(what.into()))
    }

    pub async fn unrestored(&self) -> Result<Unrestored> {
        let (own, lost) = read(&mut self.database.read().await?).await?;
        let own = own.unwrap_or_default();
        let compare = |lost: Fingerprint| Unrestored {
            controls: lost.controls != own.controls,
            settings: lost.settings != own.settings,
        };
        Ok(lost.map(compare).unwrap_or_default())
    }

    /// The books resume, so what they have is now newer than anything that was lost.
    pub(super) async fn supersede_lost_changes(&self, session: &mut Session) -> Result<()> {
        let lost = read(session).await?.1.unwrap_or_default();
        let own = self.own_fingerprint(session).await?;
        let version = own.version.max(lost.version);
        (self.save_change(session, Fingerprint { version, ..own })).await?;
        let sql = "DELETE FROM fingerprints WHERE whose = $1";
        session.execute(sql, vec![LOST.into()]).await
    }

    /// Under an alarm, or while the gateway is unsure, the version does not follow the clock. The books would then seem newer
    /// than a twin's file that they have yet to meet.
    async fn save_change(&self, session: &mut Session, own: Fingerprint) -> Result<()> {
        let sql = "SELECT 1 FROM alarms LIMIT 1";
        let may_be_old = self.is_unsure() || session.first::<()>(sql, vec![]).await?.is_some();
        let version = (own.version + 1).max(if may_be_old { 0 } else { now_ms() });
        save(session, OWN, Fingerprint { version, ..own }).await
    }

    /// Books of an earlier version have none recorded.
    pub(super) async fn own_fingerprint(&self, session: &mut Session) -> Result<Fingerprint> {
        if let (Some(own), _) = read(session).await? {
            return Ok(own);
        }
        let sql = "SELECT customer, blocked, daily_limits FROM controls";
        let rows = session.query(sql, vec![]).await?;
        Ok(Fingerprint {
            controls: self.digest_controls(rows.iter()),
            ..Fingerprint::default()
        })
    }

    /// The reference for a payment of the beacon. It is encrypted, or anyone could see when the firm blocks somebody.
    /// The digest follows under a tag, or anyone could see that nothing was withheld.
    pub(super) fn beacons_reference(
        &self,
        (own, digest): (Fingerprint, Hash),
        draft: &PaymentBuilder,
    ) -> Vec<u8> {
        let padded = self.padded(&encode(&(own, 0_u64)), &draft.inputs, draft.expiry_ms);
        let tag = self.keys.tag("withheld", &encode(&(digest, &padded)));
        [&padded[..], &tag.0[..DIGEST_BYTES]].concat()
    }

    /// What a payment of the beacon says that its books had.
    pub(super) fn fingerprint_in(&self, payment: PaymentView) -> Option<Fingerprint> {
        let inputs = Vec::from_iter(payment.inputs());
        let plain = self.padded(payment.reference(), &inputs, payment.expiry_ms());
        let (found, zeros): (Fingerprint, u64) = borsh::from_slice(&plain).ok()?;
        let fits = i64::try_from(found.version | found.controls | found.settings).is_ok();
        (zeros == 0 && fits).then_some(found)
    }

    /// The same for any payment. The pad is from the first seed and fits only the mark's own inputs, so this knows a mark
    /// under any seed, and no stranger can copy one.
    pub(super) fn fingerprint_if_mark(&self, payment: PaymentView) -> Option<Fingerprint> {
        let fits = payment.reference().len() == size_of::<Hash>() + DIGEST_BYTES;
        fits.then(|| self.fingerprint_in(payment)).flatten()
    }

    fn padded(&self, bytes: &[u8], inputs: &[u64], expiry_ms: u64) -> Vec<u8> {
        let pad = self.keys.tag("beacon", &encode(&(inputs, expiry_ms))).0;
        (bytes.iter().zip(pad).map(|(byte, pad)| byte ^ pad)).collect()
    }

    fn digest_controls<'a>(&self, rows: impl Iterator<Item = &'a (String, i64, String)>) -> u64 {
        let set = rows.filter(|(_, blocked, limits)| *blocked != 0 || limits != "{}");
        set.fold(0, |all, row| all ^ self.digest(&json!(row)))
    }

    /// It has 63 bits, to fit the databases' integers.
    fn digest(&self, subject: &serde_json::Value) -> u64 {
        let tag = self.keys.tag("fingerprint", subject.to_string().as_bytes());
        u64::from_le_bytes(tag.0.as_chunks().0[0]) >> 1
    }
}

/// `found` is from a payment of the beacon that the books did not make.
pub(super) async fn note_lost(session: &mut Session, found: Fingerprint) -> Result<()> {
    let is_news = match read(session).await? {
        (_, Some(lost)) => found.version > lost.version,
        (Some(own), None) => (found.controls, found.settings) != (own.controls, own.settings),
        (None, None) => true,
    };
    if is_news {
        save(session, LOST, found).await?;
    }
    Ok(())
}

fn is_ahead(kept: Fingerprint, own: Option<Fingerprint>, lost: Option<Fingerprint>) -> bool {
    let known = own.into_iter().chain(lost).map(|it| it.version).max();
    kept.version > known.unwrap_or(0)
}

#[derive(Serialize, sqlx::FromRow)]
struct Row {
    whose: String,
    #[serde(flatten)]
    #[sqlx(flatten)]
    fingerprint: Fingerprint,
}

/// The books' own, and the lost one.
async fn read(session: &mut Session) -> Result<(Option<Fingerprint>, Option<Fingerprint>)> {
    let rows: Vec<Row> = session.query("SELECT * FROM fingerprints", vec![]).await?;
    let find = |whose| rows.iter().find(|row| row.whose == whose);
    Ok([OWN, LOST]
        .map(|whose| find(whose).map(|row| row.fingerprint))
        .into())
}

async fn save(session: &mut Session, whose: &str, fingerprint: Fingerprint) -> Result<()> {
    let (whose, replace) = (
        whose.into(),
        "ON CONFLICT (whose) DO UPDATE SET version = excluded.version, controls = excluded.controls, settings = excluded.settings",
    );
    let rows = [Row { whose, fingerprint }];
    session.upsert("fingerprints", &rows, replace).await
}
