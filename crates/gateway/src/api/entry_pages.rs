//! The page of one entry in a customer's history. Refunds are made there, so that staff first see whom the money goes to.

use std::sync::Arc;

use axum::Router;
use axum::response::Response;
use axum::routing::get;
use maud::{Markup, html};
use serde_json::json;

use super::extract::{Caller, InPath};
use super::facts::{facts, outline, parties, party, sender_name};
use super::forms::{Form, Posted};
use super::layout::{customer_link, grouped, is_any, money, payment_link, show, time, words};
use super::parameters::taking;
use super::receipts::as_file;
use super::refund_form::{self, Refunds};
use super::state::{Api, Shared};
use crate::books::{REMARKS, Sent};
use crate::config::Scope;
use crate::error::Reply;
use crate::model::{Entry, IncomingPayment, ReviewState, name_of};

/// A customer's id, and the entry's cursor.
type Place = InPath<(String, String)>;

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
    let told = REMARKS.map(|it| payment.entry.details.get(it));
    let mut texts = Vec::from_iter(payment.reference.iter().chain(told.into_iter().flatten()));
    texts.dedup();
    html! { @for text in texts { div { bdi { (text) } } } }
}

/// Says so if a credit cannot be spent.
pub fn review_mark(payment: &IncomingPayment) -> Markup {
    let text = match payment.review_state {
        None | Some(ReviewState::Allowed) => return html! {},
        Some(ReviewState::Screening) => "Being screened",
        Some(ReviewState::Held) => "Held for review",
        Some(ReviewState::Refused) => "Refused in review",
    };
    html! { div { a href={ "/office/reviews?state=" (name_of(payment.review_state)) } { strong { (text) } } } }
}

pub fn refund_cell(payment: &IncomingPayment, viewer: &Caller) -> Markup {
    html! { td {
        @if is_any(&payment.refunded) { div { (grouped(&payment.refunded)) " refunded" } }
        @if may_refund(payment, viewer) { a href=(entry_path(&payment.entry)) { "Refund" } }
    } }
}

fn may_refund(payment: &IncomingPayment, viewer: &Caller) -> bool {
    is_any(&payment.refundable) && viewer.needs(Scope::Pay).is_ok()
}

async fn entry(api: Shared, caller: Caller, InPath((customer, cursor)): Place) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    let payment = api.books.entry(&customer, &cursor).await?;
    let refunds = Refunds::of(&api, &payment).await?;
    let sent = match &payment.entry.payment {
        Some(id) if is_debit(&payment.entry) => api.books.sent(id).await?,
        _ => Sent::default(),
    };
    let body = html! {
        (refunds.notices(&payment.entry.asset))
        (summary(&payment))
        @if let Some((amount, asset)) = &sent.refunded { p { "The payee has refunded " (money(amount, asset)) "." } }
        @if may_refund(&payment, &caller) && !refunds.is_any_under_way() { (refund_form::blank(&payment)) }
        (particulars(&payment.entry))
    };
    Ok(show(&api, "customers", body, None).await)
}

fn is_debit(entry: &Entry) -> bool {
    entry.amount.starts_with('-')
}

fn summary(payment: &IncomingPayment) -> Markup {
    let entry = &payment.entry;
    let side = if is_debit(entry) { "To" } else { "From" };
    html! {
        h2 { (money(&entry.amount, &entry.asset)) ": " (words(entry.kind)) }
        (review_mark(payment))
        (facts([
            ("Customer", customer_link(&entry.customer)),
            ("Account", html! { @if let Some(id) = &entry.account { (id) } }),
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

async fn refund(
    api: Shared,
    caller: Caller,
    InPath((customer, cursor)): Place,
    posted: Posted,
) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    caller.needs(Scope::Pay)?;
    let payment = api.books.entry(&customer, &cursor).await?;
    let form = Form {
        api: &api,
        page: "customers",
        back: entry_path(&payment.entry),
        posted: &posted,
        subject: summary(&payment),
    };
    refund_form::carry_out(form, &caller, &payment).await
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
