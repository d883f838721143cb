//! The back office's reports, as JSON and as CSV.

use axum::Json;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use utoipa_axum::routes;

use super::extract::{Caller, InPath};
use super::state::{Reply, Routes, Shared};
use crate::config::Scope;
use crate::error::ApiError;
use crate::model::{AssetTotals, Day, Positions, Reconciliation};
use crate::office::Coverage;
use crate::sheet::as_text;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(get_reconciliation))
        .routes(routes!(get_reconciliation_csv))
        .routes(routes!(get_positions))
        .routes(routes!(get_positions_csv))
}

/// A day's books, checked against the ledger
///
/// It checks the day's totals, the firm's account, and up to 2,000 of the day's customers.
/// `trellis gateway reconcile` checks every customer. Scope: `office`.
#[utoipa::path(get, path = "/v1/days/{day}/reconciliation", tag = "office", params(("day" = Day, Path)),
    responses((status = 200, description = "The report", body = Reconciliation)))]
pub async fn get_reconciliation(
    api: Shared,
    caller: Caller,
    InPath(day): InPath<Day>,
) -> Reply<Reconciliation> {
    caller.needs(Scope::Office)?;
    api.office.reconcile(day, Coverage::Active).await.map(Json)
}

/// The same as CSV: a line for each asset
///
/// The columns `alarms`, `complete` and `balanced` are about the whole report. Scope: `office`.
#[utoipa::path(get, path = "/v1/days/{day}/reconciliation.csv", tag = "office", params(("day" = Day, Path)),
    responses((status = 200, description = "The report", body = String, content_type = "text/csv")))]
pub async fn get_reconciliation_csv(
    api: Shared,
    caller: Caller,
    day: InPath<Day>,
) -> Result<Response, ApiError> {
    let Json(report) = get_reconciliation(api, caller, day).await?;
    let totals = report.assets.iter().map(|line| line.asset.as_str());
    let differing = report.differences.iter().map(|found| found.asset.as_str());
    let mut assets = Vec::new();
    for asset in totals.chain(differing) {
        if !assets.contains(&asset) {
            assets.push(asset);
        }
    }
    // The verdict needs a line even if there is no money.
    assets.resize(assets.len().max(1), "");
    let lines = assets.into_iter().map(|asset| {
        let totals = report.assets.iter().find(|line| line.asset == asset);
        let total =
            |read: fn(&AssetTotals) -> &String| totals.map(read).cloned().unwrap_or_default();
        let differences = report.differences.iter().filter(|it| it.asset == asset);
        [
            as_text(asset),
            total(|line| &line.opening),
            total(|line| &line.credits),
            total(|line| &line.debits),
            total(|line| &line.closing),
            total(|line| &line.ledger_closing),
            totals.map_or(0, |line| line.entries).to_string(),
            differences.count().to_string(),
            report.alarms.len().to_string(),
            report.complete.to_string(),
            report.balanced.to_string(),
        ]
    });
    let head = [
        "asset",
        "opening",
        "credits",
        "debits",
        "closing",
        "ledger_closing",
        "entries",
        "differences",
        "alarms",
        "complete",
        "balanced",
    ];
    Ok(csv_file("reconciliation", report.day, head, lines))
}

/// A day's net positions, by firm and asset
///
/// Scope: `office`.
#[utoipa::path(get, path = "/v1/days/{day}/positions", tag = "office", params(("day" = Day, Path)),
    responses((status = 200, description = "The report", body = Positions)))]
pub async fn get_positions(
    api: Shared,
    caller: Caller,
    InPath(day): InPath<Day>,
) -> Reply<Positions> {
    caller.needs(Scope::Office)?;
    api.office.positions(day).await.map(Json)
}

/// The same as CSV
///
/// Scope: `office`.
#[utoipa::path(get, path = "/v1/days/{day}/positions.csv", tag = "office", params(("day" = Day, Path)),
    responses((status = 200, description = "The report", body = String, content_type = "text/csv")))]
pub async fn get_positions_csv(
    api: Shared,
    caller: Caller,
    day: InPath<Day>,
) -> Result<Response, ApiError> {
    let Json(report) = get_positions(api, caller, day).await?;
    let lines = report.positions.into_iter();
    let lines = lines.map(|line| {
        [
            as_text(&line.firm),
            as_text(&line.asset),
            line.received,
            line.sent,
            line.net,
            line.entries.to_string(),
        ]
    });
    Ok(csv_file(
        "positions",
        report.day,
        ["firm", "asset", "received", "sent", "net", "entries"],
        lines,
    ))
}

/// Each line begins with the day. The fields are numbers, and names from the genesis and the trust map, which have
/// nothing that would need quoting.
fn csv_file<const N: usize>(
    name: &str,
    day: Day,
    head: [&str; N],
    lines: impl Iterator<Item = [String; N]>,
) -> Response {
    let mut text = format!("day,{}\r\n", head.join(","));
    text.extend(lines.map(|line| format!("{day},{}\r\n", line.join(","))));
    let file = format!("attachment; filename=\"{name}-{day}.csv\"");
    (
        [
            (CONTENT_TYPE, "text/csv; charset=utf-8"),
            (CONTENT_DISPOSITION, &file),
        ],
        text,
    )
        .into_response()
}
