//! Our turn to propose.

use trellis_ledger::Proposal;

use super::bodies::Body;
use crate::{Halt, Message, Now, Replica};

impl Replica {
    /// Returns whether we proposed.
    pub(super) fn propose(&mut self, now: Now) -> Result<bool, Halt> {
        // SCP would also let us lead if we once took those ahead of us for absent, and they have since turned up.
        let rounds = self.open.scp.round() as usize;
        let our_turn = self
            .open
            .leaders
            .iter()
            .take(rounds)
            .any(|leader| Some(*leader) == self.seat.me);
        if !(our_turn && self.open.scp.wants_proposal() && self.open.proposed.is_none()) {
            return Ok(false);
        }
        if rounds == 1 && !self.is_due(now, self.open.due_ms) {
            return Ok(false);
        }
        // After a restart our turn can come again, and a second proposal would get our firm passed over.
        // But one whose batches were torn off never left us, and nobody could supply them.
        let is_whole = |earlier: &&Proposal| {
            earlier
                .manifest
                .iter()
                .all(|batch| self.pool.get(batch).is_some())
        };
        let earlier = self
            .open
            .proposals_on(self.key, self.state.tip().hash())
            .find(is_whole)
            .cloned();
        let proposal = match earlier {
            Some(earlier) => earlier,
            None => self.sign_proposal(now)?,
        };
        let value = proposal.value.hash();
        self.open.proposed = Some(value);
        self.admit_proposal(now, proposal.clone());
        self.validate(&value)?;
        if self.open.bodies.get(&value).is_some_and(Body::is_valid) {
            self.broadcast(Message::Proposal(proposal));
            self.open.scp.propose(trellis_scp::Value(value.0));
        }
        Ok(true)
    }

    fn sign_proposal(&mut self, now: Now) -> Result<Proposal, Halt> {
        self.cut(now)?;
        self.pool.authenticate(&self.network);
        let manifest = self.pool.choose(
            &self.state,
            &self.genesis.charter,
            &self.scarce_from(),
            self.dice.roll(),
        );
        let close_time_ms = now
            .wall_ms
            .max(self.state.tip().close_time_ms.saturating_add(1));
        Ok(Proposal::sign(
            &self.config.key,
            self.state.tip(),
            close_time_ms,
            manifest,
        ))
    }
}
