use tokio::io::{AsyncReadExt, AsyncWriteExt};
use trellis_ledger::{Batch, Hash, Output, PaymentBuilder, Signature};
use trellis_replica::{Channel, Message};

use super::peer::{NETWORK, NOWHERE, Peer, free_address, key, linked_pair, roster};
use crate::links::compression::COMPRESSED;
use crate::links::handshake::{Connection, Handshaker};
use crate::links::tls::PACKING;

/// Its payments differ only in their inputs and signatures.
fn batch() -> Message {
    let output = Output {
        owner: key(3).public(),
        asset: 0,
        amount: 1,
    };
    let payment = |input| {
        let draft = PaymentBuilder {
            inputs: vec![input],
            outputs: vec![output; 5],
            ..PaymentBuilder::default()
        };
        draft.sign(&NETWORK, &[&key(3)]).unwrap().bytes().to_vec()
    };
    let payments = (0..20).flat_map(payment).collect();
    Message::Batch(Batch::sign(&NETWORK, &key(1), 1, Vec::new(), payments).unwrap())
}

/// Node 1, and the bare connections of a node 2 that has dialled it.
async fn dialled_by(handshaker: Handshaker) -> (Peer, Vec<Connection>) {
    let address = free_address();
    let roster = roster(&[(1, &address), (2, NOWHERE)]);
    let (one, mut link) = (Peer::start(1, &roster), Vec::new());
    for channel in Channel::ALL {
        link.push(handshaker.dial(&address, 1, channel).await.unwrap());
    }
    let one = blocking(one, |one| one.until_linked(key(2).public())).await;
    (one, link)
}

async fn blocking(mut peer: Peer, wait: fn(&mut Peer)) -> Peer {
    let waiting = tokio::task::spawn_blocking(move || {
        wait(&mut peer);
        peer
    });
    waiting.await.unwrap()
}

async fn prefix_of_a_batch_for(handshaker: Handshaker) -> u32 {
    let (one, mut link) = dialled_by(handshaker).await;
    one.links.table.send(vec![key(2).public()], batch());
    let lanes = &mut link[Channel::Lanes as usize].stream;
    lanes.read_u32_le().await.unwrap()
}

#[test]
fn a_packed_batch_arrives_as_it_was_sent() {
    let (one, mut two) = linked_pair();
    one.send(&two, batch());
    assert_eq!(two.next_message().1, batch());
}

#[tokio::test]
async fn a_batch_is_packed_only_for_a_peer_that_says_that_it_can_unpack() {
    let (length, two) = (batch().encode().len() as u32, || {
        Handshaker::new(NETWORK, &key(2)).unwrap()
    });
    assert_eq!(
        prefix_of_a_batch_for(two().unable_to_unpack()).await,
        length
    );
    let prefix = prefix_of_a_batch_for(two()).await;
    assert!((COMPRESSED..COMPRESSED + length / 2).contains(&prefix));
}

#[tokio::test]
async fn a_frame_that_would_unpack_to_more_than_its_channel_allows_ends_the_link() {
    let (one, mut link) = dialled_by(Handshaker::new(NETWORK, &key(2)).unwrap()).await;
    let lanes = &mut link[Channel::Lanes as usize].stream;
    let too_long = Channel::Lanes.max_message_bytes() as u32 + 1;
    for length in [COMPRESSED | 100, too_long] {
        lanes.write_u32_le(length).await.unwrap();
    }
    lanes.flush().await.unwrap();
    // The frame's own bytes never come, and the link's silence would end it only much later.
    let ended = tokio::time::timeout(std::time::Duration::from_secs(8), lanes.read_u8());
    assert!(ended.await.unwrap().is_err());
    drop(one);
}

/// The frames of release 0.3.0, which are never recorded anew.
#[tokio::test]
async fn a_packed_batch_and_an_early_seal_are_pinned() {
    assert_eq!(PACKING, b"trellis-lz4");
    let (mut one, mut link) = dialled_by(Handshaker::new(NETWORK, &key(2)).unwrap()).await;
    let early_seal = Message::EarlySeal {
        sequence: 5,
        header: Hash([6; 32]),
        signature: Signature([7; 64]),
    };
    let frames = include_str!("frames.txt").trim_end().split_once('\n');
    let (packed, compressed) = frames.unwrap();
    for (message, frame) in [(batch(), packed), (early_seal, compressed)] {
        let stream = &mut link[message.channel() as usize].stream;
        stream
            .write_all(&hex::decode(frame).unwrap())
            .await
            .unwrap();
        stream.flush().await.unwrap();
        let heard = tokio::task::spawn_blocking(move || (one.next_message().1, one));
        let found;
        (found, one) = heard.await.unwrap();
        assert_eq!(found, message);
    }
}
