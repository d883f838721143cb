//! Reading all rows of a table, a page at a time, as JSON that either database can take.

use super::{Cell, Result, Session};

const ROWS_IN_A_PAGE: u64 = 2_000;

pub struct WholeTable {
    /// Gives the next page, and for SQLite its last `rowid`.
    sql: String,
    next: u64,
}

#[derive(sqlx::FromRow)]
struct Page {
    json: String,
    #[sqlx(try_from = "Cell")]
    last: Option<u64>,
}

impl WholeTable {
    /// Read each to its end before the next is opened.
    pub async fn open(session: &mut Session, table: &str) -> Result<WholeTable> {
        let sql = if session.either(true, false) {
            let cursor =
                "CLOSE ALL; DECLARE whole_table NO SCROLL CURSOR FOR SELECT to_json(it)::text";
            session
                .script(&format!("{cursor} FROM {table} AS it"))
                .await?;
            format!("FETCH {ROWS_IN_A_PAGE} FROM whole_table")
        } else {
            let sql =
                r#"SELECT group_concat(printf('%Q, "%w"', name, name)) FROM pragma_table_info($1)"#;
            let (fields,): (String,) = session.one(sql, vec![table.into()]).await?;
            format!(
                "SELECT json_group_array(json_object({fields})) AS json, MAX(position) AS last
                 FROM (SELECT rowid AS position, * FROM {table} WHERE rowid >= $1 ORDER BY rowid LIMIT {ROWS_IN_A_PAGE})"
            )
        };
        Ok(WholeTable { sql, next: 0 })
    }

    /// An array of objects.
    pub async fn next_page(&mut self, session: &mut Session) -> Result<Option<String>> {
        if session.either(true, false) {
            let rows: Vec<(String,)> = session.query(&self.sql, vec![]).await?;
            let rows = Vec::from_iter(rows.into_iter().map(|it| it.0));
            return Ok((!rows.is_empty()).then(|| format!("[{}]", rows.join(","))));
        }
        let Page { json, last } = session.one(&self.sql, vec![self.next.into()]).await?;
        self.next = last.map_or(self.next, |it| it + 1);
        Ok(last.map(|_| json))
    }
}
