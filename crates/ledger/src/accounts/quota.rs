//! How many entries an account may have open. Every node keeps them in memory and in its snapshots, at up to 500 bytes each.

use std::cell::OnceCell;

use super::account::{Account, Accounts, MAX_OPEN_ENTRIES};
use crate::PublicKey;

/// How many entries the accounts of one sponsor can have open together. Otherwise its 32 accounts could hold 1 GB.
pub const MAX_SPONSORED_ENTRIES: usize = 2 * MAX_OPEN_ENTRIES;
/// An account can have this many open whatever its sponsor's other accounts do, so that none can shut another out.
pub const ASSURED_ENTRIES: usize = 2_048;

/// The bounds on one account, while one of its appends is taken.
pub(super) struct Quota {
    pub address: PublicKey,
    /// All accounts of its sponsor. Finding them takes a pass over every account, so it is done at most once an append.
    family: OnceCell<Vec<PublicKey>>,
}

impl Quota {
    pub fn of(address: PublicKey) -> Quota {
        let family = OnceCell::new();
        Quota { address, family }
    }

    pub fn is_exceeded(&self, accounts: &Accounts) -> Option<bool> {
        let account = accounts.get(&self.address)?;
        let sponsored = || {
            let family = self.family.get_or_init(|| family_of(account, accounts));
            let members = family.iter().filter_map(|address| accounts.get(address));
            members.map(Account::open_entries).sum::<usize>()
        };
        let own = account.open_entries();
        Some(own > MAX_OPEN_ENTRIES || own > ASSURED_ENTRIES && sponsored() > MAX_SPONSORED_ENTRIES)
    }
}

/// A firm that is admitted under an expelled one's name is another sponsor.
fn family_of(account: &Account, accounts: &Accounts) -> Vec<PublicKey> {
    let own = &account.profile.origin;
    let family = accounts.iter().filter(|(_, it)| {
        let origin = &it.profile.origin;
        (&origin.sponsor, origin.admission) == (&own.sponsor, own.admission)
    });
    family.map(|(address, _)| *address).collect()
}
