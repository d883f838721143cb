//! Applying a ledger whose header is already trusted and whose body matches it. Its results say which payments count,
//! so this needs neither signatures nor the outputs being spent.

use crate::applied::Commitments;
use crate::{Applied, Confirmation, Hash, Ledger, OUTPUT_BYTES, PaymentView, State, SupplyChange};

/// Replaying a ledger did not lead to its header. The state is unusable afterwards.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("ledger {sequence} does not follow from this node's state")]
pub struct Diverged {
    pub sequence: u64,
}

/// What a ledger's payments come to. This is half the work of a replay and needs no state, so it can be done ahead.
#[derive(Debug)]
pub struct Summary {
    inputs: Vec<u64>,
    supply_changes: Vec<SupplyChange>,
    applied: Applied,
    commitments: Commitments,
}

impl Ledger {
    /// It numbers the outputs by the header's count, which the replay then checks.
    pub fn summary(&self, network: &Hash) -> Summary {
        let payments = Vec::from_iter(self.applied().map(|(payment, _)| payment));
        let created_bytes: usize = payments
            .iter()
            .map(|payment| payment.output_bytes().len())
            .sum();
        let first = self
            .header
            .output_count
            .saturating_sub((created_bytes / OUTPUT_BYTES) as u64);
        let (mut inputs, mut supply_changes) = (Vec::with_capacity(2 * payments.len()), Vec::new());
        let mut applied = Applied {
            created: Vec::with_capacity(created_bytes),
            confirmations: Vec::with_capacity(payments.len()),
        };
        let ids = PaymentView::ids(network, payments.iter().copied());
        for (payment, id) in payments.into_iter().zip(ids) {
            inputs.extend(payment.inputs());
            supply_changes.extend(payment.supply_changes());
            let first_output = first + applied.output_count();
            applied
                .confirmations
                .push(Confirmation { id, first_output });
            applied.created.extend_from_slice(payment.output_bytes());
        }
        Summary {
            inputs,
            supply_changes,
            commitments: applied.commitments(),
            applied,
        }
    }
}

impl State {
    pub fn replay(&mut self, ledger: &Ledger) -> Result<Applied, Diverged> {
        self.replay_with(ledger, ledger.summary(&self.network))
    }

    /// `summary` is the ledger's own.
    pub fn replay_with(&mut self, ledger: &Ledger, summary: Summary) -> Result<Applied, Diverged> {
        let Summary {
            inputs,
            supply_changes,
            applied,
            commitments,
        } = summary;
        let diverged = Diverged {
            sequence: ledger.header.sequence,
        };
        let born_spent = (self.take(inputs, supply_changes))
            .and_then(|()| self.carry_out_again(ledger, &applied))
            .ok_or(diverged.clone())?;
        self.advance(
            &ledger.proposal,
            &ledger.batches,
            &ledger.results,
            (&applied, &born_spent),
            commitments,
        );
        if self.tip == ledger.header {
            Ok(applied)
        } else {
            Err(diverged)
        }
    }

    /// Gives the outputs that are born spent, if the ledger's events are just those that its applied payments lead to.
    fn carry_out_again(&mut self, ledger: &Ledger, applied: &Applied) -> Option<Vec<u64>> {
        let mut progress = self.begin(self.close_time_of(&ledger.proposal.value), None)?;
        let mut leaves = applied.confirmations.iter();
        for (payment, _) in ledger.payments().filter(|(_, is_applied)| *is_applied) {
            let id = leaves.nth(progress.events.take_settled())?.id;
            self.carry_out(id, payment, &mut progress)?;
        }
        (progress.events.bytes == ledger.event_bytes()).then_some(progress.born_spent)
    }
}
