//! Payments, and remittances to other firms.

use std::time::Duration;

use axum::Json;
use serde::Deserialize;
use utoipa::IntoParams;

use super::extract::{Caller, IdempotencyKey, InPath, InQuery};
use super::state::{Reply, Shared};
use crate::config::Scope;
use crate::http::InBody;
use crate::model::{
    FreezeRequest, Payee, Payment, PaymentRequest, Quote, QuoteRequest, RemittanceRequest,
};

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
    api.payments
        .pay(&caller.name, &key, &request, wait.duration())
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
    api.payments.find(&id, wait.duration()).await.map(Json)
}

/// Ask another firm who a payee is
///
/// Scope: `pay`.
#[utoipa::path(get, path = "/v1/firms/{firm}/payees/{payee}", tag = "remittances",
    params(("firm" = String, Path), ("payee" = String, Path, description = "An id or a phone number at that firm")),
    responses((status = 200, description = "What the firm says", body = Payee)))]
pub async fn look_up_payee(
    api: Shared,
    caller: Caller,
    InPath((firm, payee)): InPath<(String, String)>,
) -> Reply<Payee> {
    caller.needs(Scope::Pay)?;
    api.payments.look_up(&firm, &payee).await.map(Json)
}

/// Get a desk's price for an exchange
///
/// Scope: `pay`.
#[utoipa::path(post, path = "/v1/quotes", tag = "remittances", request_body = QuoteRequest,
    responses((status = 200, description = "The quote", body = Quote)))]
pub async fn create_quote(
    api: Shared,
    caller: Caller,
    InBody(request): InBody<QuoteRequest>,
) -> Reply<Quote> {
    caller.needs(Scope::Pay)?;
    api.payments.quote(&request).await.map(Json)
}

/// Pay a customer of another firm, in any asset that a desk sells
///
/// One payment on the ledger does it all, or nothing. However often it is sent with the same key, it pays at most
/// once. Scope: `pay`.
#[utoipa::path(post, path = "/v1/remittances", tag = "remittances", request_body = RemittanceRequest,
    params(("Idempotency-Key" = String, Header, description = "New for each payment, and kept for ever"), Wait),
    responses((status = 200, description = "The payment, as it stands", body = Payment)))]
pub async fn create_remittance(
    api: Shared,
    caller: Caller,
    IdempotencyKey(key): IdempotencyKey,
    InQuery(wait): InQuery<Wait>,
    InBody(request): InBody<RemittanceRequest>,
) -> Reply<Payment> {
    caller.needs(Scope::Pay)?;
    api.payments
        .remit(&caller.name, &key, &request, wait.duration())
        .await
        .map(Json)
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
    api.payments
        .freeze(&caller.name, &key, &request, wait.duration())
        .await
        .map(Json)
}
