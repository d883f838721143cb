//! What clients are told, against what the chain did and can still do.

use std::collections::BTreeMap;

use trellis_ledger::{Hash, Payment};
use trellis_replica::{Answer, OutputState};

use super::{ChainModel, Obstacle, Verdict, ensure};

/// A refusal is checked to be beyond the reach of every later ledger, so it needs no watching afterwards.
#[derive(Default)]
pub struct Answers {
    payments: BTreeMap<Hash, Payment>,
}

impl Answers {
    pub fn sent(&mut self, id: Hash, payment: &Payment) {
        self.payments.insert(id, payment.clone());
    }

    /// `tip` is that of the node that answered.
    pub fn check(&self, chain: &ChainModel, tip: u64, id: &Hash, answer: Answer) -> Verdict {
        let confirmed = chain.confirmed.get(id).copied();
        let true_answer = match answer {
            Answer::Confirmed {
                ledger,
                first_output,
            } => confirmed == Some((ledger, first_output)) && ledger <= tip,
            Answer::Rejected(_) | Answer::Expired => {
                // The next close time is at least a millisecond on.
                let next_ms = chain.tip().close_time_ms.saturating_add(1);
                let barred = self.payments.get(id).is_some_and(|payment| match answer {
                    Answer::Expired => payment.view().expiry_ms() < next_ms,
                    _ => chain
                        .bar(payment.view(), next_ms, chain.outputs.len())
                        .is_some_and(|bar| bar != Obstacle::ForNow),
                });
                confirmed.is_none() && barred
            }
            // A node may forget a confirmed payment, but only once that payment has expired.
            Answer::Unknown => {
                let is_applied = confirmed.is_some_and(|(ledger, _)| ledger <= tip);
                let close_time_ms = chain.headers[tip as usize].close_time_ms;
                let is_unexpired = |payment: &Payment| payment.view().expiry_ms() > close_time_ms;
                !(is_applied && self.payments.get(id).is_some_and(is_unexpired))
            }
            Answer::Pending | Answer::TryLater(_) => true,
        };
        ensure!(
            true_answer,
            Answer,
            "at ledger {tip} it says {answer:?} of {id:?}; the chain has it at {confirmed:?}"
        );
        Ok(())
    }

    pub fn check_output(chain: &ChainModel, tip: u64, number: u64, read: OutputState) -> Verdict {
        let exists = number < chain.headers[tip as usize].output_count;
        let expected = match chain.outputs.get(number as usize).filter(|_| exists) {
            None => OutputState::NotYet,
            Some((_, Some(spent_in))) if *spent_in <= tip => OutputState::Spent,
            Some((output, _)) => OutputState::Unspent(*output),
        };
        ensure!(
            read == expected,
            Answer,
            "at ledger {tip} it reads output {number} as {read:?}, not {expected:?}"
        );
        Ok(())
    }
}
