//! Accounts of a firm's own core ledger. At each firm `ann` is the pool.

use trellis_books::records::*;
use trellis_books::rows::Trouble;
use trellis_books::*;
use trellis_ledger::{Hash, encode};

use crate::merchants::*;
use crate::network::*;
use crate::scene::*;

const HOUR_MS: u64 = 3_600_000;

fn with_pools(rules: Rules) -> Scene {
    let (mut it, mut setting) = (Scene::new(), policy(rules));
    if let Setting::Policy(policy) = &mut setting {
        policy.dealing.pool = Some(text("ann"));
    }
    for firm in [NORTH, EAST] {
        it.set(firm, setting.clone());
    }
    it
}

fn changed(request: Request, change: impl FnOnce(&mut Placement)) -> Request {
    let mut placement = placement(request);
    change(&mut placement);
    Request::Order(placement)
}

fn due(it: &Scene, in_ms: u64, request: Request) -> Request {
    changed(request, |order| {
        order.deadline_ms = Some(it.net.now_ms() + in_ms);
    })
}

/// Each entry since the deposits, with its party.
fn entries(it: &mut Scene, firm: Firm) -> Vec<String> {
    let entries = it.at(firm).history.entries.iter().skip(2);
    Vec::from_iter(entries.map(|it| format!("{} {}", it.customer.key(), it.amount)))
}

fn referral(request: &Request) -> Request {
    let order = placement(request.clone()).order;
    Request::Refer(Referral {
        payee: order.payee().map(|it| it.customer.clone()),
        key: order.key,
        customer: order.payer,
        money: order.paid,
        reason: Some(Hash::default()),
        details: Hash::default(),
    })
}

#[test]
fn a_customers_bytes_are_those_of_its_id_and_no_id_reads_as_an_account() {
    assert_eq!(encode(&party("ann")), encode(&text("ann")));
    let slashed: Party = borsh::from_slice(&encode(&text("ann/1"))).unwrap();
    assert!(!slashed.is_account());
    let bytes = encode(&party("ann/1"));
    assert!(borsh::from_slice::<Text>(&bytes).is_err());
    assert_eq!(borsh::from_slice::<Party>(&bytes).unwrap(), party("ann/1"));
}

#[test]
fn a_payment_between_two_has_an_entry_for_each_and_goes_back_only_to_its_payer() {
    let mut it = with_pools(Rules::default());
    it.record(NORTH, payment("paid", "ann/1", "ann/2", usd(30)));
    let refund = |from, to| {
        with_purpose(
            payment("back", from, to, usd(10)),
            Purpose::Refund(id("paid")),
        )
    };
    for (from, to) in [("ann/3", "ann/1"), ("ann/2", "ann/3"), ("ann/2", "ann")] {
        assert_eq!(it.would(NORTH, refund(from, to)), Decision::Malformed);
    }
    it.record(NORTH, refund("ann/2", "ann/1"));
    assert_eq!(
        entries(&mut it, NORTH),
        ["ann/1 -30", "ann/2 30", "ann/2 -10", "ann/1 10"]
    );
    assert_eq!(it.amounts(NORTH, USD), [FUNDS, 0, 0]);
}

#[test]
fn a_remittance_moves_the_pools_money_and_only_its_account_returns_it() {
    let mut it = with_pools(Rules::default());
    let sent = it.net.remittance(NORTH, "sent", "ann/1", EAST, usd(9));
    let transfer = it.record(NORTH, sent).unwrap();
    it.record(EAST, acceptance(&transfer, NORTH, "ann/2"));
    assert_eq!(entries(&mut it, NORTH), ["ann/1 -9"]);
    assert_eq!(entries(&mut it, EAST), ["ann/2 9"]);
    assert_eq!(it.amounts(EAST, USD), [FUNDS + 9, 0, 0]);
    let (firm, of) = (text(NORTH.0), Id::of(transfer.id(&it.net.hash).unwrap()));
    let refunds = ["ann", "ann/3", "ann/2"].map(|payer| {
        let back = it.net.remittance(EAST, "back", payer, NORTH, usd(9));
        let firm = firm.clone();
        it.would(
            EAST,
            changed(back, |it| it.order.to = Destination::Refund { firm, of }),
        )
    });
    assert_eq!(
        refunds,
        [Decision::Malformed, Decision::Malformed, Decision::Recorded]
    );
}

#[test]
fn only_the_pool_has_any() {
    let mut it = with_pools(Rules::default());
    for (firm, from, to) in [
        (NORTH, "bob/1", "ann"),
        (NORTH, "ann", "bob/1"),
        (DESK, "ann/1", "bob"),
    ] {
        let order = payment("k", from, to, usd(1));
        assert_eq!(it.would(firm, order), Decision::NotThePool);
    }
}

#[test]
fn each_has_a_daily_limit_of_its_own_which_counts_what_is_in_flight() {
    let mut it = with_pools(Rules {
        customer_daily_limits: vec![usd(20)],
        ..Rules::default()
    });
    let first = it.at(NORTH).write(&[payment("a", "ann/1", "bob", usd(15))]);
    let second = payment("b", "ann/1", "ann/2", usd(6));
    assert_eq!(it.would(NORTH, second.clone()), Decision::Wait);
    it.accept(&[first]);
    assert_eq!(it.outcome(NORTH, second), Is::Refused(Reason::OverLimit));
    for payer in ["ann/2", "ann"] {
        let whole = payment(payer, payer, "bob", usd(20));
        assert_eq!(it.outcome(NORTH, whole), Is::Confirmed);
    }
    // An open transfer may yet be cancelled.
    it.record(NORTH, it.net.remittance(NORTH, "c", "ann/3", EAST, usd(20)));
    let more = payment("d", "ann/3", "bob", usd(1));
    assert_eq!(it.would(NORTH, more), Decision::Wait);
}

#[test]
fn an_order_that_lapses_at_its_deadline_gives_its_part_of_the_limit_back() {
    let mut it = with_pools(Rules {
        customer_daily_limits: vec![usd(20)],
        ..Rules::default()
    });
    let unanswered = it.net.remittance(NORTH, "lapsed", "ann/1", EAST, usd(20));
    it.record(NORTH, due(&it, 2 * GAP_MS, unanswered));
    it.pass_ms(2 * GAP_MS);
    assert_eq!(it.is(NORTH, "lapsed"), Is::Expired);
    let again = payment("again", "ann/1", "bob", usd(20));
    assert_eq!(it.outcome(NORTH, again), Is::Confirmed);
}

#[test]
fn one_that_uses_up_its_refusals_leaves_the_others_theirs() {
    let mut it = with_pools(Rules::default());
    let too_much = |key: u32, payer| payment(&key.to_string(), payer, "bob", usd(999));
    let mut orders = Vec::from_iter((0..=REFUSALS_PER_PAYER).map(|key| too_much(key, "ann/1")));
    orders.push(too_much(u32::MAX, "ann/2"));
    let (decisions, _) = it.at(NORTH).decide(&orders);
    assert_eq!(
        decisions[REFUSALS_PER_PAYER as usize..],
        [Decision::TooManyRefusals, Decision::Recorded]
    );
}

#[test]
fn the_core_screens_them_but_approvals_blocks_and_customers_screening_stay() {
    let mut it = with_pools(Rules {
        screens: true,
        approval_above: vec![usd(50)],
        ..Rules::default()
    });
    let unscreened = |from, to, amount| {
        changed(payment(to, from, to, usd(amount)), |it| {
            it.is_screened = false
        })
    };
    assert_eq!(
        it.would(NORTH, unscreened("ann", "ann/1", 5)),
        Decision::Unscreened
    );
    assert_eq!(
        it.would(NORTH, unscreened("ann/1", "bob", 51)),
        Decision::NeedsApproval { above: 50 }
    );
    for payee in ["ann/2", "bob"] {
        assert_eq!(
            it.outcome(NORTH, unscreened("ann/1", payee, 5)),
            Is::Confirmed
        );
    }
    let locked = ["ann", "bob"].map(|id| it.at(NORTH).balance(id, USD).under_review);
    assert_eq!(locked, [0, 5]);
    it.change(NORTH, Change::Controls(controls("ann", true, &[])));
    assert_eq!(
        it.outcome(NORTH, unscreened("ann/1", "ann/3", 5)),
        Is::Refused(Reason::Blocked)
    );
}

#[test]
fn an_append_that_reaches_a_ledger_after_the_deadline_moves_nothing() {
    let mut it = with_pools(Rules::default());
    let orders = [
        payment("within", "ann/1", "bob", usd(9)),
        it.net.remittance(NORTH, "abroad", "ann/1", EAST, usd(9)),
    ];
    let orders = orders.map(|order| due(&it, 2 * GAP_MS, order));
    let late = it.at(NORTH).write(&orders);
    let transfer = it.net.transfers_in(&late).remove(0);
    it.record(EAST, acceptance(&transfer, NORTH, "bob"));
    it.pass_ms(GAP_MS);
    it.accept(&[late]);
    assert_eq!(
        ["within", "abroad"].map(|key| it.is(NORTH, key)),
        [Is::Expired; 2]
    );
    assert_eq!(it.amounts(NORTH, USD), [FUNDS, 0, 0]);
    assert_eq!(it.troubles(NORTH), []);
}

#[test]
fn after_too_late_the_append_of_a_copy_that_was_in_time_is_refused() {
    let mut it = with_pools(Rules::default());
    let order = due(&it, GAP_MS, payment("k", "ann/1", "bob", usd(9)));
    let delayed = it.at(NORTH).clone().write(std::slice::from_ref(&order));
    it.pass_ms(GAP_MS);
    assert_eq!(it.outcome(NORTH, order), Is::Refused(Reason::TooLate));
    it.net.close(&[delayed]);
    it.post();
    assert_eq!(it.is(NORTH, "k"), Is::Refused(Reason::TooLate));
    assert_eq!(it.amounts(NORTH, USD), [FUNDS, 0, 0]);
}

#[test]
fn a_key_that_has_paid_or_is_in_flight_is_never_too_late() {
    let mut it = with_pools(Rules::default());
    let [paid, flying] =
        ["paid", "flying"].map(|key| due(&it, 2 * GAP_MS, payment(key, "ann/1", "bob", usd(9))));
    it.record(NORTH, paid.clone());
    it.at(NORTH).write(std::slice::from_ref(&flying));
    it.pass_ms(2 * GAP_MS);
    assert_eq!(
        [paid, flying].map(|order| it.would(NORTH, order)),
        [Decision::Done, Decision::Wait]
    );
}

#[test]
fn an_open_review_keeps_no_order_past_its_deadline() {
    let mut it = with_pools(Rules::default());
    let order = due(&it, 2 * GAP_MS, payment("k", "ann/1", "bob", usd(9)));
    it.record(NORTH, referral(&order));
    assert_eq!(it.would(NORTH, order.clone()), Decision::Held);
    it.pass_ms(GAP_MS);
    assert_eq!(it.outcome(NORTH, order), Is::Refused(Reason::TooLate));
}

#[test]
fn a_deadline_may_come_before_a_requests_expiry_but_does_not_put_that_off() {
    let mut it = with_pools(Rules::default());
    for (bill, lifetime_ms, in_ms) in [("long", HOUR_MS, GAP_MS), ("short", GAP_MS, HOUR_MS)] {
        it.record(NORTH, asking(bill, usd(9), lifetime_ms));
        let key = format!("for {bill}");
        let order = with_purpose(
            payment(&key, "ann/1", "bob", usd(9)),
            Purpose::Request(id(bill)),
        );
        let order = due(&it, in_ms, order);
        let late = it.at(NORTH).write(&[order]);
        it.pass_ms(GAP_MS);
        it.accept(&[late]);
        assert_eq!(it.is(NORTH, &key), Is::Expired);
    }
}

#[test]
fn the_cores_yes_counts_only_for_as_long_as_it_was_told() {
    let mut it = with_pools(Rules::default());
    let order = it.net.remittance(NORTH, "sent", "ann", EAST, usd(9));
    let late = it.at(NORTH).write(&[order]);
    let transfer = it.net.transfers_in(&late).remove(0);
    let offers = [0, GAP_MS].map(|in_ms| {
        let mut offer = acceptance(&transfer, NORTH, "ann/2");
        if let Request::Authorize { settle_by_ms, .. } = &mut offer {
            *settle_by_ms = Some(it.net.now_ms() + in_ms);
        }
        offer
    });
    let [stale, fresh] = offers;
    assert_eq!(it.would(EAST, stale), Decision::Overtaken);
    it.record(EAST, fresh);
    it.accept(&[late]);
    assert_eq!(it.amounts(EAST, USD), [FUNDS, 0, 0]);
}

#[test]
fn a_forged_deadline_without_an_account_is_a_contradiction_as_it_always_was() {
    let mut it = with_pools(Rules::default());
    let deal = Deal {
        route: Route::WithinFirm,
        decided_ms: it.net.now_ms(),
        deadline_ms: Some(u64::MAX),
        order: Some(placement(payment("k", "ann", "bob", usd(9))).order),
        trade: None,
        credit: None,
    };
    it.accept(&[it
        .net
        .forge(NORTH, Vec::new(), &[Record::Deal(deal.into())])]);
    assert_eq!(it.troubles(NORTH), [Trouble::Contradiction]);
}

#[test]
fn an_erasure_names_the_account_and_leaves_the_pool_as_it_was() {
    let mut it = with_pools(Rules::default());
    let before = it
        .at(NORTH)
        .books
        .tables
        .customers
        .get(&text("ann"))
        .cloned();
    it.change(NORTH, Change::Erasure(party("ann/1")));
    let Gateway { books, history, .. } = it.at(NORTH);
    assert_eq!(history.erased, [(text("ann/1"), books.head.last.sequence)]);
    assert_eq!(books.tables.customers.get(&text("ann")).cloned(), before);
}
