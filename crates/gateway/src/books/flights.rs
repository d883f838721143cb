//! The appends that the gateways on this database have in flight.
//!
//! The ledger accepts two appends only if the author of one knew of the other. So twins take turns to decide, and each leaves
//! its appends here for the other to name. Losing these rows costs no more than some appends that must be decided again.
//!
//! A twin may not have posted the ledger that ended an append yet. So its row stays until that ledger is saved.

use std::collections::BTreeSet;

use serde_json::json;
use trellis_books::rows::Head;
use trellis_books::{Flight, Writer};
use trellis_ledger::Hash;

use super::Books;
use super::tables::{decode, encode};
use crate::database::{Cell, Columns, Key, Result, Session};

const FLIGHT_ID: Key = Key {
    table: "flights",
    column: "id",
};

/// No other gateway on the database decides until this is ended or dropped.
pub struct Turn {
    session: Session,
    /// How many appends the account's log had at the last turn.
    pub seen: u64,
    listed: Vec<Listed>,
}

#[derive(sqlx::FromRow)]
struct Listed {
    #[sqlx(try_from = "Cell")]
    id: Hash,
    /// A ledger by which it was accepted or given up.
    #[sqlx(try_from = "Cell")]
    ended: Option<u64>,
}

impl Books {
    pub(crate) async fn take_turn(&self) -> Result<Turn> {
        let mut session = self.database.turn().await?;
        let lock = "INSERT INTO turn VALUES (0, 0) ON CONFLICT (id) DO UPDATE SET seen = turn.seen RETURNING seen";
        let (seen,): (i64,) = session.one(lock, vec![]).await?;
        Ok(Turn {
            seen: seen.unsigned_abs(),
            listed: session
                .query("SELECT id, ended FROM flights ORDER BY id", vec![])
                .await?,
            session,
        })
    }
}

impl Turn {
    /// Makes the flights of `writer` those that the last turn left, as books at `head` see them.
    pub async fn brief(&mut self, writer: &mut Writer, head: &Head) -> Result<()> {
        let mut unknown = self.in_flight_at(head);
        writer.release(|flight| !unknown.remove(&flight.id));
        let bodies: Vec<(String,)> = (self.session)
            .query_by("SELECT body", FLIGHT_ID, Vec::from_iter(unknown), "")
            .await?;
        for (body,) in bodies {
            writer.adopt(decode(&body)?);
        }
        Ok(())
    }

    /// The database has the ledgers up to `saved`.
    pub async fn end(mut self, flights: &[Flight], head: &Head, saved: u64) -> Result<()> {
        let (mut over, mut new, last) = (
            self.in_flight_at(head),
            Columns::default(),
            head.last.sequence,
        );
        for flight in flights.iter().filter(|it| !over.remove(&it.id)) {
            new.row().text("id", flight.id).text("body", encode(flight));
        }
        let session = &mut self.session;
        let old = self
            .listed
            .iter()
            .filter(|it| it.ended.is_some_and(|it| it <= saved.min(last)));
        session
            .delete(FLIGHT_ID, Vec::from_iter(old.map(|it| it.id)))
            .await?;
        // The same requests and books give the same append again.
        session
            .upsert_columns(
                FLIGHT_ID.table,
                new,
                "ON CONFLICT (id) DO UPDATE SET ended = NULL",
            )
            .await?;
        let over = Vec::from_iter(over.iter().map(|id| json!({ "id": id })));
        let sql = format!("UPDATE flights SET ended = {last} WHERE id IN (SELECT id FROM given)");
        session.execute_given(FLIGHT_ID.table, &over, &sql).await?;
        // A twin that is ahead would take the appends that it has ended for a rival's.
        let is_behind = self.listed.iter().any(|it| it.ended > Some(last));
        let seen = head.account.as_ref().map_or(0, |it| it.basis.count);
        if seen > self.seen || seen < self.seen && !is_behind {
            session
                .execute("UPDATE turn SET seen = $1", vec![seen.into()])
                .await?;
        }
        self.session.commit().await
    }

    fn in_flight_at(&self, head: &Head) -> BTreeSet<Hash> {
        let is_open = |it: &&Listed| it.ended.is_none_or(|ended| ended > head.last.sequence);
        self.listed.iter().filter(is_open).map(|it| it.id).collect()
    }
}
