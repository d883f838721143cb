//! Listening for HTTP/1.1 and HTTP/2, with TLS or without; what both APIs' routes share; and the client for partners and webhooks.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::{Json, Router};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::config::Tls;
use crate::error::{ApiError, ErrorCode, SetupError};

/// A request that waits for its payment keeps an HTTP/1.1 connection to itself, so there can be many.
const MAX_CONNECTIONS: usize = 16_384;
const LISTEN_BACKLOG: u32 = 4_096;
/// For a TLS handshake, and for the next request on a connection.
const IDLE_TIME: Duration = Duration::from_secs(75);
/// For a partner's or a webhook's reply.
pub const REPLY_TIME: Duration = Duration::from_secs(10);
pub const MAX_BODY_BYTES: usize = 64 << 10;

pub struct Server {
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
}

impl Server {
    pub fn bind(address: SocketAddr, tls: Option<&Tls>) -> Result<Server, SetupError> {
        let listen = || {
            let socket = if address.is_ipv4() {
                TcpSocket::new_v4()
            } else {
                TcpSocket::new_v6()
            }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(LISTEN_BACKLOG)
        };
        Ok(Server {
            listener: listen().map_err(|cause| SetupError::Listen { address, cause })?,
            tls: tls.map(acceptor).transpose()?,
        })
    }

    pub async fn run(self, router: Router) -> Infallible {
        let router = router.layer(axum::extract::DefaultBodyLimit::max(MAX_BODY_BYTES));
        let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        loop {
            let permit = room.clone().acquire_owned().await;
            match self.listener.accept().await {
                Ok((stream, _)) => {
                    let connection = serve(stream, self.tls.clone(), router.clone());
                    tokio::spawn(async move { (connection.await, permit) });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }
}

async fn serve(stream: TcpStream, tls: Option<TlsAcceptor>, router: Router) {
    let _ = stream.set_nodelay(true);
    if timeout(IDLE_TIME, stream.readable()).await.is_err() {
        return;
    }
    let Some(tls) = tls else {
        return speak_http(stream, router).await;
    };
    if let Ok(Ok(stream)) = timeout(IDLE_TIME, tls.accept(stream)).await {
        speak_http(stream, router).await;
    }
}

async fn speak_http(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static, router: Router) {
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIME);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_TIME)
        .max_concurrent_streams(4_096);
    let _ = builder
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .await;
}

fn acceptor(files: &Tls) -> Result<TlsAcceptor, SetupError> {
    let chain = CertificateDer::pem_file_iter(&files.certificate_file).and_then(Iterator::collect);
    let chain = chain.map_err(|error| SetupError::file(&files.certificate_file, error))?;
    let key = PrivateKeyDer::from_pem_file(&files.key_file)
        .map_err(|error| SetupError::file(&files.key_file, error))?;
    let mut config = rustls::ServerConfig::builder_with_provider(cryptography().into())
        .with_safe_default_protocol_versions()
        .and_then(|config| config.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| SetupError::file(&files.certificate_file, error))?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(config).into())
}

#[expect(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone"
)]
fn cryptography() -> rustls::crypto::CryptoProvider {
    rustls::crypto::ring::default_provider()
}

/// It follows no redirects and uses no proxy, so a body goes to the configured URL and nowhere else.
pub fn client(roots_pem: Option<&[u8]>) -> Result<reqwest::Client, SetupError> {
    let _ = cryptography().install_default();
    let unusable = |error| SetupError::Config(format!("cannot set up TLS: {error}; check ca_file"));
    let mut builder = reqwest::Client::builder()
        .timeout(REPLY_TIME)
        .pool_idle_timeout(IDLE_TIME / 2)
        .redirect(reqwest::redirect::Policy::none())
        .no_proxy();
    if let Some(pem) = roots_pem {
        builder =
            builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(pem).map_err(unusable)?);
    }
    builder.build().map_err(unusable)
}

/// A request's body in JSON, with a typed error if it is not.
pub struct InBody<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for InBody<T> {
    type Rejection = ApiError;
    async fn from_request(request: Request, state: &S) -> Result<InBody<T>, ApiError> {
        match tokio::time::timeout(REPLY_TIME, Json::from_request(request, state)).await {
            Ok(Ok(Json(value))) => Ok(InBody(value)),
            Ok(Err(error)) => Err(ErrorCode::BadRequest.because(error.body_text())),
            Err(_) => {
                Err(ErrorCode::TryLater.because("the request's body took too long to arrive"))
            }
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status =
            StatusCode::from_u16(self.code.http_status()).unwrap_or(StatusCode::BAD_REQUEST);
        let retry = self.retry.then_some([(RETRY_AFTER, "1")]);
        // Basic, so that a browser asks for the token.
        let challenge = (self.code == ErrorCode::Unauthorized).then_some(AppendHeaders([
            (WWW_AUTHENTICATE, "Bearer"),
            (WWW_AUTHENTICATE, "Basic realm=\"gateway\""),
        ]));
        (status, retry, challenge, Json(self)).into_response()
    }
}
