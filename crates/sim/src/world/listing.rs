//! Where the two oracles of [`Promise::Listing`](crate::Promise::Listing) look: at each honest node's proposals and ledgers.

use trellis_replica::{Effect, Message, Outline};

use super::World;
use crate::liars::Lie;
use crate::oracle::{Verdict, ensure};
use crate::plan::Conduct;

impl World {
    pub(super) fn check_listings(&mut self, at: usize, effects: &[Effect]) -> Verdict {
        let is_honest = self.is_held_to_promises(at);
        for effect in effects {
            match effect {
                Effect::Send {
                    message: Message::Outline(outline),
                    ..
                } if is_honest => self.check_outline(at, outline)?,
                Effect::Send { message, .. } => self.listings.on_sent(message),
                Effect::Closed(ledger) => {
                    self.listings.on_closed(at, ledger);
                    if is_honest && self.only_lanes_misbehave() {
                        self.check_nobody_is_framed(at)?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn check_outline(&self, at: usize, outline: &Outline) -> Verdict {
        let replica = self.replica(at).expect("only a running machine sends");
        let (state, roster) = (replica.state(), replica.state().roster());
        // The turn that sent it may also have ended its map.
        if outline.batches.is_empty() || roster.hash() != outline.value.trust_map {
            return Ok(());
        }
        match self.machines[at].restarts.is_empty() {
            true => self.listings.check(at, roster, state, outline),
            false => self
                .listings
                .check(at, &replica.restarts().widen(roster), state, outline),
        }
    }

    /// Any other trouble can make an honest leader miss its turn.
    fn only_lanes_misbehave(&self) -> bool {
        let liars = &self.plan.liars;
        self.tally.faults_done == 0
            && !liars.is_empty()
            && liars.iter().all(|it| it.1 == Conduct::Lies(Lie::Frame))
    }

    fn check_nobody_is_framed(&self, at: usize) -> Verdict {
        for (name, why) in self.status(at).into_iter().flat_map(|it| it.passed_over) {
            let mut named = (0..self.machines.len()).filter(|it| self.machines[*it].name == name);
            ensure!(
                !named.any(|it| self.is_held_to_promises(it)),
                Listing,
                "it advises against the honest {name}, since {why}"
            );
        }
        Ok(())
    }
}
