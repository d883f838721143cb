//! The page on which staff read, search and check the audit log.

use std::sync::Arc;

use axum::Router;
use axum::http::Uri;
use axum::response::Response;
use axum::routing::get;
use maud::{Markup, html};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde::Deserialize;
use serde_json::Value;

use super::extract::{Caller, Page};
use super::facts::outline;
use super::fields::{choice, days};
use super::layout::{count, filled, grouped, older, problem, show, table, time};
use super::parameters::taking;
use super::state::{Api, Shared};
use crate::books::{AuditFilter, phrase_of};
use crate::config::Scope;
use crate::error::Reply;
use crate::model::{AuditEntry, AuditPage};

const ROWS: usize = 50;
const SEARCH: [&str; 6] = ["search", "only", "first_day", "last_day", "check", "cursor"];

pub fn routes() -> Router<Arc<Api>> {
    Router::new().route("/office/audit", taking(&SEARCH, get(audit)))
}

#[derive(Deserialize)]
struct Asked {
    #[serde(default)]
    check: bool,
}

async fn audit(api: Shared, caller: Caller, uri: Uri) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    let (Asked { check }, Page { cursor, .. }) = (filled(&uri)?, filled(&uri)?);
    let filter: AuditFilter = filled(&uri)?;
    let found = api.books.search_audit(&filter, cursor.as_deref(), ROWS);
    let found = found.await;
    // The next page does not check the log again.
    let (check, uri) = match check {
        true => (Some(api.books.check_audit().await?), Uri::default()),
        false => (None, uri),
    };
    let body = html! {
        p { "A request is logged before it is carried out. If it fails, a later entry says so." }
        form.fields {
            label { "Words" input name="search" placeholder="block maria" size="28" value=[&filter.search]; }
            (choice("Kind", "only", &["decisions"], filter.only))
            (days(filter.first_day, filter.last_day))
            button { "Search" }
        }
        form { button name="check" value="true" { "Check the whole log" } }
        @if let Some(check) = check {
            p.verdict.good[check.intact].bad[!check.intact] role="status" {
                strong { @if check.intact { "The log is intact." } @else { "The log is not intact." } }
                " " (count(check.entries, "record")) " checked. " (check.problems.join(" "))
            }
        }
        @match &found { Ok(found) => (list(found, &uri)), Err(error) => (problem(error)) }
    };
    Ok(show(&api, "audit", body, found.err()).await)
}

fn list(AuditPage { entries, next }: &AuditPage, uri: &Uri) -> Markup {
    html! {
        @if !entries.is_empty() {
            (table("Newest first", 4, &["Number", "Time (UTC)", "Who", "What"], html! { @for entry in entries { (row(entry)) } }))
        }
        @match next {
            Some(next) if entries.len() < ROWS => p.verdict { "The search has gone back to entry " (grouped(next)) ". Older entries may match." },
            None if entries.is_empty() => p.verdict { "No entry matches." },
            _ => {},
        }
        (older(uri, next.as_deref()))
    }
}

fn row(entry: &AuditEntry) -> Markup {
    let read = |text: &str| serde_json::from_str(text).unwrap_or_else(|_| Value::from(text));
    let mut detail = read(&entry.detail);
    if let Some(body) = detail["body"].as_str().map(read) {
        detail["body"] = body;
    }
    html! { tr {
        th scope="row" { (entry.sequence) } td { (time(entry.time_ms)) } td { (entry.actor) }
        td.wraps {
            @if let Some(code) = detail["failed"].as_str() { strong.failed { "Failed (" (code.replace('_', " ")) "): " } }
            @if let Some(code) = detail["undecided"].as_str() { strong { "Not decided then (" (code.replace('_', " ")) "): " } }
            (sentence(&entry.action, &detail))
            details {
                summary { "The whole entry" }
                code { (entry.action) }
                (outline(&with_blanks_named(&detail)))
                @if let Some(key) = detail["idempotency_key"].as_str() {
                    a href={ "?search=" (utf8_percent_encode(key, NON_ALPHANUMERIC)) } { "All entries with this key" }
                }
            }
        }
    } }
}

/// An outline leaves out what is null or empty, but in a request that removes a phone number or the limits.
fn with_blanks_named(value: &Value) -> Value {
    match value {
        _ if plain(value).is_empty() => "(none)".into(),
        Value::Object(fields) => fields
            .iter()
            .map(|(name, it)| (name, with_blanks_named(it)))
            .collect(),
        _ => value.clone(),
    }
}

/// An action that has no phrase stands for itself.
fn sentence(action: &str, detail: &Value) -> Markup {
    let Some((phrase, name)) = phrase_of(action) else {
        return html! { (action) };
    };
    let name = Value::from(percent_decode_str(name).decode_utf8_lossy());
    let fields = detail.get("body").or(detail.get("form")).unwrap_or(detail);
    let field = |it: &str| if it == "%" { &name } else { &fields[it] };
    html! { @for it in phrase.split('|').filter_map(|it| clause(it, field)) { (it) } }
}

/// What came from the entry is in bold, so that it cannot pass for the phrase.
fn clause<'a>(phrase: &str, field: impl Fn(&str) -> &'a Value) -> Option<Markup> {
    let piece = |(place, piece): (usize, &str)| {
        Some(match piece.split_once('?') {
            _ if place % 2 == 0 => html! { (piece) },
            None => {
                html! { b { bdi { (Some(plain(field(piece))).filter(|it| !it.is_empty())?) } } }
            }
            Some((name, choices)) => {
                let chosen = ["true", "false"]
                    .iter()
                    .position(|it| *it == plain(field(name)));
                html! { (choices.split(':').nth(chosen.unwrap_or(2))?) }
            }
        })
    };
    let pieces: Option<Vec<_>> = phrase.split(['{', '}']).enumerate().map(piece).collect();
    Some(html! { @for it in pieces? { (it) } })
}

fn plain(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        Value::Array(words) => Vec::from_iter(words.iter().map(plain)).join(" "),
        Value::Object(amounts) => {
            let amounts = amounts
                .iter()
                .map(|(asset, it)| format!("{} {asset}", plain(it)));
            Vec::from_iter(amounts).join(", ")
        }
        other => other.to_string(),
    }
}
