//! The back office's pages. They are plain HTML, with no script.

use std::sync::Arc;

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use maud::{Markup, html};
use serde::Deserialize;

use super::extract::{Caller, InQuery};
use super::layout::{count, number, page, status_code, table, unavailable};
use super::parameters::taking;
use super::state::{Api, Shared};
use crate::config::Scope;
use crate::error::ApiError;
use crate::model::{Day, Difference, Positions, Reconciliation};
use crate::office::Coverage;

pub fn routes() -> Router<Arc<Api>> {
    let home = || get(async || Redirect::to("/office/reconciliation"));
    Router::new()
        .route("/", home())
        .route("/office", home())
        .route("/office/", home())
        .route(
            "/office/reconciliation",
            taking(&["day", "download"], get(reconciliation)),
        )
        .route(
            "/office/positions",
            taking(&["day", "download"], get(positions)),
        )
        .route(
            "/office/style.css",
            get(async || ([(CONTENT_TYPE, "text/css")], include_str!("style.css"))),
        )
}

#[derive(Deserialize)]
struct Chosen {
    #[serde(default = "Day::today")]
    day: Day,
    download: Option<Format>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Format {
    Csv,
}

async fn reconciliation(
    api: Shared,
    caller: Caller,
    InQuery(Chosen { day, download }): InQuery<Chosen>,
) -> Result<Response, ApiError> {
    caller.needs(Scope::Office)?;
    if download.is_some() {
        return Ok(to_csv(day, "reconciliation"));
    }
    let report = api.office.reconcile(day, Coverage::Active).await;
    let body = report.map(|it| reconciliation_body(&it));
    Ok(daily(&api, "reconciliation", day, body).await)
}

async fn positions(
    api: Shared,
    caller: Caller,
    InQuery(Chosen { day, download }): InQuery<Chosen>,
) -> Result<Response, ApiError> {
    caller.needs(Scope::Office)?;
    if download.is_some() {
        return Ok(to_csv(day, "positions"));
    }
    let body = api
        .office
        .positions(day)
        .await
        .map(|it| positions_body(&it));
    Ok(daily(&api, "positions", day, body).await)
}

/// A day that has no report still has the form for choosing another.
async fn daily(api: &Api, name: &str, day: Day, body: Result<Markup, ApiError>) -> Response {
    let code = status_code(body.as_ref().err());
    let body = body.unwrap_or_else(|error| unavailable(&error));
    (code, page(api, name, Some(day), body).await).into_response()
}

fn to_csv(day: Day, report: &str) -> Response {
    Redirect::to(&format!("/v1/days/{day}/{report}.csv")).into_response()
}

fn reconciliation_body(report: &Reconciliation) -> Markup {
    html! {
        p.verdict.good[report.balanced].bad[!report.balanced] role="status" {
            strong { @if report.balanced { "The books match the ledger." } @else { "The books do not match the ledger." } }
            " Totals and " (count(report.customers_checked, "customer")) " checked"
            @if !report.day_is_over { ", so far: the day is not over" } "."
            @if !report.complete { " That is not all of the day's; " code { "trellis gateway reconcile" } " checks everyone." }
        }
        (table("All customers' money", 1, &["Asset", "Opening", "Credits", "Debits", "Closing", "By the ledger", "Entries"], html! {
            @for line in &report.assets {
                tr {
                    th scope="row" { (line.asset) }
                    @for amount in [&line.opening, &line.credits, &line.debits, &line.closing, &line.ledger_closing] { (number(amount)) }
                    (number(&line.entries.to_string()))
                }
            }
        }))
        @if !report.differences.is_empty() { (differences(&report.differences)) }
        @if !report.alarms.is_empty() {
            h2 { "Alarms" }
            p { "Someone else may have the seed. An operator marks these as seen with " code { "trellis gateway alarms" } "." }
            ul { @for alarm in &report.alarms { li { (alarm) } } }
        }
    }
}

fn differences(found: &[Difference]) -> Markup {
    let rows = html! {
        @for line in found {
            tr {
                th scope="row" { (line.customer.as_deref().unwrap_or("All customers")) }
                td { (line.what) } td { (line.asset) } (number(&line.books)) (number(&line.ledger))
            }
        }
    };
    table(
        "Differences",
        3,
        &["Customer", "What", "Asset", "Books", "Ledger"],
        rows,
    )
}

fn positions_body(report: &Positions) -> Markup {
    html! {
        p { "Remittances and trades with each other firm. Every one was settled on the ledger as it was made, so nothing here is owed." }
        @if report.positions.is_empty() {
            p.verdict { "There were none on this day." }
        } @else {
            (table("By firm and asset", 2, &["Firm", "Asset", "Net", "Received", "Sent", "Entries"], html! {
                @for line in &report.positions {
                    tr {
                        th scope="row" { (line.firm) } td { (line.asset) }
                        @for amount in [&line.net, &line.received, &line.sent, &line.entries.to_string()] { (number(amount)) }
                    }
                }
            }))
        }
    }
}
