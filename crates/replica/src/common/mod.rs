//! What two components share, since neither may use the other. The router passes it between them.

pub(crate) mod bodies;
pub(crate) mod commits;
pub(crate) mod progress;
pub(crate) mod seal_book;
pub(crate) mod stranded;
