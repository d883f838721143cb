//! Which orders pass the [door](crate::door), and as what. Reads pass it with their token. What staff and operators do never waits there.

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::Method;
use axum::http::request::Parts;

use super::extract::token_of;
use super::state::Api;
use crate::config::without_byte_order_mark;
use crate::door::{Kind, Pass};
use crate::error::{ErrorCode, Reply};
use crate::http::{MAX_BODY_BYTES, REPLY_TIME};
use crate::model::RemittanceRequest;

/// What a request that is held takes, besides its body.
pub const REQUEST_BYTES: usize = 4 << 10;

pub fn kind_of(api: &Api, it: RemittanceRequest) -> Kind {
    let is_exchange = it.quote.is_some() || it.payee_asset.is_some_and(|code| code != it.asset);
    let desk = is_exchange.then(|| api.remittances.desk(it.desk.as_deref()).ok());
    match desk.flatten().filter(|desk| *desk != api.firm) {
        None if it.firm == api.firm => Kind::Payment,
        desk => Kind::Remittance {
            firm: it.firm,
            desk: desk.map(String::from),
        },
    }
}

/// The pass is `None` for a request that needs none, and for orders in bulk, which each get their own.
pub async fn admit(api: &Api, request: Request) -> Reply<(Request, Option<Pass>)> {
    let (parts, body) = request.into_parts();
    let key = (parts.headers.get("idempotency-key")).and_then(|it| it.to_str().ok());
    if key.is_none() || !is_order(&parts) || token_of(&parts, api).is_none() {
        return Ok((Request::from_parts(parts, body), None));
    }
    let body = read_body(body).await?;
    let held_bytes = REQUEST_BYTES + body.len();
    api.door.hold_if_early(key.into_iter(), held_bytes).await;
    let remittance = (parts.uri.path() == "/v1/remittances")
        .then(|| serde_json::from_slice(without_byte_order_mark(&body)).ok());
    let kind = (remittance.flatten()).map_or(Kind::Payment, |it| kind_of(api, it));
    let pass = api.door.enter(kind, key).await?;
    Ok((Request::from_parts(parts, body.into()), Some(pass)))
}

pub async fn read_body(body: Body) -> Reply<axum::body::Bytes> {
    let body = tokio::time::timeout(REPLY_TIME, to_bytes(body, MAX_BODY_BYTES)).await;
    let body = body
        .map_err(|_| ErrorCode::TryLater.because("the request's body took too long to arrive"))?;
    body.map_err(|error| ErrorCode::BadRequest.because(error))
}

/// Captures and refunds finish what was begun, and go first.
fn is_order(parts: &Parts) -> bool {
    let paths = [
        "/v1/payments",
        "/v1/remittances",
        "/v1/payment-requests",
        "/v1/payment-requests/pay",
        "/v1/holds",
    ];
    parts.method == Method::POST && paths.contains(&parts.uri.path())
}
