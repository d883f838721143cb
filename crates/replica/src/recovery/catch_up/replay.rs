//! Handing out the bodies of proved headers, in order, as they come, for the chain to apply.

use trellis_ledger::{Ledger, Summary};

use super::lockstep::Lockstep;
use super::{CatchUp, UnprovedRun};
use crate::common::stranded;
use crate::context::Context;
use crate::durable::vote_journal::VoteJournal;
use crate::recovery::Recovery;
use crate::recovery::limits::{
    FALLBACK_MS, FAR_WINDOWS, PREPARED_BYTES, REPLAY_BYTES_PER_TURN, STARVED_MS,
};
use crate::{Effect, Halt};

/// The next ledger, proved, with the part of its replay that does not depend on the state.
pub(crate) struct Replayable {
    pub ledger: Ledger,
    pub summary: Summary,
}

/// How much has been replayed in one go.
#[derive(Default)]
pub(crate) struct ReplayBudget {
    bytes: usize,
}

impl ReplayBudget {
    fn is_spent(&self) -> bool {
        self.bytes >= REPLAY_BYTES_PER_TURN
    }

    fn spend(&mut self, ledger: Ledger, summary: Summary) -> Replayable {
        self.bytes += ledger.size();
        Replayable { ledger, summary }
    }
}

impl Recovery {
    pub fn next_downloaded(
        &mut self,
        cx: &mut Context,
        budget: &mut ReplayBudget,
    ) -> Result<Option<Replayable>, Halt> {
        if budget.is_spent() {
            cx.wake_at(cx.now.steady_ms);
            return Ok(None);
        }
        let fetched = self.catch_up.downloads.take(cx.tip() + 1);
        Ok(fetched.map(|it| budget.spend(it.ledger.clone(), it.take_summary(cx.network))))
    }

    /// A ledger that our own log holds beyond a damaged one, which has been fetched by now. We may have the last copy.
    pub fn next_stranded(
        &mut self,
        cx: &mut Context,
        journal: &VoteJournal,
        budget: &mut ReplayBudget,
    ) -> Result<Option<Replayable>, Halt> {
        if budget.is_spent() {
            return Ok(None);
        }
        Ok(stranded::next(cx, journal)?.map(|ledger| {
            let summary = ledger.summary(cx.network);
            budget.spend(ledger, summary)
        }))
    }

    /// After a run has been replayed. Returns whether that was the last.
    pub fn finish_if_level(&mut self, cx: &Context) -> bool {
        let is_level = !cx.is_behind_by(FAR_WINDOWS) && !self.needs_link_for_history(cx);
        if let Some(began) = self.catch_up.began.take_if(|_| is_level) {
            self.trail_if_too_thin(cx, began.at_ms);
        }
        is_level
    }

    /// Offers the ledgers that come next to other cores, and asks peers for more.
    pub fn step_downloads(&mut self, cx: &mut Context) {
        for fetched in self.catch_up.downloads.offer(cx.tip(), PREPARED_BYTES) {
            cx.emit(Effect::Prepare(fetched));
        }
        let CatchUp {
            proved, downloads, ..
        } = &mut self.catch_up;
        super::request_bodies(cx, downloads, proved, &mut self.sources);
        self.fall_back_if_starved(cx);
    }

    /// History is not relayed, but a slot's body is. The proof may have counted on us, but only for ledgers that we
    /// have applied: we told nobody of it, so to forget it is no worse than a restart.
    fn fall_back_if_starved(&mut self, cx: &mut Context) {
        if !self.is_replaying() || !cx.can_follow_slots() || cx.is_behind_by(1) {
            return;
        }
        let catch_up = &mut self.catch_up;
        let since_ms = *catch_up.replaying_since_ms.get_or_insert(cx.now.steady_ms);
        if cx.is_due(since_ms + STARVED_MS) {
            let downloads = std::mem::take(&mut catch_up.downloads);
            catch_up.unproved = Some(UnprovedRun {
                peer: cx.key,
                until_ms: cx.now.steady_ms + FALLBACK_MS,
                headers: std::mem::take(&mut catch_up.proved),
                lockstep: Some(Lockstep {
                    downloads,
                    has_moved: false,
                    is_fallback: true,
                    looked_until_ms: 0,
                }),
                early: None,
                backing: Default::default(),
                later_keys: Default::default(),
            });
            catch_up.replaying_since_ms = None;
        }
    }
}
