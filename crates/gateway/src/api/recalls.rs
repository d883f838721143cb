//! Asking for a remittance back, and answering that.

use axum::Json;
use utoipa_axum::routes;

use super::extract::{Caller, IdempotencyKey, InPath, InQuery, Page};
use super::payments::Wait;
use super::state::{Reply, Routes, Shared};
use crate::books::RecallFilter;
use crate::config::Scope;
use crate::http::InBody;
use crate::model::{
    EndRequest, NewRecall, Payment, Recall, RecallPage, RecallRefusal, RefundRequest,
};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(create_recall))
        .routes(routes!(list_recalls))
        .routes(routes!(get_recall))
        .routes(routes!(withdraw_recall))
        .routes(routes!(lock_recall))
        .routes(routes!(extend_recall))
        .routes(routes!(return_recall))
        .routes(routes!(refuse_recall))
}

/// Ask the payee's firm to return a remittance
///
/// That is possible twice, one at a time, within 80 days. Scope: `pay`.
#[utoipa::path(post, path = "/v1/payments/{id}/recalls", tag = "recalls", request_body = NewRecall,
    params(("id" = String, Path, description = "The remittance's"),
           ("Idempotency-Key" = String, Header, description = "New for each recall of this remittance")),
    responses((status = 200, description = "The recall, as it stands", body = Recall)))]
pub async fn create_recall(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    IdempotencyKey(key): IdempotencyKey,
    InBody(request): InBody<NewRecall>,
) -> Reply<Recall> {
    caller.needs(Scope::Pay)?;
    let opened = api.recalls.open(&caller.token, &key, &id, &request);
    opened.await.map(Json)
}

/// List the recalls that this firm has sent or received
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/recalls", tag = "recalls", params(RecallFilter, Page),
    responses((status = 200, description = "Newest first", body = RecallPage)))]
pub async fn list_recalls(
    api: Shared,
    caller: Caller,
    InQuery(filter): InQuery<RecallFilter>,
    InQuery(page): InQuery<Page>,
) -> Reply<RecallPage> {
    caller.needs(Scope::Read)?;
    let found = (api.books).search_cases(&filter, page.cursor.as_deref(), page.limit());
    found.await.map(Json)
}

/// One recall
///
/// Scope: `read`.
#[utoipa::path(get, path = "/v1/recalls/{id}", tag = "recalls", params(("id" = String, Path)),
    responses((status = 200, description = "The recall, as it stands", body = Recall)))]
pub async fn get_recall(api: Shared, caller: Caller, InPath(id): InPath<String>) -> Reply<Recall> {
    caller.needs(Scope::Read)?;
    let case = api.books.find_case(&id).await?;
    api.books.show_case_with_note(&case).await.map(Json)
}

/// Withdraw a recall of this firm's
///
/// A return that is under way comes first. Sending it again is harmless. Scope: `pay`.
#[utoipa::path(post, path = "/v1/recalls/{id}/withdraw", tag = "recalls", request_body = EndRequest,
    params(("id" = String, Path)),
    responses((status = 200, description = "The recall, as it stands", body = Recall)))]
pub async fn withdraw_recall(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    _: InBody<EndRequest>,
) -> Reply<Recall> {
    caller.needs(Scope::Pay)?;
    api.recalls.withdraw(&caller.token, &id).await.map(Json)
}

/// As the payee's firm, lock as much of the recalled money as the payee has free
///
/// It works on a blocked customer. Send it again to lock money that has come since. Scope: `review`.
#[utoipa::path(post, path = "/v1/recalls/{id}/lock", tag = "recalls", request_body = EndRequest,
    params(("id" = String, Path)),
    responses((status = 200, description = "The recall, with its `locked_amount`", body = Recall)))]
pub async fn lock_recall(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    _: InBody<EndRequest>,
) -> Reply<Recall> {
    caller.needs(Scope::Review)?;
    api.recalls.lock(&caller.token, &id).await.map(Json)
}

/// As the payee's firm, take 23 more days to answer
///
/// Sending it again adds no more. Scope: `review`.
#[utoipa::path(post, path = "/v1/recalls/{id}/extend", tag = "recalls", request_body = EndRequest,
    params(("id" = String, Path)),
    responses((status = 200, description = "The recall, with its new `due_ms`", body = Recall)))]
pub async fn extend_recall(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    _: InBody<EndRequest>,
) -> Reply<Recall> {
    caller.needs(Scope::Review)?;
    api.recalls.extend(&caller.token, &id).await.map(Json)
}

/// As the payee's firm, return the money or a part of it, which ends the recall
///
/// It is a refund that needs an `amount`, may spend the lock, and passes the payee's block and daily limit. Scope: `review`.
#[utoipa::path(post, path = "/v1/recalls/{id}/return", tag = "recalls", request_body = RefundRequest,
    params(("id" = String, Path),
           ("Idempotency-Key" = String, Header, description = "New for each payment, and kept for ever"), Wait),
    responses((status = 200, description = "The payment, as it stands", body = Payment)))]
pub async fn return_recall(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    IdempotencyKey(key): IdempotencyKey,
    InQuery(wait): InQuery<Wait>,
    InBody(request): InBody<RefundRequest>,
) -> Reply<Payment> {
    caller.needs(Scope::Review)?;
    let paid = (api.recalls).give_back(&caller.token, &key, &id, &request, wait.duration());
    paid.await.map(Json)
}

/// As the payee's firm, refuse a recall, which ends its lock
///
/// Sending it again is harmless. Scope: `review`.
#[utoipa::path(post, path = "/v1/recalls/{id}/refuse", tag = "recalls", request_body = RecallRefusal,
    params(("id" = String, Path)),
    responses((status = 200, description = "The recall", body = Recall)))]
pub async fn refuse_recall(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    InBody(RecallRefusal { code }): InBody<RecallRefusal>,
) -> Reply<Recall> {
    caller.needs(Scope::Review)?;
    api.recalls.refuse(&caller.token, &id, code).await.map(Json)
}
