//! Submitting payments, and asking after them.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use futures_util::stream;
use serde::Deserialize;
use trellis_client::api::{
    Answer, AnswerLine, ErrorCode, MAX_SUBMIT_PAYMENTS, MAX_WAIT_MS, SubmitMany, SubmitOne,
};
use trellis_ledger::{Hash, Malformed, Payment, PaymentView};
use trellis_net::holding;
use utoipa::IntoParams;

use super::RawBytes;
use crate::api::access::Permit;
use crate::api::body::Upload;
use crate::api::budget::Share;
use crate::api::context::Context;
use crate::api::failure::{Failure, InPath, InQuery};
use crate::api::media::{Accepts, BYTES, LINES, UNBUFFERED};
use crate::api::payment_request::PaymentRequest;

/// What a payment's line of a reply takes, and before that, the record of the payment and its status.
const LINE_BYTES: usize = 256;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Waiting {
    /// How long to hold the answer back while the payment is pending. By default not at all; at most a minute.
    wait_ms: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Retrying {
    /// How many of the payments, from the first on, were sent before, to any node. An overloaded node gives them only
    /// the room that new payments leave. On a connection that never says, it goes by their expiries.
    retried: Option<u32>,
}

impl Waiting {
    fn duration(&self) -> Duration {
        Duration::from_millis(self.wait_ms.unwrap_or(0).min(MAX_WAIT_MS))
    }
}

/// Submit a payment
///
/// Sending the same bytes again, to any node, is always safe. A bad signature is an error and not an answer, because
/// it says nothing about the payment with that id.
#[utoipa::path(post, path = "/v1/payments", tag = "payments", params(Waiting, Retrying), request_body = SubmitOne,
    responses((status = 200, description = "What the node knows of the payment", body = Answer)))]
pub(super) async fn submit(
    api: Context,
    Extension(permit): Extension<Permit>,
    query: InQuery<Waiting>,
    retrying: InQuery<Retrying>,
    upload: Upload,
) -> Result<Json<Answer>, Failure> {
    let payments = vec![decode(&upload.json::<SubmitOne>()?.payment, &upload)];
    drop(upload);
    charge_for(&api, &payments)?;
    let request = PaymentRequest::submit(
        &api,
        payments,
        retrying.0.retried,
        &permit,
        query.0.duration(),
    );
    request.only().await.map(Json)
}

/// Submit many payments
///
/// The body lists them in JSON, or is their bytes laid end to end. Each gets exactly one line of the reply, as soon as
/// its answer is known, so not in order.
#[utoipa::path(post, path = "/v1/submissions", tag = "payments", params(Waiting, Retrying),
    request_body(content((SubmitMany = "application/json"), (RawBytes = "application/octet-stream"))),
    responses((status = 200, description = "A line each", content((AnswerLine = "application/x-ndjson"), (String = "text/plain")))))]
pub(super) async fn submit_many(
    api: Context,
    Extension(permit): Extension<Permit>,
    query: InQuery<Waiting>,
    retrying: InQuery<Retrying>,
    accepts: Accepts,
    upload: Upload,
) -> Result<Response, Failure> {
    let payments = unpack(upload)?;
    charge_for(&api, &payments)?;
    // Taken beforehand, since a reply that has begun can no longer be refused.
    let mut room = api.room_to_stream(LINE_BYTES * payments.len())?;
    let mut request = PaymentRequest::submit(
        &api,
        payments,
        retrying.0.retried,
        &permit,
        query.0.duration(),
    );
    // The headers wait for the first lines, which are often all of them. Then the whole reply is one write.
    let first = next_lines(&mut request, &mut room).await;
    let body = if request.is_over() {
        Body::from(first)
    } else {
        Body::from_stream(stream::unfold(
            (Some(first), request, room),
            async |(first, mut request, mut room)| {
                let lines = if let Some(first) = first {
                    first
                } else {
                    next_lines(&mut request, &mut room).await
                };
                (!lines.is_empty()).then_some((Ok::<_, Infallible>(lines), (None, request, room)))
            },
        ))
    };
    Ok((
        [(CONTENT_TYPE, accepts.or_plain_text(LINES))],
        UNBUFFERED,
        body,
    )
        .into_response())
}

fn charge_for(api: &Context, payments: &[Result<Payment, Malformed>]) -> Result<(), Failure> {
    let Some(client) = api.client() else {
        return Ok(());
    };
    let signers = payments
        .iter()
        .flatten()
        .map(|payment| payment.view().weight() as usize);
    client.admit_payments(payments.len(), signers.sum())
}

/// The payment counts as a part of `upload` until the replica has seen it.
fn decode(text: &str, upload: &Upload) -> Result<Payment, Malformed> {
    let bytes = Payment::from_base64(text)?.bytes().clone();
    Payment::parse(holding(bytes, upload.share.clone()))
}

fn unpack(upload: Upload) -> Result<Vec<Result<Payment, Malformed>>, Failure> {
    let mut payments = Vec::new();
    if upload.media_type == BYTES {
        // Under overload most are refused, so none is copied until it reaches the replica.
        let body = upload.bytes;
        let mut rest = &body[..];
        while !rest.is_empty() && payments.len() <= MAX_SUBMIT_PAYMENTS {
            // Past a payment that is malformed, nobody can say where the next begins, so all are refused.
            let (payment, after) = PaymentView::split_first(rest).map_err(|error| {
                Failure::new(
                    ErrorCode::MalformedPayment,
                    format!("at index {}: {error}", payments.len()),
                )
            })?;
            payments.push(Payment::parse(body.slice_ref(payment.bytes())));
            rest = after;
        }
    } else {
        let texts = upload.json::<SubmitMany>()?.payments;
        payments.extend(
            texts
                .iter()
                .take(MAX_SUBMIT_PAYMENTS + 1)
                .map(|text| decode(text, &upload)),
        );
    }
    if payments.len() > MAX_SUBMIT_PAYMENTS {
        let message =
            format!("a request takes at most {MAX_SUBMIT_PAYMENTS} payments; send them in parts");
        return Err(Failure::new(ErrorCode::TooLarge, message));
    }
    Ok(payments)
}

/// They keep their part of `room` until they have left.
async fn next_lines(request: &mut PaymentRequest, room: &mut Share) -> Bytes {
    let replies = request.next().await;
    let share = room.split(LINE_BYTES * replies.len());
    let mut lines = Vec::with_capacity(LINE_BYTES * replies.len());
    for (index, reply) in replies {
        reply.push_to(&mut lines, index);
    }
    holding(lines.into(), share)
}

/// A payment's status, by its id
///
/// An id alone cannot show that a payment will never be taken. For that answer, submit the payment again.
#[utoipa::path(get, path = "/v1/payments/{id}", tag = "payments", params(("id" = Hash, Path), Waiting),
    responses((status = 200, description = "What the node knows of the payment", body = Answer)))]
pub(super) async fn payment_status(
    api: Context,
    InPath(id): InPath<Hash>,
    query: InQuery<Waiting>,
) -> Result<Json<Answer>, Failure> {
    PaymentRequest::look_up(&api, id, query.0.duration())
        .await
        .only()
        .await
        .map(Json)
}
