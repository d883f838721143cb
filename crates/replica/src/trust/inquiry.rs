//! One run of the gate, which the replica hands to its driver so that no ledger waits for it.

use std::sync::Arc;

use trellis_ledger::trust::{Edit, Gate, Roster, Verdict};
use trellis_ledger::{Charter, Hash};
use trellis_quorum::NodeSet;
use trellis_quorum::analysis::KeepGoing;

/// A replica has at most one inquiry open at each desk. A driver gives each desk a worker of its own, so that a hard
/// edit holds up only other hard edits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Desk {
    /// Every edit comes here first, for a moment.
    Quick,
    /// Those that this did not settle.
    Thorough,
}

#[derive(Clone, Debug)]
pub struct Inquiry {
    pub desk: Desk,
    /// How long the driver should let it run.
    pub allowance_ms: u64,
    pub(crate) charter: Charter,
    pub(crate) roster: Arc<Roster>,
    pub(crate) edit: Arc<Edit>,
    pub(crate) present: NodeSet,
}

#[derive(Clone, Debug)]
pub struct Finding {
    pub(crate) desk: Desk,
    pub(crate) edit: Hash,
    pub(crate) map: Hash,
    pub(crate) present: NodeSet,
    pub(crate) verdict: Verdict,
}

impl Inquiry {
    pub fn edit(&self) -> &Edit {
        &self.edit
    }

    pub fn run(&self, keep_going: KeepGoing<'_>) -> Finding {
        let verdict = Gate {
            charter: &self.charter,
            keep_going,
        }
        .judge(&self.roster, &self.edit, &self.present);
        Finding {
            desk: self.desk,
            edit: self.edit.id(),
            map: self.roster.hash(),
            present: self.present,
            verdict,
        }
    }
}
