//! How far each payout has come, and each of its rows.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::records::{PauseCause, PayoutAction, PayoutOrder};
use crate::table::Row;
use crate::values::{Id, Text};

/// This many rows of a payout share a row of the database.
pub const PART_ROWS: u32 = 1_000;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payout {
    pub order: PayoutOrder,
    pub created_ms: u64,
    pub approved_by: Option<Text>,
    pub pause: Option<PauseCause>,
    pub is_cancelled: bool,
    /// It has been paused or cancelled, and a row that was in flight then may still be accepted.
    pub needs_fence: bool,
    /// How many actions it has had, and the last of them. Fences do not count.
    pub version: u32,
    pub last_action: Option<PayoutAction>,
    /// How often its failures have been retried.
    pub round: u32,
    pub counts: RowCounts,
    /// By the rows that are paid, in units of the order's asset.
    pub paid: u64,
}

/// The rest of the rows are waiting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowCounts {
    pub held: u32,
    pub pending: u32,
    pub paid: u32,
    pub failed: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayoutStatus {
    AwaitingApproval,
    Running,
    Pausing,
    Paused,
    Cancelling,
    Cancelled,
    Completed,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayoutPart {
    pub payout: Id,
    pub part: u32,
    /// As far as any has been attempted.
    pub rows: Vec<PayoutRow>,
}

/// A row has one key at a time, and gets the next only once that one can never pay. So it is paid at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayoutRow {
    pub attempt: u32,
    pub stage: RowStage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RowStage {
    Waiting,
    /// For a review.
    Held,
    Pending,
    Paid,
    Failed {
        round: u32,
    },
}

impl Payout {
    pub fn id(&self) -> Id {
        self.order.key.id
    }

    pub fn awaits_approval(&self) -> bool {
        self.order.needs_approval && self.approved_by.is_none()
    }

    /// A posting that lacks a part counts rows twice. Its outcome is void, but it must get to its end.
    pub fn waiting(&self) -> u32 {
        let it = self.counts;
        (self.order.rows).saturating_sub(it.held + it.pending + it.paid + it.failed)
    }

    pub fn status(&self) -> PayoutStatus {
        let (counts, rows) = (self.counts, self.order.rows);
        let is_still = !self.needs_fence && counts.pending == 0;
        match (self.is_cancelled, self.pause.is_some()) {
            _ if counts.paid == rows => PayoutStatus::Completed,
            (true, _) if is_still => PayoutStatus::Cancelled,
            (true, _) => PayoutStatus::Cancelling,
            _ if counts.paid + counts.failed == rows => PayoutStatus::Completed,
            (_, true) if is_still => PayoutStatus::Paused,
            (_, true) => PayoutStatus::Pausing,
            _ if self.awaits_approval() => PayoutStatus::AwaitingApproval,
            _ => PayoutStatus::Running,
        }
    }

    pub fn is_stopping(&self) -> bool {
        matches!(
            self.status(),
            PayoutStatus::Pausing | PayoutStatus::Cancelling
        )
    }

    /// Whether a gateway has anything to do for it.
    pub fn is_busy(&self) -> bool {
        let has_work = self.waiting() + self.counts.pending > 0;
        self.is_stopping() || (self.status() == PayoutStatus::Running && has_work)
    }

    /// A cancellation is final.
    pub fn admits(&self, action: PayoutAction) -> bool {
        use PayoutAction::{Approve, Resume, Retry};
        !(self.is_cancelled && matches!(action, Approve | Resume | Retry))
    }
}

impl PayoutPart {
    /// The part that has this row, and its place there.
    pub fn place_of(row: u32) -> (u32, usize) {
        let index = row.saturating_sub(1);
        (index / PART_ROWS, (index % PART_ROWS) as usize)
    }
}

impl PayoutRow {
    pub const NEW: PayoutRow = PayoutRow {
        attempt: 1,
        stage: RowStage::Waiting,
    };

    pub(crate) fn next_attempt(self) -> PayoutRow {
        PayoutRow {
            attempt: self.attempt.saturating_add(1),
            stage: RowStage::Waiting,
        }
    }

    /// A retry changes no part, since there may be a thousand. It only makes the failures of earlier rounds read as waiting.
    pub(crate) fn in_round(self, present: u32) -> PayoutRow {
        match self.stage {
            RowStage::Failed { round } if round < present => self.next_attempt(),
            _ => self,
        }
    }
}

impl Row for Payout {
    type Key = Id;
    fn key(&self) -> Id {
        self.id()
    }
}

impl Row for PayoutPart {
    type Key = (Id, u32);
    fn key(&self) -> (Id, u32) {
        (self.payout, self.part)
    }
}
