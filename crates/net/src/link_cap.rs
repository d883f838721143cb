//! A stand-in for a machine's link, with which a test harness makes loopback as thin as a real network.
//!
//! Each direction carries one turn at a time, in the order in which connections asked. So a vote waits behind a turn of
//! every busy connection, as it would in a router's queue. Nothing is lost: a sender is held back by TCP's window.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::BytesMut;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

use crate::TokenBucket;

/// A turn has what the link carries in this time, but at least a packet, and at most [`TURN_BYTES`].
const TURN_S: f64 = 0.004;
const TURN_BYTES: usize = 16 << 10;
/// A packet of 1,500 bytes has this much room, and this much of the headers of IP and TCP.
const PAYLOAD_BYTES: usize = 1_448;
const HEADER_BYTES: usize = 52;
/// Timers fire up to a millisecond late, and later on a busy machine. The link makes up for that much.
const BURST: Duration = Duration::from_millis(5);

/// All of a program's connections share it.
pub struct LinkCap {
    pub inward: Direction,
    pub outward: Direction,
    turn_bytes: usize,
}

pub struct Direction {
    bucket: TokenBucket,
    /// With the packets' headers.
    pub bytes: Counter,
    /// Of each turn.
    pub wait_seconds: Histogram,
}

impl LinkCap {
    /// That much each way.
    pub fn new(mbit_s: f64) -> LinkCap {
        let bytes_per_s = mbit_s * 1e6 / 8.0;
        let direction = || Direction {
            bucket: TokenBucket::new(bytes_per_s, BURST),
            bytes: Counter::default(),
            wait_seconds: Histogram::new(exponential_buckets(0.001, 4.0, 6)),
        };
        LinkCap {
            inward: direction(),
            outward: direction(),
            turn_bytes: ((bytes_per_s * TURN_S) as usize).clamp(PAYLOAD_BYTES, TURN_BYTES),
        }
    }
}

impl Direction {
    fn queue(&self, payload: usize) -> Turn {
        let bytes = payload + payload.div_ceil(PAYLOAD_BYTES) * HEADER_BYTES;
        let wait = self.bucket.take(bytes);
        self.bytes.inc_by(bytes as u64);
        self.wait_seconds.observe(wait.as_secs_f64());
        Turn((!wait.is_zero()).then(|| Box::pin(sleep(wait))))
    }
}

/// Ends when its bytes are through.
#[derive(Default)]
struct Turn(Option<Pin<Box<Sleep>>>);

impl Turn {
    fn poll_end(&mut self, context: &mut Context) -> Poll<()> {
        (self.0.as_mut()).map_or(Poll::Ready(()), |it| it.as_mut().poll(context))
    }
}

/// A stream whose bytes cross a [`LinkCap`]. Without one, it changes nothing.
pub struct Capped<S> {
    pub stream: S,
    cap: Option<Arc<LinkCap>>,
    /// Taken from the stream, and not yet handed on.
    arriving: BytesMut,
    arrival: Turn,
    /// What may be written once `departure` has ended.
    granted_bytes: usize,
    departure: Turn,
}

impl<S> Capped<S> {
    pub fn new(stream: S, cap: Option<Arc<LinkCap>>) -> Capped<S> {
        Capped {
            stream,
            cap,
            arriving: BytesMut::new(),
            arrival: Turn::default(),
            granted_bytes: 0,
            departure: Turn::default(),
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Capped<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let Some(cap) = &this.cap else {
            return Pin::new(&mut this.stream).poll_read(context, buffer);
        };
        if this.arriving.is_empty() {
            let mut room = [std::mem::MaybeUninit::uninit(); TURN_BYTES];
            let mut read = ReadBuf::uninit(&mut room[..cap.turn_bytes]);
            ready!(Pin::new(&mut this.stream).poll_read(context, &mut read))?;
            this.arriving.extend_from_slice(read.filled());
            this.arrival = cap.inward.queue(this.arriving.len());
        }
        ready!(this.arrival.poll_end(context));
        let length = this.arriving.len().min(buffer.remaining());
        buffer.put_slice(&this.arriving.split_to(length));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Capped<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let Some(cap) = &this.cap else {
            return Pin::new(&mut this.stream).poll_write(context, bytes);
        };
        if this.granted_bytes == 0 {
            this.granted_bytes = bytes.len().min(cap.turn_bytes);
            this.departure = cap.outward.queue(this.granted_bytes);
        }
        ready!(this.departure.poll_end(context));
        let granted = &bytes[..bytes.len().min(this.granted_bytes)];
        let written = ready!(Pin::new(&mut this.stream).poll_write(context, granted))?;
        this.granted_bytes -= written;
        Poll::Ready(Ok(written))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if self.cap.is_none() {
            return Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        }
        let mut joined = Vec::new();
        for slice in slices {
            joined.extend_from_slice(&slice[..slice.len().min(TURN_BYTES - joined.len())]);
        }
        self.poll_write(context, &joined)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio::time::Instant;

    use super::*;

    /// A megabyte a second, of which 1,448 in 1,500 bytes are payload.
    const MBIT_S: f64 = 8.0;
    const SECONDS_PAYLOAD: usize = 965_333;

    fn connect(cap: &Arc<LinkCap>) -> (Capped<DuplexStream>, DuplexStream) {
        let (near, far) = duplex(1 << 16);
        (Capped::new(near, Some(cap.clone())), far)
    }

    /// Returns how many seconds it took.
    async fn carry(
        mut from: impl AsyncWrite + Unpin,
        mut to: impl AsyncRead + Unpin,
        length: usize,
    ) -> f64 {
        let sent = Vec::from_iter((0..length).map(|it| (it % 251) as u8));
        let (began, mut received) = (Instant::now(), vec![0; length]);
        tokio::try_join!(from.write_all(&sent), to.read_exact(&mut received)).unwrap();
        assert!(received == sent);
        began.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn connections_share_each_direction_and_the_two_do_not_hinder_each_other() {
        let cap = Arc::new(LinkCap::new(MBIT_S));
        let [a, b, c] = [(); 3].map(|()| connect(&cap));
        let (out_a, out_b, inward) = tokio::join!(
            carry(a.0, a.1, SECONDS_PAYLOAD),
            carry(b.0, b.1, SECONDS_PAYLOAD),
            carry(c.1, c.0, SECONDS_PAYLOAD)
        );
        for (took_s, due_s) in [(out_a, 2.0), (out_b, 2.0), (inward, 1.0)] {
            assert!((took_s - due_s).abs() < 0.03, "{took_s} s, for {due_s}");
        }
        assert_eq!(cap.outward.bytes.get() / 10_000, 200);
        assert_eq!(cap.inward.bytes.get() / 10_000, 100);
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_message_waits_for_one_turn_of_each_busy_connection() {
        let cap = Arc::new(LinkCap::new(MBIT_S));
        for (near, far) in (0..10).map(|_| connect(&cap)) {
            tokio::spawn(carry(far, near, SECONDS_PAYLOAD));
        }
        sleep(Duration::from_secs(1)).await;
        let (near, far) = connect(&cap);
        let took_s = carry(far, near, 100).await;
        assert!((0.035..0.045).contains(&took_s), "{took_s} s");
    }
}
