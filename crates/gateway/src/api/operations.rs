//! The desk's rates, and how the gateway itself is doing.

use axum::Json;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;

use super::extract::{Caller, InPath};
use super::state::{Api, Reply, Shared};
use crate::books::Standing;
use crate::clock::now_ms;
use crate::config::Scope;
use crate::error::ApiError;
use crate::http::InBody;
use crate::model::{Rate, RateRequest, Rates, Status};

/// The rates at which this firm's desk trades
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/rates", tag = "desk", responses((status = 200, description = "All of them", body = Rates)))]
pub async fn get_rates(api: Shared, caller: Caller) -> Reply<Rates> {
    caller.needs(Scope::Read)?;
    Ok(Json(Rates {
        rates: api
            .books
            .rates()
            .await?
            .into_iter()
            .map(|row| row.show(api.books.assets()))
            .collect(),
    }))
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
    api.office
        .set_rate(&buys, &sells, &request.rate, request.fee.as_deref())
        .await
        .map(Json)
}

/// How far the books have come, and what is waiting
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/status", tag = "operations", responses((status = 200, description = "The status", body = Status)))]
pub async fn get_status(api: Shared, caller: Caller) -> Reply<Status> {
    caller.needs(Scope::Read)?;
    status(&api).await.map(Json)
}

pub async fn status(api: &Api) -> Result<Status, ApiError> {
    let Standing {
        progress,
        readiness,
        key_prefix,
        ..
    } = api.books.standing(now_ms()).await?;
    let backlog = api.books.backlog().await?;
    Ok(Status {
        firm: api.firm.clone(),
        network: api.books.network(),
        ledger: progress.ledger,
        close_time_ms: progress.close_time_ms,
        in_sync: readiness.is_ok(),
        alarms: backlog.alarms,
        key_prefix: key_prefix.unwrap_or_default(),
        pending_payments: backlog.payments,
        pending_deposits: backlog.deposits,
        pending_webhooks: backlog.webhooks,
        seed: api.books.seeds().newest(),
        outputs_under_old_seeds: backlog.unswept,
    })
}

/// Whether to send requests here
///
/// For a load balancer. It needs no token.
#[utoipa::path(get, path = "/ready", tag = "operations", security(()),
    responses((status = 200, description = "The database answers, and the books are in sync", body = String)))]
pub async fn get_ready(api: Shared) -> Result<&'static str, ApiError> {
    api.probe.check_ready(&api.books).await?;
    Ok("ready\n")
}

/// Metrics for Prometheus
///
/// Scope: `metrics`.
#[utoipa::path(get, path = "/metrics", tag = "operations", responses((status = 200, description = "As text", body = String)))]
pub async fn get_metrics(api: Shared, caller: Caller) -> Result<impl IntoResponse, ApiError> {
    caller.needs(Scope::Metrics)?;
    let (metrics, status) = (&api.metrics, status(&api).await);
    metrics.database_up.set(status.is_ok().into());
    if let Ok(status) = status {
        metrics.alarms.set(status.alarms as i64);
        metrics.ledger.set(status.ledger as i64);
        metrics
            .ledger_age_seconds
            .set((now_ms().saturating_sub(status.close_time_ms) / 1_000) as i64);
        metrics.pending_payments.set(status.pending_payments as i64);
        metrics.pending_deposits.set(status.pending_deposits as i64);
        metrics.pending_webhooks.set(status.pending_webhooks as i64);
    }
    Ok((
        [(CONTENT_TYPE, "text/plain; version=0.0.4")],
        metrics.encode(),
    ))
}
