//! The pages on which staff find recalls, and read what has become of one.

use std::sync::Arc;

use axum::Router;
use axum::http::Uri;
use axum::response::Response;
use axum::routing::get;
use maud::{Markup, html};

use super::extract::{Caller, InPath, Page};
use super::fields::{choice, field};
use super::forms::waiting::Waiting;
use super::layout::{customer_link, filled, money, older, show, table, time, words};
use super::parameters::taking;
use super::recall_forms::{self, PATH, summary};
use super::state::{Api, Shared};
use crate::books::RecallFilter;
use crate::config::Scope;
use crate::error::Reply;
use crate::model::Recall;

const ROWS: usize = 50;
const SEARCH: [&str; 5] = ["direction", "status", "firm", "reference", "cursor"];
const STATUSES: [&str; 7] = [
    "unsent",
    "open",
    "withdrawing",
    "returned",
    "refused",
    "withdrawn",
    "expired",
];

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route(PATH, taking(&SEARCH, get(recalls)))
        .route(
            "/office/recalls/{id}",
            taking(&[], get(recall).post(recall_forms::decide)),
        )
        .route(
            "/office/payments/{id}/recalls",
            taking(&[], get(of_payment).post(recall_forms::open)),
        )
}

async fn recalls(api: Shared, caller: Caller, uri: Uri) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    let (filter, page) = (filled::<RecallFilter>(&uri)?, filled::<Page>(&uri)?);
    let found = (api.books).search_cases(&filter, page.cursor.as_deref(), ROWS);
    let found = found.await?;
    let body = html! {
        p { "To recall a remittance, find it under " a href="/office/payments" { "Payments" } "." }
        form.fields {
            (choice("Direction", "direction", &["sent", "received"], filter.direction))
            (choice("Status", "status", &STATUSES, filter.status))
            (field("Other firm", "firm", &filter.firm))
            (field("Remittance's reference", "reference", &filter.reference))
            button { "Search" }
        }
        @if found.recalls.is_empty() { p.verdict { "No recall matches." } } @else { (list(&found.recalls)) }
        (older(&uri, found.next.as_deref()))
    };
    Ok(show(&api, "recalls", body, None).await)
}

fn list(recalls: &[Recall]) -> Markup {
    let heads = [
        "Opened (UTC)",
        "Direction",
        "Other firm",
        "Customer",
        "Status",
        "Due (UTC)",
        "Asked for",
    ];
    let rows = html! { @for it in recalls { tr {
        th scope="row" { a href={ (PATH) "/" (it.id) } { (time(it.created_ms)) } }
        td { (words(it.direction)) }
        td { (it.firm) }
        td { (customer_link(&it.customer)) }
        td { (words(it.status)) }
        td { (time(it.due_ms)) }
        td.number { (money(&it.amount, &it.asset)) }
    } } };
    table("Newest first", 6, &heads, rows)
}

async fn recall(api: Shared, caller: Caller, InPath(id): InPath<String>) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    let waiting = Waiting::now(&api).await?.on_recall(&id);
    let case = api.books.find_case(&id).await?;
    let it = api.books.show_case_with_note(&case).await?;
    let body = html! {
        (summary(&it))
        @if let Some(notice) = waiting { (notice) }
        @else if case.returning > 0 { p.verdict role="status" { "A return is under way. Reload this page to see how it ends." } }
        @else { (recall_forms::choices(&it, &caller)) }
    };
    Ok(show(&api, "recalls", body, None).await)
}

async fn of_payment(api: Shared, caller: Caller, InPath(id): InPath<String>) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    let payment = recall_forms::find_payment(&api, &id).await?;
    let filter = RecallFilter {
        reference: Some(trellis_books::Id::of(payment.ledger_payment).to_string()),
        ..RecallFilter::default()
    };
    let earlier = api.books.search_cases(&filter, None, ROWS).await?.recalls;
    let body = html! {
        (recall_forms::subject(&payment))
        @if !earlier.is_empty() { (list(&earlier)) }
        @if caller.needs(Scope::Pay).is_ok() { (recall_forms::opening_form(&payment, |_| "")) }
    };
    Ok(show(&api, "recalls", body, None).await)
}
