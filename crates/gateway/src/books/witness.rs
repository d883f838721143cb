//! What a gateway has seen of the books, kept where no backup and no disk image has it.
//!
//! An image of a machine puts back `last_ledger_file` together with the books, and the two then agree. So a gateway also
//! keeps a *witness* in the machine's memory. It outlasts the process, and not the machine's next start. `crate::watch`
//! says what a gateway does without one.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use super::Books;
use super::coins::{CLEARED, STAGE};
use super::mark::{Mark, Witness, boot_id, this_boot};
use super::rows::{MOVED, OutputRow, cast_doubt, suspect_restore};
use crate::SetupError;
use crate::clock::{now_ms, timestamp};
use crate::database::{Cell, Result, Session};

/// The customer whose payments to itself mark the books' decisions on the ledger, if the firm has given it any money.
pub const BEACON: &str = "trellis.beacon";

/// The table `watch`, which says what each column is.
#[derive(Default, sqlx::FromRow)]
pub struct WatchRow {
    #[sqlx(try_from = "Cell")]
    pub decisions: u64,
    #[sqlx(try_from = "Cell")]
    unwitnessed: u64,
    #[sqlx(try_from = "Cell")]
    pub marked: u64,
    #[sqlx(try_from = "Cell")]
    pub asked: u64,
    #[sqlx(try_from = "Cell")]
    pub vouched: u64,
    #[sqlx(try_from = "Cell")]
    pub witnessed: u8,
    founded_in: Option<String>,
}

/// The counts of decisions that a gateway has seen the books at. Read them before the books.
#[derive(Clone, Copy)]
pub(super) struct Seen {
    by_witness: u64,
    by_file: u64,
}

impl Seen {
    /// The count that whole books have. An operator's command cannot tell whether it counts on restored books, so what it
    /// has added to them is `unwitnessed`, and makes up for nothing that a witness has seen.
    pub fn least_count(self, unwitnessed: u64) -> u64 {
        self.by_file.max(self.by_witness + unwitnessed)
    }
}

/// An output of the beacon, with the rules of its asset.
#[derive(sqlx::FromRow)]
struct BeaconsRow {
    #[sqlx(flatten)]
    output: OutputRow,
    #[sqlx(try_from = "Cell")]
    least_amount: u64,
    /// Whether those rules are newer than the last ledger that has been posted.
    is_ahead: bool,
    is_known_unfreezable: bool,
}

impl Books {
    /// Where the witness of the gateway with that `last_ledger_file` is. The name is new with each start of the machine, so
    /// a folder that is on a disk by mistake does no harm, and other users cannot guess it in advance.
    pub fn witness_path(&self, last_ledger_file: &Path) -> io::Result<PathBuf> {
        let shared = Some(PathBuf::from("/dev/shm")).filter(|folder| folder.is_dir());
        let given = std::env::var_os("RUNTIME_DIRECTORY").map(PathBuf::from);
        let folder = given.or(shared).unwrap_or_else(std::env::temp_dir);
        let boot = boot_id();
        let file = last_ledger_file.canonicalize()?;
        let subject = [&self.network.0, &*boot, file.as_os_str().as_encoded_bytes()].concat();
        Ok(folder.join(self.keys.id("trellis-witness", "witness", &subject)))
    }

    /// Opens or makes the witness at `path`, and raises an alarm if it has seen later books than these.
    pub async fn take_witness(&self, path: &Path) -> std::result::Result<(), SetupError> {
        let open = |path: &Path| Mark::open(path).map_err(|error| SetupError::file(path, error));
        let decisions = open(&path.with_added_extension("decisions"))?;
        let ledger = open(path)?;
        self.mark.advance(ledger.get());
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let name = self.keys.id("witness", "its name", name.as_bytes());
        let witness = self.witness.get_or_init(|| Witness {
            name,
            ledger,
            decisions,
        });
        self.bookmark().await?;
        self.report_witness(&witness.name, 0).await?;
        Ok(raise_to(&mut self.database.write().await?, "witnessed", 1).await?)
    }

    /// Whether no gateway can have run on these books: none has by their own account, and they were made since this
    /// machine started, so they are not from an image. Books of version 0.1.0 have no such account.
    pub async fn are_untouched(&self) -> Result<bool> {
        let row = self.watch_row().await?;
        Ok(row.witnessed == 0 && row.founded_in == Some(this_boot(&self.keys)))
    }

    pub fn is_unsure(&self) -> bool {
        self.is_unsure.load(Ordering::Acquire)
    }

    /// While it is unsure, a gateway decides nothing new.
    pub fn set_unsure(&self, is_unsure: bool, asks_the_beacon: bool) {
        self.asks_the_beacon
            .store(asks_the_beacon, Ordering::Release);
        self.is_unsure.store(is_unsure, Ordering::Release);
    }

    /// The books are about to post a change of the rules. A least amount may have kept the beacon from marking what lost
    /// books decided, even if it has been lowered again.
    pub(super) async fn doubt_the_beacon(&self, session: &mut Session) -> Result<()> {
        if !self.asks_the_beacon.load(Ordering::Acquire) {
            return Ok(());
        }
        let what = format!(
            "The network's rules changed while no gateway was sure of the books, so {BEACON} cannot show whether they were restored."
        );
        cast_doubt(session, vec![what]).await
    }

    /// For a gateway whose witness has been away, and whose twins stay away.
    pub async fn suspect_absence(&self) -> Result<()> {
        let what = format!(
            "At {}, a gateway had started while a twin stayed down, and could not tell whether the books have all that \
             this twin decided. To let it tell, give the customer {BEACON} more than the least amount of an asset.",
            timestamp(now_ms())
        );
        let mut session = self.database.transaction().await?;
        cast_doubt(&mut session, vec![what]).await?;
        session.commit().await
    }

    /// For a gateway that has no witness, and no other way to tell.
    pub async fn suspect_image(&self) -> Result<()> {
        let what = format!(
            "At {}, a gateway started for the first time since its machine did, or since version 0.1.0, and could not tell \
             whether that machine was restored from an image. To let it tell, give the customer {BEACON} more than the least amount of an asset.",
            timestamp(now_ms())
        );
        let mut session = self.database.transaction().await?;
        cast_doubt(&mut session, vec![what]).await?;
        session.commit().await
    }

    pub async fn watch_row(&self) -> Result<WatchRow> {
        read(&mut self.database.read().await?).await
    }

    /// Returns the number that `vouched` reaches once a twin has held the books to its own witness.
    pub async fn ask_for_a_witness(&self) -> Result<u64> {
        add_one(&mut self.database.write().await?, "asked").await
    }

    /// Keeps the witness up with a twin's decisions, and lends it to a twin that has asked.
    pub async fn tend_witness(&self) -> Result<()> {
        let Some(witness) = self.witness.get() else {
            return Ok(());
        };
        let (seen, mut row) = (self.decisions_seen(), self.watch_row().await?);
        if row.unwitnessed > 0 && !self.is_unsure() {
            // In a file that the books have left, this would put the witness ahead of their copy.
            let sql = "UPDATE watch SET unwitnessed = 0 WHERE decisions - unwitnessed >= $1
                AND NOT EXISTS (SELECT 1 FROM alarms WHERE what = $2)";
            let params = vec![seen.by_witness.into(), MOVED.into()];
            self.database.write().await?.execute(sql, params).await?;
            row = self.watch_row().await?;
        }
        if row.decisions < seen.least_count(row.unwitnessed) || row.vouched < row.asked {
            self.bookmark().await?;
            if !self.is_unsure.load(Ordering::Acquire) {
                raise_to(&mut self.database.write().await?, "vouched", row.asked).await?;
            }
        }
        (witness.decisions).advance(row.decisions.saturating_sub(row.unwitnessed));
        self.keep_fingerprint().await?;
        self.report_witness(&witness.name, row.asked).await
    }

    /// Counts the decisions that have been committed so far as one more, and returns its number.
    pub async fn count_decision(&self) -> Result<u64> {
        let (seen, witness) = (self.decisions_seen(), self.witness.get());
        let own = u64::from(witness.is_none());
        let sql = "INSERT INTO watch (id, decisions, unwitnessed) VALUES (1, 1, $1) ON CONFLICT (id) DO UPDATE
            SET decisions = watch.decisions + 1, unwitnessed = watch.unwitnessed + excluded.unwitnessed RETURNING *";
        let mut session = self.begin_change().await?;
        let row: WatchRow = session.one(sql, vec![own.into()]).await?;
        let (mut count, seen) = (row.decisions, seen.least_count(row.unwitnessed - own));
        if count <= seen {
            suspect_restore(&mut session, vec![went_back(seen)]).await?;
            count = seen + 1;
            raise_to(&mut session, "decisions", count).await?;
        }
        session.commit().await?;
        self.decisions_mark.advance(count);
        if let Some(witness) = witness {
            witness.decisions.advance(count - row.unwitnessed);
        }
        Ok(count)
    }

    /// Counts one within the caller's transaction, unless this gateway is unsure. Restored books would then catch up with
    /// the count that an absent twin's witness has. So that waits until the books have been spoken for.
    pub(super) async fn count_if_sure(&self, session: &mut Session) -> Result<()> {
        if !self.is_unsure() {
            add_one(session, "decisions").await?;
        }
        Ok(())
    }

    /// Books in doubt sign nothing, and the operator must still be able to set their blocks again.
    pub async fn needs_marks(&self) -> Result<bool> {
        let has_beacon = has_beacon(&mut self.database.read().await?).await?;
        Ok(has_beacon && !self.are_in_doubt().await?)
    }

    /// A payment of the beacon that was signed after that decision has been confirmed.
    pub async fn note_marked(&self, decision: u64) -> Result<()> {
        raise_to(&mut self.database.write().await?, "marked", decision).await
    }

    /// The outputs with which the beacon can mark now: its largest in each asset, since that asset may be frozen. It leaves
    /// out those that are being paid away, and those that are too small to be paid.
    pub async fn beacons_outputs(&self) -> Result<Vec<OutputRow>> {
        (self.beacons_outputs_in(&mut self.database.read().await?)).await
    }

    pub(super) async fn beacons_outputs_in(&self, session: &mut Session) -> Result<Vec<OutputRow>> {
        let stays = "(held_by IS NULL OR (SELECT kind FROM payments WHERE id = held_by) = 'sweep')";
        let mut rows = beacons_largest(session, stays).await?;
        rows.retain(|row| row.output.amount >= row.least_amount);
        // Any issuer can pay the beacon, and a mark that its freeze overtakes holds up all payments until it has expired.
        let is_unfreezable = |row: &BeaconsRow| {
            let first = self.genesis.assets.get(usize::from(row.output.asset));
            first.map_or(row.is_known_unfreezable, |asset| !asset.freezable)
        };
        if rows.iter().any(is_unfreezable) {
            rows.retain(is_unfreezable);
        }
        Ok(rows.into_iter().map(|row| row.output).collect())
    }

    pub(super) fn decisions_seen(&self) -> Seen {
        Seen {
            by_witness: (self.witness.get()).map_or(0, |witness| witness.decisions.get()),
            by_file: self.decisions_mark.get(),
        }
    }

    /// The sign of a restore, if the books lack decisions that the witness has seen. It is given only once.
    pub(super) async fn lost_decisions(&self, session: &mut Session) -> Result<Option<String>> {
        let (seen, row) = (self.decisions_seen(), read(session).await?);
        let seen = seen.least_count(row.unwitnessed);
        if row.decisions >= seen {
            return Ok(None);
        }
        raise_to(session, "decisions", seen).await?;
        Ok(Some(went_back(seen)))
    }
}

/// Whether the beacon has money as of the last ledger that has been posted. A payment that is pending does not take that
/// away, nor does a least amount that is yet to come, since the ledgers in between may have the marks of lost books.
pub(super) async fn has_beacon(session: &mut Session) -> Result<bool> {
    let counts = |row: &BeaconsRow| row.is_ahead || row.output.amount >= row.least_amount;
    Ok(beacons_largest(session, "true").await?.iter().any(counts))
}

/// In each asset, of those that meet `condition` and are under no review.
async fn beacons_largest(session: &mut Session, condition: &str) -> Result<Vec<BeaconsRow>> {
    let order = session.either("amount DESC", "length(amount) DESC, amount DESC");
    let sql = format!(
        "SELECT outputs.*, least_amount, COALESCE(freezable = 0, false) AS is_known_unfreezable,
         COALESCE(from_rulebook <> (SELECT rulebook FROM progress), false) AS is_ahead
         FROM outputs JOIN assets USING (asset) WHERE number IN (SELECT (SELECT number FROM outputs AS own
         WHERE customer = $1 AND own.asset = listed.asset AND {STAGE} = {CLEARED} AND {condition}
         ORDER BY {order} LIMIT 1) FROM assets AS listed)"
    );
    session.query(&sql, vec![BEACON.into()]).await
}

/// An operator has answered for the books, so neither absent twins nor earlier books have any more to say.
pub(super) async fn note_operators_word(session: &mut Session) -> Result<()> {
    session.execute("DELETE FROM witnesses", vec![]).await?;
    session
        .execute("UPDATE watch SET seem_first = 0", vec![])
        .await
}

fn went_back(seen: u64) -> String {
    format!("The books have lost refusals or changes that were answered, up to number {seen}.")
}

async fn read(session: &mut Session) -> Result<WatchRow> {
    let row = session.first("SELECT * FROM watch", vec![]).await?;
    Ok(row.unwrap_or_default())
}

async fn add_one(session: &mut Session, column: &'static str) -> Result<u64> {
    let sql = format!(
        "INSERT INTO watch (id, {column}) VALUES (1, 1)
         ON CONFLICT (id) DO UPDATE SET {column} = watch.{column} + 1 RETURNING {column}"
    );
    let (count,): (i64,) = session.one(&sql, vec![]).await?;
    Ok(count.unsigned_abs())
}

async fn raise_to(session: &mut Session, column: &'static str, least: u64) -> Result<()> {
    let sql = format!(
        "INSERT INTO watch (id, {column}) VALUES (1, $1)
         ON CONFLICT (id) DO UPDATE SET {column} = excluded.{column} WHERE watch.{column} < excluded.{column}"
    );
    session.execute(&sql, vec![least.into()]).await
}
