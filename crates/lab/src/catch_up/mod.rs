//! `trellis-lab catch-up`: a run that begins at the end of a long history, with one validator still before it.
//!
//! The latecomer is down at first, and is then started on two cores. Clients never turn to it, so all the waits that
//! they measure are the healthy nodes'. Any plan can have a latecomer, on one host or many.

mod figures;
mod history;
mod orders;

pub use figures::{Arrival, Figures, await_arrival};
pub use history::{make_history, make_rest};
