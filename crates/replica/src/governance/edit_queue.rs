//! Edits that were submitted to this node, until a ledger takes them with all their signers.

use std::collections::BTreeMap;

use trellis_ledger::trust::{EditError, MAX_LANE_EDITS, Notice, SignedEdit};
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
    /// The map and the rulebook under which its signatures were found to be enough.
    verified_under: (Hash, Hash),
    /// Whether a ledger has taken another copy, with other signers.
    is_copy: bool,
    submitted_in: u64,
    /// The ledger since which its firm has been waiting for a turn in the lane.
    queued_in: u64,
    sent_in: Option<u64>,
}

fn rules_of(state: &State) -> (Hash, Hash) {
    (state.roster().hash(), state.tip().rulebook)
}

fn adds_approvals(state: &State, signed: &SignedEdit) -> bool {
    (state.governance()).lacks_approvals_of(state.tip().close_time_ms, signed)
}

impl Waiting {
    /// Brings it up to date with `state`, and returns whether a ledger could still use it.
    fn is_of_use(&mut self, state: &State) -> bool {
        let (roster, rules) = (state.roster(), rules_of(state));
        if std::mem::replace(&mut self.verified_under, rules) != rules {
            self.signed.drop_strays(roster);
            if self.signed.verify(roster, state.rulebook()).is_err() {
                return false;
            }
        }
        let (governance, close_time_ms) = (state.governance(), state.tip().close_time_ms);
        if (governance.check_fresh(&state.network(), close_time_ms, &self.signed.edit)).is_ok() {
            return true;
        }
        if !std::mem::replace(&mut self.is_copy, true) {
            // What we have sent as an edit can no longer count.
            self.sent_in = None;
        }
        adds_approvals(state, &self.signed)
    }
}

impl EditQueue {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether we hold signatures that would make this firm's lapsed motion pending again.
    pub fn will_revive(&self, state: &State, firm: &str) -> bool {
        (self.waiting.get(firm)).is_some_and(|it| adds_approvals(state, &it.signed))
    }

    /// Takes one edit of a firm for each ledger, which bounds the signatures that a firm can make this node check.
    pub fn submit(&mut self, state: &State, mut signed: SignedEdit) -> Result<(), EditNotTaken> {
        let (governance, sequence, firm) = (
            state.governance(),
            state.tip().sequence,
            signed.edit.firm.clone(),
        );
        let earlier = self.waiting.get(&firm);
        let taken = governance.motions().get(&firm).map(|motion| &*motion.edit);
        let is_copy = adds_approvals(state, &signed);
        if taken == Some(&signed.edit) && !is_copy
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
        if !is_copy {
            governance.check_edit(&state.network(), state.tip().close_time_ms, &signed)?;
        } else {
            signed.drop_strays(state.roster());
            if signed.verify(state.roster(), state.rulebook()).is_err() {
                // It is of no use, but the edit itself has been taken.
                return Ok(());
            }
        }
        let (queued_in, sent_in) = earlier.map_or((sequence, None), |earlier| {
            (earlier.queued_in, earlier.sent_in)
        });
        self.waiting.insert(
            firm,
            Waiting {
                signed,
                verified_under: rules_of(state),
                is_copy,
                submitted_in: sequence,
                queued_in,
                sent_in,
            },
        );
        Ok(())
    }

    /// The edits to send now: no more than a ledger looks at from one lane, and those that waited longest.
    pub fn due(&mut self, state: &State) -> Vec<Notice> {
        let sequence = state.tip().sequence;
        self.waiting.retain(|_, waiting| waiting.is_of_use(state));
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
            let signed = Box::new(waiting.signed.clone());
            match waiting.is_copy {
                true => Notice::MoreApprovals(signed),
                false => Notice::Edit(signed),
            }
        };
        due.into_iter()
            .take(MAX_LANE_EDITS.saturating_sub(sent.len()))
            .map(send)
            .collect()
    }
}
