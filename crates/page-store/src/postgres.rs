//! The private log in PostgreSQL.

use sqlx::postgres::PgArguments;
use sqlx::query::Query;
use sqlx::{PgPool, Row};
use trellis_ledger::encode;
use trellis_pages::{
    Answer, Call, Database, Entry, Failure, Incarnation, Lineage, PageName, Stored, Version,
};

use crate::columns::*;

/// The parameters that [`with_entry`] binds.
macro_rules! entry {
    () => {
        "ROW($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14)::private_entry"
    };
}

/// For the incarnation `$1`.
macro_rules! stored_pages {
    ($which:literal) => {
        concat!(
            "SELECT body, ARRAY(SELECT secret FROM private_keys WHERE page = name), ARRAY(SELECT body FROM private_flights WHERE page = name)
             FROM private_pages WHERE (SELECT private_incarnation($1)) IS NOT NULL AND ",
            $which
        )
    };
}

#[derive(Clone)]
pub struct Postgres(pub PgPool);

type Statement<'q> = Query<'q, sqlx::Postgres, PgArguments>;

impl Postgres {
    /// It makes the tables, for a migration to run.
    pub const SCRIPT: &str = include_str!("../sql/postgres.sql");

    async fn try_call(&self, call: &Call) -> Fallible<Answer> {
        let sql = concat!(
            "SELECT incarnation, (turn).tips, (turn).pages, (turn).promise, is_inserted, may_write, owed, twins, silences, steps
             FROM private_call($15, $16, $17, $18, $19, $20, ", entry!(), ")"
        );
        let row = with_entry(sql, call.entry.as_ref())
            .bind(call.process.0.cast_signed())
            .bind(encode(&call.in_step))
            .bind(call.wants_turn)
            .bind(epoch_bytes(call.promise))
            .bind(Vec::from_iter(
                call.ended_flights.iter().map(|it| it.0.to_vec()),
            ))
            .bind(i64::try_from(Call::RESERVATION_MS)?)
            .fetch_one(&self.0)
            .await?;
        let number = |name: &str| Fallible::Ok(u64::try_from(row.try_get::<i64, _>(name)?)?);
        let (twins, silences): (Vec<i64>, Vec<i64>) =
            (row.try_get("twins")?, row.try_get("silences")?);
        let twins = twins
            .into_iter()
            .zip(silences)
            .zip(row.try_get::<Vec<Bytes>, _>("steps")?);
        let mut answer = Answer {
            version: Version {
                incarnation: borsh::from_slice(row.try_get("incarnation")?)?,
                pages: number("pages")?,
            },
            tips: read_tips(row.try_get("tips")?)?,
            is_inserted: row.try_get("is_inserted")?,
            may_write: row.try_get("may_write")?,
            promise: read_epoch(row.try_get("promise")?)?,
            pages: Vec::new(),
            flights: Vec::new(),
            blocks: read_all(&row.try_get::<Vec<Bytes>, _>("owed")?)?,
            twins: twins
                .map(|((process, silent_ms), step)| read_twin(process, silent_ms, &step))
                .collect::<Fallible<_>>()?,
        };
        if let Some(top) = answer
            .tips
            .last()
            .filter(|it| !answer.is_inserted && Some(**it) > call.newest)
        {
            let newer = sqlx::query(stored_pages!(
                "name > $2 AND name <= $3 ORDER BY name LIMIT $4"
            ))
            .bind(encode(&answer.version.incarnation))
            .bind(call.newest.as_ref().map_or_else(Vec::new, name_bytes))
            .bind(name_bytes(top))
            .bind(i64::try_from(call.most_pages)?);
            answer.pages = self.stored(newer).await?;
        }
        if call.wants_all_flights {
            let all = sqlx::query_scalar("SELECT body FROM private_flights");
            answer.flights = read_all(&all.fetch_all(&self.0).await?)?;
        }
        Ok(answer)
    }

    async fn stored(&self, query: Statement<'_>) -> Fallible<Vec<Stored>> {
        let rows = query.fetch_all(&self.0).await?.into_iter();
        rows.map(|row| {
            let [secrets, flights] = [1, 2].map(|it| row.try_get::<Vec<Bytes>, _>(it));
            read_stored(row.try_get(0)?, &secrets?, &flights?)
        })
        .collect()
    }

    async fn try_lineages(
        &self,
        of: Incarnation,
        top: PageName,
        most: usize,
    ) -> Fallible<Vec<Lineage>> {
        // The second part fails in another incarnation, even if that has no page.
        let sql =
            "(SELECT name, parents FROM private_pages WHERE name <= $2 ORDER BY name DESC LIMIT $3)
                   UNION ALL SELECT '', '' WHERE private_incarnation($1) IS NULL";
        let query = sqlx::query_as(sql).bind(encode(&of)).bind(name_bytes(&top));
        let rows: Vec<(Bytes, Bytes)> = query.bind(i64::try_from(most)?).fetch_all(&self.0).await?;
        rows.iter()
            .map(|(name, parents)| read_lineage(name, parents))
            .collect()
    }
}

impl Database for Postgres {
    async fn call(&self, call: &Call) -> Result<Answer, Failure> {
        self.try_call(call).await.map_err(Failure::Database)
    }

    async fn lineages(
        &self,
        of: Incarnation,
        top: PageName,
        most: usize,
    ) -> Result<Vec<Lineage>, Failure> {
        (self.try_lineages(of, top, most).await).map_err(Failure::Database)
    }

    async fn pages(&self, of: Incarnation, names: &[PageName]) -> Result<Vec<Stored>, Failure> {
        let query = sqlx::query(stored_pages!("name = ANY ($2) ORDER BY name")).bind(encode(&of));
        let names = Vec::from_iter(names.iter().map(name_bytes));
        self.stored(query.bind(names))
            .await
            .map_err(Failure::Database)
    }

    async fn put_back(&self, into: Incarnation, entries: &[Entry]) -> Result<(), Failure> {
        for entry in entries {
            let sql = concat!(
                "SELECT private_insert(",
                entry!(),
                ") FROM private_incarnation($15)"
            );
            let insert = with_entry(sql, Some(entry)).bind(encode(&into));
            (insert.execute(&self.0).await).map_err(|it| Failure::Database(it.into()))?;
        }
        Ok(())
    }
}

fn with_entry<'q>(sql: &'static str, entry: Option<&Entry>) -> Statement<'q> {
    let (lineage, it) = (
        entry.map(|it| &it.page.lineage),
        entry.map(Columns::of).unwrap_or_default(),
    );
    sqlx::query(sql)
        .bind(lineage.map(|it| name_bytes(&it.name)))
        .bind(lineage.map(|it| tips_bytes(&it.parents)))
        .bind(entry.map(|it| &it.bytes))
        .bind(it.key_customers)
        .bind(it.key_epochs)
        .bind(it.key_contacts)
        .bind(it.key_secrets)
        .bind(it.ending_customers)
        .bind(it.ending_epochs)
        .bind(it.ending_contacts)
        .bind(it.block_ids)
        .bind(it.blocks)
        .bind(it.flight_ids)
        .bind(it.flights)
}
