//! Payouts.

use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Request};
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::http::{HeaderMap, Uri, Version};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use trellis_books::records::{PauseCause, PayoutAction};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::downloads::body_of;
use super::extract::{Caller, IdempotencyKey, InPath, InQuery, Page};
use super::state::{Api, Reply, Routes, Shared, find};
use crate::config::Scope;
use crate::error::{ApiError, ErrorCode};
use crate::http::InBody;
use crate::ivms101::Person;
use crate::model::{
    Payout, PayoutItem, PayoutPage, PayoutRowPage, PayoutStatus, PayoutTerms, RowStatus,
};
use crate::payouts::Format;

pub const PATH: &str = "/v1/payouts";
const MAX_WAIT_MS: u64 = 60_000;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(create_payout, list_payouts))
        .routes(routes!(get_payout))
        .routes(routes!(list_payout_rows))
        .routes(routes!(get_payout_report))
        .routes(routes!(approve_payout))
        .routes(routes!(reject_payout))
        .routes(routes!(pause_payout))
        .routes(routes!(resume_payout))
        .routes(routes!(cancel_payout))
        .routes(routes!(retry_payout))
}

#[derive(ToSchema)]
#[expect(
    dead_code,
    reason = "it describes the body, whose rows are read one at a time"
)]
pub struct PayoutRequest {
    /// The payer's id or phone number.
    from: String,
    /// The account in your core that pays, if `from` is the pool.
    from_account: Option<String>,
    /// What the payer pays in.
    #[schema(example = "USD")]
    asset: String,
    /// The firm that makes the exchanges, if not the configured one.
    desk: Option<String>,
    /// Wait for a second approver, even if the total is not above `approval_above`.
    #[schema(required = false)]
    needs_approval: bool,
    /// The payer, for the payees' firms. By default, the customer's name and a pseudonym.
    originator: Option<Person>,
    /// Up to 1,000,000.
    rows: Vec<PayoutItem>,
}

// Generators of clients know no `text/csv`, so the document calls it a binary file.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it describes the body")]
struct CsvFile(Vec<u8>);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CsvTerms {
    /// With CSV, the payer's id or phone number.
    from: Option<String>,
    /// With CSV, the account in your core that pays.
    from_account: Option<String>,
    /// With CSV, what the payer pays in.
    asset: Option<String>,
    /// With CSV, the firm that makes the exchanges, if not the configured one.
    desk: Option<String>,
    /// With CSV, whether to wait for a second approver, whatever the total is.
    needs_approval: Option<bool>,
}

/// Pay up to a million customers of any firms from one payer
///
/// The body has up to 256 MiB of JSON or CSV, which may also have the type `text/csv`. Nothing moves unless every row is well formed and the payer could pay the total.
/// The same request with the same key gives the same payout, and pays no row twice. Scope: `pay`.
#[utoipa::path(post, path = PATH, tag = "payouts",
    request_body(content((PayoutRequest = "application/json"), (inline(CsvFile) = "application/octet-stream"))),
    params(("Idempotency-Key" = String, Header, description = "New for each payout, and kept for ever"), CsvTerms),
    responses((status = 200, description = "The payout, as it stands", body = Payout)))]
pub async fn create_payout(
    api: Shared,
    caller: Caller,
    IdempotencyKey(key): IdempotencyKey,
    InQuery(terms): InQuery<CsvTerms>,
    (uri, headers): (Uri, HeaderMap),
    body: Body,
) -> Reply<Payout> {
    caller.needs(Scope::Pay)?;
    let format = format_of(&headers, &uri, terms)?;
    let (_room, body) = api.payouts.uploads.receive(body).await?;
    api.payouts
        .order(&caller.token, &key, format, body)
        .await
        .map(Json)
}

fn format_of(headers: &HeaderMap, uri: &Uri, terms: CsvTerms) -> Result<Format, ApiError> {
    let given = headers
        .get(CONTENT_TYPE)
        .and_then(|it| it.to_str().ok()?.split(';').next());
    let why = match (
        given
            .unwrap_or_default()
            .trim()
            .to_ascii_lowercase()
            .as_str(),
        terms.from.zip(terms.asset),
    ) {
        ("application/json", _) if uri.query().is_none_or(str::is_empty) => {
            return Ok(Format::Json);
        }
        ("application/json", _) => {
            "with JSON, give from, asset, desk and needs_approval in the body"
        }
        ("text/csv" | "application/octet-stream", Some((from, asset))) => {
            let (desk, needs_approval) = (terms.desk, terms.needs_approval.unwrap_or(false));
            return Ok(Format::Csv(Box::new(PayoutTerms {
                from,
                from_account: terms.from_account,
                asset,
                desk,
                needs_approval,
                originator: None,
            })));
        }
        ("text/csv" | "application/octet-stream", None) => {
            "with CSV, name the payer and the asset in the query, as in ?from=acme&asset=USD"
        }
        _ => "send the header Content-Type, with application/json or text/csv",
    };
    Err(ErrorCode::BadRequest.because(why))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PayoutFilter {
    /// The payer's id or phone number.
    pub customer: Option<String>,
    #[param(inline)]
    pub status: Option<PayoutStatus>,
}

/// Payouts
///
/// Scope: `read`.
#[utoipa::path(get, path = PATH, tag = "payouts", params(PayoutFilter, Page),
    responses((status = 200, description = "Newest first", body = PayoutPage)))]
pub async fn list_payouts(
    api: Shared,
    caller: Caller,
    InQuery(filter): InQuery<PayoutFilter>,
    InQuery(page): InQuery<Page>,
) -> Reply<PayoutPage> {
    caller.needs(Scope::Read)?;
    let payer = match &filter.customer {
        Some(name) => Some(find(&api, name).await?.id),
        None => None,
    };
    let found = api.books.payouts(
        payer.as_deref(),
        filter.status,
        page.cursor.as_deref(),
        page.limit(),
    );
    found.await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PayoutWait {
    /// How long the reply may be held back while rows are being paid. By default 0; at most 60,000.
    wait_ms: Option<u64>,
}

/// A payout and its progress
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/payouts/{id}", tag = "payouts", params(("id" = String, Path), PayoutWait),
    responses((status = 200, description = "The payout, as it stands", body = Payout)))]
pub async fn get_payout(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    InQuery(wait): InQuery<PayoutWait>,
) -> Reply<Payout> {
    caller.needs(Scope::Read)?;
    let wait = Duration::from_millis(wait.wait_ms.unwrap_or(0).min(MAX_WAIT_MS));
    api.payouts.get(&id, wait).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RowFilter {
    /// By default, all rows.
    #[param(inline)]
    pub status: Option<RowStatus>,
}

/// A payout's rows, and what became of each
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/payouts/{id}/rows", tag = "payouts", params(("id" = String, Path), RowFilter, Page),
    responses((status = 200, description = "In the order of the request", body = PayoutRowPage)))]
pub async fn list_payout_rows(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    InQuery(filter): InQuery<RowFilter>,
    InQuery(page): InQuery<Page>,
) -> Reply<PayoutRowPage> {
    caller.needs(Scope::Read)?;
    api.payouts
        .rows(&id, filter.status, page.cursor.as_deref(), page.limit())
        .await
        .map(Json)
}

/// The same as CSV, all in one reply
///
/// Text that a spreadsheet would take for a formula, such as a phone number, has an apostrophe before it. Scope: `read`.
#[utoipa::path(get, path = "/v1/payouts/{id}/report.csv", tag = "payouts", params(("id" = String, Path), RowFilter),
    responses((status = 200, description = "The report", body = String, content_type = "text/csv")))]
pub async fn get_payout_report(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    InQuery(filter): InQuery<RowFilter>,
    version: Version,
) -> Result<Response, ApiError> {
    caller.needs(Scope::Read)?;
    report(&api, &id, filter, version).await
}

pub async fn report(
    api: &Api,
    id: &str,
    filter: RowFilter,
    version: Version,
) -> Result<Response, ApiError> {
    let body = body_of(api.payouts.report(id, filter.status).await?, version).await?;
    let file = format!("attachment; filename=\"{id}.csv\"");
    Ok((
        [
            (CONTENT_TYPE, "text/csv; charset=utf-8"),
            (CONTENT_DISPOSITION, &file),
        ],
        body,
    )
        .into_response())
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PayoutVersion {
    /// The payout's `version` as you saw it. If it has another by now, nothing is done, so a late copy of the request undoes nothing.
    version: Option<u32>,
}

/// A request with no body names none.
impl<S: Send + Sync> FromRequest<S> for PayoutVersion {
    type Rejection = ApiError;
    async fn from_request(request: Request, state: &S) -> Result<PayoutVersion, ApiError> {
        match request.body().size_hint().exact() {
            Some(0) => Ok(PayoutVersion { version: None }),
            _ => InBody::from_request(request, state)
                .await
                .map(|InBody(it)| it),
        }
    }
}

/// What can be done to a payout, by the name of its route, with the scope that it needs.
pub fn action_named(name: &str) -> Option<(PayoutAction, Scope)> {
    Some(match name {
        "approve" => (PayoutAction::Approve, Scope::Review),
        "reject" => (PayoutAction::Cancel, Scope::Review),
        "pause" => (PayoutAction::Pause(PauseCause::Requested), Scope::Pay),
        "resume" => (PayoutAction::Resume, Scope::Pay),
        "cancel" => (PayoutAction::Cancel, Scope::Pay),
        "retry" => (PayoutAction::Retry, Scope::Pay),
        _ => return None,
    })
}

pub async fn steer(
    api: &Api,
    caller: &Caller,
    id: &str,
    name: &str,
    version: Option<u32>,
) -> Result<Payout, ApiError> {
    let (action, scope) = action_named(name)
        .ok_or_else(|| ErrorCode::BadRequest.because("that cannot be done to a payout"))?;
    caller.needs(scope)?;
    api.payouts.steer(id, &caller.token, action, version).await
}

macro_rules! steering_routes {
    ($($(#[doc = $text:tt])+ $handler:ident: $name:literal at $path:tt;)+) => {$(
        $(#[doc = $text])+
        #[utoipa::path(post, path = $path, tag = "payouts", params(("id" = String, Path)), request_body = PayoutVersion,
            responses((status = 200, description = "The payout, as it stands", body = Payout)))]
        pub async fn $handler(api: Shared, caller: Caller, InPath(id): InPath<String>, seen: PayoutVersion) -> Reply<Payout> {
            steer(&api, &caller, &id, $name, seen.version).await.map(Json)
        }
    )+};
}

steering_routes! {
    /// Approve a payout
    ///
    /// The token that ordered it cannot. Scope: `review`.
    approve_payout: "approve" at "/v1/payouts/{id}/approve";
    /// Cancel a payout, as a reviewer
    ///
    /// Scope: `review`.
    reject_payout: "reject" at "/v1/payouts/{id}/reject";
    /// Pause a payout
    ///
    /// Once this has been answered, no row is paid until the payout is resumed. Scope: `pay`.
    pause_payout: "pause" at "/v1/payouts/{id}/pause";
    /// Resume a payout that is paused
    ///
    /// Scope: `pay`.
    resume_payout: "resume" at "/v1/payouts/{id}/resume";
    /// Cancel a payout
    ///
    /// Once this has been answered, no more rows are ever paid. Those that were stay paid. Scope: `pay`.
    cancel_payout: "cancel" at "/v1/payouts/{id}/cancel";
    /// Give each row that has failed another attempt
    ///
    /// Scope: `pay`.
    retry_payout: "retry" at "/v1/payouts/{id}/retry";
}
