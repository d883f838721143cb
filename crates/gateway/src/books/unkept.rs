//! A ledger that a gateway has answered from, and that was not saved when it died.
//!
//! If a restart of the network gives up only such ledgers, the saved books fit the new chain. Only the promise then shows that
//! answers were lost, and the firm must be told of that as of any others.

use trellis_books::rows::Stage;
use trellis_ledger::Header;

use super::loading::read_head;
use crate::database::{Result, Session};

#[derive(Clone, Copy)]
pub struct Unkept {
    ledger: u64,
    close_time_ms: u64,
}

impl Unkept {
    pub async fn read(session: &mut Session) -> Result<Option<Unkept>> {
        let head = read_head(session).await?;
        let sql =
            "SELECT ledger, close_time_ms FROM promise WHERE ledger > $1 AND close_time_ms > $2";
        let params = vec![head.last.sequence.into(), head.close_time_ms.into()];
        let found: Option<(i64, i64)> = session.first(sql, params).await?;
        let found = found.filter(|_| head.stage == Stage::Live);
        Ok(found.map(|(ledger, close_time_ms)| Unkept {
            ledger: ledger.unsigned_abs(),
            close_time_ms: close_time_ms.unsigned_abs(),
        }))
    }

    /// Whether no chain can have both this and the ledger with that `header`.
    pub fn excludes(self, header: &Header) -> bool {
        header.sequence <= self.ledger && header.close_time_ms > self.close_time_ms
    }
}
