//! Truncated exponential backoff, for retries and for penalties.
//!
//! An honest peer fails now and then, and a faulty one fails every time. Waiting longer after each failure costs the
//! first a moment, and soon costs us next to nothing for the second. Time is in whatever unit the caller counts in,
//! such as milliseconds or ledgers.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;

#[derive(Clone, Copy)]
pub(crate) struct Backoff {
    pub first: u64,
    /// How many times longer each wait is than the one before.
    pub factor: u64,
    pub most: u64,
}

impl Backoff {
    /// The wait after a failure that follows this many `earlier` ones.
    pub fn wait(self, earlier: u32) -> u64 {
        let growth = self.factor.saturating_pow(earlier);
        self.first.saturating_mul(growth).min(self.most)
    }
}

/// The peers that are passed over for a while.
#[derive(Default)]
pub(crate) struct Penalties(BTreeMap<PublicKey, Penalty>);

struct Penalty {
    until: u64,
    remembered_until: u64,
    /// How often the peer has come back from a penalty, and failed again.
    relapses: u32,
}

impl Penalties {
    /// Begins a penalty, and returns its length. One fault often shows several times, so a penalty that is still running
    /// only begins anew.
    pub fn impose(&mut self, backoff: Backoff, peer: PublicKey, now: u64) -> u64 {
        self.forget_the_reformed(now);
        let last = self.0.get(&peer);
        let relapses = last.map_or(0, |it| it.relapses + u32::from(it.until <= now));
        let (length, longest) = (backoff.wait(relapses), backoff.most);
        let until = last.map_or(0, |it| it.until).max(now + length);
        let remembered_until = until + longest;
        self.0.insert(
            peer,
            Penalty {
                until,
                remembered_until,
                relapses,
            },
        );
        length
    }

    /// The penalties that are running at `now`, each with its end.
    pub fn ends_after(&self, now: u64) -> impl Iterator<Item = (&PublicKey, u64)> {
        let ends = self.0.iter().map(|(peer, it)| (peer, it.until));
        ends.filter(move |(_, until)| now < *until)
    }

    /// A peer starts afresh once it has behaved for as long as the longest penalty lasts.
    pub fn forget_the_reformed(&mut self, now: u64) {
        self.0.retain(|_, it| now < it.remembered_until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BACKOFF: Backoff = Backoff {
        first: 10,
        factor: 4,
        most: 500,
    };

    #[test]
    fn waits_grow_up_to_their_ceiling_however_many_failures_there_were() {
        assert_eq!(
            [0, 1, 2, 3, u32::MAX].map(|it| BACKOFF.wait(it)),
            [10, 40, 160, 500, 500]
        );
    }

    #[test]
    fn a_penalty_grows_only_for_a_peer_that_comes_back_and_soon_fails_again() {
        let (mut penalties, peer) = (Penalties::default(), PublicKey([1; 32]));
        let lengths = [0, 5, 15, 55, 715].map(|now| penalties.impose(BACKOFF, peer, now));
        assert_eq!(lengths, [10, 10, 40, 160, 10]);
    }
}
