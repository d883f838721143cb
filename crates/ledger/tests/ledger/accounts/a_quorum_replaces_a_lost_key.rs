//! From protocol 3 on, the admins of a quorum can sign in the place of an account's key, but only to replace it.

use trellis_ledger::trust::Change;
use trellis_ledger::*;

use super::network::*;

const QUORUM: [&str; 4] = ["heir", "north", "east", "south"];

fn at_protocol(protocol: u16) -> Network {
    let mut net = Network::at_protocol(protocol);
    net.set_up();
    net
}

fn recovery(net: &Network, admin: &str, signers: &[&str]) -> Payment {
    net.sign(net.rekeying("north", 1, "heir", admin), signers)
}

#[test]
fn the_new_key_then_signs_for_the_account_and_the_lost_one_does_not() {
    let mut net = at_protocol(3);
    let recovery = recovery(&net, "north", &QUORUM);
    assert!(net.takes(&recovery));
    net.refuse(&recovery, Rejection::AlreadyDone);
    net.refuse(&net.append("north", vec![]), Rejection::WrongAccountKey);
    assert!(net.takes(&net.sign(net.append_action("north", |_| {}), &["heir"])));
}

#[test]
fn it_takes_both_the_sponsor_and_a_quorum() {
    let net = at_protocol(3);
    for count in 1..QUORUM.len() {
        let too_few = recovery(&net, "north", &QUORUM[..count]);
        net.refuse(&too_few, Rejection::WrongAccountKey);
    }
    let others = ["heir", "east", "south", "west"];
    net.refuse(&recovery(&net, "east", &others), Rejection::NoSponsor);
    // A mandate that the sponsor gave for an ordinary replacement is no consent to this.
    net.refuse(
        &recovery(&net, "north", &others),
        Rejection::WrongAccountKey,
    );
    let append = net.sign(net.append_action("north", |_| {}), &QUORUM);
    net.refuse(&append, Rejection::WrongAccountKey);
}

#[test]
fn an_account_whose_sponsor_was_expelled_needs_only_the_quorum() {
    let mut net = at_protocol(3);
    net.pass(Change::Expel(vec!["south".into()]), &[]);
    net.accept(&[]);
    let action = || net.rekeying("south", 1, "heir", "north");
    let too_few = net.sign(action(), &["heir", "north", &signer("south")]);
    net.refuse(&too_few, Rejection::NoSponsor);
    let recovery = net.sign(action(), &["heir", "north", "east", "west"]);
    assert!(net.takes(&recovery));
}

#[test]
fn protocol_2_still_demands_the_present_key() {
    let net = at_protocol(2);
    net.refuse(
        &recovery(&net, "north", &QUORUM),
        Rejection::WrongAccountKey,
    );
}
