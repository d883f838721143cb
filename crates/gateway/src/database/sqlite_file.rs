//! The mark by which an SQLite file is known to be the one that was found whole.
//!
//! A file that is copied or moved into place has another inode. But a backup can also be copied over the file, and SQLite
//! then lays the newer pages of its write-ahead log over the backup's. So each transaction raises a counter in the file's
//! header, and notes how far that counter has come in the main file. A main file that is behind that is not the log's own.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use parking_lot::Mutex;
use sqlx::sqlite::SqliteConnectOptions;
use sqlx::{Connection, SqliteConnection};
use tokio::sync::OnceCell;

use super::error::{DatabaseError, Result};
use super::link::Driver;
use super::session::Session;

/// Places in the header, which SQLite's file format fixes.
const SCHEMA_VERSION: u64 = 40;
const USER_VERSION: u64 = 60;

/// None is ever closed, since closing any descriptor of a file drops all of this process's locks on it, SQLite's too.
static OPEN_FILES: Mutex<BTreeMap<(PathBuf, u64), Arc<SqliteFile>>> = Mutex::new(BTreeMap::new());

pub struct SqliteFile {
    path: PathBuf,
    main: File,
    witness: OnceCell<Mutex<SqliteConnection>>,
}

#[derive(sqlx::FromRow)]
struct Mark {
    files: String,
    checkpointed: i32,
    user_version: i32,
    schema_version: i32,
}

impl SqliteFile {
    pub fn at(path: &str) -> io::Result<Arc<SqliteFile>> {
        let path = fs::canonicalize(path)?;
        match (OPEN_FILES.lock()).entry((path.clone(), fs::metadata(&path)?.ino())) {
            Entry::Occupied(known) => Ok(known.get().clone()),
            Entry::Vacant(place) => {
                let (main, witness) = (File::open(&path)?, OnceCell::new());
                let file = SqliteFile {
                    path,
                    main,
                    witness,
                };
                Ok(place.insert(file.into()).clone())
            }
        }
    }

    /// The last connection to close would copy the log into the file, be it the file's own or not, and delete it.
    pub async fn keep_log(&self) -> Result<()> {
        let connect = async || {
            let options = SqliteConnectOptions::new().filename(&self.path);
            let mut connection = SqliteConnection::connect_with(&options).await?;
            let read = "PRAGMA journal_mode = WAL; SELECT name FROM sqlite_schema LIMIT 1";
            connection.script(read).await?;
            Ok::<_, DatabaseError>(Mutex::new(connection))
        };
        self.witness.get_or_try_init(connect).await.map(drop)
    }

    pub async fn has_its_mark(&self, session: &mut Session) -> Result<bool> {
        let sql = "SELECT * FROM admission, pragma_user_version, pragma_schema_version";
        let Some(mark) = session.first::<Mark>(sql, vec![]).await? else {
            return Ok(false);
        };
        // No checkpoint passes a transaction that is open, so the main file cannot be ahead of this one.
        let counters = mark.checkpointed..=mark.user_version;
        Ok(counters.contains(&self.header(USER_VERSION)?)
            && self.header(SCHEMA_VERSION)? <= mark.schema_version
            && self.files().is_ok_and(|it| it == mark.files))
    }

    /// For a transaction that has found the books whole.
    pub async fn mark(&self, session: &mut Session) -> Result<()> {
        let sql = "INSERT OR REPLACE INTO admission VALUES (0, $1, 0)";
        let files = self.files().map_err(sqlx::Error::Io)?;
        session.execute(sql, vec![files.as_str().into()]).await?;
        self.count_write(session).await
    }

    /// For each transaction that writes.
    pub async fn count_write(&self, session: &mut Session) -> Result<()> {
        let (last,): (i32,) = session.one("PRAGMA user_version", vec![]).await?;
        let checkpointed = self.header(USER_VERSION)?;
        let next = last.max(checkpointed).wrapping_add(1);
        let sql = format!(
            "PRAGMA user_version = {next}; UPDATE admission SET checkpointed = {checkpointed}"
        );
        session.script(&sql).await.map(drop)
    }

    /// As the main file has it, without the log.
    fn header(&self, place: u64) -> Result<i32> {
        let mut bytes = [0; 4];
        (self.main.read_at(&mut bytes, place)).map_err(sqlx::Error::Io)?;
        Ok(i32::from_be_bytes(bytes))
    }

    /// Names the main file and the log. Inodes are used again, so each goes with the time when it was made.
    fn files(&self) -> io::Result<String> {
        let mut log = self.path.clone().into_os_string();
        log.push("-wal");
        let files = [fs::metadata(&self.path)?, fs::metadata(log)?];
        if files[0].ino() != self.main.metadata()?.ino() {
            let why = "its file was replaced while the gateway ran; start the gateway again";
            return Err(io::Error::other(why));
        }
        let name = |file: fs::Metadata| {
            let made = file.created().unwrap_or(UNIX_EPOCH);
            let made = made.duration_since(UNIX_EPOCH).unwrap_or_default();
            format!("{} {}", file.ino(), made.as_nanos())
        };
        Ok(files.map(name).join(" "))
    }
}
