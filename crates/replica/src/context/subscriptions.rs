//! Relay subscriptions: whose messages we pass on to whom, and how many.
//!
//! We cannot tell a node that is nearly cut off from a liar that tells every peer so. Unbounded, a few of those would
//! have every node repeat every message to each of them, and theirs to everyone. So all subscribers share one budget.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;

use super::limits::{
    MAX_RELAY_WAIT_MS, MAX_RELAYED_PER_SECOND, MAX_RELAYED_PER_SLOT, RELAY_BURST_MS,
    RELAY_COPIES_PER_SECOND, RELAY_WAIT_MS, SUBSCRIPTION_MS,
};
use crate::Now;
use crate::token_bucket::TokenBucket;

#[derive(Default)]
pub(crate) struct RelaySubscriptions {
    /// For each author, the recipients of its messages.
    by_author: BTreeMap<PublicKey, BTreeMap<PublicKey, Subscription>>,
    budget: Budget,
    /// How many messages of one author the pace of slots allows for in a second.
    paced_per_second: u64,
}

/// Until when each end wants it. They are kept apart, so that a liar cannot move another's subscription onto its own
/// share of the budget, and then exhaust that share.
#[derive(Default)]
struct Subscription {
    recipient_until_ms: u64,
    author_until_ms: u64,
}

/// The budget of copies, in equal shares.
#[derive(Default)]
struct Budget {
    shares: BTreeMap<PublicKey, Share>,
}

struct Share {
    subscribed_ms: u64,
    copies: TokenBucket,
}

impl Budget {
    fn pay(&mut self, now: Now, subscriber: &PublicKey) -> bool {
        let rate = RELAY_COPIES_PER_SECOND.div_ceil(self.shares.len().max(1) as u64);
        let Some(share) = self.shares.get_mut(subscriber) else {
            return false;
        };
        share.copies.refill(now, rate, RELAY_BURST_MS);
        share.copies.take(1, 0)
    }
}

impl RelaySubscriptions {
    /// `subscriber` cannot hear `node`. With `both_ways` its own messages go there too: that end may have a quorum
    /// without the subscriber, and so never ask for itself.
    pub fn subscribe(&mut self, now: Now, subscriber: PublicKey, node: PublicKey, both_ways: bool) {
        let fresh = Share {
            subscribed_ms: 0,
            copies: TokenBucket::full(now),
        };
        self.budget
            .shares
            .entry(subscriber)
            .or_insert(fresh)
            .subscribed_ms = now.steady_ms;
        let until_ms = now.steady_ms + SUBSCRIPTION_MS;
        self.entry(node, subscriber).recipient_until_ms = until_ms;
        if both_ways {
            self.entry(subscriber, node).author_until_ms = until_ms;
        }
    }

    /// Nothing more is relayed at `subscriber`'s wish, until it subscribes again.
    pub(super) fn cancel(&mut self, subscriber: &PublicKey) {
        self.budget.shares.remove(subscriber);
    }

    fn entry(&mut self, author: PublicKey, recipient: PublicKey) -> &mut Subscription {
        self.by_author
            .entry(author)
            .or_default()
            .entry(recipient)
            .or_default()
    }

    pub fn follow_pace(&mut self, interval_ms: u64) {
        self.paced_per_second = 1_000 * MAX_RELAYED_PER_SLOT / interval_ms;
    }

    /// How many of `author`'s messages we pass on in a second. At its own wish they can go to every node, and multiply a
    /// flood. So only what all recipients have asked for follows the pace.
    pub(super) fn most_per_second(&self, now: Now, author: &PublicKey) -> u64 {
        let mut all = self
            .by_author
            .get(author)
            .into_iter()
            .flat_map(BTreeMap::values);
        match all.all(|it| it.recipient_until_ms > now.steady_ms) {
            true => MAX_RELAYED_PER_SECOND.max(self.paced_per_second),
            false => MAX_RELAYED_PER_SECOND,
        }
    }

    /// How long a busy node lets a copy wait for others. The budget bounds the copies, but what costs is their packets,
    /// and the more subscribers share it, the fewer copies share a packet.
    pub(super) fn wait_ms(&self) -> u64 {
        let others = self.budget.shares.len().saturating_sub(1) as u64;
        MAX_RELAY_WAIT_MS.min(others * RELAY_WAIT_MS)
    }

    /// Takes one copy from `subscriber`'s share, if it has one left.
    pub fn pay(&mut self, now: Now, subscriber: &PublicKey) -> bool {
        self.budget.pay(now, subscriber)
    }

    /// Those who are to get one message of `author`, which came by way of `from`. Their copies are paid for.
    pub(super) fn recipients(
        &mut self,
        now: Now,
        author: &PublicKey,
        from: &PublicKey,
    ) -> Vec<PublicKey> {
        let Some(subscriptions) = self.by_author.get_mut(author) else {
            return Vec::new();
        };
        let (budget, lasts) = (&mut self.budget, |until_ms| until_ms > now.steady_ms);
        budget
            .shares
            .retain(|_, share| lasts(share.subscribed_ms + SUBSCRIPTION_MS));
        subscriptions.retain(|_, it| lasts(it.recipient_until_ms.max(it.author_until_ms)));
        let paid = subscriptions.iter().filter(|(recipient, it)| {
            *recipient != from
                && (lasts(it.recipient_until_ms) && budget.pay(now, recipient)
                    || lasts(it.author_until_ms) && budget.pay(now, author))
        });
        let recipients = paid.map(|(recipient, _)| *recipient).collect();
        if subscriptions.is_empty() {
            self.by_author.remove(author);
        }
        recipients
    }
}
