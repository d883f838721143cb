//! Whole networks of slots, on a simulated clock.

mod chaos;
mod delays;
mod graphs;
mod liars;
mod network;
