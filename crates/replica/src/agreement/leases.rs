//! Between whom we relay, and how much.
//!
//! We cannot tell a node that is nearly cut off from a liar that tells every peer so. Unbounded, a few of those would
//! have every node repeat every message to each of them, and theirs to everyone. So those who ask share one budget.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;

use crate::Now;
use crate::credit::Credit;

const LEASE_MS: u64 = 20_000;
/// Enough to carry all of one validator's traffic, both ways, among 130.
const COPIES_A_SECOND: u64 = 800;
/// A slot's messages come together, so a share may be saved up for this long.
const SAVED_MS: u64 = 3_000;

#[derive(Default)]
pub(super) struct Leases {
    /// For each node, to whom its words are passed on.
    by_speaker: BTreeMap<PublicKey, BTreeMap<PublicKey, Lease>>,
    shares: Shares,
}

/// Until when each end wants it. They are kept apart, so that a liar cannot move another's lease onto its own share.
#[derive(Default)]
struct Lease {
    listener_ms: u64,
    speaker_ms: u64,
}

#[derive(Default)]
struct Shares(BTreeMap<PublicKey, Share>);

struct Share {
    asked_ms: u64,
    copies: Credit,
}

impl Shares {
    fn pay(&mut self, now: Now, asker: &PublicKey) -> bool {
        let rate = COPIES_A_SECOND.div_ceil(self.0.len().max(1) as u64);
        let Some(share) = self.0.get_mut(asker) else {
            return false;
        };
        share.copies.earn(now, rate, SAVED_MS);
        share.copies.spend(1, 0)
    }
}

impl Leases {
    /// `asker` cannot hear `node`. If we can, its words go there too: that end may have a quorum without the asker, and
    /// so never ask for itself.
    pub fn grant(&mut self, now: Now, asker: PublicKey, node: PublicKey, both_ways: bool) {
        let fresh = Share {
            asked_ms: 0,
            copies: Credit::full(now),
        };
        self.shares.0.entry(asker).or_insert(fresh).asked_ms = now.steady_ms;
        let until_ms = now.steady_ms + LEASE_MS;
        self.by_speaker
            .entry(node)
            .or_default()
            .entry(asker)
            .or_default()
            .listener_ms = until_ms;
        if both_ways {
            self.by_speaker
                .entry(asker)
                .or_default()
                .entry(node)
                .or_default()
                .speaker_ms = until_ms;
        }
    }

    /// Whether `asker` can still afford one copy.
    pub fn pay(&mut self, now: Now, asker: &PublicKey) -> bool {
        self.shares.pay(now, asker)
    }

    /// Those who are to get one message of `speaker`, which came by way of `from`. Their copies are paid for.
    pub fn listeners(&mut self, now: Now, speaker: &PublicKey, from: &PublicKey) -> Vec<PublicKey> {
        let Some(leases) = self.by_speaker.get_mut(speaker) else {
            return Vec::new();
        };
        let (shares, lasts) = (&mut self.shares, |until_ms| until_ms > now.steady_ms);
        shares.0.retain(|_, share| lasts(share.asked_ms + LEASE_MS));
        leases.retain(|_, lease| lasts(lease.listener_ms.max(lease.speaker_ms)));
        let paid = leases.iter().filter(|(listener, lease)| {
            *listener != from
                && (lasts(lease.listener_ms) && shares.pay(now, listener)
                    || lasts(lease.speaker_ms) && shares.pay(now, speaker))
        });
        let listeners = paid.map(|(listener, _)| *listener).collect();
        if leases.is_empty() {
            self.by_speaker.remove(speaker);
        }
        listeners
    }
}
