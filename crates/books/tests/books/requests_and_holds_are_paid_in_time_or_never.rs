//! The edges of payment requests and holds that random schedules seldom reach.

use trellis_books::records::*;
use trellis_books::rows::Trouble;
use trellis_books::*;

use crate::merchants::*;
use crate::network::*;
use crate::scene::*;

const HOUR_MS: u64 = 3_600_000;

fn hold(key: &str, amount: u64, lifetime_ms: u64) -> Request {
    holding(payment(key, "ann", "bob", usd(amount)), lifetime_ms)
}

fn capture(key: &str, hold: &str, amount: u64) -> Request {
    with_purpose(
        payment(key, "ann", "bob", usd(amount)),
        Purpose::Capture(id(hold)),
    )
}

#[test]
fn a_capture_that_is_decided_in_time_and_reaches_a_ledger_too_late_moves_nothing() {
    let mut it = Scene::new();
    it.record(NORTH, hold("hold", 60, 2 * GAP_MS));
    assert_eq!(it.would(NORTH, ending(id("hold"), false)), Decision::Wait);
    let late = it.at(NORTH).write(&[capture("late", "hold", 60)]);
    it.pass_ms(2 * GAP_MS);
    it.accept(&[late]);
    assert_eq!(
        (it.is(NORTH, "late"), it.amounts(NORTH, USD)),
        (Is::Expired, [FUNDS, 0, 0])
    );
    it.record(NORTH, ending(id("hold"), false));
    assert_eq!(
        it.outcome(NORTH, payment("all", "ann", "bob", usd(100))),
        Is::Confirmed
    );
}

#[test]
fn the_printed_log_marks_just_the_captures_that_came_too_late() {
    for (wait_ms, is_late) in [(0, false), (4 * GAP_MS, true)] {
        let mut it = Scene::new();
        it.record(NORTH, hold("hold", 60, 3 * GAP_MS));
        let append = it.at(NORTH).write(&[capture("capture", "hold", 60)]);
        it.pass_ms(wait_ms);
        it.accept(&[append]);
        let ledger = it.net.ledgers.last().unwrap().clone();
        let lines = serde_json::json!(it.at(NORTH).reader.read(&ledger).lines());
        assert_eq!(it.is(NORTH, "capture") == Is::Expired, is_late);
        assert_eq!(lines[0]["lapsed"] == true, is_late, "{lines}");
    }
}

#[test]
fn a_partner_cannot_use_an_authorization_after_its_request_has_expired() {
    let mut it = Scene::new();
    it.record(EAST, asking("bill", usd(9), 2 * GAP_MS));
    let remittance = it.net.remittance(NORTH, "sent", "ann", EAST, usd(9));
    let late = it.at(NORTH).write(&[remittance]);
    let mut offer = acceptance(&it.net.transfers_in(&late)[0], NORTH, "bob");
    if let Request::Authorize {
        credit: Some(credit),
        ..
    } = &mut offer
    {
        credit.request = Some(id("bill"));
    }
    it.record(EAST, offer);
    let rival = with_purpose(
        payment("rival", "ann", "bob", usd(9)),
        Purpose::Request(id("bill")),
    );
    for request in [rival, ending(id("bill"), true)] {
        assert_eq!(it.would(EAST, request), Decision::Wait);
    }
    it.pass_ms(GAP_MS);
    it.accept(&[late]);
    assert_eq!(it.amounts(EAST, USD), [FUNDS, 0, 0]);
}

#[test]
fn a_hold_in_flight_makes_a_payment_wait_and_a_posted_one_refuses_it() {
    let mut it = Scene::new();
    let (append, rest) = (
        it.at(NORTH).write(&[hold("hold", 60, HOUR_MS)]),
        payment("rest", "ann", "bob", usd(41)),
    );
    assert_eq!(it.would(NORTH, rest.clone()), Decision::Wait);
    it.accept(&[append]);
    assert_eq!(
        it.outcome(NORTH, rest),
        Is::Refused(Reason::InsufficientFunds)
    );
}

#[test]
fn holds_get_around_no_limit_and_no_freeze() {
    let mut it = Scene::new();
    it.change(NORTH, Change::Controls(controls("ann", false, &[usd(50)])));
    it.record(NORTH, hold("large", 51, HOUR_MS));
    assert_eq!(it.is(NORTH, "large"), Is::Refused(Reason::OverLimit));
    for key in ["first", "second"] {
        it.record(NORTH, hold(key, 40, HOUR_MS));
    }
    assert_eq!(it.outcome(NORTH, capture("a", "first", 40)), Is::Confirmed);
    assert_eq!(
        it.outcome(NORTH, capture("b", "second", 11)),
        Is::Refused(Reason::OverLimit)
    );
    it.accept(&[it.net.freeze(NORTH.customer("ann").public(), USD, true)]);
    assert_eq!(
        it.outcome(NORTH, capture("c", "second", 10)),
        Is::Refused(Reason::Frozen)
    );
}

#[test]
fn a_forged_second_capture_or_ending_changes_nothing() {
    let mut it = Scene::new();
    it.record(NORTH, hold("hold", 40, HOUR_MS));
    let deadline_ms = Some(it.net.now_ms() + HOUR_MS);
    it.record(NORTH, capture("first", "hold", 10));
    let deal = Deal {
        route: Route::WithinFirm,
        decided_ms: it.net.now_ms(),
        deadline_ms,
        order: Some(placement(capture("second", "hold", 10)).order),
        trade: None,
        credit: None,
    };
    let ending = Ending {
        intent: id("hold"),
        by: None,
    };
    it.accept(&[it.net.forge(
        NORTH,
        Vec::new(),
        &[Record::Deal(deal.into()), Record::Ending(ending)],
    )]);
    assert_eq!(it.troubles(NORTH), [Trouble::Contradiction]);
    assert_eq!(it.at(NORTH).balance("ann", USD).own(), FUNDS - 10);
}

#[test]
fn a_refusal_records_no_phone_number_that_was_taken_for_a_payer() {
    let mut it = Scene::new();
    it.record(NORTH, payment("stray", "+12025550101", "bob", usd(1)));
    let Some(Answer::Refused(refusal)) = it.at(NORTH).answer("stray") else {
        panic!("it was not refused")
    };
    assert_eq!(refusal.attempt, None);
}
