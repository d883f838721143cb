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
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Sleep, sleep};

use crate::frames::FrameScanner;
use crate::read_limit::{ReadLimit, Reservation};

/// Requests on one connection that hold no place among all clients' requests: strangers', and those being refused.
const MAX_UNADMITTED_REQUESTS: usize = 64;
/// The most that is read in one turn of a connection's task.
const MAX_TURN_BYTES: usize = 16 << 10;
/// Where reading is limited, the most of those that may be compressed headers.
const SHORT_TURN_BYTES: usize = 2 << 10;
/// A longer gap between two turns is a pause of the machine, and counts as this much.
const LONGEST_TURN: Duration = Duration::from_millis(250);

/// The request is dropped without a reply.
#[derive(Debug, thiserror::Error)]
#[error("the connection asks for replies faster than it reads them")]
pub struct Overrun;

pub struct Connection {
    sender: Mutex<Sender>,
    in_use: AtomicBool,
    bytes_this_turn: AtomicUsize,
    /// While each turn leaves bytes unread: when the last did, and for how long they have.
    behind: Mutex<Option<(Instant, Duration)>>,
    is_ended: AtomicBool,
    /// How long it is to be left unread, from when it is next read.
    rest: Mutex<Option<Duration>>,
    unadmitted_requests: Arc<Semaphore>,
}

/// Whom a connection's bytes are counted against.
#[derive(Clone)]
pub enum Sender {
    Stranger(Arc<ReadLimit>),
    /// The last client that showed its credentials on the connection.
    Client {
        /// The same for all of its connections.
        id: [u8; 32],
        read_limit: Arc<ReadLimit>,
    },
    /// Someone whom the program trusts with all that it has. Its connections are never closed to make room.
    Unlimited,
}

impl Connection {
    pub(crate) fn new(strangers: Arc<ReadLimit>) -> Connection {
        Connection {
            sender: Mutex::new(Sender::Stranger(strangers)),
            in_use: false.into(),
            bytes_this_turn: 0.into(),
            behind: Mutex::default(),
            is_ended: false.into(),
            rest: Mutex::default(),
            unadmitted_requests: Arc::new(Semaphore::new(MAX_UNADMITTED_REQUESTS)),
        }
    }

    pub fn set_sender(&self, sender: Sender) {
        *self.sender.lock() = sender;
    }

    /// A place for a request that has no other, to be held until its reply has left.
    pub fn unadmitted_place(&self) -> Result<OwnedSemaphorePermit, Overrun> {
        let place = self.unadmitted_requests.clone().try_acquire_owned();
        place.map_err(|_| Overrun)
    }

    pub fn is_strangers(&self) -> bool {
        matches!(*self.sender.lock(), Sender::Stranger(_))
    }

    pub(crate) fn client_id(&self) -> Option<[u8; 32]> {
        match &*self.sender.lock() {
            Sender::Client { id, .. } => Some(*id),
            Sender::Stranger(_) | Sender::Unlimited => None,
        }
    }

    /// Keeps the server from closing it as idle.
    pub fn mark_in_use(&self) {
        self.in_use.store(true, Ordering::Relaxed);
    }

    /// A request or a reply may take any time while its bytes move. Anyone with limits could hold a connection that way.
    fn note_moved(&self, bytes: usize) {
        if bytes > 0 && matches!(*self.sender.lock(), Sender::Unlimited) {
            self.mark_in_use();
        }
    }

    /// Whether it has been marked since the last call.
    pub(crate) fn take_in_use(&self) -> bool {
        self.in_use.swap(false, Ordering::Relaxed)
    }

    /// For how long it has had more to read than the server had time for. Waiting for its [`ReadLimit`] does not count.
    pub fn behind(&self) -> Duration {
        self.behind.lock().map_or(Duration::ZERO, |it| it.1)
    }

    fn note_unread_bytes(&self) {
        let (mut behind, now) = (self.behind.lock(), Instant::now());
        let (last, so_far) = behind.unwrap_or((now, Duration::ZERO));
        *behind = Some((now, so_far + (now - last).min(LONGEST_TURN)));
    }

    /// Whatever makes the server wait shows that it has caught up.
    fn note_wait<T>(&self, poll: Poll<T>) -> Poll<T> {
        if poll.is_pending() {
            *self.behind.lock() = None;
        }
        poll
    }

    /// Nothing is read for that long, so TCP slows its sender. Replies still leave.
    pub fn rest(&self, time: Duration) {
        *self.rest.lock() = Some(time);
    }

    /// Nothing more is read, and requests under way get no reply.
    pub fn end(&self) {
        self.is_ended.store(true, Ordering::Relaxed);
    }

    /// To be called each time that the connection's task is polled.
    pub(crate) fn begin_turn(&self) {
        self.bytes_this_turn.store(0, Ordering::Relaxed);
    }
}

pub struct MeteredStream<S> {
    stream: S,
    connection: Arc<Connection>,
    first_bytes: usize,
    bytes_read: usize,
    reservation: Option<Reservation>,
    resting: Option<Pin<Box<Sleep>>>,
    frames: FrameScanner,
}

impl<S> MeteredStream<S> {
    pub fn new(stream: S, connection: Arc<Connection>, first_bytes: usize) -> MeteredStream<S> {
        MeteredStream {
            stream,
            connection,
            first_bytes,
            bytes_read: 0,
            reservation: None,
            resting: None,
            frames: FrameScanner::default(),
        }
    }

    /// Rests that are asked for during one do not lengthen it.
    fn poll_rest(&mut self, context: &mut Context) -> Poll<()> {
        let asked = self.connection.rest.lock().take();
        if self.resting.is_none() {
            self.resting = asked.map(|time| Box::pin(sleep(time)));
        }
        if let Some(resting) = &mut self.resting {
            ready!(self.connection.note_wait(resting.as_mut().poll(context)));
        }
        self.resting = None;
        Poll::Ready(())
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
        if self.connection.is_ended.load(Ordering::Relaxed) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        ready!(self.poll_rest(context));
        let sender = self.connection.sender.lock().clone();
        let cheap = self.frames.cheap_bytes_ahead().min(MAX_TURN_BYTES as u64) as usize;
        let (limit, turn_bytes) = match &sender {
            Sender::Stranger(_) if self.bytes_read < self.first_bytes => (None, self.first_bytes),
            Sender::Stranger(limit) => (Some(limit), SHORT_TURN_BYTES),
            Sender::Client { read_limit, .. } => (
                Some(read_limit),
                MAX_TURN_BYTES.min(cheap + SHORT_TURN_BYTES),
            ),
            Sender::Unlimited => (None, MAX_TURN_BYTES),
        };
        let this_turn = self.connection.bytes_this_turn.load(Ordering::Relaxed);
        if this_turn >= turn_bytes {
            self.connection.note_unread_bytes();
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if let Some(limit) = limit {
            let allowed = self.poll_limit(context, limit, turn_bytes);
            ready!(self.connection.note_wait(allowed));
        }
        self.reservation = None;

        let room = buffer.remaining().min(turn_bytes - this_turn);
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(room));
        let read = Pin::new(&mut self.stream).poll_read(context, &mut part);
        ready!(self.connection.note_wait(read))?;
        if self.frames.finds_trailers_in(part.filled()) {
            return Poll::Ready(Err(io::Error::other("the API takes no trailers")));
        }
        let length = part.filled().len();
        buffer.advance(length);
        self.connection.note_moved(length);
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
        let written = ready!(Pin::new(&mut self.stream).poll_write(context, bytes));
        Poll::Ready(written.inspect(|it| self.connection.note_moved(*it)))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices));
        Poll::Ready(written.inspect(|it| self.connection.note_moved(*it)))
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
    use tokio::io::AsyncReadExt;

    use std::task::Waker;

    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn a_connection_is_behind_only_while_turns_leave_bytes_unread_and_reads_nothing_once_ended()
     {
        let connection = Arc::new(Connection::new(Arc::new(ReadLimit::new(0))));
        connection.set_sender(Sender::Unlimited);
        let (mut client, server) = tokio::io::duplex(3 * MAX_TURN_BYTES);
        client
            .write_all(&[0; 2 * MAX_TURN_BYTES + 1])
            .await
            .unwrap();
        let mut stream = MeteredStream::new(server, connection.clone(), 0);
        let mut turn = || -> io::Result<Duration> {
            connection.begin_turn();
            let (context, room) = (&mut Context::from_waker(Waker::noop()), &mut [0; 4_096]);
            while Pin::new(&mut stream)
                .poll_read(context, &mut ReadBuf::new(room))?
                .is_ready()
            {}
            std::thread::sleep(Duration::from_millis(1));
            Ok(connection.behind())
        };
        assert_eq!(
            [(); 3].map(|()| turn().unwrap().is_zero()),
            [true, false, true]
        );
        connection.end();
        assert!(turn().is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_unread_while_it_rests_and_read_again_afterward() {
        let connection = Arc::new(Connection::new(ReadLimit::new(0).into()));
        let mut stream = MeteredStream::new(&b"GET"[..], connection.clone(), 512);
        let (began, rest) = (tokio::time::Instant::now(), Duration::from_millis(100));
        connection.rest(rest);
        for _ in 0..2 {
            stream.read_u8().await.unwrap();
            assert_eq!(began.elapsed(), rest);
        }
    }
}
