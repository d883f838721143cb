//! The two ports, which [`trellis_net`] defends against strangers; what both APIs' routes share; and the client for partners and webhooks.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, FromRequest, Request};
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, StatusCode};
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::{Extension, Json, Router};
use serde::de::DeserializeOwned;
use tower::Service;
use trellis_net::{
    Connection, Limits, ReadLimit, Sender, Server, TlsCertificate, holding_until_sent, open_files,
};

use crate::config::without_byte_order_mark;
use crate::error::{ApiError, ErrorCode, SetupError};

/// For the next request on a connection. Load balancers usually give up theirs after a minute.
const IDLE_TIME: Duration = Duration::from_secs(75);
/// For a partner's or a webhook's reply.
pub const REPLY_TIME: Duration = Duration::from_secs(10);
pub const MAX_BODY_BYTES: usize = 64 << 10;
/// Room for the longest details, escaped and encrypted. Every connection of the partners' port may hold this much.
pub const MAX_PARTNER_BODY_BYTES: usize = 32 << 10;
/// How fast all of one partner's connections are read. It is enough for about 12,000 remittances a second.
const PARTNER_BYTES_PER_S: usize = 16 << 20;

/// A port that is bound, and not yet served.
pub struct Port(Server);

impl Port {
    pub fn for_back_end(
        address: SocketAddr,
        tls: Option<&TlsCertificate>,
    ) -> Result<Port, SetupError> {
        Port::bind(
            address,
            tls,
            open_files::max_back_end_connections(),
            Some(4_096),
        )
    }

    /// HTTP/2 would let a stranger, or a partner, begin thousands of requests on every connection. HTTP/1.1 allows one.
    pub fn for_partners(
        address: SocketAddr,
        tls: Option<&TlsCertificate>,
    ) -> Result<Port, SetupError> {
        Port::bind(address, tls, open_files::max_api_connections(), None)
    }

    fn bind(
        address: SocketAddr,
        tls: Option<&TlsCertificate>,
        connections: usize,
        streams: Option<u32>,
    ) -> Result<Port, SetupError> {
        let limits = Limits {
            connections,
            connections_each: None,
            streams,
            // Enough for headers with a token, or else for a partner's whole message.
            first_bytes: if streams.is_some() { 512 } else { 4 << 10 },
            next_request: IDLE_TIME,
        };
        Ok(Port(Server::bind(address, tls, limits)?))
    }

    /// A request whose headers satisfy `is_trusted` frees its connection from all limits. A route can also take the
    /// request's [`Connection`] as an extension, and give it to a [`PartnerShare`].
    pub async fn serve(
        self,
        router: Router,
        is_trusted: impl Fn(&Parts) -> bool + Clone + Send + Sync + 'static,
    ) -> Infallible {
        let router = router.layer(DefaultBodyLimit::max(MAX_BODY_BYTES));
        let attend = |connection: Arc<Connection>| {
            let (router, is_trusted) = (router.clone(), is_trusted.clone());
            move |request: Request<_>| {
                let (mut parts, body) = request.into_parts();
                let place = if is_trusted(&parts) {
                    connection.set_sender(Sender::Unlimited);
                    connection.mark_in_use();
                    Ok(None)
                } else {
                    connection.unadmitted_place().map(Some)
                };
                parts.extensions.insert(connection.clone());
                let answering = place
                    .map(|place| (router.clone().call(Request::from_parts(parts, body)), place));
                async move {
                    let (response, place) = answering?;
                    Ok(holding_until_sent(
                        response.await.into_response(),
                        place.map(Arc::new),
                    ))
                }
            }
        };
        self.0.run(attend).await
    }
}

/// One partner's share of the partners' port: a rate of reading, and connections that no stranger can push out.
pub struct PartnerShare(Sender);

impl PartnerShare {
    pub fn new() -> PartnerShare {
        PartnerShare(Sender::Client {
            id: rand::random(),
            read_limit: Arc::new(ReadLimit::new(PARTNER_BYTES_PER_S)),
        })
    }

    /// For a connection on which the partner's signature has just been verified.
    pub fn take_in(&self, connection: &Connection) {
        connection.set_sender(self.0.clone());
        connection.mark_in_use();
    }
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
    client_with(roots_pem, |builder| builder)
}

pub fn client_with(
    roots_pem: Option<&[u8]>,
    adapt: impl FnOnce(reqwest::ClientBuilder) -> reqwest::ClientBuilder,
) -> Result<reqwest::Client, SetupError> {
    let _ = cryptography().install_default();
    let unusable = |error| SetupError::Config(format!("cannot set up TLS: {error}; check ca_file"));
    let mut builder = reqwest::Client::builder()
        .user_agent(concat!("trellis-gateway/", env!("CARGO_PKG_VERSION")))
        .timeout(REPLY_TIME)
        .pool_idle_timeout(IDLE_TIME / 2)
        .redirect(reqwest::redirect::Policy::none())
        .no_proxy();
    if let Some(pem) = roots_pem {
        builder =
            builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(pem).map_err(unusable)?);
    }
    adapt(builder).build().map_err(unusable)
}

/// A request's body in JSON, with a typed error if it is not.
pub struct InBody<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for InBody<T> {
    type Rejection = ApiError;
    async fn from_request(request: Request, state: &S) -> Result<InBody<T>, ApiError> {
        let (parts, body) = request.into_parts();
        let read = Bytes::from_request(Request::from_parts(parts.clone(), body), state);
        let late = |_| ErrorCode::TryLater.because("the request's body took too long to arrive");
        let bytes = tokio::time::timeout(REPLY_TIME, read).await.map_err(late)?;
        let bytes = bytes.map_err(|error| ErrorCode::BadRequest.because(error.body_text()))?;
        let json = bytes.slice_ref(without_byte_order_mark(&bytes));
        // serde would also fill the fields from an array, in their order.
        if !json.trim_ascii_start().starts_with(b"{") {
            return Err(ErrorCode::BadRequest.because("the body must be a JSON object, in UTF-8"));
        }
        match Json::from_request(Request::from_parts(parts, json.into()), state).await {
            Ok(Json(value)) => Ok(InBody(value)),
            Err(error) => Err(ErrorCode::BadRequest.because(error.body_text())),
        }
    }
}

impl ApiError {
    pub fn retry_after(&self) -> Option<[(HeaderName, HeaderValue); 1]> {
        let seconds = u16::from(self.retry_after_s.max(1));
        self.retry.then(|| [(RETRY_AFTER, seconds.into())])
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status =
            StatusCode::from_u16(self.code.http_status()).unwrap_or(StatusCode::BAD_REQUEST);
        let retry = self.retry_after();
        // Basic, so that a browser asks for the token.
        let challenge = (self.code == ErrorCode::Unauthorized).then_some(AppendHeaders([
            (WWW_AUTHENTICATE, "Bearer"),
            (WWW_AUTHENTICATE, "Basic realm=\"gateway\""),
        ]));
        (
            status,
            retry,
            challenge,
            Extension(self.clone()),
            Json(self),
        )
            .into_response()
    }
}
