//! The blocks that wait for a ledger. They are kept beside the appends in flight, so that they outlast the gateway that took
//! them, and bind its twins too.
//!
//! A row loses its body once its block is posted or given up. A row that is missing was lost in a restore, and is put back from memory.

use trellis_books::{Block, Text};

use super::Books;
use super::tables::{decode, encode};
use super::working::exchange::UNPOSTED;
use crate::database::{Database, Result, Session};
use crate::error::Reply;

impl Books {
    /// Whether the customer is to be blocked as soon as a ledger closes.
    pub async fn is_block_waiting(&self, customer: &Text) -> Reply<bool> {
        let blocks = unposted(&self.database).await?;
        let (_, Some(row)) = self.customer_row(customer.clone()).await? else {
            return Ok(false);
        };
        Ok((blocks.iter()).any(|it| *it.customer() == row.profile.id && !it.is_met_by(&row)))
    }
}

/// For books that move to another database.
pub async fn copy_owed_blocks(source: &Database, target: &mut Session) -> Result<()> {
    for block in unposted(source).await? {
        let row = vec![block.id().as_str().into(), encode(&block).as_str().into()];
        let sql = "INSERT INTO owed_blocks VALUES ($1, $2) ON CONFLICT DO NOTHING";
        target.execute(sql, row).await?;
    }
    Ok(())
}

async fn unposted(database: &Database) -> Result<Vec<Block>> {
    let sql = format!("SELECT body {UNPOSTED}");
    let bodies: Vec<(String,)> = database.turn().await?.query(&sql, vec![]).await?;
    bodies.iter().map(|(body,)| decode(body)).collect()
}
