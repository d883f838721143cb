//! Connections: HTTP/1.1 and HTTP/2, with TLS or without, bounded in number and closed when they are not in use.

use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::net::IpAddr;
use std::path::Path;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use trellis_client::api::MAX_WAIT_MS;
use trellis_ledger::Hash;

use super::access::{AccessControl, Overrun};
use super::budget::MAX_REQUESTS;
use super::connection::{Connection, MeteredStream};
use crate::api_config::{ApiConfig, ApiConfigError};
use crate::{NodeError, open_files};

/// From one address other than loopback. [`open_files`] bounds them in all.
const MAX_CONNECTIONS_EACH: usize = 128;
const MAX_HEADER_BYTES: usize = 16 << 10;
/// The time for a TLS handshake, for a first request, and for the headers of any.
const OPENING: Duration = Duration::from_secs(10);
/// A connection is closed if it is not used for this long, which no request takes.
const IDLE: Duration = Duration::from_millis(MAX_WAIT_MS + 30_000);
const CLOSING: Duration = Duration::from_secs(2);

pub(super) struct Server {
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
}

struct Shared {
    tls: Option<TlsAcceptor>,
    http: Builder<TokioExecutor>,
    access: AccessControl,
    router: Router,
}

impl Server {
    pub fn bind(config: &ApiConfig) -> Result<Server, NodeError> {
        let files = config
            .certificate_file
            .as_deref()
            .zip(config.certificate_key_file.as_deref());
        let tls = files.map(|(chain, key)| acceptor(chain, key)).transpose()?;
        let listen = || {
            let socket = if config.listen.is_ipv4() {
                TcpSocket::new_v4()
            } else {
                TcpSocket::new_v6()
            }?;
            socket.set_reuseaddr(true)?;
            socket.bind(config.listen)?;
            socket.listen(1_024)
        };
        let listener = listen().map_err(|error| NodeError::Listen {
            address: config.listen.to_string(),
            error,
        })?;
        Ok(Server { listener, tls })
    }

    pub async fn run(self, access: AccessControl, router: Router) {
        let shared = Arc::new(Shared {
            tls: self.tls,
            http: http(),
            access,
            router,
        });
        let mut connections = Connections {
            most: open_files::max_api_connections(),
            tasks: JoinSet::new(),
            open: VecDeque::new(),
        };
        loop {
            tokio::select! {
                biased;
                Some(ended) = connections.tasks.join_next_with_id() => {
                    connections.forget(ended.map_or_else(|error| error.id(), |(task, ())| task));
                }
                accepted = self.listener.accept() => match accepted {
                    Ok((stream, from)) => {
                        connections.accept(&shared, stream, from.ip().to_canonical());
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
    most: usize,
    tasks: JoinSet<()>,
    /// Oldest first.
    open: VecDeque<OpenConnection>,
}

struct OpenConnection {
    task: AbortHandle,
    from: IpAddr,
    state: Arc<Connection>,
}

impl Connections {
    /// Where there is no room and no other connection can make way, the new one is closed.
    fn accept(&mut self, shared: &Arc<Shared>, stream: TcpStream, from: IpAddr) {
        let is_from_there = |open: &OpenConnection| open.from == from;
        let is_address_full = !from.is_loopback()
            && self.open.iter().filter(|open| is_from_there(open)).count() >= MAX_CONNECTIONS_EACH;
        let has_room = match is_address_full {
            true => self.close_one(is_from_there),
            false => self.open.len() < self.most || self.close_one(|_| true),
        };
        if !has_room {
            return;
        }
        let state = shared.access.new_connection();
        let task = self.tasks.spawn(shared.clone().open(stream, state.clone()));
        self.open.push_back(OpenConnection { task, from, state });
    }

    /// Closes the oldest eligible connection of a stranger, or else of a client that has over half of the eligible ones.
    fn close_one(&mut self, is_eligible: impl Fn(&OpenConnection) -> bool) -> bool {
        let eligible = || (self.open.iter().enumerate()).filter(|(_, open)| is_eligible(open));
        let of_a_stranger = eligible().find(|(_, open)| open.state.is_strangers());
        let of_a_majority = || {
            let mut counts = HashMap::<Hash, usize>::new();
            for token in eligible().filter_map(|(_, open)| open.state.token_sha256()) {
                *counts.entry(token).or_default() += 1;
            }
            let half = eligible().count() / 2;
            let (token, _) = counts.into_iter().find(|(_, count)| *count > half)?;
            eligible().find(|(_, open)| open.state.token_sha256() == Some(token))
        };
        let chosen = of_a_stranger.or_else(of_a_majority).map(|(at, _)| at);
        let closed = chosen.and_then(|at| self.open.remove(at));
        closed.inspect(|closed| closed.task.abort()).is_some()
    }

    fn forget(&mut self, task: tokio::task::Id) {
        self.open.retain(|open| open.task.id() != task);
    }
}

impl Shared {
    async fn open(self: Arc<Shared>, stream: TcpStream, state: Arc<Connection>) {
        _ = stream.set_nodelay(true);
        let Some(tls) = &self.tls else {
            return self.serve(stream, state).await;
        };
        if let Ok(Ok(stream)) = timeout(OPENING, tls.accept(stream)).await {
            self.serve(stream, state).await;
        }
    }

    async fn serve(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        state: Arc<Connection>,
    ) {
        let service = service_fn(|request| {
            // Outside the future, so that a refused request is freed before more of the connection is read.
            let (decision, router) = (self.access.decide(request, &state), self.router.clone());
            async move { Ok::<_, Overrun>(decision?.carry_out(router).await) }
        });
        let stream = TokioIo::new(MeteredStream::new(stream, state.clone()));
        let mut connection = pin!(self.http.serve_connection(stream, service));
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

fn http() -> Builder<TokioExecutor> {
    let mut http = Builder::new(TokioExecutor::new());
    http.http1()
        .timer(TokioTimer::new())
        .header_read_timeout(OPENING)
        .max_buf_size(4 * MAX_HEADER_BYTES);
    http.http2()
        .max_concurrent_streams(MAX_REQUESTS as u32)
        .max_header_list_size(MAX_HEADER_BYTES as u32)
        // After a pause, a node finds many requests that their client has given up on. That is no attack.
        .max_pending_accept_reset_streams(1_024)
        .auto_date_header(false);
    http
}

fn acceptor(chain_file: &Path, key_file: &Path) -> Result<TlsAcceptor, ApiConfigError> {
    let unusable = |file: &Path, error: &dyn std::fmt::Display| {
        ApiConfigError::Certificate(file.into(), error.to_string())
    };
    let chain = CertificateDer::pem_file_iter(chain_file).and_then(Iterator::collect);
    let chain = chain.map_err(|error| unusable(chain_file, &error))?;
    let key = PrivateKeyDer::from_pem_file(key_file).map_err(|error| unusable(key_file, &error))?;
    #[allow(
        deprecated,
        reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone"
    )]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config =
        rustls::ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let config =
        config.and_then(|config| config.with_no_client_auth().with_single_cert(chain, key));
    let mut config = config.map_err(|error| unusable(chain_file, &error))?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(config).into())
}
