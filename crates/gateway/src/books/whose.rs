//! Telling a gateway's own books from others, by what they record of their owner.

use trellis_ledger::{Genesis, Hash};

use super::tables::decode;
use crate::database::{DatabaseError, Result, Session};
use crate::keys::Keys;

pub(super) struct Whose<'a> {
    pub network: Hash,
    pub firm: &'a str,
    /// Those of the first seed.
    pub keys: &'a Keys,
}

impl Whose<'_> {
    /// In what, if books that record these are another's.
    pub fn differs_from(&self, firm: &str, key: &str, genesis: &Genesis) -> Option<&'static str> {
        [
            (genesis.hash() == self.network, "network"),
            (firm == self.firm, "firm"),
            (key == self.keys.identity().public().address(), "seed"),
        ]
        .into_iter()
        .find_map(|(is_same, what)| (!is_same).then_some(what))
    }

    /// Fails if new books would be made in the first schema of PostgreSQL's search path, though a later one has this owner's.
    pub async fn refuse_second_books(&self, session: &mut Session) -> Result<()> {
        if session.either(false, true) || session.has_table("_sqlx_migrations").await? {
            return Ok(());
        }
        // A user need not be allowed to read the catalog, if there is nothing to look for.
        let any = "SELECT 1 FROM unnest((current_schemas(false))[2:]) AS later
            WHERE has_table_privilege(to_regclass(quote_ident(later) || '.network'), 'SELECT')";
        if !session.finds(any).await? {
            return Ok(());
        }
        let readable = "SELECT quote_ident(nspname) FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
            WHERE nspname = ANY ((current_schemas(false))[2:]) AND relname = 'network' AND relkind = 'r'
            AND has_table_privilege(pg_class.oid, 'SELECT') AND 3 = (SELECT count(*) FROM pg_attribute
                WHERE attrelid = pg_class.oid AND attname IN ('firm', 'gateway_key', 'genesis'))";
        for (schema,) in session.query::<(String,)>(readable, vec![]).await? {
            let sql = format!(
                "SELECT concat(firm), concat(gateway_key), concat(genesis) FROM {schema}.network"
            );
            let rows: Vec<(String, String, String)> = session.query(&sql, vec![]).await?;
            if rows.iter().any(|(firm, key, genesis)| {
                decode(genesis).is_ok_and(|it| self.differs_from(firm, key, &it).is_none())
            }) {
                return Err(DatabaseError::Unfit(format!(
                    "this gateway's books are in the schema {schema}, but another comes before that in the search path; put {schema} first, as with ALTER ROLE ... SET search_path"
                )));
            }
        }
        Ok(())
    }
}
