//! Gateways on real databases beside the nodes, and the load, faults and check of a run that goes through them.
//!
//! | module | has |
//! | --- | --- |
//! | `terms`, `script` | Customers and money, and every order of the run |
//! | `premises`, `faults`, `usage` | Each firm's processes and links, what befalls them, and what they cost |
//! | `back_end`, `record` | Each firm's own programs, and what they are told |
//! | `opening`, `dispatch` | Loading the customers, and then the open loop |
//! | `check` | The replay of the accounts, and the promises |
//! | `waits`, `figures` | The report |
//! | `scheme` | All of that, in order |

mod back_end;
mod check;
mod dispatch;
mod faults;
mod figures;
mod opening;
mod patience;
mod premises;
mod record;
mod scheme;
mod script;
mod terms;
mod threads;
mod usage;
mod waits;

#[cfg(test)]
mod tests;

pub use figures::Figures;
pub use scheme::{Outcome, Scheme};
