//! Telling a lane that it is being left out, so that its clients go elsewhere at once instead of timing out.
//!
//! A lane stays out for a while after its author has been mended, and from the inside nothing looks wrong.

use trellis_ledger::PublicKey;

use crate::{Effect, Message, Replica, TryLater};

/// Peers repeat the word after each ledger, so it lapses once they have missed one.
const WORD_LASTS_LEDGERS: u64 = 2;

impl Replica {
    pub(crate) fn tell_lanes_left_out(&mut self) {
        let to: Vec<PublicKey> = self.pool.passed_over().copied().collect();
        if self.seat.validator().is_some() && !to.is_empty() {
            self.effects.push(Effect::Send {
                to,
                message: Message::LeavingOut,
            });
        }
    }

    /// It takes a blocking set, so liars alone cannot make us turn clients away.
    pub(crate) fn on_leaving_out(&mut self, from: &PublicKey) {
        let until = self.tip() + WORD_LASTS_LEDGERS;
        let leaving_out = self
            .peers
            .leaves_us_out(from, until, self.state.tip().sequence);
        if self.seat.validator().is_some() && self.seat.is_blocking(&leaving_out) {
            if !self.is_left_out() {
                tracing::warn!(
                    "leaders are leaving our lane out, so new payments are refused until they stop"
                );
            }
            self.lane.left_out_until = until;
            self.give_up_pending(TryLater::LeftOut);
        }
    }

    pub(crate) fn is_left_out(&self) -> bool {
        self.tip() < self.lane.left_out_until
    }
}
