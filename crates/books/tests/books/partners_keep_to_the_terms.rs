//! Whom a firm deals with, and how much it takes, is in its log. So it holds at every copy.

use trellis_books::records::*;
use trellis_books::rows::Event;
use trellis_books::*;
use trellis_ledger::accounts::Transfer;
use trellis_ledger::encode;

use crate::network::*;
use crate::scene::*;

const OVER: Decision = Decision::OutsideTerms(Breach::Day);

/// Dollars alone: 10 in a payment, 15 a day from a partner, and 20 from all.
fn dealing() -> Dealing {
    Dealing {
        deal_with: DealWith::All,
        terms: vec![AssetTerms {
            asset: USD,
            per_payment: Some(usd(10)),
            per_partner_per_day: Some(usd(15)),
            per_day: Some(usd(20)),
        }],
        ..Dealing::default()
    }
}

fn policy_of(dealing: Dealing) -> Setting {
    let Setting::Policy(mut policy) = policy(Rules::default()) else {
        unreachable!()
    };
    policy.dealing = dealing;
    Setting::Policy(policy)
}

/// To `EAST`. The transfer has been initiated, unless it `is_bluff`.
fn offer(it: &mut Scene, from: Firm, money: Money, is_bluff: bool) -> Request {
    let key = it.net.state.tip().sequence.to_string();
    let order = it.net.remittance(from, &key, "ann", EAST, money);
    let transfer: Transfer = match is_bluff {
        true => {
            let append = it.at(from).clone().write(&[order]);
            it.net.transfers_in(&append).remove(0)
        }
        false => it.record(from, order).unwrap(),
    };
    acceptance(&transfer, from, "bob")
}

fn would_take(it: &mut Scene, from: Firm, money: Money) -> Decision {
    let offer = offer(it, from, money, true);
    it.would(EAST, offer)
}

fn pay(it: &mut Scene, from: Firm, money: Money) {
    let offer = offer(it, from, money, false);
    it.record(EAST, offer);
}

#[test]
fn each_term_declines_what_exceeds_it_and_the_next_day_begins_anew() {
    let mut it = Scene::new();
    it.set(EAST, policy_of(dealing()));
    for (money, breach) in [(kes(1), Breach::Asset), (usd(11), Breach::Payment)] {
        assert_eq!(
            would_take(&mut it, NORTH, money),
            Decision::OutsideTerms(breach)
        );
    }
    pay(&mut it, NORTH, usd(10));
    assert_eq!(would_take(&mut it, NORTH, usd(6)), OVER);
    pay(&mut it, DESK, usd(10));
    assert_eq!(would_take(&mut it, NORTH, usd(1)), OVER);
    it.pass_ms(DAY_MS);
    pay(&mut it, NORTH, usd(10));
    assert_eq!(it.amounts(EAST, USD)[1], 30);
}

#[test]
fn a_partners_own_terms_replace_only_what_they_name() {
    let (mut it, mut dealing) = (Scene::new(), dealing());
    let own = |asset, per_payment| AssetTerms {
        asset,
        per_payment,
        per_partner_per_day: None,
        per_day: None,
    };
    let terms = vec![own(USD, Some(usd(50))), own(KES, None)];
    dealing.partner_terms.insert(text(NORTH.0), terms);
    it.set(EAST, policy_of(dealing));
    let offers = [
        (NORTH, usd(15)),
        (NORTH, kes(90)),
        (NORTH, usd(16)),
        (DESK, kes(1)),
    ];
    assert_eq!(
        offers.map(|(from, money)| would_take(&mut it, from, money)),
        [
            Decision::Recorded,
            Decision::Recorded,
            OVER,
            Decision::OutsideTerms(Breach::Asset)
        ]
    );
}

#[test]
fn an_offer_that_is_never_paid_only_makes_others_wait() {
    let mut it = Scene::new();
    it.set(EAST, policy_of(dealing()));
    pay(&mut it, DESK, usd(10));
    let bluff = offer(&mut it, NORTH, usd(10), true);
    let append = it.at(EAST).write(&[bluff]);
    assert_eq!(would_take(&mut it, DESK, usd(5)), Decision::Wait);
    it.accept(&[append]);
    assert_eq!(would_take(&mut it, DESK, usd(5)), Decision::Wait);
    it.pass_ms(LIFETIME_MS);
    assert_eq!(would_take(&mut it, DESK, usd(5)), Decision::Recorded);
}

#[test]
fn an_offer_from_before_the_terms_makes_no_room_when_it_lapses() {
    let mut it = Scene::new();
    let bluff = offer(&mut it, NORTH, usd(10), true);
    it.record(EAST, bluff);
    it.set(EAST, policy_of(dealing()));
    it.pass_ms(LIFETIME_MS);
    pay(&mut it, NORTH, usd(10));
    assert_eq!(would_take(&mut it, NORTH, usd(6)), OVER);
}

#[test]
fn copies_that_know_nothing_of_each_other_cannot_both_take_the_last_room() {
    let mut it = Scene::new();
    it.set(EAST, policy_of(dealing()));
    let offers = [(); 2].map(|()| offer(&mut it, NORTH, usd(10), false));
    let appends = offers
        .clone()
        .map(|offer| it.at(EAST).clone().write(&[offer]));
    it.net.close(&appends);
    it.post();
    assert_eq!(it.amounts(EAST, USD)[1], 10);
    assert!(offers.map(|offer| it.would(EAST, offer)).contains(&OVER));
}

#[test]
fn an_unlisted_firm_needs_a_pin_which_keeps_a_sponsored_name_to_one_account() {
    const SHOP: Firm = Firm("shop.member");
    let mut it = Scene::new();
    it.set(EAST, policy_of(dealing()));
    let as_shop = |it: &mut Scene, account: Firm| {
        let Request::Authorize { transfer, .. } = offer(it, account, usd(1), true) else {
            unreachable!()
        };
        let request = acceptance(&transfer, SHOP, "bob");
        let grounds = Grounds::new(Authority::Partner(text(SHOP.0)), Stamp::default());
        it.at(EAST)
            .clone()
            .decide_on_grounds(&[Asked { request, grounds }])
            .0[0]
    };
    assert_eq!(as_shop(&mut it, NORTH), Decision::Revoked);
    let [first, second] = [NORTH, DESK].map(|holder| Pin {
        firm: text(SHOP.0),
        account: it.net.address(holder),
    });
    it.record(EAST, Request::Pin(first.clone()));
    assert_eq!(it.would(EAST, Request::Pin(second.clone())), Decision::Done);
    it.accept(&[it
        .net
        .forge(EAST, Vec::new(), &[Record::Setting(Setting::Pin(second))])]);
    assert_eq!(
        [NORTH, DESK].map(|account| as_shop(&mut it, account)),
        [Decision::Recorded, Decision::Revoked]
    );
    let events = it.at(EAST).history.events.iter().flat_map(|it| &it.events);
    let added = events.filter(|it| matches!(it, Event::PartnerAdded(_)));
    assert_eq!(Vec::from_iter(added), [&Event::PartnerAdded(first)]);

    let except = [text("member")].into();
    it.set(
        EAST,
        policy_of(Dealing {
            except,
            ..dealing()
        }),
    );
    assert_eq!(as_shop(&mut it, NORTH), Decision::Revoked);
}

#[test]
fn the_append_that_records_urls_publishes_them() {
    let (mut it, mut dealing) = (Scene::new(), dealing());
    dealing.urls = vec!["https://gw.east.example".into()];
    dealing.card = Some("https://card.invalid/east".into());
    let setting = policy_of(dealing);
    assert_eq!(
        borsh::from_slice::<Setting>(&encode(&setting)).unwrap(),
        setting
    );
    for (setting, count) in [(setting, 2), (policy(Rules::default()), 0)] {
        it.set(EAST, setting);
        let account = it.net.state.accounts().get(&it.net.address(EAST));
        assert_eq!(account.unwrap().profile().urls.len(), count);
    }
}
