//! A node's part in trust edits: carrying them to the ledger, checking them, and endorsing those that pass.

mod attendance;
mod edit_queue;
mod endorser;
mod limits;
mod roll_call;
#[cfg(test)]
mod tests;

use trellis_ledger::trust::{Change, Motion, Notice, Presence, SignedEdit, Stage, Verdict};
use trellis_ledger::{Amendment, Hash};

use self::attendance::Attendance;
use self::edit_queue::EditQueue;
use self::endorser::Endorser;
use self::limits::RESEND_WINDOWS;
use self::roll_call::RollCall;
use crate::context::{Context, View};
use crate::{Effect, Message};

use crate::SafetyResult;
pub use edit_queue::EditNotTaken;

#[derive(Default)]
pub(crate) struct Governance {
    queue: EditQueue,
    attendance: Attendance,
    endorser: Endorser,
    roll_call: RollCall,
    /// When we may next tell everyone which version of the protocol we can run.
    next_announcement_ms: u64,
    /// The last restart that we queued.
    offered_restart: Option<Hash>,
}

impl Governance {
    /// Whether an edit that we took on has yet to get into a ledger.
    pub fn wants_ledgers(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn roll_call(&mut self) -> &mut RollCall {
        &mut self.roll_call
    }

    /// The notices that should go out now, in groups that each fit a batch: each edit alone, and our endorsements.
    pub fn step(&mut self, cx: &mut Context) -> Vec<Vec<Notice>> {
        let edits = self.edits_to_send(cx).into_iter();
        let mut groups = Vec::from_iter(edits.map(|it| vec![it]));
        groups.extend(Some(self.review_pending(cx)).filter(|it| !it.is_empty()));
        groups
    }

    pub fn submit(&mut self, view: &View, signed: SignedEdit) -> Result<(), EditNotTaken> {
        if !view.config.restarts.allow(&signed.edit) {
            return Err(EditNotTaken::Restart);
        }
        self.queue.submit(view.state, signed)
    }

    /// The submitted edits that should go into a batch now.
    fn edits_to_send(&mut self, view: &View) -> Vec<Notice> {
        if let Some(restart) = view.membership.shared_restart()
            && self.offered_restart.replace(restart.id) != Some(restart.id)
            && let Err(error) = self.queue.submit(view.state, restart.signed.clone())
        {
            tracing::error!(%error, "no ledger would take the restart that is installed");
        }
        self.queue.due(view.state)
    }

    /// Starts safety checks of the ledger's pending edits, and returns the endorsements that should go into a batch now.
    /// Watchers check too, so that they can show why an edit is refused.
    fn review_pending(&mut self, cx: &mut Context) -> Vec<Notice> {
        if cx.state.governance().pending().is_empty() || cx.is_behind_by(RESEND_WINDOWS) {
            return Vec::new();
        }
        self.announce_version(cx);
        let present = self.attendance.present(cx);
        // A node that sees no quorum knows too little of who is present to judge.
        if let Some(present) = present.filter(|it| cx.roster().holds_a_quorum(it)) {
            let presence = Presence {
                present,
                upgraded: cx.upgraded(),
            };
            for check in self.endorser.next_checks(cx.state, presence) {
                cx.emit(Effect::CheckSafety(check));
            }
        }
        self.endorser.endorse(cx.state, &cx.key)
    }

    /// Each peer was told when its link came up. That message may have been lost, so it is repeated while it matters.
    fn announce_version(&mut self, cx: &mut Context) {
        let (in_force, pending) = (cx.charter().protocol, cx.state.governance().pending());
        let is_upgrade = |motion: &&Motion| matches!(&motion.edit.change, Change::Amend(Amendment::SetCharter(new)) if new.protocol > in_force);
        if pending.iter().any(is_upgrade) && cx.now.steady_ms >= self.next_announcement_ms {
            self.next_announcement_ms = cx.now.steady_ms + limits::ANNOUNCE_VERSION_MS;
            cx.broadcast(Message::CanRun(cx.config.newest_protocol));
        }
    }

    pub fn on_result(&mut self, view: &View, result: SafetyResult) {
        self.endorser.on_result(view.state, result);
    }

    /// Each firm's latest edit, with this node's own verdict if it has one.
    pub fn edits(&self, view: &View) -> Vec<(Motion, Option<Verdict>)> {
        let governance = view.state.governance();
        let standing = |motion: &Motion| {
            let mut motion = motion.clone();
            // Whoever waits here for its outcome must not be told that it is over.
            if self.queue.will_revive(view.state, &motion.edit.firm) {
                motion.stage = Stage::Pending;
            }
            let verdict = self.endorser.verdict(governance, &motion);
            (motion, verdict)
        };
        governance.motions().values().map(standing).collect()
    }
}
