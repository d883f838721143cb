//! The appends that the gateways on this database have in flight.
//!
//! The ledger accepts two appends only if the author of one knew of the other. So twins take turns to decide, and each leaves
//! its appends here for the other to name. Losing these rows costs no more than some appends that must be decided again.
//!
//! A twin may not have posted the ledger that ended an append yet. So its row stays until that ledger is saved.

use std::collections::BTreeSet;

use serde::Deserialize;
use trellis_books::rows::Head;
use trellis_books::{Block, Writer};
use trellis_ledger::Hash;

use super::Books;
use super::owed_blocks::{self, UNPOSTED};
use super::tables::{decode, encode};
use crate::database::{Columns, Key, Result, Session};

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
    blocks: Vec<Block>,
}

#[derive(Deserialize)]
struct Listed {
    id: Hash,
    /// A ledger by which it was accepted or given up.
    ended: Option<u64>,
}

impl Books {
    pub(crate) async fn take_turn(&self) -> Result<Turn> {
        let mut session = self.database.turn().await?;
        let sql = format!(
            "INSERT INTO turn VALUES (0, 0) ON CONFLICT (id) DO UPDATE SET seen = 0 WHERE false; SELECT {} FROM flights WHERE id > ''",
            session.either(
                format!("json_build_array((SELECT seen FROM turn), COALESCE(json_agg(json_build_array(id, ended)), '[]'), ARRAY(SELECT body {UNPOSTED}))::text"),
                format!("json_array((SELECT seen FROM turn), json_group_array(json_array(id, ended)), json((SELECT json_group_array(body) {UNPOSTED})))"),
            )
        );
        let (seen, listed, blocks): (_, _, Vec<String>) =
            serde_json::from_str(&session.script(&sql).await?.unwrap_or_default())?;
        Ok(Turn {
            session,
            seen,
            listed,
            blocks: Result::from_iter(blocks.iter().map(|it| decode(it)))?,
        })
    }
}

impl Turn {
    /// Makes the flights and the blocks of `writer` those that the last turn left, as books at `head` see them.
    pub async fn brief(&mut self, writer: &mut Writer, head: &Head) -> Result<()> {
        let mut unknown = self.in_flight_at(head);
        writer.release(|flight| !unknown.remove(&flight.id));
        let bodies: Vec<(String,)> = (self.session)
            .query_by("SELECT body", FLIGHT_ID, Vec::from_iter(unknown), "")
            .await?;
        for (body,) in bodies {
            writer.adopt(decode(&body)?);
        }
        owed_blocks::brief(&mut self.session, &mut self.blocks, &mut writer.blocks).await
    }

    /// The database has the ledgers up to `saved`.
    pub async fn end(mut self, writer: &Writer, head: &Head, saved: u64) -> Result<()> {
        let (mut over, mut new, last) = (
            self.in_flight_at(head),
            Columns::default(),
            head.last.sequence,
        );
        for flight in writer.flights().iter().filter(|it| !over.remove(&it.id)) {
            new.row().text("id", flight.id).text("body", encode(flight));
        }
        let is_old = |it: &&Listed| it.ended.is_some_and(|ended| ended <= saved.min(last));
        let old = self.listed.iter().filter(is_old).map(|it| it.id).collect();
        let mut script = for_rows("DELETE FROM flights", old)
            + &for_rows(&format!("UPDATE flights SET ended = {last}"), over);
        // A twin that is ahead would take the appends that it has ended for a rival's.
        let is_behind = self.listed.iter().any(|it| it.ended > Some(last));
        let seen = head.account.as_ref().map_or(0, |it| it.basis.count);
        if seen > self.seen || seen < self.seen && !is_behind {
            script += &format!("UPDATE turn SET seen = {seen}");
        }
        if !script.is_empty() {
            self.session.script(&script).await?;
        }
        // The same requests and books give the same append again.
        let again = "ON CONFLICT (id) DO UPDATE SET ended = NULL";
        self.session
            .upsert_columns(FLIGHT_ID.table, new, again)
            .await?;
        owed_blocks::note_posted(&mut self.session, &self.blocks, &writer.blocks).await?;
        self.session.commit().await
    }

    fn in_flight_at(&self, head: &Head) -> BTreeSet<Hash> {
        let is_open = |it: &&Listed| it.ended.is_none_or(|ended| ended > head.last.sequence);
        self.listed.iter().filter(is_open).map(|it| it.id).collect()
    }
}

/// A statement for the rows with those `ids`, unless there are none.
fn for_rows(statement: &str, ids: BTreeSet<Hash>) -> String {
    let list = Vec::from_iter(ids.iter().map(|id| format!("'{id}'"))).join(", ");
    match ids.is_empty() {
        true => String::new(),
        false => format!("{statement} WHERE id IN ({list}); "),
    }
}
