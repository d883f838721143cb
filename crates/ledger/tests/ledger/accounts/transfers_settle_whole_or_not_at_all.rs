use trellis_ledger::accounts::Outcome::*;
use trellis_ledger::accounts::*;
use trellis_ledger::trust::Change;
use trellis_ledger::*;

use super::network::*;
use crate::world::*;

fn remittance(net: &Network) -> (Payment, Hash) {
    net.initiation("north", net.terms(&[("north", "east", USD, 10)]))
}

fn both(id: Hash, outcome: Outcome) -> Ends {
    ends(&[("north", id, outcome), ("east", id, outcome)])
}

/// How a transfer that north initiates ends, once all its other parties have authorized it.
fn outcome_of(net: &mut Network, moves: &[(&str, &str, AssetId, u64)]) -> Outcome {
    let terms = net.terms(moves);
    let (parties, (initiation, id)) = (terms.parties(), net.initiation("north", terms));
    let others = HOLDERS[1..]
        .iter()
        .filter(|it| parties.contains(&net.address(it)));
    let mut appends = Vec::from_iter(others.map(|it| net.authorization(it, id, "north")));
    appends.push(initiation);
    let balances = |net: &Network| HOLDERS.map(|it| net.account(it).balances().clone());
    let (before, ends) = (balances(net), net.accept(&appends));
    assert_eq!(ends.len(), parties.len());
    assert!(ends.iter().all(|it| (it.1, it.2) == (id, ends[0].2)));
    assert_eq!(before == balances(net), ends[0].2 != Settled);
    ends[0].2
}

#[test]
fn a_transfer_settles_with_its_last_party_in_whichever_order_they_come() {
    let net = Network::new();
    let moves = [("north", "south", USD, 10), ("south", "east", KES, 900)];
    let (initiation, id) = net.initiation("north", net.terms(&moves));
    let [east, south] = ["east", "south"].map(|it| net.authorization(it, id, "north"));
    let appends = [initiation, east, south];
    for [first, second, last] in [[0, 1, 2], [1, 0, 2], [1, 2, 0], [0, 2, 1]] {
        let mut net = net.clone();
        assert_eq!(
            net.accept(&[appends[first].clone(), appends[second].clone()]),
            []
        );
        assert_eq!(net.account("north").balance(USD), FUNDS);
        let all = ["north", "south", "east"].map(|it| (it, id, Settled));
        assert_eq!(net.accept(&[appends[last].clone()]), ends(&all));
        let held = HOLDERS.map(|it| [USD, KES].map(|asset| net.account(it).balance(asset)));
        assert_eq!(held, [[990, 1_000], [1_000, 1_900], [1_010, 100]]);
        assert_eq!(net.state().accounts().next_lapse_ms(), None);
    }
}

#[test]
fn nobody_takes_money_or_gives_it_without_the_other_partys_word() {
    let mut net = Network::new();
    for moves in [[("east", "north", USD, 10)], [("north", "east", USD, 10)]] {
        let (initiation, id) = net.initiation("north", net.terms(&moves));
        let stranger = net.authorization("south", id, "north");
        let ends = net.accept(&[initiation, stranger]);
        assert_eq!(ends, []);
    }
    assert_eq!(net.account("east").balance(USD), FUNDS);
}

#[test]
fn a_transfer_settles_once_however_often_it_is_authorized() {
    let mut net = Network::new();
    let (initiation, id) = remittance(&net);
    let step = net.authorize(id, "north");
    let twice = net.append("east", vec![step.clone(), step]);
    assert_eq!(net.accept(&[initiation, twice]), both(id, Settled));
    assert_eq!(net.accept(&[]), []);
    assert_eq!(net.accept(&[]), ends(&[("east", id, Lapsed)]));
    assert_eq!(net.account("east").balance(USD), FUNDS + 10);
}

#[test]
fn the_same_terms_in_another_place_or_append_are_another_transfer() {
    let net = Network::new();
    let step = Step::Initiate(net.terms(&[("north", "east", USD, 10)]));
    let ids = [(); 2].map(|()| net.transfer_ids(&net.append("north", vec![step.clone(); 2])));
    assert_eq!(std::collections::BTreeSet::from_iter(ids.concat()).len(), 4);
}

#[test]
fn an_authorization_ends_at_its_own_expiry() {
    let mut net = Network::new();
    let (initiation, id) = remittance(&net);
    net.accept(&[net.authorization("east", id, "north")]);
    let just_in_time = net.clone().accept(std::slice::from_ref(&initiation));
    assert_eq!(just_in_time, both(id, Settled));
    assert_eq!(
        net.state().accounts().next_lapse_ms(),
        Some(net.now_ms() + 1)
    );
    net.accept(&[]);
    assert_eq!(net.accept(&[initiation]), ends(&[("east", id, Lapsed)]));
    assert_eq!(net.account("east").balance(USD), FUNDS);
}

#[test]
fn the_end_of_a_transfer_ends_its_authorizations() {
    let mut net = Network::new();
    let mut terms = net.terms(&[("north", "east", USD, 1), ("north", "south", USD, 1)]);
    terms.expiry_ms = net.now_ms();
    let (initiation, id) = net.initiation("north", terms);
    net.accept(&[initiation, net.authorization("east", id, "north")]);
    let ledger = net.close(&[]);
    assert_eq!(ledger.header.confirmed_count, 0);
    assert_eq!(net.ends_in(&ledger), both(id, Lapsed));

    let terms = net.terms(&[("north", "east", USD, 1), ("north", "south", USD, 1)]);
    let (initiation, id) = net.initiation("north", terms);
    net.accept(&[initiation, net.authorization("east", id, "north")]);
    let cancel = net.append("north", vec![Step::Cancel { transfer: id }]);
    let too_late = net.authorization("south", id, "north");
    assert_eq!(net.accept(&[cancel, too_late]), both(id, Cancelled));
}

#[test]
fn a_cancellation_ends_only_its_writers_own_entry_and_only_if_that_is_open() {
    let mut net = Network::new();
    let (initiation, id) = remittance(&net);
    let cancel = Step::Cancel { transfer: id };
    let withdrawn = net.append("east", vec![net.authorize(id, "north"), cancel.clone()]);
    let by_a_stranger = net.append("south", vec![cancel.clone()]);
    let ended = net.accept(&[withdrawn, initiation, by_a_stranger]);
    assert_eq!(ended, ends(&[("east", id, Cancelled)]));
    let (agreed, regret) = (
        net.authorization("east", id, "north"),
        net.append("north", vec![cancel]),
    );
    assert_eq!(net.accept(&[agreed, regret]), both(id, Settled));
}

#[test]
fn an_entry_that_comes_late_or_would_last_too_long_still_gets_its_result() {
    let net = Network::new();
    let lifetime_ms = net.state().rulebook().charter.max_lifetime_ms;
    let (first_ms, last_ms) = (net.now_ms(), net.now_ms() + lifetime_ms);
    for expiry_ms in [first_ms - 1, first_ms, last_ms, last_ms + 1] {
        let terms = Terms {
            expiry_ms,
            ..net.terms(&[("north", "east", USD, 10)])
        };
        let (initiation, id) = net.initiation("north", terms);
        let (transfer, initiator) = (Hash([1; 32]), net.address("north"));
        let authorization = net.append(
            "south",
            vec![Step::Authorize {
                transfer,
                initiator,
                expiry_ms,
            }],
        );
        let expected = match (first_ms..=last_ms).contains(&expiry_ms) {
            true => Vec::new(),
            false => ends(&[("north", id, Lapsed), ("south", transfer, Lapsed)]),
        };
        assert_eq!(net.clone().accept(&[initiation, authorization]), expected);
    }
}

#[test]
fn each_result_names_the_account_whose_entry_it_ends() {
    let mut net = Network::new();
    let (initiation, id) = remittance(&net);
    net.accept(&[initiation, net.authorization("south", id, "north")]);
    net.accept(&[]);
    assert_eq!(net.accept(&[]), ends(&[("south", id, Lapsed)]));
    assert_eq!(
        net.accept(&[net.authorization("east", id, "north")]),
        both(id, Settled)
    );
}

#[test]
fn a_second_entry_for_one_transfer_gets_a_result_and_leaves_the_other_open() {
    let net = Network::new();
    let (initiation, id) = remittance(&net);
    let names = vec![ShortId::of(&net.world.id(&initiation))];
    let steps = vec![net.authorize(id, "north"); 2];
    let own = net.append_with("north", |it| (it.steps, it.names) = (steps, names));
    for appends in [[own.clone(), initiation.clone()], [initiation, own]] {
        let mut net = net.clone();
        assert_eq!(net.accept(&appends), ends(&[("north", id, Repeated); 2]));
        assert_eq!(
            net.accept(&[net.authorization("east", id, "north")]),
            both(id, Settled)
        );
    }
}

#[test]
fn an_account_pays_only_what_it_held_before_the_transfer() {
    let mut net = Network::new();
    let half = ("north", "east", USD, FUNDS / 2);
    let cases: [&[_]; 5] = [
        &[("north", "east", USD, FUNDS + 1)],
        &[half, half, ("north", "bob", USD, 1)],
        &[half, ("east", "south", USD, FUNDS + 1)],
        &[("north", "east", USD, u64::MAX), ("north", "east", USD, 2)],
        &[half, ("north", "east", 77, 1)],
    ];
    for moves in cases {
        assert_eq!(outcome_of(&mut net, moves), Unfunded);
    }
    assert_eq!(outcome_of(&mut net, &[half, half]), Settled);
}

#[test]
fn a_frozen_account_receives_but_neither_pays_nor_redeems() {
    let mut net = Network::new();
    let order = |net: &Network, frozen| {
        let (asset, owner) = (EUR, net.address("east"));
        net.order(
            "south",
            vec![],
            vec![Freeze {
                asset,
                owner,
                frozen,
            }],
        )
    };
    net.accept(&[order(&net, true)]);
    assert_eq!(
        outcome_of(&mut net, &[("east", "north", EUR, 1)]),
        Outcome::Frozen
    );
    assert_eq!(
        outcome_of(
            &mut net,
            &[("north", "east", EUR, 1), ("east", "north", USD, 1)]
        ),
        Settled
    );
    let redemption = net.order("east", change(EUR, 0, 1), vec![]);
    net.refuse(&redemption, Rejection::CannotRedeem { asset: EUR });

    // Each counts from the next payment on, also in a replay.
    let payout = |net: &Network| net.initiation("east", net.terms(&[("east", "bob", EUR, 1)]));
    let (before, id) = payout(&net);
    assert_eq!(
        net.accept(&[before, order(&net, false)]),
        ends(&[("east", id, Outcome::Frozen)])
    );
    let (before, id) = payout(&net);
    assert_eq!(
        net.accept(&[before, order(&net, true)]),
        ends(&[("east", id, Settled)])
    );
}

#[test]
fn an_issuers_orders_in_an_append_all_take_effect_or_the_append_is_refused() {
    let mut net = Network::new();
    let owner = key("bob").public();
    let freeze = |asset| {
        vec![Freeze {
            asset,
            owner,
            frozen: true,
        }]
    };
    let mut unsigned = net.draft(net.append_action("north", |_| {}));
    unsigned.supply_changes = change(USD, 1, 0);
    let cases = [
        (
            net.world.sign(unsigned, &[&signer("north")]),
            Rejection::MissingIssuer { asset: USD },
        ),
        (
            net.append_with("north", |it| it.freezes = freeze(EUR)),
            Rejection::MissingIssuer { asset: EUR },
        ),
        (
            net.order("north", vec![], freeze(USD)),
            Rejection::NotFreezable { asset: USD },
        ),
        (
            net.order("north", change(USD, 0, FUNDS + 1), vec![]),
            Rejection::CannotRedeem { asset: USD },
        ),
        (
            net.order("north", change(USD, u64::MAX, 0), vec![]),
            Rejection::SupplyOverflow { asset: USD },
        ),
        (
            net.order("north", change(9, 1, 0), vec![]),
            Rejection::UnknownAsset { asset: 9 },
        ),
    ];
    for (payment, rejection) in cases {
        net.refuse(&payment, rejection);
    }
    let changes = [change(USD, 0, FUNDS), change(KES, 5, 0)].concat();
    net.accept(&[net.order("north", changes, freeze(EUR))]);
    assert_eq!(
        [USD, KES].map(|it| net.account("north").balance(it)),
        [0, FUNDS + 5]
    );
    assert!(net.state().frozen().contains(EUR, &owner));
}

#[test]
fn the_least_amount_binds_outputs_to_wallets_and_nothing_that_goes_to_an_account() {
    let mut net = Network::new();
    let junk = JunkRules {
        min_amounts: vec![100],
        ..JunkRules::default()
    };
    net.pass(Change::Amend(Amendment::SetJunkRules(junk)), &[]);
    assert_eq!(
        outcome_of(&mut net, &[("north", "bob", USD, 99)]),
        BelowMinimum
    );
    assert_eq!(
        outcome_of(
            &mut net,
            &[("north", "bob", USD, 100), ("north", "east", USD, 1)]
        ),
        Settled
    );

    let cent = Output {
        owner: net.address("east"),
        asset: USD,
        amount: 1,
    };
    let sweep = draft(&[1], &[cent, output("alice", USD, 499)]);
    net.accept(&[net.world.sign(sweep, &["alice"])]);
    assert_eq!(net.account("east").balance(USD), FUNDS + 2);
}

#[test]
fn an_appends_moves_to_addresses_count_as_growth() {
    let mut net = Network::new();
    let junk = JunkRules {
        growth_per_s: 1,
        growth_burst: 255,
        min_amounts: vec![],
    };
    net.pass(Change::Amend(Amendment::SetJunkRules(junk)), &[]);
    let many = |net: &Network, to| {
        let step = Step::Initiate(net.terms(&[("north", to, USD, 1)]));
        net.append("north", vec![step; MAX_PAYOUTS])
    };
    assert!(net.takes(&many(&net, "bob")));
    let lane = key("north-1").public();
    let verdict = net
        .state()
        .check_growth(&lane, many(&net, "bob").view(), net.now_ms());
    assert_eq!(verdict, Err(Rejection::TooMuchGrowth));
    assert!(!net.takes(&many(&net, "bob")));
    assert!(net.takes(&many(&net, "east")));
}
