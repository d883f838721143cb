//! Payments, and an issuer's orders.

use std::time::Duration;

use axum::Json;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::extract::{Caller, IdempotencyKey, InPath, InQuery};
use super::state::{Reply, Routes, Shared};
use crate::config::Scope;
use crate::http::InBody;
use crate::model::{FreezeRequest, Payment, PaymentRequest};

const DEFAULT_WAIT_MS: u64 = 10_000;
const MAX_WAIT_MS: u64 = 60_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// How long the reply may be held back while the payment is pending. By default 10,000; at most 60,000.
    wait_ms: Option<u64>,
}

impl Wait {
    pub fn duration(&self) -> Duration {
        Duration::from_millis(self.wait_ms.unwrap_or(DEFAULT_WAIT_MS).min(MAX_WAIT_MS))
    }
}

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(create_payment))
        .routes(routes!(get_payment))
        .routes(routes!(create_freeze))
}

/// Pay from a customer to another, or to any address
///
/// However often it is sent with the same key, to whichever gateway of the firm, it pays at most once. Scope: `pay`.
#[utoipa::path(post, path = "/v1/payments", tag = "payments", request_body = PaymentRequest,
    params(("Idempotency-Key" = String, Header, description = "New for each payment, and kept for ever"), Wait),
    responses((status = 200, description = "The payment, as it stands", body = Payment)))]
pub async fn create_payment(
    api: Shared,
    caller: Caller,
    IdempotencyKey(key): IdempotencyKey,
    InQuery(wait): InQuery<Wait>,
    InBody(request): InBody<PaymentRequest>,
) -> Reply<Payment> {
    caller.needs(Scope::Pay)?;
    api.orders
        .pay(&caller.token, &key, &request, wait.duration())
        .await
        .map(Json)
}

/// A payment or a remittance
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/payments/{id}", tag = "payments", params(("id" = String, Path), Wait),
    responses((status = 200, description = "The payment, as it stands", body = Payment)))]
pub async fn get_payment(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    InQuery(wait): InQuery<Wait>,
) -> Reply<Payment> {
    caller.needs(Scope::Read)?;
    let find = || api.orders.find(&id, wait.duration());
    api.books.find_in_the_present(find).await.map(Json)
}

/// As an asset's issuer, freeze an owner's outputs of it, or thaw them
///
/// The order is a payment on the ledger, and its key works as for any other. Scope: `issuer`.
#[utoipa::path(post, path = "/v1/freezes", tag = "payments", request_body = FreezeRequest,
    params(("Idempotency-Key" = String, Header, description = "New for each order, and kept for ever"), Wait),
    responses((status = 200, description = "The payment, as it stands", body = Payment)))]
pub async fn create_freeze(
    api: Shared,
    caller: Caller,
    IdempotencyKey(key): IdempotencyKey,
    InQuery(wait): InQuery<Wait>,
    InBody(request): InBody<FreezeRequest>,
) -> Reply<Payment> {
    caller.needs(Scope::Issuer)?;
    api.orders
        .freeze(&caller.token, &key, &request, wait.duration())
        .await
        .map(Json)
}
