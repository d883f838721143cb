//! The appends that the gateways on this database have in flight.
//!
//! The ledger accepts two appends only if the author of one knew of the other. So twins take turns to decide, and each leaves
//! its appends here for the other to name. Losing these rows costs no more than some appends that must be decided again.

use serde_json::json;
use trellis_books::rows::Head;
use trellis_books::{Flight, Writer};

use super::Books;
use super::tables::{decode, encode};
use crate::database::{Key, Result, Session};

const FLIGHT_ID: Key = Key {
    table: "flights",
    column: "id",
};

/// No other gateway on the database decides until this is ended or dropped.
pub struct Turn {
    session: Session,
    /// How many appends the account's log had at the last turn.
    pub seen: u64,
    listed: Vec<String>,
}

impl Books {
    /// Makes the flights of `writer` those that the last turn left.
    pub(crate) async fn take_turn(&self, writer: &mut Writer) -> Result<Turn> {
        let mut session = self.database.turn().await?;
        let lock = "INSERT INTO turn VALUES (0, 0) ON CONFLICT (id) DO UPDATE SET seen = turn.seen RETURNING seen";
        let (seen,): (i64,) = session.one(lock, vec![]).await?;
        let listed: Vec<(String,)> = session
            .query("SELECT id FROM flights ORDER BY id", vec![])
            .await?;
        let listed = Vec::from_iter(listed.into_iter().map(|(id,)| id));
        writer.release(|flight| !listed.contains(&flight.id.to_string()));
        let unknown = missing_from(writer.flights(), &listed);
        let bodies: Vec<(String,)> = session
            .query_by("SELECT body", FLIGHT_ID, unknown, "")
            .await?;
        for (body,) in bodies {
            writer.adopt(decode(&body)?);
        }
        Ok(Turn {
            session,
            seen: seen.unsigned_abs(),
            listed,
        })
    }
}

impl Turn {
    pub async fn end(self, flights: &[Flight], head: &Head) -> Result<()> {
        let seen = head.account.as_ref().map_or(0, |it| it.basis.count);
        let Turn {
            mut session,
            listed,
            ..
        } = self;
        session
            .delete(FLIGHT_ID, missing_from(flights, &listed))
            .await?;
        let new = flights
            .iter()
            .filter(|it| !listed.contains(&it.id.to_string()));
        let new = Vec::from_iter(new.map(|it| json!({ "id": it.id, "body": encode(it) })));
        session.insert(FLIGHT_ID.table, &new).await?;
        if seen != self.seen {
            session
                .execute("UPDATE turn SET seen = $1", vec![seen.into()])
                .await?;
        }
        session.commit().await
    }
}

fn missing_from<'a>(flights: &[Flight], ids: &'a [String]) -> Vec<&'a String> {
    let known = Vec::from_iter(flights.iter().map(|it| it.id.to_string()));
    ids.iter().filter(|id| !known.contains(id)).collect()
}
