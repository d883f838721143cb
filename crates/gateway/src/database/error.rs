//! What can go wrong with the books' database.

use sqlx::migrate::MigrateError;
use sqlx::postgres::PgDatabaseError;
use sqlx::sqlite::SqliteError;

/// A broken connection, a standby that is still read-only, a conflict, a full disk or too many clients, a lock, a server
/// that is starting or stopping, an error of its system, and a database or a table that a restore has yet to make.
const PASSING_SQLSTATES: [&str; 9] = ["08", "25", "40", "53", "55", "57", "58", "3D000", "42P01"];
/// Where PostgreSQL finds that a twin's migration has changed the columns of a prepared statement.
const OUTDATED_STATEMENT: &str = "RevalidateCachedQuery";
/// Busy, locked, out of memory, an error of the disk, a full disk, and a race for a lock.
const PASSING_SQLITE_CODES: [u16; 6] = [5, 6, 7, 10, 13, 15];
const TLS_HINT: &str = "; a server on another machine must show a certificate for its name. Add ?sslrootcert=FILE to the \
    URL for your own authority, or ?sslmode=disable if you trust the network with the customers' money. \
    An authority in PGSSLROOTCERT or ~/.postgresql/root.crt counts as if the URL named it";
const OLD_VERSION_HINT: &str = "; the server's certificate, or that in sslcert, is of version 1, and only version 3 can be read. \
    Sign it again with an extension, as by `openssl x509 -req -extfile <(echo subjectAltName=DNS:HOST) …`";
const SELF_SIGNED_HINT: &str = "; the server shows an authority's certificate as its own. Make it again with \
    `openssl req -x509 -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:HOST`, and name that in sslrootcert";
const RIGHTS_HINT: &str = "; the gateway's user must own the books' tables or be a member of the role that does, and needs \
    CREATE on their schema and SELECT on pg_stat_activity, pg_settings, pg_trigger and pg_index. See \"Rights\" in docs/gateway/running.md";
const FILE_HINT: &str = "; stop the gateway, delete the files beside it whose names end in -wal and -shm, and then copy a \
    backup over it. See docs/gateway/restores.md";
/// What `books_must_be_admitted` raises, and a missing table, function or column.
const UNADMITTED_SQLSTATES: [&str; 4] = ["55T01", "42P01", "42883", "42703"];
const INSUFFICIENT_PRIVILEGE: &str = "42501";
const SQLITE_CORRUPT: &str = "11";
const SQLITE_NOT_A_DATABASE: &str = "26";
const SQLITE_CORRUPT_INDEX: &str = "779";

#[derive(Debug, thiserror::Error)]
pub enum DatabaseError {
    #[error("the database failed: {0}{hint}", hint = hint(.0))]
    Driver(#[from] sqlx::Error),
    #[error("cannot use `database`: {0}")]
    Unfit(String),
    #[error("the database is read-only, as a standby is")]
    ReadOnly,
    #[error("the database did not answer in time")]
    Silent,
    #[error("the database holds what this version does not expect: {0}")]
    Unexpected(String),
    #[error("{0} is too large for the database")]
    TooLarge(u64),
    #[error("the books have moved to PostgreSQL; set `database` to its URL")]
    Moved,
    /// What the engine has told all who waited for the same statement.
    #[error("{0}")]
    Told(String),
    #[error("the books are catching up with the ledger")]
    Behind,
    #[error(
        "the database does not hold whole books: {0}. A restore may be under way; if none is, see docs/gateway/restores.md"
    )]
    NotWhole(String),
    #[error("the SQLite file does not hold whole books: {0}{FILE_HINT}")]
    DamagedFile(String),
    #[error("cannot use the spare copy {0}; the gateway must be able to write to that folder")]
    Spare(String),
}

fn refuses_a_certificate(error: &sqlx::Error) -> bool {
    matches!(error, sqlx::Error::Io(error) if error.kind() == std::io::ErrorKind::InvalidData)
}

fn hint(error: &sqlx::Error) -> &'static str {
    match error {
        error if error.to_string().contains("UnsupportedCertVersion") => OLD_VERSION_HINT,
        sqlx::Error::Tls(_) => TLS_HINT,
        sqlx::Error::Io(error) if error.to_string().contains("CaUsedAsEndEntity") => {
            SELF_SIGNED_HINT
        }
        error if refuses_a_certificate(error) => TLS_HINT,
        sqlx::Error::Database(error) => match error.code().as_deref() {
            Some(SQLITE_CORRUPT) => FILE_HINT,
            Some(INSUFFICIENT_PRIVILEGE) => RIGHTS_HINT,
            _ => "",
        },
        _ => "",
    }
}

impl From<MigrateError> for DatabaseError {
    fn from(error: MigrateError) -> DatabaseError {
        match error {
            MigrateError::Execute(error) | MigrateError::ExecuteMigration(error, _) => error.into(),
            other => DatabaseError::Unexpected(other.to_string()),
        }
    }
}

impl From<serde_json::Error> for DatabaseError {
    fn from(error: serde_json::Error) -> DatabaseError {
        DatabaseError::Unexpected(error.to_string())
    }
}

impl DatabaseError {
    fn has_code(&self, codes: &[&str]) -> bool {
        matches!(self, Self::Driver(sqlx::Error::Database(error)) if error.code().is_some_and(|it| codes.contains(&&*it)))
    }

    /// For the script that begins a guarded transaction in PostgreSQL.
    pub(super) fn is_unadmitted(&self) -> bool {
        self.has_code(&UNADMITTED_SQLSTATES)
    }

    pub(super) fn is_damage(&self) -> bool {
        self.has_code(&[SQLITE_CORRUPT, SQLITE_CORRUPT_INDEX, SQLITE_NOT_A_DATABASE])
            || matches!(self, Self::Driver(sqlx::Error::ColumnDecode { .. }))
    }

    /// Without the remedies that are for the books.
    pub(super) fn cause(&self) -> String {
        match self {
            Self::Driver(error) => error.to_string(),
            other => other.to_string(),
        }
    }

    pub(crate) fn is_refused_certificate(&self) -> bool {
        matches!(self, Self::Driver(error) if refuses_a_certificate(error))
    }

    pub(super) fn is_too_many_connections(&self) -> bool {
        self.has_code(&["53300"])
    }

    /// Only books that were made before PostgreSQL had to be in UTF8 can lack a character.
    pub fn is_outside_encoding(&self) -> bool {
        self.has_code(&["22P05"])
    }

    /// Whether it comes of the database's present state, and not of how the gateway is set up.
    pub fn may_pass(&self) -> bool {
        match self {
            Self::Driver(sqlx::Error::Database(error)) => {
                let code = error.code().unwrap_or_default();
                if error.try_downcast_ref::<SqliteError>().is_some() {
                    code.parse()
                        .is_ok_and(|code: u16| PASSING_SQLITE_CODES.contains(&(code % 256)))
                } else {
                    PASSING_SQLSTATES
                        .iter()
                        .any(|class| code.starts_with(class))
                        || (error.try_downcast_ref::<PgDatabaseError>())
                            .is_some_and(|it| it.routine() == Some(OUTDATED_STATEMENT))
                }
            }
            Self::Driver(
                sqlx::Error::Io(_) | sqlx::Error::PoolTimedOut | sqlx::Error::Protocol(_),
            )
            | Self::Silent
            | Self::Told(_)
            | Self::ReadOnly
            | Self::NotWhole(_)
            | Self::Spare(_)
            | Self::Behind => true,
            _ => false,
        }
    }
}

pub type Result<T> = std::result::Result<T, DatabaseError>;
