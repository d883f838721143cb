//! Sending and receiving one channel's messages over one connection.
//!
//! A peer that sends faster than the replica takes, or faster than any honest peer would, is simply not read for a
//! while. TCP then pushes back, which slows that sender alone.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::Semaphore;
use tokio::time::Instant;
use trellis_replica::{Channel, Message};

use super::compression::{COMPRESSED, decompress, unpack};
use super::handshake::{Connection, LinkError, Stream};
use super::heartbeat::{Traffic, heartbeat};
use super::outbox::{Frame, LENGTH_BYTES};
use super::socket::OnBytes;
use super::table::{Link, LinkTable};

/// Under an upload cap, peers take turns at this much each.
const UPLOAD_TURN_BYTES: usize = 16 << 10;

pub(super) async fn run_channel(
    table: Arc<LinkTable>,
    link: Arc<Link>,
    connection: Connection,
) -> Result<Infallible, LinkError> {
    let channel = connection.channel;
    let on_bytes =
        (channel == Channel::History).then(|| report_slow_replies(table.clone(), link.clone()));
    let (reader, writer) =
        tokio::io::split(connection.move_to_this_thread(on_bytes, table.link_cap.clone())?);
    let traffic = Traffic::default();
    let send_heartbeat = || {
        let frame = Frame::new(&heartbeat(), &table.me);
        link.outbox(channel)
            .push(frame, Instant::now(), Duration::ZERO);
    };
    tokio::select! {
        ended = write(&table, &link, channel, &traffic, writer) => ended,
        ended = read(&table, &link, channel, &traffic, reader) => ended,
        // The other channels may rightly be idle, and a link's connections end together.
        ended = traffic.watch(send_heartbeat), if channel == Channel::Votes => ended,
    }
}

/// Tells the replica that a reply is still arriving. One such notice at most waits in the inbox.
fn report_slow_replies(table: Arc<LinkTable>, link: Arc<Link>) -> OnBytes {
    let place = Arc::new(Semaphore::new(1));
    Box::new(move || {
        if link.is_reply_slow()
            && let Ok(place) = place.clone().try_acquire_owned()
        {
            table.report_arriving(link.peer, place);
        }
    })
}

async fn write(
    table: &LinkTable,
    link: &Link,
    channel: Channel,
    traffic: &Traffic,
    mut writer: WriteHalf<Stream>,
) -> Result<Infallible, LinkError> {
    loop {
        let (mut bytes, frames) = link.outbox(channel).next().await;
        traffic.note_written();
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
    traffic: &Traffic,
    mut reader: ReadHalf<Stream>,
) -> Result<Infallible, LinkError> {
    let allowances = table.allowances(link.peer);
    let allowance = &allowances[channel as usize];
    loop {
        let prefix = reader.read_u32_le().await?;
        traffic.note_read();
        let length = (prefix & !COMPRESSED) as usize;
        let is_compressed = prefix & COMPRESSED != 0;
        let unpacked = match is_compressed && channel != Channel::Votes {
            true => Some(reader.read_u32_le().await? as usize),
            false => None,
        };
        // Packing saves bytes on the link, and neither work nor memory.
        let weight = length.max(unpacked.unwrap_or(0));
        if weight > channel.max_message_bytes() {
            return Err(LinkError::Protocol(
                "a message longer than its channel allows",
            ));
        }
        allowance.pace(weight).await;
        table.metrics.received_bytes.add(
            channel,
            LENGTH_BYTES + unpacked.map_or(0, |_| LENGTH_BYTES) + length,
        );
        table.metrics.received_messages.add(channel, 1);
        let mut body = (&mut reader).take(length as u64);
        if channel == Channel::History && !link.awaits_reply() {
            tokio::io::copy(&mut body, &mut tokio::io::sink()).await?;
            continue;
        }
        let place = allowance.place(weight).await;
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            if body.read_buf(&mut bytes).await? == 0 {
                return Err(LinkError::Io(std::io::ErrorKind::UnexpectedEof.into()));
            }
            traffic.note_read();
        }
        if channel == Channel::History {
            link.note_reply();
        }
        let bytes = match unpacked {
            Some(unpacked) => unpack(&bytes, unpacked, &link.peer),
            None if is_compressed => decompress(&bytes, &link.peer),
            None => Some(bytes),
        };
        let message = bytes
            .and_then(|bytes| Message::decode(&bytes).ok())
            .filter(|message| message.channel() == channel);
        let message = message.ok_or(LinkError::Protocol(
            "a message that is undecodable, or on the wrong channel",
        ))?;
        if message != heartbeat() {
            table.receive(link.peer, message, place);
        }
    }
}
