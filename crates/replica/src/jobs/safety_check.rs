//! One check of whether a trust edit is safe, which the replica hands to its driver so that no ledger waits for it.

use std::sync::Arc;

use trellis_ledger::trust::{Edit, Presence, Roster, Verdict};
use trellis_ledger::{Hash, Rulebook};
use trellis_quorum::analysis::KeepGoing;

/// A replica has at most one check running in each tier. A driver gives each tier a worker of its own, so that a hard
/// edit holds up only other hard edits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckTier {
    /// Every edit is checked here first, with a short time limit.
    Quick,
    /// The edits that ran out of time there.
    Thorough,
}

#[derive(Clone, Debug)]
pub struct SafetyCheck {
    pub tier: CheckTier,
    /// How long the driver should let it run.
    pub time_limit_ms: u64,
    pub(crate) rulebook: Arc<Rulebook>,
    pub(crate) roster: Arc<Roster>,
    pub(crate) edit: Arc<Edit>,
    pub(crate) presence: Presence,
}

#[derive(Clone, Debug)]
pub struct SafetyResult {
    pub(crate) tier: CheckTier,
    pub(crate) edit: Hash,
    pub(crate) map: Hash,
    pub(crate) presence: Presence,
    pub(crate) verdict: Verdict,
}

impl SafetyCheck {
    pub fn edit(&self) -> &Edit {
        &self.edit
    }

    pub fn run(&self, keep_going: KeepGoing<'_>) -> SafetyResult {
        let verdict = self
            .edit
            .verdict(&self.roster, &self.rulebook, &self.presence, keep_going);
        self.result(verdict)
    }

    /// For the simulator, whose scenarios choose their margins under every version of the protocol.
    pub fn run_by_charter_alone(&self, keep_going: KeepGoing<'_>) -> SafetyResult {
        let SafetyCheck {
            edit,
            roster,
            rulebook,
            presence,
            ..
        } = self;
        self.result(edit.verdict_by_charter_alone(roster, rulebook, presence, keep_going))
    }

    fn result(&self, verdict: Verdict) -> SafetyResult {
        SafetyResult {
            tier: self.tier,
            edit: self.edit.id(),
            map: self.roster.hash(),
            presence: self.presence,
            verdict,
        }
    }
}
