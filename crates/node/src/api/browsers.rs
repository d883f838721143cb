//! Which web pages can reach the API through a visitor's browser.

use std::net::IpAddr;

use axum::http::header::{self, HeaderValue};
use axum::http::uri::Authority;
use axum::http::{Request, StatusCode};
use axum::response::{IntoResponse, Response};
use trellis_client::api::{AS_OF_HEADER, ErrorCode};

use super::failure::Failure;
use crate::api_config::ApiConfig;

pub(super) struct BrowserPolicy {
    origins: Vec<String>,
    /// Names that the API answers to besides `localhost` and IP addresses. `None` if it answers to any.
    hosts: Option<Vec<String>>,
}

impl BrowserPolicy {
    pub fn new(config: &ApiConfig) -> BrowserPolicy {
        let is_loopback = config.listen.ip().is_loopback();
        BrowserPolicy {
            origins: config.allow_origins.clone(),
            hosts: is_loopback.then(|| config.allow_hosts.clone()),
        }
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

    /// The request's `Origin`, if pages from there may call the API.
    pub fn allowed_origin<B>(&self, request: &Request<B>) -> Option<HeaderValue> {
        let origin = request.headers().get(header::ORIGIN)?;
        let is_allowed = self.origins.iter().any(|allowed| origin == allowed);
        is_allowed.then(|| origin.clone())
    }
}

/// The reply to a CORS preflight request, which a browser makes before it sends a token.
pub(super) fn preflight_reply() -> Response {
    let headers = [
        (
            header::ACCESS_CONTROL_ALLOW_HEADERS,
            "authorization, content-type",
        ),
        (header::ACCESS_CONTROL_MAX_AGE, "3600"),
    ];
    (StatusCode::NO_CONTENT, headers).into_response()
}

/// Lets a page from `origin` read the reply.
pub(super) fn share_with(origin: HeaderValue, response: &mut Response) {
    let headers = response.headers_mut();
    headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
    headers.insert(
        header::ACCESS_CONTROL_EXPOSE_HEADERS,
        HeaderValue::from_static(AS_OF_HEADER),
    );
    headers.insert(header::VARY, HeaderValue::from_static("origin"));
}
