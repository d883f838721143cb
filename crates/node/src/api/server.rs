//! Connections: HTTP/1.1 and HTTP/2, with TLS or without, bounded in number and closed when they are not in use.

use std::collections::HashMap;
use std::net::IpAddr;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use trellis_client::api::MAX_WAIT_MS;

use super::gate::{Gate, Line, MAX_REQUESTS};
use super::{ApiConfig, ApiConfigError};
use crate::NodeError;

const MAX_CONNECTIONS: usize = 2_048;
/// From one address other than loopback.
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
    gate: Gate,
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

    pub async fn run(self, gate: Gate, router: Router) {
        let shared = Arc::new(Shared {
            tls: self.tls,
            http: http(),
            gate,
            router,
        });
        let (mut connections, mut sources) = (JoinSet::new(), HashMap::<_, IpAddr>::new());
        loop {
            tokio::select! {
                Some(ended) = connections.join_next_with_id() => {
                    sources.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
                }
                accepted = self.listener.accept() => {
                    let Ok((stream, from)) = accepted else {
                        // Out of file descriptors, most likely. Trying again at once would spin.
                        tokio::time::sleep(Duration::from_millis(100)).await;
                        continue;
                    };
                    let from = from.ip().to_canonical();
                    let has_share = || sources.values().filter(|source| **source == from).count() >= MAX_CONNECTIONS_EACH;
                    if connections.len() < MAX_CONNECTIONS && (from.is_loopback() || !has_share()) {
                        sources.insert(connections.spawn(shared.clone().open(stream)).id(), from);
                    }
                }
            }
        }
    }
}

impl Shared {
    async fn open(self: Arc<Shared>, stream: TcpStream) {
        _ = stream.set_nodelay(true);
        let Some(tls) = &self.tls else {
            return self.serve(stream).await;
        };
        if let Ok(Ok(stream)) = timeout(OPENING, tls.accept(stream)).await {
            self.serve(stream).await;
        }
    }

    async fn serve(
        self: &Arc<Shared>,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) {
        let line = Arc::new(Line::default());
        let service = service_fn(|request| {
            let (shared, line) = (self.clone(), line.clone());
            async move {
                shared
                    .gate
                    .serve(shared.router.clone(), request, line)
                    .await
            }
        });
        let mut connection = pin!(self.http.serve_connection(TokioIo::new(stream), service));
        let mut patience = OPENING;
        while timeout(patience, connection.as_mut()).await.is_err() {
            if !line.in_use.swap(false, Ordering::Relaxed) {
                connection.as_mut().graceful_shutdown();
                _ = timeout(CLOSING, connection).await;
                return;
            }
            patience = IDLE;
        }
    }
}

fn http() -> Builder<TokioExecutor> {
    let mut http = Builder::new(TokioExecutor::new());
    http.http1()
        .timer(TokioTimer::new())
        .header_read_timeout(OPENING)
        .max_buf_size(4 * MAX_HEADER_BYTES);
    http.http2()
        .max_concurrent_streams(MAX_REQUESTS)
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
