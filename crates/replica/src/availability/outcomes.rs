//! Working out the header of a ledger that changes the trust map, before anyone votes for it.
//!
//! A liar can withhold its seal on such a ledger, but not its vote. So the value names the header, and we vote only for one
//! that names the right header. See [`trellis_ledger::Backed`].

use trellis_ledger::{Hash, Proposal};

use super::Availability;
use super::pool::Pool;
use crate::Halt;
use crate::bodies::BodyEvent;
use crate::context::Context;

/// What a proposal would do.
pub(super) enum Foreseen {
    SameMap,
    /// It changes the trust map, and its header has this outcome.
    Change(Hash),
    /// It changes the trust map, and some of its payments are still being checked.
    NotYet,
}

/// `pool` must hold the proposal's batches.
pub(super) fn foresee(
    cx: &mut Context,
    pool: &Pool,
    proposal: &Proposal,
) -> Result<Foreseen, Halt> {
    let (state, slot) = (cx.state, proposal.value.sequence);
    if slot != cx.tip() + 1 || !cx.may_change_map_in(slot) {
        return Ok(Foreseen::SameMap);
    }
    let batches = pool.look_up(state, &proposal.manifest).held;
    if !state.would_change_map(&proposal.value, &batches) {
        return Ok(Foreseen::SameMap);
    }
    let Some(checked) = pool.checks(state, &proposal.manifest) else {
        return Ok(Foreseen::NotYet);
    };
    let read = |number| cx.disk.output(number);
    let (ledger, _) = (state.clone()).close(proposal.clone(), batches, &checked, read)?;
    Ok(Foreseen::Change(ledger.header.outcome()))
}

impl Availability {
    /// Judges the outcomes of the valid bodies in the slot after the tip, if that may change the trust map. Returns whether
    /// another value has turned out to be right.
    pub fn judge_outcomes(&mut self, cx: &mut Context, slot: u64) -> Result<bool, Halt> {
        let is_due = slot == cx.tip() + 1 && cx.may_change_map_in(slot);
        let Some(open) = self.slots.get_mut(&slot).filter(|_| is_due) else {
            return Ok(false);
        };
        let mut is_news = false;
        for (&hash, body) in &mut open.bodies {
            if body.is_judged || body.valid != Some(true) {
                continue;
            }
            let value = &body.proposal.value;
            let is_right = match foresee(cx, &self.pool, &body.proposal)? {
                Foreseen::SameMap => cx.has_ordinary_outcome(value),
                Foreseen::Change(outcome) => value.outcome == Some(outcome),
                Foreseen::NotYet => continue,
            };
            body.is_judged = true;
            if is_right {
                self.events.push(BodyEvent::RightOutcome { slot, hash });
                is_news = true;
            }
        }
        Ok(is_news)
    }
}
