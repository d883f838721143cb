//! Checking pending edits, and endorsing those that pass.
//!
//! It works from the ledger's state alone: whatever should be there and is not, it sends again. So it keeps nothing on
//! disk, and a restart or a batch that was passed over costs only time.

use std::collections::BTreeMap;

use trellis_ledger::trust::{Governance, Motion, Notice, Presence, Refusal, Stage, Verdict};
use trellis_ledger::{Hash, MAX_NOTICES, PublicKey, State};

use super::limits::{FIRST_CHECK_MS, MAX_CHECKS, RESEND_WINDOWS};
use crate::{CheckTier, SafetyCheck, SafetyResult};

#[derive(Default)]
pub(super) struct Endorser {
    /// By edit: at most one for each firm.
    reviews: BTreeMap<Hash, Review>,
    /// By tier: the edit that it is looking at.
    running: [Option<Hash>; 2],
    /// The tip when it last endorsed anything.
    endorsed_in: u64,
}

/// What this node has found about one edit under one map.
struct Review {
    map: Hash,
    verdict: Verdict,
    /// How many checks in a row ran out of time.
    tries: u32,
    presence: Presence,
    found_in: u64,
    endorsed_in: Option<u64>,
}

/// Ledgers take an issuer's motion in the form of version 0.1.0, so that its history replays. But by two of those an
/// issuer could leave its keys and return to them unnoticed, and a motion that was kept back would hold again.
fn refusal_of_form(governance: &Governance, edit: &Hash) -> Option<Refusal> {
    // One that has lapsed during its check can come back, and would then be endorsed on this verdict.
    let is_open = |motion: &&Motion| !matches!(motion.stage, Stage::Enacted { .. });
    let mut open = governance.motions().values().filter(is_open);
    let motion = open.find(|motion| motion.id == *edit)?;
    (governance.decisions().would_miss(&motion.edit)).then(|| Refusal::Unusable {
        reason: "the motion does not name the last change of its asset's issuer; draft it again with this version, \
                 and without --unproved-serial"
            .into(),
    })
}

impl Endorser {
    /// The next check for each tier that is free, oldest edit first.
    pub fn next_checks(&mut self, state: &State, presence: Presence) -> Vec<SafetyCheck> {
        let (roster, pending) = (state.roster(), state.governance().pending());
        let mut checks = Vec::new();
        for tier in [CheckTier::Quick, CheckTier::Thorough] {
            let waiting = pending
                .iter()
                .filter(|motion| !motion.is_restart() && !self.running.contains(&Some(motion.id)));
            let due = waiting
                .filter_map(|motion| Some((self.tries_if_due(state, motion, &presence)?, motion)));
            let next = due
                .filter(|(tries, _)| (*tries == 0) == (tier == CheckTier::Quick))
                .min_by_key(|(tries, _)| *tries);
            if let (None, Some((tries, motion))) = (self.running[tier as usize], next) {
                self.running[tier as usize] = Some(motion.id);
                let (rulebook, roster, edit) = (
                    state.rulebook().clone(),
                    roster.clone(),
                    motion.edit.clone(),
                );
                checks.push(SafetyCheck {
                    tier,
                    time_limit_ms: FIRST_CHECK_MS << tries,
                    rulebook,
                    roster,
                    edit,
                    presence,
                });
            }
        }
        checks
    }

    fn tries_if_due(&self, state: &State, motion: &Motion, presence: &Presence) -> Option<u32> {
        let Some(review) = self.review(state.governance(), motion) else {
            return Some(0);
        };
        match review.verdict {
            Verdict::Unknown => (review.tries < MAX_CHECKS).then_some(review.tries),
            Verdict::Refuse(Refusal::Stranded { .. } | Refusal::Outdated { .. }) => {
                (review.presence != *presence && review.found_in < state.tip().sequence)
                    .then_some(0)
            }
            Verdict::Refuse(_) | Verdict::Endorse => None,
        }
    }

    pub fn on_result(
        &mut self,
        state: &State,
        SafetyResult {
            tier,
            edit,
            map,
            presence,
            verdict,
        }: SafetyResult,
    ) {
        self.running[tier as usize] = None;
        let verdict = refusal_of_form(state.governance(), &edit).map_or(verdict, Verdict::Refuse);
        let before = self
            .reviews
            .get(&edit)
            .filter(|review| review.map == map)
            .map_or(0, |review| review.tries);
        let tries = if verdict == Verdict::Unknown {
            before + 1
        } else {
            0
        };
        self.reviews.insert(
            edit,
            Review {
                map,
                verdict,
                tries,
                presence,
                found_in: state.tip().sequence,
                endorsed_in: None,
            },
        );
        self.reviews.retain(|edit, _| {
            state
                .governance()
                .motions()
                .values()
                .any(|motion| motion.id == *edit)
        });
    }

    /// The endorsements that the ledger should have from `validator`, and that are not on their way. They come at most
    /// once a ledger, since a batch from everyone to everyone is costly, and only one edit can take effect anyway.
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
            let review = self
                .reviews
                .get_mut(&motion.id)
                .filter(|review| review.map == roster.hash())?;
            let due = review.verdict == Verdict::Endorse
                && review
                    .endorsed_in
                    .is_none_or(|then| then + RESEND_WINDOWS * state.window() <= sequence);
            due.then(|| {
                (review.endorsed_in, self.endorsed_in) = (Some(sequence), sequence);
                Notice::Endorsement {
                    edit: motion.id,
                    map: review.map,
                }
            })
        };
        lacking.filter_map(endorse).take(MAX_NOTICES).collect()
    }

    pub fn verdict(&self, governance: &Governance, motion: &Motion) -> Option<Verdict> {
        self.review(governance, motion)
            .map(|review| review.verdict.clone())
    }

    /// A result under an older map says nothing about a pending edit, but still explains one that has lapsed.
    fn review(&self, governance: &Governance, motion: &Motion) -> Option<&Review> {
        self.reviews.get(&motion.id).filter(|review| {
            review.map == governance.roster().hash() || motion.stage == Stage::Lapsed
        })
    }
}
