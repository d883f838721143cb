//! The back office's pages. They are plain HTML, with no script.

use std::sync::Arc;

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{Html, IntoResponse, Redirect, Response};
use axum::routing::get;
use maud::{DOCTYPE, Markup, html};
use serde::Deserialize;

use super::extract::{Caller, InQuery};
use super::operations;
use super::state::{Api, Shared};
use crate::clock::timestamp;
use crate::config::Scope;
use crate::error::ApiError;
use crate::model::{Day, Difference, Positions, Reconciliation, Status};
use crate::office::Coverage;

const POLICY: &str = "default-src 'none'; style-src 'self'; img-src data:; form-action 'self'; frame-ancestors 'none'";

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route("/", get(async || Redirect::to("/office/reconciliation")))
        .route("/office/reconciliation", get(reconciliation))
        .route("/office/positions", get(positions))
        .route(
            "/office/style.css",
            get(async || ([(CONTENT_TYPE, "text/css")], include_str!("style.css"))),
        )
}

#[derive(Deserialize)]
struct Chosen {
    #[serde(default = "Day::today")]
    day: Day,
}

async fn reconciliation(
    api: Shared,
    caller: Caller,
    InQuery(Chosen { day }): InQuery<Chosen>,
) -> Result<Response, ApiError> {
    caller.needs(Scope::Office)?;
    let report = api.office.reconcile(day, Coverage::Active).await?;
    Ok(page(
        &operations::status(&api).await?,
        "reconciliation",
        Some(day),
        reconciliation_body(&report),
    ))
}

async fn positions(
    api: Shared,
    caller: Caller,
    InQuery(Chosen { day }): InQuery<Chosen>,
) -> Result<Response, ApiError> {
    caller.needs(Scope::Office)?;
    let report = api.office.positions(day).await?;
    Ok(page(
        &operations::status(&api).await?,
        "positions",
        Some(day),
        positions_body(&report),
    ))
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
            p { "Nothing is paid until an operator has run " code { "trellis gateway resume" } "." }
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

/// A page that reports on one `day` gets a form for choosing another.
pub fn page(status: &Status, name: &str, day: Option<Day>, body: Markup) -> Response {
    let pages = [
        ("reconciliation", "Reconciliation"),
        ("positions", "Net positions"),
        ("payments", "Payments"),
        ("statements", "Statements"),
        ("webhooks", "Webhooks"),
    ];
    let title = pages
        .iter()
        .find(|page| page.0 == name)
        .map_or(name, |page| page.1);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) " of " (status.firm) @if let Some(day) = day { ", " (day) } }
                link rel="stylesheet" href="/office/style.css";
                link rel="icon" href="data:,";
            }
            body {
                header {
                    strong { (status.firm) " back office" }
                    nav { @for (path, text) in pages {
                        a href={ "/office/" (path) @if let Some(day) = day { "?day=" (day) } } aria-current=[(path == name).then_some("page")] { (text) }
                    } }
                }
                main {
                    h1 { (title) }
                    @if let Some(day) = day {
                        form {
                            label { "Day (UTC) " input type="date" name="day" value=(day) required; }
                            button { "Show" }
                            a href={ "/v1/days/" (day) "/" (name) ".csv" } { "Download as CSV" }
                        }
                    }
                    (body)
                }
                footer {
                    "The books are at ledger " (grouped(&status.ledger.to_string())) ", which closed at " (timestamp(status.close_time_ms / 1_000 * 1_000)) ". "
                    "Pending: " (count(status.pending_payments, "payment")) " and " (count(status.pending_webhooks, "webhook")) "."
                }
            }
        }
    };
    (
        [
            (CONTENT_SECURITY_POLICY, POLICY),
            (CACHE_CONTROL, "no-store"),
        ],
        Html(page.into_string()),
    )
        .into_response()
}

/// The first `text_columns` hold text, and the rest numbers. On a narrow screen it scrolls by itself.
pub fn table(caption: &str, text_columns: usize, heads: &[&str], rows: Markup) -> Markup {
    html! {
        h2 { (caption) }
        div.scrolls role="region" aria-label=(caption) tabindex="0" {
            table {
                thead { tr { @for (place, head) in heads.iter().enumerate() { th.number[place >= text_columns] scope="col" { (head) } } } }
                tbody { (rows) }
            }
        }
    }
}

fn number(amount: &str) -> Markup {
    html! { td.number { (grouped(amount)) } }
}

pub fn count(number: u64, noun: &str) -> String {
    format!(
        "{} {noun}{}",
        grouped(&number.to_string()),
        if number == 1 { "" } else { "s" }
    )
}

/// `-1234.50` becomes `-1,234.50`.
pub fn grouped(amount: &str) -> String {
    let (mut text, first_digit) = (amount.to_owned(), usize::from(amount.starts_with('-')));
    let mut place = amount.find('.').unwrap_or(amount.len());
    while place > first_digit + 3 {
        place -= 3;
        text.insert(place, ',');
    }
    text
}
