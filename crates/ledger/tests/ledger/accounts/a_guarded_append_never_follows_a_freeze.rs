use trellis_ledger::accounts::*;
use trellis_ledger::trust::{Change, Notice, Restart};
use trellis_ledger::*;

use super::network::*;
use crate::world::*;

const TOO_LATE: Rejection = Rejection::FreezeSince { asset: EUR };

fn network(protocol: u16) -> Network {
    let mut net = Network::at_protocol(protocol);
    net.set_up();
    net
}

/// By a writer that has posted every ledger.
pub fn guarded(net: &Network, asset: AssetId) -> Payment {
    let since_ms = net.state().tip().close_time_ms;
    net.append("north", vec![Step::Guard { asset, since_ms }])
}

pub fn freeze(net: &Network, frozen: bool) -> Payment {
    let (asset, owner) = (EUR, key("a customer").public());
    net.order(
        "east",
        Vec::new(),
        vec![Freeze {
            asset,
            owner,
            frozen,
        }],
    )
}

#[test]
fn that_its_author_had_not_seen_even_if_the_owner_is_thawed_again() {
    let mut net = network(GUARDS_PROTOCOL);
    let [stale, in_another_asset] = [EUR, USD].map(|asset| guarded(&net, asset));
    for frozen in [true, false] {
        net.accept(&[freeze(&net, frozen)]);
        net.refuse(&stale, TOO_LATE);
        assert_eq!(net.judge(&guarded(&net, EUR)), Ok(()));
    }
    net.accept(&[in_another_asset]);
}

#[test]
fn within_one_ledger_either() {
    let net = network(GUARDS_PROTOCOL);
    let (append, freeze) = (guarded(&net, EUR), freeze(&net, true));
    let results = net.clone().close(&[freeze.clone(), append.clone()]).results;
    assert!(results.is_applied(0) && !results.is_applied(1));
    net.clone().accept(&[append, freeze]);
}

#[test]
fn but_it_may_follow_a_thaw() {
    let mut net = network(GUARDS_PROTOCOL);
    net.accept(&[freeze(&net, true)]);
    let append = guarded(&net, EUR);
    net.accept(&[freeze(&net, false), append]);
}

/// The author's books have a thaw from ledgers that the restart gives up.
#[test]
fn nor_a_restart_even_in_the_ledger_that_carries_it() {
    let mut net = network(GUARDS_PROTOCOL);
    net.accept(&[freeze(&net, true)]);
    let mut lost = net.clone();
    lost.accept(&[freeze(&lost, false)]);
    let since_ms = lost.state().tip().close_time_ms;
    let stale = net.append(
        "north",
        vec![Step::Guard {
            asset: EUR,
            since_ms,
        }],
    );
    net.accept(&[]);
    assert_eq!(net.judge(&stale), Ok(()));

    let names = |names: [&str; 2]| names.map(String::from).into();
    let (survivors, gone) = (names(["north", "east"]), names(["south", "west"]));
    let restart = Restart::propose(net.state().roster(), 0, survivors, gone, &|| true);
    let occasion = net.state().governance().occasion();
    let edit = restart.into_edit(net.world.network, 1, Some(occasion));
    let signed = (edit.unsigned().signed_by(&key("north"))).signed_by(&key("east"));
    let mut batches = net.batches("north-1", std::slice::from_ref(&stale));
    batches.push(
        net.world
            .batch("east-1", vec![Notice::Edit(signed.into())], &[]),
    );
    assert!(!net.close_batches(batches).results.is_applied(0));
    assert_eq!(net.judge(&stale), Err(TOO_LATE));
    assert_eq!(net.judge(&guarded(&net, EUR)), Ok(()));
}

#[test]
fn a_copy_of_one_that_came_in_time_is_known_as_such() {
    let mut net = network(GUARDS_PROTOCOL);
    let append = guarded(&net, EUR);
    net.accept(&[append.clone(), freeze(&net, true)]);
    net.refuse(&append, Rejection::AlreadyDone);
}

#[test]
fn no_earlier_protocol_takes_one_and_a_freeze_from_that_time_still_counts() {
    let mut net = network(GUARDS_PROTOCOL - 1);
    let stale = guarded(&net, EUR);
    net.refuse(&stale, Rejection::NewerFormat { format: 4 });
    net.accept(&[freeze(&net, true)]);
    let mut charter = net.state().rulebook().charter.clone();
    charter.protocol = GUARDS_PROTOCOL;
    net.pass(Change::Amend(Amendment::SetCharter(charter)), &[]);
    net.refuse(&stale, TOO_LATE);
    net.accept(&[guarded(&net, EUR)]);
}

#[test]
fn headers_commit_to_the_last_freeze_and_their_proofs_read_as_before() {
    let mut net = network(GUARDS_PROTOCOL);
    net.accept(&[freeze(&net, true)]);
    assert!(SealedAccounts::of(net.state()).open().is_some());
    let lists = trust::SealedMotions::of(net.state()).frozen_lists();
    assert!(lists.unwrap().contains_key(&EUR));
    let mut stored = encode(net.state());
    let entry = encode(&(1u32, EUR, net.state().tip().close_time_ms));
    let at = stored.windows(entry.len()).rposition(|it| it == entry);
    stored[at.unwrap() + entry.len() - 1] ^= 1;
    assert!(borsh::from_slice::<State>(&stored).is_err());
}
