//! Finding the appends that books have posted already, in a chain that is read from their account's opening or a checkpoint.
//!
//! An append of a lost ledger is still valid after a restart of the network. If the new chain accepts it again, it is in a later
//! ledger than the lost appends that followed it, and yet it is older than those.

use trellis_books::rows::Head;
use trellis_ledger::accounts::Effect;
use trellis_ledger::{Hash, Ledger};

pub struct Repeats<'a> {
    head: &'a Head,
    network: Hash,
    lifetime_ms: u64,
    /// The books remember only their last appends. From the first of those on, any that they do not know is new.
    is_remembered: bool,
}

impl<'a> Repeats<'a> {
    /// For the ledgers after those that left the books at `from`.
    pub fn new(head: &'a Head, from: &Head, network: Hash, lifetime_ms: u64) -> Repeats<'a> {
        let last = from.account.as_ref().and_then(|it| it.recent.back());
        let is_remembered = (head.account.iter())
            .all(|it| it.remembers_all() || last.is_some_and(|last| it.recent.contains(last)));
        Repeats {
            head,
            network,
            lifetime_ms,
            is_remembered,
        }
    }

    /// Whether the account's last action in the next `ledger` is one that the books have posted.
    pub fn are_in(&mut self, ledger: &Ledger) -> bool {
        let (head, mut is_repeat) = (self.head, false);
        for effect in ledger.effects(&self.network) {
            if let Effect::Applied { payment, .. } = effect
                && payment.account() == Some(head.address)
            {
                let id = payment.id(&self.network);
                let is_known = head.account.iter().any(|it| it.has_accepted(&id));
                // An append expires one lifetime after the last ledger that its author had posted.
                let is_older = payment.expiry_ms() < head.close_time_ms + self.lifetime_ms;
                self.is_remembered |= is_known;
                is_repeat = is_known || is_older && !self.is_remembered;
            }
        }
        is_repeat
    }
}
