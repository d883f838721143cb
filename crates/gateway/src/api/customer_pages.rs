//! The page on which staff see a customer's money and history, and block or limit the customer.

use std::sync::Arc;

use axum::Router;
use axum::http::Uri;
use axum::response::Response;
use axum::routing::{get, post};
use maud::{Markup, html};
use serde::Deserialize;
use serde_json::json;

use super::controls_form::{self, Shown};
use super::entry_pages::{entry_path, other_side, refund_cell, remarks, review_mark};
use super::extract::{Caller, Page};
use super::facts::{facts, outline};
use super::forms::waiting::Waiting;
use super::layout::{filled, grouped, money, older, problem, show, table, time, words};
use super::parameters::taking;
use super::state::{Api, Shared, is_suspense, seek};
use crate::config::Scope;
use crate::error::Reply;
use crate::model::IncomingPayment;

const ROWS: usize = 50;

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route(
            "/office/customers",
            taking(&["customer", "cursor"], get(customers)),
        )
        .route(
            "/office/customers/{customer}/controls",
            taking(&[], post(controls_form::save)),
        )
}

#[derive(Deserialize)]
struct Chosen {
    customer: Option<String>,
}

async fn customers(api: Shared, caller: Caller, uri: Uri) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    let Chosen { customer } = filled(&uri)?;
    let found = match &customer {
        Some(name) => customer_body(&api, &caller, name, &uri).await,
        None => Ok(
            html! { p { "Find a customer to see their history, to block or limit them, or to refund a payment that they have received." } },
        ),
    };
    let body = html! {
        form.fields {
            label { "Customer's id or phone" input name="customer" value=[&customer] required; }
            button { "Show" }
        }
        @match &found { Ok(body) => (body), Err(error) => (problem(error)) }
    };
    Ok(show(&api, "customers", body, found.err()).await)
}

async fn customer_body(api: &Api, viewer: &Caller, name: &str, uri: &Uri) -> Reply<Markup> {
    let (customer, Page { cursor, .. }) = (seek(api, name).await?, filled(uri)?);
    let (books, id) = (&api.books, &customer.id);
    let waiting = Waiting::now(api).await?;
    let shown = match is_suspense(id) {
        true => None,
        false => Some(Shown::now(api, id).await?),
    };
    let balances = books.balances(id).await?;
    let history = books.history(id, cursor.as_deref(), ROWS).await?;
    let entries = books.with_refunds(history.entries).await?;
    Ok(html! {
        p.verdict.bad[shown.as_ref().is_some_and(Shown::is_blocked)] role="status" {
            @if let Some(it) = &shown { (it.standing(&customer)) } @else { strong { "No record says whose money this is." } }
            @for line in &balances {
                br; "They have " (money(&line.amount, &line.asset)) ", of which " (grouped(&line.under_review)) " is under review."
                @if let Some(amount) = &line.on_hold { " Holds and recalls have reserved " (grouped(amount)) "." }
            }
        }
        @if let Some(notice) = shown.as_ref().and_then(|it| waiting.on_controls(id, it.controls.blocked)) { (notice) }
        @for line in balances.iter().filter(|line| line.frozen) {
            p.verdict.bad { strong { "The issuer has frozen their " (line.asset) "." } " They can spend none of that until the issuer thaws it." }
        }
        (facts([
            ("Id", html! { (id) }),
            ("Phone", outline(&json!(customer.phone))),
            ("Address", outline(&json!(customer.address))),
            ("Own limits", html! { @if let Some(it) = &shown { (it.limits()) } }),
            ("Lost", html! { @if customer.details_lost { "A restore has lost the name and the phone number." } }),
            ("See also", html! { nav aria-label="About this customer" {
                a href={ "/office/payments?customer=" (id) } { "What they sent" }
                a href={ "/office/statements?customer=" (id) } { "A statement" }
                @if books.has_compliance() { a href={ "/office/audit?only=decisions&search=" (id) } { "Decisions about them" } }
            } }),
        ]))
        @if let Some(shown) = shown.filter(|_| books.has_compliance() && viewer.needs(Scope::Review).is_ok()) {
            (shown.form(id, shown.is_blocked(), &shown.limits()))
        }
        (table("History, newest first", 6, &["Time (UTC)", "Amount", "What", "Other side", "Reference", "Refund"], html! {
            @for it in &entries { (entry_row(it, viewer)) }
        }))
        (older(uri, history.next.as_deref()))
    })
}

fn entry_row(payment: &IncomingPayment, viewer: &Caller) -> Markup {
    let entry = &payment.entry;
    html! { tr {
        th scope="row" { a href=(entry_path(entry)) { (time(entry.close_time_ms)) } }
        td { (money(&entry.amount, &entry.asset)) }
        td { (words(entry.kind)) (review_mark(payment)) }
        td.text { (other_side(entry)) }
        td.text { (remarks(payment)) }
        (refund_cell(payment, viewer))
    } }
}
