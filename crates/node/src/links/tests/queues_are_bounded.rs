use std::time::{Duration, Instant};

use trellis_ledger::Hash;
use trellis_replica::{Channel, Envelope, HistoryReply, HistoryRequest, Message};
use trellis_scp::{Statement, Value};

use super::peer::{NETWORK, key, linked_pair};
use crate::links::compression::{COMPRESSED, decompress};
use crate::links::outbox::{Frame, LENGTH_BYTES, Outbox};

fn statement(author: u8, slot: u64, serial: u32) -> Message {
    Message::Statement(Envelope::sign(
        &NETWORK,
        &key(author),
        slot,
        serial,
        Statement::Accept(Value([0; 32])),
    ))
}

fn push(outbox: &Outbox, message: &Message, delay: Duration) -> bool {
    outbox.push(
        Frame::new(message, &key(1).public()),
        tokio::time::Instant::now(),
        delay,
    )
}

/// What node 1 would write if it had queued these while its socket was blocked.
async fn written(messages: &[Message], delay: Duration) -> Vec<Message> {
    let (outbox, mut written) = (Outbox::new(Channel::Votes), Vec::new());
    messages
        .iter()
        .for_each(|message| assert!(push(&outbox, message, delay)));
    while outbox.bytes() > 0 {
        let mut rest = &outbox.next().await.0[..];
        while let Some((length, after)) = rest.split_first_chunk::<LENGTH_BYTES>() {
            let body;
            let prefix = u32::from_le_bytes(*length);
            (body, rest) = after.split_at((prefix & !COMPRESSED) as usize);
            let expanded =
                (prefix & COMPRESSED != 0).then(|| decompress(body, &key(1).public()).unwrap());
            written.push(Message::decode(expanded.as_deref().unwrap_or(body)).unwrap());
        }
    }
    written
}

#[tokio::test(start_paused = true)]
async fn a_newer_statement_replaces_only_an_unsent_one_of_the_same_author_and_slot() {
    let queued = [
        statement(1, 4, 9),
        statement(1, 5, 1),
        statement(2, 5, 1),
        statement(2, 5, 2),
        statement(1, 5, 2),
    ];
    let kept = [0, 2, 3, 4].map(|place| queued[place].clone());
    assert_eq!(written(&queued, Duration::ZERO).await, kept);
    assert_eq!(written(&queued, Duration::from_millis(50)).await, queued);
}

/// A node often votes to prepare and to commit in one turn, and its peers need both.
#[tokio::test(start_paused = true)]
async fn a_statement_replaces_none_of_another_kind() {
    use trellis_scp::{Ballot, Statement, Value};
    let (round, value) = (1, Value([7; 32]));
    let mut queued = [statement(1, 5, 1), statement(1, 5, 2)];
    for (message, kind) in queued
        .iter_mut()
        .zip([Statement::Prepare, Statement::Commit])
    {
        if let Message::Statement(envelope) = message {
            envelope.statement = kind(Ballot { round, value });
        }
    }
    assert_eq!(written(&queued, Duration::ZERO).await, queued);
}

#[tokio::test(start_paused = true)]
async fn a_full_outbox_drops_all_but_the_newest_own_statement() {
    let (outbox, filler) = (
        Outbox::new(Channel::Votes),
        Message::WantBatches(vec![Hash::default(); 1_000]),
    );
    assert!(push(&outbox, &statement(1, 5, 1), Duration::ZERO));
    assert_eq!(
        (0..100)
            .filter(|_| push(&outbox, &filler, Duration::ZERO))
            .count(),
        33
    );
    assert!(push(&outbox, &statement(1, 5, 2), Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn an_answer_is_queued_again_only_once_it_has_been_written() {
    let outbox = Outbox::new(Channel::History);
    let ask = |index| {
        let reply = HistoryReply::GenesisChunk(index, vec![0; 1 << 20]);
        assert!(push(
            &outbox,
            &Message::HistoryReply(Box::new(reply)),
            Duration::ZERO
        ));
        outbox.bytes() >> 20
    };
    assert_eq!([1, 2, 1].map(ask), [1, 2, 2]);
    outbox.next().await;
    assert_eq!(ask(1), 1, "it is being written");
    outbox.next().await;
    assert_eq!(ask(1), 1, "the first copy may have been of no use");
}

#[test]
fn a_flood_takes_a_bounded_part_of_each_turn_and_leaves_other_channels_open() {
    let (one, two) = linked_pair();
    (0..1_000).for_each(|number| one.send(&two, Message::WantSeal(number)));
    one.send(&two, Message::Handoff(Vec::new()));
    // The entries are held and never handled, as by a replica that is stuck.
    let (deadline, mut held) = (Instant::now() + Duration::from_secs(60), Vec::new());
    while held.len() < 128 + 1 && Instant::now() < deadline {
        two.links.receive(deadline, &mut held);
    }
    two.links
        .receive(Instant::now() + Duration::from_millis(200), &mut held);
    assert_eq!(held.len(), 128 + 1);
}

#[test]
fn history_that_nobody_asked_for_never_reaches_the_replica() {
    let (mut one, mut two) = linked_pair();
    let reply = |index| {
        Message::HistoryReply(Box::new(HistoryReply::GenesisChunk(
            index,
            vec![0; 1 << 20],
        )))
    };
    one.send(
        &two,
        Message::HistoryRequest(HistoryRequest::GenesisChunk(1)),
    );
    two.next_message();
    two.send(&one, reply(1));
    two.send(&one, reply(2));
    assert!(one.next_message().1 == reply(1));

    let mut later = Vec::new();
    one.links
        .receive(Instant::now() + Duration::from_millis(300), &mut later);
    assert!(later.is_empty());
}
