//! Telling a lane that it is being left out, so that its clients go elsewhere at once instead of timing out.
//!
//! A lane stays out for a while after its author has been mended, and from the inside nothing looks wrong.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;
use trellis_quorum::NodeSet;

use super::Mempool;
use super::limits::EXCLUSION_NOTICE_WINDOWS;
use crate::context::{Context, View};
use crate::{Effect, Message, TryLater};

#[derive(Default)]
pub(super) struct Exclusion {
    /// Linked peers that say they leave our lane out, each with the tip at which that lapses.
    notices: BTreeMap<PublicKey, u64>,
    /// A blocking set leaves our lane out while the tip is below this.
    left_out_until: u64,
}

impl Exclusion {
    pub fn forget(&mut self, peer: &PublicKey) {
        self.notices.remove(peer);
    }
}

impl Mempool {
    pub fn tell_lanes_left_out(&self, cx: &mut Context) {
        let to: Vec<PublicKey> = self.pool.passed_over().copied().collect();
        if cx.membership.is_validator() && !to.is_empty() {
            cx.emit(Effect::Send {
                to,
                message: Message::LeavingOut,
            });
        }
    }

    /// It takes a blocking set, so liars alone cannot make us turn clients away.
    pub fn on_leaving_out(&mut self, cx: &mut Context, from: &PublicKey) {
        let until = cx.tip() + cx.windows(EXCLUSION_NOTICE_WINDOWS);
        if cx.peers.is_linked(from) {
            self.exclusion.notices.insert(*from, until);
        }
        let current = self
            .exclusion
            .notices
            .iter()
            .filter(|(_, until)| **until > cx.tip());
        let leaving_out: NodeSet = current
            .filter_map(|(peer, _)| cx.roster().id(peer))
            .collect();
        if cx.membership.is_validator() && cx.membership.is_blocking(&leaving_out) {
            if !self.is_left_out(cx) {
                tracing::warn!(
                    "leaders are leaving our lane out, so new payments are refused until they stop"
                );
            }
            self.exclusion.left_out_until = until;
            // They may still get into a ledger, which is why the answer is not final.
            self.give_answers(cx, self.pending.answer_all(TryLater::LeftOut));
        }
    }

    pub fn is_left_out(&self, view: &View) -> bool {
        view.tip() < self.exclusion.left_out_until
    }
}
