//! Why an exchange did not end.

use std::error::Error;

use crate::page::PageName;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// A page may have been committed all the same. The next exchange that succeeds tells.
    #[error("the database has failed: {0}")]
    Database(#[source] Box<dyn Error + Send + Sync>),
    /// The write may or may not be on disk, so the folder and the [`Log`](crate::Log) must be opened again.
    #[error("the gateway's folder has failed: {0}")]
    Folder(#[source] Box<dyn Error + Send + Sync>),
    #[error(
        "page {} of the private log is damaged in the gateway's folder; move the folder away, and it is loaded again from the database",
        .0.height
    )]
    Damaged(PageName),
}
