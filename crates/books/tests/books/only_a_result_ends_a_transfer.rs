use trellis_books::records::*;
use trellis_books::rows::{EntryKind, Event};
use trellis_books::*;
use trellis_ledger::accounts::{Payee, Step, Transfer};

use crate::network::*;
use crate::scene::*;

fn sent(it: &mut Scene, key: &str) -> Transfer {
    it.record(NORTH, it.net.remittance(NORTH, key, "ann", EAST, usd(60)))
        .unwrap()
}

fn cancelling(it: &Scene, transfer: &Transfer, reason: Option<Reason>) -> Request {
    let transfer = transfer.id(&it.net.hash).unwrap();
    Request::Cancel(Cancellation {
        transfer,
        reason,
        details: None,
    })
}

#[test]
fn a_remittance_holds_its_money_until_it_settles() {
    let mut it = Scene::new();
    let transfer = sent(&mut it, "k");
    assert_eq!(
        (it.is(NORTH, "k"), it.at(NORTH).balance("ann", USD).held),
        (Is::Pending, 60)
    );
    assert_eq!(
        it.would(NORTH, payment("more", "ann", "bob", usd(41))),
        Decision::Wait
    );

    it.record(EAST, acceptance(&transfer, NORTH, "bob"));
    assert_eq!(
        (it.is(NORTH, "k"), it.at(NORTH).balance("ann", USD).held),
        (Is::Confirmed, 0)
    );
    assert_eq!(
        [it.amounts(NORTH, USD), it.amounts(EAST, USD)],
        [[40, 0, 0], [FUNDS, 60, 0]]
    );
    let [paid, got] = [NORTH, EAST].map(|firm| it.at(firm).history.entries.last().unwrap().clone());
    assert_eq!(
        (paid.kind, got.kind),
        (EntryKind::RemittanceSent, EntryKind::RemittanceReceived)
    );
    assert_eq!(
        (paid.reference, paid.ledger_payment),
        (got.reference, transfer.id(&it.net.hash).unwrap())
    );
    assert_eq!(
        it.at(NORTH).history.events.last().unwrap().events,
        [Event::Payment(id("k"))]
    );
    assert_eq!(
        ["bob", "ann"].map(|payee| it.would(EAST, acceptance(&transfer, NORTH, payee))),
        [Decision::Done, Decision::Other]
    );
}

#[test]
fn an_exchange_settles_in_one_ledger_in_any_order() {
    for first in 0..3 {
        let mut it = Scene::new();
        let request = it.net.exchange(NORTH, "k", "ann", EAST, 10, "quote");
        let initiation = it.at(NORTH).write(&[request]);
        let transfer = &it.net.transfers_in(&initiation)[0];
        let trade = it.at(DESK).write(&[trading(transfer, NORTH, "quote")]);
        let mut appends = [
            initiation,
            trade,
            it.at(EAST).write(&[acceptance(transfer, NORTH, "bob")]),
        ];
        appends.rotate_left(first);
        it.accept(&appends);
        assert_eq!(FIRMS.map(|firm| it.amounts(firm, USD)[0]), [90, 110, FUNDS]);
        assert_eq!(
            [it.amounts(DESK, KES), it.amounts(EAST, KES)],
            [[80, 0, 0], [FUNDS, 20, 0]]
        );
    }
}

#[test]
fn one_firm_can_be_the_sender_the_desk_and_the_payee() {
    let mut it = Scene::new();
    it.record(DESK, payment("funds", "ann", "bob", usd(10)));
    let Request::Order(mut placement) = it.net.exchange(DESK, "k", "bob", DESK, 10, "quote") else {
        unreachable!()
    };
    let (customer, firm) = (text("ann"), text(DESK.0));
    let trade = Trade {
        customer,
        gives: kes(20),
        gets: usd(10),
        quote: id("quote"),
        firm: firm.clone(),
    };
    let source = Source::Remittance {
        senders_id: id("k"),
    };
    let credit = Credit {
        request: None,
        customer: party("bob"),
        money: kes(20),
        firm,
        source,
        details: None,
    };
    (placement.trade, placement.credit) = (Some(trade), Some(credit));
    placement.terms = None;
    let request = Request::Order(placement);
    assert_eq!(it.outcome(DESK, request), Is::Confirmed);
    assert_eq!(
        [it.amounts(DESK, USD), it.amounts(DESK, KES)],
        [[FUNDS, 0, 0], [80, 20, 0]]
    );
}

#[test]
fn a_transfer_that_lapses_is_expired_in_a_ledger_that_has_no_payment() {
    let mut it = Scene::new();
    sent(&mut it, "k");
    it.pass_ms(LIFETIME_MS);
    assert_eq!(it.net.state.tip().confirmed_count, 0);
    assert_eq!(
        (it.is(NORTH, "k"), it.at(NORTH).balance("ann", USD).held),
        (Is::Expired, 0)
    );
}

#[test]
fn a_cancellation_that_comes_after_the_settlement_changes_nothing() {
    let mut it = Scene::new();
    let transfer = sent(&mut it, "k");
    let request = cancelling(&it, &transfer, Some(Reason::Declined));
    let appends = [
        it.at(EAST).write(&[acceptance(&transfer, NORTH, "bob")]),
        it.at(NORTH).write(&[request]),
    ];
    it.accept(&appends);
    assert_eq!(it.is(NORTH, "k"), Is::Confirmed);
}

#[test]
fn a_transfer_that_settles_before_the_cancellation_in_the_same_append_is_credited() {
    let mut it = Scene::new();
    let transfer = sent(&mut it, "k");
    let requests = [
        acceptance(&transfer, NORTH, "bob"),
        cancelling(&it, &transfer, None),
    ];
    let append = it.at(EAST).write(&requests);
    it.accept(&[append]);
    assert_eq!(it.amounts(EAST, USD), [FUNDS, 60, 0]);
}

#[test]
fn a_declined_key_is_refused_and_after_silence_it_is_free_and_neither_counts_toward_a_limit() {
    for (reason, left) in [
        (Some(Reason::Declined), Is::Refused(Reason::Declined)),
        (None, Is::Undecided),
    ] {
        let mut it = Scene::new();
        it.change(NORTH, Change::Controls(controls("ann", false, &[usd(60)])));
        let transfer = sent(&mut it, "k");
        it.record(NORTH, cancelling(&it, &transfer, reason));
        assert_eq!(it.is(NORTH, "k"), left);
        assert_eq!(
            it.outcome(NORTH, payment("next", "ann", "bob", usd(60))),
            Is::Confirmed
        );
    }
}

#[test]
fn a_partners_result_for_the_same_id_ends_nothing_here() {
    let mut it = Scene::new();
    let transfer = sent(&mut it, "k");
    let (id, initiator) = (transfer.id(&it.net.hash).unwrap(), transfer.initiator);
    let late = Step::Authorize {
        transfer: id,
        initiator,
        expiry_ms: 0,
    };
    it.accept(&[it.net.forge(DESK, vec![late], &[])]);
    assert_eq!(it.is(NORTH, "k"), Is::Pending);
}

#[test]
fn a_second_authorization_leaves_the_first_open() {
    let mut it = Scene::new();
    let request = it.net.remittance(NORTH, "k", "ann", EAST, usd(60));
    let initiation = it.at(NORTH).write(&[request]);
    let transfer = it.net.transfers_in(&initiation).remove(0);
    let first = it.at(EAST).write(&[acceptance(&transfer, NORTH, "bob")]);
    let steps = first.view().append().unwrap().steps;
    it.accept(&[first]);
    it.accept(&[it.net.forge(EAST, steps, &[]), initiation]);
    assert_eq!(it.amounts(EAST, USD), [FUNDS, 60, 0]);
}

#[test]
fn a_sender_that_never_initiates_ties_up_the_desk_for_five_seconds_and_uses_no_quote() {
    let mut it = Scene::new();
    let offers = ["one", "two"].map(|key| {
        let request = it.net.exchange(NORTH, key, "ann", EAST, 25, "quote");
        let append = it.at(NORTH).clone().write(&[request]);
        trading(&it.net.transfers_in(&append)[0], NORTH, "quote")
    });
    it.record(DESK, offers[0].clone());
    assert_eq!(it.at(DESK).balance("ann", KES).held, FUNDS / 2);
    it.pass_ms(AUTHORIZATION_MS);
    assert_eq!(it.at(DESK).balance("ann", KES).held, 0);
    assert_eq!(it.would(DESK, offers[1].clone()), Decision::Recorded);
}

#[test]
fn a_partner_leaves_as_much_of_the_desks_money_free_as_it_ties_up_and_uses_none_of_its_limit() {
    let mut it = Scene::new();
    it.change(DESK, Change::Controls(controls("ann", false, &[kes(75)])));
    let mut offer = |firm, key: &str, dollars| {
        let request = it.net.exchange(NORTH, key, "ann", EAST, dollars, key);
        let append = it.at(NORTH).clone().write(&[request]);
        trading(&it.net.transfers_in(&append)[0], firm, key)
    };
    let [most, half, more] =
        [("a", 26), ("b", 25), ("c", 1)].map(|(key, dollars)| offer(NORTH, key, dollars));
    let (anothers, later) = (offer(EAST, "d", 12), offer(NORTH, "e", 25));
    assert_eq!(it.would(DESK, most), Decision::Declined(Reason::NoQuote));
    it.record(DESK, half);
    assert_eq!(it.would(DESK, more), Decision::Wait);
    assert_eq!(it.would(DESK, anothers), Decision::Recorded);
    it.pass_ms(AUTHORIZATION_MS);
    assert_eq!(it.would(DESK, later), Decision::Recorded);
}

#[test]
fn an_appends_length_says_nothing_of_who_pays_or_is_paid() {
    let mut it = Scene::new();
    let long = "b".repeat(64);
    it.change(EAST, EAST.profile(&long).into());
    let lengths = [("k", "bob"), (&*"k".repeat(80), &*long)].map(|(key, payee)| {
        let request = it.net.remittance(NORTH, key, "ann", EAST, usd(1));
        let sent = it.at(NORTH).clone().write(&[request]);
        let accepted = acceptance(&it.net.transfers_in(&sent)[0], NORTH, payee);
        [sent, it.at(EAST).clone().write(&[accepted])]
            .map(|it| it.view().append().unwrap().records.len())
    });
    assert_eq!(lengths[0], lengths[1]);
}

#[test]
fn a_quote_is_used_once() {
    let mut it = Scene::new();
    let transfer = it
        .record(NORTH, it.net.exchange(NORTH, "k", "ann", EAST, 1, "quote"))
        .unwrap();
    it.record(DESK, trading(&transfer, NORTH, "quote"));
    let other = Transfer {
        place: 1,
        ..transfer.clone()
    };
    assert_eq!(
        it.would(DESK, trading(&other, NORTH, "quote")),
        Decision::Wait
    );
    it.record(EAST, acceptance(&transfer, NORTH, "bob"));
    assert_eq!(
        it.would(DESK, trading(&other, NORTH, "quote")),
        Decision::Declined(Reason::QuoteUsed)
    );
    let again = it.net.exchange(NORTH, "again", "ann", EAST, 1, "quote");
    assert_eq!(it.outcome(NORTH, again), Is::Refused(Reason::QuoteUsed));
}

#[test]
fn no_transfer_is_authorized_that_has_a_move_which_no_customer_gets() {
    let mut it = Scene::new();
    let moves = [
        (EAST, Payee::Address(key("thief").public()), usd(9)),
        (NORTH, it.net.party(EAST), usd(1)),
    ];
    let append = it
        .net
        .forge(NORTH, vec![Step::Initiate(it.net.terms(&moves))], &[]);
    let transfer = &it.net.transfers_in(&append)[0];
    assert_eq!(
        it.would(EAST, acceptance(transfer, NORTH, "bob")),
        Decision::Malformed
    );
}

#[test]
fn an_authorization_of_other_terms_than_the_true_ones_credits_nothing() {
    let mut it = Scene::new();
    let mut told = sent(&mut it, "k");
    told.terms.moves[0].amount = 99;
    it.record(EAST, acceptance(&told, NORTH, "bob"));
    it.pass_ms(LIFETIME_MS);
    assert_eq!(
        (it.is(NORTH, "k"), it.amounts(EAST, USD)),
        (Is::Expired, [FUNDS, 0, 0])
    );
}

#[test]
fn an_expired_quote_uses_up_a_key_only_if_the_client_gave_it() {
    for (quote, expected) in [
        (None, Decision::Overtaken),
        (Some(Id([7; 16])), Decision::Recorded),
    ] {
        let mut it = Scene::new();
        let Request::Order(mut placement) = it.net.remittance(NORTH, "k", "ann", EAST, usd(60))
        else {
            unreachable!()
        };
        placement.order.quote = quote;
        placement.terms.as_mut().unwrap().expiry_ms = 1;
        assert_eq!(it.would(NORTH, Request::Order(placement)), expected);
    }
}
