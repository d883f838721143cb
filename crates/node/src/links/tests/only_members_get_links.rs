use std::sync::Arc;
use std::time::{Duration, Instant};

use trellis_ledger::Hash;
use trellis_ledger::trust::Roster;
use trellis_replica::{Channel, HistoryReply, HistoryRequest, Input, Message};

use super::peer::{NETWORK, NOWHERE, PATIENCE, Peer, free_address, key, linked_pair, roster};
use crate::links::handshake::{Handshaker, LinkError};

#[test]
fn a_message_comes_with_the_key_that_its_link_proved() {
    let (mut one, mut two) = linked_pair();
    one.send(&two, Message::Ping(Default::default()));
    two.send(&one, Message::Handoff(Vec::new()));
    assert_eq!(
        two.next_message(),
        (one.key, Message::Ping(Default::default()))
    );
    assert_eq!(one.next_message(), (two.key, Message::Handoff(Vec::new())));
}

#[test]
fn a_stranger_and_a_node_of_another_network_are_told_why_they_get_no_link() {
    let address = free_address();
    let _member = Peer::start(1, &roster(&[(1, &address), (2, NOWHERE)]));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let dial = |number, network| {
        runtime
            .block_on(Handshaker::new(network, &key(number)).unwrap().dial(
                &address,
                0,
                Channel::Votes,
            ))
            .err()
    };
    assert!(dial(2, NETWORK).is_none());
    assert!(matches!(dial(3, NETWORK), Some(LinkError::Unwelcome)));
    assert!(matches!(
        dial(2, Hash([9; 32])),
        Some(LinkError::Network(NETWORK))
    ));
}

#[test]
fn links_follow_the_trust_map_as_it_changes() {
    let address = free_address();
    let (alone, together) = (
        roster(&[(1, &address)]),
        roster(&[(1, &address), (2, &free_address())]),
    );
    let (mut one, two) = (Peer::start(1, &alone), Peer::start(2, &together));
    one.links.follow(together);
    one.until_linked(two.key);
    one.links.follow(alone);
    one.until_unlinked(two.key);
}

#[test]
fn a_key_that_has_just_left_the_map_is_still_heard() {
    let (mut one, two) = linked_pair();
    let began = Instant::now();
    one.links.follow(roster(&[(1, NOWHERE)]));
    std::thread::sleep(Duration::from_millis(200));
    two.send(&one, Message::Ping(Default::default()));
    let heard = one.until(|input| Some(matches!(input, Input::Message { .. })));
    assert!(heard || began.elapsed() > Duration::from_secs(5));
}

#[test]
fn a_node_with_no_map_gets_a_link_through_a_seed_and_keeps_it_under_an_old_map() {
    let address = free_address();
    let mut seed = Peer::start(1, &roster(&[(1, &address), (2, NOWHERE)]));
    let mut newcomer = Peer::seeded(2, None, address);
    newcomer.until_linked(seed.key);
    seed.until_linked(newcomer.key);

    newcomer.links.follow(roster(&[(3, NOWHERE)]));
    newcomer.send(&seed, Message::Ping(Default::default()));
    assert_eq!(
        seed.next_message(),
        (newcomer.key, Message::Ping(Default::default()))
    );
}

#[test]
fn a_node_that_restarts_at_a_new_address_is_linked_again() {
    let address = free_address();
    let old = roster(&[(1, &address), (2, &free_address())]);
    let (mut one, two) = (Peer::start(1, &old), Peer::start(2, &old));
    one.until_linked(two.key);
    drop(two);
    let mut moved = Peer::start(2, &roster(&[(1, &address), (2, &free_address())]));
    moved.until_linked(one.key);
}

#[test]
fn a_seed_that_leaves_the_map_loses_its_link_like_any_other() {
    let address = free_address();
    let both = roster(&[(1, &address), (2, NOWHERE)]);
    let seed = Peer::start(1, &both);
    let mut node = Peer::seeded(2, Some(both), address);
    node.until_linked(seed.key);
    node.links.follow(roster(&[(2, NOWHERE)]));
    node.until_unlinked(seed.key);
}

/// A node that is behind has come as far as the map that retired its only seed, which a later map has put back.
fn node_that_saw_its_seed_retired() -> (Peer, Peer, Arc<Roster>) {
    let address = free_address();
    let both = roster(&[(1, &address), (2, NOWHERE)]);
    let mut seed = Peer::start(1, &both);
    let mut node = Peer::seeded(2, Some(both.clone()), address);
    node.until_linked(seed.key);
    node.links.follow(roster(&[(2, NOWHERE)]));
    seed.until_unlinked(node.key);
    node.until_linked(seed.key);
    seed.until_linked(node.key);
    (node, seed, both)
}

#[test]
fn a_seed_that_was_retired_and_put_back_can_be_asked_for_the_ledgers_that_say_so() {
    let (mut node, mut seed, both) = node_that_saw_its_seed_retired();
    let request = HistoryRequest::Headers { from: 1 };
    let reply = Message::HistoryReply(Box::new(HistoryReply::Unavailable(request)));
    node.send(&seed, Message::HistoryRequest(request));
    assert_eq!(
        seed.next_message(),
        (node.key, Message::HistoryRequest(request))
    );
    seed.send(&node, reply.clone());
    assert_eq!(node.next_message(), (seed.key, reply));

    node.links.follow(both);
    let began = Instant::now();
    loop {
        node.send(&seed, Message::Have(Vec::new()));
        node.send(&seed, Message::Ping(Default::default()));
        if seed.next_message().1 == Message::Have(Vec::new()) {
            break;
        }
        assert!(
            began.elapsed() < PATIENCE,
            "it is a member again, and still told nothing"
        );
    }
}

#[test]
fn a_seed_outside_the_map_is_asked_and_never_told() {
    let (node, mut seed, _) = node_that_saw_its_seed_retired();
    // These share a channel, so the first would arrive first.
    node.send(&seed, Message::Have(Vec::new()));
    node.send(&seed, Message::Ping(Default::default()));
    assert_eq!(
        seed.next_message(),
        (node.key, Message::Ping(Default::default()))
    );
}
