//! Getting a request to a node and its reply back, or a typed reason why not.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::header::{
    ACCEPT_ENCODING, AUTHORIZATION, CONTENT_ENCODING, CONTENT_TYPE, HeaderName, HeaderValue,
};
use hyper::http::uri::{Authority, Scheme};
use hyper::{Method, Request, Response, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use lz4_flex::block::{self as lz4, DecompressError};
use parking_lot::{Mutex, MutexGuard};
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};
use trellis_ledger::Hash;
use trellis_ledger::trust::FollowError;

use crate::api::{
    ApiError, ErrorCode, MIN_LEDGER_HEADER, NETWORK_HEADER, PACKED_CODING, TIP_HEADER,
};

/// The largest ledger that a charter can allow, with room for its header and manifest.
pub const MAX_REPLY_BYTES: usize = 64 << 20;
/// A download gets its time anew whenever this much more has come.
const PROGRESS_BYTES: usize = 64 << 10;
/// A connection on which a ping goes unanswered for this long is dropped, so that the next request makes a new one.
const PING: Duration = Duration::from_secs(15);

/// Why a request came to nothing. [`ClientError::may_retry`] says whether to try again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The node refused the request.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// The node may have got the request all the same.
    #[error("cannot reach {url} ({cause}); check that the node is running, or try another")]
    Unreachable {
        /// The node's URL.
        url: String,
        /// What the connection failed with.
        cause: String,
    },
    /// The node may have got the request all the same.
    #[error("{url} did not answer in time; try again, or try another node")]
    Silent {
        /// The node's URL.
        url: String,
    },
    /// The reply could not be decoded, or failed a check.
    #[error("{url} did not answer as a Trellis node of this version does ({cause})")]
    Garbled {
        /// The node's URL.
        url: String,
        /// What was wrong with the reply.
        cause: String,
    },
    /// The URL, the token or the certificates that the client was given are unusable.
    #[error("{0}")]
    Settings(String),
    /// The payment is past its expiry, all its inputs are spent, and the node does not remember by what.
    #[error(
        "{url} does not remember whether the payment was confirmed, and its inputs are spent; ask a node that indexes all history"
    )]
    Forgotten {
        /// The node's URL.
        url: String,
    },
    /// The node has given a final answer that nothing proves, and too few of the other nodes have given the same.
    #[error(
        "only {url} has given a final answer, and nothing proves it; list nodes that can bear it out"
    )]
    Unwitnessed {
        /// The node's URL.
        url: String,
    },
    /// A change of the trust map that the node gave has no valid proof.
    #[error(transparent)]
    MapChange(#[from] FollowError),
}

impl ClientError {
    /// Whether the same request may succeed later, or at another node.
    pub fn may_retry(&self) -> bool {
        match self {
            ClientError::Api(error) => error.retry,
            ClientError::Settings(_)
            | ClientError::Forgotten { .. }
            | ClientError::Unwitnessed { .. } => false,
            ClientError::MapChange(_)
            | ClientError::Unreachable { .. }
            | ClientError::Silent { .. }
            | ClientError::Garbled { .. } => true,
        }
    }

    /// The node's own code for the error, if it was the node that refused.
    pub fn code(&self) -> Option<ErrorCode> {
        if let ClientError::Api(error) = self {
            Some(error.code)
        } else {
            None
        }
    }
}

/// How a [`Client`] reaches its node.
#[derive(Clone)]
pub struct ClientOptions {
    /// The bearer token, if the node needs one.
    pub token: Option<String>,
    /// Certificates, in PEM, to trust instead of the system's.
    pub roots_pem: Option<Vec<u8>>,
    /// How long a node may take, on top of any wait that it was asked for.
    pub timeout: Duration,
}

impl Default for ClientOptions {
    fn default() -> ClientOptions {
        ClientOptions {
            token: None,
            roots_pem: None,
            timeout: Duration::from_secs(10),
        }
    }
}

/// Cheap to clone; clones share one connection, which is made at the first request and again whenever it breaks.
///
/// Each request names the last ledger that this node has shown, so a node that is put back from a snapshot says "try later"
/// until it is that far again. That ledger is only the node's word, so it is held against no other node.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    /// The ledger that the caller named with [`Client::not_before`].
    floor: u64,
    remembers: bool,
    /// The network that the caller named with [`Client::on_network`].
    network: Option<Hash>,
}

struct Shared {
    url: String,
    scheme: Scheme,
    authority: Authority,
    authorization: Option<HeaderValue>,
    timeout: Duration,
    http: legacy::Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    last_ledger: AtomicU64,
    /// Until when first tries are kept back, and until when retries are.
    paused_until: Mutex<[Option<Instant>; 2]>,
}

impl Client {
    /// `url` is `http://host:port` or `https://host:port`. A bare `host:port` means the first.
    pub fn new(url: &str) -> Result<Client, ClientError> {
        Client::with_options(url, ClientOptions::default())
    }

    /// As [`Client::new`], with a token, certificates or a timeout of your own.
    pub fn with_options(url: &str, options: ClientOptions) -> Result<Client, ClientError> {
        let bad_url = || {
            ClientError::Settings(format!(
                "{url:?} is no node's URL; write it as http://host:port, with no path"
            ))
        };
        let parts = url.parse::<Uri>().map_err(|_| bad_url())?.into_parts();
        // A proxy may serve another network under a path than at its root.
        if parts.path_and_query.is_some_and(|path| path != "/") {
            return Err(bad_url());
        }
        let (scheme, authority) = (
            parts.scheme.unwrap_or(Scheme::HTTP),
            parts.authority.ok_or_else(bad_url)?,
        );
        let authorization = options
            .token
            .map(|token| HeaderValue::try_from(format!("Bearer {token}")))
            .transpose();
        let authorization = authorization
            .map_err(|_| ClientError::Settings("the token has control characters in it".into()))?;
        let http = legacy::Client::builder(TokioExecutor::new())
            .timer(TokioTimer::new())
            .http2_only(true)
            .http2_keep_alive_interval(PING)
            .http2_keep_alive_timeout(PING)
            // A late reply to a request that we gave up counts as the node's error, and 1,024 would end the connection.
            .http2_max_local_error_reset_streams(None)
            .build(connector(
                &scheme,
                options.roots_pem.as_deref(),
                options.timeout,
            )?);
        let url = format!("{scheme}://{authority}");
        let shared = Arc::new(Shared {
            url,
            scheme,
            authority,
            authorization,
            timeout: options.timeout,
            http,
            last_ledger: AtomicU64::new(0),
            paused_until: Mutex::default(),
        });
        Ok(Client {
            shared,
            floor: 0,
            remembers: true,
            network: None,
        })
    }

    /// The newest ledger that this node has shown to this client or a clone, on the node's word. It is 0 at first.
    pub fn last_ledger(&self) -> u64 {
        self.shared.last_ledger.load(Ordering::Relaxed)
    }

    /// A clone that also takes no answer from before `ledger`.
    ///
    /// Name only a ledger that you know to exist, such as one whose seals you have checked. If you passed on another node's
    /// word, one liar could keep you from every honest node.
    pub fn not_before(&self, ledger: u64) -> Client {
        Client {
            floor: self.floor.max(ledger),
            ..self.clone()
        }
    }

    /// A clone that takes no reply from a node of any other network than the one whose genesis has this hash.
    pub fn on_network(&self, network: Hash) -> Client {
        Client {
            network: Some(network),
            ..self.clone()
        }
    }

    fn check_network(&self, reply: &Response<Incoming>) -> Result<(), ClientError> {
        let named = reply.headers().get(NETWORK_HEADER);
        let named = named.and_then(|it| it.to_str().ok()?.parse::<Hash>().ok());
        match named.zip(self.network) {
            Some((found, own)) if found != own => Err(self.of_another_network(found, own)),
            _ => Ok(()),
        }
    }

    pub(crate) fn of_another_network(&self, found: Hash, own: Hash) -> ClientError {
        ClientError::Settings(format!(
            "{} belongs to network {found}, not {own}; use a node of your own network",
            self.url()
        ))
    }

    /// A clone that does not name the ledgers that it has seen. It is for checking what a node does by itself.
    pub fn forgetful(&self) -> Client {
        Client {
            remembers: false,
            ..self.clone()
        }
    }

    pub(crate) fn note_ledger(&self, ledger: u64) {
        self.shared.last_ledger.fetch_max(ledger, Ordering::Relaxed);
    }

    pub(super) fn paused_until(&self) -> MutexGuard<'_, [Option<Instant>; 2]> {
        self.shared.paused_until.lock()
    }

    fn min_ledger(&self) -> Option<u64> {
        let seen = if self.remembers {
            self.last_ledger()
        } else {
            0
        };
        Some(seen.max(self.floor)).filter(|ledger| *ledger > 0)
    }

    /// The node's URL, with its scheme.
    pub fn url(&self) -> &str {
        &self.shared.url
    }

    /// Reads any route that answers in JSON. `path` includes the query.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.parse(&self.get_bytes(path, Duration::ZERO).await?)
    }

    /// Sends JSON to any route that takes it.
    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.post_waiting(path, body, Duration::ZERO).await
    }

    pub(super) async fn post_waiting<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        wait: Duration,
    ) -> Result<T, ClientError> {
        let body =
            serde_json::to_vec(body).map_err(|error| ClientError::Settings(error.to_string()))?;
        let deadline = self.deadline(wait);
        let reply = self
            .send(path, Some(("application/json", body.into())), deadline)
            .await?;
        self.parse(&self.read(reply, deadline).await?)
    }

    pub(super) async fn get_bytes(&self, path: &str, wait: Duration) -> Result<Bytes, ClientError> {
        let deadline = self.deadline(wait);
        self.read(self.send(path, None, deadline).await?, deadline)
            .await
    }

    /// `None` if the reply has more than `most` bytes, of which no more are read.
    pub(super) async fn get_within(
        &self,
        path: &str,
        most: usize,
    ) -> Result<Option<Vec<u8>>, ClientError> {
        let mut deadline = self.deadline(Duration::ZERO);
        let mut request = self.request(path)?;
        (request.headers_mut()).insert(ACCEPT_ENCODING, HeaderValue::from_static(PACKED_CODING));
        let (head, mut body) = self.exchange(request, deadline).await?.into_parts();
        let mut bytes = Vec::new();
        while let Some(frame) = self
            .in_time(deadline, async { body.frame().await.transpose() })
            .await?
        {
            let (before, more) = (bytes.len(), frame.into_data().unwrap_or_default());
            if before + more.len() > most {
                return Ok(None);
            }
            bytes.extend_from_slice(&more);
            if bytes.len() / PROGRESS_BYTES > before / PROGRESS_BYTES {
                deadline = self.deadline(Duration::ZERO);
            }
        }
        if (head.headers.get(CONTENT_ENCODING)).is_some_and(|it| it == PACKED_CODING) {
            return unpack_within(&bytes, most).map_err(|error| self.garbled(error));
        }
        bytes.shrink_to_fit();
        Ok(Some(bytes))
    }

    pub(super) fn deadline(&self, wait: Duration) -> Instant {
        Instant::now() + self.shared.timeout + wait
    }

    /// A POST if there is a body, which comes with its media type. Gives the body of a successful reply.
    pub(super) async fn send(
        &self,
        path: &str,
        body: Option<(&'static str, Bytes)>,
        deadline: Instant,
    ) -> Result<Incoming, ClientError> {
        let mut request = self.request(path)?;
        if let Some((media_type, bytes)) = body {
            *request.method_mut() = Method::POST;
            request
                .headers_mut()
                .insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
            *request.body_mut() = Full::new(bytes);
        }
        Ok(self.exchange(request, deadline).await?.into_body())
    }

    fn request(&self, path: &str) -> Result<Request<Full<Bytes>>, ClientError> {
        let Shared {
            scheme,
            authority,
            authorization,
            ..
        } = &*self.shared;
        let uri = Uri::builder()
            .scheme(scheme.clone())
            .authority(authority.clone())
            .path_and_query(path)
            .build();
        let mut request = Request::new(Full::default());
        *request.uri_mut() =
            uri.map_err(|_| ClientError::Settings(format!("{path:?} is not a path")))?;
        request
            .headers_mut()
            .extend(authorization.clone().map(|value| (AUTHORIZATION, value)));
        request.headers_mut().extend(
            self.min_ledger()
                .map(|ledger| (HeaderName::from_static(MIN_LEDGER_HEADER), ledger.into())),
        );
        Ok(request)
    }

    /// A reply that is no success becomes an error.
    async fn exchange(
        &self,
        request: Request<Full<Bytes>>,
        deadline: Instant,
    ) -> Result<Response<Incoming>, ClientError> {
        let reply = self
            .in_time(deadline, self.shared.http.request(request))
            .await?;
        self.check_network(&reply)?;
        let tip = reply.headers().get(TIP_HEADER);
        if let Some(tip) = tip.and_then(|tip| tip.to_str().ok()?.parse().ok()) {
            self.note_ledger(tip);
        }
        if reply.status().is_success() {
            return Ok(reply);
        }
        Err(ClientError::Api(
            self.parse(&self.read(reply.into_body(), deadline).await?)?,
        ))
    }

    async fn read(&self, body: Incoming, deadline: Instant) -> Result<Bytes, ClientError> {
        Ok(self
            .in_time(deadline, Limited::new(body, MAX_REPLY_BYTES).collect())
            .await?
            .to_bytes())
    }

    pub(super) async fn in_time<T, E: Into<Box<dyn Error + Send + Sync>>>(
        &self,
        deadline: Instant,
        step: impl Future<Output = Result<T, E>>,
    ) -> Result<T, ClientError> {
        let done = timeout_at(deadline, step)
            .await
            .map_err(|_| ClientError::Silent {
                url: self.url().into(),
            })?;
        done.map_err(|error| {
            let error = error.into();
            let mut cause: &dyn Error = &*error;
            while let Some(source) = cause.source() {
                cause = source;
            }
            // What speaks only HTTP/1.1 hangs up, answers with what is no frame, or refuses the TLS handshake.
            let is_connected = error
                .downcast_ref()
                .is_some_and(|it: &legacy::Error| !it.is_connect());
            match is_connected || cause.to_string().contains("NoApplicationProtocol") {
                true => {
                    self.unreachable(format!("{cause}; any proxy in between must speak HTTP/2"))
                }
                false => self.unreachable(cause),
            }
        })
    }

    pub(super) fn parse<T: DeserializeOwned>(&self, json: &[u8]) -> Result<T, ClientError> {
        serde_json::from_slice(json).map_err(|error| self.garbled(error))
    }

    pub(super) fn unreachable(&self, cause: impl ToString) -> ClientError {
        ClientError::Unreachable {
            url: self.url().into(),
            cause: cause.to_string(),
        }
    }

    pub(crate) fn garbled(&self, cause: impl ToString) -> ClientError {
        ClientError::Garbled {
            url: self.url().into(),
            cause: cause.to_string(),
        }
    }
}

impl std::fmt::Debug for Client {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Client({})", self.url())
    }
}

fn connector(
    scheme: &Scheme,
    roots_pem: Option<&[u8]>,
    timeout: Duration,
) -> Result<HttpsConnector<HttpConnector>, ClientError> {
    let unusable = |error: &dyn Error| ClientError::Settings(format!("cannot set up TLS: {error}"));
    #[allow(
        deprecated,
        reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone"
    )]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls = if *scheme == Scheme::HTTPS && roots_pem.is_none() {
        HttpsConnectorBuilder::new()
            .with_provider_and_native_roots(provider)
            .map_err(|error| unusable(&error))?
    } else {
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(roots_pem.unwrap_or_default()) {
            roots
                .add(certificate.map_err(|error| unusable(&error))?)
                .map_err(|error| unusable(&error))?;
        }
        let config = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions();
        let config = config
            .map_err(|error| unusable(&error))?
            .with_root_certificates(roots)
            .with_no_client_auth();
        HttpsConnectorBuilder::new().with_tls_config(config)
    };
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(timeout));
    Ok(tls.https_or_http().enable_http2().wrap_connector(tcp))
}

/// `None` if it would come to more than `most`.
fn unpack_within(packed: &[u8], most: usize) -> Result<Option<Vec<u8>>, DecompressError> {
    let (length, block) = lz4::uncompressed_size(packed)?;
    let unpack = || lz4::decompress(block, length);
    (length <= most).then(unpack).transpose()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packed_download_is_bounded_by_what_it_unpacks_to() {
        let packed = lz4::compress_prepend_size(&[7; 5_000]);
        assert_eq!(unpack_within(&packed, 5_000).unwrap(), Some(vec![7; 5_000]));
        assert_eq!(unpack_within(&packed, 4_999).unwrap(), None);
        let understated = [&100u32.to_le_bytes(), &packed[4..]].concat();
        assert!(unpack_within(&understated, 5_000).is_err());
    }

    #[test]
    fn a_packed_download_is_pinned() {
        assert_eq!(PACKED_CODING, "trellis-lz4");
        // Its length, and an LZ4 block: three bytes, twelve copied from three back, and five more.
        let packed = b"\x14\0\0\0\x38abc\x03\0\x50 done";
        let unpacked = unpack_within(packed, 20).unwrap().unwrap();
        assert_eq!(unpacked, b"abcabcabcabcabc done");
    }
}
