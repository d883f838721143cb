//! With protocol 4, a debit in an asset that can be frozen waits for no witness.

use trellis_books::records::{Destination, Order, Reason};
use trellis_books::*;
use trellis_ledger::accounts::{MAX_STEPS, Step, Transfer};
use trellis_ledger::{AssetId, Payment};

use crate::network::*;
use crate::scene::*;

fn scene() -> Scene {
    let mut it = Scene::new();
    it.at(NORTH).writer.uses_guards = true;
    it
}

fn just_come(request: Request) -> Asked {
    let grounds = Grounds::new(Authority::Gateway, Stamp(1));
    Asked { request, grounds }
}

fn pay(it: &mut Scene, key: &str) -> (Decision, Option<Payment>) {
    let asked = just_come(payment(key, "ann", "bob", usd(1)));
    let (decisions, append) = it.at(NORTH).decide_on_grounds(&[asked]);
    (decisions[0], append)
}

fn freeze(it: &Scene, customer: &str, asset: AssetId) -> Payment {
    it.net
        .freeze(NORTH.customer(customer).public(), asset, true)
}

#[test]
fn in_random_schedules_of_copies_that_lag() {
    crate::every_answer_was_true::run_schedules(scene());
}

#[test]
fn another_pays_in_one_ledger() {
    let mut it = scene();
    let (_, append) = pay(&mut it, "k");
    it.accept(&[freeze(&it, "ann", KES), append.unwrap()]);
    assert_eq!(it.is(NORTH, "k"), Is::Confirmed);
}

#[test]
fn the_ledger_refuses_a_remittance_from_books_that_have_missed_the_freeze() {
    let mut it = scene();
    let mut blind = it.at(NORTH).clone();
    it.accept(&[freeze(&it, "ann", USD)]);
    let request = it.net.remittance(NORTH, "k", "ann", EAST, usd(1));
    let (decisions, append) = blind.decide_on_grounds(&[just_come(request.clone())]);
    assert_eq!(decisions, [Decision::Recorded]);
    assert_eq!(it.net.close(append.as_slice()).header.confirmed_count, 0);
    it.post();
    assert_eq!(it.outcome(NORTH, request), Is::Refused(Reason::Frozen));
}

#[test]
fn an_order_that_a_strangers_freeze_has_voided_is_decided_again_at_once() {
    let mut it = scene();
    pay(&mut it, "k");
    it.accept(&[freeze(&it, "a stranger", USD)]);
    let (_, append) = pay(&mut it, "k");
    it.accept(&[append.unwrap()]);
    assert_eq!(it.is(NORTH, "k"), Is::Confirmed);
}

#[test]
fn a_freeze_in_every_ledger_stops_nobody_else_and_guards_come_back_after_the_last() {
    let mut it = scene();
    for _ in 0..4 {
        let (_, append) = pay(&mut it, "k");
        let payments = Vec::from_iter([freeze(&it, "a stranger", USD)].into_iter().chain(append));
        it.net.close(&payments);
        it.post();
    }
    assert_eq!(it.is(NORTH, "k"), Is::Confirmed);
    let mut later = just_come(payment("later", "ann", "bob", usd(1)));
    later.grounds.came = Stamp(2);
    let decisions = [1, 4].map(|ledgers| {
        it.pass_ms(ledgers * GAP_MS);
        it.at(NORTH).clone().decide_on_grounds(&[later.clone()]).0[0]
    });
    assert_eq!(decisions, [Decision::Behind, Decision::Recorded]);
}

#[test]
fn a_guard_has_room_in_an_append_that_is_full_of_steps() {
    let mut it = scene();
    let first = it
        .record(EAST, it.net.remittance(EAST, "k", "ann", NORTH, usd(1)))
        .unwrap();
    let open = (0..MAX_STEPS as u16).map(|place| Transfer {
        place,
        ..first.clone()
    });
    let mut asked = Vec::from_iter(open.map(|it| just_come(acceptance(&it, EAST, "b"))));
    asked.insert(0, just_come(payment("k", "ann", "bob", usd(1))));
    it.change(NORTH, NORTH.profile("b").into());
    let append = it.at(NORTH).decide_on_grounds(&asked).1.unwrap();
    let steps = append.view().append().unwrap().steps;
    assert!(steps.len() == MAX_STEPS && matches!(steps.last(), Some(Step::Guard { .. })));
    it.accept(&[append]);
}

/// Gateways from before guards would not find the freeze in it.
#[test]
fn an_issuers_freeze_has_no_guard_from_a_debit_that_waits() {
    let mut it = scene();
    let placed = |placement: Placement| just_come(Request::Order(placement.into()));
    let quoted = |key| {
        placed(Placement::new(Order {
            quote: Some(id("quote")),
            ..order(key, "ann", Destination::Customer(party("bob")), usd(1))
        }))
    };
    let (owner, frozen) = (key("suspect").public(), true);
    let to = Destination::Freeze { owner, frozen };
    let freeze = placed(Placement {
        freeze: Some(Freezing {
            issuer: key("wallet"),
            owners: vec![owner],
        }),
        ..Placement::new(order("freeze", "ann", to, kes(0)))
    });
    it.at(NORTH).decide_on_grounds(&[quoted("first")]);
    let (decisions, append) = it.at(NORTH).decide_on_grounds(&[quoted("second"), freeze]);
    assert_eq!(decisions, [Decision::Wait, Decision::Recorded]);
    let append = append.unwrap().view().append().unwrap();
    assert_eq!((append.freezes.len(), append.steps), (1, vec![]));
}
