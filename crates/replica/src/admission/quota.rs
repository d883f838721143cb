//! When a quota is let in, and who goes first.
//!
//! First tries go ahead of retries, so that once an overload is over, new payments do not queue behind its backlog.

use super::limits::{EARLY_ENTRY_MS, EARLY_PERCENT, LAST_ENTRY_MS, LAST_KEPT_MS, MIN_ENTRY_MS};
use super::overload::Overload;
use super::shares::{least_share, period_ms, room, scaled};
use super::{Admission, Health, Try};
use crate::context::View;

/// What may still be taken on for one proposal.
struct Opening {
    bytes: u64,
    /// When that proposal is due.
    due_ms: u64,
}

impl Admission {
    /// The bytes that may still be taken on.
    pub(super) fn room_for(&self, view: &View, health: &Health, which: Try) -> u64 {
        let charter = view.charter();
        let Some(overload) = &self.overload else {
            return room(charter, charter.max_firm_bytes).saturating_sub(health.pending_bytes);
        };
        let quota = match which {
            // Shares follow use, so a lane that clients have shunned has next to none when they come back.
            Try::First => overload.quota.max(least_share(view, overload.capacity)),
            Try::Again => overload.quota,
        };
        let Opening {
            bytes: left,
            due_ms,
        } = if overload.is_cpu_bound {
            self.timed_opening(view, health, overload, quota)
        } else {
            Opening {
                bytes: quota.saturating_sub(health.pending_bytes),
                due_ms: health.slot.due_ms,
            }
        };
        let first_tries_in = |ms| scaled(self.first_try_rate, ms, 1_000);
        let first_tries_fit = first_tries_in(period_ms(charter)) < quota;
        match which {
            Try::Again => {
                // Room is kept only for first tries that will be let in.
                let too_late_ms = if overload.is_cpu_bound && !first_tries_fit {
                    LAST_KEPT_MS
                } else {
                    0
                };
                let kept_for_ms = due_ms.saturating_sub(view.now.steady_ms + too_late_ms);
                left.saturating_sub(first_tries_in(kept_for_ms))
            }
            // While first tries alone fit, it is retries that make way for them, in this ledger or the next.
            Try::First if first_tries_fit => left.max(quota.saturating_sub(self.first_tries_taken)),
            Try::First => left,
        }
    }

    /// Where processors are the limit: how much of `quota` is open at this point between two proposals.
    fn timed_opening(
        &self,
        view: &View,
        health: &Health,
        overload: &Overload,
        quota: u64,
    ) -> Opening {
        let (now_ms, due_ms) = (view.now.steady_ms, health.slot.due_ms);
        let early = |decided_ms| {
            if now_ms < decided_ms + EARLY_ENTRY_MS {
                0
            } else {
                quota * EARLY_PERCENT / 100
            }
        };
        if let Some(decided_ms) = self.decided_ms {
            return Opening {
                bytes: early(decided_ms).saturating_sub(self.taken_early),
                due_ms: due_ms + view.charter().ledger_ms,
            };
        }
        let opened_ms = overload
            .set_ms
            .saturating_sub(self.last_finish_ms.saturating_sub(EARLY_ENTRY_MS));
        let closes_ms = due_ms
            .saturating_sub(LAST_ENTRY_MS)
            .max(opened_ms + MIN_ENTRY_MS);
        let most = match &self.finishing {
            Some(finishing) => early(finishing.decided_ms),
            None if now_ms > closes_ms => 0,
            None => quota,
        };
        Opening {
            bytes: most.saturating_sub(health.pending_bytes),
            due_ms,
        }
    }
}
