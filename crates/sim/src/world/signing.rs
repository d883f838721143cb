//! Showing the oracles everything that an honest node signs. Some of it reaches only its journal.

use trellis_ledger::MAX_WINDOW;
use trellis_replica::{Effect, Envelope, Message, Vote};
use trellis_scp::Value;

use super::World;
use crate::oracle::{Rules, Verdict};

impl World {
    /// After the genesis, and after each ledger that changes the map or the charter.
    pub(super) fn follow_rules(&mut self) {
        let rules = Rules {
            roster: self.roster.clone(),
            quorums: self.current_map().fbas.clone(),
            safety_margin: self.maps.state.rulebook().charter.safety_margin as usize,
        };
        self.steps.change_rules(self.height() + 1, rules);
    }

    /// After a turn in which the machine has signed `count` statements. They bind it once they are durable. Its journal keeps
    /// only the newest of each kind, so one that was replaced within the turn is looked for among the effects.
    pub(super) fn check_turns_statements(&mut self, at: usize, count: u64) {
        let Some(replica) = self.replica(at).filter(|it| count > 0 && !it.is_halting()) else {
            return;
        };
        let frontier = replica.last_vote().map_or(0, Envelope::frontier);
        // One turn can sign in a slot, close a whole window, and sign at the far end of the next.
        let slots = frontier.saturating_sub(2 * MAX_WINDOW)..=frontier;
        let is_new = |it: &&Vote| !self.machines[at].record.votes.has_signed(&it.envelope);
        let votes = slots.filter_map(|it| replica.vote_in(it)).filter(is_new);
        let votes = Vec::from_iter(votes.cloned());
        let last = replica.last_vote().map(Envelope::position);
        self.once_durable(at, move |world, effects| {
            world.running(at).durable_position = last;
            let me = world.machines[at].public;
            let sent = effects.iter().filter_map(|effect| match effect {
                Effect::Send {
                    message: Message::Statement(said),
                    ..
                } if said.node == me && Some(said.position()) <= last => Some(said.clone()),
                _ => None,
            });
            let new = world.new_statements(at, votes.iter(), sent);
            let are_all = new.len() as u64 >= count;
            world.check_statements(at, new, are_all)
        });
    }

    /// A machine may have died between syncing statements and sending them.
    pub(super) fn check_recovered_statements<'a>(
        &mut self,
        at: usize,
        votes: impl Iterator<Item = &'a Vote>,
    ) -> Verdict {
        self.check_statements(
            at,
            self.new_statements(at, votes, std::iter::empty()),
            false,
        )
    }

    /// Those that the oracles have yet to see, in the order of their positions.
    fn new_statements<'a>(
        &self,
        at: usize,
        votes: impl Iterator<Item = &'a Vote>,
        sent: impl Iterator<Item = Envelope>,
    ) -> Vec<Envelope> {
        let machine = &self.machines[at];
        let is_new =
            |it: &Envelope| machine.lying.is_none() && !machine.record.votes.has_signed(it);
        let journaled = votes
            .filter(|it| is_new(&it.envelope))
            .flat_map(Vote::envelopes);
        let mut new = Vec::from_iter(journaled.chain(sent).filter(is_new));
        new.sort_by_key(Envelope::position);
        new.dedup();
        new
    }

    /// Unless these `are_all` that it signed, some were replaced before they could be sent. Those may live on in its
    /// certificates, so in these slots it counts toward every quorum.
    fn check_statements(&mut self, at: usize, new: Vec<Envelope>, are_all: bool) -> Verdict {
        let is_checked = self.is_held_to_promises(at);
        let machine = &mut self.machines[at];
        let restarts = Vec::from_iter(machine.restarts.iter().filter_map(|it| it.edit.restart()));
        for envelope in new {
            let (slot, node, statement) = (envelope.slot, machine.node, envelope.statement);
            let own_past = machine.record.votes.sign(envelope);
            self.steps.record(slot, node, statement);
            if !are_all {
                self.steps.record_unseen(slot, node);
            }
            if is_checked {
                let sealed = self.chain.headers.get(slot as usize);
                own_past?;
                let sealed = sealed.map(|it| Value(it.value.0));
                self.steps
                    .check((slot, node, statement), &restarts, sealed)?;
            }
        }
        Ok(())
    }
}
