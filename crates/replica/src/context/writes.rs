//! The writes that are in flight: which effects wait for them, how many there may be, and whether the disk is slow.
//!
//! A turn hands over at most one write. An effect depends on its own turn's write and all before it, unless
//! [`may_outrun_the_disk`] names it. So what is added to [`Message`] or [`Effect`] waits, until someone shows that it need not.
//!
//! What clients are told waits for less. A write is *published* once it is in the log, and the journal has all that bears
//! on the ledgers so far. That spares each payment the two syncs of our votes in later slots.

use std::collections::VecDeque;

use trellis_ledger::PublicKey;

use crate::{Effect, Gate, Message, Now, WriteNumber, Written};

/// A disk is slow if one sync takes this long. New payments then go to other nodes.
const SLOW_DISK_MS: u64 = 1_500;
/// So do the clients that are already waiting, once a write has waited this long too. After a shorter stall they are
/// answered sooner by staying.
const HUNG_DISK_MS: u64 = 2_250;
/// A stall is forgotten over this many times its length.
const STALL_FADES_OVER: u64 = 32;
/// No further ledger is applied while this many are not durable, which is four seconds at the usual pace...
pub(crate) const MAX_LEDGERS: u64 = 64;
/// ...or while this much of the log is only in memory.
const MAX_BYTES: usize = 64 << 20;
/// Peers can still make us keep batches and hold back replies. So once this much of the log is only in memory...
const DEAF_BYTES: usize = 256 << 20;
/// ...or a write has waited this long, their messages and our replies are dropped, like any that are lost.
const DEAF_MS: u64 = 15_000;

struct InFlight {
    handed_ms: u64,
    /// Our last ledger at the time.
    tip: u64,
    /// The first ledger that waits for its entries in the journal.
    holds_from: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Writes {
    last: WriteNumber,
    durable: WriteNumber,
    published: WriteNumber,
    /// The writes after `durable`.
    in_flight: VecDeque<InFlight>,
    /// When a write last became durable, and the longest sync on its way.
    progress_ms: u64,
    last_sync_ms: u64,
    /// How long that write had waited.
    last_wait_ms: u64,
    /// The longest that a write has lately waited, and when that ended.
    stall: (u64, u64),
    until_durable: Gate<Effect>,
    until_published: Gate<Effect>,
    /// Those that depend on no write.
    free: Vec<Effect>,
}

impl Writes {
    pub fn last(&self) -> WriteNumber {
        self.last
    }

    pub fn durable(&self) -> WriteNumber {
        self.durable
    }

    pub fn published(&self) -> WriteNumber {
        self.published
    }

    /// See [`InFlight`] for `tip` and `holds_from`.
    pub fn begin(&mut self, now: Now, tip: u64, holds_from: Option<u64>) -> WriteNumber {
        self.in_flight.push_back(InFlight {
            handed_ms: now.steady_ms,
            tip,
            holds_from,
        });
        self.last.0 += 1;
        self.last
    }

    /// Whether the journal has yet to sync something that bears on this ledger, such as our votes in its slot.
    pub fn hold_ledger(&self, sequence: u64) -> bool {
        (self.in_flight.iter()).any(|it| it.holds_from.is_some_and(|first| first <= sequence))
    }

    /// Takes a turn's effects, after its write has begun. `me` is our own key.
    pub fn hold(&mut self, me: &PublicKey, effects: Vec<Effect>, is_deaf: bool) {
        for effect in effects {
            match effect {
                Effect::Answers(answers) => {
                    let (held, free): (Vec<_>, Vec<_>) =
                        (answers.into_iter()).partition(|(_, it)| it.tells_of_ledgers());
                    if !held.is_empty() {
                        self.until_published.hold(self.last, Effect::Answers(held));
                    }
                    if !free.is_empty() {
                        self.free.push(Effect::Answers(free));
                    }
                }
                Effect::Closed(_) => self.until_published.hold(self.last, effect),
                Effect::Sealed(it) if it.signer == *me => {
                    self.until_published.hold(self.last, effect)
                }
                Effect::Sealed(_) => self.free.push(effect),
                // History has only what is published. But after a power cut, the first write may be what brings the journal
                // level with the seals of ours that the log has.
                Effect::Serve { .. } if self.durable > WriteNumber(0) => self.free.push(effect),
                _ if may_outrun_the_disk(me, &effect) => self.free.push(effect),
                Effect::Send { .. } | Effect::Serve { .. } if is_deaf => {}
                _ => self.until_durable.hold(self.last, effect),
            }
        }
    }

    pub fn on_written(&mut self, now: Now, Written { logged, durable }: Written) {
        while self.durable < durable
            && let Some(done) = self.in_flight.pop_front()
        {
            self.durable.0 += 1;
            self.progress_ms = now.steady_ms;
            self.last_wait_ms = now.steady_ms.saturating_sub(done.handed_ms);
            if self.last_wait_ms >= self.stall_ms(now) {
                self.stall = (self.last_wait_ms, now.steady_ms);
            }
        }
        let mut held_from = u64::MAX;
        let in_the_log = (self.in_flight.iter()).take((logged.0 - self.durable.0) as usize);
        let unheld = in_the_log.take_while(|it| {
            held_from = held_from.min(it.holds_from.unwrap_or(u64::MAX));
            it.tip < held_from
        });
        self.published = WriteNumber(self.durable.0 + unheld.count() as u64);
    }

    /// The effects that may leave by now.
    pub fn release(&mut self) -> Vec<Effect> {
        (self.until_published.release(self.published))
            .chain(self.until_durable.release(self.durable))
            .chain(self.free.drain(..))
            .collect()
    }

    pub fn note_sync(&mut self, took_ms: u64) {
        self.last_sync_ms = took_ms;
    }

    /// How long the oldest write that is not durable has waited.
    pub fn wait_ms(&self, now: Now) -> u64 {
        (self.in_flight.front()).map_or(0, |it| now.steady_ms.saturating_sub(it.handed_ms))
    }

    /// What the next write should be expected to take.
    pub fn latency_ms(&self, now: Now) -> u64 {
        self.last_wait_ms.max(self.wait_ms(now))
    }

    /// The longest that a write has waited. It fades with time.
    pub fn stall_ms(&self, now: Now) -> u64 {
        let (waited_ms, at_ms) = self.stall;
        waited_ms
            .saturating_sub(now.steady_ms.saturating_sub(at_ms) / STALL_FADES_OVER)
            .max(self.wait_ms(now))
    }

    /// From when on the disk counts as slow, unless a write becomes durable first.
    pub fn slow_from_ms(&self) -> Option<u64> {
        let since_ms = self.progress_ms.max(self.in_flight.front()?.handed_ms);
        Some(match self.last_sync_ms >= SLOW_DISK_MS {
            true => since_ms,
            false => since_ms + SLOW_DISK_MS,
        })
    }

    /// A short pause between two slow writes is no sign that it is well.
    pub fn is_slow(&self, now: Now) -> bool {
        self.last_sync_ms >= SLOW_DISK_MS && now.steady_ms < self.progress_ms + SLOW_DISK_MS
            || self.slow_from_ms().is_some_and(|it| it <= now.steady_ms)
    }

    pub fn hung_from_ms(&self) -> Option<u64> {
        let waited_ms = self.in_flight.front()?.handed_ms + HUNG_DISK_MS;
        Some(waited_ms.max(self.slow_from_ms()?))
    }

    /// Whether another ledger may be applied, while `ledgers` are not durable and `bytes` of the log are unwritten.
    pub fn has_room(ledgers: u64, bytes: usize) -> bool {
        ledgers < MAX_LEDGERS && bytes < MAX_BYTES
    }

    pub fn is_deaf(&self, now: Now, bytes: usize) -> bool {
        bytes >= DEAF_BYTES || self.wait_ms(now) >= DEAF_MS
    }
}

/// Whether nothing would be wrong if the effect left and the node then lost power. Such an effect carries no statement, seal
/// or pledge of ours, and says nothing of which ledgers we have.
fn may_outrun_the_disk(me: &PublicKey, effect: &Effect) -> bool {
    use Message::*;
    let Effect::Send { message, .. } = effect else {
        // Work for the node's other threads.
        return matches!(
            effect,
            Effect::Check(_)
                | Effect::HurryChecks
                | Effect::CheckFirst(_)
                | Effect::DropChecks(_)
                | Effect::Prepare(_)
                | Effect::CheckSafety(_)
                | Effect::Recall(_)
                | Effect::Relink(_)
        );
    };
    match message {
        Statement(relayed) => relayed.node != *me,
        // No node is held to its batches or proposals. Each voter judges them, and syncs them before it votes.
        Batch(_) | Spread { .. } | Forwarded(_) | Handoff(_) | Proposal(_) | Outline(_) => true,
        WantProposal(_) | WantBatches(_) | WantOutlined(_) | WantAcknowledged(_) => true,
        WantSeals(_) | WantSeal(_) | HistoryRequest(_) => true,
        // Hints and measurements.
        Due(_) | Have(_) | Acknowledgement(_) | Carrying { .. } => true,
        Ping(_) | Pong { .. } | RoundTrips(_) | Region(_) | CanRun(_) => true,
        _ => false,
    }
}
