//! Payouts. Their rows move money as any orders do, and this only keeps count.

use super::{Contradiction, Posting, require};
use crate::records::{
    Answer, Key, MAX_PAYOUT_ROWS, PayoutAction, PayoutOrder, Review, Status, Steering,
};
use crate::rows::{Event, Payout, PayoutPart, PayoutRow, RowCounts, RowStage};
use crate::values::Id;

/// A transfer lapses if a gateway is down for long, which is no fault of the row. But one that the ledger always fails must end.
const ATTEMPTS_BEFORE_EXPIRY_FAILS: u32 = 3;

impl Posting<'_> {
    pub(super) fn open_payout(&mut self, order: &PayoutOrder) -> Result<(), Contradiction> {
        require(self.tables.payouts.get(&order.key.id).is_none())?;
        require((1..=MAX_PAYOUT_ROWS).contains(&order.rows))?;
        let payout = Payout {
            order: order.clone(),
            created_ms: self.now_ms,
            approved_by: None,
            pause: None,
            is_cancelled: false,
            needs_fence: false,
            version: 0,
            last_action: None,
            round: 0,
            counts: RowCounts::default(),
            paid: 0,
        };
        self.head.busy_payouts += i64::from(payout.is_busy());
        self.events.push(Event::Payout(payout.clone().into()));
        self.tables.payouts.put(payout);
        Ok(())
    }

    pub(super) fn steer(
        &mut self,
        Steering { payout, action, by }: &Steering,
    ) -> Result<(), Contradiction> {
        require((self.tables.payouts.get(payout)).is_some_and(|it| it.admits(*action)))?;
        self.change_payout(*payout, |it| {
            let could_pay = it.pause.is_none() && !it.is_cancelled && !it.awaits_approval();
            match *action {
                PayoutAction::Approve => it.approved_by = it.approved_by.take().or(by.clone()),
                PayoutAction::Pause(cause) => it.pause = Some(cause),
                PayoutAction::Resume => it.pause = None,
                PayoutAction::Cancel => it.is_cancelled = true,
                PayoutAction::Retry => {
                    (it.round, it.counts.failed) = (it.round.saturating_add(1), 0)
                }
                PayoutAction::Fence => return it.needs_fence = false,
            }
            it.needs_fence |= could_pay && (it.pause.is_some() || it.is_cancelled);
            (it.version, it.last_action) = (it.version.wrapping_add(1), Some(*action));
        });
        Ok(())
    }

    pub(super) fn follow_answer(&mut self, answer: &Answer) {
        let Some(key) = answer.key() else { return };
        self.change_row(key, |row, payout| {
            let failed = RowStage::Failed {
                round: payout.round,
            };
            let stage = match answer {
                Answer::Order(order, progress) => match progress.status {
                    Status::Pending => RowStage::Pending,
                    Status::Confirmed { .. } => {
                        payout.paid = payout.paid.saturating_add(order.paid.amount);
                        RowStage::Paid
                    }
                    Status::Expired if row.attempt < ATTEMPTS_BEFORE_EXPIRY_FAILS => {
                        return row.next_attempt();
                    }
                    Status::Expired => failed,
                },
                _ => failed,
            };
            PayoutRow { stage, ..row }
        });
    }

    /// After either verdict the row is sent again, and is then paid or refused.
    pub(super) fn follow_review(&mut self, review: &Review) {
        if let Some(key) = review.key() {
            let stage = if review.is_open() {
                RowStage::Held
            } else {
                RowStage::Waiting
            };
            self.change_row(key, |row, _| PayoutRow { stage, ..row });
        }
    }

    /// Its transfer was cancelled, and the key is undecided again.
    pub(super) fn follow_withdrawal(&mut self, key: &Key) {
        self.change_row(key, |row, _| PayoutRow {
            stage: RowStage::Waiting,
            ..row
        });
    }

    /// It does nothing unless `key` is the present one of a row that has not ended.
    fn change_row(&mut self, key: &Key, change: impl FnOnce(PayoutRow, &mut Payout) -> PayoutRow) {
        let Some(key) = key.payout_row() else { return };
        let is_open = |it: &PayoutRow| {
            it.attempt == key.attempt
                && !matches!(it.stage, RowStage::Paid | RowStage::Failed { .. })
        };
        let Some(mut row) = self.tables.payout_row(key.payout, key.row).filter(is_open) else {
            return;
        };
        self.change_payout(key.payout, |payout| {
            count(&mut payout.counts, row.stage, -1);
            row = change(row, payout);
            count(&mut payout.counts, row.stage, 1);
        });
        let (payout, (part, place)) = (key.payout, PayoutPart::place_of(key.row));
        let empty = || PayoutPart {
            payout,
            part,
            rows: Vec::new(),
        };
        let rows = &mut self
            .tables
            .payout_parts
            .get_or_put(&(payout, part), empty)
            .rows;
        rows.resize(rows.len().max(place + 1), PayoutRow::NEW);
        rows[place] = row;
    }

    fn change_payout(&mut self, id: Id, change: impl FnOnce(&mut Payout)) {
        let Some(payout) = self.tables.payouts.get_mut(&id) else {
            return;
        };
        let (status, was_busy) = (payout.status(), payout.is_busy());
        change(payout);
        self.head.busy_payouts += i64::from(payout.is_busy()) - i64::from(was_busy);
        if payout.status() != status && !payout.is_stopping() {
            self.events.push(Event::Payout(payout.clone().into()));
        }
    }
}

fn count(counts: &mut RowCounts, stage: RowStage, change: i32) {
    let count = match stage {
        RowStage::Waiting => return,
        RowStage::Held => &mut counts.held,
        RowStage::Pending => &mut counts.pending,
        RowStage::Paid => &mut counts.paid,
        RowStage::Failed { .. } => &mut counts.failed,
    };
    *count = count.saturating_add_signed(change);
}
