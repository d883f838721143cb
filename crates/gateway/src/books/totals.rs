//! What accounts with very many outputs came to, when they were added up outside the lock for signing.
//!
//! Each sum serves the next transaction that needs it. It only chooses between two refusals, so one that is a moment old will do.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::rows::Account;

/// A sum that no transaction has taken in this time was for an order that has been given up.
const LIFE: Duration = Duration::from_secs(2);

pub struct Total {
    pub units: u128,
    /// Otherwise the account has at least that much.
    pub is_whole: bool,
}

#[derive(Default)]
pub struct Totals(Mutex<HashMap<Account, (Total, Instant)>>);

impl Totals {
    pub fn put(&self, account: Account, total: Total) {
        let mut totals = self.0.lock();
        totals.retain(|_, (_, at)| at.elapsed() < LIFE);
        totals.insert(account, (total, Instant::now()));
    }

    pub fn take(&self, account: &Account) -> Option<Total> {
        let (total, at) = self.0.lock().remove(account)?;
        (at.elapsed() < LIFE).then_some(total)
    }
}
