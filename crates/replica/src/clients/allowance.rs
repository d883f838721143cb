//! How many bytes of payments may be pending here. In a rush, that is our part of what the next ledger can take.
//!
//! A payment that waits for a second ledger is worse than one that is refused. Its client takes the node for dead and
//! sends it elsewhere too, so that ledgers fill with copies. Hence nodes together take on one ledger's worth, and no
//! more. First tries go ahead of retries, so that once the rush is over, new payments do not queue behind its backlog.

use trellis_ledger::{Charter, Ledger};

use super::gauges::Gauges;
use super::shares::{room, scaled, span_ms};
use crate::{Now, Replica, Try};

/// The pace never falls below this part of the ceiling, since a stalling disk is no faster for less work.
const SLOWEST_PACE_PART: u64 = 10;
/// The pace rises while decided ledgers finish with ease, and falls only when they take too long. A pace that swings
/// makes some payments wait out their clients' patience.
const EASY_FINISH_MS: u64 = 800;
const LONGEST_FINISH_MS: u64 = 1_000;
/// A pace has been tried if ledgers took all but this part of it.
const UNUSED_PART: u64 = 6;
/// Where ledgers take this long to finish, processors are the limit, and a payment taken on this close to a proposal
/// would hold up its ledger, or miss it.
const SLOW_FINISH_MS: u64 = 400;
const LAST_ENTRY_MS: u64 = 400;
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
}

struct Rush {
    /// The bytes of all lanes that the network gets through in a span.
    pace: u64,
    ration: u64,
    is_slow: bool,
    /// Whether the pace was just set or lowered. The next ledger still suffers from what came before, so its being slow
    /// says nothing against the pace.
    is_new: bool,
    /// When the ration was last drawn up.
    drawn_ms: u64,
    /// When a whole ration was last refused within a span.
    refused_ms: u64,
}

struct Finishing {
    decided_ms: u64,
    is_done_here: bool,
}

impl Allowance {
    pub(super) fn note_ledger(&mut self, now: Now, ledger: &Ledger, charter: &Charter) {
        self.gauges.note_ledger(ledger, charter);
        (self.closed_ms, self.first_tries_taken) = (now.steady_ms, 0);
        let decided_ms = self.decided_ms.take().unwrap_or(now.steady_ms);
        self.finishing = Some(Finishing { decided_ms, is_done_here: false });
    }

    pub(super) fn note_taken(&mut self, which: Try, bytes: u64) {
        if which == Try::First {
            self.first_tries += bytes;
            self.first_tries_taken += bytes;
        }
    }

    pub(super) fn note_refused(&mut self, now: Now, which: Try, bytes: u64, charter: &Charter) {
        self.first_tries += if which == Try::First { bytes } else { 0 };
        let (before, since_ms) = self.refused;
        let is_recent = now.steady_ms < since_ms + span_ms(charter);
        self.refused = if is_recent { (before + bytes, since_ms) } else { (bytes, now.steady_ms) };
        if let Some(rush) = self.rush.as_mut().filter(|rush| self.refused.0 > rush.ration) {
            rush.refused_ms = now.steady_ms;
        }
    }
}

impl Replica {
    pub(crate) fn step_allowance(&mut self, now: Now) {
        if self.holds_decided_body() {
            self.allowance.decided_ms.get_or_insert(now.steady_ms);
        }
        if let Some(over_ms) = self.read_gauges(now) {
            let Allowance { first_tries, first_try_rate, .. } = &mut self.allowance;
            let bytes = scaled(*first_try_rate, FIRST_TRIES_MS, 1_000) + std::mem::take(first_tries);
            *first_try_rate = scaled(bytes, 1_000, FIRST_TRIES_MS + over_ms);
            if let (None, Some(pace)) = (&self.allowance.rush, self.allowance.gauges.rush(&self.genesis.charter)) {
                self.begin_rush(now, pace);
            }
        }
        if let Some(finish_ms) = self.take_finish(now) {
            self.draw_ration(now, finish_ms);
        }
        self.share_leftovers(now);
    }

    /// How long the last ledger took to finish, once that is known. Most nodes find much the same, so that they agree
    /// on the pace, and none that is quick can keep the others from catching up.
    fn take_finish(&mut self, now: Now) -> Option<u64> {
        // Time stands still within a turn, so what closing a ledger took shows only in the next.
        if self.allowance.finishing.is_none() || !self.is_due(now, self.allowance.closed_ms + 1) {
            return None;
        }
        // We count too. Otherwise one slow validator of four would be too many to do without.
        let (me, validators) = (self.seat.me.into_iter().collect(), self.seat.roster.validators());
        let those_at = |sequence| ((self.peers.at_least(sequence) | me) & validators).len();
        let keeping_up = those_at(self.tip().saturating_sub(KEEPING_UP_LEDGERS));
        let most_are_done = those_at(self.tip()) >= keeping_up - keeping_up / STRAGGLERS_PART;
        let is_done = most_are_done || self.is_due(now, self.allowance.closed_ms + LONGEST_FINISH_MS);
        let finishing = self.allowance.finishing.as_mut()?;
        let finish_ms = now.steady_ms - finishing.decided_ms;
        if !std::mem::replace(&mut finishing.is_done_here, true) {
            self.allowance.gauges.note_own_finish(finish_ms);
        }
        self.allowance.finishing.take_if(|_| is_done).map(|_| finish_ms)
    }

    /// What lanes do now shows in the pool before it shows in a ledger. But just after a close the pool holds little
    /// except the heap that began the rush, whose firm would then get the room that the others were using.
    fn begin_rush(&mut self, now: Now, pace: u64) {
        let (pace, at_ms) = (self.bounded(pace), now.steady_ms);
        let of_lane = |lane: &_| self.pool.bytes_of(lane).max(self.allowance.gauges.taken_from(lane));
        let Some(uses) = self.uses(of_lane) else { return };
        let ration = self.own_part(pace - pace / ONSET_PART, uses);
        tracing::warn!(bytes_a_span = pace, "more payments are coming than ledgers can take, so some will be refused");
        self.allowance.rush =
            Some(Rush { pace, ration, is_slow: false, is_new: true, drawn_ms: at_ms, refused_ms: at_ms });
    }

    fn draw_ration(&mut self, now: Now, finish_ms: u64) {
        let (span_ms, taken) = (span_ms(&self.genesis.charter), self.allowance.gauges.taken());
        // What would have finished with ease.
        let fitted = |bytes| scaled(bytes, span_ms + EASY_FINISH_MS, span_ms.saturating_add(finish_ms));
        let (pace, is_new, refused_ms) = match self.allowance.rush.take() {
            None if self.allowance.gauges.is_too_slow(now, finish_ms) => {
                tracing::warn!(finish_ms, "ledgers are too slow for the payments that come, so some will be refused");
                (fitted(taken), true, now.steady_ms)
            }
            None => return,
            Some(rush) if now.steady_ms > rush.refused_ms + QUIET_SPANS * span_ms => {
                return tracing::info!("the rush is over");
            }
            Some(Rush { pace, refused_ms, is_new, .. }) => {
                let falls = finish_ms > LONGEST_FINISH_MS && !is_new;
                // What was taken is the same for all nodes, which draws their paces together. Some of a pace always
                // goes unused, and that must not keep it from rising.
                let tried =
                    if !falls && taken > pace - pace / UNUSED_PART { pace.max(taken) } else { pace.midpoint(taken) };
                (if falls { fitted(tried).min(pace) } else { fitted(tried).max(pace) }, falls, refused_ms)
            }
        };
        let (pace, is_slow) = (self.bounded(pace), finish_ms > SLOW_FINISH_MS);
        let ration = self.uses(|lane| self.allowance.gauges.taken_from(lane)).map(|uses| self.own_part(pace, uses));
        tracing::info!(pace, ration, finish_ms, taken, "rationed, in bytes");
        self.allowance.rush =
            ration.map(|ration| Rush { pace, ration, is_slow, is_new, drawn_ms: now.steady_ms, refused_ms });
    }

    fn bounded(&self, pace: u64) -> u64 {
        let most = room(&self.genesis.charter, self.genesis.charter.max_ledger_bytes);
        pace.clamp(most / SLOWEST_PACE_PART, most)
    }

    fn share_leftovers(&mut self, now: Now) {
        let at_ms = self.open.due_ms.saturating_sub(LEFTOVERS_MS);
        let Some(&Rush { pace, .. }) =
            self.allowance.rush.as_ref().filter(|rush| !rush.is_slow && rush.drawn_ms < at_ms)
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

    /// The bytes that may still be taken on.
    pub(super) fn room_for(&self, now: Now, which: Try) -> u64 {
        let (allowance, charter, due_ms) = (&self.allowance, &self.genesis.charter, self.open.due_ms);
        let left_of = |most: u64| most.saturating_sub(self.pending.bytes());
        let Some(rush) = &allowance.rush else { return left_of(room(charter, charter.max_firm_bytes)) };
        // However soon the next proposal comes, there is some time to take payments on.
        let is_late = now.steady_ms > due_ms.saturating_sub(LAST_ENTRY_MS).max(rush.drawn_ms + LEFTOVERS_MS);
        let is_shut = rush.is_slow && (is_late || allowance.finishing.is_some());
        // Parts follow use, so a lane that clients have shunned has next to none when they come back.
        let ration = if which == Try::First { rush.ration.max(self.least_part(rush.pace)) } else { rush.ration };
        let left = if is_shut { 0 } else { left_of(ration) };
        let first_tries_in = |ms| scaled(allowance.first_try_rate, ms, 1_000);
        match which {
            Try::Again => left.saturating_sub(first_tries_in(due_ms.saturating_sub(now.steady_ms))),
            // While first tries alone fit, it is retries that make way for them, in this ledger or the next.
            Try::First if first_tries_in(span_ms(charter)) < ration => {
                left.max(ration.saturating_sub(allowance.first_tries_taken))
            }
            Try::First => left,
        }
    }
}
