//! Who may ask, and how often.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::Router;
use axum::body::Body;
use axum::http::header::{self, HeaderValue};
use axum::http::{Method, Request, StatusCode};
use axum::response::{IntoResponse, Response};
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use sha2::{Digest, Sha256};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tower_service::Service;
use trellis_client::api::{AS_OF_HEADER, ErrorCode};

use super::body::{Budget, holding};
use super::context::{DOWNLOAD_BYTES, UPLOAD_BYTES};
use super::failure::Failure;
use super::payments::Habits;
use super::{ApiConfig, ApiConfigError};
use crate::Metrics;

/// Clients' requests under way on all connections together, waiting ones and streams included.
pub(super) const MAX_REQUESTS: u32 = 32_768;
/// On each connection: requests beyond those, and strangers' requests, which so can never crowd a client out.
const MAX_SIDE_REQUESTS: usize = 64;

pub(super) struct Gate {
    /// By the hashes of their tokens, so the time that a look-up takes tells nothing about a token.
    clients: HashMap<[u8; 32], Arc<Client>>,
    origins: Vec<String>,
    places: Arc<Semaphore>,
    requests: Counter,
    turned_away: Counter,
}

struct Client {
    name: String,
    requests_per_s: NonZeroU32,
    limiter: DefaultDirectRateLimiter,
    /// Its part of what all clients share: half, unless it is the only one. So no one token can shut the rest out.
    places: Arc<Semaphore>,
    uploads: Budget,
    downloads: Budget,
}

/// What the gate knows of one connection.
pub(super) struct Line {
    /// Set whenever a client puts it to use. The server closes connections that are not in use.
    pub in_use: AtomicBool,
    side_places: Arc<Semaphore>,
    habits: Mutex<Habits>,
}

impl Default for Line {
    fn default() -> Line {
        Line {
            in_use: false.into(),
            side_places: Arc::new(Semaphore::new(MAX_SIDE_REQUESTS)),
            habits: Mutex::default(),
        }
    }
}

/// The request is dropped without a reply.
#[derive(Debug, thiserror::Error)]
#[error("the connection asks for replies faster than it reads them")]
pub(super) struct Overrun;

/// A request's right to be under way. It lasts until the last byte of the reply has left.
#[derive(Clone)]
pub(crate) struct Pass(Arc<Admitted>);

struct Admitted {
    client: Option<Arc<Client>>,
    line: Arc<Line>,
    _place: OwnedSemaphorePermit,
    _own_place: Option<OwnedSemaphorePermit>,
}

impl Pass {
    pub fn keep_connection(&self) {
        self.0.line.in_use.store(true, Ordering::Relaxed);
    }

    /// Counts a request of several payments as that many requests.
    pub fn charge(&self, payments: usize) -> Result<(), Failure> {
        let further = NonZeroU32::new(payments.saturating_sub(1).try_into().unwrap_or(u32::MAX));
        let (Some(client), Some(further)) = (&self.0.client, further) else {
            return Ok(());
        };
        if further >= client.requests_per_s {
            let message = format!(
                "{} may send {} payments at once; send fewer",
                client.name, client.requests_per_s
            );
            return Err(Failure::new(ErrorCode::TooLarge, message));
        }
        client.charge(further)
    }

    /// Of the request's connection.
    pub fn habits(&self) -> MutexGuard<'_, Habits> {
        self.0.line.habits.lock()
    }

    pub fn uploads(&self) -> Option<&Budget> {
        self.0.client.as_ref().map(|client| &client.uploads)
    }

    /// Counts the reply against its client's part of the downloads, and puts "try later" in its place if that is spent.
    fn escort(self, response: Response) -> Response {
        let length = response.body().size_hint().lower() as usize;
        let (response, share) = match self
            .0
            .client
            .as_ref()
            .map(|client| client.downloads.take(length))
            .transpose()
        {
            Ok(share) => (response, share.map(Arc::new)),
            Err(failure) => (failure.into_response(), None),
        };
        let guard = (self, share);
        response.map(|body| {
            Body::new(
                body.map_frame(move |frame| frame.map_data(|data| holding(data, guard.clone()))),
            )
        })
    }
}

impl Client {
    fn charge(&self, requests: NonZeroU32) -> Result<(), Failure> {
        if let Ok(Ok(())) = self.limiter.check_n(requests) {
            return Ok(());
        }
        let message = format!(
            "{} is over its {} requests a second; slow down",
            self.name, self.requests_per_s
        );
        Err(Failure::new(ErrorCode::RateLimited, message))
    }
}

impl Gate {
    pub fn new(config: &ApiConfig, metrics: &Metrics) -> Result<Gate, ApiConfigError> {
        let mut clients = HashMap::new();
        for entry in &config.clients {
            let (name, requests_per_s) = (entry.name.clone(), entry.requests_per_s);
            let parts = config.clients.len().min(2);
            let client = Client {
                name,
                requests_per_s,
                limiter: RateLimiter::direct(Quota::per_second(requests_per_s)),
                places: Arc::new(Semaphore::new(MAX_REQUESTS as usize / parts)),
                uploads: Budget::new(UPLOAD_BYTES / parts),
                downloads: Budget::new(DOWNLOAD_BYTES / parts),
            };
            if clients
                .insert(entry.token_sha256.0, Arc::new(client))
                .is_some()
            {
                return Err(ApiConfigError::SharedToken(entry.name.clone()));
            }
        }
        let (requests, turned_away) = (Counter::default(), Counter::default());
        metrics.register("api_requests", "Requests from clients", requests.clone());
        let help = "Requests without a token, over their client's rate, or beyond the node's bound";
        metrics.register("api_requests_turned_away", help, turned_away.clone());
        let places = Arc::new(Semaphore::new(MAX_REQUESTS as usize));
        Ok(Gate {
            clients,
            origins: config.allow_origins.clone(),
            places,
            requests,
            turned_away,
        })
    }

    pub async fn serve(
        &self,
        mut router: Router,
        mut request: Request<Incoming>,
        line: Arc<Line>,
    ) -> Result<Response, Overrun> {
        self.requests.inc();
        let is_allowed =
            |origin: &&HeaderValue| self.origins.iter().any(|allowed| *origin == allowed);
        let origin = request
            .headers()
            .get(header::ORIGIN)
            .filter(is_allowed)
            .cloned();
        let (pass, verdict) = self.admit(&request, line)?;
        let response = match verdict {
            // A browser asks this before it sends a token.
            _ if origin.is_some() && request.method() == Method::OPTIONS => {
                let allowed = (
                    header::ACCESS_CONTROL_ALLOW_HEADERS,
                    "authorization, content-type",
                );
                (
                    StatusCode::NO_CONTENT,
                    [allowed, (header::ACCESS_CONTROL_MAX_AGE, "3600")],
                )
                    .into_response()
            }
            Ok(()) => {
                request.extensions_mut().insert(pass.clone());
                router.call(request).await.into_response()
            }
            Err(failure) => {
                self.turned_away.inc();
                failure.into_response()
            }
        };
        let mut response = pass.escort(response);
        if let Some(origin) = origin {
            let headers = response.headers_mut();
            headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
            headers.insert(
                header::ACCESS_CONTROL_EXPOSE_HEADERS,
                HeaderValue::from_static(AS_OF_HEADER),
            );
            headers.insert(header::VARY, HeaderValue::from_static("origin"));
        }
        Ok(response)
    }

    /// Even a refusal takes memory until it is read, so it needs a pass too.
    fn admit(
        &self,
        request: &Request<Incoming>,
        line: Arc<Line>,
    ) -> Result<(Pass, Result<(), Failure>), Overrun> {
        let client = self.client_of(request);
        let is_known = client.is_some() || self.clients.is_empty();
        // The rest is the console's own files, the OpenAPI document and the two probes: nothing about the ledger.
        let needs_token = ["/v1/", "/metrics"]
            .iter()
            .any(|prefix| request.uri().path().starts_with(prefix));
        let own_place = client
            .as_ref()
            .and_then(|client| client.places.clone().try_acquire_owned().ok());
        let place = (own_place.is_some() || self.clients.is_empty())
            .then(|| self.places.clone().try_acquire_owned().ok())
            .flatten();
        let verdict = if place.is_some() {
            line.in_use.store(true, Ordering::Relaxed);
            client
                .as_ref()
                .map_or(Ok(()), |client| client.charge(NonZeroU32::MIN))
        } else if !needs_token {
            Ok(())
        } else if is_known {
            Err(Failure::busy())
        } else {
            let message =
                "this node needs `Authorization: Bearer TOKEN`; ask its operator for a token";
            Err(Failure::new(ErrorCode::Unauthorized, message))
        };
        let place = place
            .or_else(|| line.side_places.clone().try_acquire_owned().ok())
            .ok_or(Overrun)?;
        Ok((
            Pass(Arc::new(Admitted {
                client,
                line,
                _place: place,
                _own_place: own_place,
            })),
            verdict,
        ))
    }

    fn client_of(&self, request: &Request<Incoming>) -> Option<Arc<Client>> {
        let (kind, token) = request
            .headers()
            .get(header::AUTHORIZATION)?
            .to_str()
            .ok()?
            .split_once(' ')?;
        let client = self
            .clients
            .get(&<[u8; 32]>::from(Sha256::digest(token.trim())));
        client
            .filter(|_| kind.eq_ignore_ascii_case("bearer"))
            .cloned()
    }
}
