//! One check of whether a trust edit is safe, which the replica hands to its driver so that no ledger waits for it.

use std::sync::Arc;

use trellis_ledger::trust::{Edit, EditSafety, Roster, Verdict};
use trellis_ledger::{Charter, Hash};
use trellis_quorum::NodeSet;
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
    pub(crate) charter: Charter,
    pub(crate) roster: Arc<Roster>,
    pub(crate) edit: Arc<Edit>,
    pub(crate) present: NodeSet,
}

#[derive(Clone, Debug)]
pub struct SafetyResult {
    pub(crate) tier: CheckTier,
    pub(crate) edit: Hash,
    pub(crate) map: Hash,
    pub(crate) present: NodeSet,
    pub(crate) verdict: Verdict,
}

impl SafetyCheck {
    pub fn edit(&self) -> &Edit {
        &self.edit
    }

    pub fn run(&self, keep_going: KeepGoing<'_>) -> SafetyResult {
        let verdict = EditSafety {
            charter: &self.charter,
            keep_going,
        }
        .judge(&self.roster, &self.edit, &self.present);
        SafetyResult {
            tier: self.tier,
            edit: self.edit.id(),
            map: self.roster.hash(),
            present: self.present,
            verdict,
        }
    }
}
