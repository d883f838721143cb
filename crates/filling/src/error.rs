//! Why the tables cannot be filled or loaded.

pub type Result<T> = std::result::Result<T, FillError>;

#[derive(Debug, thiserror::Error)]
pub enum FillError {
    /// A fill that ends in this may have been committed. Read the cursor again.
    #[error("the database has failed: {0}")]
    Database(#[from] sqlx::Error),
    #[error("another gateway or a restore has moved the tables' cursor; read it again")]
    CursorMoved,
    #[error("{0} does not match the tables' cursor; restore the whole of one backup")]
    NotWhole(&'static str),
    #[error("the books have a table `{0}` that this program does not know; upgrade it")]
    UnknownTable(String),
}
