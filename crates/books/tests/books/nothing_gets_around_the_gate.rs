use trellis_books::records::*;
use trellis_books::rows::Phone;
use trellis_books::*;
use trellis_ledger::Hash;

use crate::network::*;
use crate::scene::*;

const NUMBER: &str = "+15550001";

fn placement(key: &str, amount: u64) -> Placement {
    Placement::new(order(
        key,
        "ann",
        Destination::Customer(party("bob")),
        usd(amount),
    ))
}

fn placing(placement: Placement) -> Request {
    Request::Order(placement.into())
}

fn rules() -> Setting {
    policy(Rules {
        screens: true,
        approval_above: vec![usd(10), kes(10)],
        ..Rules::default()
    })
}

fn verdict(state: ReviewState, by: Option<&str>) -> Request {
    Request::Verdict(Verdict {
        review: Review::id_of_order(id("k")),
        state,
        by: by.map(text),
        details: None,
    })
}

/// North has its rules, and the order `k` for 11 waits for the screening service.
fn held() -> Scene {
    let mut it = Scene::new();
    it.set(NORTH, rules());
    let referral = Referral {
        key: placement("k", 11).order.key,
        customer: party("ann"),
        money: usd(11),
        payee: Some(text("bob")),
        reason: None,
        details: Hash::default(),
    };
    it.record(NORTH, Request::Refer(referral));
    it
}

fn details(customer: &str) -> Hash {
    details_hash(&Hash::default(), customer)
}

/// North's database has details with the number for both customers, and no record has either yet.
fn with_details() -> Scene {
    let mut it = Scene::new();
    let claims = CUSTOMERS.map(|id| (text(id), details(id))).into();
    it.at(NORTH).books.tables.phones.load([Phone {
        number: text(NUMBER),
        some_are_lost: false,
        claims,
    }]);
    it
}

fn give_number(customer: &str) -> Change {
    let profile = Profile {
        details: Some(details(customer)),
        ..NORTH.profile(customer)
    };
    Change::Customer {
        profile,
        phone: Some(text(NUMBER)),
        may_take_phone: true,
    }
}

#[test]
fn a_copy_that_missed_the_rules_pays_nothing_unscreened() {
    let mut it = Scene::new();
    let mut stale = it.at(NORTH).clone();
    it.set(NORTH, rules());
    let request = [placing(placement("k", 1))];
    let append = stale.write(&request);
    it.net.close(&[append]);
    stale.catch_up(&it.net).unwrap();
    assert_eq!(stale.decide(&request).0, [Decision::Unscreened]);
}

#[test]
fn a_large_order_needs_a_person_other_than_the_one_who_asked() {
    let mut it = held();
    let large = Decision::NeedsApproval { above: 10 };
    assert_eq!(
        it.would(NORTH, payment("at", "ann", "bob", usd(10))),
        Decision::Recorded
    );
    assert_eq!(
        it.would(NORTH, payment("above", "ann", "bob", usd(11))),
        large
    );
    assert_eq!(it.would(NORTH, verdict(ReviewState::Allowed, None)), large);
    assert_eq!(
        it.would(NORTH, verdict(ReviewState::Allowed, Some("back-end"))),
        Decision::OwnOrder
    );
    it.record(NORTH, verdict(ReviewState::Allowed, Some("officer")));
    assert_eq!(
        it.outcome(NORTH, placing(placement("k", 11))),
        Is::Confirmed
    );
}

#[test]
fn a_verdict_in_flight_allows_nothing_yet() {
    let mut it = held();
    it.at(NORTH)
        .write(&[verdict(ReviewState::Allowed, Some("officer"))]);
    assert_eq!(it.would(NORTH, placing(placement("k", 11))), Decision::Held);
}

#[test]
fn a_late_answer_of_the_screening_service_ends_no_hold() {
    let mut it = held();
    it.record(NORTH, verdict(ReviewState::Held, None));
    for state in [ReviewState::Allowed, ReviewState::Refused] {
        assert_eq!(it.would(NORTH, verdict(state, None)), Decision::Overtaken);
    }
}

#[test]
fn an_approval_serves_only_its_own_request_and_payee() {
    let mut it = held();
    it.change(NORTH, NORTH.profile("cal").into());
    it.record(NORTH, verdict(ReviewState::Allowed, Some("officer")));
    assert_eq!(
        it.would(NORTH, placing(placement("k", 99))),
        Decision::KeyReused
    );
    let mut redirected = placement("k", 11);
    redirected.order.to = Destination::Customer(party("cal"));
    assert_eq!(
        it.outcome(NORTH, placing(redirected)),
        Is::Refused(Reason::NotAsReviewed)
    );
}

#[test]
fn a_desk_makes_no_trade_that_would_need_approval() {
    let mut it = Scene::new();
    it.set(DESK, rules());
    let transfer = it
        .record(NORTH, it.net.exchange(NORTH, "k", "ann", EAST, 6, "quote"))
        .unwrap();
    assert_eq!(
        it.would(DESK, trading(&transfer, NORTH, "quote")),
        Decision::Declined(Reason::NoQuote)
    );
}

#[test]
fn a_block_goes_ahead_of_the_orders_that_wait_with_it() {
    let mut it = Scene::new();
    let block = it
        .at(NORTH)
        .changing(Change::Controls(controls("ann", true, &[])));
    let (decisions, _) = it.at(NORTH).decide(&[placing(placement("k", 1)), block]);
    assert_eq!(decisions, [Decision::Wait, Decision::Recorded]);
}

#[test]
fn a_block_whose_append_expired_in_a_stall_is_recorded_unasked() {
    let mut it = Scene::new();
    let block = it
        .at(NORTH)
        .changing(Change::Controls(controls("ann", true, &[])));
    it.at(NORTH).write(&[block]);
    it.pass_ms(2 * LIFETIME_MS);
    let (decisions, append) = it.at(NORTH).decide(&[placing(placement("k", 1))]);
    assert_eq!(decisions, [Decision::Wait]);
    it.accept(&[append.unwrap()]);
    assert_eq!(
        it.outcome(NORTH, placing(placement("k", 1))),
        Is::Refused(Reason::Blocked)
    );
    assert!(!it.at(NORTH).writer.owes_blocks());
}

#[test]
fn two_customers_never_get_one_phone_number() {
    let mut it = with_details();
    let requests = CUSTOMERS.map(|id| it.at(NORTH).changing(give_number(id)));
    let (decisions, append) = it.at(NORTH).decide(&requests);
    assert_eq!(decisions, [Decision::Recorded, Decision::Wait]);
    it.accept(&[append.unwrap()]);
    assert_eq!(it.would(NORTH, requests[1].clone()), Decision::PhoneTaken);
}

#[test]
fn an_order_does_not_pay_the_former_holder_of_a_number() {
    let mut it = with_details();
    it.change(NORTH, give_number("bob"));
    let named = vec![(text(NUMBER), Some(text("bob")))];
    let request = placing(Placement {
        named,
        ..placement("k", 1)
    });
    assert_eq!(it.would(NORTH, request.clone()), Decision::Recorded);
    it.change(NORTH, NORTH.profile("bob").into());
    assert_eq!(it.would(NORTH, request), Decision::Overtaken);
}

#[test]
fn the_least_amount_holds_only_for_outputs() {
    let mut it = Scene::new();
    it.at(NORTH).writer.least_amounts = vec![5];
    let wallet = key("wallet").public();
    assert_eq!(
        it.outcome(NORTH, it.net.payout(NORTH, "small", "ann", wallet, usd(4))),
        Is::Refused(Reason::BelowLeastAmount)
    );
    assert_eq!(
        it.outcome(NORTH, it.net.payout(NORTH, "least", "ann", wallet, usd(5))),
        Is::Confirmed
    );
    assert_eq!(it.outcome(NORTH, placing(placement("k", 1))), Is::Confirmed);
}

#[test]
fn a_payer_that_uses_up_its_refusals_holds_back_nobody_else() {
    let mut it = Scene::new();
    let too_much = |number: u32| payment(&number.to_string(), "bob", "ann", usd(1));
    let append = it
        .at(NORTH)
        .write(&Vec::from_iter((0..REFUSALS_PER_PAYER).map(too_much)));
    it.accept(&[append]);
    assert_eq!(
        it.would(NORTH, too_much(u32::MAX)),
        Decision::TooManyRefusals
    );
    assert_eq!(it.would(NORTH, too_much(0)), Decision::Done);
    assert_eq!(
        it.outcome(NORTH, placing(placement("k", 999))),
        Is::Refused(Reason::InsufficientFunds)
    );
    it.pass_ms(REFUSAL_WINDOW_MS);
    assert_eq!(it.would(NORTH, too_much(u32::MAX)), Decision::Recorded);
}

#[test]
fn made_up_payers_together_get_only_the_firms_budget() {
    let (mut it, mut recorded) = (Scene::new(), 0);
    let names = Vec::from_iter((0..=REFUSALS_PER_FIRM).map(|it| it.to_string()));
    for part in names.chunks(500) {
        let requests = Vec::from_iter(part.iter().map(|name| payment(name, name, "ann", usd(1))));
        let (decisions, _) = it.at(NORTH).decide(&requests);
        recorded += decisions
            .iter()
            .filter(|it| **it == Decision::Recorded)
            .count();
    }
    assert_eq!(recorded, REFUSALS_PER_FIRM as usize);
}

#[test]
fn a_freeze_that_the_ledger_refuses_takes_no_payment_with_it() {
    for (issuer, outcome) in [("wallet", Is::Confirmed), ("replaced", Is::Undecided)] {
        let (mut it, owner) = (Scene::new(), key("suspect").public());
        let to = Destination::Freeze {
            owner,
            frozen: true,
        };
        let freeze = Placement {
            freeze: Some(Freezing {
                issuer: key(issuer),
                owners: vec![owner],
            }),
            ..Placement::new(order("freeze", "ann", to, kes(0)))
        };
        let requests = [placing(placement("k", 1)), placing(freeze)];
        let appends = [(); 2].map(|()| it.at(NORTH).decide(&requests).1.unwrap());
        it.net.close(&appends);
        it.post();
        assert_eq!(
            [it.is(NORTH, "freeze"), it.is(NORTH, "k")],
            [outcome, Is::Confirmed]
        );
        assert_eq!(
            it.net.state.frozen().contains(KES, &owner),
            outcome == Is::Confirmed
        );
    }
}

#[test]
fn a_token_that_was_revoked_after_it_was_let_in_decides_nothing() {
    let mut it = held();
    let mut order = placement("other", 1);
    order.order.key.token = text("former");
    for request in [
        placing(order),
        verdict(ReviewState::Allowed, Some("former")),
    ] {
        assert_eq!(it.would(NORTH, request), Decision::Revoked);
    }
}

#[test]
fn a_number_that_may_have_been_lost_is_not_refused_for_good() {
    for (some_are_lost, decision) in [(true, Decision::PhoneInDoubt), (false, Decision::Recorded)] {
        let (mut it, number) = (Scene::new(), text(NUMBER));
        let order = Placement {
            named: vec![(number.clone(), None)],
            ..Placement::new(order(
                "k",
                "ann",
                Destination::Customer(number.clone().into()),
                usd(1),
            ))
        };
        it.at(NORTH).books.tables.phones.load([Phone {
            number,
            claims: Vec::new(),
            some_are_lost,
        }]);
        assert_eq!(it.would(NORTH, placing(order)), decision);
    }
}

#[test]
fn a_partners_transfer_is_authorized_only_if_screened_and_for_the_numbers_holder() {
    let mut it = with_details();
    it.change(NORTH, give_number("ann"));
    it.set(NORTH, rules());
    let transfer = it
        .record(EAST, it.net.remittance(EAST, "k", "ann", NORTH, usd(1)))
        .unwrap();
    for (payee, was_screened, decision) in [
        ("bob", true, Decision::Overtaken),
        ("ann", false, Decision::Unscreened),
        ("ann", true, Decision::Recorded),
    ] {
        let mut request = acceptance(&transfer, EAST, payee);
        if let Request::Authorize {
            is_screened, phone, ..
        } = &mut request
        {
            (*is_screened, *phone) = (was_screened, Some(text(NUMBER)));
        }
        assert_eq!(it.would(NORTH, request), decision);
    }
}
