//! Handing over a decided body, and learning from the ledger that it makes.

use trellis_ledger::{Batch, Checked, Hash, Ledger, Proposal, PublicKey};

use super::Availability;
use super::limits::{GRACE_MS, SURELY_ARRIVED_MS};
use super::pool::Pool;
use crate::Effect;
use crate::bodies::BodyReview;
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

impl Availability {
    /// The body of the value that was decided in the slot after the tip, once all its payments have been checked.
    pub fn decided_body(&mut self, cx: &mut Context, value: &Hash) -> Option<Decided> {
        let open = self.slots.values_mut().next()?;
        let body = open.bodies.get(value).filter(|it| it.valid == Some(true))?;
        let Some(checked) = self.pool.checks(cx.state, &body.proposal.manifest) else {
            if !std::mem::replace(&mut open.checks_hurried, true) {
                cx.emit(Effect::HurryChecks);
            }
            return None;
        };
        Some(Decided {
            proposal: body.proposal.clone(),
            batches: self.pool.look_up(cx.state, &body.proposal.manifest).held,
            checked,
            arrived_ms: body.arrived_ms,
        })
    }

    /// Updates the lanes' reputations from a `ledger` that we saw agreed. It has been applied, but the membership and
    /// the pool are still those of its slot.
    pub fn review_slot(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        arrived_ms: u64,
    ) -> BodyReview {
        let mut review = BodyReview {
            has_left_out_much: left_out_too_much(cx, &self.pool, ledger, arrived_ms),
            forgers: self.pool.reputation().forgers(cx),
            others_arrived_ms: others_arrived_ms(cx, &self.pool, ledger),
            hold_ups: self.slots[&ledger.header.sequence].hold_ups.believed(cx),
        };
        // Only the batches that held us up count against a lane, whether their proposal won or not. A lane that is merely
        // lossy costs a moment, while leaving it out would cost its clients seconds.
        let late = &self.slots[&ledger.header.sequence].late;
        self.pool.judge_lanes(cx, late);
        review
            .hold_ups
            .extend(self.learn_from_lost_turn(cx, ledger));
        self.tell_lanes_left_out(cx);
        review
    }

    /// Moves the window past a new tip, and drops the batches that it has used up.
    pub fn on_ledger(&mut self, view: &View) {
        self.pool.sweep(view.state);
        self.slots.pop_first();
        for body in self
            .slots
            .values_mut()
            .flat_map(|it| it.bodies.values_mut())
        {
            body.valid.take_if(|is_valid| !*is_valid);
        }
        if view.chain.has_just_changed_map() {
            self.early.retain(|key, _| view.chain.is_member(key));
        }
        self.fill_window(view);
    }
}

fn others_arrived_ms(view: &View, pool: &Pool, ledger: &Ledger) -> Option<u64> {
    let roster = view.roster();
    let firm_of = |key: &PublicKey| roster.id(key).map(|node| roster.firm_index(node));
    let leading = firm_of(&ledger.proposal.value.proposer);
    let mut others = (ledger.batches.iter()).filter(|batch| firm_of(&batch.lane()) != leading);
    let last_ms = others.try_fold(0, |ms, batch| Some(pool.delivered_ms(batch)?.max(ms)))?;
    Some(last_ms.saturating_sub(GRACE_MS))
}

/// The leader's own firm counts for nothing, or it could pad its ledger. Nor do the firms that had most left out,
/// as many as may be lying, since a liar can send its batches to everyone but the leader.
fn left_out_too_much(view: &View, pool: &Pool, ledger: &Ledger, arrived_ms: u64) -> bool {
    let (roster, charter) = (view.roster(), view.charter());
    let firm_of = |key: &PublicKey| roster.id(key).map(|node| roster.firm_index(node));
    let leading = firm_of(&ledger.proposal.value.proposer);
    let by_firm = |batches: &mut dyn Iterator<Item = &Batch>| {
        let mut bytes = vec![0; roster.map().firms.len()];
        for batch in batches {
            if let Some(firm) = firm_of(&batch.lane()).filter(|firm| Some(*firm) != leading) {
                bytes[firm] += batch.size() as u64;
            }
        }
        bytes
    };
    let taken: u64 = by_firm(&mut ledger.batches.iter()).iter().sum();
    let mut overlooked = by_firm(&mut pool.overlooked(
        view.state,
        ledger,
        arrived_ms.saturating_sub(SURELY_ARRIVED_MS),
    ));
    overlooked.sort_unstable();
    let surely_overlooked: u64 = overlooked
        .iter()
        .rev()
        .skip(charter.safety_margin.max(1) as usize)
        .sum();
    surely_overlooked > taken && taken < charter.max_firm_bytes / 2
}
