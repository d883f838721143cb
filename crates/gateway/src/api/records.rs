//! Looking things up: balances, histories, payments, statements, and the webhooks that were delivered.

use axum::Json;
use axum::http::header::{CACHE_CONTROL, CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use utoipa_axum::routes;

use super::extract::{Caller, InPath, InQuery, Page};
use super::state::{Api, Reply, Routes, Shared, find_holder};
use crate::books::{PaymentFilter, PaymentPage, Period, ReplayRequest, Replayed, WebhookPage};
use crate::camt053;
use crate::clock::now_ms;
use crate::config::Scope;
use crate::error::ApiError;
use crate::http::InBody;
use crate::model::{Balances, Customer, HistoryPage};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(get_balances))
        .routes(routes!(get_history))
        .routes(routes!(list_payments))
        .routes(routes!(get_statement))
        .routes(routes!(list_webhooks))
        .routes(routes!(replay_webhooks))
}

/// What a customer holds
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/customers/{customer}/balances", tag = "customers",
    params(("customer" = String, Path, description = "An id or a phone number")),
    responses((status = 200, description = "Only the assets that it holds", body = Balances)))]
pub async fn get_balances(
    api: Shared,
    caller: Caller,
    InPath(name): InPath<String>,
) -> Reply<Balances> {
    caller.needs(Scope::Read)?;
    Ok(Json(Balances {
        balances: api
            .books
            .balances(&find_holder(&api, &name).await?.id)
            .await?,
    }))
}

/// What has changed a customer's balances
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/customers/{customer}/history", tag = "customers",
    params(("customer" = String, Path, description = "An id or a phone number"), Page),
    responses((status = 200, description = "Newest first", body = HistoryPage)))]
pub async fn get_history(
    api: Shared,
    caller: Caller,
    InPath(name): InPath<String>,
    InQuery(page): InQuery<Page>,
) -> Reply<HistoryPage> {
    caller.needs(Scope::Read)?;
    let limit = page.limit();
    Ok(Json(
        api.books
            .history(
                &find_holder(&api, &name).await?.id,
                page.cursor.as_deref(),
                limit,
            )
            .await?,
    ))
}

/// List or search the payments and remittances that this firm has made
///
/// What customers have received is in their histories. Scope: `read`.
#[utoipa::path(get, path = "/v1/payments", tag = "payments", params(PaymentFilter, Page),
    responses((status = 200, description = "Newest first", body = PaymentPage)))]
pub async fn list_payments(
    api: Shared,
    caller: Caller,
    InQuery(filter): InQuery<PaymentFilter>,
    InQuery(page): InQuery<Page>,
) -> Reply<PaymentPage> {
    caller.needs(Scope::Read)?;
    let found = api
        .books
        .search_payments(&filter, page.cursor.as_deref(), page.limit());
    found.await.map(Json)
}

/// A customer's statement for one asset, as ISO 20022 camt.053.001.08
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/customers/{customer}/statement.xml", tag = "customers",
    params(("customer" = String, Path, description = "An id or a phone number"), Period),
    responses((status = 200, description = "The statement", body = String, content_type = "text/xml")))]
pub async fn get_statement(
    api: Shared,
    caller: Caller,
    InPath(name): InPath<String>,
    period: Result<InQuery<Period>, ApiError>,
) -> Result<Response, ApiError> {
    caller.needs(Scope::Read)?;
    let InQuery(period) = period?;
    statement_file(&api, find_holder(&api, &name).await?, period).await
}

pub async fn statement_file(
    api: &Api,
    customer: Customer,
    period: Period,
) -> Result<Response, ApiError> {
    let statement = api.books.statement(customer, period).await?;
    let xml = camt053::write(&api.firm, api.books.assets(), &statement, now_ms())?;
    let Period {
        asset,
        first_day,
        last_day,
    } = statement.period;
    let id = statement.customer.id;
    let file = format!("attachment; filename=\"{id}-{asset}-{first_day}-{last_day}.xml\"");
    let headers = [
        (CONTENT_TYPE, "text/xml; charset=utf-8"),
        (CONTENT_DISPOSITION, &file),
        (CACHE_CONTROL, "no-store"),
    ];
    Ok((headers, xml).into_response())
}

/// The webhooks that the back end has taken in the last 30 days
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/webhooks", tag = "webhooks", params(Page),
    responses((status = 200, description = "The last to be taken come first", body = WebhookPage)))]
pub async fn list_webhooks(
    api: Shared,
    caller: Caller,
    InQuery(page): InQuery<Page>,
) -> Reply<WebhookPage> {
    caller.needs(Scope::Read)?;
    let found = api
        .books
        .taken_webhooks(page.cursor.as_deref(), page.limit());
    found.await.map(Json)
}

/// Deliver webhooks again
///
/// Each has the same id and the same body as before. Scope: `office`.
#[utoipa::path(post, path = "/v1/webhooks/replay", tag = "webhooks", request_body = ReplayRequest,
    responses((status = 200, description = "They are in the queue", body = Replayed)))]
pub async fn replay_webhooks(
    api: Shared,
    caller: Caller,
    request: Result<InBody<ReplayRequest>, ApiError>,
) -> Reply<Replayed> {
    caller.needs(Scope::Office)?;
    api.books.replay(&request?.0, now_ms()).await.map(Json)
}
