//! A **checkpoint** is a file with the rows that posting reads, as one ledger left them. A rebuild can go back to it, and not to
//! the account's opening.
//!
//! It lacks what only grows, such as entries, and whatever else a save does, such as erasing details. So it serves only books that
//! are whole, and have saved its ledger themselves.

mod file;

use std::path::{Path, PathBuf};

use serde_json::value::RawValue;
use trellis_books::rows::{Head, Stage};
use trellis_books::{Table, Tables};

use self::file::{Part, Reader, Writer};
use super::checksum::{Checksum, Sum};
use super::tables::{Stored, on_each_table};
use super::{Books, read_head};
use crate::SetupError;
use crate::database::tallies::Tallied;
use crate::database::{DatabaseError, Session, WholeTable};

pub struct Checkpoint {
    path: PathBuf,
    pub head: Head,
}

/// What a long command is doing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Task {
    WritingRows,
    ProvingLedgers,
    LoadingRows,
    PostingLedgers,
}

/// It is told the task, how much of that is done, and how much there is in all.
pub type ShowProgress<'a> = &'a (dyn Fn(Task, u64, u64) + Sync);

fn tables() -> Vec<&'static str> {
    fn name<R: Stored>(_: &Table<R>) -> &'static str {
        R::TABLE
    }
    let mut names = vec!["posted_address_blocks", "posted_days"];
    on_each_table!(&Tables::default(), table => names.push(name(table)));
    names
}

fn unfit(why: &str) -> SetupError {
    SetupError::NoCheckpoint(why.into())
}

impl Books {
    /// From one snapshot, so payments go on. Returns the file's path.
    pub(crate) async fn write_checkpoint(
        &self,
        folder: &Path,
        show: ShowProgress<'_>,
    ) -> Result<PathBuf, SetupError> {
        let mut session = self.database.snapshot().await?;
        let head = read_head(&mut session).await?;
        if head.stage != Stage::Live {
            return Err(unfit("the books have not found their beginning yet"));
        }
        let checksum = self.true_checksum(&mut session, &head).await?;
        let checksum = checksum.ok_or_else(|| unfit("the balances do not match a checksum"))?;
        let rows = count_whole_tables(&mut session).await?;
        let path = folder.join(format!("checkpoint-{:012}", head.last.sequence));
        let blame = |error| SetupError::file(&path, error);
        let mut writer = Writer::create(folder, &self.keys, self.network).map_err(blame)?;
        let (head, mut written) = (head.into(), 0);
        (writer.write(&Part::Beginning {
            head,
            checksum,
            rows,
        }))
        .map_err(blame)?;
        for table in tables() {
            let mut whole = WholeTable::open(&mut session, table).await?;
            while let Some(json) = whole.next_page(&mut session).await? {
                written += split(&json)?.len() as u64;
                let table = table.into();
                writer.write(&Part::Rows { table, json }).map_err(blame)?;
                show(Task::WritingRows, written, rows);
            }
        }
        if written != rows {
            return Err(unfit("a table has changed under its snapshot"));
        }
        writer.finish(&path).map_err(blame)?;
        Ok(path)
    }

    /// It reads only the file's beginning.
    pub(crate) fn open_checkpoint(&self, path: &Path) -> Result<Checkpoint, SetupError> {
        let (head, ..) = self.begin_reading(path)?;
        let path = path.into();
        Ok(Checkpoint { path, head })
    }

    fn begin_reading(&self, path: &Path) -> Result<(Head, Sum, u64, Reader<'_>), SetupError> {
        let blame = |error| SetupError::file(path, error);
        let mut reader = Reader::open(path, &self.keys, self.network).map_err(blame)?;
        match reader.read().map_err(blame)? {
            Part::Beginning {
                head,
                checksum,
                rows,
            } if head.address == self.address => Ok((*head, checksum, rows, reader)),
            _ => Err(SetupError::file(path, "it is of another account")),
        }
    }

    /// For a transaction that has emptied those tables. It must not be committed if this fails.
    pub(super) async fn load_checkpoint(
        &self,
        session: &mut Session,
        Checkpoint { path, head }: &Checkpoint,
        show: ShowProgress<'_>,
    ) -> Result<(), SetupError> {
        let (found, checksum, all, mut reader) = self.begin_reading(path)?;
        if found != *head {
            return Err(SetupError::file(path, "it has been replaced"));
        }
        let (blame, mut loaded) = (|error| SetupError::file(path, error), 0);
        while let Part::Rows { table, json } = reader.read().map_err(blame)? {
            let table = tables().into_iter().find(|it| *it == table);
            let table = table.ok_or_else(|| SetupError::file(path, "it is of a later version"))?;
            let rows = split(&json)?;
            session.insert(table, &rows).await?;
            loaded += rows.len() as u64;
            show(Task::LoadingRows, loaded, all);
        }
        Ok(Checksum(&self.keys).write(session, head, checksum).await?)
    }
}

/// Fails unless each table has the rows that its tally says.
async fn count_whole_tables(session: &mut Session) -> Result<u64, SetupError> {
    let mut rows = 0;
    for table @ Tallied(name) in tables().into_iter().map(Tallied) {
        let found = table.count(session).await?;
        if table.noted(session).await? != Some(found) {
            return Err(unfit(&format!("the table {name} does not match its tally")));
        }
        rows += found.row_count.unsigned_abs();
    }
    Ok(rows)
}

fn split(json: &str) -> Result<Vec<&RawValue>, DatabaseError> {
    Ok(serde_json::from_str(json)?)
}
