//! Gateways on real databases beside the nodes, and the load, faults and check of a run that goes through them.
//!
//! | module | has |
//! | --- | --- |
//! | `terms`, `script` | Customers and money, and every order of the run |
//! | `premises`, `tls`, `faults`, `usage`, `spending` | Each firm's processes and links, what befalls them, and what they cost |
//! | `back_end`, `record` | Each firm's own programs, and what they are told |
//! | `opening`, `dispatch` | Loading the customers, and then the open loop |
//! | `check` | The replay of the accounts, and the promises |
//! | `scheme` | One host's part of all that, in order |
//! | `timings`, `outcome` | What that host hands back |
//! | `waits`, `figures` | The report on all hosts |

mod back_end;
mod check;
mod dispatch;
mod faults;
mod figures;
mod opening;
mod outcome;
mod patience;
mod premises;
mod record;
mod scheme;
mod script;
mod spending;
mod terms;
mod threads;
mod timings;
mod tls;
mod usage;
mod waits;

#[cfg(test)]
mod tests;

pub use figures::Figures;
pub use outcome::{Outcome, judge};
pub use scheme::Scheme;
pub use spending::GatewaySpending;
