//! The spare copy's SQLite file. It may be deleted, replaced or damaged at any time, and a new one then takes its place.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, fchown, lchown};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use sqlx::sqlite::SqliteConnectOptions;

use crate::database::error::{DatabaseError, Result};
use crate::database::link::{self, Hosts};
use crate::database::session::{Either, Pool, STATEMENT_TIME, Session};

/// SQLite leaves copies of a row behind when it moves that between pages. So the texts have a table that only grows at its end,
/// and a text is overwritten with as many spaces, which moves nothing.
const GREETING: &str = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY;
    CREATE TABLE IF NOT EXISTS bodies (id INTEGER PRIMARY KEY, text TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS batches (place INTEGER PRIMARY KEY, source TEXT NOT NULL, receipt TEXT NOT NULL, body INTEGER NOT NULL);
    CREATE INDEX IF NOT EXISTS batches_by_source ON batches (source, place);
    CREATE TABLE IF NOT EXISTS erasures (customer TEXT NOT NULL, ledger INTEGER NOT NULL, PRIMARY KEY (customer, ledger));
    CREATE TABLE IF NOT EXISTS notes (kind TEXT NOT NULL, id TEXT NOT NULL, time_ms INTEGER NOT NULL, PRIMARY KEY (kind, id));
    SELECT 'spare'";
const READERS: usize = 3;

#[derive(Clone)]
struct Opened {
    inode: u64,
    writer: Pool,
    readers: Pool,
}

pub struct SpareFile {
    pub path: PathBuf,
    /// Only for a gateway is a missing file made anew. Nothing would erase from one on a machine where just commands run.
    pub is_own: AtomicBool,
    opened: Mutex<Option<Opened>>,
}

impl SpareFile {
    pub fn at(path: PathBuf) -> SpareFile {
        SpareFile {
            path,
            is_own: false.into(),
            opened: Mutex::default(),
        }
    }

    /// `None` for a command that finds no file.
    pub async fn read(&self) -> Result<Option<Session>> {
        self.begin(|it| it.readers, "BEGIN").await
    }

    pub async fn write(&self) -> Result<Option<Session>> {
        self.begin(|it| it.writer, "BEGIN IMMEDIATE").await
    }

    async fn begin(&self, pool: fn(Opened) -> Pool, begin: &str) -> Result<Option<Session>> {
        let Some(pool) = self.open().map_err(sqlx::Error::Io)?.map(pool) else {
            return Ok(None);
        };
        Ok(Some(Session::open(&pool, begin, STATEMENT_TIME).await?.0))
    }

    /// Names the file in an error. A damaged one is deleted: it could neither take details nor be erased from.
    pub fn blame(&self, error: DatabaseError) -> DatabaseError {
        let opened = self.opened.lock().take_if(|_| error.is_damage());
        if opened.is_some_and(|it| self.inode().is_ok_and(|inode| inode == it.inode)) {
            tracing::error!(%error, file = %self.path.display(), "the spare copy is damaged, and is begun anew");
            let _ = fs::remove_file(&self.path);
        }
        DatabaseError::Spare(format!("{}: {}", self.path.display(), error.cause()))
    }

    fn inode(&self) -> io::Result<u64> {
        Ok(fs::metadata(&self.path)?.ino())
    }

    fn open(&self) -> io::Result<Option<Opened>> {
        let mut opened = self.opened.lock();
        let inode = match self.inode() {
            Ok(inode) => inode,
            Err(_) if !self.is_own.load(Relaxed) => return Ok(None),
            Err(_) => self.create(None).and_then(|()| self.inode())?,
        };
        opened.take_if(|it| it.inode != inode);
        let connect = || {
            let options = SqliteConnectOptions::new().filename(&self.path);
            let hosts = Hosts::new(vec![options], GREETING);
            let [writer, readers] =
                [1, READERS].map(|it| Either::Sqlite(link::Pool::new(&hosts, it)));
            Opened {
                inode,
                writer,
                readers,
            }
        };
        Ok(Some(opened.get_or_insert_with(connect).clone()))
    }

    /// For a command, which may be root's. It leaves nothing behind that it cannot give to the gateway's `user`.
    pub fn create_for(&self, user: u32) -> io::Result<()> {
        let folder = self.folder();
        if !folder.try_exists()? {
            DirBuilder::new().mode(0o700).create(folder)?;
            lchown(folder, Some(user), None).inspect_err(|_| _ = fs::remove_dir(folder))?;
        }
        self.create(Some(user))
    }

    fn folder(&self) -> &Path {
        self.path.parent().expect("it is in a folder of its own")
    }

    fn create(&self, user: Option<u32>) -> io::Result<()> {
        let folder = self.folder();
        (DirBuilder::new().recursive(true).mode(0o700)).create(folder)?;
        // Twins may share the folder.
        let lock = fs::File::open(folder)?;
        lock.lock()?;
        if self.path.try_exists()? {
            return Ok(());
        }
        for ending in ["-wal", "-shm"] {
            let mut left_over = self.path.clone().into_os_string();
            left_over.push(ending);
            let _ = fs::remove_file(left_over);
        }
        let file =
            (OpenOptions::new().write(true).create_new(true).mode(0o600)).open(&self.path)?;
        if user.is_some() {
            fchown(file, user, None).inspect_err(|_| _ = fs::remove_file(&self.path))?;
        }
        lock.sync_all()
    }
}
