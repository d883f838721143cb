//! Telling where a slow payment waited, as one span in OpenTelemetry's terms.
//!
//! Whether a payment is slow is known only at its end, so this is *tail sampling*: each pending payment keeps three times,
//! and the span is written afterwards for the few that need one. The trace's id is the first half of the payment's id.
//! Every node that a client tried thus writes to the same trace, and no context has to travel with the payment.

use trellis_ledger::Hash;

use super::limits::{SLOW_PAYMENT_MS, TRACES_AT_ONCE};
use super::pending::{Entry, Location, Pending};
use crate::Answer;
use crate::context::View;

/// The parts of a payment's time at this node. They add up to all of it.
#[derive(Debug, PartialEq, Eq)]
struct Waits {
    /// Until it first left in a batch or a handoff.
    queue_ms: u64,
    /// From then until it last left, if it was lost and had to be packed again.
    lost_ms: u64,
    /// From then until the ledger that took it was proposed.
    proposal_ms: u64,
    /// From then until that ledger was agreed and applied here.
    agreement_ms: u64,
}

impl Waits {
    /// Times are by the steady clock. A step that never came counts as coming at the end.
    fn between(taken_ms: u64, steps_ms: [Option<u64>; 3], end_ms: u64) -> Waits {
        let mut last_ms = taken_ms;
        let [queue_ms, lost_ms, proposal_ms] = steps_ms.map(|step_ms| {
            // A proposer's clock may differ from ours.
            let step_ms = step_ms.unwrap_or(end_ms).clamp(last_ms, end_ms);
            step_ms - std::mem::replace(&mut last_ms, step_ms)
        });
        Waits {
            queue_ms,
            lost_ms,
            proposal_ms,
            agreement_ms: end_ms - last_ms,
        }
    }
}

/// Call it before the payments are dropped. After a stall all are slow, so only the slowest get a span.
pub(super) fn trace_slowest(view: &View, pending: &Pending, answers: &[(Hash, Answer)]) {
    let is_slow = |entry: &Entry| view.now.steady_ms >= entry.taken_ms + SLOW_PAYMENT_MS;
    // A pass in order costs much less than looking up each id.
    if answers.is_empty() || !pending.iter().any(|(_, entry)| is_slow(entry)) {
        return;
    }
    let entries = answers
        .iter()
        .filter_map(|(id, answer)| Some((pending.get(id)?, id, *answer)));
    let mut slow = Vec::from_iter(entries.filter(|it| is_slow(it.0)));
    if slow.len() > TRACES_AT_ONCE {
        slow.select_nth_unstable_by_key(TRACES_AT_ONCE, |(entry, ..)| entry.taken_ms);
        slow.truncate(TRACES_AT_ONCE);
    }
    for (entry, id, answer) in slow {
        write_span(view, entry, id, answer);
    }
}

fn write_span(view: &View, entry: &Entry, id: &Hash, answer: Answer) {
    let (now, tip) = (view.now, view.state.tip());
    let is_out = matches!(entry.location, Location::Batch(_) | Location::HandedTo(_));
    let is_in_tip = matches!(answer, Answer::Confirmed { ledger, .. } if ledger == tip.sequence);
    let age_ms = now.wall_ms.saturating_sub(tip.close_time_ms);
    let steps_ms = [
        entry.first_left_ms,
        is_out.then_some(entry.moved_ms),
        is_in_tip.then_some(now.steady_ms.saturating_sub(age_ms)),
    ];
    let waits = Waits::between(entry.taken_ms, steps_ms, now.steady_ms);
    let start_ms = now.wall_ms.saturating_sub(now.steady_ms - entry.taken_ms);
    let node = u64::from_be_bytes(view.key.0.as_chunks().0[0]);
    tracing::info!(
        trace_id = &id.to_string()[..32],
        span_id = format!("{:016x}", node ^ now.wall_ms),
        otel.name = "payment",
        otel.kind = "server",
        start_time_unix_nano = start_ms.saturating_mul(1_000_000),
        end_time_unix_nano = now.wall_ms.saturating_mul(1_000_000),
        trellis.wait.queue_ms = waits.queue_ms,
        trellis.wait.lost_ms = waits.lost_ms,
        trellis.wait.proposal_ms = waits.proposal_ms,
        trellis.wait.agreement_ms = waits.agreement_ms,
        trellis.answer = ?answer,
        "a payment was slow"
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits(steps_ms: [Option<u64>; 3]) -> [u64; 4] {
        let it = Waits::between(100, steps_ms, 5_000);
        [it.queue_ms, it.lost_ms, it.proposal_ms, it.agreement_ms]
    }

    #[test]
    fn the_wait_is_put_on_the_step_that_was_late_or_never_came() {
        assert_eq!(
            waits([150, 3_150, 3_400].map(Some)),
            [50, 3_000, 250, 1_600]
        );
        assert_eq!(waits([Some(150), Some(150), None]), [50, 0, 4_850, 0]);
        assert_eq!(waits([None; 3]), [4_900, 0, 0, 0]);
    }

    #[test]
    fn a_proposers_wrong_clock_makes_no_wait_negative() {
        assert_eq!(waits([150, 150, 0].map(Some)), [50, 0, 0, 4_850]);
    }
}
