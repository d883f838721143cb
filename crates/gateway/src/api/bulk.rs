//! Orders in bulk. Each is treated as if it had come alone: it has its own key, answer and entry in the audit log.

use std::time::Duration;

use axum::extract::DefaultBodyLimit;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all};
use serde::de::Error;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use utoipa::ToSchema;
use utoipa_axum::routes;

use trellis_books::Credential;

use super::audited::Audited;
use super::entrance::{REQUEST_BYTES, kind_of};
use super::extract::{Caller, IdempotencyKey, InQuery};
use super::payments::Wait;
use super::state::{Api, Routes, Shared};
use crate::config::Scope;
use crate::door::Kind;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::http::InBody;
use crate::model::{Payment, PaymentRequest, RemittanceRequest};

pub const PATH: &str = "/v1/orders";
const MAX_ORDERS: usize = 1_000;
const MAX_BODY_BYTES: usize = 4 << 20;
/// Room for the answer to a remittance.
const ANSWER_BYTES: usize = 1_280;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkOrders {
    #[schema(max_items = 1_000, value_type = Vec<BulkOrder>)]
    orders: Vec<Box<RawValue>>,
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
    payment: Option<Box<Payment>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<ApiError>,
}

/// As much of an order as the door needs. One that waits there stays text, which takes far less memory.
struct Label {
    key: String,
    kind: Kind,
}

impl Label {
    /// It fails unless all of the order is well formed.
    fn read(api: &Api, text: &str) -> serde_json::Result<Label> {
        let order: BulkOrder = serde_json::from_str(text)?;
        // serde would also fill an object's fields from an array, in their order, and so guess who pays whom.
        if text.contains('[') && has_array_for_object(&text.parse()?, &json!(order)) {
            return Err(serde_json::Error::custom(
                "it has an array in the place of an object",
            ));
        }
        Ok(Label {
            key: order.key,
            kind: (order.remittance).map_or(Kind::Payment, |it| kind_of(api, it)),
        })
    }

    fn key(&self) -> &str {
        &self.key
    }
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
    InBody(BulkOrders { orders: texts }): InBody<BulkOrders>,
) -> Result<Response, ApiError> {
    caller.needs(Scope::Pay)?;
    if texts.len() > MAX_ORDERS {
        return Err(
            ErrorCode::BadRequest.because(format!("a request has at most {MAX_ORDERS} orders"))
        );
    }
    let (api, token, wait) = (&**api, &caller.token, wait.duration());
    let labels = (1..).zip(&texts).map(|(number, text)| {
        let wrong = |error| ErrorCode::BadRequest.because(format!("order {number}: {error}"));
        Label::read(api, text.get()).map_err(wrong)
    });
    let labels = labels.collect::<Result<Vec<_>, _>>()?;
    let bytes = REQUEST_BYTES + texts.iter().map(|it| 2 * it.get().len()).sum::<usize>();
    (api.door)
        .hold_if_early(labels.iter().map(Label::key), bytes)
        .await;
    let answers =
        (labels.into_iter().zip(texts)).map(|(label, text)| answer(api, token, label, text, wait));
    let answers = join_all(answers).await;
    let errors = answers.iter().filter_map(|it| it.error.as_ref());
    let latest = errors
        .filter(|it| it.retry)
        .max_by_key(|it| it.retry_after_s);
    let retry_after = latest.and_then(ApiError::retry_after);
    // `Json` would write each token through a buffer that it grows again and again.
    let mut body = Vec::with_capacity(ANSWER_BYTES * answers.len());
    serde_json::to_writer(&mut body, &BulkAnswers { answers })
        .expect("it has only strings for keys");
    Ok((retry_after, [(CONTENT_TYPE, "application/json")], body).into_response())
}

async fn answer(
    api: &Api,
    token: &Credential,
    Label { key, kind }: Label,
    text: Box<RawValue>,
    wait: Duration,
) -> BulkAnswer {
    let outcome = async {
        let pass = api.door.enter(kind, Some(&key)).await?;
        let outcome = carry_out(api, token, &text, wait).await;
        pass.leave(outcome.as_ref().err());
        outcome.map(Box::new)
    };
    let (payment, error) = match outcome.await {
        Ok(payment) => (Some(payment), None),
        Err(error) => (None, Some(error)),
    };
    BulkAnswer {
        key,
        payment,
        error,
    }
}

async fn carry_out(
    api: &Api,
    token: &Credential,
    text: &RawValue,
    wait: Duration,
) -> Reply<Payment> {
    let Started {
        key,
        logged,
        paying,
    } = start(api, token, text, wait)?;
    let Some((action, body)) = logged else {
        return paying.await;
    };
    let audited = Audited {
        books: &api.books,
        token: token.name.as_str(),
        action,
        key: Some(&key),
        customer: None,
        request: None,
    };
    Box::pin(audited.begin(&body)).await?;
    let outcome = paying.await;
    if let Err(error) = &outcome {
        Box::pin(audited.fail(error)).await;
    }
    outcome
}

/// An order that has been read. Only its box is large, so one that waits at the door takes little memory.
struct Started<'a> {
    key: String,
    /// Its route and its body, if there is an audit log.
    logged: Option<(&'static str, String)>,
    paying: BoxFuture<'a, Reply<Payment>>,
}

fn start<'a>(
    api: &'a Api,
    token: &'a Credential,
    text: &RawValue,
    wait: Duration,
) -> Reply<Started<'a>> {
    let order: BulkOrder = serde_json::from_str(text.get()).expect("its label has been read");
    IdempotencyKey::check(&order.key)?;
    let (key, is_logged) = (order.key.clone(), api.books.has_compliance());
    let (logged, paying) = match (order.payment, order.remittance) {
        (Some(request), None) => (
            is_logged.then(|| ("POST /v1/payments", json!(request).to_string())),
            async move { api.orders.pay(token, &key, &request, wait).await }.boxed(),
        ),
        (None, Some(request)) => (
            is_logged.then(|| ("POST /v1/remittances", json!(request).to_string())),
            async move { api.remittances.remit(token, &key, request, wait).await }.boxed(),
        ),
        _ => {
            return Err(
                ErrorCode::BadRequest.because("an order has either a `payment` or a `remittance`")
            );
        }
    };
    Ok(Started {
        key: order.key,
        logged,
        paying,
    })
}
