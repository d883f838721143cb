//! Who goes in, who waits and who is refused. It is a plain value, and is told the time.
//!
//! A bulkhead holds as many orders as it has ended within the *horizon*, which by Little's law is then how long each takes, and a
//! share of a common reserve. The horizon shrinks while work waits inside the gateway, and only then. So a slow network or
//! partner, which lengthens orders and costs nothing, shuts out nobody else.

use std::collections::BTreeMap;

use super::bulkhead::{Bulkhead, Kind};
use super::recent::Recent;
use super::refused::RefusedKeys;

/// Call [`Rule::tick`] this often.
pub const TICK_MS: u64 = 20;
/// While work waits longer than this for the gateway itself, the horizon shrinks by a tenth for each [`TICK_MS`] of the excess.
pub const TARGET_WAIT_MS: u64 = 100;
const LEAST_HORIZON_MS: u64 = 250;
const LONGEST_HORIZON_MS: u64 = Recent::MEMORY_MS;
/// Otherwise it gains this much at each tick.
const HORIZON_STEP_MS: u64 = 10;
/// The reserve has this many places for each millisecond of the horizon. A bulkhead may have as many as it leaves to the others,
/// so an idle gateway takes 8,000 orders at once.
const RESERVE_PER_MS: usize = 4;
/// A bulkhead that is refusing has this horizon at most, and this much of the reserve. A partner that is the narrowest point then
/// gets its offers in time to answer them.
const PRESSED_HORIZON_MS: u64 = 3_000;
const PRESSED_SHARE: usize = 512;
/// A bulkhead may have this many, whatever the others hold.
const LEAST_PLACES: usize = 16;
/// To or through one partner. The account has room for 32,768, so two partners that hang leave a quarter to the others.
pub const REMITTANCES_AT_ONCE: usize = 12_288;
const MOST_WAITING: usize = 32_768;
/// More would only queue for the database's connections, ahead of the orders that need those.
const READS_AT_ONCE: usize = 32;
/// These share their statements.
const BALANCES_AT_ONCE: usize = 1_024;
/// Both are divided by this while orders are refused.
const READS_SQUEEZE: usize = 8;
/// For this long after work has waited in the gateway, refusals are put down to it.
const BLAME_MS: u64 = 3_000;

/// How the gateway is doing.
#[derive(Clone, Copy)]
pub struct Strain {
    /// The longest [standing wait](super::waits) since the last tick.
    pub wait_ms: u64,
    /// No ledger has closed for seconds.
    pub is_stalled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Culprit {
    Gateway,
    Ledger,
    Partner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It must [leave](Rule::leave).
    Enter {
        at_ms: u64,
    },
    Refuse {
        culprit: Culprit,
        retry_after_s: u8,
    },
}

/// `T` stands for a request that waits.
pub struct Rule<T> {
    /// Each waits with the hash of its idempotency key.
    bulkheads: BTreeMap<Kind, Bulkhead<(Option<u64>, T)>>,
    refused: RefusedKeys,
    horizon_ms: u64,
    /// How much of the reserve the bulkheads hold. It is counted anew at each tick.
    reserve_taken: usize,
    waiting: usize,
    is_stalled: bool,
    strained_until_ms: u64,
    /// Until then reads make way, since the gateway has had no time for some order.
    shedding_until_ms: u64,
    verdicts: Vec<(Kind, T, Verdict)>,
}

impl<T> Default for Rule<T> {
    fn default() -> Rule<T> {
        Rule {
            bulkheads: BTreeMap::new(),
            refused: RefusedKeys::default(),
            horizon_ms: LONGEST_HORIZON_MS,
            reserve_taken: 0,
            waiting: 0,
            is_stalled: false,
            strained_until_ms: 0,
            shedding_until_ms: 0,
            verdicts: Vec::new(),
        }
    }
}

impl<T> Rule<T> {
    /// When a key that has been refused was told to come again.
    pub fn due_ms(&self, key: u64) -> Option<u64> {
        self.refused.due_ms(key)
    }

    /// `None` means that it waits as `ticket()`, whose verdict will be among [`Self::take_verdicts`].
    ///
    /// A key that has been refused gets only the room that others leave. After an overload, new orders would otherwise wait
    /// behind all who try again.
    pub fn arrive(
        &mut self,
        now_ms: u64,
        kind: &Kind,
        key: Option<u64>,
        ticket: impl FnOnce() -> T,
    ) -> Option<Verdict> {
        if !self.bulkheads.contains_key(kind) {
            self.bulkheads.insert(kind.clone(), Bulkhead::new(now_ms));
        }
        let is_repeat = key.and_then(|it| self.due_ms(it)).is_some();
        if self.bulkheads[kind].line.is_empty() && self.has_room(now_ms, kind, is_repeat) {
            return Some(self.enter(now_ms, kind));
        }
        let is_crowded = self.waiting >= MOST_WAITING;
        let bulkhead = self.bulkhead(kind);
        if is_repeat {
            return Some(self.refuse(now_ms, kind, key));
        } else if bulkhead.is_line_full(now_ms) || is_crowded && bulkhead.line.len() >= LEAST_PLACES
        {
            bulkhead.note_overload(now_ms);
            return Some(self.refuse(now_ms, kind, key));
        }
        bulkhead.line.push_back((now_ms, (key, ticket())));
        self.waiting += 1;
        None
    }

    /// One that has not `ended`, as after a timeout, shows no progress and earns its bulkhead no place.
    pub fn leave(&mut self, now_ms: u64, kind: &Kind, entered_ms: u64, has_ended: bool) {
        self.bulkhead(kind).leave(now_ms, entered_ms, has_ended);
        self.let_in(now_ms, kind);
    }

    pub fn tick(&mut self, now_ms: u64, strain: Strain) {
        self.is_stalled = strain.is_stalled;
        self.horizon_ms = match strain.wait_ms.saturating_sub(TARGET_WAIT_MS) {
            0 => self.horizon_ms + HORIZON_STEP_MS,
            excess_ms => {
                self.strained_until_ms = now_ms + BLAME_MS;
                self.horizon_ms * 10 * TICK_MS / (10 * TICK_MS + excess_ms)
            }
        }
        .clamp(LEAST_HORIZON_MS, LONGEST_HORIZON_MS);
        self.refused.age(now_ms);
        self.bulkheads
            .retain(|_, bulkhead| !bulkhead.is_idle(now_ms));
        let taken = self.bulkheads.keys().map(|it| self.taken_by(now_ms, it));
        self.reserve_taken = taken.sum();
        let with_lines = self.bulkheads.iter_mut().filter_map(|(kind, bulkhead)| {
            bulkhead.review(now_ms);
            (!bulkhead.line.is_empty()).then(|| kind.clone())
        });
        for kind in Vec::from_iter(with_lines) {
            while let Some((key, ticket)) = self.bulkhead(&kind).take_late(now_ms) {
                let verdict = self.refuse(now_ms, &kind, key);
                self.call(&kind, ticket, verdict);
            }
            self.let_in(now_ms, &kind);
        }
    }

    pub fn take_verdicts(&mut self) -> Vec<(Kind, T, Verdict)> {
        std::mem::take(&mut self.verdicts)
    }

    pub fn horizon_ms(&self) -> u64 {
        self.horizon_ms
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }

    pub fn inside(&self) -> usize {
        self.bulkheads.values().map(|it| it.inside).sum()
    }

    fn bulkhead(&mut self, kind: &Kind) -> &mut Bulkhead<(Option<u64>, T)> {
        (self.bulkheads.get_mut(kind)).expect("a bulkhead is kept while anything is in it")
    }

    fn reserve(&self) -> usize {
        RESERVE_PER_MS * self.horizon_ms as usize
    }

    /// A bulkhead that filled its half of a larger reserve must not leave the others nothing.
    fn taken_by(&self, now_ms: u64, kind: &Kind) -> usize {
        let excess = self.bulkheads[kind].excess(now_ms, self.horizon_ms);
        excess.min(self.reserve() / 2)
    }

    fn has_room(&self, now_ms: u64, kind: &Kind, is_repeat: bool) -> bool {
        let bulkhead = &self.bulkheads[kind];
        let squeeze = match now_ms < self.shedding_until_ms {
            true => READS_SQUEEZE,
            false => 1,
        };
        let places = match kind {
            Kind::Read => READS_AT_ONCE / squeeze,
            Kind::Balances => BALANCES_AT_ONCE / squeeze,
            Kind::Remittance { .. } if bulkhead.inside >= REMITTANCES_AT_ONCE => 0,
            _ => {
                let left = self.reserve().saturating_sub(self.reserve_taken);
                let share = left.min(self.reserve() / 2).max(LEAST_PLACES);
                let (horizon_ms, share) = match bulkhead.is_refusing(now_ms) {
                    true => (
                        self.horizon_ms.min(PRESSED_HORIZON_MS),
                        share.min(PRESSED_SHARE),
                    ),
                    false => (self.horizon_ms, share),
                };
                bulkhead.ended_within(now_ms, horizon_ms) + share
            }
        };
        bulkhead.counted < if is_repeat { places * 3 / 4 } else { places }
    }

    fn enter(&mut self, now_ms: u64, kind: &Kind) -> Verdict {
        let before = self.taken_by(now_ms, kind);
        self.bulkhead(kind).enter(now_ms);
        self.reserve_taken += self.taken_by(now_ms, kind) - before;
        Verdict::Enter { at_ms: now_ms }
    }

    fn let_in(&mut self, now_ms: u64, kind: &Kind) {
        while self.has_room(now_ms, kind, false)
            && let Some((_, (_, ticket))) = self.bulkhead(kind).line.pop_front()
        {
            let verdict = self.enter(now_ms, kind);
            self.call(kind, ticket, verdict);
        }
    }

    fn call(&mut self, kind: &Kind, ticket: T, verdict: Verdict) {
        self.waiting -= 1;
        self.verdicts.push((kind.clone(), ticket, verdict));
    }

    fn refuse(&mut self, now_ms: u64, kind: &Kind, key: Option<u64>) -> Verdict {
        let is_strained = now_ms < self.strained_until_ms;
        let culprit = match kind {
            Kind::Read | Kind::Balances => Culprit::Gateway,
            _ if is_strained => {
                self.shedding_until_ms = now_ms + 1_000;
                Culprit::Gateway
            }
            _ if self.is_stalled => Culprit::Ledger,
            Kind::Payment => Culprit::Gateway,
            Kind::Remittance { .. } => Culprit::Partner,
        };
        let retry_after_s = self.bulkhead(kind).refuse(now_ms);
        if let Some(key) = key {
            let due_ms = now_ms + 1_000 * u64::from(retry_after_s);
            self.refused.insert(now_ms, key, due_ms);
        }
        Verdict::Refuse {
            culprit,
            retry_after_s,
        }
    }
}
