//! Funding and redemption orders, and thresholds on balances.

use axum::Json;
use utoipa_axum::routes;

use super::extract::{Caller, IdempotencyKey, InPath, InQuery, Page};
use super::state::{Reply, Routes, Shared};
use crate::books::TreasuryFilter;
use crate::config::Scope;
use crate::http::InBody;
use crate::model::{
    EndRequest, IssuersDecision, NewTreasuryOrder, Threshold, ThresholdRequest, Thresholds,
    TreasuryOrder, TreasuryOrderPage,
};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(create_treasury_order, list_treasury_orders))
        .routes(routes!(get_treasury_order))
        .routes(routes!(cancel_treasury_order))
        .routes(routes!(complete_treasury_order))
        .routes(routes!(reject_treasury_order))
        .routes(routes!(list_thresholds))
        .routes(routes!(set_threshold))
}

/// Order a funding or a redemption from an issuer
///
/// One that is refused has the status `failed`. Scope: `treasury`.
#[utoipa::path(post, path = "/v1/treasury/orders", tag = "treasury", request_body = NewTreasuryOrder,
    params(("Idempotency-Key" = String, Header, description = "New for each order, and kept for ever")),
    responses((status = 200, description = "The order, as it stands", body = TreasuryOrder)))]
pub async fn create_treasury_order(
    api: Shared,
    caller: Caller,
    IdempotencyKey(key): IdempotencyKey,
    InBody(request): InBody<NewTreasuryOrder>,
) -> Reply<TreasuryOrder> {
    caller.needs(Scope::Treasury)?;
    api.treasury
        .place(&caller.token, &key, &request)
        .await
        .map(Json)
}

/// List the orders that this firm has placed, or has received as an issuer
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/treasury/orders", tag = "treasury", params(TreasuryFilter, Page),
    responses((status = 200, description = "Newest first", body = TreasuryOrderPage)))]
pub async fn list_treasury_orders(
    api: Shared,
    caller: Caller,
    InQuery(filter): InQuery<TreasuryFilter>,
    InQuery(page): InQuery<Page>,
) -> Reply<TreasuryOrderPage> {
    caller.needs(Scope::Read)?;
    let found = (api.books).search_treasury_orders(&filter, page.cursor.as_deref(), page.limit());
    found.await.map(Json)
}

/// One funding or redemption
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/treasury/orders/{id}", tag = "treasury", params(("id" = String, Path)),
    responses((status = 200, description = "The order, as it stands", body = TreasuryOrder)))]
pub async fn get_treasury_order(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
) -> Reply<TreasuryOrder> {
    caller.needs(Scope::Read)?;
    let order = api.treasury.find(&id).await?;
    Ok(Json(api.books.show_treasury_order(&order)))
}

/// Cancel an order of this firm's
///
/// One whose payment is made or under way gets `already_paid`. Sending it again is harmless. Scope: `treasury`.
#[utoipa::path(post, path = "/v1/treasury/orders/{id}/cancel", tag = "treasury", request_body = EndRequest,
    params(("id" = String, Path)),
    responses((status = 200, description = "The order, which has ended unpaid", body = TreasuryOrder)))]
pub async fn cancel_treasury_order(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    _: InBody<EndRequest>,
) -> Reply<TreasuryOrder> {
    caller.needs(Scope::Treasury)?;
    api.treasury.cancel(&caller.token, &id).await.map(Json)
}

/// As the issuer, say that the bank transfer has been received or sent
///
/// A funding is then paid from the reserve. Sending it again is harmless. Scope: `treasury`.
#[utoipa::path(post, path = "/v1/treasury/orders/{id}/complete", tag = "treasury", request_body = IssuersDecision,
    params(("id" = String, Path)),
    responses((status = 200, description = "The order, as it stands", body = TreasuryOrder)))]
pub async fn complete_treasury_order(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    InBody(it): InBody<IssuersDecision>,
) -> Reply<TreasuryOrder> {
    caller.needs(Scope::Treasury)?;
    let decided = api.treasury.decide(&caller.token, &id, true, &it.note);
    decided.await.map(Json)
}

/// As the issuer, reject an order
///
/// A redemption is then refunded. Sending it again is harmless. Scope: `treasury`.
#[utoipa::path(post, path = "/v1/treasury/orders/{id}/reject", tag = "treasury", request_body = IssuersDecision,
    params(("id" = String, Path)),
    responses((status = 200, description = "The order, as it stands", body = TreasuryOrder)))]
pub async fn reject_treasury_order(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    InBody(it): InBody<IssuersDecision>,
) -> Reply<TreasuryOrder> {
    caller.needs(Scope::Treasury)?;
    let decided = api.treasury.decide(&caller.token, &id, false, &it.note);
    decided.await.map(Json)
}

/// The balances that this firm watches
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/treasury/thresholds", tag = "treasury",
    responses((status = 200, description = "By customer", body = Thresholds)))]
pub async fn list_thresholds(api: Shared, caller: Caller) -> Reply<Thresholds> {
    caller.needs(Scope::Read)?;
    let thresholds = api.books.show_thresholds().await?;
    Ok(Json(Thresholds { thresholds }))
}

/// Ask for the webhook `balance.low` whenever a balance falls below an amount
///
/// Scope: `treasury`.
#[utoipa::path(put, path = "/v1/treasury/thresholds/{customer}/{asset}", tag = "treasury", request_body = ThresholdRequest,
    params(("customer" = String, Path, description = "An id"), ("asset" = String, Path, example = "USD")),
    responses((status = 200, description = "With the present balance", body = Threshold)))]
pub async fn set_threshold(
    api: Shared,
    caller: Caller,
    InPath((customer, asset)): InPath<(String, String)>,
    InBody(request): InBody<ThresholdRequest>,
) -> Reply<Threshold> {
    caller.needs(Scope::Treasury)?;
    let set = (api.treasury).set_threshold(&caller.token, &customer, &asset, &request.below);
    set.await.map(Json)
}
