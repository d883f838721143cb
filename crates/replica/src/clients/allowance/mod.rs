//! How many bytes of payments may be pending here. In a rush, that is our part of what the next ledger can take.
//!
//! A payment that waits for a second ledger is worse than one that is refused. Its client takes the node for dead and
//! sends it elsewhere too, so that ledgers fill with copies. Hence nodes together take on one ledger's worth, and no
//! more. First tries go ahead of retries, so that once the rush is over, new payments do not queue behind its backlog.

mod entry;

use trellis_ledger::{Charter, Ledger};

use super::alarm::Alarms;
use super::gauges::Gauges;
use super::pace::{Aim, Trial};
use super::shares::{room, scaled, span_ms};
use crate::{Alarm, Now, Replica, Try};

/// The pace never falls below this part of the ceiling, since a stalling disk is no faster for less work.
const SLOWEST_PACE_PART: u64 = 10;
/// We wait no longer than this for others to finish a ledger.
const STRAGGLERS_MS: u64 = 1_000;
/// Where ledgers take this long to finish, or the pace is below the ceiling, processors are the limit.
const SLOW_FINISH_MS: u64 = 400;
/// This part of what a lane refused counts as if it had used it. Many of those payments came more than once.
const REFUSED_PART: u64 = 2;
/// Proposals that are a span apart may be due closer than that, by this part of it.
const UNEVEN_PART: u64 = 4;
/// Held back from the first ration of a rush, in which each node overrates its own lane: it sees those batches first.
const ONSET_PART: u64 = 8;
/// This long before a proposal, room that lanes have left unused is shared out again, if it is this part of the whole.
const LEFTOVERS_MS: u64 = 900;
const LEFTOVERS_PART: u64 = 8;
/// A ledger is finished once all but this part of the validators that keep up have closed it.
const STRAGGLERS_PART: usize = 4;
const KEEPING_UP_LEDGERS: u64 = 3;
/// A rush is over when for this many spans, longer than clients shun a node, less was refused here than could be taken
/// on. Waiting for no refusals at all would not do: a busy firm's node that saw a rush alone would keep it up alone.
const QUIET_SPANS: u64 = 5;
/// The rate of first tries is taken over about this long.
const FIRST_TRIES_MS: u64 = 1_000;

#[derive(Default)]
pub(crate) struct Allowance {
    pub(super) gauges: Gauges,
    pub(super) alarms: Alarms,
    rush: Option<Rush>,
    /// Since when the open slot has needed nothing from the network.
    decided_ms: Option<u64>,
    closed_ms: u64,
    /// Until the last ledger is finished.
    finishing: Option<Finishing>,
    /// Bytes of first tries, taken on or not: since the gauges were last read, and in a second.
    first_tries: u64,
    first_try_rate: u64,
    /// Bytes that were refused since this time, which is less than a span ago.
    refused: (u64, u64),
    /// Bytes of first tries that were taken on since the last ledger closed.
    first_tries_taken: u64,
    /// Bytes that were taken on since the open slot was decided.
    taken_early: u64,
    /// Bytes that were refused since peers could last have been told, at this time.
    unreported: (u64, u64),
    /// How long the last ledger took to finish.
    last_finish_ms: u64,
}

struct Rush {
    /// The bytes of all lanes that the network gets through in a span.
    pace: u64,
    ration: u64,
    is_slow: bool,
    /// Whether the pace was just set. The next ledger still suffers from what came before, so its being slow says
    /// nothing against the pace.
    is_new: bool,
    /// When the ration was last drawn up.
    drawn_ms: u64,
    /// When a whole ration was last refused within a span.
    refused_ms: u64,
}

struct Finishing {
    decided_ms: u64,
    /// When we stop waiting for others.
    until_ms: u64,
    is_done_here: bool,
}

impl Allowance {
    pub(super) fn note_ledger(&mut self, now: Now, ledger: &Ledger, charter: &Charter) {
        self.gauges.note_ledger(ledger, charter);
        (self.closed_ms, self.first_tries_taken) = (now.steady_ms, 0);
        let decided_ms = self.decided_ms.take().unwrap_or(now.steady_ms);
        // If each short ledger began the wait afresh, no ration would be drawn again, and a rush would never end.
        let until_ms = self
            .finishing
            .as_ref()
            .map_or(now.steady_ms + STRAGGLERS_MS, |last| last.until_ms);
        self.finishing = Some(Finishing {
            decided_ms,
            until_ms,
            is_done_here: false,
        });
    }

    pub(super) fn note_taken(&mut self, which: Try, bytes: u64) {
        self.taken_early += bytes;
        if which == Try::First {
            self.first_tries += bytes;
            self.first_tries_taken += bytes;
        }
    }

    pub(super) fn note_refused(&mut self, now: Now, which: Try, bytes: u64, charter: &Charter) {
        self.first_tries += if which == Try::First { bytes } else { 0 };
        self.unreported.0 += bytes;
        let (before, since_ms) = self.refused;
        let is_recent = now.steady_ms < since_ms + span_ms(charter);
        self.refused = if is_recent {
            (before + bytes, since_ms)
        } else {
            (bytes, now.steady_ms)
        };
        if let Some(rush) = self
            .rush
            .as_mut()
            .filter(|rush| self.refused.0 > rush.ration)
        {
            rush.refused_ms = now.steady_ms;
        }
    }
}

impl Replica {
    pub(crate) fn step_allowance(&mut self, now: Now) {
        if self.allowance.decided_ms.is_none() && self.holds_decided_body() {
            (self.allowance.decided_ms, self.allowance.taken_early) = (Some(now.steady_ms), 0);
        }
        if let Some(over_ms) = self.read_gauges(now) {
            let Allowance {
                first_tries,
                first_try_rate,
                ..
            } = &mut self.allowance;
            let bytes =
                scaled(*first_try_rate, FIRST_TRIES_MS, 1_000) + std::mem::take(first_tries);
            *first_try_rate = scaled(bytes, 1_000, FIRST_TRIES_MS + over_ms);
            if let (None, Some(pace)) = (
                &self.allowance.rush,
                self.allowance.gauges.rush(&self.genesis.charter),
            ) {
                self.begin_rush(now, pace);
                self.raise_alarm(
                    now,
                    Alarm {
                        pace,
                        refused: 0,
                        is_swamped: false,
                    },
                );
            }
        }
        if let Some(finish_ms) = self.take_finish(now) {
            self.draw_ration(now, finish_ms);
        }
        self.share_leftovers(now);
        self.report_refusals(now);
    }

    /// When a proposal is due, so that all nodes have heard the same by the time that they draw up their rations.
    fn report_refusals(&mut self, now: Now) {
        let Some(Rush { pace, ration, .. }) = self.allowance.rush else {
            return;
        };
        let (span_ms, due_ms) = (span_ms(&self.genesis.charter), self.open.due_ms);
        let (refused, since_ms) = self.allowance.unreported;
        if due_ms < since_ms + span_ms - span_ms / UNEVEN_PART || !self.is_due(now, due_ms) {
            return;
        }
        self.allowance.unreported = (0, due_ms);
        // Not for as long as we ration, or nodes would keep each other at it for ever.
        if refused > ration {
            let is_swamped = scaled(self.allowance.first_try_rate, span_ms, 1_000) > ration;
            self.raise_alarm(
                now,
                Alarm {
                    pace,
                    refused,
                    is_swamped,
                },
            );
        }
    }

    /// How long the last ledger took to finish, once that is known. Most nodes find much the same, so that they agree
    /// on the pace, and none that is quick can keep the others from catching up.
    fn take_finish(&mut self, now: Now) -> Option<u64> {
        let until_ms = self.allowance.finishing.as_ref()?.until_ms;
        // Time stands still within a turn, so what closing a ledger took shows only in the next.
        if !self.is_due(now, self.allowance.closed_ms + 1) {
            return None;
        }
        // We count too. Otherwise one slow validator of four would be too many to do without.
        let (me, validators) = (
            self.seat.me.into_iter().collect(),
            self.seat.roster.validators(),
        );
        let those_at = |sequence| ((self.peers.at_least(sequence) | me) & validators).len();
        let keeping_up = those_at(self.tip().saturating_sub(KEEPING_UP_LEDGERS));
        let most_are_done = those_at(self.tip()) >= keeping_up - keeping_up / STRAGGLERS_PART;
        let is_done = most_are_done || self.is_due(now, until_ms);
        let finishing = self.allowance.finishing.as_mut()?;
        let finish_ms = now.steady_ms - finishing.decided_ms;
        if !std::mem::replace(&mut finishing.is_done_here, true) {
            self.allowance.gauges.note_own_finish(finish_ms);
        }
        self.allowance
            .finishing
            .take_if(|_| is_done)
            .map(|_| finish_ms)
    }

    /// What lanes do now shows in the pool before it shows in a ledger. But just after a close the pool holds little
    /// except the heap that began the rush, whose firm would then get the room that the others were using.
    pub(super) fn begin_rush(&mut self, now: Now, pace: u64) {
        let (pace, at_ms) = (self.bounded(pace), now.steady_ms);
        let of_lane = |lane: &_| {
            self.pool
                .bytes_of(lane)
                .max(self.allowance.gauges.taken_from(lane))
        };
        let Some(uses) = self.uses(of_lane) else {
            return;
        };
        self.allowance.unreported.0 = 0;
        let ration = self.own_part(pace - pace / ONSET_PART, uses);
        tracing::warn!(
            bytes_a_span = pace,
            "more payments are coming than ledgers can take, so some will be refused"
        );
        self.allowance.rush = Some(Rush {
            pace,
            ration,
            is_slow: false,
            is_new: true,
            drawn_ms: at_ms,
            refused_ms: at_ms,
        });
    }

    fn draw_ration(&mut self, now: Now, finish_ms: u64) {
        let (span_ms, taken) = (
            span_ms(&self.genesis.charter),
            self.allowance.gauges.taken(),
        );
        let last_finish_ms = std::mem::replace(&mut self.allowance.last_finish_ms, finish_ms);
        self.allowance.alarms.lapse(now);
        let aim = if self.do_alarms_block(|alarm| alarm.is_swamped) {
            Aim::BUSY
        } else {
            Aim::EASY
        };
        let next_pace = |pace| {
            Trial {
                taken,
                finish_ms,
                last_finish_ms,
            }
            .next_pace(pace, span_ms, aim)
        };
        let (pace, refused_ms, is_new) = match self.allowance.rush.take() {
            None if self.allowance.gauges.is_too_slow(now, finish_ms) => {
                tracing::warn!(
                    finish_ms,
                    "ledgers are too slow for the payments that come, so some will be refused"
                );
                (
                    scaled(taken, span_ms + aim.most_ms, span_ms + finish_ms),
                    now.steady_ms,
                    true,
                )
            }
            None => return,
            Some(rush) if now.steady_ms > rush.refused_ms + QUIET_SPANS * span_ms => {
                return tracing::info!("the rush is over");
            }
            // Each node made its own first guess, and some are far out.
            Some(Rush {
                pace,
                refused_ms,
                is_new: true,
                ..
            }) => {
                let pace = self.common_pace().unwrap_or(pace);
                (next_pace(self.bounded(pace)).max(pace), refused_ms, false)
            }
            Some(Rush {
                pace, refused_ms, ..
            }) => (next_pace(pace), refused_ms, false),
        };
        let pace = self.bounded(pace);
        let is_slow = finish_ms > SLOW_FINISH_MS || pace < self.bounded(u64::MAX);
        let Allowance { gauges, alarms, .. } = &self.allowance;
        let wanted =
            |lane: &_| gauges.taken_from(lane) + alarms.refused_by(lane).min(pace) / REFUSED_PART;
        let ration = self.uses(wanted).map(|uses| self.own_part(pace, uses));
        tracing::info!(pace, ration, finish_ms, taken, "rationed, in bytes");
        self.allowance.rush = ration.map(|ration| Rush {
            pace,
            ration,
            is_slow,
            is_new,
            drawn_ms: now.steady_ms,
            refused_ms,
        });
    }

    fn bounded(&self, pace: u64) -> u64 {
        let most = room(&self.genesis.charter, self.genesis.charter.max_ledger_bytes);
        pace.clamp(most / SLOWEST_PACE_PART, most)
    }

    fn share_leftovers(&mut self, now: Now) {
        let at_ms = self.open.due_ms.saturating_sub(LEFTOVERS_MS);
        let Some(&Rush { pace, .. }) = self
            .allowance
            .rush
            .as_ref()
            .filter(|rush| !rush.is_slow && rush.drawn_ms < at_ms)
        else {
            return;
        };
        if self.is_due(now, at_ms) {
            let uses = self.uses(|lane| self.pool.bytes_of(lane));
            let uses = uses.filter(|uses| uses.total() < pace - pace / LEFTOVERS_PART);
            let ration = uses.map_or(0, |uses| self.own_part(pace, uses));
            if let Some(rush) = &mut self.allowance.rush {
                (rush.ration, rush.drawn_ms) = (rush.ration.max(ration), at_ms);
            }
        }
    }

    /// Whether payments may be refused for want of room even while [`Replica::refusal`] gives no reason.
    pub fn is_rationing(&self) -> bool {
        self.allowance.rush.is_some()
    }
}
