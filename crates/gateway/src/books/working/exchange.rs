//! The engine's exchange with the database, as one script. [`Call`] says what it must do.

use std::fmt::Write;
use std::sync::Arc;

use parking_lot::Mutex;
use trellis_books::Block;
use trellis_books::rows::Head;
use trellis_engine::{Call, Epoch, Reply, TurnName};

use crate::books::loading::read_head;
use crate::books::tables::{decode, encode};
use crate::database::{Database, DatabaseError, Needed, Result};

/// The clauses that select the blocks which are not posted.
pub const UNPOSTED: &str = "FROM owed_blocks WHERE body IS NOT NULL";

#[derive(Clone)]
pub struct Exchanger {
    database: Database,
    /// Stands for this process in a reservation.
    me: u64,
    seen: Arc<Mutex<Option<Seen>>>,
}

/// What an exchange has found, by which the next can tell that the database may have lost commits.
struct Seen {
    /// It differs after a failover, a restart of the server, or a restore.
    incarnation: String,
    /// The number of the last turn. A crash empties the turns.
    turns: u64,
}

/// The ledgers that memory had when the exchange began.
#[derive(Clone, Copy)]
pub struct Known {
    pub last_saved: u64,
    pub last_posted: u64,
}

/// It fits SQL's integers, and is never 0, which stands for none.
fn draw() -> u64 {
    rand::random_range(1..=i64::MAX.unsigned_abs())
}

impl Exchanger {
    pub fn new(database: &Database) -> Exchanger {
        let (database, me, seen) = (database.clone(), draw(), Arc::default());
        Exchanger { database, me, seen }
    }

    /// Also returns the tables' head, if memory may have to start again from there.
    pub async fn exchange(&self, call: &Call, known: Known) -> Result<(Reply, Option<Head>)> {
        let (freshness, token) = (self.database.freshness(), draw());
        let (needed, since_ms) = (freshness.needed(), freshness.close_time_ms());
        let (writes, read) = (self.writes(call, token), self.read(call, token));
        let (saved, text) = self.database.at_once(&writes, &read).await?;
        let (incarnation, mut reply) = parse(&text).ok_or_else(|| {
            DatabaseError::Unexpected("a damaged turn, promise or append in flight".into())
        })?;
        call.promise.inspect(|it| freshness.note_promise(it.ledger));
        // A promise may have been lost, which only the twin that made it knew of.
        let (incarnation, turns) = (incarnation.to_owned(), reply.last_turn.number);
        let has_gone_back = {
            let mut seen = self.seen.lock();
            let differs = seen
                .as_ref()
                .is_some_and(|it| it.incarnation != incarnation || it.turns > turns);
            *seen = Some(Seen { incarnation, turns });
            differs
        };
        if has_gone_back {
            freshness.start_anew();
        }
        reply.floor = match needed {
            Needed::Ledger(_) if has_gone_back => None,
            Needed::Nothing => Some(saved),
            Needed::Unknown => None,
            Needed::Ledger(_) => {
                freshness.note_ledger(saved);
                // An older promise has been kept, or is from a chain that was given up.
                if reply.promise.close_time_ms >= since_ms {
                    freshness.note_promise(reply.promise.ledger);
                }
                Some(freshness.promised())
            }
        };
        let head = match (known.last_saved..=known.last_posted).contains(&saved) {
            true => None,
            false => Some(read_head(&mut self.database.even_if_behind().rows().await?).await?),
        };
        Ok((reply, head))
    }

    /// Twins lock rows in the same order. Running it twice does no harm.
    fn writes(&self, call: &Call, token: u64) -> String {
        let mut sql = String::new();
        if let Some(Epoch {
            close_time_ms,
            ledger,
        }) = call.promise
        {
            _ = write!(
                sql,
                "INSERT INTO promise VALUES (0, {ledger}, {close_time_ms})
                 ON CONFLICT (id) DO UPDATE SET ledger = excluded.ledger, close_time_ms = excluded.close_time_ms
                 WHERE (promise.close_time_ms, promise.ledger) < (excluded.close_time_ms, excluded.ledger);"
            );
        }
        sql += &self.write_blocks(call);
        if call.wants_turn {
            sql += &self.take_turn(call, token);
        }
        if !call.ended_flights.is_empty() {
            let ids = Vec::from_iter(call.ended_flights.iter().map(|id| format!("'{id}'")));
            _ = write!(
                sql,
                "DELETE FROM appends_in_flight WHERE id IN ({});",
                ids.join(",")
            );
        }
        sql
    }

    fn write_blocks(&self, Call { owed, forgiven, .. }: &Call) -> String {
        // A customer's id is the only text here that is not this program's own.
        let id = |block: &Block| match (self.database.is_postgres(), hex::encode(block.id())) {
            (true, id) => format!("convert_from(decode('{id}', 'hex'), 'UTF8')"),
            (false, id) => format!("CAST(X'{id}' AS TEXT)"),
        };
        let owe = |it: &Block| {
            let (id, body) = (id(it), encode(it));
            format!("INSERT INTO owed_blocks VALUES ({id}, '{body}') ON CONFLICT DO NOTHING;")
        };
        let forgive = |it| format!("UPDATE owed_blocks SET body = NULL WHERE id = {};", id(it));
        let mut statements = Vec::from_iter(owed.iter().map(|it| (it.id(), owe(it))));
        statements.extend(forgiven.iter().map(|it| (it.id(), forgive(it))));
        statements.sort();
        statements.into_iter().map(|(_, sql)| sql).collect()
    }

    fn take_turn(&self, call: &Call, token: u64) -> String {
        let (me, now_ms, is_open) = (self.me, self.now_ms(), self.is_open());
        let mut sql =
            "INSERT INTO last_turn VALUES (0, 0, 0, 0, 0) ON CONFLICT DO NOTHING;".to_owned();
        if let Some(last) = call.last_turn.filter(|_| !call.flights.is_empty()) {
            let rows = call
                .flights
                .iter()
                .map(|it| format!("('{}', '{}')", it.id, encode(&**it)));
            _ = write!(
                sql,
                "UPDATE last_turn SET number = number + 1, token = {token}, reserved_by = 0
                 WHERE id = 0 AND token = {} AND ({is_open} OR reserved_by = {me});
                 INSERT INTO appends_in_flight SELECT column1, number, token, column2 FROM (VALUES {}) AS signed, last_turn
                 WHERE last_turn.id = 0 AND token = {token} ON CONFLICT (id) DO UPDATE SET turn = excluded.turn, token = excluded.token;",
                last.token,
                Vec::from_iter(rows).join(","),
            );
        }
        sql + &format!(
            "UPDATE last_turn SET reserved_by = {me}, reserved_ms = {now_ms} WHERE id = 0 AND token <> {token} AND {is_open};"
        )
    }

    /// By the database's clock, which is the only one that twins share.
    fn now_ms(&self) -> &'static str {
        match self.database.is_postgres() {
            true => "(extract(epoch FROM clock_timestamp()) * 1000)::bigint",
            false => "CAST(unixepoch('subsec') * 1000 AS INTEGER)",
        }
    }

    /// SQL for whether no reservation is in force.
    fn is_open(&self) -> String {
        let (now_ms, length_ms) = (self.now_ms(), Call::RESERVATION_MS);
        format!("(reserved_by = 0 OR abs({now_ms} - reserved_ms) >= {length_ms})")
    }

    /// The parts that [`parse`] takes.
    fn read(&self, call: &Call, token: u64) -> String {
        let incarnation = match self.database.is_postgres() {
            true => {
                "extract(epoch FROM pg_postmaster_start_time()), pg_relation_filenode('promise')"
            }
            // Its twins share a machine, and are stopped for a restore.
            false => "''",
        };
        let promise =
            format!("{incarnation}, ';', (SELECT concat(close_time_ms, ' ', ledger) FROM promise)");
        if !call.is_writer {
            return format!("{promise}, ';;;;'");
        }
        let (me, is_open) = (self.me, self.is_open());
        let turn = format!(
            "(SELECT concat(number, ' ', token, ' ', CASE WHEN {is_open} OR reserved_by = {me} THEN 0 ELSE 1 END) FROM last_turn WHERE id = 0)"
        );
        let committed = call.flights.first().map_or("''".into(), |it| {
            format!(
                "(SELECT 1 FROM appends_in_flight WHERE id = '{}' AND token = {token})",
                it.id
            )
        });
        // If the turns have gone back, any may be new.
        let are_new = call.last_turn.map_or(
            "true".into(),
            |TurnName {
                 number,
                 token: last,
             }| {
                format!(
                    "(SELECT token FROM last_turn WHERE id = 0) NOT IN ({last}, {token})
                 AND (turn > {number} OR (SELECT number FROM last_turn WHERE id = 0) <= {number})"
                )
            },
        );
        format!(
            "{promise}, ';', {turn}, ';', {committed}, ';', (SELECT string_agg(body, ' ') {UNPOSTED}), ';',
             (SELECT string_agg(body, ' ') FROM appends_in_flight WHERE token <> {token} AND {are_new})"
        )
    }
}

/// The database's incarnation comes first. A row that is missing has left its part empty.
fn parse(text: &str) -> Option<(&str, Reply)> {
    fn numbers<const N: usize>(part: &str) -> Option<[u64; N]> {
        let numbers =
            Option::<Vec<_>>::from_iter(part.split_whitespace().map(|it| it.parse().ok()))?;
        if part.is_empty() {
            Some([0; N])
        } else {
            numbers.try_into().ok()
        }
    }
    fn rows<T: borsh::BorshDeserialize>(part: &str) -> Option<Vec<T>> {
        part.split_whitespace().map(|it| decode(it).ok()).collect()
    }
    let [incarnation, promise, turn, committed, blocks, flights] =
        Vec::from_iter(text.split(';')).try_into().ok()?;
    let ([close_time_ms, ledger], [number, token, is_reserved]) =
        (numbers(promise)?, numbers(turn)?);
    let reply = Reply {
        is_committed: !committed.is_empty(),
        may_write: is_reserved == 0,
        last_turn: TurnName { number, token },
        promise: Epoch {
            close_time_ms,
            ledger,
        },
        floor: None,
        flights: rows(flights)?,
        blocks: rows(blocks)?,
    };
    Some((incarnation, reply))
}
