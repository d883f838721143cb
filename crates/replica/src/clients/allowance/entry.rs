//! When a ration is let in, and who goes first.

use super::{Finishing, Rush};
use crate::clients::shares::{room, scaled, span_ms};
use crate::{Now, Replica, Try};

/// Where processors are the limit, a payment taken on this close to a proposal would hold up its ledger, or miss it.
const LAST_ENTRY_MS: u64 = 400;
/// One that arrives this close to it may not have been checked by then.
const LAST_KEPT_MS: u64 = 700;
const SHORTEST_ENTRY_MS: u64 = 900;
/// If a decided ledger is still not finished after this long, part of the next ration is let in. A slow node would
/// otherwise have no time left to fill its lane.
const EARLY_ENTRY_MS: u64 = 600;
const EARLY_PERCENT: u64 = 60;

impl Replica {
    /// The bytes that may still be taken on.
    pub(in crate::clients) fn room_for(&self, now: Now, which: Try) -> u64 {
        let (allowance, charter, due_ms) =
            (&self.allowance, &self.genesis.charter, self.open.due_ms);
        let left_of = |most: u64| most.saturating_sub(self.pending.bytes());
        let Some(rush) = &allowance.rush else {
            return left_of(room(charter, charter.max_firm_bytes));
        };
        // Parts follow use, so a lane that clients have shunned has next to none when they come back.
        let ration = if which == Try::First {
            rush.ration.max(self.least_part(rush.pace))
        } else {
            rush.ration
        };
        let (left, due_ms) = if rush.is_slow {
            self.room_in_turn(now, rush, ration)
        } else {
            (left_of(ration), due_ms)
        };
        let first_tries_in = |ms| scaled(allowance.first_try_rate, ms, 1_000);
        let first_tries_fit = first_tries_in(span_ms(charter)) < ration;
        // Room is kept only for first tries that will be let in.
        let kept_until_ms = due_ms.saturating_sub(if rush.is_slow && !first_tries_fit {
            LAST_KEPT_MS
        } else {
            0
        });
        match which {
            Try::Again => {
                left.saturating_sub(first_tries_in(kept_until_ms.saturating_sub(now.steady_ms)))
            }
            // While first tries alone fit, it is retries that make way for them, in this ledger or the next.
            Try::First if first_tries_fit => {
                left.max(ration.saturating_sub(allowance.first_tries_taken))
            }
            Try::First => left,
        }
    }

    /// What may be taken on of `ration` at this point between two proposals, and when the one that it is for is due.
    fn room_in_turn(&self, now: Now, rush: &Rush, ration: u64) -> (u64, u64) {
        let (allowance, due_ms) = (&self.allowance, self.open.due_ms);
        let early = |decided_ms| {
            if now.steady_ms < decided_ms + EARLY_ENTRY_MS {
                0
            } else {
                ration * EARLY_PERCENT / 100
            }
        };
        if let Some(decided_ms) = allowance.decided_ms {
            return (
                early(decided_ms).saturating_sub(allowance.taken_early),
                due_ms + self.genesis.charter.ledger_ms,
            );
        }
        // However soon the next proposal comes, there is some time to take payments on.
        let opened_ms = rush
            .drawn_ms
            .saturating_sub(allowance.last_finish_ms.saturating_sub(EARLY_ENTRY_MS));
        let most = match allowance.finishing {
            Some(Finishing { decided_ms, .. }) => early(decided_ms),
            None if now.steady_ms
                > due_ms
                    .saturating_sub(LAST_ENTRY_MS)
                    .max(opened_ms + SHORTEST_ENTRY_MS) =>
            {
                0
            }
            None => ration,
        };
        (most.saturating_sub(self.pending.bytes()), due_ms)
    }
}
