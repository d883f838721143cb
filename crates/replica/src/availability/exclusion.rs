//! Telling a lane that it is being left out, so that its author hands payments to others instead of losing them.
//!
//! A lane stays out for a while after its author has been mended, and from the inside nothing looks wrong.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;
use trellis_quorum::NodeSet;

use super::Availability;
use super::limits::EXCLUSION_NOTICE_WINDOWS;
use crate::context::{Context, View};
use crate::{Effect, Message};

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

impl Availability {
    pub(super) fn tell_lanes_left_out(&self, cx: &mut Context) {
        let to: Vec<PublicKey> = self.pool.reputation().passed_over().copied().collect();
        if cx.membership.is_validator() && !to.is_empty() {
            cx.emit(Effect::Send {
                to,
                message: Message::LeavingOut,
            });
        }
    }

    /// It takes a blocking set, so liars alone cannot make us give up our lane.
    pub fn on_leaving_out(&mut self, view: &View, from: &PublicKey) {
        let until = view.tip() + view.windows(EXCLUSION_NOTICE_WINDOWS);
        if view.peers.is_linked(from) {
            self.exclusion.notices.insert(*from, until);
        }
        let current = self
            .exclusion
            .notices
            .iter()
            .filter(|(_, until)| **until > view.tip());
        let leaving_out: NodeSet = current
            .filter_map(|(peer, _)| view.roster().id(peer))
            .collect();
        if view.membership.is_validator() && view.membership.is_blocking(&leaving_out) {
            if !self.is_left_out(view) {
                tracing::warn!(
                    "leaders are leaving our lane out, so payments are handed to other validators until they stop"
                );
            }
            self.exclusion.left_out_until = until;
        }
    }

    pub fn is_left_out(&self, view: &View) -> bool {
        view.tip() < self.exclusion.left_out_until
    }
}
