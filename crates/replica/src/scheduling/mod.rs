//! The order in which a node works for its peers and clients. It is sans-I/O, so the simulator runs what a node runs.
//!
//! ```text
//! socket -> reading -> intake -> scheduler -> replica -> check_queue
//!                                    ^           |
//!                                    +- shares <-+ cost
//! ```

mod check_queue;
mod cost;
mod intake;
mod reading;
mod round_robin;
mod scheduler;
mod shares;

pub use check_queue::CheckQueue;
pub use cost::Class;
pub(crate) use cost::Cost;
pub use intake::{Intake, Urgency};
pub use reading::{ReadingRate, WHOLE_SHARE, share_of_intake};
pub use scheduler::{Scheduler, Source};
pub use shares::Shares;
