use crate::admission::capacity::{FinishTarget, LedgerSample};

const PERIOD_MS: u64 = 3_000;
/// Bytes in a period.
const CAPACITY: u64 = 7_500_000;
/// A ledger takes this long to finish even if its checks were all done.
const QUICKEST_MS: u64 = 300;

/// Each ledger's size and finish, on processors that carry over what they could not do in a period.
fn ledgers(mut capacity: u64, target: FinishTarget) -> Vec<(u64, u64)> {
    let mut last_finish_ms = QUICKEST_MS;
    let ledger = |_| {
        let taken = capacity;
        let finish_ms = (last_finish_ms + taken * PERIOD_MS / CAPACITY)
            .saturating_sub(PERIOD_MS)
            .max(QUICKEST_MS);
        capacity = LedgerSample {
            taken,
            finish_ms,
            last_finish_ms,
        }
        .next_capacity(capacity, PERIOD_MS, target);
        last_finish_ms = finish_ms;
        (taken, finish_ms)
    };
    (0..30).map(ledger).collect()
}

#[test]
fn from_a_guess_that_is_a_third_out_it_keeps_them_busy_and_on_time_within_three_ledgers() {
    for guess in [CAPACITY * 2 / 3, CAPACITY * 4 / 3] {
        let ledgers = ledgers(guess, FinishTarget::BUSY);
        assert!(
            ledgers[3..]
                .iter()
                .all(|(taken, _)| *taken > CAPACITY * 8 / 10),
            "{ledgers:?}"
        );
        assert!(
            ledgers[..10].iter().map(|(taken, _)| taken).sum::<u64>() > 9 * CAPACITY,
            "{ledgers:?}"
        );
        assert!(
            ledgers[3..].iter().all(|(_, finish_ms)| *finish_ms < 1_500),
            "{ledgers:?}"
        );
    }
}

#[test]
fn a_backlog_is_worked_off_with_time_to_spare_for_new_payments() {
    let ledgers = ledgers(CAPACITY, FinishTarget::EASY);
    assert!(
        ledgers
            .iter()
            .all(|(taken, finish_ms)| *taken > CAPACITY * 8 / 10 && *finish_ms < 1_000),
        "{ledgers:?}"
    );
}

#[test]
fn an_estimate_that_goes_unused_neither_rises_nor_falls() {
    let sample = LedgerSample {
        taken: CAPACITY / 4,
        finish_ms: 100,
        last_finish_ms: 100,
    };
    assert_eq!(
        sample.next_capacity(CAPACITY, PERIOD_MS, FinishTarget::BUSY),
        CAPACITY
    );
}
