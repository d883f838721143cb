//! The wallet's pure parts. The `trellis` program's tests run the whole of it against real nodes.

mod amounts_are_exact;
mod hedges_are_timely_and_few;
mod purse_follows_demand;
