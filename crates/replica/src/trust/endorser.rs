//! Checking pending edits, and endorsing those that pass.
//!
//! It works from the ledger's state alone: whatever should be there and is not, it sends again. So it keeps nothing on
//! disk, and a restart or a batch that was passed over costs only time.

use std::collections::BTreeMap;

use trellis_ledger::trust::{Governance, Motion, Notice, Refusal, Stage, Verdict};
use trellis_ledger::{Charter, Hash, MAX_NOTICES, PublicKey, State};
use trellis_quorum::NodeSet;

use super::{Desk, Finding, Inquiry, RESEND_LEDGERS};

/// An edit to a network with a top tier takes a few milliseconds.
const QUICK_MS: u64 = 250;
/// Each further try gets twice as long as the last, so the seventh has 16 s. After that the edit is left to lapse.
const MAX_TRIES: u32 = 7;

#[derive(Default)]
pub(crate) struct Endorser {
    /// By edit: at most one for each firm.
    cases: BTreeMap<Hash, Case>,
    /// By desk: the edit that it is looking at.
    open: [Option<Hash>; 2],
    /// The tip when it last endorsed anything.
    endorsed_in: u64,
}

/// What this node has found about one edit under one map.
struct Case {
    map: Hash,
    verdict: Verdict,
    /// How many checks in a row ran out of time.
    tries: u32,
    present: NodeSet,
    found_in: u64,
    endorsed_in: Option<u64>,
}

impl Endorser {
    /// The next inquiry for each desk that is free, oldest edit first.
    pub fn inquire(&mut self, charter: &Charter, state: &State, present: NodeSet) -> Vec<Inquiry> {
        let (roster, pending) = (state.roster(), state.governance().pending());
        let mut inquiries = Vec::new();
        for desk in [Desk::Quick, Desk::Thorough] {
            let waiting = pending
                .iter()
                .filter(|motion| !self.open.contains(&Some(motion.id)));
            let due = waiting
                .filter_map(|motion| Some((self.tries_if_due(state, motion, &present)?, motion)));
            let next = due
                .filter(|(tries, _)| (*tries == 0) == (desk == Desk::Quick))
                .min_by_key(|(tries, _)| *tries);
            if let (None, Some((tries, motion))) = (self.open[desk as usize], next) {
                self.open[desk as usize] = Some(motion.id);
                let (charter, roster, edit) =
                    (charter.clone(), roster.clone(), motion.edit.clone());
                inquiries.push(Inquiry {
                    desk,
                    allowance_ms: QUICK_MS << tries,
                    charter,
                    roster,
                    edit,
                    present,
                });
            }
        }
        inquiries
    }

    fn tries_if_due(&self, state: &State, motion: &Motion, present: &NodeSet) -> Option<u32> {
        let Some(case) = self.case(state.governance(), motion) else {
            return Some(0);
        };
        match case.verdict {
            Verdict::Unknown => (case.tries < MAX_TRIES).then_some(case.tries),
            Verdict::Refuse(Refusal::Stranded { .. }) => {
                (case.present != *present && case.found_in < state.tip().sequence).then_some(0)
            }
            Verdict::Refuse(_) | Verdict::Endorse => None,
        }
    }

    pub fn hear(
        &mut self,
        state: &State,
        Finding {
            desk,
            edit,
            map,
            present,
            verdict,
        }: Finding,
    ) {
        self.open[desk as usize] = None;
        let before = self
            .cases
            .get(&edit)
            .filter(|case| case.map == map)
            .map_or(0, |case| case.tries);
        let tries = if verdict == Verdict::Unknown {
            before + 1
        } else {
            0
        };
        self.cases.insert(
            edit,
            Case {
                map,
                verdict,
                tries,
                present,
                found_in: state.tip().sequence,
                endorsed_in: None,
            },
        );
        self.cases.retain(|edit, _| {
            state
                .governance()
                .motions()
                .values()
                .any(|motion| motion.id == *edit)
        });
    }

    /// The endorsements that the ledger should have from `validator`, and that are not on their way. They come at most
    /// once a ledger, since a batch from everyone to everyone is dear, and only one edit can take effect anyway.
    pub fn endorse(&mut self, state: &State, validator: &PublicKey) -> Vec<Notice> {
        let (roster, sequence) = (state.roster(), state.tip().sequence);
        let Some(validator) = roster
            .validator(validator)
            .filter(|_| self.endorsed_in < sequence)
        else {
            return Vec::new();
        };
        let lacking = state
            .governance()
            .pending()
            .into_iter()
            .filter(|motion| !motion.endorsers().contains(validator));
        let endorse = |motion: &Motion| {
            let case = self
                .cases
                .get_mut(&motion.id)
                .filter(|case| case.map == roster.hash())?;
            let due = case.verdict == Verdict::Endorse
                && case
                    .endorsed_in
                    .is_none_or(|then| then + RESEND_LEDGERS <= sequence);
            due.then(|| {
                (case.endorsed_in, self.endorsed_in) = (Some(sequence), sequence);
                Notice::Endorsement {
                    edit: motion.id,
                    map: case.map,
                }
            })
        };
        lacking.filter_map(endorse).take(MAX_NOTICES).collect()
    }

    pub fn verdict(&self, governance: &Governance, motion: &Motion) -> Option<Verdict> {
        self.case(governance, motion)
            .map(|case| case.verdict.clone())
    }

    /// A finding under an older map says nothing about a pending edit, but still explains one that has lapsed.
    fn case(&self, governance: &Governance, motion: &Motion) -> Option<&Case> {
        self.cases
            .get(&motion.id)
            .filter(|case| case.map == governance.roster().hash() || motion.stage == Stage::Lapsed)
    }
}
