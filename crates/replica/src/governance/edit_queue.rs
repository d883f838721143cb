//! Edits that were submitted to this node, until a ledger takes them.

use std::collections::BTreeMap;

use trellis_ledger::trust::{EditError, MAX_LANE_EDITS, SignedEdit};
use trellis_ledger::{Hash, State};

use super::limits::RESEND_WINDOWS;
use crate::TryLater;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EditNotTaken {
    #[error(transparent)]
    Invalid(#[from] EditError),
    #[error("this node has just taken another edit of this firm; try again after the next ledger")]
    TooSoon,
    #[error(
        "a restart cannot be sent to a node; its operator installs it with `trellis recover install`"
    )]
    Restart,
    #[error(transparent)]
    TryLater(#[from] TryLater),
}

#[derive(Default)]
pub(super) struct EditQueue {
    /// By firm.
    waiting: BTreeMap<String, Waiting>,
}

struct Waiting {
    signed: SignedEdit,
    /// The map under which its signatures were found to be enough.
    map: Hash,
    submitted_in: u64,
    /// The ledger since which its firm has been waiting for a turn in the lane.
    queued_in: u64,
    sent_in: Option<u64>,
}

impl EditQueue {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
    /// Takes one edit of a firm for each ledger, which bounds the signatures that a firm can make this node check.
    pub fn submit(&mut self, state: &State, signed: SignedEdit) -> Result<(), EditNotTaken> {
        let (governance, sequence, firm) = (
            state.governance(),
            state.tip().sequence,
            signed.edit.firm.clone(),
        );
        let earlier = self.waiting.get(&firm);
        let taken = governance.motions().get(&firm).map(|motion| &*motion.edit);
        if taken == Some(&signed.edit)
            || earlier.is_some_and(|earlier| earlier.signed.edit == signed.edit)
        {
            return Ok(());
        }
        if let Some(Waiting {
            signed: earlier,
            submitted_in,
            ..
        }) = earlier
        {
            if earlier.edit.serial >= signed.edit.serial {
                return Err(EditError::Serial {
                    firm,
                    latest: earlier.edit.serial,
                }
                .into());
            } else if *submitted_in == sequence {
                return Err(EditNotTaken::TooSoon);
            }
        }
        governance.check_edit(&state.network(), state.tip().close_time_ms, &signed)?;
        let (queued_in, sent_in) = earlier.map_or((sequence, None), |earlier| {
            (earlier.queued_in, earlier.sent_in)
        });
        self.waiting.insert(
            firm,
            Waiting {
                signed,
                map: state.roster().hash(),
                submitted_in: sequence,
                queued_in,
                sent_in,
            },
        );
        Ok(())
    }

    /// The edits to send now: no more than a ledger looks at from one lane, and those that waited longest.
    pub fn due(&mut self, state: &State) -> Vec<SignedEdit> {
        let (roster, sequence) = (state.roster(), state.tip().sequence);
        self.waiting.retain(|_, Waiting { signed, map, .. }| {
            state
                .governance()
                .check_fresh(&state.network(), state.tip().close_time_ms, &signed.edit)
                .is_ok()
                && (std::mem::replace(map, roster.hash()) == roster.hash()
                    || signed.verify(roster, state.rulebook()).is_ok())
        });
        let on_its_way = |waiting: &Waiting| {
            waiting
                .sent_in
                .is_some_and(|then| sequence < then + RESEND_WINDOWS * state.window())
        };
        let (sent, mut due): (Vec<_>, Vec<_>) = self
            .waiting
            .values_mut()
            .partition(|waiting| on_its_way(waiting));
        due.sort_by_key(|waiting| waiting.queued_in);
        let send = |waiting: &mut Waiting| {
            (waiting.queued_in, waiting.sent_in) = (sequence, Some(sequence));
            waiting.signed.clone()
        };
        due.into_iter()
            .take(MAX_LANE_EDITS.saturating_sub(sent.len()))
            .map(send)
            .collect()
    }
}
