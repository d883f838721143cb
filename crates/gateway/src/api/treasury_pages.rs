//! The page on which a treasurer orders fundings and redemptions and watches balances, and an issuer's staff decide on orders.

use std::sync::Arc;

use axum::Router;
use axum::http::Uri;
use axum::response::Response;
use axum::routing::{get, post};
use maud::{Markup, html};

use super::extract::{Caller, InPath, Page};
use super::fields::{choice, field, new_key, read_amount};
use super::forms::waiting::Waiting;
use super::forms::{Form, Posted, posting};
use super::layout::{customer_link, filled, grouped, number, older, show, table, time, words};
use super::parameters::taking;
use super::repeats::{Act, Keyed};
use super::state::{Api, Shared};
use crate::books::TreasuryFilter;
use crate::config::Scope;
use crate::error::{ErrorCode, Reply};
use crate::model::{NewTreasuryOrder, TreasuryKind, TreasuryOrder, TreasuryStatus};
use crate::typed::trimmed;

const PATH: &str = "/office/treasury";
const ROWS: usize = 50;

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route(
            PATH,
            taking(&["status", "bank_reference", "cursor"], get(treasury)),
        )
        .route("/office/treasury/orders", taking(&[], post(place)))
        .route("/office/treasury/orders/{id}", taking(&[], post(decide)))
        .route(
            "/office/treasury/orders/{id}/cancel",
            taking(&[], post(cancel)),
        )
        .route("/office/treasury/thresholds", taking(&[], post(watch)))
}

async fn treasury(api: Shared, caller: Caller, uri: Uri) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    let (filter, page) = (filled::<TreasuryFilter>(&uri)?, filled::<Page>(&uri)?);
    let waiting = Waiting::now(&api).await?;
    let found = (api.books).search_treasury_orders(&filter, page.cursor.as_deref(), ROWS);
    let (found, watched) = (found.await?, api.books.show_thresholds().await?);
    let may_act = caller.needs(Scope::Treasury).is_ok();
    let statuses = TreasuryStatus::EVENTS.map(|it| it.trim_start_matches("treasury_order."));
    let body = html! {
        (waiting.new_treasury_orders())
        (waiting.on_thresholds().unwrap_or_default())
        form {
            (field("Bank reference to find", "bank_reference", &filter.bank_reference))
            (choice("Status", "status", &statuses, filter.status))
            button { "Search" }
        }
        @if found.orders.is_empty() { p { "There are no such orders." } } @else {
            (table("Orders", 5, &["Placed (UTC)", "Order", "Amount", "Bank reference", "Status"], html! {
                @for order in &found.orders { tr {
                    th scope="row" { (time(order.created_ms)) }
                    td.text { (words(order.kind)) " of " (order.firm) " at " (order.issuer) ", with " (customer_link(&order.customer)) }
                    td { (grouped(&order.amount)) " " (order.asset) }
                    td.text { bdi { (order.bank_reference) } }
                    td.text {
                        (words(order.status))
                        @if let Some(code) = order.problem { " (" (words(code)) ")" }
                        @if let Some(note) = &order.issuer_note { ": " bdi { (note) } }
                        @if let Some(notice) = waiting.on_treasury_order(&order.id) { (notice) }
                        @else if may_act { (actions(&api, order)) }
                    }
                } }
            }))
        }
        (older(&uri, found.next.as_deref()))
        @if !watched.is_empty() {
            (table("Watched balances", 3, &["Customer", "Asset", "State", "Balance", "Threshold"], html! {
                @for it in &watched { tr {
                    th scope="row" { (customer_link(&it.customer)) }
                    td { (it.asset) }
                    td { @if it.low { strong { "low" } } @else { "enough" } }
                    (number(&it.balance)) (number(&it.below))
                } }
            }))
        }
        @if may_act { (order_form(|_| "")) (threshold_form(|_| "")) }
    };
    Ok(show(&api, "treasury", body, None).await)
}

fn actions(api: &Api, order: &TreasuryOrder) -> Markup {
    match (order.status, order.kind) {
        (TreasuryStatus::AwaitingIssuer, _) if order.issuer == api.firm => {
            decision_form(&order.id, |_| "")
        }
        (TreasuryStatus::Placed, _) | (TreasuryStatus::AwaitingIssuer, TreasuryKind::Funding) => {
            posting(
                Some(format!("{PATH}/orders/{}/cancel", order.id)),
                html! { button { "Cancel" } },
            )
        }
        _ => html! {},
    }
}

/// Each has a label and a name, for which `typed` gives its value.
fn inputs<'a>(all: &[(&str, &str)], typed: impl Fn(&str) -> &'a str) -> Markup {
    html! { @for (label, name) in all { label { (label) input name=(name) size="16" value=(typed(name)) required; } } }
}

fn order_form<'a>(typed: impl Fn(&str) -> &'a str) -> Markup {
    let fields = [
        ("Issuer", "issuer"),
        ("Customer", "customer"),
        ("Amount", "amount"),
        ("Asset", "asset"),
        ("Bank reference", "bank_reference"),
    ];
    html! {
        h2 { "New order" }
        (posting(Some(format!("{PATH}/orders")), html! {
            input type="hidden" name="key" value=(new_key());
            label { "Kind" select name="kind" {
                @for kind in ["funding", "redemption"] { option selected[typed("kind") == kind] { (kind) } }
            } }
            (inputs(&fields, typed))
            button { "Place the order" }
        }))
    }
}

fn decision_form<'a>(id: &str, typed: impl Fn(&str) -> &'a str) -> Markup {
    posting(
        Some(format!("{PATH}/orders/{id}")),
        html! {
            (inputs(&[("Transfer's id, or reason", "note")], &typed))
            // With two buttons, the Enter key would press the first.
            label { "Decision" select name="decision" required {
                @for it in ["", "complete", "reject"] { option value=(it) selected[typed("decision") == it] { (it) } }
            } }
            button { "Decide" }
        },
    )
}

fn threshold_form<'a>(typed: impl Fn(&str) -> &'a str) -> Markup {
    html! {
        h2 { "Watch a balance" }
        (posting(Some(format!("{PATH}/thresholds")), html! {
            (inputs(&[("Customer to watch", "customer"), ("Asset to watch", "asset"), ("Threshold, or 0 for none", "below")], typed))
            button { "Save" }
        }))
    }
}

fn form<'a>(api: &'a Api, caller: &Caller, posted: &'a Posted) -> Reply<Form<'a>> {
    caller.needs(Scope::Office)?;
    caller.needs(Scope::Treasury)?;
    Ok(Form {
        api,
        page: "treasury",
        back: PATH.into(),
        posted,
        subject: html! {},
    })
}

async fn place(api: Shared, caller: Caller, posted: Posted) -> Reply<Response> {
    let form = form(&api, &caller, &posted)?;
    let again = order_form(|it| posted.get(it));
    let request = match read_order(&api, &posted) {
        Ok(request) => request,
        Err(error) => return Ok(form.not_done(error, again).await),
    };
    let act = Act::of_treasury(&request);
    let Keyed { posted, is_repeat } = act.choose_key(&api, &caller, &posted).await?;
    let form = Form {
        posted: &posted,
        ..form
    };
    match api
        .treasury
        .place(&caller.token, posted.get("key"), &request)
        .await
    {
        Ok(_) if !is_repeat => Ok(form.done()),
        Err(error) if error.code != ErrorCode::KeyReused => Ok(form.not_done(error, again).await),
        _ => act.show_repeat(&form, true).await,
    }
}

fn read_order(api: &Api, posted: &Posted) -> Reply<NewTreasuryOrder> {
    let names = [
        "key",
        "kind",
        "issuer",
        "customer",
        "amount",
        "asset",
        "bank_reference",
    ];
    let [_, kind, issuer, customer, amount, asset, bank_reference] =
        posted.read(names)?.map(trimmed);
    let asset = asset.to_uppercase();
    Ok(NewTreasuryOrder {
        kind: serde_json::from_value(kind.into())
            .map_err(|error| ErrorCode::BadRequest.because(error))?,
        issuer: issuer.into(),
        customer: customer.into(),
        amount: read_amount(amount, &asset, api.books.assets())?,
        asset,
        bank_reference: bank_reference.into(),
    })
}

async fn decide(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    posted: Posted,
) -> Reply<Response> {
    let form = form(&api, &caller, &posted)?;
    let outcome = match posted.read(["decision", "note"])? {
        [decision @ ("complete" | "reject"), note] => {
            let decided =
                (api.treasury).decide(&caller.token, &id, decision == "complete", note.trim());
            decided.await.map(drop)
        }
        _ => Err(ErrorCode::BadRequest.because("choose complete or reject")),
    };
    Ok(form
        .saved_or(outcome, decision_form(&id, |it| posted.get(it)))
        .await)
}

async fn cancel(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    posted: Posted,
) -> Reply<Response> {
    let form = form(&api, &caller, &posted)?;
    let outcome = api.treasury.cancel(&caller.token, &id).await;
    Ok(form.saved(outcome.map(drop)).await)
}

async fn watch(api: Shared, caller: Caller, posted: Posted) -> Reply<Response> {
    let form = form(&api, &caller, &posted)?;
    let [customer, asset, below] = posted.read(["customer", "asset", "below"])?;
    let set = async {
        let asset = asset.trim().to_uppercase();
        let below = read_amount(below, &asset, api.books.assets())?;
        let set = api
            .treasury
            .set_threshold(&caller.token, customer.trim(), &asset, &below);
        set.await.map(drop)
    };
    let outcome = set.await;
    Ok(form
        .saved_or(outcome, threshold_form(|it| posted.get(it)))
        .await)
}
