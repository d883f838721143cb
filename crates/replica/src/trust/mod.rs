//! A node's part in trust edits: carrying them to the ledger, checking them, and endorsing those that pass.

mod change_seals;
mod endorser;
mod inquiry;
mod map_history;
mod outbox;

use trellis_ledger::PublicKey;
use trellis_ledger::trust::{Motion, Notice, SignedEdit, Verdict};

pub(crate) use change_seals::ChangeSeals;
pub(crate) use endorser::Endorser;
pub use inquiry::{Desk, Finding, Inquiry};
pub use map_history::MapHistory;
pub use outbox::EditNotTaken;
pub(crate) use outbox::Outbox;

use crate::{Effect, Halt, Message, Now, Replica, TryLater};

/// A notice that is not in the ledger after this many was passed over, and is sent again.
const RESEND_LEDGERS: u64 = 3;

impl Replica {
    /// Takes on an edit, and sends it until a ledger has it. Submitting the same one again does no harm.
    pub fn submit_edit(&mut self, signed: SignedEdit) -> Result<(), EditNotTaken> {
        if !self.is_serving() {
            return Err(TryLater::NotInSync.into());
        }
        self.outbox.submit(&self.state, signed)
    }

    /// Each firm's latest edit, with this node's own verdict if it has one.
    pub fn edits(&self) -> Vec<(Motion, Option<Verdict>)> {
        let governance = self.state.governance();
        governance
            .motions()
            .values()
            .map(|motion| (motion.clone(), self.endorser.verdict(governance, motion)))
            .collect()
    }

    pub(crate) fn on_edit(&mut self, from: &PublicKey, signed: SignedEdit) {
        let from_colleague = self
            .seat
            .roster
            .id(from)
            .is_some_and(|node| self.seat.colleagues.contains(node));
        if from_colleague && self.seat.validator().is_some() {
            // The watcher sends it again if it is lost here.
            self.submit_edit(signed).ok();
        }
    }

    pub(crate) fn step_trust(&mut self, now: Now) -> Result<(), Halt> {
        if !self.is_serving() {
            return Ok(());
        }
        for signed in self.outbox.due(&self.state).into_iter().map(Box::new) {
            if self.seat.validator().is_some() {
                self.cut_batch(now, vec![Notice::Edit(signed)], &[])?;
            } else if let Some(packer) = self.packer() {
                self.send(packer, Message::Edit(signed));
            }
        }
        if self.state.governance().pending().is_empty() || self.is_behind_by(RESEND_LEDGERS) {
            return Ok(());
        }
        // Watchers check too, so that they can show why an edit is refused. A node that sees no quorum knows too
        // little of who is present to say.
        // Watchers count too, so that a firm can warm a node up before it makes it a validator.
        let present = self.present() | self.peers.at_least(self.tip().saturating_sub(1));
        if self.seat.roster.holds_a_quorum(&present) {
            let inquiries = self
                .endorser
                .inquire(&self.genesis.charter, &self.state, present);
            self.effects
                .extend(inquiries.into_iter().map(Effect::Inquire));
        }
        let endorsements = self.endorser.endorse(&self.state, &self.key);
        if endorsements.is_empty() {
            Ok(())
        } else {
            self.cut_batch(now, endorsements, &[])
        }
    }
}
