//! Sending and receiving one channel's messages over one connection.
//!
//! A peer that sends faster than the replica takes, or faster than any honest peer would, is simply not read for a
//! while. TCP then pushes back, which slows that sender alone.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::Semaphore;
use trellis_replica::{Channel, Message};

use super::compression::{COMPRESSED, decompress};
use super::handshake::{Connection, LinkError, Stream};
use super::outbox::LENGTH_BYTES;
use super::table::{Link, LinkTable};
use trellis_net::TokenBucket;

/// By channel, the bytes that one peer may have waiting in the inbox. A lane's last for a long turn at any rate that it may send.
const INBOX_BYTES: [usize; 3] = [
    Channel::Votes.max_message_bytes(),
    4 << 20,
    Channel::History.max_message_bytes(),
];
/// However short they are, no more of its messages than this. It caps that peer's part of a turn.
const INBOX_MESSAGES: usize = 128;
/// A peer that relays for a whole network of 250, with ledgers back to back, stays below this.
const MAX_MESSAGES_PER_S: f64 = 2_000.0;
/// By channel, each this many bytes count as one more message. Decoding and checking a long one is that much more work.
const BYTES_PER_MESSAGE: [usize; 3] = [1 << 10, 32 << 10, usize::MAX];
const BURST: Duration = Duration::from_secs(2);
/// Under an upload cap, peers take turns at this much each.
const UPLOAD_TURN_BYTES: usize = 16 << 10;

pub(super) async fn run_channel(
    table: Arc<LinkTable>,
    link: Arc<Link>,
    connection: Connection,
) -> Result<Infallible, LinkError> {
    let channel = connection.channel;
    let (reader, writer) = tokio::io::split(connection.move_to_this_thread()?);
    tokio::select! {
        ended = write(&table, &link, channel, writer) => ended,
        ended = read(&table, &link, channel, reader) => ended,
    }
}

async fn write(
    table: &LinkTable,
    link: &Link,
    channel: Channel,
    mut writer: WriteHalf<Stream>,
) -> Result<Infallible, LinkError> {
    loop {
        let (mut bytes, frames) = link.outbox(channel).next().await;
        table.metrics.sent_bytes.add(channel, bytes.len());
        table.metrics.sent_messages.add(channel, frames);
        while let Some(interceptor) = table.interceptor.as_ref().filter(|_| !bytes.is_empty())
            && let Some((length, wait)) = interceptor.pace(bytes.len())
        {
            if !wait.is_zero() {
                tokio::time::sleep(wait).await;
            }
            writer.write_all(&bytes.split_to(length)).await?;
        }
        match &table.upload {
            Some(upload) if channel != Channel::Votes => {
                for turn in bytes.chunks(UPLOAD_TURN_BYTES) {
                    upload.wait_for(turn.len()).await;
                    writer.write_all(turn).await?;
                }
            }
            // Votes use up their share of a cap but never wait for it, as under a fair-queueing router.
            upload => {
                upload
                    .iter()
                    .for_each(|upload| _ = upload.take(bytes.len()));
                writer.write_all(&bytes).await?;
            }
        }
        writer.flush().await?;
    }
}

async fn read(
    table: &LinkTable,
    link: &Link,
    channel: Channel,
    mut reader: ReadHalf<Stream>,
) -> Result<Infallible, LinkError> {
    let share_bytes = INBOX_BYTES[channel as usize];
    let share = Arc::new(Semaphore::new(share_bytes));
    let rate = TokenBucket::new(MAX_MESSAGES_PER_S, BURST);
    loop {
        let prefix = reader.read_u32_le().await?;
        let length = (prefix & !COMPRESSED) as usize;
        if length > channel.max_message_bytes() {
            return Err(LinkError::Protocol(
                "a message longer than its channel allows",
            ));
        }
        rate.wait_for(1 + length / BYTES_PER_MESSAGE[channel as usize])
            .await;
        table
            .metrics
            .received_bytes
            .add(channel, LENGTH_BYTES + length);
        table.metrics.received_messages.add(channel, 1);
        let mut body = (&mut reader).take(length as u64);
        if channel == Channel::History && !link.take_history_request() {
            tokio::io::copy(&mut body, &mut tokio::io::sink()).await?;
            continue;
        }
        let place = share
            .clone()
            .acquire_many_owned(length.max(share_bytes / INBOX_MESSAGES) as u32)
            .await
            .ok();
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            if body.read_buf(&mut bytes).await? == 0 {
                return Err(LinkError::Io(std::io::ErrorKind::UnexpectedEof.into()));
            }
        }
        let bytes = match prefix & COMPRESSED {
            0 => Some(bytes),
            _ => decompress(&bytes, &link.peer),
        };
        let message = bytes
            .and_then(|bytes| Message::decode(&bytes).ok())
            .filter(|message| message.channel() == channel);
        let message = message.ok_or(LinkError::Protocol(
            "a message that is undecodable, or on the wrong channel",
        ))?;
        table.receive(link.peer, message, place);
    }
}
