//! The two copies of a firm's private log. `trellis-pages` says what each must do, and has all the rules.
//!
//! | Copy | Here | Keeps |
//! | --- | --- | --- |
//! | [`Database`](trellis_pages::Database) | [`Postgres`], [`Sqlite`] | The tables `private_…`. On PostgreSQL a turn is one call of a function |
//! | [`Folder`](trellis_pages::Folder) | [`DiskFolder`] | Pages in fjall, which only appends. Keys and phone numbers in a flat file, in which an erasure overwrites them |

mod columns;
mod folder;
mod postgres;
mod sqlite;
#[cfg(test)]
mod tests;

pub use folder::{Claims, DiskFolder};
pub use postgres::Postgres;
pub use sqlite::Sqlite;
