//! The parts of a request, with a typed error for each that is wrong.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::Method;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use utoipa::IntoParams;

use trellis_books::Credential;

use super::state::Api;
use crate::config::{Scope, Token};
use crate::door::{Kind, Pass};
use crate::error::{ApiError, ErrorCode};

const DEFAULT_PAGE: u32 = 100;
const MAX_PAGE: u32 = 1_000;

/// The token that came with the request.
pub struct Caller {
    pub token: Credential,
    scopes: Vec<Scope>,
    /// A read takes its place only once a node has vouched for the books, since that wait costs nothing.
    _pass: Option<Pass>,
}

impl Caller {
    pub fn needs(&self, scope: Scope) -> Result<(), ApiError> {
        if self.scopes.contains(&scope) {
            return Ok(());
        }
        Err(ErrorCode::Forbidden.because(format!(
            "this route needs a token with the scope {}",
            serde_json::json!(scope)
        )))
    }
}

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = ApiError;
    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Caller, ApiError> {
        let unknown = || {
            ErrorCode::Unauthorized
                .because("send `Authorization: Bearer TOKEN` with one of this gateway's tokens")
        };
        match parts.uri.path() {
            // An operator needs these two most while the books are behind, and they name no customer.
            "/metrics" | "/v1/status" => drop(api.policy.refresh().await),
            path if token_of(parts, api).is_some() => {
                if parts.method.is_safe() {
                    let vouched = api.vouching.check().await;
                    // Staff must be able to block a customer while no node answers. A page says that it may be out of date.
                    if !path.starts_with("/office/") {
                        vouched?;
                    }
                }
                api.policy.current().await?
            }
            _ if presented_token(parts).is_some() => api.policy.settled().await?,
            _ => {}
        }
        let known = token_of(parts, api).ok_or_else(unknown)?;
        Ok(Caller {
            token: api.policy.credential(&known).ok_or_else(unknown)?,
            scopes: known.scopes,
            _pass: match kind_of_read(parts) {
                Some(kind) => Some(api.door.enter(kind, None).await?),
                None => None,
            },
        })
    }
}

/// Only those that customers cause pass the door. One that asks how an order stands is part of an order under way.
fn kind_of_read(parts: &Parts) -> Option<Kind> {
    let path = Some(parts.uri.path()).filter(|_| parts.method == Method::GET)?;
    let lists = [
        "/v1/payments",
        "/v1/payment-requests",
        "/v1/holds",
        "/v1/incoming",
    ];
    match path
        .strip_prefix("/v1/customers/")
        .and_then(|it| it.split_once('/'))
    {
        Some((_, "balances")) => Some(Kind::Balances),
        Some((_, "history")) => Some(Kind::Read),
        _ => lists.contains(&path).then_some(Kind::Read),
    }
}

/// The token that came with a request, if it is one of this gateway's.
pub fn token_of(parts: &Parts, api: &Api) -> Option<Token> {
    api.policy.token(&presented_token(parts)?)
}

/// A browser sends a password along with requests that other sites cause, so for those it counts only for opening a page.
/// Otherwise it counts for reading, and for the pages' forms. No page can forge the header that says who caused a request.
fn presented_token(parts: &Parts) -> Option<String> {
    let (scheme, credentials) = parts
        .headers
        .get(AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    let (is_page, is_read) = (
        parts.uri.path().starts_with("/office/"),
        parts.method == Method::GET,
    );
    let takes_password = match parts.headers.get("sec-fetch-site").map(|it| it.as_bytes()) {
        Some(b"same-origin") => is_page || is_read,
        None | Some(b"none") => is_read,
        Some(_) => is_page && is_read,
    };
    if scheme.eq_ignore_ascii_case("basic") && takes_password {
        let pair = String::from_utf8(BASE64_STANDARD.decode(credentials).ok()?).ok()?;
        return Some(pair.split_once(':')?.1.into());
    }
    scheme
        .eq_ignore_ascii_case("bearer")
        .then(|| credentials.into())
}

pub struct IdempotencyKey(pub String);

impl IdempotencyKey {
    /// For one that comes in a body or a form. It takes just those that a header can carry, so none can pass for a payout's row.
    pub fn check(key: &str) -> Result<(), ApiError> {
        if !key.is_ascii() || key.trim() != key || trellis_books::Text::new(key).is_err() {
            return Err(ErrorCode::BadRequest.because(
                "a key has 1 to 256 printable characters of ASCII, and no space at either end",
            ));
        }
        Ok(())
    }
}

impl<S: Sync> FromRequestParts<S> for IdempotencyKey {
    type Rejection = ApiError;
    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<IdempotencyKey, ApiError> {
        let key = parts
            .headers
            .get("idempotency-key")
            .and_then(|value| value.to_str().ok());
        key.map(|key| IdempotencyKey(key.into())).ok_or_else(|| {
            ErrorCode::BadRequest.because(
                "send the header Idempotency-Key, in ASCII, with a new value for each payment",
            )
        })
    }
}

pub struct InPath<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for InPath<T> {
    type Rejection = ApiError;
    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<InPath<T>, ApiError> {
        let path = Path::from_request_parts(parts, state).await;
        path.map(|Path(value)| InPath(value))
            .map_err(|error| ErrorCode::BadRequest.because(error.body_text()))
    }
}

pub struct InQuery<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for InQuery<T> {
    type Rejection = ApiError;
    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<InQuery<T>, ApiError> {
        let query = Query::try_from_uri(&parts.uri);
        query
            .map(|Query(value)| InQuery(value))
            .map_err(|error| ErrorCode::BadRequest.because(error.body_text()))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// The `next` of the page before.
    pub cursor: Option<String>,
    /// By default 100; at most 1,000.
    limit: Option<u32>,
}

impl Page {
    pub fn limit(&self) -> usize {
        self.limit.unwrap_or(DEFAULT_PAGE).clamp(1, MAX_PAGE) as usize
    }
}
