use trellis_ledger::accounts::*;
use trellis_ledger::trust::Change;
use trellis_ledger::*;

use super::network::*;
use crate::world::*;

/// West has an account with money in it, and sponsors one for `shop`.
pub fn open_wests(net: &mut Network) {
    net.accept(&["west", "shop"].map(|name| net.opening(origin("west", 0, name), name, "west")));
    net.accept(&[net.order("west", change(USD, FUNDS, 0), vec![])]);
}

/// Expels west, and admits another firm under its name, whose admin key is `heir`.
pub fn replace_west(net: &mut Network) {
    let mut heir = net.state().roster().map().firm("west").unwrap().clone();
    heir.admin = key("heir").public();
    net.pass(Change::Expel(vec!["west".into()]), &[]);
    net.pass(Change::Admit(heir), &["heir"]);
}

#[test]
fn an_account_is_opened_once_and_only_on_its_sponsors_mandate() {
    let mut net = Network::new();
    let shop = origin("west", 0, "shop");
    net.refuse(
        &net.opening(shop.clone(), "shop", "east"),
        Rejection::NoSponsor,
    );
    net.refuse(
        &net.opening(origin("nobody", 0, "shop"), "shop", "nobody"),
        Rejection::NoSponsor,
    );
    net.refuse(
        &net.opening(origin("west", 1, "shop"), "shop", "west"),
        Rejection::WrongAdmission { admission: 0 },
    );
    net.refuse(
        &net.opening(origin("east", 0, "shop"), "east", "east"),
        Rejection::AccountName,
    );

    let opening = net.opening(shop.clone(), "shop", "west");
    net.accept(std::slice::from_ref(&opening));
    assert_eq!(net.address("shop"), shop.address(&net.world.network));
    net.refuse(&opening, Rejection::AlreadyDone);
    net.refuse(
        &net.opening(shop, "usurper", "west"),
        Rejection::AlreadyDone,
    );
}

#[test]
fn a_mandate_holds_only_for_the_account_name_and_key_that_the_admin_signed() {
    let net = Network::new();
    let edits: [fn(&mut Opening); 4] = [
        |it| it.mandate.key = key("thief").public(),
        |it| it.mandate.name = "other".into(),
        |it| it.mandate.signature.0[40] ^= 1,
        |it| it.origin.tag = Hash([9; 32]),
    ];
    for edit in edits {
        let mut action = net.opening_action(origin("west", 0, "shop"), "shop", "west");
        let Act::Open(opening) = &mut action.act else {
            unreachable!()
        };
        edit(opening);
        action.account = opening.origin.address(&net.world.network);
        let forged = net.sign(action, &[&signer("shop"), "thief"]);
        assert_eq!(net.judge(&forged), Ok(()));
        assert!(!forged.view().is_signed(&net.world.id(&forged)));
        assert!(!net.clone().takes(&forged));
    }
}

#[test]
fn a_firm_sponsors_a_bounded_number_and_uses_up_no_others() {
    let mut net = Network::new();
    let opening = |net: &Network, sponsor, number: usize| {
        let name = format!("shop-{number}");
        net.opening(origin(sponsor, 0, &name), &name, sponsor)
    };
    net.accept(&Vec::from_iter(
        (0..MAX_SPONSORED_ACCOUNTS).map(|it| opening(&net, "west", it)),
    ));
    net.refuse(&opening(&net, "west", 99), Rejection::TooManyAccounts);
    net.accept(&[opening(&net, "east", 0)]);
}

#[test]
fn replacing_the_key_takes_the_old_key_the_new_key_and_the_admin() {
    let mut net = Network::new();
    let old = &signer("north");
    let rekeying = net.rekeying("north", 1, "new", "north");
    net.refuse(
        &net.sign(rekeying.clone(), &["north", "new"]),
        Rejection::WrongAccountKey,
    );
    let flaw = ActionFlaw::NewKeyMissing;
    net.refuse(
        &net.sign(rekeying.clone(), &[old]),
        Rejection::BadAction { flaw },
    );
    net.refuse(
        &net.sign(net.rekeying("north", 1, "thief", old), &[old, "thief"]),
        Rejection::NoSponsor,
    );
    net.refuse(
        &net.sign(net.rekeying("north", 2, "new", "north"), &[old, "new"]),
        Rejection::WrongAccountKey,
    );

    let (basis, by_the_old) = (net.account("north").basis(), net.append("north", vec![]));
    net.accept(&[net.sign(rekeying, &[old, "new"])]);
    net.refuse(&by_the_old, Rejection::WrongAccountKey);
    assert_eq!(net.account("north").basis(), basis);
    net.accept(&[net.sign(net.append_action("north", |_| {}), &["new"])]);
}

#[test]
fn a_replacement_cannot_be_played_again_when_the_old_key_is_back() {
    let mut net = Network::new();
    let keys: [&str; 2] = [&signer("north"), "new"];
    let first = net.sign(net.rekeying("north", 1, keys[1], "north"), &keys);
    net.accept(&[
        first.clone(),
        net.sign(net.rekeying("north", 2, keys[0], "north"), &keys),
    ]);
    net.refuse(&first, Rejection::AlreadyDone);
}

#[test]
fn nothing_that_the_old_key_left_open_settles_after_its_replacement() {
    let mut net = Network::new();
    let (theft, stolen) = net.initiation("north", net.terms(&[("north", "east", USD, FUNDS)]));
    let (pull, pulled) = net.initiation("south", net.terms(&[("north", "south", KES, FUNDS)]));
    net.accept(&[theft]);
    net.accept(&[net.authorization("north", pulled, "south")]);
    let rekeying = net.sign(
        net.rekeying("north", 1, "new", "north"),
        &[&signer("north"), "new"],
    );
    assert_eq!(
        net.accept(&[rekeying, net.authorization("east", stolen, "north"), pull]),
        []
    );
    assert_eq!(net.state().accounts().next_lapse_ms(), Some(0));
    let ended = net.accept(&[]);
    for (name, id) in [("north", stolen), ("east", stolen), ("north", pulled)] {
        assert!(ended.contains(&(name.into(), id, Outcome::Lapsed)));
    }
    assert_eq!((ended.len(), net.account("north").open_entries()), (3, 0));
}

#[test]
fn an_expelled_firms_accounts_pay_out_but_settle_with_no_other() {
    let mut net = Network::new();
    open_wests(&mut net);
    net.pass(Change::Expel(vec!["west".into()]), &[]);
    let (between, id) = net.initiation("west", net.terms(&[("west", "east", USD, 1)]));
    let ledger = net.close(&[between, net.authorization("east", id, "west")]);
    let is_expulsion = |it: &Effect| matches!(it, Effect::Expelled { .. });
    assert_eq!(
        ledger
            .effects(&net.world.network)
            .take_while(is_expulsion)
            .count(),
        2
    );
    assert_eq!(
        net.ends_in(&ledger),
        ends(&["west", "east"].map(|it| (it, id, Outcome::Expelled)))
    );
    let (payout, id) = net.initiation("west", net.terms(&[("west", "bob", USD, FUNDS)]));
    assert_eq!(
        net.accept(&[payout]),
        ends(&[("west", id, Outcome::Settled)])
    );
}

#[test]
fn a_firm_that_is_admitted_under_an_expelled_ones_name_gets_none_of_its_accounts() {
    let mut net = Network::new();
    open_wests(&mut net);
    replace_west(&mut net);
    let takeover = net.sign(
        net.rekeying("west", 1, "new", "heir"),
        &[&signer("west"), "new"],
    );
    net.refuse(&takeover, Rejection::NoSponsor);
    net.refuse(
        &net.opening(origin("west", 0, "other"), "other", "heir"),
        Rejection::WrongAdmission { admission: 1 },
    );
    assert_eq!(net.state().accounts().admission_of("west"), 1);
    net.accept(&[net.opening(origin("west", 1, "west"), "west", "heir")]);
    let expelled = net
        .state()
        .accounts()
        .iter()
        .filter(|(_, it)| it.profile().expelled);
    assert_eq!(
        (expelled.count(), net.state().accounts().iter().count()),
        (2, 6)
    );
}
