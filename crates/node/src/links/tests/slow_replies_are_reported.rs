//! The replica goes on waiting for history only if it is told that a reply is still arriving.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use trellis_replica::{Channel, HistoryRequest, Input, Message};

use super::peer::{NETWORK, NOWHERE, Peer, free_address, key, roster};
use crate::links::handshake::Handshaker;

#[test]
fn the_replica_hears_of_a_reply_long_before_its_last_byte() {
    let (address, holder) = (free_address(), key(2).public());
    let mut asker = Peer::start(1, &roster(&[(1, &address), (2, NOWHERE)]));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let handshaker = Handshaker::new(NETWORK, &key(2)).unwrap();
    let mut link = Channel::ALL.map(|channel| {
        runtime
            .block_on(handshaker.dial(&address, 0, channel))
            .unwrap()
    });
    asker.until_linked(holder);
    let request = Message::HistoryRequest(HistoryRequest::Genesis);
    let asked_on = request.channel() as usize;
    asker.links.table.send(vec![holder], request);
    runtime.spawn(async move {
        link[asked_on].stream.read_u8().await.unwrap();
        let history = &mut link[Channel::History as usize].stream;
        history.write_u32_le(1 << 20).await.unwrap();
        while history.write_u8(0).await.is_ok() && history.flush().await.is_ok() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
    asker.until(|input| matches!(input, Input::HistoryArriving(it) if it == holder).then_some(()));
}
