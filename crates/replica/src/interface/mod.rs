//! What a driver gives a replica, and what it gets back.

pub(crate) mod answer;
pub(crate) mod config;
pub(crate) mod halt;
pub(crate) mod io;
pub(crate) mod joining;
pub(crate) mod status;
