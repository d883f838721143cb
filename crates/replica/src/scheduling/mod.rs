//! The order in which a driver does the work around a replica. It is sans-I/O too, so the simulator runs what a node runs.

mod check_queue;
mod intake;
mod reading;

pub use check_queue::CheckQueue;
pub use intake::{Intake, Urgency};
pub use reading::{ReadingRate, WHOLE_SHARE, share_of_intake};
