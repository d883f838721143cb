//! A PostgreSQL database may also have other books in other schemas, and the firm's own tables beside these. Migrations drop the
//! tables that a restore of an older backup has left behind, and must touch nothing else.

use super::error::{DatabaseError, Result};
use super::session::Session;
use super::tallies;

/// The comment on each table that a migration may drop.
const MARK: &str = "Trellis keeps this table";
const FUNCTIONS: &str =
    "books_are_admitted books_must_be_admitted books_digest books_tally books_keep_erased";

/// With the migration that makes each. The older ones are never dropped or taken over.
fn droppable() -> impl Iterator<Item = (i64, &'static str)> {
    let own = ["tallies", "admission"].map(|name| (tallies::FIRST_VERSION, name));
    let unlogged = ["last_turn", "appends_in_flight"].map(|name| (1200, name));
    let tallied = tallies::with_versions().filter(|(since, _)| *since >= tallies::FIRST_VERSION);
    tallied.chain(own).chain(unlogged)
}

/// Fails if a migration that is not `done` would take a table of somebody else's.
pub async fn check(session: &mut Session, done: &[i64]) -> Result<()> {
    let sql = "SELECT 1 WHERE obj_description(to_regclass($1), 'pg_class') = $2";
    for (_, name) in droppable().filter(|(since, _)| !done.contains(since)) {
        let params = vec![name.into(), MARK.into()];
        if session.has_table(name).await? && session.first::<()>(sql, params).await?.is_none() {
            return Err(DatabaseError::Unfit(format!(
                "the books need the name {name}, which a table that is not theirs has; rename that, or move it to another schema"
            )));
        }
    }
    Ok(())
}

pub async fn mark(session: &mut Session) -> Result<()> {
    let comment = |(_, name)| format!("COMMENT ON TABLE {name} IS '{MARK}';");
    let sql = String::from_iter(droppable().map(comment));
    session.script(&sql).await.map(drop)
}

/// Gives what migrations have made to the role that owns the older tables, so that its other members can still use the books.
/// Where that is not allowed, it all stays this user's.
pub async fn hand_over(session: &mut Session) -> Result<()> {
    let tables = droppable().map(|(_, name)| format!("TABLE {name}"));
    let functions = FUNCTIONS.split(' ').map(|it| format!("FUNCTION {it}"));
    let give = |it| format!("EXECUTE 'ALTER {it} OWNER TO ' || keeper::text;");
    let steps = String::from_iter(tables.chain(functions).map(give));
    let sql = format!(
        "DO $$ DECLARE keeper regrole; BEGIN
             SELECT relowner INTO keeper FROM pg_class WHERE oid = 'posted_head'::regclass;
             IF pg_has_role(keeper, 'USAGE') THEN {steps} END IF;
         EXCEPTION WHEN insufficient_privilege THEN NULL; END $$"
    );
    session.script(&sql).await.map(drop)
}
