//! Which peers to ask for history. One that has failed us is named, and passed over for a while.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;

use crate::Now;
use crate::peers::Peers;

/// A peer gets this long, and a second for every so many bytes.
const TIMEOUT_MS: u64 = 1_500;
const BYTES_A_SECOND: u64 = 4 << 20;
const MOST_PATIENCE: u64 = 16;
const PASS_OVER_MS: u64 = 30_000;
pub(super) const REST_MS: u64 = 500;

struct Absence {
    until_ms: u64,
    /// `None` if it only said that it was busy.
    why: Option<&'static str>,
}

#[derive(Default)]
pub(crate) struct Sources {
    absent: BTreeMap<PublicKey, Absence>,
    /// Rises with each timeout and falls with each answer, in case the slow link is our own.
    timeouts: u64,
}

impl Sources {
    /// The peers that have come as far as `sequence` and are worth asking. When all have failed us, the one that did
    /// so longest ago gets another chance, since no particular peer may be needed.
    pub fn candidates(&self, now: Now, peers: &Peers, sequence: u64) -> Vec<PublicKey> {
        let absent_until = |peer: &PublicKey| self.absent.get(peer).map_or(0, |absence| absence.until_ms);
        let (mut good, absent): (Vec<_>, Vec<_>) =
            peers.keys_at_least(sequence).partition(|peer| absent_until(peer) <= now.steady_ms);
        let rested = |peer: &PublicKey| {
            self.absent[peer].why.is_some() && absent_until(peer) + REST_MS <= now.steady_ms + PASS_OVER_MS
        };
        if good.is_empty() {
            good.extend(absent.into_iter().filter(rested).min_by_key(absent_until));
        }
        good
    }

    /// By when a peer that is asked now must have sent this much.
    pub fn deadline_ms(&self, now: Now, bytes: u64) -> u64 {
        now.steady_ms + (TIMEOUT_MS + bytes * 1_000 / BYTES_A_SECOND) * (4 + self.timeouts) / 4
    }

    pub fn answered(&mut self) {
        self.timeouts = self.timeouts.saturating_sub(1);
    }

    pub fn timed_out(&mut self, now: Now, peer: PublicKey) {
        self.timeouts = (self.timeouts + 1).min(MOST_PATIENCE);
        self.pass_over(now, peer, "it was slow to send history, or sent none");
    }

    pub fn pass_over(&mut self, now: Now, peer: PublicKey, why: &'static str) {
        self.absent.retain(|_, absence| absence.until_ms > now.steady_ms);
        let absence = Absence { until_ms: now.steady_ms + PASS_OVER_MS, why: Some(why) };
        if self.absent.insert(peer, absence).is_none_or(|before| before.why != Some(why)) {
            tracing::warn!(%peer, "passing over a peer while catching up: {why}");
        }
    }

    /// Leaves a peer alone for a moment, and holds nothing against it.
    pub fn rest(&mut self, now: Now, peer: PublicKey) {
        self.absent.retain(|_, absence| absence.until_ms > now.steady_ms);
        self.absent.entry(peer).or_insert(Absence { until_ms: now.steady_ms + REST_MS, why: None });
    }

    pub fn passed_over(&self, now: Now) -> impl Iterator<Item = (&PublicKey, &'static str)> {
        let absent = self.absent.iter().filter(move |(_, absence)| absence.until_ms > now.steady_ms);
        absent.filter_map(|(peer, absence)| Some((peer, absence.why?)))
    }
}
