//! Our turn to propose.

use trellis_ledger::{Hash, Proposal};

use super::Consensus;
use crate::Message;
use crate::context::{Context, View};
use crate::pool::Pool;

impl Consensus {
    pub fn is_time_to_propose(&self, cx: &mut Context) -> bool {
        let (open, round) = (&self.open, self.open.scp.round());
        // SCP would also let us lead if we once took those ahead of us for absent, and they have since turned up.
        open.is_leader_in(cx, 0..round)
            && open.scp.wants_proposal()
            && open.proposed.is_none()
            && (round != 1 || cx.is_due(open.due_ms))
    }

    /// What we proposed in this slot before a restart. A second proposal would get our firm passed over. But one whose
    /// batches did not all reach our disk never left us, and nobody could supply them.
    pub fn earlier_proposal(&self, view: &View, pool: &Pool) -> Option<Proposal> {
        let parent = view.state.tip().hash();
        let is_whole = |earlier: &&Proposal| {
            earlier
                .manifest
                .iter()
                .all(|batch| pool.get(batch).is_some())
        };
        self.open
            .proposals_by(view.key)
            .filter(|earlier| earlier.value.parent == parent)
            .find(is_whole)
            .cloned()
    }

    /// The pool's batches must have been authenticated.
    pub fn sign_proposal(&self, cx: &mut Context, pool: &Pool) -> Proposal {
        let (stops, tie_break) = (self.open.first_scarce_batches(cx, pool), cx.rng.next_u64());
        let manifest = pool.choose(cx.state, cx.charter(), &stops, tie_break);
        let tip = cx.state.tip();
        let close_time_ms = cx.chain.clock().now_ms(cx.now);
        Proposal::sign(&cx.config.key, tip, close_time_ms, manifest)
    }

    /// Returns its value, which must be validated like any other before [`Consensus::announce_own_proposal`].
    pub fn adopt_own_proposal(&mut self, view: &View, proposal: Proposal) -> Hash {
        let value = proposal.value.hash();
        self.open.proposed = Some(value);
        self.open.admit_proposal(view, proposal);
        value
    }

    pub fn announce_own_proposal(&mut self, cx: &mut Context) {
        if let Some(value) = self.open.proposed
            && let Some(body) = self.open.valid_body(&value)
        {
            cx.broadcast(Message::Proposal(body.proposal.clone()));
            self.open.scp.propose(trellis_scp::Value(value.0));
        }
    }
}
