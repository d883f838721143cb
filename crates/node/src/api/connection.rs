//! What is known of one connection, and how its bytes are let into the HTTP library.
//!
//! HTTP/2 compresses a repeated header field to one byte, which the library expands to about eighty. It also decodes
//! everything that it can read before it hands over any request to be refused. So [`MeteredStream`] gives it a few
//! kilobytes in each turn of the connection's task, within the [`ReadLimit`] of whoever is sending.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Semaphore;
use trellis_ledger::Hash;

use super::clients::Client;
use super::frames::FrameScanner;
use super::read_limit::{ReadLimit, Reservation};
use super::retry_classifier::RetryClassifier;

/// Requests on one connection that hold no place among all clients' requests: strangers', and those being refused.
const MAX_UNADMITTED_REQUESTS: usize = 64;
/// The most that is read in one turn of a connection's task.
const MAX_TURN_BYTES: usize = 16 << 10;
/// On a node with tokens, the most of those that may be compressed headers.
const SHORT_TURN_BYTES: usize = 2 << 10;
/// A connection's first bytes wait for no limit, so that a client can show its token while strangers flood the node.
const FIRST_BYTES: usize = 512;

pub(super) struct Connection {
    sender: Mutex<Sender>,
    in_use: AtomicBool,
    bytes_this_turn: AtomicUsize,
    pub unadmitted_requests: Arc<Semaphore>,
    pub retries: Mutex<RetryClassifier>,
}

/// Whom a connection's bytes are counted against.
#[derive(Clone)]
pub(super) enum Sender {
    Stranger(Arc<ReadLimit>),
    /// The last client that showed its token on the connection.
    Client(Arc<Client>),
    /// Anyone who has made a request of a node that needs no tokens.
    Unlimited,
}

impl Connection {
    pub fn new(strangers: Arc<ReadLimit>) -> Connection {
        Connection {
            sender: Mutex::new(Sender::Stranger(strangers)),
            in_use: false.into(),
            bytes_this_turn: 0.into(),
            unadmitted_requests: Arc::new(Semaphore::new(MAX_UNADMITTED_REQUESTS)),
            retries: Mutex::default(),
        }
    }

    pub fn set_sender(&self, sender: Sender) {
        *self.sender.lock() = sender;
    }

    pub fn is_strangers(&self) -> bool {
        matches!(*self.sender.lock(), Sender::Stranger(_))
    }

    /// Of the client whose connection it is.
    pub fn token_sha256(&self) -> Option<Hash> {
        match &*self.sender.lock() {
            Sender::Client(client) => Some(client.token_sha256()),
            Sender::Stranger(_) | Sender::Unlimited => None,
        }
    }

    /// Keeps the server from closing it as idle.
    pub fn mark_in_use(&self) {
        self.in_use.store(true, Ordering::Relaxed);
    }

    /// Whether it has been marked since the last call.
    pub fn take_in_use(&self) -> bool {
        self.in_use.swap(false, Ordering::Relaxed)
    }

    /// To be called each time that the connection's task is polled.
    pub fn begin_turn(&self) {
        self.bytes_this_turn.store(0, Ordering::Relaxed);
    }
}

pub(super) struct MeteredStream<S> {
    stream: S,
    connection: Arc<Connection>,
    bytes_read: usize,
    reservation: Option<Reservation>,
    frames: FrameScanner,
}

impl<S> MeteredStream<S> {
    pub fn new(stream: S, connection: Arc<Connection>) -> MeteredStream<S> {
        MeteredStream {
            stream,
            connection,
            bytes_read: 0,
            reservation: None,
            frames: FrameScanner::default(),
        }
    }

    /// Ready once `limit` lets this connection read up to `bytes`.
    fn poll_limit(
        &mut self,
        context: &mut Context,
        limit: &Arc<ReadLimit>,
        bytes: usize,
    ) -> Poll<()> {
        // A connection that has just shown a token leaves the strangers' queue.
        if !self
            .reservation
            .as_ref()
            .is_some_and(|held| held.is_with(limit))
        {
            self.reservation = limit.reserve(bytes);
        }
        self.reservation
            .as_mut()
            .map_or(Poll::Ready(()), |held| held.poll_due(context))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let sender = self.connection.sender.lock().clone();
        let cheap = self.frames.cheap_bytes_ahead().min(MAX_TURN_BYTES as u64) as usize;
        let (limit, turn_bytes) = match &sender {
            Sender::Stranger(_) if self.bytes_read < FIRST_BYTES => (None, FIRST_BYTES),
            Sender::Stranger(limit) => (Some(limit), SHORT_TURN_BYTES),
            Sender::Client(client) => (
                Some(&client.read_limit),
                MAX_TURN_BYTES.min(cheap + SHORT_TURN_BYTES),
            ),
            Sender::Unlimited => (None, MAX_TURN_BYTES),
        };
        let this_turn = self.connection.bytes_this_turn.load(Ordering::Relaxed);
        if this_turn >= turn_bytes {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if let Some(limit) = limit {
            ready!(self.poll_limit(context, limit, turn_bytes));
        }
        self.reservation = None;

        let room = buffer.remaining().min(turn_bytes - this_turn);
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(room));
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut part))?;
        if self.frames.finds_trailers_in(part.filled()) {
            return Poll::Ready(Err(io::Error::other("the API takes no trailers")));
        }
        let length = part.filled().len();
        buffer.advance(length);
        self.bytes_read = self.bytes_read.saturating_add(length);
        limit.inspect(|limit| limit.count(length));
        let bytes_this_turn = &self.connection.bytes_this_turn;
        bytes_this_turn.store(this_turn + length, Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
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
