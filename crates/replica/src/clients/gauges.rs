//! What a node can see of the network's load, and whether that amounts to a rush.
//!
//! A refusal costs its client more than a short wait does, and brings retries. So it takes more than a slow ledger:
//! payments must be coming faster than ledgers may hold, or than they lately did, or ledgers must stay slow.

use std::collections::BTreeMap;

use trellis_ledger::{Charter, Ledger, PublicKey};

use super::intake::{Checks, Intake};
use super::shares::{room, scaled, span_ms};
use crate::{Now, Replica};

const READING_GAP_MS: u64 = 200;
/// A ledger drags if it takes this long to finish once it is decided. Some of its clients then run out of patience.
const DRAGGING_MS: u64 = 1_800;
/// Unless payments have surged, this many must drag in a row, the last no less than the first.
const DRAGGING_LEDGERS: u32 = 5;
/// Payments surge when they exceed the usual by this part of it, and this part of the ceiling.
const SURGE_PART: u64 = 2;
const LEAST_SURGE_PART: u64 = 6;
/// A slow ledger is put down to a surge for this many spans after it.
const SURGE_SPANS: u64 = 2;
/// Checks go this part faster once the API no longer wakes for each request, nor takes on all that comes.
const RELIEF_PART: u64 = 4;

#[derive(Default)]
pub(super) struct Gauges {
    read_ms: u64,
    against_ceiling: Intake,
    against_firm_ceiling: Intake,
    against_usual: Intake,
    surging_until_ms: u64,
    checks: Checks,
    /// For each lane, about what ledgers took from it within the last span.
    taken: BTreeMap<PublicKey, u64>,
    close_time_ms: u64,
    /// How many ledgers in a row dragged here, and how long the first took.
    dragging: (u32, u64),
}

impl Gauges {
    pub fn note_ledger(&mut self, ledger: &Ledger, charter: &Charter) {
        let (span_ms, at_ms) = (span_ms(charter), ledger.header.close_time_ms);
        let gap_ms = at_ms.saturating_sub(std::mem::replace(&mut self.close_time_ms, at_ms));
        self.taken.retain(|_, bytes| {
            *bytes = scaled(*bytes, span_ms.saturating_sub(gap_ms), span_ms);
            *bytes > 0
        });
        for batch in &ledger.batches {
            *self.taken.entry(batch.lane()).or_default() += batch.size() as u64;
        }
    }

    pub fn note_own_finish(&mut self, finish_ms: u64) {
        self.dragging = match self.dragging {
            _ if finish_ms <= DRAGGING_MS => (0, 0),
            (0, _) => (1, finish_ms),
            // The backlog of a stall is being worked off.
            (count, first_ms) if count >= DRAGGING_LEDGERS - 1 && finish_ms < first_ms => {
                (1, finish_ms)
            }
            (count, first_ms) => (count.saturating_add(1), first_ms),
        };
    }

    pub fn taken_from(&self, lane: &PublicKey) -> u64 {
        self.taken.get(lane).copied().unwrap_or(0)
    }

    pub fn taken(&self) -> u64 {
        self.taken.values().sum()
    }

    /// Whether a ledger that took this long to finish shows a rush.
    pub fn is_too_slow(&self, now: Now, finish_ms: u64) -> bool {
        finish_ms > DRAGGING_MS && now.steady_ms < self.surging_until_ms
            || self.dragging.0 >= DRAGGING_LEDGERS
    }

    /// If arrivals show a rush: the bytes that can be got through in a span, as far as is known.
    pub fn rush(&self, charter: &Charter) -> Option<u64> {
        let per_span = |rate| scaled(rate, span_ms(charter), 1_000);
        let checked = self
            .checks
            .rate_if_behind()
            .filter(|_| self.against_usual.is_over_limit());
        let checked = checked
            .map(|rate| per_span((rate + rate / RELIEF_PART).max(self.against_usual.usual())));
        let overflows =
            self.against_ceiling.is_over_limit() || self.against_firm_ceiling.is_over_limit();
        checked.or(overflows.then(|| room(charter, charter.max_ledger_bytes)))
    }
}

impl Replica {
    /// Returns the time since the last reading, if it took another.
    pub(super) fn read_gauges(&mut self, now: Now) -> Option<u64> {
        let (gauges, charter) = (&mut self.allowance.gauges, &self.genesis.charter);
        let over_ms =
            Some(now.steady_ms - gauges.read_ms).filter(|over_ms| *over_ms >= READING_GAP_MS)?;
        gauges.read_ms = now.steady_ms;
        let (mut all, mut firm) = (0, 0);
        for (lane, bytes) in self.pool.take_arrivals() {
            all += bytes;
            firm += if self
                .seat
                .roster
                .id(&lane)
                .is_some_and(|it| self.seat.colleagues.contains(it))
            {
                bytes
            } else {
                0
            };
        }
        let per_second = |ceiling| scaled(room(charter, ceiling), 1_000, span_ms(charter));
        let (ceiling, usual) = (
            per_second(charter.max_ledger_bytes),
            gauges.against_usual.usual(),
        );
        gauges.against_ceiling.note(all, over_ms, ceiling);
        gauges
            .against_firm_ceiling
            .note(firm, over_ms, per_second(charter.max_firm_bytes));
        gauges.against_usual.note(
            all,
            over_ms,
            (usual + usual / SURGE_PART).max(ceiling / LEAST_SURGE_PART),
        );
        if gauges.against_usual.is_over_limit() {
            gauges.surging_until_ms = now.steady_ms + SURGE_SPANS * span_ms(charter);
        }
        gauges
            .checks
            .note(all, self.pool.unchecked_bytes(), over_ms);
        Some(over_ms)
    }
}
