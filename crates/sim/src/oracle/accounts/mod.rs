//! Settlement accounts, by rules written out again from section 12 of `docs/protocol.md`. Only the byte formats are shared
//! with the ledger, so a mistake in its rules cannot hide itself. The simulator and the lab's check both use these.
//!
//! There are two checks. An [`AccountModel`] works out what each ledger must do, down to the order of its events. An
//! [`Audit`](audit::Audit) reads what ledgers say they did, as a gateway would, and holds that to the promises. So it also catches a
//! rule that is wrong in the protocol itself.

mod admission;
mod audit;
mod facts;
mod form;
mod model;
mod settling;

pub use admission::Obstacle;
pub use facts::{Fact, facts_of};
pub use form::{growth_of, transfer_as_payment};
pub use model::AccountModel;
