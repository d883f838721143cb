//! Whom the bulk deposits and the outputs of the genesis that wait will credit. Until then such a customer's balance and history are not whole.

use crate::database::{Result, Session};

/// No more of the deposits are read. Behind those, any customer may have one.
const MOST_READ: u64 = 2_000;

pub struct Awaited {
    /// Each deposit's customers, in JSON.
    payees: Vec<(String,)>,
    /// Until the books have read all of the genesis, any customer may have an output in it.
    lacks_a_chunk: bool,
}

impl Awaited {
    /// Those of the ledgers up to `ledger`.
    pub async fn load(session: &mut Session, ledger: u64, genesis_chunks: u64) -> Result<Awaited> {
        // This comes first, since a chunk counts as read only once its outputs are claimed.
        let sql = "SELECT 1 FROM progress WHERE chunks_read < $1";
        let unread = session.first::<()>(sql, vec![genesis_chunks.into()]);
        let lacks_a_chunk = unread.await?.is_some();
        let sql = "SELECT customers FROM (SELECT customers, ledger FROM deferred ORDER BY first_output LIMIT $2) AS oldest
            WHERE ledger <= $1";
        let params = vec![ledger.into(), MOST_READ.into()];
        let first = "SELECT '\"' || customer || '\"' FROM first_outputs WHERE customer IS NOT NULL LIMIT $1";
        let mut payees: Vec<(String,)> = session.query(first, vec![MOST_READ.into()]).await?;
        payees.extend(session.query(sql, params).await?);
        Ok(Awaited {
            payees,
            lacks_a_chunk,
        })
    }

    pub fn may_credit(&self, customer: &str) -> bool {
        // An id has no character that JSON would escape.
        let quoted = format!("\"{customer}\"");
        self.lacks_a_chunk
            || self.payees.len() as u64 >= MOST_READ
            || self.payees.iter().any(|(ids,)| ids.contains(&quoted))
    }
}
