//! Working out the header of a ledger that changes the trust map, before anyone votes for it.
//!
//! A liar can withhold its seal on such a ledger, but not its vote. So the value names the header, and we vote only for one
//! that names the right header. See [`trellis_ledger::Backed`].

use trellis_ledger::trust::Notice;
use trellis_ledger::{Batch, Hash, Proposal};

use super::Availability;
use super::closing::Decided;
use super::pool::Pool;
use crate::Halt;
use crate::common::bodies::BodyEvent;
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

pub(super) fn carries_a_restart(batch: &Batch) -> bool {
    let is_restart = |it: &Notice| matches!(it, Notice::Edit(it) if it.edit.restart().is_some());
    batch.notices().iter().any(is_restart)
}

impl Availability {
    /// Whether a restart could take effect in a slot for which we may have voted before it was installed. The value there
    /// does not name its header, so we help no restart into a ledger until that slot has opened again.
    pub(super) fn holds_restarts_back(&self) -> bool {
        !self.logged.is_empty()
    }

    /// Whether `value`, of the slot after the tip, changes the map and names the header that it leads to. `None` until its
    /// body is here and checked.
    pub fn names_its_change(
        &mut self,
        cx: &mut Context,
        value: &Hash,
    ) -> Result<Option<bool>, Halt> {
        let Some(Decided { proposal, .. }) = self.decided_body(cx, value) else {
            return Ok(None);
        };
        Ok(match foresee(cx, &self.pool, &proposal)? {
            Foreseen::SameMap => Some(false),
            Foreseen::Change(outcome) => Some(proposal.value.outcome == Some(outcome)),
            Foreseen::NotYet => None,
        })
    }

    /// Judges the outcomes of a slot's valid bodies, unless it may change the trust map and is not yet the first. An edit can
    /// come and go while a slot is open, so this is for every slot. Returns whether another value has turned out to be right.
    pub fn judge_outcomes(&mut self, cx: &mut Context, slot: u64) -> Result<bool, Halt> {
        let is_due = slot == cx.tip() + 1 || !cx.may_change_map_in(slot);
        let holds_back = self.holds_restarts_back();
        let Some(open) = self.slots.get_mut(&slot).filter(|_| is_due) else {
            return Ok(false);
        };
        let mut is_news = false;
        for (&hash, body) in &mut open.bodies {
            if body.is_judged || body.valid != Some(true) {
                continue;
            }
            let Proposal { value, manifest } = &body.proposal;
            if holds_back
                && (self.pool.look_up(cx.state, manifest).held.iter()).any(carries_a_restart)
            {
                continue;
            }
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
