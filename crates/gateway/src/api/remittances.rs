//! Remittances to other firms, their refunds, and the desk's rates.

use axum::Json;
use utoipa_axum::routes;

use super::extract::{Caller, IdempotencyKey, InPath, InQuery};
use super::payments::Wait;
use super::state::{Reply, Routes, Shared};
use crate::config::Scope;
use crate::http::InBody;
use crate::model::{
    Payee, Payment, Quote, QuoteRequest, Rate, RateRequest, Rates, RefundRequest, RemittanceRequest,
};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(look_up_payee))
        .routes(routes!(create_quote))
        .routes(routes!(create_remittance))
        .routes(routes!(create_refund))
        .routes(routes!(get_rates))
        .routes(routes!(put_rate))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Asker {
    /// The id or phone number of your customer who asks. Each then gets only a share of your firm's allowance at that firm.
    from: Option<String>,
    /// The account in your core that asks, if `from` is the pool.
    from_account: Option<String>,
}

/// Ask another firm who a payee is
///
/// Scope: `pay`.
#[utoipa::path(get, path = "/v1/firms/{firm}/payees/{payee}", tag = "remittances",
    params(("firm" = String, Path), ("payee" = String, Path, description = "An id or a phone number at that firm"), Asker),
    responses((status = 200, description = "What the firm says", body = Payee)))]
pub async fn look_up_payee(
    api: Shared,
    caller: Caller,
    InPath((firm, payee)): InPath<(String, String)>,
    InQuery(Asker { from, from_account }): InQuery<Asker>,
) -> Reply<Payee> {
    caller.needs(Scope::Pay)?;
    let found = api
        .remittances
        .look_up(&firm, &payee, from.as_deref(), from_account.as_deref());
    found.await.map(Json)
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
    api.remittances.quote(&request).await.map(Json)
}

/// Pay a customer of another firm, in any asset that a desk sells
///
/// One transfer on the ledger does it all, or nothing. However often it is sent with the same key, it pays at most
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
    api.remittances
        .remit(&caller.token, &key, request, wait.duration())
        .await
        .map(Json)
}

/// Return a remittance that a customer has received
///
/// Each can be returned once, whichever keys are used. Scope: `pay`.
#[utoipa::path(post, path = "/v1/remittances/{reference}/refund", tag = "remittances", request_body = RefundRequest,
    params(("reference" = String, Path, description = "The `reference` of the entry that credited it"),
           ("Idempotency-Key" = String, Header, description = "New for each payment, and kept for ever"), Wait),
    responses((status = 200, description = "The payment, as it stands", body = Payment)))]
pub async fn create_refund(
    api: Shared,
    caller: Caller,
    InPath(reference): InPath<String>,
    IdempotencyKey(key): IdempotencyKey,
    InQuery(wait): InQuery<Wait>,
    InBody(request): InBody<RefundRequest>,
) -> Reply<Payment> {
    caller.needs(Scope::Pay)?;
    api.remittances
        .refund(&caller.token, &key, &reference, &request, wait.duration())
        .await
        .map(Json)
}

/// The rates at which this firm's desk trades
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/rates", tag = "desk", responses((status = 200, description = "All of them", body = Rates)))]
pub async fn get_rates(api: Shared, caller: Caller) -> Reply<Rates> {
    caller.needs(Scope::Read)?;
    let rates = api.books.rates().await?;
    Ok(Json(Rates { rates }))
}

/// Set a rate
///
/// Quotes that have been given stand until they expire. Scope: `desk`.
#[utoipa::path(put, path = "/v1/rates/{buys}/{sells}", tag = "desk", request_body = RateRequest,
    params(("buys" = String, Path, description = "The asset that the desk gets"),
           ("sells" = String, Path, description = "The asset that it gives")),
    responses((status = 200, description = "The rate", body = Rate)))]
pub async fn put_rate(
    api: Shared,
    caller: Caller,
    InPath((buys, sells)): InPath<(String, String)>,
    InBody(request): InBody<RateRequest>,
) -> Reply<Rate> {
    caller.needs(Scope::Desk)?;
    api.remittances
        .set_rate(&caller.token, &buys, &sells, &request)
        .await
        .map(Json)
}
