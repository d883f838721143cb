//! The page on which staff see a customer's money and history, and block or limit the customer.

use std::sync::Arc;

use axum::Router;
use axum::http::Uri;
use axum::response::Response;
use axum::routing::{get, post};
use maud::{Markup, html};
use serde::Deserialize;
use serde_json::json;

use super::entry_pages::{entry_path, other_side, refund_cell, remarks};
use super::extract::{Caller, InPath, Page};
use super::facts::{facts, outline};
use super::fields::{read_bool, read_limits};
use super::forms::{Form, Posted};
use super::layout::{filled, grouped, money, older, problem, show, table, time, words};
use super::parameters::taking;
use super::state::{Api, Shared, find, seek};
use crate::config::Scope;
use crate::error::{ErrorCode, Reply};
use crate::model::{Controls, Customer, IncomingPayment};

const ROWS: usize = 50;

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route(
            "/office/customers",
            taking(&["customer", "cursor"], get(customers)),
        )
        .route(
            "/office/customers/{customer}/controls",
            taking(&[], post(control)),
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
    let (controls, balances) = (books.controls(id).await?, books.balances(id).await?);
    let history = books.history(id, cursor.as_deref(), ROWS).await?;
    let entries = books.with_refunds(history.entries).await?;
    Ok(html! {
        p.verdict.bad[controls.blocked] role="status" {
            (standing(&customer, &controls))
            @for line in &balances {
                br; "They have " (money(&line.amount, &line.asset)) ", of which " (grouped(&line.under_review)) " is under review."
                @if let Some(amount) = &line.on_hold { " Holds have reserved " (grouped(amount)) "." }
            }
        }
        @for line in balances.iter().filter(|line| line.frozen) {
            p.verdict.bad { strong { "The issuer has frozen their " (line.asset) "." } " They can spend none of that until the issuer thaws it." }
        }
        (facts([
            ("Id", html! { (id) }),
            ("Phone", outline(&json!(customer.phone))),
            ("Address", outline(&json!(customer.address))),
            ("Own limits", html! { (limits(&controls)) }),
            ("Lost", html! { @if customer.details_lost { "A restore has lost the name and the phone number." } }),
            ("See also", html! { nav aria-label="About this customer" {
                a href={ "/office/payments?customer=" (id) } { "What they sent" }
                a href={ "/office/statements?customer=" (id) } { "A statement" }
                @if books.has_compliance() { a href={ "/office/audit?only=decisions&search=" (id) } { "Decisions about them" } }
            } }),
        ]))
        @if books.has_compliance() && viewer.needs(Scope::Review).is_ok() {
            (controls_form(id, &controls, controls.blocked, &limits(&controls)))
        }
        (table("History, newest first", 6, &["Time (UTC)", "Amount", "What", "Other side", "Reference", "Refund"], html! {
            @for it in &entries { (entry_row(it, viewer)) }
        }))
        (older(uri, history.next.as_deref()))
    })
}

fn standing(customer: &Customer, controls: &Controls) -> Markup {
    html! { strong {
        bdi { (customer.name.as_ref().unwrap_or(&customer.id)) }
        @if controls.blocked { " is blocked." } @else { " is not blocked." }
    } }
}

fn limits(controls: &Controls) -> String {
    let limits = controls.daily_limits.iter();
    Vec::from_iter(limits.map(|(asset, amount)| money(amount, asset))).join(", ")
}

/// It is refused unless the customer's controls are still those that the page has `shown`.
fn controls_form(id: &str, shown: &Controls, blocked: bool, limits: &str) -> Markup {
    html! { form.fields method="post" action={ "/office/customers/" (id) "/controls" } {
        label { "Payments" select name="blocked" {
            option value="false" { "allowed" }
            option value="true" selected[blocked] { "blocked" }
        } }
        label { "Their own daily limits" input name="daily_limits" placeholder="500 USD, 60,000 KES" value=(limits); }
        input type="hidden" name="shown" value=(json!(shown).to_string());
        button { "Save" }
    } }
}

fn entry_row(payment: &IncomingPayment, viewer: &Caller) -> Markup {
    let entry = &payment.entry;
    html! { tr {
        th scope="row" { a href=(entry_path(entry)) { (time(entry.close_time_ms)) } }
        td { (money(&entry.amount, &entry.asset)) }
        td { (words(entry.kind)) }
        td.text { (other_side(entry)) }
        td.text { (remarks(payment)) }
        (refund_cell(payment, viewer))
    } }
}

async fn control(
    api: Shared,
    caller: Caller,
    InPath(name): InPath<String>,
    posted: Posted,
) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    caller.needs(Scope::Review)?;
    let customer = find(&api, &name).await?;
    let [blocked, typed_limits, shown] = posted.read(["blocked", "daily_limits", "shown"])?;
    let shown: Controls =
        serde_json::from_str(shown).map_err(|error| ErrorCode::BadRequest.because(error))?;
    let (id, blocked) = (&customer.id, read_bool(blocked)?);
    let save = async {
        let daily_limits = read_limits(typed_limits, &api.books.assets().codes())?;
        let controls = Controls {
            blocked,
            daily_limits,
        };
        api.orders
            .set_controls(&caller.token, id, &controls, Some(&shown))
            .await
    };
    let outcome = save.await;
    let present = match &outcome {
        Err(error) if error.code == ErrorCode::AlreadyDecided => api.books.controls(id).await?,
        _ => shown.clone(),
    };
    // A field that was left alone follows a colleague's change, or else saving again would undo that.
    let blocked = if blocked == shown.blocked {
        present.blocked
    } else {
        blocked
    };
    let typed_limits = match typed_limits == limits(&shown) {
        true => limits(&present),
        false => typed_limits.into(),
    };
    let filled = html! {
        p { (standing(&customer, &present)) @if !present.daily_limits.is_empty() { " Their limits are " (limits(&present)) "." } }
        (controls_form(id, &present, blocked, &typed_limits))
    };
    let form = Form {
        api: &api,
        page: "customers",
        back: format!("/office/customers?customer={id}"),
        posted: &posted,
    };
    Ok(form.saved_or(outcome, filled).await)
}
