//! The page of one entry in a customer's history. Refunds are made there, so that staff first see whom the money goes to.

use std::sync::Arc;

use axum::Router;
use axum::response::Response;
use axum::routing::get;
use maud::{Markup, html};
use serde_json::json;

use super::extract::{Caller, IdempotencyKey, InPath};
use super::facts::{facts, outline, parties, party, sender_name};
use super::fields::{new_key, read_amount};
use super::forms::{Form, Posted};
use super::layout::{customer_link, grouped, money, payment_link, show, time, words};
use super::operations::status;
use super::parameters::taking;
use super::receipts::as_file;
use super::state::{Api, Shared};
use crate::books::PaymentFilter;
use crate::config::Scope;
use crate::error::{ErrorCode, Reply};
use crate::http::REPLY_TIME;
use crate::model::{Entry, IncomingPayment, Payment, PaymentStatus, RefundRequest};

/// A customer's id, and the entry's cursor.
type Place = InPath<(String, String)>;

/// So many of a customer's newest pending payments are looked through for refunds, and as many expired ones.
const RECENT_PAYMENTS: usize = 1_000;

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route(
            "/office/customers/{customer}/entries/{cursor}",
            taking(&[], get(entry).post(refund)),
        )
        .route(
            "/office/customers/{customer}/entries/{cursor}/receipt.json",
            taking(&[], get(receipt)),
        )
}

pub fn entry_path(entry: &Entry) -> String {
    format!(
        "/office/customers/{}/entries/{}",
        entry.customer, entry.cursor
    )
}

/// Who sent a credit, or got a debit.
pub fn other_side(entry: &Entry) -> Markup {
    let name = sender_name(&entry.ivms101).or_else(|| entry.counterparty.clone());
    html! {
        (party(name.as_deref(), &entry.firm))
        @if let Some(phone) = entry.details.get("sender_phone") { br; small { bdi { (phone) } } }
    }
}

/// What its sender said that it is for.
pub fn remarks(payment: &IncomingPayment) -> Markup {
    let told = ["reference", "purpose", "note", "reason"].map(|it| payment.entry.details.get(it));
    html! { @for text in payment.reference.iter().chain(told.into_iter().flatten()) { div { bdi { (text) } } } }
}

pub fn refund_cell(payment: &IncomingPayment, viewer: &Caller) -> Markup {
    html! { td {
        @if is_any(&payment.refunded) { div { (grouped(&payment.refunded)) " refunded" } }
        @if may_refund(payment, viewer) { a href=(entry_path(&payment.entry)) { "Refund" } }
    } }
}

fn is_any(amount: &str) -> bool {
    amount.contains(|digit| matches!(digit, '1'..='9'))
}

fn may_refund(payment: &IncomingPayment, viewer: &Caller) -> bool {
    is_any(&payment.refundable) && viewer.needs(Scope::Pay).is_ok()
}

async fn entry(api: Shared, caller: Caller, InPath((customer, cursor)): Place) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    let payment = api.books.entry(&customer, &cursor).await?;
    let pending = refunds(&api, &payment, PaymentStatus::Pending).await?;
    let expired = refunds(&api, &payment, PaymentStatus::Expired).await?;
    let key = status(&api).await?.key_prefix + &new_key();
    let body = html! {
        @for it in pending.iter().chain(&expired) {
            p.verdict role="status" {
                "A refund of " (payment_link(&it.id, &money(&it.amount, &it.asset)))
                @if it.status == PaymentStatus::Pending { " is pending." } @else { " has expired, and moved no money." }
            }
        }
        (summary(&payment))
        @if may_refund(&payment, &caller) && pending.is_empty() { (refund_form(&payment, &key, &grouped(&payment.refundable), "")) }
        (particulars(&payment.entry))
    };
    Ok(show(&api, "customers", body, None).await)
}

async fn refunds(api: &Api, of: &IncomingPayment, status: PaymentStatus) -> Reply<Vec<Payment>> {
    if !is_any(&of.refundable) {
        return Ok(Vec::new());
    }
    let filter = PaymentFilter {
        customer: Some(of.entry.customer.clone()),
        status: Some(status),
        ..PaymentFilter::default()
    };
    let found = api.books.search_payments(&filter, None, RECENT_PAYMENTS);
    let found = found.await?.payments.into_iter();
    Ok(found.filter(|it| it.refund_of == of.id).collect())
}

fn summary(payment: &IncomingPayment) -> Markup {
    let entry = &payment.entry;
    let side = if entry.amount.starts_with('-') {
        "To"
    } else {
        "From"
    };
    html! {
        h2 { (money(&entry.amount, &entry.asset)) ": " (words(entry.kind)) }
        (facts([
            ("Customer", customer_link(&entry.customer)),
            (side, other_side(entry)),
            ("Time", html! { (time(entry.close_time_ms)) " UTC" }),
            ("Reference", remarks(payment)),
            ("Refunded", html! { @if is_any(&payment.refunded) { (money(&payment.refunded, &entry.asset)) } }),
            ("Refund of", html! { @if let Some(id) = &entry.refund_of { (payment_link(id, id)) } }),
            ("Receipt", html! { a href={ (entry_path(entry)) "/receipt.json" } { "Download the receipt" } }),
        ]))
    }
}

fn particulars(entry: &Entry) -> Markup {
    html! {
        (parties(&entry.details, &entry.ivms101, entry.details_lost))
        h2 { "In the books" }
        (facts([
            ("Payment", html! { @if let Some(id) = &entry.payment { (payment_link(id, id)) } }),
            ("Review", outline(&json!(entry.review))),
            ("Ledger", html! { (entry.ledger) }),
            ("Id on the ledger", html! { (entry.ledger_payment) }),
        ]))
    }
}

fn refund_form(payment: &IncomingPayment, key: &str, amount: &str, reason: &str) -> Markup {
    html! {
        h2 { "Refund it" }
        p { "Up to " (money(&payment.refundable, &payment.entry.asset)) " can go back to that sender. A refund cannot be undone." }
        form.fields method="post" {
            input type="hidden" name="payment" value=[&payment.id];
            input type="hidden" name="key" value=(key);
            label { "Amount (" (payment.entry.asset) ")" input name="amount" value=(amount) size="10" inputmode="decimal" required; }
            label { "Reason, which the sender is told" input name="reason" value=(reason) maxlength="200" required; }
            button { "Refund" }
        }
    }
}

async fn refund(
    api: Shared,
    caller: Caller,
    InPath((customer, cursor)): Place,
    posted: Posted,
) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    caller.needs(Scope::Pay)?;
    let [id, key, amount, reason] = posted.read(["payment", "key", "amount", "reason"])?;
    IdempotencyKey::check(key)?;
    let payment = api.books.entry(&customer, &cursor).await?;
    if payment.id.as_deref() != Some(id) {
        return Err(ErrorCode::NotFound.because("that entry is of another payment; open it again"));
    }
    let next_key = status(&api).await?.key_prefix + &new_key();
    let answer = async {
        let request = RefundRequest {
            amount: Some(read_amount(amount)?),
            reason: Some(reason.into()),
            ..RefundRequest::default()
        };
        api.remittances
            .refund(&caller.token, key, id, &request, REPLY_TIME)
            .await
    };
    let form = Form {
        api: &api,
        page: "customers",
        back: entry_path(&payment.entry),
        posted: &posted,
    };
    let filled = |key| html! { (summary(&payment)) (refund_form(&payment, key, amount, reason)) };
    // The form gets another key only if its first can never pay.
    Ok(match answer.await {
        Ok(refund) if refund.status == PaymentStatus::Expired => {
            let body = html! {
                p.verdict.bad role="alert" { strong { "The refund has expired." } " No money moved, and you can make it again." }
                (filled(&next_key))
            };
            form.say(body, None).await
        }
        Ok(refund) => Form {
            back: format!("/office/payments/{}", refund.id),
            ..form
        }
        .done(),
        Err(error) if error.unpaid => form.not_done(error, filled(&next_key)).await,
        Err(error) => form.not_done(error, filled(key)).await,
    })
}

async fn receipt(
    api: Shared,
    caller: Caller,
    InPath((customer, cursor)): Place,
) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    let entry = api.books.entry(&customer, &cursor).await?.entry;
    Ok(as_file(
        &format!("{customer}-{}", entry.cursor),
        api.receipts.of_entry(&entry).await?,
    ))
}
