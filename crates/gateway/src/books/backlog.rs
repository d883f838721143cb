//! What is waiting, for `/v1/status` and the metrics.

use trellis_books::records::Deposit;
use trellis_books::rows::Address;

use super::Books;
use super::tables::{decode, find};
use crate::database::Result;

/// So that a flood of deposits cannot make the status slow.
const MAX_COUNTED: u64 = 10_000;

impl Books {
    /// How many of the oldest 10,000 unswept deposits are at addresses of earlier seeds.
    pub async fn deposits_under_old_seeds(&self) -> Result<u64> {
        let newest = self.seeds().newest();
        if newest == 0 {
            return Ok(0);
        }
        let mut session = self.database.read().await?;
        let sql = "SELECT body FROM posted_deposits ORDER BY id LIMIT $1";
        let rows: Vec<(String,)> = session.query(sql, vec![MAX_COUNTED.into()]).await?;
        let owners = rows
            .iter()
            .map(|(body,)| Ok(decode::<Deposit>(body)?.address));
        let owners = owners.collect::<Result<Vec<_>>>()?;
        let addresses: Vec<Address> = find(&mut session, &owners).await?;
        let old = std::collections::HashSet::<_>::from_iter(
            addresses
                .iter()
                .filter(|it| it.seed < newest)
                .map(|it| it.address),
        );
        Ok(owners.iter().filter(|it| old.contains(it)).count() as u64)
    }
}
