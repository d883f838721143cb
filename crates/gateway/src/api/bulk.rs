//! Orders in bulk. Each is treated as if it had come alone: it has its own key, answer and entry in the audit log.

use std::time::Duration;

use axum::Json;
use axum::extract::DefaultBodyLimit;
use futures_util::future::join_all;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use utoipa::ToSchema;
use utoipa_axum::routes;

use trellis_books::Credential;

use super::audited::Audited;
use super::extract::{Caller, IdempotencyKey, InQuery};
use super::payments::Wait;
use super::state::{Api, Reply, Routes, Shared};
use crate::config::Scope;
use crate::error::{ApiError, ErrorCode};
use crate::http::InBody;
use crate::model::{Payment, PaymentRequest, RemittanceRequest};

pub const PATH: &str = "/v1/orders";
const MAX_ORDERS: usize = 1_000;
const MAX_BODY_BYTES: usize = 4 << 20;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkOrders {
    #[schema(max_items = 1_000)]
    #[serde(deserialize_with = "with_named_fields")]
    orders: Vec<BulkOrder>,
}

/// It has either a `payment` or a `remittance`.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BulkOrder {
    /// Its idempotency key, which may also be sent alone, in the header `Idempotency-Key`.
    key: String,
    payment: Option<PaymentRequest>,
    remittance: Option<RemittanceRequest>,
}

#[derive(Serialize, ToSchema)]
pub struct BulkAnswers {
    /// One for each order, in the same order.
    answers: Vec<BulkAnswer>,
}

/// It has either a `payment` or an `error`.
#[derive(Serialize, ToSchema)]
struct BulkAnswer {
    key: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    payment: Option<Payment>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<ApiError>,
}

/// serde would also fill an object's fields from an array, in their order, and so guess who pays whom.
fn with_named_fields<'de, D: Deserializer<'de>>(field: D) -> Result<Vec<BulkOrder>, D::Error> {
    let read = |text: &str| {
        let order = serde_json::from_str(text)?;
        if text.contains('[') && has_array_for_object(&text.parse()?, &json!(order)) {
            return Err(serde_json::Error::custom(
                "it has an array in the place of an object",
            ));
        }
        Ok::<BulkOrder, _>(order)
    };
    let texts = Vec::<Box<RawValue>>::deserialize(field)?;
    let orders = texts.iter().enumerate().map(|(place, text)| {
        read(text.get()).map_err(|error| D::Error::custom(format!("order {}: {error}", place + 1)))
    });
    orders.collect()
}

fn has_array_for_object(given: &Value, read: &Value) -> bool {
    match given {
        Value::Array(_) if read.is_object() => true,
        Value::Array(all) => {
            (all.iter().enumerate()).any(|(at, it)| has_array_for_object(it, &read[at]))
        }
        Value::Object(all) => all
            .iter()
            .any(|(at, it)| has_array_for_object(it, &read[at])),
        _ => false,
    }
}

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(create_orders))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
}

/// Make up to 1,000 payments and remittances in one request
///
/// Each has its own idempotency key and its own answer, as if it had been sent alone, and they are decided in any order. Scope: `pay`.
#[utoipa::path(post, path = "/v1/orders", tag = "payments", request_body = BulkOrders, params(Wait),
    responses((status = 200, description = "An answer for each, also if all are refused", body = BulkAnswers)))]
pub async fn create_orders(
    api: Shared,
    caller: Caller,
    InQuery(wait): InQuery<Wait>,
    InBody(BulkOrders { orders }): InBody<BulkOrders>,
) -> Reply<BulkAnswers> {
    caller.needs(Scope::Pay)?;
    if orders.len() > MAX_ORDERS {
        return Err(
            ErrorCode::BadRequest.because(format!("a request has at most {MAX_ORDERS} orders"))
        );
    }
    let (api, token, wait) = (&**api, &caller.token, wait.duration());
    let answers = orders.into_iter().map(|order| async move {
        let key = order.key.clone();
        let (payment, error) = match carry_out(api, token, order, wait).await {
            Ok(payment) => (Some(payment), None),
            Err(error) => (None, Some(error)),
        };
        BulkAnswer {
            key,
            payment,
            error,
        }
    });
    let answers = join_all(answers).await;
    Ok(Json(BulkAnswers { answers }))
}

async fn carry_out(
    api: &Api,
    token: &Credential,
    order: BulkOrder,
    wait: Duration,
) -> Result<Payment, ApiError> {
    let key = &*order.key;
    IdempotencyKey::check(key)?;
    let audited = |action| Audited {
        books: &api.books,
        token: token.name.as_str(),
        action,
        key: Some(key),
        customer: None,
    };
    match (order.payment, order.remittance) {
        (Some(request), None) => {
            let paying = Box::pin(api.orders.pay(token, key, &request, wait));
            logged(audited("POST /v1/payments"), &request, paying).await
        }
        (None, Some(request)) => {
            let paying = Box::pin(api.remittances.remit(token, key, request.clone(), wait));
            logged(audited("POST /v1/remittances"), &request, paying).await
        }
        _ => {
            Err(ErrorCode::BadRequest.because("an order has either a `payment` or a `remittance`"))
        }
    }
}

async fn logged(
    audited: Audited<'_>,
    request: &impl Serialize,
    paying: impl Future<Output = Result<Payment, ApiError>>,
) -> Result<Payment, ApiError> {
    if !audited.books.has_compliance() {
        return paying.await;
    }
    audited.begin(&json!(request).to_string()).await?;
    let outcome = paying.await;
    if let Err(error) = &outcome {
        audited.fail(error).await;
    }
    outcome
}
