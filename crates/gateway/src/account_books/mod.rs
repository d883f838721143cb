//! The books of an account, in a database. Nothing serves them yet.
//!
//! [`trellis_books`] has every rule, and this only loads the rows that those ask for and writes what they change. A posting
//! takes a few statements for each table, however many payments it has.

mod details;
mod history;
mod tables;
#[cfg(test)]
mod tests;

use borsh::BorshDeserialize;
use tokio::sync::Mutex;
use trellis_books::rows::{Alarm, Events, Head};
use trellis_books::{Books, Posted, Reader, RowsNeeded, Stop, Text, ViewKey, post};
use trellis_ledger::{Hash, Ledger};

use self::tables::{decode, encode};
use crate::database::{Database, DatabaseError, Result, Session};

const POSTGRES_SCHEMA: &str = include_str!("../../migrations/accounts/postgres.sql");
const SQLITE_SCHEMA: &str = include_str!("../../migrations/accounts/sqlite.sql");
/// The filter of addresses takes 1.4 MB for this many.
const LEAST_ROOM: u64 = 1 << 20;
const ADDRESSES_IN_A_PAGE: u64 = 50_000;

pub struct AccountBooks {
    database: Database,
    network: Hash,
    keys: Vec<ViewKey>,
    /// With how many addresses it has room for. One posting at a time uses it.
    reader: Mutex<Option<(Reader, u64)>>,
}

impl AccountBooks {
    /// Books that are not there yet begin as `empty`. `keys` are those of all seeds at hand.
    pub async fn open(
        location: &str,
        network: Hash,
        empty: &Head,
        keys: Vec<ViewKey>,
    ) -> Result<AccountBooks> {
        let database = Database::new(location)?;
        let mut session = database.transaction().await?;
        for statement in session
            .either(POSTGRES_SCHEMA, SQLITE_SCHEMA)
            .trim()
            .split_inclusive(";\n")
        {
            session.execute(statement, vec![]).await?;
        }
        let first = "INSERT INTO posted_head VALUES (0, $1) ON CONFLICT DO NOTHING";
        session
            .execute(first, vec![encode(empty).as_str().into()])
            .await?;
        if read_head(&mut session, "").await?.address != empty.address {
            return Err(DatabaseError::Unexpected(
                "the books of another account".into(),
            ));
        }
        session.commit().await?;
        let reader = Mutex::new(None);
        Ok(AccountBooks {
            database,
            network,
            keys,
            reader,
        })
    }

    pub async fn head(&self) -> Result<Head> {
        read_head(&mut self.database.read().await?, "").await
    }

    /// Runs `rules`, such as [`trellis_books::Writer::decide`], on one read of the books, again until it has all its rows.
    pub async fn read<T>(
        &self,
        rules: impl FnMut(&mut Books) -> std::result::Result<T, RowsNeeded>,
    ) -> Result<T> {
        let mut session = self.database.snapshot().await?;
        let mut books = Books::partial(read_head(&mut session, "").await?);
        let found = with_rows(&mut session, &mut books, rules).await?;
        session.commit().await?;
        Ok(found)
    }

    /// Posts those of the consecutive, proven `ledgers` that the books lack, in one transaction. Another gateway may have
    /// posted some, the database may have gone back, and posting may end early, so go on from the head that this returns.
    pub async fn post(
        &self,
        ledgers: &[Ledger],
    ) -> Result<std::result::Result<(Head, Posted), Stop>> {
        let mut kept = self.reader.lock().await;
        let (mut session, head, reader) = loop {
            // After a start that is every address, which no other gateway should wait for.
            let reader = self.learn_addresses(&mut kept).await?;
            let mut session = self.database.transaction().await?;
            let lock = session.either("FOR UPDATE", "");
            let head = read_head(&mut session, lock).await?;
            if reader.known() >= head.addresses {
                break (session, head, reader);
            }
        };
        let next = ledgers
            .iter()
            .position(|it| it.header.sequence == head.last.sequence + 1);
        let run = Vec::from_iter(
            ledgers[next.unwrap_or(ledgers.len())..]
                .iter()
                .map(|it| reader.read(it)),
        );
        let mut books = Books::partial(head);
        let posted = match with_rows(&mut session, &mut books, |books| post(books, &run)).await? {
            Ok(posted) => posted,
            Err(stop) => return Ok(Err(stop)),
        };
        tables::write(&mut session, &mut books.tables).await?;
        history::write(&mut session, &posted).await?;
        details::erase(&mut session, &posted.erased).await?;
        let body = encode(&books.head);
        session
            .execute(
                "UPDATE posted_head SET body = $1",
                vec![body.as_str().into()],
            )
            .await?;
        session.commit().await?;
        Ok(Ok((books.head, posted)))
    }

    /// Commits personal details, each with the customer whom an erasure must name. Returns their hashes, for records.
    pub async fn keep_details(&self, details: &[(Text, String)]) -> Result<Vec<Hash>> {
        let mut session = self.database.write().await?;
        let ledger = read_head(&mut session, "").await?.last.sequence;
        details::keep(&mut session, details, ledger).await
    }

    /// `None` if they were erased, lost in a restore, or changed in the database.
    pub async fn details(&self, hash: Hash) -> Result<Option<String>> {
        details::find(&mut self.database.read().await?, hash).await
    }

    /// The webhooks of the first `ledgers` ledgers from `first` on that have any.
    pub async fn events(&self, first: u64, ledgers: u64) -> Result<Vec<Events>> {
        let sql = "SELECT body FROM posted_events WHERE ledger >= $1 ORDER BY ledger LIMIT $2";
        bodies(&mut self.database.read().await?, sql, first, ledgers).await
    }

    /// The first `most` from ledger `first` on.
    pub async fn alarms(&self, first: u64, most: u64) -> Result<Vec<Alarm>> {
        let sql =
            "SELECT body FROM posted_alarms WHERE ledger >= $1 ORDER BY ledger, place LIMIT $2";
        bodies(&mut self.database.read().await?, sql, first, most).await
    }

    async fn learn_addresses<'a>(
        &self,
        kept: &'a mut Option<(Reader, u64)>,
    ) -> Result<&'a mut Reader> {
        let mut session = self.database.read().await?;
        let head = read_head(&mut session, "").await?;
        kept.take_if(|(_, room)| *room < head.addresses);
        let (reader, _) = kept.get_or_insert_with(|| {
            let room = (2 * head.addresses).max(LEAST_ROOM);
            (
                Reader::new(self.network, head.address, self.keys.clone(), room as usize),
                room,
            )
        });
        let sql = "SELECT body FROM posted_addresses WHERE serial >= $1 ORDER BY serial LIMIT $2";
        while let from = reader.known()
            && from < head.addresses
        {
            for row in bodies(&mut session, sql, from, ADDRESSES_IN_A_PAGE).await? {
                reader.learn(&row);
            }
            if reader.known() == from {
                return Err(DatabaseError::Unexpected(format!(
                    "no address with the serial {from}"
                )));
            }
        }
        Ok(reader)
    }
}

async fn read_head(session: &mut Session, lock: &str) -> Result<Head> {
    let (body,): (String,) = session
        .one(&format!("SELECT body FROM posted_head {lock}"), vec![])
        .await?;
    decode(&body)
}

async fn bodies<T: BorshDeserialize>(
    session: &mut Session,
    sql: &str,
    from: u64,
    most: u64,
) -> Result<Vec<T>> {
    let rows: Vec<(String,)> = session.query(sql, vec![from.into(), most.into()]).await?;
    rows.iter().map(|(body,)| decode(body)).collect()
}

async fn with_rows<T>(
    session: &mut Session,
    books: &mut Books,
    mut rules: impl FnMut(&mut Books) -> std::result::Result<T, RowsNeeded>,
) -> Result<T> {
    loop {
        if let Ok(found) = rules(books)
            && books.check_loaded().is_ok()
        {
            return Ok(found);
        }
        tables::load(session, &mut books.tables).await?;
    }
}
