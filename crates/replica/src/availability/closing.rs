//! Handing over a decided body, and moving on to the next slot.

use trellis_ledger::{Batch, Checked, Hash, Proposal, State};

use super::Availability;
use super::bodies::Body;
use super::pool::{Pool, fresh};
use crate::Effect;
use crate::context::{Context, View};

/// All that applying the decided value needs.
pub(crate) struct Decided {
    pub proposal: Proposal,
    pub batches: Vec<Batch>,
    /// The checks of all the batches' payments, in order.
    pub checked: Vec<Checked>,
    /// When the proposal reached us.
    pub arrived_ms: u64,
}

impl Body {
    /// For the ledger after `state`, once all the payments that it would take have been checked.
    fn applicable(&self, pool: &Pool, state: &State) -> Option<Decided> {
        Some(Decided {
            checked: pool.checks(state, &self.proposal.manifest)?,
            batches: pool.look_up(state, &self.proposal.manifest).held,
            proposal: self.proposal.clone(),
            arrived_ms: self.arrived_ms,
        })
    }
}

impl Availability {
    /// The body of the value that was decided in the slot after the tip, once all its payments have been checked.
    pub fn decided_body(&mut self, cx: &mut Context, value: &Hash) -> Option<Decided> {
        let open = self.slots.values_mut().next()?;
        let body = open.bodies.get(value).filter(|it| it.valid == Some(true))?;
        let decided = body.applicable(&self.pool, cx.state);
        if decided.is_none() && !std::mem::replace(&mut open.checks_hurried, true) {
            let listed = fresh(cx.state, &body.proposal.manifest).copied();
            cx.emit(Effect::CheckFirst(listed.collect()));
            cx.emit(Effect::HurryChecks);
        }
        decided
    }

    /// The body of a value in the slot after the ledgers that we have worked out, if it is here and checked.
    pub fn body_ahead(&self, view: &View, value: &Hash) -> Option<Decided> {
        let state = view.chain.state_ahead();
        let body = self.body(state.tip().sequence + 1, value)?;
        (body.valid == Some(true)).then(|| body.applicable(&self.pool, state))?
    }

    /// Moves the window past a new tip, and drops the batches that it has used up.
    pub fn on_ledger(&mut self, cx: &mut Context) {
        let unchecked = self.pool.sweep(cx.state);
        if !unchecked.is_empty() {
            cx.emit(Effect::DropChecks(unchecked));
        }
        let view = &**cx;
        self.slots.pop_first();
        // A batch that is stale now needs no check.
        self.has_new_checks = true;
        for body in self
            .slots
            .values_mut()
            .flat_map(|it| it.bodies.values_mut())
        {
            body.valid.take_if(|is_valid| !*is_valid);
        }
        let acknowledged = self.acknowledged.remove(&view.tip()).unwrap_or_default();
        self.punctuality.on_ledger(view, |batch| {
            view.chain.has_just_changed_map() || acknowledged.has_quorum(view, batch)
        });
        if view.chain.has_just_changed_map() {
            // Nodes have other numbers now.
            self.acknowledged.clear();
            self.acknowledging.begin_anew();
            self.late_budgets.clear();
            self.early.retain(|key, _| view.chain.is_member(key));
        }
        self.shares.on_ledger();
        self.neighbours.on_ledger(view);
        self.fill_window(view);
    }
}
