//! The blocks that wait for a ledger. They are kept beside the appends in flight, so that they outlast the gateway that took
//! them, and bind its twins too.
//!
//! A row loses its body once its block is posted or given up. A row that is missing was lost in a restore, and is put back from memory.

use trellis_books::{Block, OwedBlocks, Text};

use super::Books;
use super::tables::{decode, encode};
use crate::database::{Database, Result, Session};
use crate::error::Reply;

/// The clauses that select those which are not posted.
pub const UNPOSTED: &str = "FROM owed_blocks WHERE body IS NOT NULL";

impl Books {
    /// From now on, each writer on this database puts the block ahead of all else.
    pub async fn owe_block(&self, block: &Block) -> Result<()> {
        let mut session = self.database.turn().await?;
        keep(&mut session, block).await?;
        session.commit().await
    }

    /// Whether the customer is to be blocked as soon as a ledger closes.
    pub async fn is_block_waiting(&self, customer: &Text) -> Reply<bool> {
        let blocks = unposted(&self.database).await?;
        let (_, Some(row)) = self.customer_row(customer.clone()).await? else {
            return Ok(false);
        };
        Ok((blocks.iter()).any(|it| *it.customer() == row.profile.id && !it.is_met_by(&row)))
    }
}

/// Makes a writer owe the blocks that are `listed`, and no others but those that the database has lost. It lists those again.
pub async fn brief(
    session: &mut Session,
    listed: &mut Vec<Block>,
    owed: &mut OwedBlocks,
) -> Result<()> {
    let unlisted = owed.iter().filter(|it| !listed.contains(it));
    for block in Vec::from_iter(unlisted.cloned()) {
        match keep(session, &block).await? {
            true => listed.push(block),
            false => owed.forgive(&block),
        }
    }
    listed.iter().for_each(|it| owed.owe(it.clone()));
    Ok(())
}

/// Marks those of the `listed` blocks as posted that are no longer `owed`.
pub async fn note_posted(session: &mut Session, listed: &[Block], owed: &OwedBlocks) -> Result<()> {
    for block in listed {
        if !owed.contains(block) {
            let sql = "UPDATE owed_blocks SET body = NULL WHERE id = $1";
            session
                .execute(sql, vec![block.id().as_str().into()])
                .await?;
        }
    }
    Ok(())
}

/// For books that move to another database.
pub async fn copy_owed_blocks(source: &Database, target: &mut Session) -> Result<()> {
    for block in unposted(source).await? {
        keep(target, &block).await?;
    }
    Ok(())
}

async fn unposted(database: &Database) -> Result<Vec<Block>> {
    let sql = format!("SELECT body {UNPOSTED}");
    let bodies: Vec<(String,)> = database.turn().await?.query(&sql, vec![]).await?;
    bodies.iter().map(|(body,)| decode(body)).collect()
}

/// Returns whether it is still owed.
async fn keep(session: &mut Session, block: &Block) -> Result<bool> {
    let sql = "INSERT INTO owed_blocks VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET body = owed_blocks.body RETURNING body";
    let row = vec![block.id().as_str().into(), encode(block).as_str().into()];
    let (body,): (Option<String>,) = session.one(sql, row).await?;
    Ok(body.is_some())
}
