//! An account writes the version of its keys.

use serde_json::json;
use trellis_books::records::*;
use trellis_books::rows::Trouble;
use trellis_books::*;
use trellis_ledger::Hash;

use crate::network::*;
use crate::scene::*;

#[test]
fn only_appends_after_it_have_short_hashes_of_requests() {
    let mut it = Scene::new();
    it.record(NORTH, payment("before", "ann", "bob", usd(1)));
    it.accept(&[it.net.upgrading(NORTH)]);
    it.record(NORTH, payment("after", "ann", "bob", usd(1)));
    let whole = order("any", "ann", Destination::Customer(party("bob")), usd(1))
        .key
        .request;
    let answers = &mut it.at(NORTH).books.tables.answers;
    let recorded =
        ["before", "after"].map(|key| answers.get(&id(key)).unwrap().answer.key().unwrap().request);
    assert_eq!(recorded, [whole, shortened(whole)]);
    assert_eq!(it.amounts(NORTH, USD), [98, 2, 0]);
}

#[test]
fn keys_that_were_decided_before_it_keep_their_answers() {
    let mut it = Scene::new();
    let orders =
        [("paid", 1), ("refused", 150)].map(|(key, it)| payment(key, "ann", "bob", usd(it)));
    let outcomes = orders.clone().map(|order| it.outcome(NORTH, order));
    it.accept(&[it.net.upgrading(NORTH)]);
    assert_eq!(
        orders.map(|order| it.would(NORTH, order)),
        [Decision::Done; 2]
    );
    assert_eq!(["paid", "refused"].map(|key| it.is(NORTH, key)), outcomes);
}

#[test]
fn a_program_without_version_2_stops_at_it() {
    let mut it = Scene::new();
    it.accept(&[it.net.upgrading(NORTH)]);
    let mut old = Gateway::new(&it.net, NORTH, 1);
    let keys = vec![NORTH.keys(0).view];
    old.reader = Reader::new(it.net.hash, it.net.address(NORTH), keys, 64);
    assert!(matches!(
        old.catch_up(&it.net),
        Err(Stop::MissingSeed { .. })
    ));
    let file = json!(NORTH.keys_in(RecordsVersion::Two, 0).view);
    assert!(
        file.get("secret").is_none(),
        "it would misread that view key"
    );
}

#[test]
fn a_shortfall_before_it_is_unreadable_as_it_always_was() {
    let mut it = Scene::new();
    let order = order("k", "ann", Destination::Customer(party("bob")), usd(150));
    let shortfall = Record::Shortfall(Refusal::of(&order, Reason::InsufficientFunds));
    it.accept(&[it.net.forge(NORTH, Vec::new(), &[shortfall])]);
    assert_eq!(it.is(NORTH, "k"), Is::Undecided);
    assert_eq!(it.troubles(NORTH), [Trouble::Unreadable]);
}

/// Copies from before the rekey are restored after it, and old keys are sent again.
#[test]
fn no_key_pays_twice_or_changes_its_answer_whenever_it_comes() {
    crate::copies_agree_whatever_is_restored::run_schedules(true);
}

#[test]
fn an_order_that_was_held_before_it_is_known_by_its_shortened_hash() {
    let mut it = Scene::new();
    let whole = order("k", "ann", Destination::Customer(party("bob")), usd(1));
    let referral = Referral {
        key: whole.key.clone(),
        customer: party("ann"),
        money: usd(1),
        payee: Some(text("bob")),
        reason: None,
        details: Hash::default(),
    };
    it.set(NORTH, policy(Rules::default()));
    it.record(NORTH, Request::Refer(referral));
    it.accept(&[it.net.upgrading(NORTH)]);
    let decisions = [whole.key.request, Hash([1; 32])].map(|request| {
        let mut again = whole.clone();
        again.key.request = shortened(request);
        it.would(NORTH, ordering(again, None))
    });
    assert_eq!(decisions, [Decision::Held, Decision::KeyReused]);
}

#[test]
fn version_1_takes_no_pin_and_no_terms() {
    let (mut it, mut policy) = (Scene::new(), Policy::default());
    policy.dealing.deal_with = DealWith::Members;
    let pin = Pin {
        firm: text(EAST.0),
        account: it.net.address(EAST),
    };
    for setting in [Setting::Policy(policy.into()), Setting::Pin(pin)] {
        let change = Change::Setting(setting);
        let request = it.at(NORTH).changing(change);
        assert_eq!(it.would(NORTH, request), Decision::Malformed);
    }
}

#[test]
fn an_account_or_too_late_before_it_is_unreadable_as_it_always_was() {
    let refusal = |payer, reason| {
        let order = order("k", payer, Destination::Customer(party("bob")), usd(1));
        Record::Refusal(Refusal::of(&order, reason))
    };
    let customer = party("ann/1");
    for record in [
        refusal("ann/1", Reason::Declined),
        refusal("ann", Reason::TooLate),
        Record::Erasure { customer },
    ] {
        let mut it = Scene::new();
        it.accept(&[it.net.forge(NORTH, Vec::new(), &[record])]);
        assert_eq!(it.troubles(NORTH), [Trouble::Unreadable]);
    }
}
