//! The wallet's pure parts. The `trellis` program's tests run the whole of it against real nodes.

mod amounts_are_exact;
mod purse_follows_demand;
