use trellis_books::records::PayoutAction::{Approve, Cancel, Fence, Pause, Resume, Retry};
use trellis_books::records::*;
use trellis_books::rows::{Payout, PayoutStatus, RowCounts, Trouble};
use trellis_books::*;
use trellis_ledger::Hash;

use crate::network::*;
use crate::scene::*;

const PAUSE: PayoutAction = Pause(PauseCause::Requested);

/// From `ann`, with two rows.
fn payroll(total: u64) -> PayoutPlacement {
    let order = PayoutOrder {
        key: order(
            "payroll",
            "ann",
            Destination::Customer(party("bob")),
            usd(1),
        )
        .key,
        payer: party("ann"),
        total: usd(total),
        rows: 2,
        needs_approval: false,
        details: Hash::default(),
    };
    PayoutPlacement {
        order,
        refusal: None,
        is_trial: false,
    }
}

fn running() -> Scene {
    let mut it = Scene::new();
    it.record(NORTH, Request::Payout(payroll(40).into()));
    it
}

fn key_of(row: u32, attempt: u32) -> String {
    RowKey {
        payout: id("payroll"),
        row,
        attempt,
    }
    .to_string()
}

fn row(number: u32, attempt: u32, payee: &str) -> Request {
    payment(&key_of(number, attempt), "ann", payee, usd(20))
}

fn steering(action: PayoutAction, by: Option<Text>, version: Option<u32>) -> Request {
    let steering = Steering {
        payout: id("payroll"),
        action,
        by,
    };
    Request::Steer { steering, version }
}

fn steer(action: PayoutAction) -> Request {
    steering(action, None, None)
}

fn payout(it: &mut Scene) -> Payout {
    it.at(NORTH)
        .books
        .tables
        .payouts
        .get(&id("payroll"))
        .unwrap()
        .clone()
}

#[test]
fn a_payout_beyond_the_payers_money_or_limit_is_refused_for_good() {
    let mut it = Scene::new();
    let mut limited = it.clone();
    it.record(NORTH, Request::Payout(payroll(101).into()));
    assert_eq!(
        it.is(NORTH, "payroll"),
        Is::Refused(Reason::InsufficientFunds)
    );
    assert_eq!(
        it.would(NORTH, Request::Payout(payroll(1).into())),
        Decision::Done
    );

    limited.change(NORTH, Change::Controls(controls("ann", false, &[usd(39)])));
    limited.record(NORTH, Request::Payout(payroll(40).into()));
    assert_eq!(limited.is(NORTH, "payroll"), Is::Refused(Reason::OverLimit));
}

#[test]
fn a_ping_is_accepted_only_from_books_that_are_not_behind() {
    let mut it = Scene::new();
    let ping = it.at(NORTH).clone().write(&[Request::Ping]);
    it.clone().accept(std::slice::from_ref(&ping));
    it.change(NORTH, Change::from(NORTH.profile("cy")));
    it.net.close(std::slice::from_ref(&ping));
    it.post();
    let ping = it.net.id(&ping);
    assert!(!it.at(NORTH).history.appends.contains(&ping));
}

#[test]
fn only_a_row_that_has_failed_gets_another_key_and_only_by_a_retry() {
    let mut it = running();
    assert_eq!(it.would(NORTH, row(1, 2, "bob")), Decision::Stopped);
    assert_eq!(it.would(NORTH, row(3, 1, "bob")), Decision::Stopped);
    assert_eq!(
        it.outcome(NORTH, row(2, 1, "nobody")),
        Is::Refused(Reason::UnknownCustomer)
    );
    assert_eq!(it.would(NORTH, row(2, 2, "bob")), Decision::Stopped);
    assert_eq!(it.outcome(NORTH, row(1, 1, "bob")), Is::Confirmed);
    assert_eq!(payout(&mut it).status(), PayoutStatus::Completed);

    for _ in 0..2 {
        it.record(NORTH, steer(Retry));
    }
    assert_eq!(it.would(NORTH, row(1, 2, "bob")), Decision::Stopped);
    assert_eq!(it.would(NORTH, row(2, 3, "bob")), Decision::Stopped);
    assert_eq!(it.outcome(NORTH, row(2, 2, "bob")), Is::Confirmed);
    let counts = RowCounts {
        paid: 2,
        ..RowCounts::default()
    };
    assert_eq!((payout(&mut it).counts, payout(&mut it).paid), (counts, 40));
    assert_eq!(it.amounts(NORTH, USD), [60, 40, 0]);
    assert_eq!(it.at(NORTH).books.head.busy_payouts, 0);
}

#[test]
fn no_row_that_was_in_flight_is_accepted_once_a_payout_has_stopped() {
    for (action, stopping, stopped) in [
        (PAUSE, PayoutStatus::Pausing, PayoutStatus::Paused),
        (Cancel, PayoutStatus::Cancelling, PayoutStatus::Cancelled),
    ] {
        let mut it = running();
        let late = it.at(NORTH).write(&[row(1, 1, "bob")]);
        it.record(NORTH, steer(action));
        assert_eq!(payout(&mut it).status(), stopping);
        assert_eq!(it.would(NORTH, row(2, 1, "bob")), Decision::Stopped);
        assert_eq!(it.would(NORTH, steer(Fence)), Decision::Wait);

        let mut unfenced = it.clone();
        unfenced.accept(std::slice::from_ref(&late));
        assert_eq!(payout(&mut unfenced).counts.paid, 1);

        it.at(NORTH).writer.release(|_| true);
        it.record(NORTH, steer(Fence));
        assert_eq!(payout(&mut it).status(), stopped);
        it.net.close(&[late]);
        it.post();
        assert_eq!(it.amounts(NORTH, USD), [FUNDS, 0, 0]);
    }
}

#[test]
fn a_copy_that_missed_a_cancellation_neither_pays_nor_resumes() {
    let mut it = running();
    let mut stale = it.at(NORTH).clone();
    it.record(NORTH, steer(Cancel));
    it.net.close(&[stale.write(&[row(1, 1, "bob")])]);
    it.post();
    assert_eq!(it.amounts(NORTH, USD), [FUNDS, 0, 0]);
    for action in [Resume, Retry, Approve] {
        let request = steering(action, Some(text("reviewer")), None);
        assert_eq!(it.would(NORTH, request), Decision::Stopped);
    }
}

#[test]
fn a_late_resumption_undoes_no_later_pause() {
    let mut it = running();
    for _ in 0..2 {
        it.record(NORTH, steer(PAUSE));
    }
    assert_eq!(
        it.would(NORTH, steering(Resume, None, Some(1))),
        Decision::Overtaken
    );
    it.record(NORTH, steering(Resume, None, Some(2)));
    assert_eq!(it.outcome(NORTH, row(1, 1, "bob")), Is::Confirmed);
}

#[test]
fn a_total_above_the_threshold_waits_for_another_token_which_approves_every_row() {
    let mut it = Scene::new();
    let rules = Rules {
        approval_above: vec![usd(10)],
        ..Rules::default()
    };
    it.set(NORTH, policy(rules));
    it.record(NORTH, Request::Payout(payroll(40).into()));
    it.record(NORTH, steer(Resume));
    assert_eq!(payout(&mut it).status(), PayoutStatus::AwaitingApproval);
    assert_eq!(it.would(NORTH, row(1, 1, "bob")), Decision::Stopped);

    let own = payroll(40).order.key.token;
    let mut tokens = it.at(NORTH).books.tables.policy().unwrap().tokens.keys();
    let other = tokens.find(|it| **it != own).cloned();
    assert_eq!(
        it.would(NORTH, steering(Approve, Some(own), None)),
        Decision::OwnOrder
    );
    assert_eq!(
        it.would(NORTH, steering(Approve, Some(text("revoked")), None)),
        Decision::Revoked
    );
    it.record(NORTH, steering(Approve, other, None));
    assert_eq!(it.outcome(NORTH, row(1, 1, "bob")), Is::Confirmed);
}

#[test]
fn rows_are_screened_and_a_block_on_the_payer_uses_up_none() {
    let mut it = running();
    let mut screening = it.clone();
    screening.set(
        NORTH,
        policy(Rules {
            screens: true,
            ..Rules::default()
        }),
    );
    let unscreened = Placement::new(order(
        &key_of(1, 1),
        "ann",
        Destination::Customer(party("bob")),
        usd(1),
    ));
    assert_eq!(
        screening.would(NORTH, Request::Order(unscreened.into())),
        Decision::Unscreened
    );

    it.change(NORTH, Change::Controls(controls("bob", true, &[])));
    assert_eq!(
        it.outcome(NORTH, row(1, 1, "bob")),
        Is::Refused(Reason::Blocked)
    );
    it.change(NORTH, Change::Controls(controls("ann", true, &[])));
    assert_eq!(
        it.would(NORTH, row(2, 1, "bob")),
        Decision::Declined(Reason::Blocked)
    );
}

#[test]
fn a_row_whose_transfer_lapses_is_tried_twice_more() {
    let mut it = running();
    for attempt in 1..=3 {
        assert_eq!(payout(&mut it).waiting(), 2);
        let remittance = it
            .net
            .remittance(NORTH, &key_of(1, attempt), "ann", EAST, usd(20));
        it.record(NORTH, remittance);
        assert_eq!(payout(&mut it).counts.pending, 1);
        assert_eq!(
            it.would(NORTH, row(1, attempt + 1, "bob")),
            Decision::Stopped
        );
        it.pass_ms(2 * LIFETIME_MS);
    }
    assert_eq!(
        payout(&mut it).counts,
        RowCounts {
            failed: 1,
            ..RowCounts::default()
        }
    );
}

#[test]
#[should_panic(expected = "its first lapse has failed it")] // Expected to fail: bug 725.
fn a_row_that_was_retried_is_still_tried_again_after_a_lapse() {
    let mut it = running();
    for attempt in 1..=2 {
        it.record(NORTH, row(1, attempt, "nobody"));
        it.record(NORTH, steer(Retry));
    }
    let remittance = it
        .net
        .remittance(NORTH, &key_of(1, 3), "ann", EAST, usd(20));
    it.record(NORTH, remittance);
    assert_eq!(payout(&mut it).counts.pending, 1);
    it.pass_ms(2 * LIFETIME_MS);
    let failed = payout(&mut it).counts.failed;
    assert_eq!(failed, 0, "its first lapse has failed it");
}

#[test]
fn books_that_have_loaded_a_payout_and_not_its_part_ask_for_that() {
    let mut it = running();
    it.record(NORTH, row(1, 1, "bob"));
    let remittance = it
        .net
        .remittance(NORTH, &key_of(2, 1), "ann", EAST, usd(20));
    let transfer = it.record(NORTH, remittance).unwrap();
    let Gateway {
        mut books,
        mut reader,
        ..
    } = it.at(NORTH).clone();
    books.tables.payout_parts = Books::partial(books.head.clone()).tables.payout_parts;
    it.record(EAST, acceptance(&transfer, NORTH, "bob"));
    let settled = reader.read(it.net.ledgers.last().unwrap());
    assert_eq!(post(&mut books, &[settled]), Err(RowsNeeded));
}

#[test]
fn no_record_about_a_payout_stops_posting() {
    let mut it = running();
    let refusal = |key: String| {
        let key = Key {
            text: text(&key),
            id: id(&format!("forged {key}")),
            ..payroll(1).order.key
        };
        Record::Refusal(Refusal {
            attempt: None,
            key,
            reason: Reason::Declined,
            details: None,
        })
    };
    let stranger = Steering {
        payout: id("unknown"),
        action: Retry,
        by: None,
    };
    let mut records = vec![Record::Payout(payroll(1).order), Record::Steering(stranger)];
    records.extend([0, 1, 3, u32::MAX].map(|row| refusal(key_of(row, 1))));
    records
        .extend(["01", "001"].map(|row| refusal(key_of(1, 1).replace("·1·", &format!("·{row}·")))));
    it.accept(&[it.net.forge(NORTH, Vec::new(), &records)]);
    assert_eq!(
        (payout(&mut it).counts.failed, payout(&mut it).waiting()),
        (1, 1)
    );
    assert_eq!(it.troubles(NORTH), [Trouble::Contradiction]);
}
