use trellis_ledger::accounts::*;
use trellis_ledger::*;

use super::network::*;
use crate::world::*;

pub const SEALERS: [&str; 4] = ["north-1", "north-2", "east-1", "south-1"];

pub fn receipt(net: &Network, ledger: &Ledger, id: &Hash) -> Receipt {
    let seal = |name| Seal::sign(&net.world.network, &key(name), &ledger.header);
    Receipt::make(&net.world.network, ledger, id, SEALERS.map(seal).into()).unwrap()
}

#[test]
fn an_output_to_an_account_adds_to_its_balance_and_is_born_spent() {
    let mut net = Network::new();
    let (account, number) = (net.address("east"), net.state().tip().output_count + 1);
    let paid = Output {
        owner: account,
        asset: USD,
        amount: 400,
    };
    let payment = draft(&[1], &[output("alice", USD, 100), paid]);
    net.accept(&[net.world.sign(payment, &["alice"])]);
    assert_eq!(net.account("east").balance(USD), FUNDS + 400);
    let mut again = net.draft(net.append_action("east", |_| {}));
    (again.inputs, again.outputs) = (vec![number], vec![paid]);
    let again = net.world.sign(again, &[&signer("east")]);
    net.refuse(&again, Rejection::SpentInput { input: number });
}

#[test]
fn what_was_paid_to_an_account_before_it_was_opened_can_be_claimed_by_it_alone() {
    let mut net = Network::new();
    let (account, number) = (net.address("west"), net.state().tip().output_count);
    let early = Output {
        owner: account,
        asset: USD,
        amount: 500,
    };
    net.accept(&[net.world.sign(draft(&[1], &[early]), &["alice"])]);
    net.accept(&[net.opening(origin("west", 0, "west"), "west", "west")]);
    let claim = |name, by, amount| {
        let mut draft = net.draft(net.append_action(name, |_| {}));
        (draft.inputs, draft.outputs) = (vec![number], vec![Output { amount, ..early }]);
        net.world.sign(draft, &[&signer(by)])
    };
    net.refuse(
        &claim("east", "east", 500),
        Rejection::WrongOwner { input: number },
    );
    net.refuse(&claim("west", "east", 500), Rejection::WrongAccountKey);
    net.refuse(
        &claim("west", "west", 501),
        Rejection::Unbalanced { asset: USD },
    );
    net.accept(&[claim("west", "west", 500)]);
    assert_eq!(net.account("west").balance(USD), 500);
}

#[test]
fn a_frozen_account_cannot_spend_what_was_paid_to_it_early() {
    let mut net = Network::new();
    let (owner, number) = (net.address("west"), net.state().tip().output_count);
    let mut terms = net.terms(&[("north", "bob", EUR, 5)]);
    terms.moves[0].to = Payee::Address(owner);
    let freeze = Freeze {
        asset: EUR,
        owner,
        frozen: true,
    };
    net.accept(&[
        net.initiation("north", terms).0,
        net.order("east", vec![], vec![freeze]),
    ]);
    net.accept(&[net.opening(origin("west", 0, "west"), "west", "west")]);
    let mut draft = net.draft(net.append_action("west", |_| {}));
    (draft.inputs, draft.outputs) = (vec![number], vec![output("bob", EUR, 5)]);
    net.refuse(
        &net.world.sign(draft, &[&signer("west")]),
        Rejection::Frozen { input: number },
    );
}

#[test]
fn a_wallet_proves_and_spends_an_output_of_a_transfer_from_an_earlier_ledger() {
    let mut net = Network::new();
    let mut terms = net.terms(&[("north", "east", USD, 10), ("east", "carol", KES, 900)]);
    terms.reference = b"invoice 7".into();
    let (initiation, id) = net.initiation("north", terms.clone());
    net.accept(&[initiation]);
    let [before, after] = [(0, 10_000), (1, 500)].map(|(input, amount)| {
        net.world
            .sign(draft(&[input], &[output("bob", USD, amount)]), &["alice"])
    });
    let (first, authorization) = (
        net.state().tip().output_count,
        net.authorization("east", id, "north"),
    );
    let ledger = net.close(&[before.clone(), authorization.clone(), after.clone()]);

    let [before, authorization, after] = [before, authorization, after].map(|it| net.world.id(&it));
    let leaves = [(before, 0), (authorization, 1), (id, 1), (after, 2)];
    for (leaf, offset) in leaves {
        let receipt = receipt(&net, &ledger, &leaf);
        assert_eq!(receipt.first_output, first + offset);
        receipt
            .verify(&net.world.network, net.state().roster(), "east")
            .unwrap();
    }
    let proved = receipt(&net, &ledger, &id).payment;
    assert!(proved.view().outputs().eq([output("carol", KES, 900)]));
    assert_eq!(proved.view().transfer().unwrap().terms, terms);
    let spend = draft(&[first + 1], &[output("bob", KES, 900)]);
    net.accept(&[net.world.sign(spend, &["carol"])]);
}

#[test]
fn the_bytes_of_a_transfer_pay_nothing_and_get_no_final_answer() {
    let net = Network::new();
    let (initiation, id) = net.initiation("north", net.terms(&[("north", "bob", USD, 10)]));
    let mut fork = net.clone();
    let ledger = fork.close(&[initiation]);
    net.refuse(
        &receipt(&fork, &ledger, &id).payment,
        Rejection::BareTransfer,
    );
    assert!(!Rejection::BareTransfer.is_for_good());
}

#[test]
fn a_header_proves_the_accounts_and_no_others() {
    let mut net = Network::new();
    let stale = SealedAccounts::of(net.state());
    let urls = vec!["https://moved.example".to_string()];
    net.accept(&[net.append_with("east", |it| it.urls = Some(urls.clone()))]);
    let sealed = SealedAccounts::of(net.state());
    let mut accounts = sealed.open().unwrap();
    let east = accounts
        .iter()
        .find(|it| it.profile.name == "east")
        .unwrap();
    assert_eq!((&east.profile.urls, east.balances[&USD]), (&urls, FUNDS));

    let with = |accounts| {
        SealedAccounts {
            accounts,
            ..sealed.clone()
        }
        .open()
    };
    assert_eq!(with(stale.accounts), None);
    assert_eq!(with(hex::encode(encode(&accounts[1..]))), None);
    accounts[0].profile.key = key("thief").public();
    assert_eq!(with(hex::encode(encode(&accounts))), None);
    assert!(
        trust::SealedMotions::of(net.state())
            .frozen_lists()
            .is_some()
    );
}
