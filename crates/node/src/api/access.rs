//! Access control: deciding, from a request's headers alone, whether it reaches the routes.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::http::header;
use axum::http::{Method, Request, Version};
use axum::response::{IntoResponse, Response};
use hyper::body::{Body as _, Incoming};
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::OwnedSemaphorePermit;
use tower::util::option_layer;
use tower::{Layer, Service, service_fn};
use trellis_client::api::ErrorCode;
use trellis_net::{Connection, Overrun, Sender, Server, holding_until_sent};

use super::browsers::BrowserPolicy;
use super::budget::Share;
use super::clients::{Client, Clients};
use super::failure::Failure;
use super::head_of_line::HeadOfLine;
use super::refusals::Refusals;
use super::retry_classifier::RetryClassifier;
use crate::Metrics;
use crate::api_config::ApiConfig;

/// HTTP/1 has the same bound, by the HTTP library's default.
const MAX_HEADER_FIELDS: usize = 100;
/// What each field of HTTP/2's headers adds to a client's bytes, since it may have been compressed to one.
const BYTES_PER_FIELD: usize = 32;

pub(super) struct AccessControl {
    clients: Arc<Clients>,
    browsers: BrowserPolicy,
    /// A proxy takes the API beyond loopback. So what it forwards needs a token, unless the operator has opened the API.
    guards_proxies: bool,
    requests: Counter,
    turned_away: Counter,
}

/// A request's right to be under way. It lasts until the last byte of the reply has left.
#[derive(Clone)]
pub(crate) struct Permit(Arc<PermitState>);

struct PermitState {
    clients: Arc<Clients>,
    client: Option<Arc<Client>>,
    connection: Arc<Connection>,
    habits: Arc<Habits>,
    _place: Place,
}

/// What is remembered of one connection's payments.
struct Habits {
    retries: Mutex<RetryClassifier>,
    refusals: Arc<Refusals>,
}

/// Even a refusal takes memory until it is read, so every request holds a place of one kind or the other.
#[expect(dead_code, reason = "the permits are held only to be dropped")]
enum Place {
    /// Among all clients' requests, and among its own client's if it has one.
    Admitted(Share),
    /// Among its connection's few others, so that strangers can never crowd a client out.
    Unadmitted(OwnedSemaphorePermit),
}

/// What is to become of a request.
struct Decision {
    permit: Permit,
    refusal: Option<Failure>,
}

impl AccessControl {
    pub fn new(config: &ApiConfig, clients: Arc<Clients>, metrics: &Metrics) -> AccessControl {
        let (requests, turned_away) = (Counter::default(), Counter::default());
        metrics.register("api_requests", "Requests to the API", requests.clone());
        let help =
            "Requests refused for their headers, for want of a token, or over a rate or a bound";
        metrics.register("api_requests_turned_away", help, turned_away.clone());
        AccessControl {
            clients,
            browsers: BrowserPolicy::new(config),
            guards_proxies: config.require_tokens.unwrap_or(!config.open_test_network),
            requests,
            turned_away,
        }
    }

    pub async fn serve(self, server: Server, router: Router) -> Infallible {
        let access = Arc::new(self);
        let attend = |connection: Arc<Connection>| {
            let (access, router) = (access.clone(), router.clone());
            let habits = Arc::new(Habits {
                retries: Mutex::default(),
                refusals: Refusals::new(connection.clone()).into(),
            });
            let line = Mutex::new(HeadOfLine::default());
            move |request: Request<Incoming>| {
                let body_bytes = request
                    .body()
                    .size_hint()
                    .lower()
                    .max(u64::from(request.method() == Method::POST));
                if line.lock().is_blocked(connection.behind(), body_bytes) {
                    connection.end();
                }
                let decision = access.decide(&request, &connection, &habits);
                let reply = decision.map(|it| access.carry_out(it, request, router.clone()));
                async move { Ok(reply?.await) }
            }
        };
        server.run(attend).await
    }

    fn decide(
        &self,
        request: &Request<Incoming>,
        connection: &Arc<Connection>,
        habits: &Arc<Habits>,
    ) -> Result<Decision, Overrun> {
        self.requests.inc();
        let client = bearer_token(request).and_then(|token| self.clients.find(token));
        let is_guarded = self.clients.need_tokens() || self.guards_proxies && is_forwarded(request);
        let is_stranger = client.is_none() && is_guarded;
        match &client {
            Some(client) => {
                connection.set_sender(client.as_sender());
                if request.version() == Version::HTTP_2 {
                    client
                        .read_limit
                        .count(request.headers().len() * BYTES_PER_FIELD);
                }
            }
            None if is_stranger => {}
            None => connection.set_sender(Sender::Unlimited),
        }
        let admitted = self
            .check_headers(request)
            .and_then(|()| match is_stranger {
                true if needs_token(request.uri().path()) => Err(unauthorized()),
                true => Ok(None),
                false => self.admit(client.as_deref(), connection, request),
            });
        let (place, refusal) = match admitted {
            _ if self.is_preflight(request) => (None, None),
            Ok(place) => (place, None),
            Err(failure) => {
                self.turned_away.inc();
                (None, Some(failure))
            }
        };
        let unadmitted = || connection.unadmitted_place().map(Place::Unadmitted);
        let permit = Permit(Arc::new(PermitState {
            clients: self.clients.clone(),
            client,
            connection: connection.clone(),
            habits: habits.clone(),
            _place: place.map_or_else(unadmitted, Ok)?,
        }));
        Ok(Decision { permit, refusal })
    }

    /// The future holds nothing of a refused request, whose headers may be large.
    fn carry_out(
        &self,
        Decision {
            permit,
            mut refusal,
        }: Decision,
        mut request: Request<Incoming>,
        mut router: Router,
    ) -> impl Future<Output = Response> + use<> {
        let preflight = self.is_preflight(&request).then(|| permit.clone());
        let cors = option_layer(self.browsers.cors_for(&request));
        request.extensions_mut().insert(permit.clone());
        let routes = service_fn(move |request: Request<Incoming>| {
            let routed = match refusal.take() {
                None => Ok(router.call(request)),
                Some(failure) => Err(failure),
            };
            let permit = permit.clone();
            async move {
                let response = match routed {
                    Ok(routed) => routed.await.into_response(),
                    Err(failure) => failure.into_response(),
                };
                Ok::<_, Infallible>(permit.attach_to(response))
            }
        });
        let reply = cors.layer(routes).call(request);
        async move {
            let Ok(response) = reply.await;
            match preflight {
                Some(permit) => permit.attach_to(response),
                None => response,
            }
        }
    }

    /// A browser asks this way before it sends a token. The CORS layer replies, so the request never reaches the routes.
    fn is_preflight(&self, request: &Request<Incoming>) -> bool {
        request.method() == Method::OPTIONS && self.browsers.cors_for(request).is_some()
    }

    fn check_headers(&self, request: &Request<Incoming>) -> Result<(), Failure> {
        if request.headers().len() > MAX_HEADER_FIELDS {
            let message = format!("a request may have {MAX_HEADER_FIELDS} header fields at most");
            return Err(Failure::new(ErrorCode::BadRequest, message));
        }
        self.browsers.check_host(request)
    }

    /// `None` serves the request as it would be served to a stranger.
    fn admit(
        &self,
        client: Option<&Client>,
        connection: &Connection,
        request: &Request<Incoming>,
    ) -> Result<Option<Place>, Failure> {
        let place = self.clients.budgets.request(client).map(Place::Admitted);
        if place.is_err() && !needs_token(request.uri().path()) {
            return Ok(None);
        }
        let place = place?;
        connection.mark_in_use();
        client.map_or(Ok(()), Client::admit_request)?;
        Ok(Some(place))
    }
}

impl Permit {
    /// `None` for a stranger, and on a node that needs no tokens.
    pub fn client(&self) -> Option<&Arc<Client>> {
        self.0.client.as_ref()
    }

    /// Whether the request would be refused if it came now: its token was revoked, or it had none and one is needed.
    pub fn has_lapsed(&self) -> bool {
        self.client().map_or_else(
            || self.0.clients.need_tokens(),
            |client| client.is_revoked(),
        )
    }

    pub fn keep_connection(&self) {
        self.0.connection.mark_in_use();
    }

    /// The retry classifier of the request's connection.
    pub fn retry_classifier(&self) -> MutexGuard<'_, RetryClassifier> {
        self.0.habits.retries.lock()
    }

    pub fn refusals(&self) -> Arc<Refusals> {
        self.0.habits.refusals.clone()
    }

    /// Makes the reply hold the permit, and its length of its client's downloads, until its last byte has left.
    /// If those are used up, the reply becomes "try later".
    fn attach_to(self, mut response: Response) -> Response {
        let length = response.body().size_hint().lower() as usize;
        let mut downloads = None;
        if let Some(client) = self.client() {
            client.charge_bytes(length);
            match client.downloads.take(length) {
                Some(share) => downloads = Some(Arc::new(share)),
                None => response = client.refuse_as_busy().into_response(),
            }
        }
        holding_until_sent(response, (self, downloads))
    }
}

/// The other paths are the console's own files, the OpenAPI document and the two probes: nothing about the ledger.
fn needs_token(path: &str) -> bool {
    path.starts_with("/v1/") || path.starts_with("/metrics")
}

fn is_forwarded(request: &Request<Incoming>) -> bool {
    let mut names = request.headers().keys().map(|it| it.as_str());
    names
        .any(|it| matches!(it, "forwarded" | "via" | "x-real-ip") || it.starts_with("x-forwarded-"))
}

fn bearer_token(request: &Request<Incoming>) -> Option<&str> {
    let value = request.headers().get(header::AUTHORIZATION)?;
    let (scheme, token) = value.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

fn unauthorized() -> Failure {
    let message = "this node needs `Authorization: Bearer TOKEN`; ask its operator for a token";
    Failure::new(ErrorCode::Unauthorized, message)
}
