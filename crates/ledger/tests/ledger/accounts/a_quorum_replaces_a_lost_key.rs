//! From protocol 3 on, the admins of a quorum can sign in the place of an account's key, but only to replace it,
//! and only once it has been silent for 30 days after their notice.

use trellis_ledger::accounts::{Act, Action, Append, NOTICE_MS};
use trellis_ledger::trust::Change;
use trellis_ledger::*;

use super::network::*;
use crate::world::key;

const QUORUM: [&str; 4] = ["heir", "north", "east", "south"];

fn at_protocol(protocol: u16) -> Network {
    let mut net = Network::at_protocol(protocol);
    net.set_up();
    net
}

fn notice(net: &Network, signers: &[&str]) -> Payment {
    notice_to(net, "north", signers)
}

fn notice_to(net: &Network, name: &str, signers: &[&str]) -> Payment {
    let (account, act) = (
        net.address(name),
        Act::Append(Append::notice(net.account(name).basis())),
    );
    net.sign(Action { account, act }, signers)
}

/// The next ledger then closes `wait_ms` after the last.
fn wait(net: &mut Network, wait_ms: u64) {
    let close_time_ms = net.state().tip().close_time_ms + wait_ms - GAP_MS;
    let proposal = net.state().propose(&key("east-1"), close_time_ms, &[]);
    net.world.apply(proposal, Vec::new());
}

/// North's account has been silent since a notice, so that the next ledger closes `wait_ms` after that.
fn after_notice(wait_ms: u64) -> Network {
    let mut net = at_protocol(3);
    assert!(net.takes(&notice(&net, &QUORUM[1..])));
    wait(&mut net, wait_ms);
    net
}

fn recovery(net: &Network, admin: &str, signers: &[&str]) -> Payment {
    net.sign(net.rekeying("north", 1, "heir", admin), signers)
}

#[test]
fn the_new_key_then_signs_for_the_account_and_the_lost_one_does_not() {
    let mut net = after_notice(NOTICE_MS);
    let recovery = recovery(&net, "north", &QUORUM);
    assert!(net.takes(&recovery));
    net.refuse(&recovery, Rejection::AlreadyDone);
    net.refuse(&net.append("north", vec![]), Rejection::WrongAccountKey);
    assert!(net.takes(&net.sign(net.append_action("north", |_| {}), &["heir"])));
}

#[test]
fn it_takes_both_the_sponsor_and_a_quorum() {
    let net = after_notice(NOTICE_MS);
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
fn an_account_whose_sponsor_was_expelled_replaces_its_key_with_a_quorum() {
    let mut net = at_protocol(3);
    net.pass(Change::Expel(vec!["south".into()]), &[]);
    net.accept(&[]);
    let action = || net.rekeying("south", 1, "heir", "north");
    let too_few = net.sign(action(), &["heir", "north", &signer("south")]);
    net.refuse(&too_few, Rejection::NoSponsor);
    let signers = ["heir", "north", "east", "west", &signer("south")];
    net.refuse(
        &net.sign(action(), &signers[..4]),
        Rejection::WrongAccountKey,
    );
    let replacement = net.sign(action(), &signers);
    assert!(net.takes(&replacement));
}

#[test]
fn a_lost_key_whose_sponsor_was_expelled_needs_only_the_quorum_and_its_notice() {
    let mut net = at_protocol(3);
    net.pass(Change::Expel(vec!["south".into()]), &[]);
    net.accept(&[]);
    let signers = ["heir", "north", "east", "west"];
    assert!(net.takes(&notice_to(&net, "south", &signers[1..])));
    wait(&mut net, NOTICE_MS);
    let action = || net.rekeying("south", 1, "heir", "north");
    net.refuse(&net.sign(action(), &signers[..3]), Rejection::NoSponsor);
    let recovery = net.sign(action(), &signers);
    assert!(net.takes(&recovery));
}

#[test]
fn protocol_2_still_demands_the_present_key() {
    let net = at_protocol(2);
    net.refuse(&notice(&net, &QUORUM), Rejection::WrongAccountKey);
    net.refuse(
        &recovery(&net, "north", &QUORUM),
        Rejection::WrongAccountKey,
    );
}

#[test]
fn no_quorum_takes_an_account_whose_holder_has_had_too_little_time_or_has_objected() {
    let mut objected = after_notice(NOTICE_MS);
    assert!(objected.takes(&objected.append("north", vec![])));
    let [early, lapsed] = [NOTICE_MS - 1, 2 * NOTICE_MS + 1].map(after_notice);
    for net in [at_protocol(3), early, lapsed, objected] {
        net.refuse(
            &recovery(&net, "north", &QUORUM),
            Rejection::WrongAccountKey,
        );
    }
}

#[test]
fn a_notice_takes_a_quorum_and_no_second_one_follows_it() {
    let (fresh, noticed) = (at_protocol(3), after_notice(NOTICE_MS));
    fresh.refuse(&notice(&fresh, &QUORUM[..3]), Rejection::WrongAccountKey);
    let with_records = fresh.sign(fresh.append_action("north", |_| {}), &QUORUM);
    fresh.refuse(&with_records, Rejection::WrongAccountKey);
    noticed.refuse(&notice(&noticed, &QUORUM), Rejection::WrongAccountKey);
}
