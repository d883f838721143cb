//! The oracle for nodes that vote in spite of amnesia, by `proof/voting_again.py`. It knows who they really are, where each
//! node can only suspect.

use trellis_quorum::NodeSet;

use super::World;
use crate::guarantees::intertwined;
use crate::oracle::{Verdict, ensure};

impl World {
    /// After a turn in which the machine has signed something.
    pub(super) fn check_voting_again(&mut self, at: usize) -> Verdict {
        let replica = self.replica(at).filter(|it| it.is_voting_again());
        let Some(replica) = replica.filter(|_| self.is_held_to_promises(at)) else {
            return Ok(());
        };
        let (state, node) = (replica.state(), self.machines[at].node);
        let (tip, twice) = (
            state.tip().sequence,
            state.rulebook().charter.double_voters(),
        );
        let last_open = state.last_open_slot();
        let votes = &self.machines[at].record.votes;
        let slots = (tip + 1..=last_open)
            .filter(|it| replica.vote_in(*it).is_some() && votes.has_forgotten_in(*it));
        let changes = self
            .map_changes()
            .into_iter()
            .filter(|it| *it <= tip)
            .count();
        for slot in Vec::from_iter(slots) {
            let voters = self.voted_again.entry(slot).or_default();
            let (is_news, voters) = (!voters.contains(node), voters.with(node));
            self.voted_again.insert(slot, voters);
            ensure!(
                !is_news || self.bears(changes, voters, twice, 0),
                Consistency,
                "{voters:?} vote again in slot {slot}, which leaves less than the margins"
            );
        }
        let machine = &mut self.machines[at];
        machine.record.votes.excuse_forgotten();
        // These votes do not show that it is past its fence.
        let forgot_through = &mut machine.fault_state.forgot_through;
        *forgot_through = (*forgot_through).max(Some(last_open));
        Ok(())
    }

    /// Whether the map after so many `changes` is safe with `faulty`, and any `more` of the firms from `first` on.
    fn bears(&self, changes: usize, faulty: NodeSet, more: u32, first: usize) -> bool {
        let fbas = &self.past_maps[changes].fbas;
        let mut firms = (first..self.roster.map().firms.len()).filter(|_| more > 0);
        intertwined(fbas, faulty) == fbas.nodes() - faulty
            && firms.all(|firm| {
                self.bears(
                    changes,
                    faulty | self.roster.nodes_of(firm),
                    more - 1,
                    firm + 1,
                )
            })
    }
}
