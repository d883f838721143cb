//! The replica's answers and status in the API's own types, which are kept apart so that a wallet needs no replica.

use trellis_client::api::{
    CatchUpStatus, Counters, Delay, LedgerRange, PaymentStatus, Progress, SlotStatus,
    SnapshotProgress, Stage, WrongClock,
};
use trellis_ledger::Rejection;
use trellis_replica::{self as replica, TryLater};

pub(super) fn try_later(why: TryLater) -> PaymentStatus {
    let reason = match why {
        TryLater::NotInSync => Delay::NotInSync,
        TryLater::Overloaded => Delay::Overloaded,
        TryLater::Stalled | TryLater::SlowDisk => Delay::Stalled,
        TryLater::NoValidator => Delay::NoValidator,
        TryLater::InputPending { .. } => Delay::InputPending,
        TryLater::NotYet(Rejection::UnknownInput { .. }) => Delay::UnknownInput,
        TryLater::NotYet(Rejection::TooEarly) => Delay::TooEarly,
        TryLater::NotYet(Rejection::Frozen { .. }) => Delay::Frozen,
        TryLater::NotYet(_) | TryLater::AccountBusy => Delay::NotYet,
    };
    PaymentStatus::TryLater {
        reason,
        message: why.to_string(),
    }
}

pub(super) fn progress(progress: replica::Progress) -> Progress {
    match progress {
        replica::Progress::Unseen => Progress::Unseen,
        replica::Progress::Batched => Progress::Batched,
        replica::Progress::Listed => Progress::Listed,
    }
}

pub(super) fn stage(stage: replica::Stage) -> Stage {
    match stage {
        replica::Stage::Starting => Stage::Starting,
        replica::Stage::CatchingUp => Stage::CatchingUp,
        replica::Stage::Amnesia => Stage::Amnesia,
        replica::Stage::Voting => Stage::Voting,
        replica::Stage::Following => Stage::Following,
    }
}

pub(super) fn slot(slot: replica::SlotStatus) -> SlotStatus {
    SlotStatus {
        phase: slot.phase,
        round: slot.round,
        leader: slot.leader,
        open_ms: slot.open_ms,
        waiting_for: slot.waiting_for,
        left_behind_by: slot.left_behind_by,
        override_amnesia_from: slot.override_amnesia_from,
    }
}

pub(super) fn wrong_clock(clock: replica::WrongClock) -> WrongClock {
    WrongClock {
        node: clock.node,
        ahead_ms: clock.ahead_ms,
    }
}

pub(super) fn catch_up(catch_up: replica::CatchUpStatus) -> CatchUpStatus {
    CatchUpStatus {
        from: catch_up.from,
        target: catch_up.target,
        left_ms: catch_up.left_ms,
        snapshot: catch_up.snapshot.map(|it| SnapshotProgress {
            parts_done: it.parts_done,
            parts_left: it.parts_left,
        }),
    }
}

pub(super) fn ledger_range(range: &std::ops::RangeInclusive<u64>) -> LedgerRange {
    LedgerRange {
        first: *range.start(),
        last: *range.end(),
    }
}

pub(super) fn counters(counters: replica::Counters) -> Counters {
    Counters {
        ledgers_agreed: counters.ledgers_agreed,
        first_ballot_ledgers: counters.first_ballot_ledgers,
        ledgers_fetched: counters.ledgers_fetched,
        payments_confirmed: counters.payments_confirmed,
        statements_signed: counters.statements_signed,
        batches_cut: counters.batches_cut,
        batches_fetched: counters.batches_fetched,
    }
}
