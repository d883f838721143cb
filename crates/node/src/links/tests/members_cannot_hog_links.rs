use std::time::{Duration, Instant};

use tokio::io::AsyncWriteExt;
use trellis_ledger::Hash;
use trellis_replica::{Channel, Input, Message};

use super::peer::{NETWORK, NOWHERE, PATIENCE, Peer, free_address, key, linked_pair, roster};
use crate::NodeConfig;
use crate::inbox::{Entry, Item};
use crate::links::handshake::Handshaker;

/// A busy machine only makes it take longer.
#[test]
fn long_messages_use_up_a_peers_rate_by_their_length() {
    let ((one, mut two), began) = (linked_pair(), Instant::now());
    for _ in 0..24 {
        one.send(&two, Message::WantBatches(vec![Hash::default(); 8 << 10]));
        two.next_message();
    }
    assert!(
        began.elapsed() > Duration::from_secs(1),
        "6 MiB of votes came in {:?}",
        began.elapsed()
    );
}

#[test]
fn a_member_that_dials_over_and_over_gets_a_few_links() {
    let (address, began) = (free_address(), Instant::now());
    let member = Peer::start(1, &roster(&[(1, &address), (2, NOWHERE)]));
    let (runtime, handshaker) = (
        tokio::runtime::Runtime::new().unwrap(),
        Handshaker::new(NETWORK, &key(2)).unwrap(),
    );
    for link_id in 0..100 {
        let _held = Channel::ALL
            .map(|channel| runtime.block_on(handshaker.dial(&address, link_id, channel)));
    }
    let mut inputs = Vec::new();
    member.links.receive(Instant::now(), &mut inputs);
    let links = inputs
        .iter()
        .filter(|entry| matches!(entry.item, Item::Input(Input::LinkUp(_))))
        .count() as u64;
    assert!(
        (1..=12 + began.elapsed().as_secs()).contains(&links),
        "it got {links} links"
    );
}

#[test]
fn a_node_whose_address_another_has_claimed_is_still_dialled() {
    let (ours, claimed) = (free_address(), free_address());
    let mut config = NodeConfig::new(NETWORK);
    config.links.listen = Some("127.0.0.1:0".parse().unwrap());
    let map = roster(&[(1, &ours), (2, &claimed), (3, &claimed)]);
    let (mut one, squatter) = (
        Peer::start(1, &map),
        Peer::configured(2, Some(map), &config),
    );
    one.until_linked(squatter.key);
    let victim = Peer::start(3, &roster(&[(1, NOWHERE), (3, &claimed)]));
    one.until_linked(victim.key);
}

#[test]
fn a_new_link_brings_no_new_share_of_the_inbox() {
    let address = free_address();
    let member = Peer::start(1, &roster(&[(1, &address), (2, NOWHERE)]));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let handshaker = Handshaker::new(NETWORK, &key(2)).unwrap();
    let bytes = Message::Handoff(Vec::new()).encode();
    let frames = [&(bytes.len() as u32).to_le_bytes()[..], &bytes]
        .concat()
        .repeat(200);
    // The entries are held and never handled, as by a replica that is stuck.
    let (deadline, mut held) = (Instant::now() + PATIENCE, Vec::new());
    let messages = |held: &[Entry]| {
        let is_message = |it: &&Entry| matches!(it.item, Item::Input(Input::Message { .. }));
        held.iter().filter(is_message).count()
    };
    for link_id in 0..3 {
        let mut link = Channel::ALL.map(|channel| {
            runtime
                .block_on(handshaker.dial(&address, link_id, channel))
                .unwrap()
        });
        let lanes = &mut link[Channel::Lanes as usize].stream;
        runtime.block_on(lanes.write_all(&frames)).unwrap();
        runtime.block_on(lanes.flush()).unwrap();
        let until = Instant::now() + Duration::from_millis(300);
        while Instant::now() < until || messages(&held) < 128 && Instant::now() < deadline {
            member.links.receive(until, &mut held);
        }
    }
    assert_eq!(messages(&held), 128);
}
