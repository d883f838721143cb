//! Fills SQL's tables from a firm's posted books, behind the payments, and loads the books from them again.
//!
//! A write to a random page of a table that outgrows memory costs PostgreSQL more than all the rest of a payment. So a
//! **fill,** which is a run of ledgers, only appends:
//!
//! | Tables | Have | Why they stay cheap |
//! | --- | --- | --- |
//! | `filled_changes`, `filled_history` | Every change of every table of the books, and all of their history. They make `pg_dump` a whole backup | A fill adds one row to each |
//! | `filled_entries`, `filled_payments` | Columns for the views and for searches | They are partitioned into **parts** of 2²⁵ consecutive entries, and only the newest part's indexes are written |
//! | `filled_balances` | Each balance | A fill appends **versions,** and a **fold** on another connection merges those in the order of the table's pages |
//!
//! A caller adds tables of its own, such as those that staff search for reviews or payouts, with [`Fill::add`].
//!
//! A fill commits whole, with the [`Cursor`], and only if that has not moved. So the views always show the books as one ledger
//! left them, and twins may both try. `journal/filling-sql.md` has the alternatives and their figures.
//!
//! ```text
//! Filler::cursor ─▶ Filler::prepare ─▶ Filler::write        Filler::fold_balances, beside them
//!
//! Loading::begin ─▶ Loading::next, until the books are whole
//! ```

mod block;
mod checking;
mod cursor;
mod error;
mod fill;
mod filler;
mod loading;
mod postgres;
mod projections;
mod rows;
mod sqlite;
#[cfg(test)]
mod tests;

pub use cursor::Cursor;
pub use error::FillError;
pub use fill::Fill;
pub use filler::Filler;
pub use loading::{Loaded, Loading};
pub use rows::{Columns, Rows};
