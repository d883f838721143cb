//! Fetching the bodies of proved headers. Each is checked alone against its header, so a bad one names its sender.

use std::collections::{BTreeMap, VecDeque};

use trellis_ledger::{Header, Ledger, PublicKey};

use crate::dice::Dice;
use crate::history::MAX_LEDGERS;
use crate::peers::Peers;
use crate::{HistoryRequest, Now};

/// A header does not give its body's size, so that is guessed from how many payments it confirmed.
const BYTES_A_PAYMENT: u64 = 220;
const REQUEST_BYTES: u64 = 1 << 20;
/// How far past the tip bodies are asked for or held.
const WINDOW_BYTES: u64 = 96 << 20;
const WINDOW_REQUESTS: usize = 24;
/// A peer gets this long, and a second for every so many bytes.
const TIMEOUT_MS: u64 = 1_500;
const BYTES_A_SECOND: u64 = 4 << 20;
const MOST_PATIENCE: u64 = 16;
const PASS_OVER_MS: u64 = 30_000;
const REST_MS: u64 = 500;

struct Request {
    peer: PublicKey,
    count: u64,
    until_ms: u64,
}

struct Absence {
    until_ms: u64,
    /// `None` if it only said that it was busy.
    why: Option<&'static str>,
}

#[derive(Default)]
pub(super) struct Downloads {
    /// By their first sequence.
    asked: BTreeMap<u64, Request>,
    ready: BTreeMap<u64, Ledger>,
    absent: BTreeMap<PublicKey, Absence>,
    /// Rises with each timeout and falls with each answer, in case the slow link is our own.
    timeouts: u64,
}

impl Downloads {
    /// The requests to send now: for what has timed out, and for as much more as the window allows.
    pub fn requests(
        &mut self,
        now: Now,
        proved: &VecDeque<Header>,
        peers: &Peers,
        dice: &mut Dice,
    ) -> Vec<(PublicKey, HistoryRequest)> {
        self.expire(now);
        let (mut requests, mut window_bytes, mut spans, mut index) = (Vec::new(), 0, 0, 0);
        while let Some(first) = proved.get(index).filter(|_| window_bytes < WINDOW_BYTES && spans < WINDOW_REQUESTS) {
            let from = first.sequence;
            let (count, bytes) = self.span(proved, index);
            let is_wanted = !self.ready.contains_key(&from) && !self.asked.contains_key(&from);
            if is_wanted && let Some(peer) = self.choose(now, peers, from + count - 1, dice) {
                let allowed_ms = (TIMEOUT_MS + bytes * 1_000 / BYTES_A_SECOND) * (4 + self.timeouts) / 4;
                self.asked.insert(from, Request { peer, count, until_ms: now.steady_ms + allowed_ms });
                requests.push((peer, HistoryRequest::Ledgers { from, count: count as u32 }));
            }
            (window_bytes, spans, index) = (window_bytes + bytes, spans + 1, index + count as usize);
        }
        requests
    }

    /// How many ledgers from `proved[index]` on belong together, as held, asked for or wanted, and their likely size.
    fn span(&self, proved: &VecDeque<Header>, index: usize) -> (u64, u64) {
        let from = proved[index].sequence;
        let (asked, is_ready) = (self.asked.get(&from).map(|request| request.count), self.ready.contains_key(&from));
        let (mut count, mut bytes) = (0, 0);
        for header in proved.range(index..).take(asked.unwrap_or(MAX_LEDGERS.into()) as usize) {
            let differs =
                self.asked.contains_key(&header.sequence) || self.ready.contains_key(&header.sequence) != is_ready;
            if count > 0 && asked.is_none() && (differs || bytes >= REQUEST_BYTES) {
                break;
            }
            (count, bytes) = (count + 1, bytes + BYTES_A_PAYMENT * u64::from(header.confirmed_count));
        }
        (count, bytes)
    }

    /// A peer that has come as far as `sequence` and is not busy for us. When all have failed us, the one that did so
    /// longest ago gets another chance, since no particular peer may be needed.
    pub fn choose(&self, now: Now, peers: &Peers, sequence: u64, dice: &mut Dice) -> Option<PublicKey> {
        let absent_until = |peer: &PublicKey| self.absent.get(peer).map_or(0, |absence| absence.until_ms);
        let (good, absent): (Vec<_>, Vec<_>) =
            peers.keys_at_least(sequence).partition(|peer| absent_until(peer) <= now.steady_ms);
        let rested = |peer: &PublicKey| {
            self.absent[peer].why.is_some() && absent_until(peer) + REST_MS <= now.steady_ms + PASS_OVER_MS
        };
        let mut candidates = good;
        if candidates.is_empty() {
            candidates.extend(absent.into_iter().filter(rested).min_by_key(absent_until));
        }
        candidates.retain(|peer| self.asked.values().all(|request| request.peer != *peer));
        dice.pick(&candidates)
    }

    pub fn receive(&mut self, now: Now, from: PublicKey, ledgers: Vec<Ledger>, proved: &VecDeque<Header>) {
        let Some(first) = proved.front().map(|header| header.sequence) else { return };
        let was_asked = self.asked.values().any(|request| request.peer == from);
        // A late answer is as good as any, but nobody can make us hold more than we asked for.
        let wanted_below = self.asked.last_key_value().map_or(first, |(from, request)| from + request.count);
        let mut useful = false;
        for ledger in ledgers.into_iter().filter(|ledger| (first..wanted_below).contains(&ledger.header.sequence)) {
            let sequence = ledger.header.sequence;
            if proved.get((sequence - first) as usize) != Some(&ledger.header) || ledger.check_body().is_err() {
                self.forget_requests_to(&from);
                return self.pass_over(now, from, "it sent a ledger that its seals do not prove");
            }
            useful |= self.ready.insert(sequence, ledger).is_none();
            self.asked.remove(&sequence);
        }
        if was_asked && useful {
            self.timeouts = self.timeouts.saturating_sub(1);
        }
    }

    pub fn take(&mut self, sequence: u64) -> Option<Ledger> {
        self.ready.remove(&sequence)
    }

    fn expire(&mut self, now: Now) {
        let late: Vec<_> = self.asked.extract_if(.., |_, request| request.until_ms <= now.steady_ms).collect();
        for (_, request) in late {
            self.timeouts = (self.timeouts + 1).min(MOST_PATIENCE);
            self.pass_over(now, request.peer, "it was slow to send history, or sent none");
        }
        self.absent.retain(|_, absence| absence.until_ms > now.steady_ms);
    }

    pub fn next_timeout_ms(&self, now: Now) -> u64 {
        self.asked.values().map(|request| request.until_ms).fold(now.steady_ms + REST_MS, u64::min)
    }

    pub fn pass_over(&mut self, now: Now, peer: PublicKey, why: &'static str) {
        tracing::warn!(%peer, "passing over a peer while catching up: {why}");
        self.absent.insert(peer, Absence { until_ms: now.steady_ms + PASS_OVER_MS, why: Some(why) });
    }

    /// Leaves a peer alone for a moment, and holds nothing against it.
    pub fn rest(&mut self, now: Now, peer: PublicKey) {
        if self.absent.get(&peer).is_none_or(|absence| absence.until_ms <= now.steady_ms) {
            self.absent.insert(peer, Absence { until_ms: now.steady_ms + REST_MS, why: None });
        }
    }

    pub fn passed_over(&self, now: Now) -> impl Iterator<Item = (&PublicKey, &'static str)> {
        let absent = self.absent.iter().filter(move |(_, absence)| absence.until_ms > now.steady_ms);
        absent.filter_map(|(peer, absence)| Some((peer, absence.why?)))
    }

    pub fn forget_requests_to(&mut self, peer: &PublicKey) {
        self.asked.retain(|_, request| request.peer != *peer);
    }

    pub fn clear(&mut self) {
        self.asked.clear();
        self.ready.clear();
    }
}
