//! Crediting the outputs of the genesis, which no ledger shows.
//!
//! The books keep them all, since an address is known to be a customer's only once that customer exists. An output is then
//! *claimed*, and is credited as soon as `crate::past` has made sure that no earlier books have spent it.

use std::collections::HashSet;

use serde_json::json;
use trellis_client::api::Address;
use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, Genesis, Output};

use super::rescan::{FIRST_OUTPUT_NUMBER, entered_first_outputs};
use super::{Posting, holders_of};
use crate::books::rows::OutputRow;
use crate::books::{Books, doubts, lock_for_posting};
use crate::database::{DatabaseError, Result, Session};

const CLAIMED_AT_ONCE: u64 = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OtherBooks {
    NoSign,
    /// The books cannot tell, as after an upgrade from version 0.1.0 or a start of the machine.
    Possible,
    Shown,
}

impl Books {
    /// The next chunk of the genesis that the books need.
    pub async fn unread_chunk(&self) -> Result<Option<u64>> {
        let sql = "SELECT chunks_read FROM progress";
        let (read,): (i64,) = self.database.read().await?.one(sql, vec![]).await?;
        Ok(Some(read.unsigned_abs()).filter(|read| *read < self.genesis_chunks()))
    }

    pub fn is_chunk(&self, index: u64, bytes: &[u8]) -> bool {
        self.genesis.chunks.get(index as usize) == Some(&Genesis::chunk_hash(bytes))
    }

    /// `bytes` must have passed [`Books::is_chunk`]. Reading a chunk twice does no harm.
    pub async fn read_chunk(&self, index: u64, bytes: &[u8]) -> Result<()> {
        let numbered = (index * GENESIS_CHUNK_OUTPUTS..).zip(bytes.as_chunks().0);
        let (mut rows, mut owners) = (Vec::new(), Vec::new());
        for (number, bytes) in numbered {
            let output = Output::from_bytes(bytes);
            if output.amount > 0 {
                let address = Address(output.owner);
                rows.push(
                    json!({ "number": number, "address": address, "output": hex::encode(bytes) }),
                );
                owners.push(address);
            }
        }
        // Each statement commits by itself, so a customer who is created meanwhile is seen here, or sees these rows.
        let mut session = self.database.write().await?;
        (session.upsert("first_outputs", &rows, "ON CONFLICT DO NOTHING")).await?;
        claim_first_outputs(&mut session, owners).await?;
        let sql = "UPDATE progress SET chunks_read = chunks_read + 1 WHERE chunks_read = $1";
        session.execute(sql, vec![index.into()]).await
    }

    /// The next few of those that wait to be credited, by rising number from `first` on.
    pub async fn claimed_first_outputs(&self, first: u64) -> Result<Vec<OutputRow>> {
        let sql = "SELECT number, output FROM first_outputs WHERE customer IS NOT NULL AND number >= $2 ORDER BY number LIMIT $1";
        let mut session = self.database.read().await?;
        let rows: Vec<(i64, String)> = session
            .query(sql, vec![CLAIMED_AT_ONCE.into(), first.into()])
            .await?;
        let mut outputs = Vec::new();
        for (number, text) in rows {
            let damaged = |_| DatabaseError::Unexpected("a damaged output of the genesis".into());
            let bytes = hex::FromHex::from_hex(text).map_err(damaged)?;
            outputs.push((number.unsigned_abs(), Output::from_bytes(&bytes)));
        }
        let owners = outputs.iter().map(|(_, output)| output.owner).collect();
        let holders = holders_of(&mut session, owners).await?;
        let to_row = |(number, output): (u64, Output)| {
            let holder = holders.get(&output.owner)?;
            Some(OutputRow::free(
                number,
                (holder.id.clone(), holder.seed),
                output,
            ))
        };
        Ok(outputs.into_iter().filter_map(to_row).collect())
    }

    /// The numbers of those that a rescan has credited.
    pub async fn credited_first_outputs(&self, rows: &[OutputRow]) -> Result<HashSet<u64>> {
        entered_first_outputs(&mut self.database.read().await?, rows).await
    }

    /// What the alarms say of other books under the same seed.
    pub async fn other_books(&self) -> Result<OtherBooks> {
        let doubts = doubts::read(&mut self.database.read().await?).await?;
        Ok(match doubts.doubted_ms {
            None => OtherBooks::NoSign,
            Some(_) if doubts.has_lost == 0 => OtherBooks::Possible,
            Some(_) => OtherBooks::Shown,
        })
    }

    /// Credits the `unspent` ones, unless a twin or a rescan has. The `spent` ones are left to a rescan.
    pub async fn settle_first_outputs(
        &self,
        mut unspent: Vec<OutputRow>,
        spent: Vec<u64>,
    ) -> Result<()> {
        let mut session = self.database.transaction().await?;
        lock_for_posting(&mut session).await?;
        self.check_not_moved(&mut session).await?;
        let settled = unspent.iter().map(|row| row.number).chain(spent);
        session
            .delete(FIRST_OUTPUT_NUMBER, settled.collect())
            .await?;
        let entered: HashSet<u64> = entered_first_outputs(&mut session, &unspent).await?;
        unspent.retain(|row| !entered.contains(&row.number));
        session.insert("outputs", &unspent).await?;
        let mut posting = Posting::new(self, &mut session, unspent.clone(), Vec::new()).await?;
        unspent
            .iter()
            .for_each(|row| posting.enter_first_output(row));
        posting.write_entries(&mut session).await?;
        session.commit().await
    }
}

/// Call it whenever the books have learned that `addresses` may be customers'.
pub async fn claim_first_outputs(session: &mut Session, addresses: Vec<Address>) -> Result<()> {
    let rows = Vec::from_iter(addresses.iter().map(|it| json!({ "address": it })));
    let sql = "UPDATE first_outputs SET customer = (SELECT id FROM addresses WHERE address = first_outputs.address)
        WHERE address IN (SELECT address FROM given)";
    session.execute_given("first_outputs", &rows, sql).await
}
