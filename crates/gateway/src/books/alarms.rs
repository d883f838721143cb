//! Whether the books can be trusted to pay.
//!
//! The books are the only record of idempotency keys. Books that have lost something, as a backup or a copy has, would
//! pay a forgotten key again. So each sign of that raises an *alarm*, and while there is one no gateway decides anything
//! new. It goes on following the ledger, so that the operator sees the whole difference before clearing the alarms.
//!
//! There are four signs: a customer's key signed a payment that the books do not know, the books are at an earlier ledger
//! or decision than a gateway has seen them at, they are not in the file or the tables that they were in, or they are new
//! although the gateway has had others. `crate::watch` sees to it that even an image of the whole machine leaves a sign.

use std::sync::atomic::Ordering;

use trellis_ledger::{Domain, Hash};

pub(super) use super::rows::MOVED;
pub use super::rows::raise;
use super::rows::{AlarmRow, Progress, WITHHELD, cast_doubt, suspect_restore};
use super::{Books, doubts, grants, lock_for_posting, withheld, witness};
use crate::clock::now_ms;
use crate::database::{Cell, DatabaseError, Result, Session};
use crate::error::{ApiError, ErrorCode};
use crate::model::Day;

/// Well above the few seconds for which a network with nothing to do closes no ledger.
const MAX_LAG_MS: u64 = 30_000;
const ALARMS: Domain = Domain::new("trellis/gateway-alarms");
const STANDING: &str = "SELECT progress.*, EXISTS (SELECT 1 FROM alarms) AS has_alarm,
    EXISTS (SELECT 1 FROM forgotten) AS has_forgotten,
    COALESCE((SELECT decisions FROM watch), 0) AS decisions,
    COALESCE((SELECT unwitnessed FROM watch), 0) AS unwitnessed FROM progress, owner";

#[derive(sqlx::FromRow)]
struct StandingRow {
    #[sqlx(flatten)]
    progress: Progress,
    #[sqlx(try_from = "Cell")]
    ledger_ms: Option<u64>,
    rules: Option<String>,
    key_prefix: Option<String>,
    has_alarm: bool,
    has_forgotten: bool,
    #[sqlx(try_from = "Cell")]
    knows_freezes: u8,
    #[sqlx(try_from = "Cell")]
    decisions: u64,
    #[sqlx(try_from = "Cell")]
    unwitnessed: u64,
}

#[derive(sqlx::FromRow)]
struct HomeRow {
    home: Option<String>,
    #[sqlx(try_from = "Cell")]
    ledger: u64,
}

/// How far the books have come, and whether anything new may be decided on them.
pub struct Standing {
    pub progress: Progress,
    /// Whether the books have met payments whose keys they may have forgotten.
    pub has_forgotten: bool,
    /// What a new idempotency key must begin with.
    pub key_prefix: Option<String>,
    pub readiness: std::result::Result<(), ApiError>,
}

/// What an operator has to see before the books pay again.
pub struct Alarms(pub Vec<String>);

impl Alarms {
    /// Stands for exactly these alarms, so that none is cleared unseen.
    pub fn code(&self) -> String {
        let hash: Hash = ALARMS.hash_of(&self.0);
        hex::encode(&hash.0[..8])
    }
}

impl Books {
    pub async fn standing(&self, now_ms: u64) -> Result<Standing> {
        let mut session = self.database.read().await?;
        self.read_standing(&mut session, STANDING, now_ms).await
    }

    /// Books that may be out of date may also have a phone number's former holder, or a former rate. So partners are
    /// told neither until this passes.
    pub async fn check_ready(&self, now_ms: u64) -> std::result::Result<(), ApiError> {
        self.standing(now_ms).await?.readiness
    }

    /// Excludes other transactions that sign, until this one ends. Ledgers may be posted meanwhile, so whatever it reads
    /// from now on is at least as new as the progress that it returns.
    pub(super) async fn lock_for_signing(
        &self,
        session: &mut Session,
        now_ms: u64,
    ) -> Result<Standing> {
        let sql = format!("{STANDING} {}", session.either("FOR UPDATE OF owner", ""));
        self.read_standing(session, &sql, now_ms).await
    }

    async fn read_standing(
        &self,
        session: &mut Session,
        sql: &str,
        now_ms: u64,
    ) -> Result<Standing> {
        let seen = self.mark.get();
        let decisions_seen = self.decisions_seen();
        let is_unsure = self.is_unsure.load(Ordering::Acquire);
        let StandingRow {
            progress,
            ledger_ms,
            rules,
            key_prefix,
            has_alarm,
            has_forgotten,
            knows_freezes,
            decisions,
            unwitnessed,
        } = session.one(sql, vec![]).await?;
        self.note_progress(&progress);
        // Books that are far behind may lack deposits, and payments signed then could expire unseen. And if they were
        // restored while this gateway was down or stood still, only the ledgers up to its start can show it.
        let started_ms = self.started.ms().max(self.pulse.woke_ms());
        let needed_ms = self.lately_ms(ledger_ms, now_ms).max(started_ms);
        let readiness = if has_alarm {
            Err(ErrorCode::Paused.because(
                "the books may be out of date, so nothing is paid until an operator has run `trellis gateway resume`",
            ))
        } else if self.has_other_rules(rules.as_ref()) {
            Err(DatabaseError::OtherRules.into())
        } else if is_unsure || decisions < decisions_seen.least_count(unwitnessed) {
            Err(ErrorCode::TryLater.because(
                "the gateway is making sure that its books were not restored; send the same request again",
            ))
        } else if progress.close_time_ms < needed_ms || progress.ledger < seen {
            Err(ErrorCode::TryLater.because(
                "the gateway has seen no sealed ledger lately; send the same request again",
            ))
        } else if knows_freezes == 0 && progress.ledger > 0 {
            Err(ErrorCode::TryLater.because(
                "no node has proved yet who was frozen before the books began; send the same request again",
            ))
        } else {
            let policy = self.policy.as_ref();
            policy.map_or(Ok(()), |policy| policy.check(&self.assets))
        };
        Ok(Standing {
            progress,
            has_forgotten,
            key_prefix,
            readiness,
        })
    }

    /// Books whose last ledger closed before this are far behind. `ledger_ms` is the charter's, if it may have been amended.
    fn lately_ms(&self, ledger_ms: Option<u64>, now_ms: u64) -> u64 {
        let ledger_ms = ledger_ms.unwrap_or(self.genesis.charter.ledger_ms);
        now_ms.saturating_sub(ledger_ms.saturating_add(MAX_LAG_MS))
    }

    /// `progress` must have been committed.
    pub(super) fn note_progress(&self, progress: &Progress) {
        self.mark.advance(progress.ledger);
        if let Some(witness) = self.witness.get() {
            witness.ledger.advance(progress.ledger);
        }
    }

    /// Raises an alarm if these are not the books that were here before. The caller holds the lock for posting, and commits.
    pub(super) async fn check_for_restore(&self, session: &mut Session) -> Result<()> {
        let seen = self.mark.get();
        let HomeRow { home, ledger } = session
            .one("SELECT home, ledger FROM progress", vec![])
            .await?;
        let here = self.database.identity(session, "progress").await?;
        let mut signs = Vec::new();
        if ledger < seen {
            // Books that are catching up come here again, from later ledgers.
            let went_back = format!("The books went back from ledger {seen} or later");
            let Alarms(raised) = read(session).await?;
            if !raised.iter().any(|what| what.starts_with(&went_back)) {
                signs.push(format!("{went_back} to ledger {ledger}."));
            }
        }
        if home.as_ref().is_some_and(|home| *home != here) {
            let what = format!(
                "The books are a copy, or a restored backup, as of ledger {ledger}. Only one copy may ever be in use."
            );
            cast_doubt(session, vec![what]).await?;
        }
        if home.as_ref() != Some(&here) {
            session
                .execute("UPDATE progress SET home = $1", vec![here.as_str().into()])
                .await?;
        }
        signs.extend(self.lost_decisions(session).await?);
        signs.extend(self.lost_changes(session).await?);
        suspect_restore(session, signs).await
    }

    pub async fn declare_restore(&self) -> Result<()> {
        let what = "An operator has said that the books were restored.";
        let mut session = self.database.transaction().await?;
        suspect_restore(&mut session, vec![what.into()]).await?;
        session.commit().await
    }

    pub async fn has_alarm(&self) -> Result<bool> {
        let (mut session, sql) = (self.database.read().await?, "SELECT 1 FROM alarms LIMIT 1");
        Ok(session.first::<()>(sql, vec![]).await?.is_some())
    }

    pub async fn alarms(&self) -> Result<Alarms> {
        read(&mut self.database.read().await?).await
    }

    /// Whether the books have come as far as this gateway has ever seen them, and to a recent ledger. The mark alone says
    /// nothing on a new machine. A file that the books were to leave takes no ledger, so it need not have a recent one,
    /// unless it has another alarm too.
    pub async fn have_caught_up(&self) -> Result<bool> {
        let seen = self.mark.get();
        let mut session = self.database.read().await?;
        let row: StandingRow = session.one(STANDING, vec![]).await?;
        let Alarms(raised) = read(&mut session).await?;
        let is_recent = row.progress.close_time_ms >= self.lately_ms(row.ledger_ms, now_ms());
        Ok(row.progress.ledger >= seen && (is_recent || raised == [MOVED]))
    }

    /// Clears only the alarm about a move, if `code` stands for all that there are. The books can then catch up under the others.
    pub async fn take_back_move(&self, code: &str) -> Result<()> {
        let mut session = self.database.transaction().await?;
        if read(&mut session).await?.code() == code {
            let sql = "DELETE FROM alarms WHERE what = $1 AND EXISTS (SELECT 1 FROM alarms WHERE what <> $1)";
            session.execute(sql, vec![MOVED.into()]).await?;
        }
        session.commit().await
    }

    #[cfg(test)]
    pub async fn clear_alarms(&self, code: &str) -> Result<bool> {
        self.clear_alarms_on(code, false).await
    }

    /// Clears the alarms if `code` stands for them. Otherwise there are others by now, and it returns false. Books that
    /// were in doubt draw a new key prefix, unless the operator says that they have lost nothing and no alarm shows otherwise.
    pub async fn clear_alarms_on(&self, code: &str, nothing_lost: bool) -> Result<bool> {
        let mut session = self.database.transaction().await?;
        let progress = lock_for_posting(&mut session).await?;
        self.lock_for_signing(&mut session, now_ms()).await?;
        let is_seen = read(&mut session).await?.code() == code;
        if is_seen {
            session.execute("DELETE FROM alarms", vec![]).await?;
            let release = "UPDATE events SET due_ms = 0 WHERE due_ms = $1";
            session.execute(release, vec![WITHHELD.into()]).await?;
            self.distrust_open_reviews(&mut session).await?;
            grants::accept_last_file(&mut session).await?;
            let doubts = doubts::read(&mut session).await?;
            // An operator who has only seen an older `gateway.toml` has said nothing of a restore.
            if doubts.are_any() {
                witness::note_operators_word(&mut session).await?;
            }
            if doubts.has_lost != 0 || (doubts.doubted_ms.is_some() && !nothing_lost) {
                self.draw_key_prefix(&mut session).await?;
                self.take_back_verdicts(&mut session).await?;
                withheld::make_void(&mut session).await?;
            }
            if let Some(ledger) = doubts.doubted_ledger {
                let today = Day::of(progress.close_time_ms);
                self.count_unknown_spends(&mut session, ledger, today)
                    .await?;
            }
            doubts::clear(&mut session).await?;
            self.supersede_lost_changes(&mut session).await?;
        }
        session.commit().await?;
        Ok(is_seen)
    }
}

async fn read(session: &mut Session) -> Result<Alarms> {
    let rows: Vec<AlarmRow> = session
        .query("SELECT * FROM alarms ORDER BY what", vec![])
        .await?;
    Ok(Alarms(rows.into_iter().map(|row| row.what).collect()))
}
