//! What all pages share.

use axum::extract::Query;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY};
use axum::http::{StatusCode, Uri};
use axum::response::{Html, IntoResponse, Response};
use maud::{DOCTYPE, Markup, html};
use serde::de::DeserializeOwned;

use super::operations::status;
use super::state::Api;
use crate::clock::timestamp;
use crate::error::{ApiError, ErrorCode};
use crate::model::{Day, Status};

const POLICY: &str = "default-src 'none'; style-src 'self'; img-src data:; form-action 'self'; frame-ancestors 'none'";

/// A page that reports on one `day` gets a form for choosing another.
pub fn page(status: &Status, name: &str, day: Option<Day>, body: Markup) -> Response {
    let pages = [
        ("reconciliation", "Reconciliation"),
        ("positions", "Net positions"),
        ("payments", "Payments"),
        ("statements", "Statements"),
        ("webhooks", "Webhooks"),
        ("reviews", "Reviews"),
        ("customers", "Customers"),
        ("audit", "Audit log"),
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
                    nav aria-label="Pages" { @for (path, text) in pages {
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

pub fn number(amount: &str) -> Markup {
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

pub async fn show(
    api: &Api,
    name: &str,
    body: Markup,
    error: Option<ApiError>,
) -> Result<Response, ApiError> {
    let code = error.and_then(|error| StatusCode::from_u16(error.code.http_status()).ok());
    let page = page(&status(api).await?, name, None, body);
    Ok((code.unwrap_or_default(), page).into_response())
}

pub fn problem(error: &ApiError) -> Markup {
    html! { p.verdict.bad role="alert" { strong { "That did not work: " } (error.message) "." } }
}

/// A link to the next page of the search in `uri`.
pub fn older(uri: &Uri, next: Option<&str>) -> Markup {
    let kept = filled_fields(uri).filter(|field| !field.starts_with("cursor="));
    html! { @if let Some(next) = next { p { a href={ "?" @for field in kept { (field) "&" } "cursor=" (next) } { "Older" } } } }
}

/// A browser also sends the fields of a form that were left empty.
fn filled_fields(uri: &Uri) -> impl Iterator<Item = &str> {
    let fields = uri.query().unwrap_or_default().split('&');
    fields.filter(|field| !field.is_empty() && !field.ends_with('='))
}

pub fn filled<T: DeserializeOwned>(uri: &Uri) -> Result<T, ApiError> {
    let query = format!("/?{}", Vec::from_iter(filled_fields(uri)).join("&"));
    let uri = query
        .parse()
        .map_err(|error| ErrorCode::BadRequest.because(error))?;
    let Query(fields) = Query::try_from_uri(&uri)
        .map_err(|error| ErrorCode::BadRequest.because(error.body_text()))?;
    Ok(fields)
}

/// Such as `2027-01-31 09:30:05`.
pub fn time(time_ms: u64) -> String {
    timestamp(time_ms / 1_000 * 1_000)
        .replace('T', " ")
        .replace('Z', "")
}
