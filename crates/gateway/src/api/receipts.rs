//! Receipts.

use axum::Json;
use axum::http::header::{CACHE_CONTROL, CONTENT_DISPOSITION};
use axum::response::{IntoResponse, Response};
use trellis_books::BookReceipt;
use utoipa_axum::routes;

use super::extract::{Caller, InPath};
use super::state::{Reply, Routes, Shared};
use crate::config::Scope;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(get_receipt))
}

/// Proof of a confirmed payment
///
/// Save it as a file, which `trellis wallet verify` checks offline. That of a payment within the firm shows both customers' ids,
/// the idempotency key and the token's name. Scope: `read`.
#[utoipa::path(get, path = "/v1/payments/{id}/receipt", tag = "payments", params(("id" = String, Path)),
    responses((status = 200, description = "The receipt", body = Object)))]
pub async fn get_receipt(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
) -> Reply<BookReceipt> {
    caller.needs(Scope::Read)?;
    api.receipts.of_payment(&id).await.map(Json)
}

pub fn as_file(name: &str, receipt: BookReceipt) -> Response {
    let file = format!("attachment; filename=\"receipt-{name}.json\"");
    let headers = [(CONTENT_DISPOSITION, &*file), (CACHE_CONTROL, "no-store")];
    (headers, Json(receipt)).into_response()
}
