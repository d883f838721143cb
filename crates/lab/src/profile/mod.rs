//! Where the time went: the table that every run ends with.
//!
//! | module | has |
//! | --- | --- |
//! | `limit` | The least time that distance allows |
//! | `nodes` | What nodes spent, and why one was last |
//! | `phase` | All hosts' notes as one column for each phase |
//! | `table` | Those columns for a person |

mod limit;
mod nodes;
mod phase;
mod quantile;
mod table;

pub use phase::{PhaseProfile, Sources};
pub use table::print;
