//! Which web pages can reach the API through a visitor's browser.

use std::net::IpAddr;
use std::time::Duration;

use axum::http::Request;
use axum::http::header::{self, HeaderName, HeaderValue};
use axum::http::uri::Authority;
use tower_http::cors::{AllowOrigin, CorsLayer};
use trellis_client::api::{AS_OF_HEADER, ErrorCode, MIN_LEDGER_HEADER, NETWORK_HEADER, TIP_HEADER};

use super::failure::Failure;
use crate::api_config::ApiConfig;

pub(super) struct BrowserPolicy {
    cors: CorsLayer,
    /// Names that the API answers to besides `localhost` and IP addresses. `None` if it answers to any.
    hosts: Option<Vec<String>>,
}

impl BrowserPolicy {
    pub fn new(config: &ApiConfig) -> BrowserPolicy {
        let is_loopback = config.listen.ip().is_loopback();
        let origins = config.allow_origins.clone();
        let is_allowed = move |origin: &HeaderValue, _: &_| origins.iter().any(|it| origin == it);
        BrowserPolicy {
            cors: CorsLayer::new()
                .allow_origin(AllowOrigin::predicate(is_allowed))
                .allow_headers([
                    header::AUTHORIZATION,
                    header::CONTENT_TYPE,
                    HeaderName::from_static(MIN_LEDGER_HEADER),
                ])
                .expose_headers(
                    [AS_OF_HEADER, NETWORK_HEADER, TIP_HEADER].map(HeaderName::from_static),
                )
                .max_age(Duration::from_secs(3_600)),
            hosts: is_loopback.then(|| config.allow_hosts.clone()),
        }
    }

    /// CORS, for a request that a web page made. The replies to other clients are spared its headers.
    pub fn cors_for<B>(&self, request: &Request<B>) -> Option<&CorsLayer> {
        (request.headers().contains_key(header::ORIGIN)).then_some(&self.cors)
    }

    /// Stops DNS rebinding, in which a page points its own name at loopback, so that the browser takes the API for part
    /// of that page's site. Such a request still carries the page's name as its host.
    pub fn check_host<B>(&self, request: &Request<B>) -> Result<(), Failure> {
        let Some(allowed) = &self.hosts else {
            return Ok(());
        };
        let is_ours = |authority: &Authority| {
            let host = authority.host();
            host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || host.eq_ignore_ascii_case("localhost")
                || allowed.iter().any(|name| host.eq_ignore_ascii_case(name))
        };
        let names_us = |value: &HeaderValue| {
            Authority::try_from(value.as_bytes()).is_ok_and(|authority| is_ours(&authority))
        };
        let mut host_headers = request.headers().get_all(header::HOST).iter();
        if request.uri().authority().is_none_or(is_ours) && host_headers.all(names_us) {
            return Ok(());
        }
        let message = "this node does not answer to that host name; use localhost, or add the name to `allow_hosts`";
        Err(Failure::new(ErrorCode::BadRequest, message))
    }
}
