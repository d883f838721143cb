//! The writer checks what a request went by, and gives no final answer from books that may lack a ledger.

use trellis_books::records::{Cancellation, Policy, Profile, Reason, Rules, Setting};
use trellis_books::*;
use trellis_ledger::Hash;

use crate::network::*;
use crate::scene::*;

fn just_come(request: Request, place: u64) -> Asked {
    let grounds = Grounds::new(Authority::Gateway, Stamp(place));
    Asked { request, grounds }
}

/// Ann pays at a copy that has missed what `happens`.
fn outcome_at_a_lagging_copy(mut it: Scene, happens: impl Fn(&mut Scene), amount: u64) -> Is {
    let mut copy = it.at(NORTH).clone();
    happens(&mut it);
    let asked = [just_come(payment("k", "ann", "bob", usd(amount)), 1)];
    for _ in 0..2 + u8::from(VERSION >= RecordsVersion::Two) {
        let append = copy.decide_on_grounds(&asked).1;
        it.accept(append.as_slice());
        copy.catch_up(&it.net).unwrap();
    }
    it.is(NORTH, "k")
}

fn freeze_ann(it: &mut Scene, frozen: bool) {
    it.accept(&[it.net.freeze(NORTH.customer("ann").public(), USD, frozen)]);
}

#[test]
fn a_freeze_and_a_thaw_count_from_when_they_are_confirmed() {
    let mut it = Scene::new();
    let frozen = outcome_at_a_lagging_copy(it.clone(), |it| freeze_ann(it, true), 1);
    freeze_ann(&mut it, true);
    let thawed = outcome_at_a_lagging_copy(it, |it| freeze_ann(it, false), 1);
    assert_eq!(
        [frozen, thawed],
        [Is::Refused(Reason::Frozen), Is::Confirmed]
    );
}

#[test]
fn a_confirmed_deposit_is_never_refused_as_insufficient_funds() {
    let deposit = |it: &mut Scene| {
        it.accept(&[it.net.deposit(&[NORTH.customer("ann").public()], usd(50))]);
        it.accept(&it.net.sweeps(NORTH, "ann"));
    };
    assert_eq!(
        outcome_at_a_lagging_copy(Scene::new(), deposit, 150),
        Is::Confirmed
    );
}

#[test]
fn a_payment_in_an_asset_that_nobody_can_freeze_waits_for_no_witness() {
    let mut it = Scene::new();
    it.at(NORTH).writer.freezable = vec![KES];
    let asked = [("a", usd(1)), ("b", kes(1))]
        .map(|(key, money)| just_come(payment(key, "ann", "bob", money), 1));
    let (decisions, _) = it.at(NORTH).decide_on_grounds(&asked);
    assert_eq!(decisions, [Decision::Recorded, Decision::Behind]);
}

#[test]
fn another_copys_witness_proves_nothing() {
    let mut it = Scene::new();
    let mut copy = it.at(NORTH).clone();
    copy.writer.entropy = Hash([1; 32]);
    let asked = [just_come(Request::CatchUp, 1)];
    let earlier = it.at(NORTH).decide_on_grounds(&asked).1.unwrap();
    it.accept(&[earlier]);
    copy.decide_on_grounds(&asked);
    copy.catch_up(&it.net).unwrap();
    assert_eq!(copy.decide_on_grounds(&asked).0, [Decision::Behind]);
    assert_eq!(it.at(NORTH).decide_on_grounds(&asked).0, [Decision::Done]);
}

#[test]
fn any_number_of_requests_share_a_few_witnesses() {
    let mut it = Scene::new();
    let appends = (1..100).filter_map(|place| {
        let asked = [just_come(Request::CatchUp, place)];
        it.at(NORTH).decide_on_grounds(&asked).1
    });
    assert_eq!(appends.count(), 4);
}

#[test]
fn no_payment_is_made_on_one_day_out_of_the_limit_of_the_day_before() {
    let mut it = Scene::new();
    it.change(NORTH, Change::Controls(controls("ann", false, &[usd(10)])));
    it.pass_ms(DAY_MS - it.net.now_ms() % DAY_MS - 1);
    let first = payment("first", "ann", "bob", usd(10));
    let late = it.at(NORTH).write(std::slice::from_ref(&first));
    it.net.close(&[late]);
    it.post();
    assert_eq!(it.is(NORTH, "first"), Is::Undecided);
    assert_eq!(
        [first, payment("second", "ann", "bob", usd(10))].map(|order| it.outcome(NORTH, order)),
        [Is::Confirmed, Is::Refused(Reason::OverLimit)]
    );
}

fn would(
    it: &mut Scene,
    request: &Request,
    authority: Authority,
    premise: Option<Premise>,
) -> Decision {
    let grounds = Grounds::new(authority, Stamp::default()).given(premise);
    let request = request.clone();
    it.at(NORTH)
        .clone()
        .decide_on_grounds(&[Asked { request, grounds }])
        .0[0]
}

#[test]
fn only_what_the_policy_backs_can_change_anything() {
    let mut it = Scene::new();
    let Setting::Policy(mut granted) = policy(Rules::default()) else {
        unreachable!()
    };
    let Policy {
        tokens, partners, ..
    } = &mut *granted;
    tokens.get_mut(&text("officer")).unwrap().scopes = vec![text("review")];
    partners.insert(text("east"));
    it.set(NORTH, Setting::Policy(granted));
    let token = |name, secret: Option<u8>, scope| {
        Authority::Token(Credential {
            name: text(name),
            secret: secret.map(|it| Hash([it; 32])),
            scopes: [text(scope)].into(),
        })
    };
    let erasure = it.at(NORTH).changing(Change::Erasure(party("ann")));
    for (authority, decision) in [
        (token("officer", Some(0), "review"), Decision::Recorded),
        (token("officer", None, "review"), Decision::Recorded),
        (token("former", Some(0), "review"), Decision::Revoked),
        (token("officer", Some(1), "review"), Decision::Revoked),
        (token("officer", Some(0), "pay"), Decision::Overtaken),
        (token("officer", None, "pay"), Decision::Revoked),
        (Authority::Partner(text("east")), Decision::Recorded),
        (Authority::Partner(text("desk")), Decision::Revoked),
    ] {
        assert_eq!(
            would(&mut it, &erasure, authority.clone(), None),
            decision,
            "{authority:?}"
        );
    }
}

#[test]
fn a_premise_that_no_longer_holds_stops_a_new_key_and_no_answered_one() {
    let mut it = Scene::new();
    let [old, new] = ["old", "new"].map(|key| payment(key, "ann", "bob", usd(1)));
    it.record(NORTH, old.clone());
    let (buys, sells, fee) = (USD, KES, 0);
    let renamed = Profile {
        details: Some(Hash::default()),
        ..NORTH.profile("bob")
    };
    for (premise, change) in [
        (Premise::NoCustomer(text("cy")), NORTH.profile("cy").into()),
        (
            Premise::Details {
                customer: text("bob"),
                details: None,
            },
            renamed.into(),
        ),
        (
            Premise::Rate {
                buys,
                sells,
                rate: 0,
                fee,
            },
            Change::Setting(Setting::Rate {
                buys,
                sells,
                rate: 2,
                fee,
            }),
        ),
    ] {
        let decide = |it: &mut Scene| {
            [&old, &new].map(|order| would(it, order, Authority::Gateway, Some(premise.clone())))
        };
        assert_eq!(decide(&mut it), [Decision::Done, Decision::Recorded]);
        it.change(NORTH, change);
        assert_eq!(decide(&mut it), [Decision::Done, Decision::Overtaken]);
    }
}

#[test]
fn a_writers_own_late_append_is_no_sign_of_a_rival() {
    for is_its_own in [true, false] {
        let mut it = Scene::new();
        let (mut lone, mut rival) = (it.at(NORTH).clone(), it.at(NORTH).clone());
        let seen = lone.books.head.account.as_ref().unwrap().basis.count;
        let author = if is_its_own { &mut lone } else { &mut rival };
        let late = author.write(&[payment("late", "ann", "bob", usd(1))]);
        author.writer.release(|_| true);
        lone.write(&[payment("next", "ann", "bob", usd(1))]);
        it.accept(&[late]);
        assert_eq!(
            lone.writer.release_ended(&it.at(NORTH).books.head, seen),
            !is_its_own
        );
        assert!(lone.writer.flights().is_empty());
    }
}

#[test]
fn an_open_transfer_refuses_nothing_as_over_the_limit_until_it_has_settled() {
    for limit in [
        Change::Controls(controls("ann", false, &[usd(10)])),
        Change::Setting(policy_with(Rules::default(), vec![usd(10)])),
    ] {
        let mut it = Scene::new();
        // Books that lack the open transfer's row would rightly make the larger payment wait too.
        it.at(NORTH).rehearses = false;
        it.change(NORTH, limit);
        it.record(NORTH, payment("ended", "ann", "bob", usd(2)));
        let transfer = it
            .record(NORTH, it.net.remittance(NORTH, "open", "ann", EAST, usd(8)))
            .unwrap();
        let [small, large] = [("small", 8), ("large", 9)]
            .map(|(key, amount)| payment(key, "ann", "bob", usd(amount)));
        assert_eq!(it.would(NORTH, small.clone()), Decision::Wait);
        assert_eq!(it.outcome(NORTH, large), Is::Refused(Reason::OverLimit));

        let mut declined = it.clone();
        let cancellation = Cancellation {
            transfer: transfer.id(&it.net.hash).unwrap(),
            reason: Some(Reason::Declined),
            details: None,
        };
        declined.record(NORTH, Request::Cancel(cancellation));
        it.record(EAST, acceptance(&transfer, NORTH, "bob"));
        assert_eq!(
            [declined, it].map(|mut it| it.outcome(NORTH, small.clone())),
            [Is::Confirmed, Is::Refused(Reason::OverLimit)]
        );
    }
}
