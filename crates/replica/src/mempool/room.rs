//! How much more this node may take on. It goes by its own queues alone, and no node tells another of an overload: voters
//! check the firms' batches in turn and leaders give equal shares, so each lane finds its firm's fair share by itself.

use std::collections::BTreeMap;

use trellis_ledger::{Hash, Ledger};

use super::Mempool;
use super::limits::{FIRM_PENDING_PERCENT, OVERLOADED_MS, RETRIES_PERCENT, SHARE_PENDING_PERCENT};
use super::pending::Origin;
use crate::common::progress::Pace;
use crate::context::View;

/// What a client says of a payment that it sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Try {
    First,
    /// It was sent before, here or elsewhere, and can wait for the room that first tries leave.
    Again,
}

#[derive(Default)]
pub(super) struct Room {
    /// What the last ledger could have taken from our firm, but for the firm's own ceiling.
    ledger_share: u64,
    /// When the next is overdue. What piles up from then on is a stall's, and no sign of full ledgers.
    overdue_ms: u64,
    /// Set while a queue of ours stands, or lately did.
    overloaded_until_ms: Option<u64>,
}

impl Room {
    /// Leaders give equal shares, so we could have had the most that any firm got, and the room that was left.
    pub fn on_ledger(&mut self, view: &View, ledger: &Ledger, pace: Pace) {
        let (roster, mut firms) = (view.roster(), BTreeMap::<_, u64>::new());
        for batch in &ledger.batches {
            let firm = roster.id(&batch.lane()).map(|it| roster.firm_index(it));
            *firms.entry(firm).or_default() += batch.size() as u64;
        }
        let left = (view.charter().max_ledger_bytes).saturating_sub(firms.values().sum());
        self.ledger_share = left + firms.into_values().max().unwrap_or(0);
        self.overdue_ms = view.now.steady_ms + pace.interval_ms + pace.latency_ms;
    }
}

impl Mempool {
    /// Whether a queue of ours stands, so that some payments may be refused.
    pub fn is_overloaded(&self) -> bool {
        self.room.overloaded_until_ms.is_some()
    }

    /// The bytes that may still be taken on. In an overload, that is what could be sent soon.
    pub fn room_for(&self, view: &View, attempt: Try) -> u64 {
        self.room_in_ledgers(view, attempt).min(match attempt {
            _ if !self.is_overloaded() => u64::MAX,
            Try::First => (self.window.most_waiting()).saturating_sub(self.pending.waiting_bytes()),
            Try::Again => (self.window.bytes()).saturating_sub(self.pending.backlog_bytes()),
        })
    }

    /// The same by the ceilings of ledgers alone.
    pub fn room_in_ledgers(&self, view: &View, attempt: Try) -> u64 {
        let of_firm = view.own_ceiling() * FIRM_PENDING_PERCENT;
        let most = match view.now.steady_ms < self.room.overdue_ms {
            true => of_firm.min(self.room.ledger_share * SHARE_PENDING_PERCENT) / 100,
            false => of_firm / 100,
        };
        let most = match attempt {
            Try::First => most,
            Try::Again => most * RETRIES_PERCENT / 100,
        };
        most.saturating_sub(self.pending.bytes())
    }

    pub(super) fn step_overload(&mut self, view: &View) {
        let (now_ms, patience_ms) = (view.now.steady_ms, self.window.patience_ms());
        let is_swamped = self
            .window
            .is_swamped(view.now, self.pending.waiting_bytes());
        if is_swamped {
            // Our watcher has a backlog of its own, and its window waits for what it has handed us.
            let may_wait = |id: &Hash| {
                self.pending
                    .get(id)
                    .is_none_or(|it| it.origin != Origin::Watcher)
            };
            for id in self.lane.take_out(may_wait) {
                self.put_in_backlog(view, id);
            }
        }
        if self.room_for(view, Try::First) == 0 {
            self.last_new_ms = now_ms;
        }
        self.step_backlog(view);
        let stands = is_swamped
            || self.window.is_congested()
            || (self.backlog.since_ms).is_some_and(|it| it + patience_ms < now_ms)
            || self.room_in_ledgers(view, Try::Again) == 0;
        let until_ms = &mut self.room.overloaded_until_ms;
        if stands && until_ms.replace(now_ms + OVERLOADED_MS).is_none() {
            tracing::warn!(
                "overloaded: more payments are coming than ledgers can take, so some will be refused"
            );
        } else if until_ms.take_if(|it| *it <= now_ms).is_some() {
            tracing::info!("the overload is over");
        }
    }
}
