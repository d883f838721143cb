//! Which peers to ask for history. One that has failed us is named, and passed over for a while.
//!
//! Those that have just answered are asked again, the quickest first. TCP needs several round trips to open a
//! connection's window, so from another continent the first ledger takes seconds, and those after it a fraction of one.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;

use super::body_sizes::BodySizes;
use super::downlink::Downlink;
use super::limits::{
    BYTES_PER_SECOND, ENOUGH_WARM, MAX_COUNTED_TIMEOUTS, PASS_OVER_MS, QUICK_ENOUGH_MS,
    REQUEST_TIMEOUT_MS, REST_MS, SLOW_SOURCE_MS, WARM_MS,
};
use crate::Now;
use crate::basics::backoff::Penalties;
use crate::basics::rng::SeededRng;
use crate::context::peers::Peers;

struct Absence {
    since_ms: u64,
    until_ms: u64,
    /// `None` if it only said that it was busy.
    why: Option<&'static str>,
}

struct LastAnswer {
    at_ms: u64,
    took_ms: u64,
}

#[derive(Default)]
pub(super) struct Sources {
    /// Each peer's last answer, unless it has disappointed us since.
    warm: BTreeMap<PublicKey, LastAnswer>,
    absent: BTreeMap<PublicKey, Absence>,
    /// Those that timed out lately.
    slow: Penalties,
    /// Rises with each timeout and falls with each answer, in case the slow link is our own.
    timeouts: u64,
    pub downlink: Downlink,
    pub body_sizes: BodySizes,
}

impl Sources {
    /// The peers that have come as far as `sequence` and are worth asking.
    pub fn candidates(&self, now: Now, peers: &Peers, sequence: u64) -> Vec<PublicKey> {
        self.usable(now, peers.keys_at_least(sequence))
    }

    /// Those of `peers` that are worth asking. When all have failed us, the one that did so longest ago gets another
    /// chance, since no particular peer may be needed.
    pub fn usable(&self, now: Now, peers: impl Iterator<Item = PublicKey>) -> Vec<PublicKey> {
        let absent_until =
            |peer: &PublicKey| self.absent.get(peer).map_or(0, |absence| absence.until_ms);
        let peers = peers.filter(|peer| !self.downlink.is_overdue(now, peer));
        let (mut good, absent): (Vec<_>, Vec<_>) =
            peers.partition(|peer| absent_until(peer) <= now.steady_ms);
        let rested = |peer: &PublicKey| {
            self.absent[peer].why.is_some() && self.absent[peer].since_ms + REST_MS <= now.steady_ms
        };
        if good.is_empty() {
            good.extend(
                absent
                    .into_iter()
                    .filter(rested)
                    .min_by_key(|peer| self.absent[peer].since_ms),
            );
        }
        good
    }

    /// By when `peer`, if it is asked now, must have sent this much.
    pub fn deadline_ms(&self, now: Now, peer: &PublicKey, bytes: u64) -> u64 {
        let usual_ms = REQUEST_TIMEOUT_MS + bytes * 1_000 / BYTES_PER_SECOND;
        self.backed_off_ms(now, peer, usual_ms * (4 + self.timeouts) / 4)
    }

    /// The end of a wait for `peer`. One that is asked during its penalty, for want of any other, has until that ends.
    /// Its earlier answers may still be on a thin link, and asking any faster would only queue copies behind them.
    pub fn backed_off_ms(&self, now: Now, peer: &PublicKey, wait_ms: u64) -> u64 {
        let mut penalties = self.slow.ends_after(now.steady_ms);
        let end_ms = penalties.find_map(|(slow, end_ms)| (slow == peer).then_some(end_ms));
        end_ms.unwrap_or(0).max(now.steady_ms + wait_ms)
    }

    /// Whom to ask of `free`, each given with the number of our requests that it has open.
    pub fn quickest(
        &self,
        now: Now,
        free: &[(PublicKey, usize)],
        rng: &mut SeededRng,
    ) -> Option<PublicKey> {
        let rank = |(peer, open): &(PublicKey, usize)| {
            let last = self
                .warm
                .get(peer)
                .filter(|answer| now.steady_ms < answer.at_ms + WARM_MS);
            (
                last.map_or(u64::MAX, |answer| {
                    QUICK_ENOUGH_MS.max(answer.took_ms * (*open as u64 + 1))
                }),
                *open,
            )
        };
        let best = free.iter().map(rank).min()?;
        rng.pick(
            &free
                .iter()
                .filter(|it| rank(it) == best)
                .map(|(peer, _)| *peer)
                .collect::<Vec<_>>(),
        )
    }

    /// `took_ms` is `None` if the answer was late or only a part. Otherwise one who sent a little at a time, and
    /// quickly, would be asked for all the rest.
    pub fn answered(&mut self, now: Now, peer: PublicKey, took_ms: Option<u64>) {
        self.timeouts = self.timeouts.saturating_sub(1);
        took_ms.inspect(|took_ms| self.downlink.on_answer_in(now, *took_ms));
        self.warm
            .retain(|_, answer| now.steady_ms < answer.at_ms + WARM_MS);
        let is_on_trial = self.warm.remove(&peer).is_some() && self.warm.len() < ENOUGH_WARM;
        let took_ms = took_ms.filter(|took_ms| !is_on_trial || *took_ms <= QUICK_ENOUGH_MS);
        self.warm.extend(took_ms.map(|took_ms| {
            (
                peer,
                LastAnswer {
                    at_ms: now.steady_ms,
                    took_ms,
                },
            )
        }));
    }

    pub fn timed_out(&mut self, now: Now, peer: PublicKey) {
        self.timeouts = (self.timeouts + 1).min(MAX_COUNTED_TIMEOUTS);
        let for_ms = self.slow.impose(SLOW_SOURCE_MS, peer, now.steady_ms);
        self.keep_away(
            now,
            peer,
            for_ms,
            "it was slow to send history, or sent none",
        );
    }

    pub fn pass_over(&mut self, now: Now, peer: PublicKey, why: &'static str) {
        self.keep_away(now, peer, PASS_OVER_MS, why);
    }

    fn keep_away(&mut self, now: Now, peer: PublicKey, for_ms: u64, why: &'static str) {
        self.warm.remove(&peer);
        self.absent
            .retain(|_, absence| absence.until_ms > now.steady_ms);
        let until_ms = self
            .absent
            .get(&peer)
            .map_or(0, |before| before.until_ms)
            .max(now.steady_ms + for_ms);
        let absence = Absence {
            since_ms: now.steady_ms,
            until_ms,
            why: Some(why),
        };
        if self
            .absent
            .insert(peer, absence)
            .is_none_or(|before| before.why != Some(why))
        {
            tracing::warn!(%peer, "passing over a peer while catching up: {why}");
        }
    }

    /// Leaves a peer alone for a moment, and holds nothing against it.
    pub fn rest(&mut self, now: Now, peer: PublicKey) {
        self.warm.remove(&peer);
        self.absent
            .retain(|_, absence| absence.until_ms > now.steady_ms);
        self.absent.entry(peer).or_insert(Absence {
            since_ms: now.steady_ms,
            until_ms: now.steady_ms + REST_MS,
            why: None,
        });
    }

    pub fn passed_over(&self, now: Now) -> impl Iterator<Item = (&PublicKey, &'static str)> {
        let absent = self
            .absent
            .iter()
            .filter(move |(_, absence)| absence.until_ms > now.steady_ms);
        absent.filter_map(|(peer, absence)| Some((peer, absence.why?)))
    }
}
