//! Why the store cannot go on.

use std::io;

use borsh::BorshDeserialize;

pub type Result<T> = std::result::Result<T, StoreError>;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the books' folder cannot be used: {0}")]
    Disk(#[from] io::Error),
    #[error("the books' embedded store has failed: {0}")]
    Embedded(#[from] fjall::Error),
    #[error(
        "the books' folder is damaged: {0}; replace it with a checkpoint, or delete it to have it loaded again"
    )]
    Damaged(String),
    #[error("the books' folder has the format {0}, which this program cannot read; upgrade it")]
    OtherFormat(u32),
    #[error("an earlier save has failed; open the books again")]
    Stopped,
    #[error("the folder has books already")]
    NotEmpty,
    #[error("a note's key has {0} bytes, which is too many")]
    LongKey(usize),
}

pub fn damaged(what: impl ToString) -> StoreError {
    StoreError::Damaged(what.to_string())
}

pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    borsh::from_slice(bytes)
        .map_err(|_| damaged(format!("a {} is garbled", std::any::type_name::<T>())))
}
