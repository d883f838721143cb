//! No message makes the replica's own thread read an old ledger, and each is answered all the same.

use super::{PEERS, TestNode, key};
use crate::{Effect, Input, Journal, Message, Recovered, Replica};

const OLD: u64 = 20;

/// What a node with 500 ledgers says to a peer's message, which is given the header of an old one.
fn replies_to(message: impl Fn(trellis_ledger::Header) -> Message) -> Vec<Message> {
    let mut node = TestNode::new();
    let ledgers = Vec::from_iter((0..500).map(|_| node.close(Vec::new())));
    let recovered = Recovered {
        state: node.view().state.clone(),
        batches: Vec::new(),
        proposals: Vec::new(),
        journal: Some(Journal::default()),
    };
    let (config, store, now) = (node.view().config.clone(), node.store.clone(), node.now);
    let mut replica = Replica::start(config, Box::new(store.clone()), recovered, now).unwrap();
    let from = key(PEERS[0]);
    replica.handle(now, Input::LinkUp(from)).unwrap();
    replica.advance(now).unwrap();

    let message = message(ledgers[OLD as usize - 1].header.clone());
    let (mut inputs, mut replies) = (vec![Input::Message { from, message }], Vec::new());
    while let Some(input) = inputs.pop() {
        let before = store.reads();
        replica.handle(now, input).unwrap();
        assert_eq!(store.reads(), before, "the replica read its log");
        for effect in replica.advance(now).unwrap() {
            match effect {
                Effect::Recall(it) => inputs.push(Input::Recalled(Box::new(it.read(&store)))),
                Effect::Send { message, .. } => replies.push(message),
                _ => {}
            }
        }
    }
    replies
}

fn seals_the_old_ledger(reply: &Message) -> bool {
    match reply {
        Message::Seals { header, seals } => header.sequence == OLD && !seals.is_empty(),
        Message::Closed { header, seal } => header.sequence == OLD && seal.is_some(),
        _ => false,
    }
}

#[test]
fn old_seals_are_served_without_a_read_on_the_replicas_thread() {
    let waiting = |unheard| Message::Waiting { slot: OLD, unheard };
    for request in [
        Message::WantSeals(OLD),
        Message::WantSeal(OLD),
        waiting(Vec::new()),
        waiting(vec![key(PEERS[1])]),
    ] {
        let replies = replies_to(|_| request.clone());
        assert!(replies.iter().any(seals_the_old_ledger), "{request:?}");
    }
}

#[test]
fn old_certificates_are_looked_for_without_a_read_on_the_replicas_thread() {
    replies_to(|_| Message::WantCommits(OLD));
    replies_to(|_| Message::WantCertificates {
        slot: OLD,
        progress: vec![Default::default(); 4],
        silent: Vec::new(),
    });
}

#[test]
fn an_old_tip_of_another_chain_is_noticed_without_a_read_on_the_replicas_thread() {
    let replies = replies_to(|mut header| {
        header.close_time_ms += 1;
        Message::Closed { header, seal: None }
    });
    assert!(replies.contains(&Message::WantSeals(OLD)));
}
