//! Reviews, blocks and limits, and the audit log.

use axum::Json;
use axum::body::Body;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use serde::Deserialize;
use serde_json::Value;
use trellis_books::Text;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::audited::Audited;
use super::extract::{Caller, InPath, InQuery, Page, token_of};
use super::forms;
use super::state::{Reply, Routes, Shared, find};
use crate::books::AuditFilter;
use crate::books::Books;
use crate::config::{Scope, without_byte_order_mark};
use crate::error::ApiError;
use crate::http::InBody;
use crate::model::{
    AuditCheck, AuditPage, Controls, ControlsChange, Review, ReviewDecision, ReviewPage,
    ReviewState,
};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_reviews))
        .routes(routes!(get_review))
        .routes(routes!(decide_review))
        .routes(routes!(get_controls, put_controls))
        .routes(routes!(get_audit))
        .routes(routes!(check_audit))
}

/// Stands before every route, so that none can change anything unrecorded. A request is logged before it is carried
/// out, and once more if it fails or is left undecided.
pub async fn audit_changes(
    api: Shared,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let is_form = forms::is_posted(&request);
    let (parts, body) = request.into_parts();
    if !parts.method.is_safe() {
        api.policy.settled().await?;
    }
    let may_change = api.books.has_compliance() && !parts.method.is_safe();
    let Some(token) = may_change.then(|| token_of(&parts, &api)).flatten() else {
        return Ok(next.run(Request::from_parts(parts, body)).await);
    };
    // A payout's rows are too many for the log, and name people. Its route logs their total.
    let (body, unread) = match parts.uri.path() {
        super::payouts::PATH => (Body::empty(), Some(body)),
        _ => (body, None),
    };
    let body = super::entrance::read_body(body).await?;
    let action = format!("{} {}", parts.method, parts.uri);
    let form = is_form.then(|| forms::as_logged(&body));
    let key = match &form {
        Some(fields) => fields["key"].as_str(),
        None => (parts.headers.get("idempotency-key")).and_then(|key| key.to_str().ok()),
    };
    let key = key.map(String::from);
    let audited = Audited {
        books: &api.books,
        token: &token.name,
        action: &action,
        key: key.as_deref(),
        customer: party_concerned(&api.books, parts.uri.path(), &body).await,
        request: action.starts_with("PUT /v1/customers/").then(rand::random),
    };
    match form {
        Some(fields) => audited.begin_form(fields).await?,
        None => audited.begin(&String::from_utf8_lossy(&body)).await?,
    }
    let body = unread.unwrap_or_else(|| body.into());
    let response = next.run(Request::from_parts(parts, body)).await;
    if let Some(error) = response.extensions().get() {
        audited.fail(error).await;
    }
    Ok(response)
}

/// A verdict names only its review, and a recall only its payment or its case. Each must be found by its customer too, and so must a
/// refund that has an `originator` to erase.
async fn party_concerned(books: &Books, path: &str, body: &[u8]) -> Option<Text> {
    if let Some((before, after)) = path.split_once("/recalls") {
        let id = after.split('/').nth(1).or(before.rsplit('/').next())?;
        return Some(books.party_to_recall(id).await?.key().clone());
    } else if let Some(refunded) = path.strip_suffix("/refund") {
        let request = serde_json::from_slice::<Value>(without_byte_order_mark(body));
        request.ok()?.get("originator")?;
        let found = books.received_remittance(refunded.rsplit('/').next()?);
        return Some(found.await.ok()?.0.credit.customer.key().clone());
    }
    let (_, rest) = path.split_once("/reviews/")?;
    let review = books.review_row(rest.split('/').next()?).await;
    Some(review.ok()?.customer.key().clone())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct InState {
    /// By default `held`, which is the queue for people.
    #[param(inline)]
    state: Option<ReviewState>,
}

impl InState {
    pub fn state(&self) -> ReviewState {
        self.state.unwrap_or(ReviewState::Held)
    }
}

/// Payments and credits that wait for a decision, or have had one
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/reviews", tag = "compliance", params(InState, Page),
    responses((status = 200, description = "Those in one state", body = ReviewPage)))]
pub async fn list_reviews(
    api: Shared,
    caller: Caller,
    InQuery(chosen): InQuery<InState>,
    InQuery(page): InQuery<Page>,
) -> Reply<ReviewPage> {
    caller.needs(Scope::Read)?;
    api.books
        .reviews(chosen.state(), page.cursor.as_deref(), page.limit())
        .await
        .map(Json)
}

/// A review
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/reviews/{id}", tag = "compliance", params(("id" = String, Path)),
    responses((status = 200, description = "The review", body = Review)))]
pub async fn get_review(api: Shared, caller: Caller, InPath(id): InPath<String>) -> Reply<Review> {
    caller.needs(Scope::Read)?;
    api.books.review(&id).await.map(Json)
}

/// Allow or refuse a payment or a credit that waits
///
/// The gateway then makes the payment, or lets the credit be spent. The token that asked for a payment cannot allow it.
/// Scope: `review`.
#[utoipa::path(put, path = "/v1/reviews/{id}/decision", tag = "compliance", request_body = ReviewDecision,
    params(("id" = String, Path)), responses((status = 200, description = "The review", body = Review)))]
pub async fn decide_review(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    InBody(decision): InBody<ReviewDecision>,
) -> Reply<Review> {
    caller.needs(Scope::Review)?;
    api.orders
        .decide_review(&id, &caller.token, decision)
        .await
        .map(Json)
}

/// Whether a customer is blocked, and its own limits
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/customers/{customer}/controls", tag = "compliance",
    params(("customer" = String, Path, description = "An id or a phone number")),
    responses((status = 200, description = "The controls", body = Controls)))]
pub async fn get_controls(
    api: Shared,
    caller: Caller,
    InPath(name): InPath<String>,
) -> Reply<Controls> {
    caller.needs(Scope::Read)?;
    Ok(Json(
        api.books.controls(&find(&api, &name).await?.id).await?,
    ))
}

/// Block a customer, end a block, or set a customer's limits
///
/// Once a block has been answered, no gateway pays anything more for the customer but a recall's return. Without `daily_limits`, those stay as
/// they are, and `{}` removes them. Scope: `review`.
#[utoipa::path(put, path = "/v1/customers/{customer}/controls", tag = "compliance", request_body = Controls,
    params(("customer" = String, Path, description = "An id or a phone number")),
    responses((status = 200, description = "The controls", body = Controls)))]
pub async fn put_controls(
    api: Shared,
    caller: Caller,
    InPath(name): InPath<String>,
    InBody(change): InBody<ControlsChange>,
) -> Reply<Controls> {
    caller.needs(Scope::Review)?;
    api.orders
        .change_controls(&caller.token, &name, &change)
        .await
        .map(Json)
}

/// The audit log
///
/// Scope: `office`.
#[utoipa::path(get, path = "/v1/audit", tag = "compliance", params(Page),
    responses((status = 200, description = "Newest first", body = AuditPage)))]
pub async fn get_audit(
    api: Shared,
    caller: Caller,
    InQuery(page): InQuery<Page>,
) -> Reply<AuditPage> {
    caller.needs(Scope::Office)?;
    api.books
        .search_audit(
            &AuditFilter::default(),
            page.cursor.as_deref(),
            page.limit(),
        )
        .await
        .map(Json)
}

/// Check that nothing in the audit log has been changed or removed
///
/// It reads the whole log. Scope: `office`.
#[utoipa::path(get, path = "/v1/audit/check", tag = "compliance",
    responses((status = 200, description = "What was found", body = AuditCheck)))]
pub async fn check_audit(api: Shared, caller: Caller) -> Reply<AuditCheck> {
    caller.needs(Scope::Office)?;
    api.books.check_audit().await.map(Json)
}
