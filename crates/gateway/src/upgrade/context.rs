//! What every step of the upgrade works with.

use crate::account::Network;
use crate::books::Opening;
use crate::database::Database;
use crate::seeds::Seeds;

/// What to do about books that may have been restored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfInDoubt {
    Refuse,
    /// An operator says that they are the newest.
    GoOn,
    /// An operator says that there were newer ones.
    AssumeLoss,
}

pub struct Upgrade<'a> {
    pub network: Network<'a>,
    pub database: &'a Database,
    pub seeds: Seeds,
    pub opening: Opening,
    /// The last ledger before the network's first account. An old gateway may have misread any later one.
    pub before_accounts: u64,
    /// Only a ledger that closed since shows that no later books have paid.
    pub began_ms: u64,
}
