use trellis_books::records::{Profile, Reason};
use trellis_books::rows::{EntryKind, Event, Trouble};
use trellis_books::{Change, Decision, Stop, post};

use crate::network::*;
use crate::scene::*;

fn bob() -> trellis_ledger::PublicKey {
    NORTH.customer("bob").public()
}

#[test]
fn a_deposit_is_in_the_balance_at_once_and_backs_a_payment_only_when_swept() {
    let mut it = Scene::new();
    it.accept(&[it.net.deposit(&[bob(), bob()], usd(5))]);
    let entry = it.at(NORTH).history.entries.last().unwrap().clone();
    assert_eq!((entry.kind, entry.amount), (EntryKind::Deposit, 10));
    assert_eq!(
        it.would(NORTH, payment("k", "bob", "ann", usd(10))),
        Decision::Wait
    );

    it.accept(&it.net.sweeps(NORTH, "bob"));
    assert_eq!(it.at(NORTH).history.entries.last(), Some(&entry));
    assert_eq!(it.amounts(NORTH, USD), [FUNDS, 10, 0]);
    assert_eq!(
        it.outcome(NORTH, payment("k", "bob", "ann", usd(10))),
        Is::Confirmed
    );
}

#[test]
fn what_a_partners_transfer_pays_to_a_customers_address_is_a_deposit() {
    let mut it = Scene::new();
    assert_eq!(
        it.outcome(EAST, it.net.payout(EAST, "k", "ann", bob(), usd(7))),
        Is::Confirmed
    );
    assert_eq!(it.amounts(EAST, USD), [FUNDS - 7, 0, 0]);
    assert_eq!(it.at(NORTH).balance("bob", USD).unswept, 7);
}

#[test]
fn a_deposit_in_the_same_ledger_as_its_customers_record_is_found() {
    let mut it = Scene::new();
    let request = it.at(NORTH).changing(Change::from(NORTH.profile("cal")));
    let append = it.at(NORTH).write(&[request]);
    it.accept(&[
        append,
        it.net.deposit(&[NORTH.customer("cal").public()], usd(5)),
    ]);
    assert_eq!(it.at(NORTH).balance("cal", USD).amount, 5);
}

#[test]
fn an_output_from_before_its_customers_record_is_credited_when_it_is_swept() {
    let mut it = Scene::new();
    it.accept(&[it.net.deposit(&[NORTH.customer("cal").public()], usd(5))]);
    it.change(NORTH, Change::from(NORTH.profile("cal")));
    it.accept(&it.net.sweeps(NORTH, "cal"));
    assert_eq!(it.at(NORTH).balance("cal", USD).amount, 5);
}

#[test]
fn an_address_under_an_earlier_seed_is_still_credited() {
    let mut it = Scene::new();
    let address = key("bob's second").public();
    it.change(
        NORTH,
        Change::from(Profile {
            address,
            seed: 1,
            ..NORTH.profile("bob")
        }),
    );
    it.accept(&[it.net.deposit(&[bob(), address], usd(5))]);
    assert_eq!(it.amounts(NORTH, USD), [FUNDS, 10, 0]);
}

#[test]
fn money_for_the_account_itself_goes_to_suspense_and_can_be_passed_on() {
    let mut it = Scene::new();
    let account = it.net.address(NORTH);
    it.accept(&[it.net.deposit(&[account], usd(5))]);
    it.record(EAST, it.net.payout(EAST, "k", "ann", account, usd(2)));
    assert_eq!(it.amounts(NORTH, USD), [FUNDS, 0, 7]);
    assert_eq!(it.troubles(NORTH), []);
    it.record(NORTH, payment("k", "_suspense", "bob", usd(7)));
    assert_eq!(it.amounts(NORTH, USD), [FUNDS, 7, 0]);
}

#[test]
fn any_other_spend_of_a_deposit_debits_its_customer_and_raises_an_alarm() {
    let mut it = Scene::new();
    let number = it.net.outputs.len() as u64;
    it.accept(&[it.net.deposit(&[bob()], usd(5))]);
    it.accept(&[it
        .net
        .spend(number, &NORTH.customer("bob"), key("thief").public())]);
    assert_eq!(it.amounts(NORTH, USD), [FUNDS, 0, 0]);
    assert_eq!(it.troubles(NORTH), [Trouble::UnknownSpend(text("bob"))]);
}

#[test]
fn a_frozen_customer_is_refused_and_does_not_wait_for_a_sweep_that_cannot_come() {
    let mut it = Scene::new();
    it.accept(&[
        it.net.deposit(&[bob()], usd(5)),
        it.net.freeze(bob(), USD, true),
    ]);
    let events = &it.at(NORTH).history.events.last().unwrap().events;
    assert!(matches!(
        events[..],
        [Event::Entry { .. }, Event::Freeze { frozen: true, .. }]
    ));
    assert_eq!(
        it.outcome(NORTH, payment("k", "bob", "ann", usd(5))),
        Is::Refused(Reason::Frozen)
    );

    it.accept(&[it.net.freeze(bob(), USD, false)]);
    it.accept(&it.net.sweeps(NORTH, "bob"));
    assert_eq!(
        it.outcome(NORTH, payment("again", "bob", "ann", usd(5))),
        Is::Confirmed
    );
}

#[test]
fn a_freeze_holds_money_that_was_swept_and_that_of_the_account_holds_everyones() {
    for owner in [
        NORTH.customer("ann").public(),
        Scene::new().net.address(NORTH),
    ] {
        let mut it = Scene::new();
        it.accept(&[it.net.freeze(owner, KES, true)]);
        assert_eq!(
            it.outcome(NORTH, payment("k", "ann", "bob", kes(1))),
            Is::Refused(Reason::Frozen)
        );
        assert_eq!(
            it.outcome(NORTH, payment("other", "ann", "bob", usd(1))),
            Is::Confirmed
        );
    }
}

#[test]
fn a_reader_that_lacks_an_address_of_the_books_cannot_have_its_deposit_missed() {
    let mut it = Scene::new();
    let mut reader = Gateway::new(&it.net, NORTH, 1).reader;
    let deposit = it.net.deposit(&[bob()], usd(5));
    let ledger = it.net.close(&[deposit]).clone();
    let posted = post(&mut it.at(NORTH).books, &[reader.read(&ledger)]);
    assert_eq!(posted, Ok(Err(Stop::AddressesUnknown)));
}
