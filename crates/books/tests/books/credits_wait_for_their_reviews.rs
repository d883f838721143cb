use trellis_books::records::ReviewState::{Allowed, Held, Refused};
use trellis_books::records::*;
use trellis_books::*;
use trellis_ledger::Hash;

use crate::network::*;
use crate::scene::*;

fn verdict(review: &Text, state: ReviewState) -> Request {
    Request::Verdict(Verdict {
        review: review.clone(),
        state,
        by: Some(text("officer")),
        details: None,
    })
}

fn spend(key: &str) -> Request {
    payment(key, "bob", "ann", usd(9))
}

/// East screens, and its `bob` has received a remittance of 9. Returns its review and its reference.
fn received() -> (Scene, Text, Id) {
    let mut it = Scene::new();
    it.set(
        EAST,
        policy(Rules {
            screens: true,
            ..Rules::default()
        }),
    );
    let transfer = it
        .record(NORTH, it.net.remittance(NORTH, "sent", "ann", EAST, usd(9)))
        .unwrap();
    it.record(EAST, acceptance(&transfer, NORTH, "bob"));
    let Received {
        review, reference, ..
    } = it
        .at(EAST)
        .books
        .tables
        .received
        .rows()
        .next()
        .unwrap()
        .clone();
    (it, review.unwrap(), reference)
}

fn refund(it: &Scene, key: &str, of: Id) -> Request {
    let terms = it.net.terms(&[(EAST, it.net.party(NORTH), usd(9))]);
    ordering(
        order(
            key,
            "bob",
            Destination::Refund {
                firm: text(NORTH.0),
                of,
            },
            usd(9),
        ),
        Some(terms),
    )
}

#[test]
fn a_credit_is_in_the_balance_at_once_and_can_be_spent_only_once_it_is_allowed() {
    let (mut it, review, _) = received();
    assert_eq!(
        (it.amounts(EAST, USD)[1], it.would(EAST, spend("k"))),
        (9, Decision::Wait)
    );
    it.record(EAST, verdict(&review, Held));
    assert_eq!(
        it.outcome(EAST, spend("held")),
        Is::Refused(Reason::InsufficientFunds)
    );
    it.record(EAST, verdict(&review, Refused));
    assert_eq!(
        it.outcome(EAST, spend("refused")),
        Is::Refused(Reason::InsufficientFunds)
    );
    it.record(EAST, verdict(&review, Allowed));
    assert_eq!(it.outcome(EAST, spend("allowed")), Is::Confirmed);
    assert_eq!(
        it.would(EAST, verdict(&review, Refused)),
        Decision::Overtaken
    );
}

#[test]
fn what_reaches_a_blocked_customer_stays_held_after_the_block() {
    let mut it = Scene::new();
    it.change(EAST, Change::Controls(controls("bob", true, &[])));
    it.accept(&[it.net.deposit(&[EAST.customer("bob").public()], usd(9))]);
    it.accept(&it.net.sweeps(EAST, "bob"));
    it.change(EAST, Change::Controls(controls("bob", false, &[])));
    assert_eq!(
        it.outcome(EAST, spend("k")),
        Is::Refused(Reason::InsufficientFunds)
    );
}

#[test]
fn a_refused_remittance_goes_back_once_with_its_own_money() {
    let (mut it, review, reference) = received();
    assert_eq!(it.would(EAST, refund(&it, "k", reference)), Decision::Held);
    it.record(EAST, verdict(&review, Refused));
    let requests = [
        refund(&it, "k", reference),
        verdict(&review, Allowed),
        refund(&it, "twin", reference),
    ];
    assert_eq!(
        it.at(EAST).clone().decide(&requests).0,
        [Decision::Recorded, Decision::Wait, Decision::Wait]
    );

    let transfer = it.record(EAST, refund(&it, "k", reference)).unwrap();
    assert_eq!(
        it.would(EAST, verdict(&review, Allowed)),
        Decision::Overtaken
    );
    it.record(NORTH, acceptance(&transfer, EAST, "ann"));
    let balance = it.at(EAST).balance("bob", USD);
    assert_eq!([balance.amount, balance.held, balance.under_review], [0; 3]);
    assert_eq!(
        it.outcome(EAST, refund(&it, "twin", reference)),
        Is::Refused(Reason::AlreadyRefunded)
    );
}

#[test]
fn a_refund_that_expires_leaves_the_money_locked_and_can_be_made_again() {
    let (mut it, review, reference) = received();
    it.record(EAST, verdict(&review, Refused));
    it.record(EAST, refund(&it, "k", reference));
    it.pass_ms(LIFETIME_MS);
    assert_eq!(
        it.outcome(EAST, spend("spend")),
        Is::Refused(Reason::InsufficientFunds)
    );
    assert_eq!(
        it.outcome(EAST, refund(&it, "again", reference)),
        Is::Pending
    );
}

#[test]
fn an_order_that_is_held_pays_only_if_it_is_allowed() {
    for (state, outcome) in [
        (Allowed, Is::Confirmed),
        (Refused, Is::Refused(Reason::RefusedInReview)),
    ] {
        let mut it = Scene::new();
        let order = order("k", "ann", Destination::Customer(party("bob")), usd(9));
        let referral = Referral {
            key: order.key.clone(),
            customer: party("ann"),
            money: usd(9),
            payee: Some(text("bob")),
            reason: Some(Hash::default()),
            details: Hash::default(),
        };
        it.record(NORTH, Request::Refer(referral));
        assert_eq!(
            it.would(NORTH, ordering(order.clone(), None)),
            Decision::Held
        );
        it.record(NORTH, verdict(&Review::id_of_order(id("k")), state));
        assert_eq!(it.outcome(NORTH, ordering(order, None)), outcome);
    }
}

#[test]
fn refunding_a_part_of_a_refused_remittance_frees_none_of_it() {
    let (mut it, review, of) = received();
    it.record(EAST, verdict(&review, Refused));
    it.set(EAST, policy(Rules::default()));
    it.record(EAST, payment("gift", "ann", "bob", usd(1)));
    let terms = it.net.terms(&[(EAST, it.net.party(NORTH), usd(1))]);
    let back = Destination::Refund {
        firm: text(NORTH.0),
        of,
    };
    let part = ordering(order("part", "bob", back, usd(1)), Some(terms));
    assert_eq!(
        it.outcome(EAST, part),
        Is::Refused(Reason::RefundedOnlyWhole)
    );
    assert_eq!(it.at(EAST).balance("bob", USD).under_review, 9);
}
