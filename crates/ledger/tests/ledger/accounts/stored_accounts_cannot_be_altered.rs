use trellis_ledger::accounts::*;
use trellis_ledger::*;

use super::network::*;
use crate::world::*;

/// Its last ledger has every kind of event but an expulsion, and leaves appends with names and entries of both kinds.
fn busy() -> (State, Network) {
    let mut net = Network::new();
    let (before, mut appends) = (net.state().clone(), net.in_flight("south", 2));
    let mut payout = net.terms(&[("north", "bob", USD, 1), ("north", "bob", USD, 2)]);
    payout.moves[1].to = Payee::Address(net.address("east"));
    let terms = [
        payout,
        net.terms(&[("north", "east", USD, 3)]),
        net.terms(&[("north", "bob", KES, 9_999)]),
    ];
    appends.push(net.append("north", terms.map(Step::Initiate).into()));
    appends.push(net.authorization("east", Hash([1; 32]), "north"));
    net.accept(&appends);
    (before, net)
}

#[test]
fn a_snapshot_with_any_byte_of_its_accounts_changed_does_not_load() {
    let (_, net) = busy();
    let (bytes, accounts) = (encode(net.state()), encode(net.state().accounts()));
    let start = bytes
        .windows(accounts.len())
        .position(|it| it == accounts)
        .unwrap();
    for place in start..start + accounts.len() {
        let mut damaged = bytes.clone();
        damaged[place] ^= 1;
        assert!(
            borsh::from_slice::<State>(&damaged).is_err(),
            "byte {}",
            place - start
        );
    }
}

#[test]
fn a_ledger_whose_events_are_not_what_its_payments_lead_to_does_not_replay() {
    let (before, net) = busy();
    let ledger = net.ledgers.last().unwrap();
    let length = ledger.results.applied.len();
    assert!(length > 300);
    for (place, is_cut) in (1..length).flat_map(|it| [(it, false), (it, true)]) {
        let mut forged = ledger.clone();
        match is_cut {
            true => forged.results.applied.truncate(place),
            false => forged.results.applied[place] ^= 1,
        }
        forged.header.results = forged.results.hash();
        forged.effects(&net.world.network).for_each(drop);
        assert!(before.clone().replay(&forged).is_err(), "byte {place}");
    }
}
