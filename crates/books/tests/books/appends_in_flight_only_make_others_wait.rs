use trellis_books::Decision::{Recorded, Wait};
use trellis_books::records::*;
use trellis_books::*;
use trellis_ledger::accounts::Transfer;

use crate::network::*;
use crate::scene::*;

/// What `second` becomes while `first` is in flight, both in the same append and in the next.
#[track_caller]
fn beside(it: &mut Scene, firm: Firm, first: Request, second: Request) -> Decision {
    let together = it
        .at(firm)
        .clone()
        .decide(&[first.clone(), second.clone()])
        .0;
    let mut gateway = it.at(firm).clone();
    gateway.write(&[first]);
    assert_eq!(together, [Recorded, gateway.decide(&[second]).0[0]]);
    together[1]
}

fn pay(key: &str, amount: u64) -> Request {
    payment(key, "ann", "bob", usd(amount))
}

#[test]
fn its_keys_and_debits_are_reserved() {
    let it = &mut Scene::new();
    assert_eq!(beside(it, NORTH, pay("k", 1), pay("k", 2)), Wait);
    assert_eq!(beside(it, NORTH, pay("k", 1), pay("k", 999)), Wait);
    assert_eq!(beside(it, NORTH, pay("k", 60), pay("other", 41)), Wait);
    assert_eq!(beside(it, NORTH, pay("k", 60), pay("other", 40)), Recorded);
}

#[test]
fn its_credits_do_not_count() {
    let mut it = Scene::new();
    let append = it
        .at(NORTH)
        .write(&[pay("k", 5), payment("back", "bob", "ann", usd(5))]);
    it.accept(&[append]);
    let unpaid = match VERSION {
        trellis_books::RecordsVersion::One => Is::Refused(Reason::InsufficientFunds),
        // Bob has the money by the end of that ledger, so his order is decided again.
        trellis_books::RecordsVersion::Two => Is::Undecided,
    };
    assert_eq!(it.is(NORTH, "back"), unpaid);
}

#[test]
fn its_shares_of_daily_limits_are_reserved_and_a_day_is_the_ledgers() {
    let daily_limits = vec![usd(10)];
    let rules = Rules {
        customer_daily_limits: daily_limits.clone(),
        ..Rules::default()
    };
    for limit in [
        Change::Controls(controls("ann", false, &[usd(10)])),
        Change::Setting(policy(rules)),
        Change::Setting(policy_with(Rules::default(), daily_limits)),
    ] {
        let it = &mut Scene::new();
        let setting = it.at(NORTH).changing(limit.clone());
        assert_eq!(beside(it, NORTH, setting, pay("k", 11)), Wait);
        it.change(NORTH, limit);
        assert_eq!(beside(it, NORTH, pay("k", 6), pay("other", 5)), Wait);
        assert_eq!(it.outcome(NORTH, pay("k", 6)), Is::Confirmed);
        assert_eq!(
            it.outcome(NORTH, pay("other", 5)),
            Is::Refused(Reason::OverLimit)
        );
        it.pass_ms(DAY_MS);
        assert_eq!(it.outcome(NORTH, pay("tomorrow", 10)), Is::Confirmed);
    }
}

fn offer(it: &mut Scene, place: u16) -> Transfer {
    let request = it.net.exchange(NORTH, "k", "ann", EAST, 1, "quote");
    let append = it.at(NORTH).clone().write(&[request]);
    Transfer {
        place,
        ..it.net.transfers_in(&append).remove(0)
    }
}

#[test]
fn its_quotes_and_transfers_are_reserved() {
    let it = &mut Scene::new();
    let (one, two) = (offer(it, 0), offer(it, 1));
    assert_eq!(
        beside(
            it,
            DESK,
            trading(&one, NORTH, "quote"),
            trading(&two, NORTH, "quote")
        ),
        Wait
    );
    assert_eq!(
        beside(
            it,
            DESK,
            trading(&one, NORTH, "quote"),
            trading(&two, NORTH, "other")
        ),
        Recorded
    );
    assert_eq!(
        beside(
            it,
            EAST,
            acceptance(&one, NORTH, "ann"),
            acceptance(&one, NORTH, "bob")
        ),
        Wait
    );
}

#[test]
fn a_partner_that_fills_its_share_of_open_transfers_holds_up_only_itself() {
    let mut it = Scene::new();
    let transfer = offer(&mut it, 0);
    let offers = Vec::from_iter((0..=OPEN_PER_PARTNER as u16).map(|place| {
        acceptance(
            &Transfer {
                place,
                ..transfer.clone()
            },
            NORTH,
            "bob",
        )
    }));
    let (mut rest, mut appends) = (&offers[..], Vec::new());
    while let (decisions, Some(append)) = it.at(EAST).decide(&rest[..rest.len().min(600)]) {
        rest = &rest[decisions.iter().filter(|it| **it == Recorded).count()..];
        appends.push(append);
    }
    assert_eq!(rest.len(), 1);
    it.accept(&appends);
    assert_eq!(it.would(EAST, rest[0].clone()), Wait);
    let anothers = Transfer {
        place: u16::MAX,
        ..transfer
    };
    assert_eq!(it.would(EAST, acceptance(&anothers, DESK, "bob")), Recorded);
}

#[test]
fn a_request_waits_while_a_row_that_it_reads_or_writes_is_being_changed() {
    let it = &mut Scene::new();
    let [block, limit] = [
        controls("bob", true, &[]),
        controls("bob", false, &[usd(1)]),
    ]
    .map(|new| it.at(NORTH).changing(Change::Controls(new)));
    assert_eq!(beside(it, NORTH, block.clone(), pay("k", 1)), Wait);
    assert_eq!(beside(it, NORTH, block.clone(), limit), Wait);
    it.record(NORTH, block);
    assert_eq!(it.outcome(NORTH, pay("k", 1)), Is::Refused(Reason::Blocked));
}

#[test]
fn an_old_request_undoes_no_change_that_came_after_it() {
    let mut it = Scene::new();
    let unblock = it
        .at(NORTH)
        .changing(Change::Controls(controls("ann", false, &[])));
    it.change(NORTH, Change::Controls(controls("ann", true, &[])));
    assert_eq!(it.would(NORTH, unblock), Decision::Overtaken);
}

#[test]
fn appends_in_flight_are_accepted_in_any_order_or_never() {
    let mut it = Scene::new();
    let [first, _lost, third] =
        ["one", "two", "three"].map(|key| it.at(NORTH).write(&[pay(key, 1)]));
    it.accept(&[third, first]);
    assert_eq!(
        ["one", "two", "three"].map(|key| it.is(NORTH, key)),
        [Is::Confirmed, Is::Undecided, Is::Confirmed]
    );
}

#[test]
fn an_append_that_was_given_up_and_its_replacement_never_both_count() {
    let mut it = Scene::new();
    let first = it.at(NORTH).write(&[pay("k", 1)]);
    it.at(NORTH).writer.release(|_| true);
    let second = it.at(NORTH).write(&[pay("k", 2)]);
    it.net.close(&[first, second]);
    it.post();
    assert_eq!(
        (it.amounts(NORTH, USD), it.troubles(NORTH)),
        ([FUNDS - 1, 1, 0], vec![])
    );
}

#[test]
fn books_that_went_back_under_a_running_writer_get_nothing_accepted() {
    let mut it = Scene::new();
    let backup = it.at(NORTH).books.clone();
    it.record(NORTH, pay("k", 1));
    let mut restored = Gateway {
        books: backup,
        ..it.at(NORTH).clone()
    };
    let again = restored.write(&[pay("k", 2)]);
    assert_eq!(it.net.close(&[again]).header.confirmed_count, 0);
}

#[test]
fn a_copy_from_which_a_freeze_is_hidden_can_pay_only_for_a_lifetime() {
    let mut it = Scene::new();
    let mut blind = it.at(NORTH).clone();
    it.accept(&[it.net.freeze(NORTH.customer("ann").public(), USD, true)]);
    it.pass_ms(LIFETIME_MS);
    let append = blind.write(&[pay("k", 1)]);
    assert_eq!(it.net.close(&[append]).header.confirmed_count, 0);
}

#[test]
fn a_mark_never_goes_back() {
    let mut it = Scene::new();
    for change in [7, 3] {
        it.set(NORTH, Setting::AlarmsSeen(change));
    }
    let row = it
        .at(NORTH)
        .books
        .tables
        .settings
        .get(&SettingName::AlarmsSeen);
    assert_eq!(row.unwrap().setting, Setting::AlarmsSeen(7));
}

/// Otherwise copies of orders in flight would be asked again with every append, and leave it no room for new ones.
#[test]
fn those_that_wait_for_it_are_told_apart_from_those_that_found_an_append_full() {
    let mut it = Scene::new();
    let gateway = it.at(NORTH);
    gateway.write(&[pay("k", 1)]);
    let mut requests = vec![pay("k", 1); 300];
    requests.extend((0..1_000).map(|key| pay(&key.to_string(), 0)));
    let written = gateway.writer.decide(&mut gateway.books, &asked(&requests));
    let Written {
        decisions, fitted, ..
    } = written.unwrap();
    assert!((600..1_300).contains(&fitted), "{fitted}");
    let expected = (0..1_300).map(|place| match (300..fitted).contains(&place) {
        true => Recorded,
        false => Wait,
    });
    assert_eq!(decisions, Vec::from_iter(expected));
}
