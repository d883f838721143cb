//! Connections: HTTP/1.1 and HTTP/2, with TLS or without, bounded in number and closed when they are not in use.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use axum::http::Request;
use axum::response::Response;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::connection::{Connection, MeteredStream, Overrun};
use crate::link_cap::{Capped, LinkCap};
use crate::read_limit::{MIN_BYTES_PER_S, ReadLimit};
use crate::tls::TlsCertificate;
use crate::vain_connections::VainConnections;

const MAX_HEADER_BYTES: usize = 16 << 10;
/// A streamed reply of HTTP/2 is asked for no more while this much of it waits to be sent.
const MAX_UNSENT_BYTES: usize = 16 << 10;
/// A connection that is still a stranger's is closed once this many newer ones are open.
const MAX_STRANGERS: usize = 2_048;
/// The time for a TLS handshake, and for a first request.
const OPENING: Duration = Duration::from_secs(10);
/// A connection is closed if it is not used for this long. No request waits for more than a minute.
const IDLE: Duration = Duration::from_secs(90);
const CLOSING: Duration = Duration::from_secs(2);

/// What differs from one port to another.
#[derive(Clone, Copy)]
pub struct Limits {
    /// A share of [`crate::open_files`].
    pub connections: usize,
    /// From one address other than loopback. `None` suits a port behind a load balancer.
    pub connections_each: Option<usize>,
    /// Requests at once on a connection of HTTP/2. With `None`, the port speaks only HTTP/1.1.
    pub streams: Option<u32>,
    /// A connection's first bytes wait for no limit, so that a client can show its credentials during a flood.
    pub first_bytes: usize,
    /// How long a connection of HTTP/1.1 may take to send its next request's headers.
    pub next_request: Duration,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "cannot listen on {address}: {error}; stop whatever uses it, or change `listen` in the configuration"
)]
pub struct ListenError {
    pub address: String,
    pub error: io::Error,
}

impl ListenError {
    /// The program before may not have let go of the port yet, or the machine may not have its address yet.
    pub fn may_pass(&self) -> bool {
        matches!(
            self.error.kind(),
            io::ErrorKind::AddrInUse | io::ErrorKind::AddrNotAvailable
        )
    }
}

pub struct Server {
    listener: TcpListener,
    shared: Arc<Shared>,
    link_cap: Option<Arc<LinkCap>>,
}

struct Shared {
    tls: Option<TlsAcceptor>,
    http: Builder<TokioExecutor>,
    limits: Limits,
}

impl Server {
    pub fn bind(
        address: SocketAddr,
        tls: Option<&TlsCertificate>,
        limits: Limits,
    ) -> Result<Server, ListenError> {
        let tls = tls.map(|it| it.acceptor(limits.streams.is_some()));
        let listen = || {
            let socket = if address.is_ipv4() {
                TcpSocket::new_v4()
            } else {
                TcpSocket::new_v6()
            }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(limits.connections as u32)
        };
        let http = http(&limits);
        Ok(Server {
            listener: listen().map_err(|error| ListenError {
                address: address.to_string(),
                error,
            })?,
            shared: Arc::new(Shared { tls, http, limits }),
            link_cap: None,
        })
    }

    /// For a test harness: every connection then crosses that link.
    pub fn behind(self, link_cap: Option<Arc<LinkCap>>) -> Server {
        Server { link_cap, ..self }
    }

    /// `attend` makes the function that answers one connection's requests. That should drop a request that it refuses
    /// before it returns, and not in its future, so that the request is freed before more of the connection is read.
    pub async fn run<A, F>(self, attend: impl Fn(Arc<Connection>) -> A) -> Infallible
    where
        A: Fn(Request<Incoming>) -> F + Send + Sync + 'static,
        F: Future<Output = Result<Response, Overrun>> + Send + 'static,
    {
        let strangers = Arc::new(ReadLimit::new(MIN_BYTES_PER_S));
        let mut connections = Connections {
            limits: self.shared.limits,
            tasks: JoinSet::new(),
            open: VecDeque::new(),
            vain: VainConnections::default(),
        };
        loop {
            tokio::select! {
                biased;
                Some(ended) = connections.tasks.join_next_with_id() => {
                    connections.forget(ended.map_or_else(|error| error.id(), |(task, ())| task));
                }
                accepted = self.listener.accept() => match accepted {
                    Ok((stream, from)) => {
                        let from = from.ip().to_canonical();
                        if connections.make_room(from) {
                            _ = stream.set_nodelay(true);
                            let stream = Capped::new(stream, self.link_cap.clone());
                            let state = Arc::new(Connection::new(strangers.clone()));
                            let answer = attend(state.clone());
                            let task = connections.tasks.spawn(self.shared.clone().open(stream, state.clone(), answer));
                            connections.open.push_back(OpenConnection { task, from, state });
                        }
                        // Open connections get a turn after each new one, and one that it pushed out gets to close.
                        tokio::task::yield_now().await;
                    }
                    // Out of file descriptors, most likely. Trying again at once would spin.
                    Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
                }
            }
        }
    }
}

struct Connections {
    limits: Limits,
    tasks: JoinSet<()>,
    /// Oldest first.
    open: VecDeque<OpenConnection>,
    vain: VainConnections,
}

struct OpenConnection {
    task: AbortHandle,
    from: IpAddr,
    state: Arc<Connection>,
}

impl Connections {
    /// Whether there is room for one more, or another connection could make way.
    fn make_room(&mut self, from: IpAddr) -> bool {
        let each = self.limits.connections_each.filter(|_| !from.is_loopback());
        if each.is_some() && self.vain.are_too_many(from) {
            return false;
        }
        if let Some(at) = self.open.len().checked_sub(MAX_STRANGERS)
            && self.open[at].state.is_strangers()
        {
            self.close(Some(at));
        }
        let is_from_there = |open: &OpenConnection| open.from == from;
        let is_reached = |most| self.open.iter().filter(|open| is_from_there(open)).count() >= most;
        match each.is_some_and(is_reached) {
            true => self.close_one(is_from_there),
            false => self.open.len() < self.limits.connections || self.close_one(|_| true),
        }
    }

    /// Closes the oldest eligible connection of a client that has over half of them, or else of a stranger. In the other
    /// order, a client that had filled the port could push out each newcomer before it had said who it is.
    fn close_one(&mut self, is_eligible: impl Fn(&OpenConnection) -> bool) -> bool {
        let eligible = || (self.open.iter().enumerate()).filter(|(_, open)| is_eligible(open));
        let of_a_stranger = || eligible().find(|(_, open)| open.state.is_strangers());
        let of_a_majority = || {
            let mut counts = HashMap::<_, usize>::new();
            for client in eligible().filter_map(|(_, open)| open.state.client_id()) {
                *counts.entry(client).or_default() += 1;
            }
            let half = eligible().count() / 2;
            let (client, _) = counts.into_iter().find(|(_, count)| *count > half)?;
            eligible().find(|(_, open)| open.state.client_id() == Some(client))
        };
        let chosen = of_a_majority().or_else(of_a_stranger).map(|(at, _)| at);
        self.close(chosen)
    }

    fn close(&mut self, chosen: Option<usize>) -> bool {
        let Some(closed) = chosen.and_then(|at| self.open.remove(at)) else {
            return false;
        };
        if closed.state.is_strangers() {
            self.vain.count(closed.from);
        }
        closed.task.abort();
        true
    }

    fn forget(&mut self, task: tokio::task::Id) {
        self.close(self.open.iter().position(|open| open.task.id() == task));
    }
}

impl Shared {
    async fn open<F>(
        self: Arc<Shared>,
        stream: Capped<TcpStream>,
        state: Arc<Connection>,
        answer: impl Fn(Request<Incoming>) -> F,
    ) where
        F: Future<Output = Result<Response, Overrun>> + Send + 'static,
    {
        let Some(tls) = &self.tls else {
            return self.serve(stream, state, answer).await;
        };
        if let Ok(Ok(stream)) = timeout(OPENING, tls.accept(stream)).await {
            self.serve(stream, state, answer).await;
        }
    }

    async fn serve<F>(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        state: Arc<Connection>,
        answer: impl Fn(Request<Incoming>) -> F,
    ) where
        F: Future<Output = Result<Response, Overrun>> + Send + 'static,
    {
        let stream = TokioIo::new(MeteredStream::new(
            stream,
            state.clone(),
            self.limits.first_bytes,
        ));
        let mut connection = pin!(self.http.serve_connection(stream, service_fn(answer)));
        let mut limit = OPENING;
        while !ends_within(limit, connection.as_mut(), &state).await {
            if !state.take_in_use() {
                connection.as_mut().graceful_shutdown();
                ends_within(CLOSING, connection, &state).await;
                return;
            }
            limit = IDLE;
        }
    }
}

/// Drives the HTTP library's future for a connection, for `limit` at most.
async fn ends_within(limit: Duration, mut http: Pin<&mut impl Future>, state: &Connection) -> bool {
    let turns = poll_fn(|context| {
        state.begin_turn();
        http.as_mut().poll(context)
    });
    timeout(limit, turns).await.is_ok()
}

fn http(limits: &Limits) -> Builder<TokioExecutor> {
    let mut http = Builder::new(TokioExecutor::new());
    http.http1()
        .timer(TokioTimer::new())
        .header_read_timeout(limits.next_request)
        .max_buf_size(MAX_HEADER_BYTES);
    let Some(streams) = limits.streams else {
        return http.http1_only();
    };
    http.http2()
        .max_concurrent_streams(streams)
        .max_header_list_size(MAX_HEADER_BYTES as u32)
        // By default the library reads 400 KB ahead of each streamed reply.
        .max_send_buf_size(MAX_UNSENT_BYTES)
        // After a pause, a node finds many requests that their client has given up on. That is no attack.
        .max_pending_accept_reset_streams(1_024)
        .auto_date_header(false);
    http
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use axum::body::Body;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::sleep;

    use super::*;
    use crate::Sender;

    fn hundred_places(connections_each: Option<usize>) -> Connections {
        Connections {
            limits: Limits {
                connections: 100,
                connections_each,
                streams: None,
                first_bytes: 0,
                next_request: IDLE,
            },
            tasks: JoinSet::new(),
            open: VecDeque::new(),
            vain: VainConnections::default(),
        }
    }

    fn connect(connections: &mut Connections, from: IpAddr) -> Option<Arc<Connection>> {
        connections.make_room(from).then(|| {
            let state = Arc::new(Connection::new(Arc::new(ReadLimit::new(0))));
            connections.open.push_back(OpenConnection {
                task: connections.tasks.spawn(std::future::pending()),
                from,
                state: state.clone(),
            });
            state
        })
    }

    fn client() -> Sender {
        let (id, read_limit) = ([1; 32], Arc::new(ReadLimit::new(0)));
        Sender::Client { id, read_limit }
    }

    /// Sends a body of 40 parts and reads it back, with that pause after each part. Returns whether all of it came.
    async fn echoes_whole(sender: Sender, [upward, downward]: [Duration; 2]) -> bool {
        const PART: [u8; 1_000] = [b'#'; 1_000];
        let limits = hundred_places(None).limits;
        let (tls, http) = (None, http(&limits));
        let (mut client, stream) = tokio::io::duplex(PART.len());
        let state = Arc::new(Connection::new(Arc::new(ReadLimit::new(0))));
        state.set_sender(sender);
        state.mark_in_use();
        let echo = async |request: Request<Incoming>| {
            let body = axum::body::to_bytes(Body::new(request.into_body()), usize::MAX).await;
            Ok(Response::new(Body::from(body.unwrap_or_default())))
        };
        tokio::spawn(async move {
            Shared { tls, http, limits }
                .serve(stream, state, echo)
                .await
        });
        let exchange = async {
            let head = b"POST / HTTP/1.0\r\ncontent-length: 40000\r\n\r\n";
            client.write_all(head).await?;
            for _ in 0..40 {
                client.write_all(&PART).await?;
                sleep(upward).await;
            }
            for _ in 0..40 {
                client.read_exact(&mut PART.clone()).await?;
                sleep(downward).await;
            }
            io::Result::Ok(())
        };
        exchange.await.is_ok()
    }

    /// Bug 2402.
    #[tokio::test(start_paused = true)]
    async fn only_a_trusted_senders_request_or_reply_may_take_any_time_and_only_while_it_moves() {
        let (fast, slow) = (Duration::ZERO, IDLE / 3);
        let limited = || Sender::Stranger(Arc::new(ReadLimit::new(MIN_BYTES_PER_S)));
        assert!(echoes_whole(limited(), [fast, fast]).await);
        for pauses in [[slow, fast], [fast, slow]] {
            assert!(echoes_whole(Sender::Unlimited, pauses).await);
            assert!(!echoes_whole(limited(), pauses).await);
        }
        assert!(!echoes_whole(Sender::Unlimited, [fast, 3 * IDLE]).await);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_never_shows_credentials_gets_few_handshakes_and_a_client_gets_all() {
        let mut connections = hundred_places(Some(10));
        let [stranger, known] = [1, 2].map(|it| Ipv4Addr::new(192, 0, 2, it).into());
        let mut handshakes = 0;
        for _ in 0..2_000 {
            handshakes += connect(&mut connections, stranger).iter().count();
            connect(&mut connections, known)
                .unwrap()
                .set_sender(client());
        }
        assert!(handshakes < 600, "the stranger got {handshakes}");
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(connect(&mut connections, stranger).is_some());
    }

    #[tokio::test]
    #[should_panic(expected = "the flood has pushed it out")] // Expected to fail: bug 1208.
    async fn a_flood_from_many_addresses_pushes_no_new_client_out() {
        let mut connections = hundred_places(Some(10));
        let mut connect = |it| connect(&mut connections, Ipv4Addr::new(192, 0, 2, it).into());
        let newcomer = Arc::downgrade(&connect(0).unwrap());
        (1..=200).for_each(|it| drop(connect(it)));
        assert!(newcomer.upgrade().is_some(), "the flood has pushed it out");
    }

    #[tokio::test]
    async fn a_client_that_fills_the_port_cannot_push_out_newcomers_before_they_say_who_they_are() {
        let mut connections = hundred_places(None);
        let mut connect = || connect(&mut connections, Ipv4Addr::LOCALHOST.into()).unwrap();
        for _ in 0..100 {
            connect().set_sender(client());
        }
        let newcomer = Arc::downgrade(&connect());
        for _ in 0..49 {
            connect();
        }
        assert!(newcomer.upgrade().is_some(), "it has been closed");
    }
}
