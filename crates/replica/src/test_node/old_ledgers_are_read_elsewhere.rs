//! No message makes the replica's own thread read an old ledger, and each is answered all the same.

use trellis_ledger::trust::{Change, Node, Role};
use trellis_scp::{Ballot, Statement, Value};

use super::{ME, PEERS, TestNode, key, secret};
use crate::{Effect, Envelope, Input, Journal, Message, Recovered, Replica, SlotSummary, Summary};

const OLD: u64 = 20;

/// What a node with 500 ledgers says to a peer's message, which is given the header of an old one.
fn replies_to(message: impl Fn(trellis_ledger::Header) -> Message) -> Vec<Message> {
    let mut node = TestNode::new();
    let ledgers = Vec::from_iter((0..500).map(|_| node.close(Vec::new())));
    replies_of(&node, message(ledgers[OLD as usize - 1].header.clone()))
}

/// A replica on the node's store, with a link to the first peer.
pub(super) fn replica_of(node: &TestNode) -> Replica {
    replica_with(node, Journal::default())
}

pub(super) fn replica_with(node: &TestNode, journal: Journal) -> Replica {
    let recovered = Recovered {
        state: node.view().state.clone(),
        batches: Vec::new(),
        proposals: Vec::new(),
        journal: Some(journal),
    };
    let (config, store, now) = (node.view().config.clone(), node.store.clone(), node.now);
    let mut replica = Replica::start(config, Box::new(store), recovered, now).unwrap();
    replica.handle(now, Input::LinkUp(key(PEERS[0]))).unwrap();
    replica.advance(now).unwrap();
    replica
}

fn replies_of(node: &TestNode, message: Message) -> Vec<Message> {
    let (mut replica, store, now) = (replica_of(node), node.store.clone(), node.now);
    let from = key(PEERS[0]);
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

fn old_summary() -> Message {
    let slots = vec![SlotSummary::new(true, Default::default()); 4];
    Summary::new(OLD, &[key(PEERS[1])], &[key(ME)], slots).into()
}

#[test]
fn old_seals_are_served_without_a_read_on_the_replicas_thread() {
    for request in [
        Message::WantSeals(OLD),
        Message::WantSeal(OLD),
        Summary::bare(OLD).into(),
        old_summary(),
    ] {
        let replies = replies_to(|_| request.clone());
        assert!(replies.iter().any(seals_the_old_ledger), "{request:?}");
    }
}

#[test]
fn old_certificates_are_looked_for_without_a_read_on_the_replicas_thread() {
    replies_to(|_| Message::WantCommits(OLD));
    replies_to(|_| old_summary());
}

#[test]
fn an_old_tip_of_another_chain_is_noticed_without_a_read_on_the_replicas_thread() {
    let replies = replies_to(|mut header| {
        header.close_time_ms += 1;
        Message::Closed { header, seal: None }
    });
    assert!(replies.contains(&Message::WantSeals(OLD)));
}

#[test]
fn an_old_commit_is_served_without_a_read_on_the_replicas_thread() {
    let mut node = TestNode::new();
    let ledgers = Vec::from_iter((0..500).map(|_| node.close(Vec::new())));
    let ledger = &ledgers[OLD as usize - 1];
    let value = Value(ledger.header.value.0);
    let statement = Statement::Commit(Ballot { round: 1, value });
    let vote = |peer| {
        let id = node.view().roster().validator(&key(peer)).unwrap();
        Envelope::sign(&node.network(), &secret(peer), OLD, 0, statement).signed_by(id)
    };
    (node.store).keep_certificate(OLD, PEERS.into_iter().map(vote).collect());
    let inner = ledger.proposal.value.inner_hash();
    let replies = replies_of(&node, Message::WantCommits(OLD));
    let is_served = |it: &Message| matches!(it, Message::Commits(all) if all[0].inner == inner);
    assert!(replies.iter().any(is_served));
}

#[test]
fn an_old_change_of_keys_is_served_without_a_read_on_the_replicas_thread() {
    let mut node = TestNode::new();
    let put = Node::new("c", "c-1", Role::Validator, "x:1", &secret("c anew"));
    let signed = node.edit("c", Change::PutNode(put.clone())).unsigned();
    node.enact("c", Change::PutNode(put));
    let sequence = node.view().state.map_changes()[0].0.sequence;
    node.store.keep_change_of_keys(sequence, signed.clone());
    (0..500).for_each(|_| drop(node.close(Vec::new())));
    let replies = replies_of(&node, Message::WantLaterEdits { tip: 0 });
    assert!(replies.contains(&Message::LaterEdits(vec![signed])));
}

#[test]
fn old_tips_cause_no_more_reads_than_their_sender_can_pay_for() {
    let mut node = TestNode::new();
    let header = node.close(Vec::new()).header.clone();
    (0..500).for_each(|_| drop(node.close(Vec::new())));
    let (mut replica, from) = (replica_of(&node), key(PEERS[0]));
    let message = Message::Closed { header, seal: None };
    for message in vec![message; 5_000] {
        let input = Input::Message { from, message };
        replica.handle(node.now, input).unwrap();
    }
    let effects = replica.advance(node.now).unwrap();
    let reads = effects.iter().filter(|it| matches!(it, Effect::Recall(_)));
    assert!((1..=2_000).contains(&reads.count()));
}
