//! The rules that hold for every component: what a peer's firm may cost in time and disk, and how a message travels.

pub(super) mod carrying;
pub(super) mod charging;
pub(super) mod disk_shares;
pub(super) mod piggyback;
