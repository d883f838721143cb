//! The way back: the books as of a cursor, for an empty folder.

use trellis_books::rows::Head;
use trellis_books::{Posted, Tables};

use crate::cursor::Cursor;
use crate::error::{FillError, Result};
use crate::filler::Filler;

/// Blocks never change, so it holds no transaction, and a twin may go on filling meanwhile.
pub struct Loading {
    filler: Filler,
    cursor: Cursor,
    blocks: u64,
    checksum: u128,
}

pub enum Loaded {
    /// Apply these in the order in which they come.
    More(Box<Tables>, Vec<Posted>),
    /// All has come, and matched its checksum. The books must not be used before this. Empty tables have no head.
    Whole(Option<Box<Head>>),
}

impl Loading {
    pub async fn begin(filler: &Filler) -> Result<Loading> {
        Ok(Loading {
            filler: filler.clone(),
            cursor: filler.cursor().await?,
            blocks: 0,
            checksum: 0,
        })
    }

    /// How many blocks have come, and of how many.
    pub fn progress(&self) -> (u64, u64) {
        (self.blocks, self.cursor.blocks)
    }

    pub async fn next(&mut self) -> Result<Loaded> {
        if self.blocks == self.cursor.blocks {
            return match self.checksum == self.cursor.checksum {
                true => Ok(Loaded::Whole(self.cursor.head.clone().map(Box::new))),
                false => Err(FillError::NotWhole("filled_changes or filled_history")),
            };
        }
        let block = self.filler.block(self.blocks).await?;
        let more = Loaded::More(block.changes()?.into(), block.posted()?);
        self.blocks += 1;
        self.checksum = block.checksum_after(self.checksum);
        Ok(more)
    }
}
