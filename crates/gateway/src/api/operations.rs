//! How the gateway itself is doing.

use axum::Json;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use trellis_books::records::Share;
use utoipa_axum::routes;

use super::extract::Caller;
use super::state::{Api, Reply, Routes, Shared};
use crate::clock::now_ms;
use crate::config::Scope;
use crate::error::ApiError;
use crate::model::Status;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(get_status))
        .routes(routes!(get_ready))
        .routes(routes!(get_metrics))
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
    let (books, backlog) = (&api.books, api.books.backlog().await?);
    let head = backlog.head;
    Ok(Status {
        firm: api.firm.clone(),
        network: books.network(),
        ledger: head.last.sequence,
        close_time_ms: head.close_time_ms,
        in_sync: api.probe.check_ready(books).await.is_ok() && api.policy.check_recorded().is_ok(),
        alarms: backlog.alarms,
        key_prefix: backlog.key_prefix,
        pending_payments: ([Share::Orders, Share::Partners].iter())
            .filter_map(|share| head.open.get(share))
            .sum::<i128>() as u64,
        pending_deposits: backlog.unswept,
        pending_webhooks: backlog.webhooks,
        seed: books.shown_seed(),
        outputs_under_old_seeds: backlog.under_old_seeds,
    })
}

/// Whether to send requests here
///
/// For a load balancer. It needs no token.
#[utoipa::path(get, path = "/ready", tag = "operations", security(()),
    responses((status = 200, description = "The database answers, and the books are in sync", body = String)))]
pub async fn get_ready(api: Shared) -> Result<&'static str, ApiError> {
    check_ready(&api).await.and(Ok("ready\n"))
}

async fn check_ready(api: &Api) -> Result<(), ApiError> {
    api.probe.check_ready(&api.books).await?;
    api.policy.check_recorded()?;
    api.intake.check_heard()?;
    api.certificates.check_ready(&api.books)
}

/// Metrics for Prometheus
///
/// Scope: `metrics`.
#[utoipa::path(get, path = "/metrics", tag = "operations", responses((status = 200, description = "As text", body = String)))]
pub async fn get_metrics(api: Shared, caller: Caller) -> Result<impl IntoResponse, ApiError> {
    caller.needs(Scope::Metrics)?;
    let (metrics, (status, ready)) = (&api.metrics, tokio::join!(status(&api), check_ready(&api)));
    metrics.ready.set(ready.is_ok().into());
    for (name, expires_s) in api.certificates.expiries() {
        let labels = [("certificate", name)];
        metrics
            .expiries
            .get_or_create(&labels)
            .set(expires_s as i64);
    }
    metrics.show_partners(api.remittances.partners());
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
        // Books that are behind would hold the reply up.
        if status.in_sync
            && let Ok(watched) = api.books.show_thresholds().await
        {
            let low = watched.iter().filter(|it| it.low);
            metrics.low_balances.set(low.count() as i64);
        }
    }
    Ok((
        [(CONTENT_TYPE, "text/plain; version=0.0.4")],
        metrics.encode(),
    ))
}
