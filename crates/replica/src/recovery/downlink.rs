//! Telling a slow peer from a thin link of our own.
//!
//! A request cannot be cancelled. If it is given up while its reply is still on our link, the reply to the next one queues
//! behind that, is late too, and soon the link carries nothing but copies. But a liar can send its reply a byte at a
//! time, so bytes that keep coming are not enough to go on waiting either.
//!
//! So while history is arriving, one late request is asked of another peer, as a test, and all get four times as long.
//! A timely answer takes that back. If the second peer is as slow, the link is probably ours, and the next test comes
//! four times as late. As soon as nothing arrives, requests time out as usual.
//!
//! Liars can fail one test after another. So while all who have failed may be liars, a firm counts only once, and the wait
//! stays short.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::PublicKey;
use trellis_quorum::NodeSet;

use super::limits::{
    AWAITED_MS, BUSY_MS, MAX_PATIENCE, MEASURED_MS, PATIENCE_FACTOR, PATIENCE_WITH_LIARS,
    REQUEST_TIMEOUT_MS, THIN_MS, WIDE_BYTES_PER_MS,
};
use crate::context::View;
use crate::{Now, SLOW_REPLY_MS};

#[derive(Default)]
pub(super) struct Downlink {
    /// Until when it counts as busy.
    busy_until_ms: u64,
    /// How many tests have gone without a timely answer.
    patience: u32,
    /// The peers that have failed a test since that was last none.
    failed: BTreeSet<PublicKey>,
    /// The nodes of their firms, unless those are too many to be all liars.
    suspects: Option<BTreeSet<PublicKey>>,
    thin_until_ms: u64,
    /// The peers that we gave up on while the link was busy, each with the time until which its reply counts as arriving.
    overdue: BTreeMap<PublicKey, u64>,
    meter: Meter,
}

/// What has come since replies began to be slow.
#[derive(Default)]
struct Meter {
    bytes: u64,
    /// For how long history was arriving, and for how much of that it was a slow reply.
    used_ms: u64,
    slow_ms: u64,
    seen_ms: u64,
}

impl Meter {
    /// Something has arrived. Returns how much time that accounts for.
    fn tick(&mut self, now: Now) -> u64 {
        let seen_ms = std::mem::replace(&mut self.seen_ms, now.steady_ms);
        let gap_ms = (now.steady_ms - seen_ms).min(2 * SLOW_REPLY_MS);
        self.used_ms += gap_ms;
        gap_ms
    }
}

impl Downlink {
    /// Call it whenever history arrives, since only then are there tests.
    pub fn weigh_failures(&mut self, view: &View) {
        let roster = view.roster();
        let known = Vec::from_iter(self.failed.iter().filter_map(|key| roster.id(key)));
        let firms = BTreeSet::from_iter(known.iter().map(|node| roster.firm_index(*node)));
        let nodes = (firms.iter()).fold(NodeSet::EMPTY, |all, it| all | roster.nodes_of(*it));
        // A key that our map lacks is a seed's, which our own operator has chosen.
        let parties = firms.len() + self.failed.len() - known.len();
        let may_be_liars =
            parties <= view.charter().safety_margin as usize && !roster.holds_a_quorum(&nodes);
        let suspects = nodes.iter().map(|it| view.key_of(it));
        let suspects = BTreeSet::from_iter(suspects.chain(self.failed.iter().copied()));
        // With nobody else to ask, waiting loses nothing.
        let has_others = (view.peers.keys_at_least(view.tip())).any(|it| !suspects.contains(&it));
        self.suspects = (may_be_liars && has_others).then_some(suspects);
        if self.suspects.is_some() {
            self.patience = self.patience.min(PATIENCE_WITH_LIARS);
        }
    }

    pub fn on_bytes(&mut self, now: Now, peer: PublicKey) {
        if !self.is_slow(now) {
            self.forget_rate();
        }
        self.meter.slow_ms += self.meter.tick(now);
        self.busy_until_ms = now.steady_ms + BUSY_MS;
        if self.is_thin(now) {
            self.thin_until_ms = now.steady_ms + THIN_MS;
        }
        (self.overdue.entry(peer)).and_modify(|until_ms| *until_ms = now.steady_ms + BUSY_MS);
    }

    pub fn on_short_reply(&mut self, now: Now) {
        self.busy_until_ms = now.steady_ms + BUSY_MS;
    }

    pub fn forget_rate(&mut self) {
        self.meter = Meter::default();
    }

    pub fn count(&mut self, now: Now, bytes: u64) {
        self.meter.tick(now);
        self.meter.bytes += bytes;
    }

    /// The rate at which history has come since replies began to be slow, once that has lasted long enough to tell.
    pub fn bytes_per_ms(&self, now: Now) -> Option<u64> {
        let is_known = self.is_slow(now) && self.meter.slow_ms >= MEASURED_MS;
        is_known.then(|| self.meter.bytes / self.meter.used_ms)
    }

    /// Replies share a thin link, so if many are awaited they are all late, and each that is given up comes twice.
    pub fn most_awaited_bytes(&self, now: Now) -> u64 {
        self.low_rate(now).map_or(u64::MAX, |it| it * AWAITED_MS)
    }

    /// The rate, if whole replies have come, but only as over a thin link.
    fn low_rate(&self, now: Now) -> Option<u64> {
        (self.bytes_per_ms(now)).filter(|it| (1..WIDE_BYTES_PER_MS).contains(it))
    }

    pub fn on_reply(&mut self, peer: &PublicKey) {
        self.overdue.remove(peer);
    }

    pub fn on_answer_in(&mut self, now: Now, took_ms: u64) {
        if took_ms <= REQUEST_TIMEOUT_MS {
            self.patience = self.patience.saturating_sub(1);
            if self.patience == 0 {
                self.failed.clear();
            }
        } else if self.is_thin(now) {
            self.thin_until_ms = now.steady_ms + THIN_MS;
        }
    }

    /// For a wait that began at `since_ms` and has run out: until when it goes on, if it does.
    pub fn reprieve_ms(&self, now: Now, since_ms: u64) -> Option<u64> {
        // Short replies come in time on a thin link too, but the next run of headers will not.
        let patience = self.patience.max(self.low_rate(now).is_some().into());
        let most_ms = since_ms + REQUEST_TIMEOUT_MS * PATIENCE_FACTOR.pow(patience);
        Some(most_ms.min(self.busy_until_ms)).filter(|until_ms| now.steady_ms < *until_ms)
    }

    /// Whether to give up on a request to `peer`. If its time has run out and it gets more, `until_ms` moves.
    pub fn gives_up(
        &mut self,
        now: Now,
        peer: PublicKey,
        sent_ms: u64,
        until_ms: &mut u64,
    ) -> bool {
        if now.steady_ms < *until_ms {
            return false;
        }
        if let Some(later_ms) = self.reprieve_ms(now, sent_ms) {
            *until_ms = later_ms;
            return false;
        }
        if now.steady_ms < self.busy_until_ms {
            let most = match &self.suspects {
                Some(suspects) if suspects.contains(&peer) => self.patience,
                Some(_) => PATIENCE_WITH_LIARS,
                None => MAX_PATIENCE,
            };
            self.patience = most.min(self.patience + 1);
            self.failed.insert(peer);
            self.thin_until_ms = now.steady_ms + THIN_MS;
            self.overdue.retain(|_, it| now.steady_ms < *it);
            self.overdue.insert(peer, self.busy_until_ms);
        }
        true
    }

    /// Whether a reply that we gave up on is still coming from `peer`. Another would only queue behind it.
    pub fn is_overdue(&self, now: Now, peer: &PublicKey) -> bool {
        (self.overdue.get(peer)).is_some_and(|until_ms| now.steady_ms < *until_ms)
    }

    /// Whether some reply has lately been slow to arrive. That costs nothing to believe, so it needs no test.
    pub fn is_slow(&self, now: Now) -> bool {
        self.was_slow_since(now.steady_ms)
    }

    /// The same, for any time from `at_ms` on.
    pub fn was_slow_since(&self, at_ms: u64) -> bool {
        at_ms < self.thin_until_ms || self.busy_until_ms > 0 && at_ms < self.busy_until_ms + THIN_MS
    }

    pub fn is_thin(&self, now: Now) -> bool {
        now.steady_ms < self.thin_until_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a request is waited for, while its peer sends a byte now and then for so long.
    fn wait_ms(link: &mut Downlink, sent_ms: u64, drips_ms: u64) -> u64 {
        let (peer, mut until_ms) = (PublicKey([1; 32]), sent_ms + REQUEST_TIMEOUT_MS);
        let gives_up = |waited_ms: &u64| {
            let now = Now {
                steady_ms: sent_ms + waited_ms,
                wall_ms: 0,
            };
            if *waited_ms < drips_ms {
                link.on_bytes(now, peer);
            }
            link.gives_up(now, peer, sent_ms, &mut until_ms)
        };
        (0..).step_by(250).find(gives_up).unwrap()
    }

    #[test]
    fn a_peer_that_drips_its_reply_gets_more_time_only_until_another_answers_in_time() {
        let link = &mut Downlink::default();
        assert_eq!(wait_ms(link, 0, u64::MAX), 1_500);
        assert_eq!(wait_ms(link, 10_000, u64::MAX), 6_000);
        assert_eq!(wait_ms(link, 20_000, 0), 1_500, "a silent one gets none");
        assert_eq!(wait_ms(link, 30_000, 5_001), 5_000 + BUSY_MS);
        (0..2).for_each(|_| link.on_answer_in(Now::default(), 200));
        assert_eq!(wait_ms(link, 50_000, u64::MAX), 1_500);
    }
}
