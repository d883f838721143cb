//! What a peer said on one link must not pass for the word of the process that opens the next.

use trellis_ledger::{Hash, Seal};

use super::old_ledgers_are_read_elsewhere::replica_of;
use super::{PEERS, TestNode, key, secret};
use crate::{Effect, Input, Message, Scheduler, Source};

#[test]
fn a_peer_that_restarts_within_one_turn_is_shown_its_seal() {
    let (mut node, from) = (TestNode::new(), key(PEERS[0]));
    let header = node.close(Vec::new()).header.clone();
    let seal = Seal::sign(&node.network(), &secret(PEERS[0]), &header);
    let said = |message| Input::Message { from, message };
    let (mut replica, mut scheduler, now) = (replica_of(&node), Scheduler::default(), node.now);
    for input in [
        said(Message::Closed {
            header,
            seal: Some(seal),
        }),
        Input::LinkDown(from),
        Input::LinkUp(from),
        said(Message::RecoveryRequest {
            requester: from,
            nonce: Hash([1; 32]),
            unreached: Vec::new(),
        }),
    ] {
        scheduler.push(replica.shares(now), Source::of(&input), input);
    }
    while let Some(input) = scheduler.pop(replica.shares(now)) {
        replica.handle(now, input).unwrap();
    }
    let shows_it = |it: &Effect| matches!(it, Effect::Send { message: Message::Seals { seals, .. }, .. } if *seals == [seal]);
    assert!(replica.advance(now).unwrap().iter().any(shows_it));
}
