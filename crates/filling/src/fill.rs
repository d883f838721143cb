//! A run of ledgers, made ready for the database. Making it takes the processor, and no connection.

use sqlx::query::Query;
use sqlx::{Database, Encode, Type};
use trellis_books::rows::Head;
use trellis_books::{Posted, Tables};
use trellis_ledger::encode;

use crate::block::Block;
use crate::cursor::Cursor;
use crate::projections;
use crate::rows::{Columns, Rows};

pub struct Fill {
    pub(crate) before: Cursor,
    pub(crate) after: Cursor,
    pub(crate) tables: Vec<Rows>,
}

impl Fill {
    /// It compares the whole cursor, since a restored database may have been filled again with other runs.
    pub(crate) const MOVE_CURSOR: &str = "UPDATE filled_cursor SET ledger = $1, versions = $2, body = $3 WHERE body IS NULL AND $4 = 0 OR body = $5";
    pub(crate) const CURSOR_PARAMETERS: usize = 5;

    pub(crate) fn new(
        before: &Cursor,
        head: &Head,
        changes: &Tables,
        posted: &[Posted],
        has_versions: bool,
    ) -> Fill {
        let mut after = Cursor {
            head: Some(head.clone()),
            fills: before.fills + 1,
            versions: before.versions + changes.balances.changed_rows() as u64,
            ..before.clone()
        };
        let is_idle =
            changes.changed_rows() == 0 && posted.iter().all(|it| *it == Posted::default());
        let blocks = Vec::from_iter((!is_idle).then(|| Block::pack(changes, posted)));
        for block in &blocks {
            after.blocks += 1;
            after.checksum = block.checksum_after(before.checksum);
        }
        let entries = projections::entries(posted, before.part());
        let payments = projections::payments(changes, before.part());
        after.entries += entries.count as u64;
        after.payments += payments.count as u64;
        for (day, asset) in posted.iter().flat_map(|it| it.days.keys()) {
            after.count_day(*day, *asset);
        }
        let numbered = || Columns::of(&blocks).integer("block", |_| before.blocks);
        let tables = vec![
            numbered()
                .bytes("body", |it| it.changes.clone())
                .for_table("filled_changes", ""),
            numbered()
                .integer("part", |_| before.part())
                .bytes("body", |it| it.history.clone())
                .for_table("filled_history", ""),
            entries,
            payments,
            projections::balances(changes, has_versions.then_some(after.versions)),
            projections::addresses(changes),
            projections::days(posted),
        ];
        let before = before.clone();
        Fill {
            before,
            after,
            tables,
        }
    }

    /// The parameters of [`Fill::MOVE_CURSOR`].
    pub(crate) fn bind_cursors<'q, D: Database>(
        &self,
        query: Query<'q, D, D::Arguments>,
    ) -> Query<'q, D, D::Arguments>
    where
        i64: for<'e> Encode<'e, D> + Type<D>,
        Vec<u8>: for<'e> Encode<'e, D> + Type<D>,
    {
        query
            .bind(self.after.ledger().cast_signed())
            .bind(self.after.versions.cast_signed())
            .bind(encode(&self.after))
            .bind(self.before.fills.cast_signed())
            .bind(encode(&self.before))
    }

    /// Rows for another table, which commit with the rest. Give each table once. The books are not loaded from these, and no
    /// count covers them.
    pub fn add(&mut self, rows: Rows) {
        self.tables.push(rows);
    }

    /// What the cursor will be once this is written, so that the next fill can be made meanwhile.
    pub fn cursor(&self) -> &Cursor {
        &self.after
    }
}
