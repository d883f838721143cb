//! A block that waits for a ledger outlasts every earlier change of its customer's controls, and no later one.

use trellis_books::records::{Controls, Rules, Setting};
use trellis_books::{Asked, Authority, Change, Credential, Decision, Grounds, Request, Stamp};
use trellis_ledger::Hash;

use crate::network::*;
use crate::scene::*;

fn setting(it: &mut Scene, controls: Controls) -> Request {
    it.at(NORTH).changing(Change::Controls(controls))
}

fn anns_controls(it: &mut Scene) -> Controls {
    let row = it.at(NORTH).books.tables.customers.get(&text("ann"));
    row.unwrap().controls.clone()
}

#[test]
fn an_earlier_change_that_lands_first_drops_no_block_and_keeps_its_limits() {
    for was_blocked in [false, true] {
        let mut it = Scene::new();
        it.change(NORTH, Change::Controls(controls("ann", was_blocked, &[])));
        let earlier = setting(&mut it, controls("ann", false, &[usd(5)]));
        let block = setting(&mut it, controls("ann", true, &[]));
        let in_flight = it.at(NORTH).write(&[earlier]);
        assert_eq!(it.at(NORTH).decide(&[block]).0, [Decision::Wait]);
        it.accept(&[in_flight]);

        let unasked = it.at(NORTH).decide(&[]).1;
        it.accept(&[unasked.expect("the block is recorded")]);
        assert_eq!(anns_controls(&mut it), controls("ann", true, &[usd(5)]));
        assert!(it.at(NORTH).decide(&[]).1.is_none());
    }
}

#[test]
fn a_block_that_was_posted_and_lifted_does_not_come_back_at_a_copy_that_lagged() {
    let mut it = Scene::new();
    let block = setting(&mut it, controls("ann", true, &[]));
    let mut lagging = it.at(NORTH).clone();
    it.accept(&[lagging.write(&[block])]);
    it.change(NORTH, Change::Controls(controls("ann", false, &[])));
    lagging.catch_up(&it.net).unwrap();
    assert!(lagging.decide(&[]).1.is_none());
    assert!(!lagging.writer.owes_blocks());
}

#[test]
fn a_block_that_lagging_books_took_from_a_revoked_token_is_given_up() {
    let with_secret = |secret| {
        let mut setting = policy(Rules::default());
        if let Setting::Policy(it) = &mut setting {
            let grant = it.tokens.get_mut(&text("officer")).unwrap();
            (grant.hash, grant.scopes) = (Hash([secret; 32]), vec![text("review")]);
        }
        setting
    };
    for (secret, is_recorded) in [(1, true), (2, false)] {
        let mut it = Scene::new();
        it.set(NORTH, with_secret(1));
        let request = setting(&mut it, controls("ann", true, &[usd(999)]));
        let mut lagging = it.at(NORTH).clone();
        it.set(NORTH, with_secret(secret));
        let token = Credential {
            name: text("officer"),
            secret: Some(Hash([1; 32])),
            scopes: [].into(),
        };
        let grounds = Grounds::new(Authority::Token(token), Stamp::default());
        let (_, stale) = lagging.decide_on_grounds(&[Asked { request, grounds }]);
        it.net.close(stale.as_slice());
        lagging.catch_up(&it.net).unwrap();
        assert_eq!(lagging.decide(&[]).1.is_some(), is_recorded);
        assert_eq!(lagging.writer.owes_blocks(), is_recorded);
    }
}
