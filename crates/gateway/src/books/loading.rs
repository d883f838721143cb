//! Reading the rows that the books' rules have asked for. One statement serves all tables.

use std::collections::HashMap;

use trellis_books::rows::Head;
use trellis_books::{Books as Rows, RowsNeeded, Table, Tables};

use super::details;
use super::tables::{ROWS_IN_A_STATEMENT, Stored, decode, on_each_table};
use crate::database::{DatabaseError, Param, Result, Session};

const HEAD: &str = "posted_head";

/// A table's name, and the id of a row.
type Wanted = (&'static str, String);
/// A table's name, and the body of a row.
type Found = (String, String);

/// Runs `rules` again until they have all their rows from that session.
pub async fn with_rows<T>(
    session: &mut Session,
    rows: &mut Rows,
    mut rules: impl FnMut(&mut Rows) -> std::result::Result<T, RowsNeeded>,
) -> Result<T> {
    loop {
        if let Ok(found) = rules(rows)
            && rows.check_loaded().is_ok()
        {
            return Ok(found);
        }
        let found = fetch(session, &wanted(&rows.tables)).await?;
        fill(&mut rows.tables, found)?;
        details::load_phones(session, &mut rows.tables.phones).await?;
    }
}

pub async fn read_head(session: &mut Session) -> Result<Head> {
    let sql = format!(
        "SELECT body FROM {HEAD} WHERE {}",
        session.is_still_admitted()
    );
    let (body,): (String,) = session.one(&sql, vec![]).await?;
    decode(&body)
}

/// Table after table.
pub fn wanted(tables: &Tables) -> Vec<Wanted> {
    fn ids<R: Stored>(table: &Table<R>) -> impl Iterator<Item = Wanted> {
        table.wanted().map(|key| (R::TABLE, R::id(key)))
    }
    let mut wanted = Vec::new();
    on_each_table!(tables, table => wanted.extend(ids(table)));
    wanted
}

/// The rows that exist, and the head that they belong to.
pub async fn fetch(session: &mut Session, wanted: &[Wanted]) -> Result<Vec<Found>> {
    let (mut found, is_admitted) = (Vec::new(), session.is_still_admitted());
    let head = format!("SELECT '{HEAD}', body FROM {HEAD} WHERE {is_admitted}");
    for part in wanted.chunks(ROWS_IN_A_STATEMENT) {
        let (mut sql, mut params) = (head.clone(), Vec::new());
        for rows in part.chunk_by(|left, right| left.0 == right.0) {
            params.push(Param::Texts(rows.iter().map(|it| it.1.clone()).collect()));
            let (table, is_listed) = (rows[0].0, session.is_among(params.len()));
            sql += &format!(" UNION ALL SELECT '{table}', body FROM {table} WHERE id {is_listed}");
        }
        let rows: Vec<Found> = session.query(&sql, params).await?;
        if !rows.iter().any(|(table, _)| table == HEAD) {
            return Err(DatabaseError::Unexpected(format!("no row in {HEAD}")));
        }
        found.extend(rows);
    }
    Ok(found)
}

/// Gives `tables` all that was found for them. Returns the heads that came with it.
pub fn fill(tables: &mut Tables, found: impl IntoIterator<Item = Found>) -> Result<Vec<Head>> {
    fn load<R: Stored>(table: &mut Table<R>, bodies: &HashMap<String, Vec<String>>) -> Result<()> {
        let rows = bodies.get(R::TABLE).into_iter().flatten();
        table.load(rows.map(|it| decode(it)).collect::<Result<Vec<R>>>()?);
        Ok(())
    }
    let mut bodies = HashMap::<_, Vec<_>>::new();
    for (table, body) in found {
        bodies.entry(table).or_default().push(body);
    }
    on_each_table!(tables, table => load(table, &bodies)?);
    let heads = bodies.get(HEAD).into_iter().flatten();
    heads.map(|it| decode(it)).collect()
}
