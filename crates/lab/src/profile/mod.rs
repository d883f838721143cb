//! Where the time went: the table that every run ends with.
//!
//! | module | has |
//! | --- | --- |
//! | `machine`, `arrivals` | What a host notes: how its processors spent their time, and when its nodes had each ledger |
//! | `limit` | The least time that distance allows |
//! | `nodes` | What nodes spent, and why one was last |
//! | `phase` | All hosts' notes as one column for each phase |
//! | `table` | Those columns for a person |

mod arrivals;
mod limit;
mod machine;
mod nodes;
mod phase;
mod table;

pub use arrivals::Arrivals;
pub use machine::{Machine, watch_machine};
pub use phase::{PhaseProfile, Sources};
pub use table::print;

/// The value that this share of them do not pass, or 0 if there are none.
fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    let rank = (share * values.len() as f64).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or(0.0)
}
