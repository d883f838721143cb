//! Work that the driver runs on other threads, so that no vote waits for it.

pub(crate) mod fetched;
pub(crate) mod funding;
pub(crate) mod map_history;
pub(crate) mod recall;
pub(crate) mod safety_check;
pub(crate) mod serving_history;
