//! From version 2 on, the two usual refusals wait for no witness, and are true all the same.

use trellis_books::records::{Destination, Reason, Record, Refusal};
use trellis_books::rows::Trouble;
use trellis_books::*;

use crate::network::*;
use crate::scene::*;

fn just_come(dollars: u64) -> [Asked; 1] {
    let request = payment("k", "ann", "bob", usd(dollars));
    let grounds = Grounds::new(Authority::Gateway, Stamp(1));
    [Asked { request, grounds }]
}

#[test]
fn for_lack_of_money() {
    let mut it = Scene::new();
    let append = it.at(NORTH).decide_on_grounds(&just_come(150)).1;
    it.accept(append.as_slice());
    assert_eq!(it.is(NORTH, "k"), Is::Refused(Reason::InsufficientFunds));
}

#[test]
fn for_a_block() {
    let mut it = Scene::new();
    it.change(NORTH, Change::Controls(controls("bob", true, &[])));
    let append = it.at(NORTH).decide_on_grounds(&just_come(1)).1;
    it.accept(append.as_slice());
    assert_eq!(it.is(NORTH, "k"), Is::Refused(Reason::Blocked));
}

#[test]
fn unless_the_money_comes_later_in_that_ledger_and_then_the_order_is_decided_again() {
    let mut it = Scene::new();
    let (decisions, append) = it.at(NORTH).decide_on_grounds(&just_come(150));
    assert_eq!(decisions, [Decision::Recorded]);
    let deposit = it.net.deposit(&[NORTH.customer("ann").public()], usd(50));
    it.accept(&[append.unwrap(), deposit]);
    assert_eq!(it.is(NORTH, "k"), Is::Undecided);
    it.accept(&it.net.sweeps(NORTH, "ann"));
    let [Asked { request, .. }] = just_come(150);
    assert_eq!(it.outcome(NORTH, request), Is::Confirmed);
    assert_eq!(it.troubles(NORTH), []);
}

#[test]
fn a_shortfall_never_replaces_an_answer() {
    let mut it = Scene::new();
    it.record(NORTH, payment("k", "ann", "bob", usd(100)));
    let paid = order("k", "ann", Destination::Customer(party("bob")), usd(100));
    let shortfall = Record::Shortfall(Refusal::of(&paid, Reason::InsufficientFunds));
    it.accept(&[it.net.forge(NORTH, Vec::new(), &[shortfall])]);
    assert_eq!(it.is(NORTH, "k"), Is::Confirmed);
    assert_eq!(it.troubles(NORTH), [Trouble::Contradiction]);
}
