//! The pages on which staff find the payments that customers have made, and download their receipts.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::Uri;
use axum::response::Response;
use axum::routing::get;
use maud::{Markup, html};
use serde_json::json;

use super::extract::{Caller, InPath, Page};
use super::facts::{facts, outline, parties, party, payee_name, sender_name};
use super::fields::{choice, days, field};
use super::layout::{
    customer_link, filled, money, older, payment_link, problem, show, table, time, words,
};
use super::parameters::taking;
use super::receipts::as_file;
use super::state::{Api, Shared};
use crate::books::PaymentFilter;
use crate::config::Scope;
use crate::error::Reply;
use crate::model::{Payment, PaymentKind, PaymentStatus};

const ROWS: usize = 50;
const SEARCH: [&str; 7] = [
    "customer",
    "search",
    "firm",
    "status",
    "first_day",
    "last_day",
    "cursor",
];

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route("/office/payments", taking(&SEARCH, get(payments)))
        .route("/office/payments/{id}", taking(&[], get(payment)))
        .route(
            "/office/payments/{id}/receipt.json",
            taking(&[], get(receipt)),
        )
}

async fn payments(api: Shared, caller: Caller, uri: Uri) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    let (filter, Page { cursor, .. }): (PaymentFilter, Page) = (filled(&uri)?, filled(&uri)?);
    let found = api.books.search_payments(&filter, cursor.as_deref(), ROWS);
    let found = found.await;
    let body = html! {
        p { "What your customers have sent. What they have received is under " a href="/office/merchants" { "Incoming payments" } "." }
        form.fields {
            (field("Customer's id or phone", "customer", &filter.customer))
            (field("Payee, key or payment's id", "search", &filter.search))
            (field("Other firm", "firm", &filter.firm))
            (choice("Status", "status", &["pending", "confirmed", "expired"], filter.status))
            (days(filter.first_day, filter.last_day))
            button { "Search" }
        }
        @match &found {
            Err(error) => (problem(error)),
            Ok(found) if found.payments.is_empty() => p.verdict { "No payment matches." },
            Ok(found) => {
                (table("Newest first", 5, &["Made (UTC)", "What", "From", "To", "Status", "Paid", "Received"], html! {
                    @for payment in &found.payments { (row(payment)) }
                }))
                (older(&uri, found.next.as_deref()))
            }
        }
    };
    Ok(show(&api, "payments", body, found.err()).await)
}

fn row(it: &Payment) -> Markup {
    html! { tr {
        th scope="row" { (payment_link(&it.id, &time(it.created_ms))) }
        td { (words(it.kind)) }
        td { (customer_link(&it.from)) }
        td.text { (payee(it)) }
        td { (words(it.status)) }
        td.number { (money(&it.amount, &it.asset)) }
        td.number { (money(&it.received_amount, &it.received_asset)) }
    } }
}

/// The `to` of a refund to another firm is only a payment's id there.
fn payee(it: &Payment) -> Markup {
    match (it.kind, &it.firm) {
        (PaymentKind::Refund, Some(_)) => party(payee_name(&it.ivms101).as_deref(), &it.firm),
        _ => party(Some(&it.to), &it.firm),
    }
}

async fn payment(api: Shared, caller: Caller, InPath(id): InPath<String>) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    let find = || api.orders.find(&id, Duration::ZERO);
    let it = api.books.find_in_the_present(find).await?;
    let sent = api.books.sent(&id).await?;
    let text = |text: &Option<String>| outline(&json!(text));
    let body = html! {
        (verdict(&it))
        (facts([
            ("From", customer_link(&it.from)),
            ("From the account", text(&it.account)),
            ("Sender's name", text(&sender_name(&it.ivms101))),
            ("To", payee(&it)),
            ("To the account", text(&it.to_account)),
            ("Payee's name", text(&payee_name(&it.ivms101))),
            ("Amount", html! { (money(&it.amount, &it.asset)) }),
            ("Fee, included", text(&it.fee.as_ref().map(|fee| money(fee, &it.asset)))),
            ("For the payee", html! { (money(&it.received_amount, &it.received_asset)) }),
            ("Refunded", text(&sent.refunded.map(|(amount, asset)| money(&amount, &asset)))),
            ("Reference", text(&sent.reference)),
            ("Made", html! { (time(it.created_ms)) " UTC" }),
        ]))
        @if (it.kind, it.status) == (PaymentKind::Remittance, PaymentStatus::Confirmed) && it.firm.as_ref() != Some(&api.firm) {
            p { a href={ "/office/payments/" (it.id) "/recalls" } { "Recall it, or see its recalls" } }
        }
        (parties(&it.details, &it.ivms101, it.details_lost))
        h2 { "In the books" }
        (facts([
            ("Id", html! { (it.id) }),
            ("Idempotency key", text(&it.idempotency_key)),
            ("Refund of", text(&it.refund_of)),
            ("Payment request", text(&it.payment_request)),
            ("Hold", text(&it.hold)),
            ("Ledger", outline(&json!(it.ledger))),
            ("Id on the ledger", html! { (it.ledger_payment) }),
        ]))
    };
    Ok(show(&api, "payments", body, None).await)
}

fn verdict(it: &Payment) -> Markup {
    let kind = words(it.kind);
    html! { @match it.status {
        PaymentStatus::Confirmed => p.verdict.good role="status" {
            strong { "The " (kind) " is confirmed." } " " a href={ "/office/payments/" (it.id) "/receipt.json" } { "Download the receipt" }
        },
        PaymentStatus::Pending => p.verdict role="status" {
            strong { "The " (kind) " is pending." } " It expires unless the network confirms it by " (time(it.expires_ms)) " UTC. Reload this page to see which."
        },
        PaymentStatus::Expired => p.verdict.bad role="status" { strong { "The " (kind) " has expired." } " No money moved." },
    } }
}

async fn receipt(api: Shared, caller: Caller, InPath(id): InPath<String>) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    Ok(as_file(&id, api.receipts.of_payment(&id).await?))
}
