//! Signing a ledger's header along with its acceptance, so that readers can believe the ledger as soon as a node closes it.
//!
//! See [`trellis_ledger::EarlySeal`]. No node uses another's early seal itself: each only hands it to its clients.

use trellis_ledger::{EARLY_SEALS_PROTOCOL, EarlySeal, Hash, Header};

use super::Consensus;
use crate::Message;
use crate::context::{Context, View};

impl Consensus {
    /// The value that we have accepted in the slot after the ledgers that we have worked out, if we have accepted all of
    /// theirs too. A ledger that may change the map has [attestations](super::attestations) instead.
    pub fn next_to_seal_early(&self, view: &View) -> Option<Hash> {
        let accepted = |slot| {
            self.find(slot).filter(|open| open.may_sign)?;
            Some(Hash(self.journal.accepted_commit(slot)?.0))
        };
        let slot = view.chain.state_ahead().tip().sequence + 1;
        accepted(slot).filter(|_| {
            view.charter().protocol >= EARLY_SEALS_PROTOCOL
                && !view.may_change_map_in(slot)
                && (view.chain.headers_ahead()).all(|it| accepted(it.sequence) == Some(it.value))
        })
    }

    /// As soon as our acceptances, to those whose own firm's proof it can be part of.
    pub fn seal_early(&self, cx: &mut Context, header: &Header) {
        let message = Message::EarlySeal {
            sequence: header.sequence,
            header: header.hash(),
            signature: EarlySeal::sign(cx.network, &cx.config.key, header).signature,
        };
        // An outdated peer would end the link, and never come to the ledger that tells it to upgrade. What a peer said that
        // it can run may have been lost, but one that keeps up is not outdated for long, and no other has a use for this.
        let outdated = cx.peers.able_to_run(1) - cx.peers.able_to_run(EARLY_SEALS_PROTOCOL);
        let level = cx.peers.at_least(cx.tip().saturating_sub(cx.windows(2)));
        let able = (cx.membership.dependents & level) - outdated;
        let (at_once, later) = self.hearers(cx);
        cx.send_to(at_once & able, message.clone());
        cx.piggyback_to(later & able, message, self.piggyback_ms());
    }
}
