//! The oracle that holds early seals to `proof/early_seals.py`, and what a scenario needs to play their reader.

use trellis_ledger::Hash;
use trellis_replica::{Effect, Message, Sealed};

use super::World;
use crate::oracle::{Verdict, ensure};

impl World {
    /// The seals and early seals that machines have had for their clients since the last call, each with its time and
    /// machine. The first call only begins to keep them.
    pub fn take_sealed(&mut self) -> Vec<(u64, usize, Sealed)> {
        self.sealed.replace(Vec::new()).unwrap_or_default()
    }

    pub(super) fn show_sealed(&mut self, at: usize, sealed: Sealed) {
        if let Some(shown) = &mut self.sealed {
            shown.push((self.now_ms, at, sealed));
        }
    }

    /// The oracles must have seen the statements that are durable by now.
    pub(super) fn check_early_seals(&mut self, at: usize, effects: &[Effect]) -> Verdict {
        for effect in effects {
            if let Effect::Send { message, .. } = effect
                && let Message::EarlySeal {
                    sequence, header, ..
                } = *message
                && self.is_held_to_promises(at)
            {
                let record = &self.machines[at].record;
                let mut open = record.closed + 1..=sequence;
                let gap = open.find(|slot| record.votes.accepted(*slot).next().is_none());
                ensure!(
                    gap.is_none(),
                    Consistency,
                    "it sealed ledger {sequence} early, and its journal has no acceptance in slot {gap:?}"
                );
                let unjudged = self.unjudged_early_seals.entry(sequence).or_default();
                unjudged.push((at, header));
            }
        }
        let height = self.height();
        while let Some(first) = self.unjudged_early_seals.first_entry()
            && *first.key() <= height
        {
            let (sequence, signed) = first.remove_entry();
            (signed.into_iter())
                .try_for_each(|(at, it)| self.judge_early_seal(at, sequence, it))?;
        }
        Ok(())
    }

    /// It is on the chain's header, unless its signer had accepted a value that the chain did not take.
    fn judge_early_seal(&self, at: usize, sequence: u64, header: Hash) -> Verdict {
        let votes = &self.machines[at].record.votes;
        let is_lost = |slot| {
            votes
                .accepted(slot)
                .any(|it| it.0 != self.header(slot).value.0)
        };
        let first = sequence.saturating_sub(self.plan.charter.window()) + 1;
        ensure!(
            header == self.header(sequence).hash()
                || !self.is_held_to_promises(at)
                || (first..=sequence).any(is_lost),
            Agreement,
            "node {at} sealed another ledger {sequence} early than its acceptances lead to"
        );
        Ok(())
    }
}
