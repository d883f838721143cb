//! The pages that list partners, desks, assets and customers. They ask no partner anything.

use std::sync::Arc;

use axum::Router;
use axum::http::Uri;
use axum::response::Response;
use axum::routing::get;
use futures_util::future::try_join_all;
use maud::{Markup, html};

use super::directory::assets;
use super::extract::{Caller, Page};
use super::layout::{filled, grouped, number, show, table, time};
use super::parameters::taking;
use super::state::{Api, Shared};
use crate::config::Scope;
use crate::error::Reply;
use crate::model::{Desk, Partner};

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route("/office/directory", taking(&[], get(directory)))
        .route(
            "/office/directory/customers",
            taking(&["cursor"], get(customers)),
        )
}

async fn directory(api: Shared, caller: Caller) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    let body = html! {
        p { a href="/office/directory/customers" { "List this firm's customers" } }
        (partners(&api.remittances.partners()))
        (desks(&api.remittances.desks()))
        (table("Assets", 2, &["Asset", "Its issuer can freeze", "Decimals"], html! { @for it in assets(&api) {
            tr { th scope="row" { (it.code) } td { (yes_or_no(it.freezable)) } (number(&it.decimals.to_string())) }
        } }))
    };
    Ok(show(&api, "directory", body, None).await)
}

fn partners(all: &[Partner]) -> Markup {
    let rows = html! { @for it in all {
        tr {
            th scope="row" { (it.firm) }
            td.wraps { @match &it.phone_prefixes {
                None => "It has not answered yet",
                Some(prefixes) if prefixes.is_empty() => "None",
                Some(prefixes) => (prefixes.join(", ")),
            } }
            td.wraps { (it.ignored_prefixes.join(", ")) }
        }
    } };
    html! {
        @if all.is_empty() { p.verdict { "This firm has no partners." } } @else {
            (table("Partners", 3, &["Firm", "Numbers that it is asked about", "Claims that are not believed"], rows))
        }
        @for it in all {
            @if let Some(down) = &it.down {
                p.verdict.bad { (it.firm) " has not answered since " (time(down.since_ms)) " UTC: " (down.error) }
            }
            @if it.contested.is_some() {
                p.verdict.bad { "A second account claims to be " (it.firm) ". Tell that firm, since only its sponsor can have signed that." }
            }
        }
        @if all.iter().any(|it| !it.ignored_prefixes.is_empty()) {
            p { "A partner is believed for one country only, unless an operator lists its prefixes under " code { "believed_prefixes" } "." }
        }
    }
}

fn desks(all: &[Desk]) -> Markup {
    let rows = html! { @for desk in all { @for it in &desk.rates {
        tr {
            th scope="row" { (desk.firm) } td { (it.buys) } td { (it.sells) }
            (number(&it.rate)) td.number { (grouped(&it.fee)) " " (it.buys) }
        }
    } } };
    html! {
        @if all.iter().all(|it| it.rates.is_empty()) { p.verdict { "No desk has sent a price." } } @else {
            (table("Desks", 3, &["Desk", "Takes", "Gives", "Rate", "Fee"], rows))
        }
        @for desk in all { @if let Some(until_ms) = desk.passed_over_until_ms {
            p.verdict.bad { "A trade that " (desk.firm) " quoted has failed, so other desks are preferred until " (time(until_ms)) " UTC." }
        } }
    }
}

async fn customers(api: Shared, caller: Caller, uri: Uri) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    let page: Page = filled(&uri)?;
    let found = api
        .books
        .list_customers(page.cursor.as_deref(), page.limit())
        .await?;
    let controls =
        try_join_all(found.customers.iter().map(|it| api.books.controls(&it.id))).await?;
    let rows = html! { @for (it, controls) in found.customers.iter().zip(controls) {
        tr {
            th scope="row" { a href={ "/office/customers?customer=" (it.id) } { (it.id) } }
            td.wraps { @if it.details_lost { "Lost in a restore" } @else { bdi { (it.name.as_deref().unwrap_or_default()) } } }
            td { (it.phone.as_deref().unwrap_or_default()) }
            td { @if controls.blocked { "No, blocked" } @else { (yes_or_no(it.accepts_remittances)) } }
        }
    } };
    let body = html! {
        @if found.customers.is_empty() { p.verdict { "There are no customers." } } @else {
            (table("Customers, by id", 4, &["Id", "Name", "Phone", "Takes remittances"], rows))
        }
        @if let Some(next) = found.next { p { a href={ "?cursor=" (next) } { "More" } } }
    };
    Ok(show(&api, "directory", body, None).await)
}

fn yes_or_no(is_so: bool) -> &'static str {
    if is_so { "Yes" } else { "No" }
}
