//! Payment requests, holds, incoming payments and refused keys.

use axum::Json;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::extract::{Caller, IdempotencyKey, InPath, InQuery, Page};
use super::payments::Wait;
use super::state::{Reply, Routes, Shared};
use crate::books::{
    HoldFilter, HoldPage, IncomingFilter, IncomingPage, RefusalFilter, RefusalPage,
    RequestToPayFilter, RequestToPayPage,
};
use crate::config::Scope;
use crate::error::ApiError;
use crate::http::InBody;
use crate::model::{
    CaptureRequest, EndRequest, Hold, IncomingPayment, IntentKind, NewHold, NewRequestToPay,
    Payment, QrPayment, RefundRequest, RequestToPay, ScannedRequest,
};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(create_payment_request, list_payment_requests))
        .routes(routes!(get_payment_request))
        .routes(routes!(cancel_payment_request))
        .routes(routes!(scan_payment_request))
        .routes(routes!(pay_payment_request))
        .routes(routes!(create_hold, list_holds))
        .routes(routes!(get_hold))
        .routes(routes!(capture_hold))
        .routes(routes!(void_hold))
        .routes(routes!(list_incoming))
        .routes(routes!(get_incoming))
        .routes(routes!(refund_incoming))
        .routes(routes!(list_refusals))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Scanned {
    /// The text of the QR code.
    qr: String,
}

/// Ask for a payment to a customer
///
/// A customer of any firm can pay it, once, by its `qr`. Scope: `pay`.
#[utoipa::path(post, path = "/v1/payment-requests", tag = "payment requests", request_body = NewRequestToPay,
    params(("Idempotency-Key" = String, Header, description = "New for each request, and kept for ever")),
    responses((status = 200, description = "The request, as it stands", body = RequestToPay)))]
pub async fn create_payment_request(
    api: Shared,
    caller: Caller,
    IdempotencyKey(key): IdempotencyKey,
    InBody(request): InBody<NewRequestToPay>,
) -> Reply<RequestToPay> {
    caller.needs(Scope::Pay)?;
    let made = api.orders.ask_for_payment(&caller.token, &key, &request);
    made.await.map(Json)
}

/// List or search this firm's payment requests
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/payment-requests", tag = "payment requests",
    params(RequestToPayFilter, Page),
    responses((status = 200, description = "Newest first", body = RequestToPayPage)))]
pub async fn list_payment_requests(
    api: Shared,
    caller: Caller,
    InQuery(filter): InQuery<RequestToPayFilter>,
    InQuery(page): InQuery<Page>,
) -> Reply<RequestToPayPage> {
    caller.needs(Scope::Read)?;
    let (cursor, limit) = (page.cursor.as_deref(), page.limit());
    Ok(Json(
        api.books.search_requests(&filter, cursor, limit).await?,
    ))
}

/// One of this firm's payment requests
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/payment-requests/{id}", tag = "payment requests",
    params(("id" = String, Path)),
    responses((status = 200, description = "The request, as it stands", body = RequestToPay)))]
pub async fn get_payment_request(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
) -> Reply<RequestToPay> {
    caller.needs(Scope::Read)?;
    let id = IntentKind::Request.read(&id)?;
    let row = api.books.intent(IntentKind::Request, id).await?;
    Ok(Json(api.books.request_now(&row).await?))
}

/// Cancel a payment request
///
/// One that has been paid gets `already_paid`. Sending it again is harmless. Scope: `pay`.
#[utoipa::path(post, path = "/v1/payment-requests/{id}/cancel", tag = "payment requests", request_body = EndRequest,
    params(("id" = String, Path)),
    responses((status = 200, description = "The request, which is cancelled or had expired", body = RequestToPay)))]
pub async fn cancel_payment_request(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    _: InBody<EndRequest>,
) -> Reply<RequestToPay> {
    caller.needs(Scope::Pay)?;
    let ended = api
        .orders
        .end_intent(&caller.token, IntentKind::Request, &id);
    Ok(Json(api.books.show_request(&ended.await?)))
}

/// Ask what a QR code of any firm asks for
///
/// Scope: `pay`.
#[utoipa::path(get, path = "/v1/payment-requests/scan", tag = "payment requests",
    params(Scanned),
    responses((status = 200, description = "What the payee's firm says", body = ScannedRequest)))]
pub async fn scan_payment_request(
    api: Shared,
    caller: Caller,
    scanned: Result<InQuery<Scanned>, ApiError>,
) -> Reply<ScannedRequest> {
    caller.needs(Scope::Pay)?;
    api.remittances.scan(&scanned?.0.qr).await.map(Json)
}

/// Pay a payment request of any firm
///
/// Of all who try, one pays it, and the others get `already_paid`. Scope: `pay`.
#[utoipa::path(post, path = "/v1/payment-requests/pay", tag = "payment requests", request_body = QrPayment,
    params(("Idempotency-Key" = String, Header, description = "New for each payment, and kept for ever"), Wait),
    responses((status = 200, description = "The payment, which is never pending", body = Payment)))]
pub async fn pay_payment_request(
    api: Shared,
    caller: Caller,
    IdempotencyKey(key): IdempotencyKey,
    InQuery(wait): InQuery<Wait>,
    InBody(request): InBody<QrPayment>,
) -> Reply<Payment> {
    caller.needs(Scope::Pay)?;
    let paid = api
        .remittances
        .pay_request(&caller.token, &key, request, wait.duration());
    paid.await.map(Json)
}

/// Reserve a customer's money for another customer
///
/// It passes the same checks as a payment. Scope: `pay`.
#[utoipa::path(post, path = "/v1/holds", tag = "holds", request_body = NewHold,
    params(("Idempotency-Key" = String, Header, description = "New for each hold, and kept for ever")),
    responses((status = 200, description = "The hold, as it stands", body = Hold)))]
pub async fn create_hold(
    api: Shared,
    caller: Caller,
    IdempotencyKey(key): IdempotencyKey,
    InBody(request): InBody<NewHold>,
) -> Reply<Hold> {
    caller.needs(Scope::Pay)?;
    Ok(Json(api.orders.hold(&caller.token, &key, &request).await?))
}

/// List or search holds
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/holds", tag = "holds",
    params(HoldFilter, Page),
    responses((status = 200, description = "Newest first", body = HoldPage)))]
pub async fn list_holds(
    api: Shared,
    caller: Caller,
    InQuery(filter): InQuery<HoldFilter>,
    InQuery(page): InQuery<Page>,
) -> Reply<HoldPage> {
    caller.needs(Scope::Read)?;
    let (cursor, limit) = (page.cursor.as_deref(), page.limit());
    Ok(Json(api.books.search_holds(&filter, cursor, limit).await?))
}

/// A hold
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/holds/{id}", tag = "holds",
    params(("id" = String, Path)),
    responses((status = 200, description = "The hold, as it stands", body = Hold)))]
pub async fn get_hold(api: Shared, caller: Caller, InPath(id): InPath<String>) -> Reply<Hold> {
    caller.needs(Scope::Read)?;
    let id = IntentKind::Hold.read(&id)?;
    let row = api.books.intent(IntentKind::Hold, id).await?;
    Ok(Json(api.books.hold_now(&row).await?))
}

/// Pay all or part of a hold, and release the rest
///
/// A hold is captured once, whichever keys are used. Scope: `pay`.
#[utoipa::path(post, path = "/v1/holds/{id}/capture", tag = "holds", request_body = CaptureRequest,
    params(("id" = String, Path), ("Idempotency-Key" = String, Header, description = "New for each capture, and kept for ever")),
    responses((status = 200, description = "The payment, which is never pending", body = Payment)))]
pub async fn capture_hold(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    IdempotencyKey(key): IdempotencyKey,
    InBody(request): InBody<CaptureRequest>,
) -> Reply<Payment> {
    caller.needs(Scope::Pay)?;
    let paid = api.orders.capture(&caller.token, &key, &id, &request);
    paid.await.map(Json)
}

/// Release all of a hold
///
/// One that has been captured gets `already_paid`. Sending it again is harmless. Scope: `pay`.
#[utoipa::path(post, path = "/v1/holds/{id}/void", tag = "holds", request_body = EndRequest,
    params(("id" = String, Path)),
    responses((status = 200, description = "The hold, which is voided or had expired", body = Hold)))]
pub async fn void_hold(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    _: InBody<EndRequest>,
) -> Reply<Hold> {
    caller.needs(Scope::Pay)?;
    let ended = api.orders.end_intent(&caller.token, IntentKind::Hold, &id);
    Ok(Json(api.books.show_hold(&ended.await?)))
}

/// List or search the payments that customers have received
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/incoming", tag = "payments",
    params(IncomingFilter, Page),
    responses((status = 200, description = "Newest first", body = IncomingPage)))]
pub async fn list_incoming(
    api: Shared,
    caller: Caller,
    InQuery(filter): InQuery<IncomingFilter>,
    InQuery(page): InQuery<Page>,
) -> Reply<IncomingPage> {
    caller.needs(Scope::Read)?;
    let (cursor, limit) = (page.cursor.as_deref(), page.limit());
    Ok(Json(
        api.books.search_incoming(&filter, cursor, limit).await?,
    ))
}

/// A payment that a customer has received
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/incoming/{id}", tag = "payments",
    params(("id" = String, Path, description = "The id of a payment within the firm, or a remittance's reference")),
    responses((status = 200, description = "The payment", body = IncomingPayment)))]
pub async fn get_incoming(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
) -> Reply<IncomingPayment> {
    caller.needs(Scope::Read)?;
    let found = api.books.find_in_the_present(|| api.books.incoming(&id));
    found.await.map(Json)
}

/// Return all or part of a payment that a customer has received
///
/// Its refunds never add up to more than that customer got. Scope: `pay`.
#[utoipa::path(post, path = "/v1/incoming/{id}/refund", tag = "payments", request_body = RefundRequest,
    params(("id" = String, Path, description = "The id of a payment within the firm, or a remittance's reference"),
           ("Idempotency-Key" = String, Header, description = "New for each refund, and kept for ever"), Wait),
    responses((status = 200, description = "The payment, which is never pending", body = Payment)))]
pub async fn refund_incoming(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    IdempotencyKey(key): IdempotencyKey,
    InQuery(wait): InQuery<Wait>,
    InBody(request): InBody<RefundRequest>,
) -> Reply<Payment> {
    caller.needs(Scope::Pay)?;
    let paid = api
        .remittances
        .refund(&caller.token, &key, &id, &request, wait.duration());
    paid.await.map(Json)
}

/// List or search the idempotency keys that were refused
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/refusals", tag = "payments",
    params(RefusalFilter, Page),
    responses((status = 200, description = "Newest first", body = RefusalPage)))]
pub async fn list_refusals(
    api: Shared,
    caller: Caller,
    InQuery(filter): InQuery<RefusalFilter>,
    InQuery(page): InQuery<Page>,
) -> Reply<RefusalPage> {
    caller.needs(Scope::Read)?;
    let (cursor, limit) = (page.cursor.as_deref(), page.limit());
    Ok(Json(
        api.books.search_refusals(&filter, cursor, limit).await?,
    ))
}
