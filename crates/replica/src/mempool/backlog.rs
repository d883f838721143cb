//! The *backlog*: payments that are late already, and so get only the room that new ones leave.
//!
//! After an overload or a stall, all the clients that it held up try again. In order of arrival, each new payment would wait
//! behind them. Nor is it enough to let new ones go first, since full processors slow every slot. So retries wait here, with
//! whatever a standing queue has made late, and join the lane at a rate that keeps its payments prompt.

use std::collections::BTreeSet;

use trellis_ledger::Hash;

use super::Mempool;
use super::limits::{
    BACKLOG_WINDOW_PERCENT, CATCHING_UP_MS, CREDIT_PERCENT, LEAST_CREDIT_PERCENT, PACED_MS,
    PROMPT_CREDIT_PERCENT, PROMPT_MS, TRICKLE_BYTES,
};
use super::pending::{Entry, Location, Origin};
use crate::common::progress::Pace;
use crate::context::{Context, View};

#[derive(Default)]
pub(super) struct Backlog {
    /// By when each must leave, which is halfway to its expiry. Some may have been answered since.
    queue: BTreeSet<(u64, Hash)>,
    /// The bytes that confirmed payments have made room for.
    credit: u64,
    /// Since when it has not been empty.
    pub since_ms: Option<u64>,
}

impl Backlog {
    /// For each ledger. Unused credit lapses, or all that an overload had saved up would be spent as it ends.
    pub fn grant(&mut self, credit: u64) {
        self.credit = self.credit / 2 + credit;
    }
}

/// What the network's links can spare for backlogs. Our own payments may be prompt while the fullest link falls behind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Links {
    HaveRoom,
    AreFull,
    /// A validator has fallen behind on them, and can catch up only in the room that we leave.
    AreNeeded,
}

impl Links {
    /// A liar can pretend to lag, but cannot make the links seem full.
    pub fn judge(cx: &Context, pace: Pace) -> Links {
        // Full processors make batches late too.
        if cx.is_busy() {
            return Links::HaveRoom;
        }
        let view = &**cx;
        let were_full =
            |within_ms| (pace.links_full_ms).is_some_and(|it| view.now.steady_ms < it + within_ms);
        let level = view
            .peers
            .at_least(view.tip().saturating_sub(view.window().div_ceil(2)));
        let lagging = (view.recently_heard() & view.roster().validators()) - level;
        if were_full(CATCHING_UP_MS) && !lagging.is_empty() {
            Links::AreNeeded
        } else if were_full(PACED_MS) {
            Links::AreFull
        } else {
            Links::HaveRoom
        }
    }
}

impl Mempool {
    pub(super) fn put_in_backlog(&mut self, view: &View, id: Hash) {
        self.pending.move_to(view, &id, Location::Backlog);
        if let Some(entry) = self.pending.get(&id) {
            let expiry_ms = entry.payment.view().expiry_ms();
            let life_ms = expiry_ms.saturating_sub(view.chain.clock().now_ms(view.now));
            (self.backlog.queue).insert((view.now.steady_ms + life_ms / 2, id));
        }
    }

    /// The room for the backlog that this payment makes by being confirmed. As in TCP, the rate doubles until waits grow.
    pub(super) fn credit_for(&self, cx: &Context, entry: &Entry, pace: Pace, links: Links) -> u64 {
        let prompt_ms = PROMPT_MS.max(pace.interval_ms * 3 / 2);
        let has_room = links == Links::HaveRoom;
        let percent = match entry.origin {
            _ if links == Links::AreNeeded => LEAST_CREDIT_PERCENT,
            _ if has_room && cx.now.steady_ms <= entry.since_ms + prompt_ms => {
                PROMPT_CREDIT_PERCENT
            }
            _ if self.window.is_paced(cx.now) => LEAST_CREDIT_PERCENT,
            // Processors and links have room, so the backlog does not add to whatever made it slow.
            _ if has_room && !cx.is_busy() => PROMPT_CREDIT_PERCENT,
            Origin::Backlog => 0,
            Origin::Client | Origin::Watcher | Origin::OtherFirm => CREDIT_PERCENT,
        };
        entry.payment.bytes().len() as u64 * percent / 100
    }

    /// Moves as much of the backlog into the lane's queue as there is room for, and whatever can wait no longer.
    pub(super) fn step_backlog(&mut self, view: &View) {
        let (now_ms, mut room) = (view.now.steady_ms, self.room_for_backlog(view));
        while let Some(&(due_ms, id)) = self.backlog.queue.first() {
            if let Some(bytes) = self.pending.bytes_in_backlog(&id) {
                if room == 0 && now_ms < due_ms {
                    self.backlog.since_ms.get_or_insert(now_ms);
                    return;
                }
                room = room.saturating_sub(bytes);
                self.backlog.credit = self.backlog.credit.saturating_sub(bytes);
                self.window.on_payment(view.now);
                self.queue_again(view, id);
            }
            self.backlog.queue.pop_first();
        }
        self.backlog = Backlog::default();
    }

    fn room_for_backlog(&self, view: &View) -> u64 {
        let (window, waiting) = (&self.window, self.pending.waiting_bytes());
        if self.last_new_ms + window.patience_ms() < view.now.steady_ms {
            // There is nobody to make way for.
            return window.most_in_flight(view.now).saturating_sub(waiting);
        }
        let part = TRICKLE_BYTES + window.bytes() * BACKLOG_WINDOW_PERCENT / 100;
        let under_way = self.pending.bytes() - self.pending.backlog_bytes();
        (part.saturating_sub(waiting).min(self.backlog.credit))
            .max(TRICKLE_BYTES.saturating_sub(under_way))
    }
}
