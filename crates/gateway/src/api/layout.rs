//! What all pages share.

use axum::extract::{Query, Request};
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::http::{HeaderValue, StatusCode, Uri};
use axum::response::{Html, IntoResponse, Response};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use serde::de::DeserializeOwned;

use super::operations::status;
use super::state::Api;
use crate::clock::timestamp;
use crate::error::{ApiError, ErrorCode};
use crate::model::{Day, Status, name_of};
use crate::typed::{is_direction_control, trimmed};

const POLICY: &str = "default-src 'none'; style-src 'self'; img-src data:; form-action 'self'; frame-ancestors 'none'";

/// The fields of searches that can name a person. They keep their spaces, since one may stand for a plus sign.
const PERSONS: [&str; 5] = ["customer", "from", "to", "phone", "search"];

/// The pages that report on one day.
const DAILY: [&str; 2] = ["reconciliation", "positions"];

/// A page that reports on one `day` gets a form for choosing another. It is shown even if the books give no status, since
/// it may have to say that something was done.
pub async fn page(api: &Api, name: &str, day: Option<Day>, body: Markup) -> Response {
    let body = html! {
        @if api.vouching.has_failed() {
            p.verdict.bad { strong { "This may be out of date." } " None of the gateway's nodes confirms that it has the newest ledger." }
        }
        (body)
    };
    frame(&api.firm, status(api).await.ok(), name, day, body)
}

fn frame(
    firm: &str,
    status: Option<Status>,
    name: &str,
    day: Option<Day>,
    body: Markup,
) -> Response {
    let pages = [
        ("reconciliation", "Reconciliation"),
        ("positions", "Net positions"),
        ("payments", "Payments"),
        ("payouts", "Payouts"),
        ("merchants", "Merchants"),
        ("treasury", "Treasury"),
        ("statements", "Statements"),
        ("webhooks", "Webhooks"),
        ("reviews", "Reviews"),
        ("recalls", "Recalls"),
        ("customers", "Customers"),
        ("directory", "Directory"),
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
                title { (title) " of " (firm) @if let Some(day) = day { ", " (day) } }
                link rel="stylesheet" href="/office/style.css";
                link rel="icon" href="data:,";
            }
            body {
                header {
                    strong { (firm) " back office" }
                    nav aria-label="Pages" { @for (path, text) in pages {
                        a href={ "/office/" (path) @if let Some(day) = day.filter(|_| DAILY.contains(&path)) { "?day=" (day) } } aria-current=[(path == name).then_some("page")] { (text) }
                    } }
                }
                main {
                    h1 { (title) }
                    @if status.as_ref().is_some_and(|status| !status.in_sync) {
                        p.verdict.bad { strong { "The gateway pays nothing now." } " It has no recent ledger, so what it shows may be out of date." }
                    }
                    @if let Some(day) = day {
                        form {
                            label { "Day (UTC) " input type="date" name="day" value=(day) required; }
                            button { "Show" }
                            // A plain link would not follow the day that is in the form.
                            button.link role="link" name="download" value="csv" { "Download as CSV" }
                        }
                    }
                    (body)
                }
                @if let Some(status) = &status { footer {
                    "The books are at ledger " (grouped(&status.ledger.to_string())) ", which closed at " (time(status.close_time_ms)) " UTC. "
                    "Pending: " (count(status.pending_payments, "payment")) " and " (count(status.pending_webhooks, "webhook")) "."
                } }
            }
        }
    };
    (
        [
            (CONTENT_SECURITY_POLICY, POLICY),
            (CACHE_CONTROL, "no-store"),
        ],
        Html(reveal_direction_controls(&page.into_string())),
    )
        .into_response()
}

/// One such character in a customer's name would turn the rest of its line around, amounts included. So wherever one is
/// in a page's text, its number is shown in its place. maud has escaped every `<` and `>` that is not a tag's.
fn reveal_direction_controls(page: &str) -> String {
    let (mut shown, mut is_in_tag) = (String::with_capacity(page.len()), false);
    for letter in page.chars() {
        is_in_tag = letter == '<' || (is_in_tag && letter != '>');
        if is_direction_control(letter) && !is_in_tag {
            shown += &format!("[U+{:04X}]", u32::from(letter));
        } else {
            shown.push(letter);
        }
    }
    shown
}

/// Who has sent a request.
pub struct Reader {
    is_browser: bool,
    is_read: bool,
}

fn starts(header: Option<&HeaderValue>, with: &str) -> bool {
    header.is_some_and(|it| it.as_bytes().starts_with(with.as_bytes()))
}

impl Reader {
    pub fn of(request: &Request) -> Reader {
        Reader {
            is_browser: starts(request.headers().get(ACCEPT), "text/html"),
            is_read: request.method().is_safe(),
        }
    }

    /// Turns an error in JSON into a page if it is a browser that asks.
    pub fn error_as_page(self, api: &Api, response: Response) -> Response {
        let Reader {
            is_browser,
            is_read,
        } = self;
        let is_json = starts(response.headers().get(CONTENT_TYPE), "application/json");
        let Some(error) = response
            .extensions()
            .get::<ApiError>()
            .filter(|_| is_browser && is_json)
        else {
            return response;
        };
        let body = match (error.code.leaves_open(), is_read) {
            (true, true) => unavailable(error),
            (true, false) => undecided(error),
            (false, _) => problem(error),
        };
        // The caller may have no token, so it is told nothing about the books.
        let (page, body) = frame(&api.firm, None, "Back office", None, body).into_parts();
        let (mut parts, _) = response.into_parts();
        parts.headers.extend(page.headers);
        Response::from_parts(parts, body)
    }
}

/// The first `text_columns` hold text, and the rest numbers. On a narrow screen each row is a card.
pub fn table(caption: &str, text_columns: usize, heads: &[&str], rows: Markup) -> Markup {
    html! {
        h2 { (caption) }
        div.scrolls role="region" aria-label=(caption) tabindex="0" {
            table {
                thead { tr { @for (place, head) in heads.iter().enumerate() { th.number[place >= text_columns] scope="col" { (head) } } } }
                tbody { (labelled(rows, heads)) }
            }
        }
    }
}

/// Gives each cell its column's name, which a card shows beside it. maud has escaped every `<` that is not a tag's.
fn labelled(rows: Markup, heads: &[&str]) -> Markup {
    let (mut shown, mut left) = (String::new(), heads.iter());
    for piece in rows.0.split_inclusive('<') {
        let name_length = piece.find([' ', '>']).unwrap_or_default();
        let (tag, rest) = piece.split_at(name_length);
        shown += tag;
        if tag == "tr" {
            left = heads.iter();
        } else if matches!(tag, "td" | "th")
            && let Some(head) = left.next()
        {
            shown += &format!(" data-label=\"{}\"", html! { (head) }.0);
        }
        shown += rest;
    }
    PreEscaped(shown)
}

/// A variant's name in the API, with spaces.
pub fn words(variant: impl serde::Serialize) -> String {
    name_of(variant).replace('_', " ")
}

pub fn customer_link(id: &str) -> Markup {
    html! { a href={ "/office/customers?customer=" (id) } { (id) } }
}

pub fn payment_link(id: &str, text: &str) -> Markup {
    html! { a href={ "/office/payments/" (id) } { (text) } }
}

pub fn money(amount: &str, asset: &str) -> String {
    format!("{} {asset}", grouped(amount))
}

/// Whether it is not zero.
pub fn is_any(amount: &str) -> bool {
    amount.contains(|digit| matches!(digit, '1'..='9'))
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

pub async fn show(api: &Api, name: &str, body: Markup, error: Option<ApiError>) -> Response {
    (
        status_code(error.as_ref()),
        page(api, name, None, body).await,
    )
        .into_response()
}

pub fn status_code(error: Option<&ApiError>) -> StatusCode {
    let code = error.and_then(|error| StatusCode::from_u16(error.code.http_status()).ok());
    code.unwrap_or_default()
}

pub fn undecided(error: &ApiError) -> Markup {
    html! { p.verdict role="status" { strong { "That is not decided yet, and may still take effect: " } (error.message) "." } }
}

pub fn unavailable(error: &ApiError) -> Markup {
    html! { p.verdict.bad role="alert" { strong { "This cannot be shown now: " } (error.message) "." } }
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
    fields.filter(|field| {
        field
            .split_once('=')
            .is_some_and(|(_, value)| !value.is_empty())
    })
}

/// What was typed into a search, without the spaces that copying leaves around it.
pub fn filled<T: DeserializeOwned>(uri: &Uri) -> Result<T, ApiError> {
    let mut query = form_urlencoded::Serializer::for_suffix(String::from("/?"), 2);
    for (name, value) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
        let text = if PERSONS.contains(&&*name) {
            &value
        } else {
            trimmed(&value)
        };
        if !trimmed(text).is_empty() {
            query.append_pair(&name, text);
        }
    }
    let query = query.finish();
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
