//! The requests that wait for the same thing: those inside, and the line of those who wait to go in.

use std::collections::{BTreeMap, VecDeque};

use super::recent::{Least, Recent};

/// A request stops counting once one that went in this much later has ended. It evidently waits for something of its own, such
/// as a screening service.
const OVERTAKEN_MS: u64 = 2_000;
/// A line is measured this often. A burst makes it longer once, and an overload each time.
const REVIEW_MS: u64 = 500;
/// A line counts as growing once it has gained an eighth, and at least this many, at two reviews in a row. It does not while those
/// inside dwindle faster, as after a payroll.
const LEAST_GROWTH: usize = 128;
/// The longest that anything waits in a line...
const PATIENCE_MS: u64 = 5_000;
/// ...or this long in an overload...
const SHORT_PATIENCE_MS: u64 = 400;
/// ...which lasts until the line has turned nobody away for this long.
const OVERLOAD_MS: u64 = 1_500;
/// How long orders take without a queue is taken from the quickest review in this time...
const QUICKEST_MEMORY_MS: u64 = 30_000;
/// ...and is at most this, since in a long overload all have a queue.
const LONGEST_USUAL_MS: u64 = 2_000;
const LONGEST_RETRY_S: usize = 8;

/// What a request waits for once it is inside.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// An order that needs no other firm.
    Payment,
    Remittance {
        firm: String,
        /// For an exchange.
        desk: Option<String>,
    },
    /// A page of history or of a list, which takes a connection to the database.
    Read,
    Balances,
}

impl Kind {
    pub(super) fn is_read(&self) -> bool {
        matches!(self, Kind::Read | Kind::Balances)
    }
}

pub(super) struct Bulkhead<T> {
    pub inside: usize,
    /// Those of them that have not been overtaken, by when they went in, and their sum.
    entered: BTreeMap<u64, usize>,
    pub counted: usize,
    ended: Recent,
    /// The sum of the times of those that have ended since the last review, and their number.
    times_ms: (u64, u64),
    quickest: Least,
    /// A horizon below this would not shorten a queue, but starve the gateway.
    usual_ms: u64,
    refused: Recent,
    /// With when each came.
    pub line: VecDeque<(u64, T)>,
    /// When the line was last measured, its length, and whether it had grown.
    reviewed: (u64, usize, bool),
    /// How many then waited or counted as inside.
    backlog: usize,
    overloaded_until_ms: u64,
}

impl<T> Bulkhead<T> {
    pub fn new(now_ms: u64) -> Bulkhead<T> {
        Bulkhead {
            inside: 0,
            entered: BTreeMap::new(),
            counted: 0,
            ended: Recent::default(),
            times_ms: (0, 0),
            quickest: Least::default(),
            usual_ms: 0,
            refused: Recent::default(),
            line: VecDeque::new(),
            reviewed: (now_ms, 0, false),
            backlog: 0,
            overloaded_until_ms: 0,
        }
    }

    pub fn enter(&mut self, now_ms: u64) {
        self.inside += 1;
        self.counted += 1;
        *self.entered.entry(now_ms).or_default() += 1;
    }

    pub fn leave(&mut self, now_ms: u64, entered_ms: u64, has_ended: bool) {
        self.inside -= 1;
        if let Some(count) = self.entered.get_mut(&entered_ms) {
            *count -= 1;
            self.counted -= 1;
            if *count == 0 {
                self.entered.remove(&entered_ms);
            }
        }
        if has_ended {
            self.ended.add(now_ms, 1);
            self.times_ms = (self.times_ms.0 + now_ms - entered_ms, self.times_ms.1 + 1);
            while let Some(oldest) = self.entered.first_entry()
                && oldest.key() + OVERTAKEN_MS < entered_ms
            {
                self.counted -= oldest.remove();
            }
        }
    }

    pub fn ended_within(&self, now_ms: u64, horizon_ms: u64) -> usize {
        self.ended.within(now_ms, horizon_ms.max(self.usual_ms))
    }

    /// How many more are inside than have ended within the horizon.
    pub fn excess(&self, now_ms: u64, horizon_ms: u64) -> usize {
        (self.counted).saturating_sub(self.ended_within(now_ms, horizon_ms))
    }

    pub fn review(&mut self, now_ms: u64) {
        let ((at_ms, before, had_grown), length) = (self.reviewed, self.line.len());
        if now_ms >= at_ms + REVIEW_MS {
            let backlog = std::mem::replace(&mut self.backlog, length + self.counted);
            let has_grown =
                length >= before + LEAST_GROWTH.max(before / 8) && self.backlog > backlog;
            if has_grown && had_grown && before > 0 {
                self.note_overload(now_ms);
            }
            self.reviewed = (now_ms, length, has_grown);
            if let (sum_ms, count @ 1..) = std::mem::take(&mut self.times_ms) {
                let least_ms = (self.quickest).add(now_ms, sum_ms / count, QUICKEST_MEMORY_MS);
                self.usual_ms = LONGEST_USUAL_MS.min(least_ms * 5 / 4);
            }
        }
    }

    fn is_overloaded(&self, now_ms: u64) -> bool {
        now_ms < self.overloaded_until_ms
    }

    pub fn note_overload(&mut self, now_ms: u64) {
        self.overloaded_until_ms = now_ms + OVERLOAD_MS;
    }

    /// Whether one more would only wait in vain.
    pub fn is_line_full(&self, now_ms: u64) -> bool {
        let moves = || self.ended.within(now_ms, 1_000) * SHORT_PATIENCE_MS as usize / 1_000;
        self.is_overloaded(now_ms) && self.line.len() >= LEAST_GROWTH + moves()
    }

    pub fn take_late(&mut self, now_ms: u64) -> Option<T> {
        let patience_ms = match self.is_overloaded(now_ms) {
            true => SHORT_PATIENCE_MS,
            false => PATIENCE_MS,
        };
        let (_, late) = (self.line).pop_front_if(|(came_ms, _)| *came_ms + patience_ms < now_ms)?;
        self.note_overload(now_ms);
        Some(late)
    }

    /// Counts a refusal. Returns the seconds that the bulkhead would need for all that it has refused in the last one.
    pub fn refuse(&mut self, now_ms: u64) -> u8 {
        self.refused.add(now_ms, 1);
        let ended = self.ended.within(now_ms, 1_000).max(LEAST_GROWTH);
        (self.refused.within(now_ms, 1_000).div_ceil(ended)).min(LONGEST_RETRY_S) as u8
    }

    pub fn is_refusing(&self, now_ms: u64) -> bool {
        self.refused.within(now_ms, OVERLOAD_MS) > 0
    }

    pub fn is_idle(&self, now_ms: u64) -> bool {
        self.inside + self.line.len() + self.ended.within(now_ms, Recent::MEMORY_MS) == 0
            && !self.is_overloaded(now_ms)
    }
}
