//! The pages on which staff find incoming payments, end payment requests and holds, and see why keys were refused.

use std::sync::Arc;

use axum::Router;
use axum::http::Uri;
use axum::response::Response;
use axum::routing::{get, post};
use maud::{Markup, html};
use trellis_books::Id;

use super::entry_pages::{entry_path, other_side, refund_cell, remarks, review_mark};
use super::extract::{Caller, InPath, Page};
use super::fields::{choice, days, field};
use super::forms::waiting::Waiting;
use super::forms::{Form, Posted, posting};
use super::layout::{customer_link, filled, grouped, money, older, problem, show, table, time};
use super::parameters::taking;
use super::state::{Api, Shared};
use crate::books::{HoldFilter, IncomingFilter, RefusalFilter, RequestToPayFilter};
use crate::config::Scope;
use crate::error::ApiError;
use crate::model::{HoldStatus, IncomingPayment, IntentKind, PaidBy, RequestToPayStatus, name_of};

const ROWS: usize = 50;
const INCOMING: &str = "/office/merchants";
const REQUESTS: &str = "/office/merchants/requests";
const HOLDS: &str = "/office/merchants/holds";
const REFUSALS: &str = "/office/merchants/refusals";
/// The ids of the rows that were ended from a list, with points between them. Each stays in its place whatever status is sought,
/// or the next row's button would move under the pointer.
const ENDED: &str = "ended";

type Reply<T = Response> = Result<T, ApiError>;

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route(
            INCOMING,
            taking(
                &[
                    "customer",
                    "reference",
                    "firm",
                    "first_day",
                    "last_day",
                    "cursor",
                ],
                get(incoming),
            ),
        )
        .route(
            REQUESTS,
            taking(
                &[
                    "to",
                    "reference",
                    "status",
                    ENDED,
                    "first_day",
                    "last_day",
                    "cursor",
                ],
                get(requests),
            ),
        )
        .route(
            HOLDS,
            taking(
                &[
                    "from",
                    "to",
                    "reference",
                    "status",
                    ENDED,
                    "first_day",
                    "last_day",
                    "cursor",
                ],
                get(holds),
            ),
        )
        .route(
            REFUSALS,
            taking(
                &[
                    "customer",
                    "key",
                    "reference",
                    "first_day",
                    "last_day",
                    "cursor",
                ],
                get(refusals),
            ),
        )
        .route(
            "/office/payment-requests/{id}/cancel",
            taking(&[], post(cancel)),
        )
        .route("/office/holds/{id}/void", taking(&[], post(void)))
}

/// One of the four lists, as somebody has asked for it.
struct List<'a> {
    api: &'a Api,
    uri: &'a Uri,
    cursor: Option<String>,
    may_pay: bool,
}

impl<'a> List<'a> {
    fn new(api: &'a Api, caller: &Caller, uri: &'a Uri) -> Reply<List<'a>> {
        caller.needs(Scope::Office)?;
        let (Page { cursor, .. }, may_pay) = (filled(uri)?, caller.needs(Scope::Pay).is_ok());
        Ok(List {
            api,
            uri,
            cursor,
            may_pay,
        })
    }

    /// `found` has the cells of each row, and the cursor of the next page.
    async fn show(
        &self,
        fields: Markup,
        heads: &[&str],
        found: Reply<(Vec<Markup>, Option<String>)>,
    ) -> Reply {
        let lists = [
            (INCOMING, "Incoming payments"),
            (REQUESTS, "Payment requests"),
            (HOLDS, "Holds"),
            (REFUSALS, "Refused keys"),
        ];
        let body = html! {
            nav aria-label="Lists" { @for (path, text) in lists {
                a href=(path) aria-current=[(path == self.uri.path()).then_some("true")] { (text) }
            } }
            article { form.fields { (fields) button { "Search" } } }
            @match &found {
                Err(error) => (problem(error)),
                Ok((rows, _)) if rows.is_empty() => p.verdict { "Nothing matches." },
                Ok((rows, next)) => {
                    (table("Newest first", heads.len(), heads, html! { @for cells in rows { tr { (cells) } } }))
                    (older(self.uri, next.as_deref()))
                }
            }
        };
        Ok(show(self.api, "merchants", body, found.err()).await)
    }

    /// A form that leads back to this search. A token that could not send it is not shown it.
    fn action(&self, path: String, fields: Markup) -> Markup {
        html! { @if self.may_pay { (posting(Some(path), html! {
            input type="hidden" name="search" value=(self.uri.query().unwrap_or_default());
            (fields)
        })) } }
    }
}

async fn incoming(api: Shared, caller: Caller, uri: Uri) -> Reply {
    let (list, filter) = (
        List::new(&api, &caller, &uri)?,
        IncomingFilter {
            reads_remarks: true,
            ..filled(&uri)?
        },
    );
    let fields = html! {
        (field("Payee's id or phone", "customer", &filter.customer))
        (field("Reference", "reference", &filter.reference))
        (field("Sender's firm", "firm", &filter.firm))
        (days(filter.first_day, filter.last_day))
    };
    let found = api
        .books
        .search_incoming(&filter, list.cursor.as_deref(), ROWS)
        .await;
    let row = |it: &IncomingPayment| incoming_row(it, &caller);
    let found = found.map(|it| (it.payments.iter().map(row).collect(), it.next));
    list.show(
        fields,
        &[
            "Time (UTC)",
            "Amount",
            "What",
            "To",
            "From",
            "Reference",
            "Refund",
        ],
        found,
    )
    .await
}

fn incoming_row(payment: &IncomingPayment, viewer: &Caller) -> Markup {
    let entry = &payment.entry;
    html! {
        th scope="row" { a href=(entry_path(entry)) { (time(entry.close_time_ms)) } }
        td { (money(&entry.amount, &entry.asset)) }
        td { (name_of(entry.kind).replace("_received", "")) (review_mark(payment)) }
        td { (customer_link(&entry.customer)) }
        td.text { (other_side(entry)) }
        td.text { (remarks(payment)) }
        (refund_cell(payment, viewer))
    }
}

async fn requests(api: Shared, caller: Caller, uri: Uri) -> Reply {
    let (list, filter) = (
        List::new(&api, &caller, &uri)?,
        RequestToPayFilter {
            kept: ended(&uri, IntentKind::Request),
            ..filled(&uri)?
        },
    );
    let fields = html! {
        (field("Payee's id or phone", "to", &filter.to))
        (field("Reference", "reference", &filter.reference))
        (choice("Status", "status", &["open", "paid", "cancelled", "expired"], filter.status))
        (days(filter.first_day, filter.last_day))
    };
    let waiting = Waiting::now(&api).await?;
    let found = api
        .books
        .search_requests(&filter, list.cursor.as_deref(), ROWS)
        .await;
    let found = found.map(|page| {
        let rows = page.payment_requests.iter().map(|it| html! {
            (when_and_how_much(it.created_ms, &it.amount, &it.asset))
            td { (name_of(it.status)) (settlement(&it.payment)) }
            td { (customer_link(&it.to)) }
            (text_cell(&it.reference))
            td { (time(it.expires_ms)) }
            td.text { @if let Some(notice) = waiting.on_intent(IntentKind::Request, &it.id) { (notice) } @else if it.status == RequestToPayStatus::Open {
                (list.action(format!("/office/payment-requests/{}/cancel", it.id), html! { button { "Cancel" } }))
            } }
        });
        (rows.collect(), page.next)
    });
    list.show(
        fields,
        &[
            "Made (UTC)",
            "Amount",
            "Status",
            "To",
            "Reference",
            "Expires (UTC)",
            "Cancel",
        ],
        found,
    )
    .await
}

async fn holds(api: Shared, caller: Caller, uri: Uri) -> Reply {
    let (list, filter) = (
        List::new(&api, &caller, &uri)?,
        HoldFilter {
            kept: ended(&uri, IntentKind::Hold),
            ..filled(&uri)?
        },
    );
    let fields = html! {
        (field("Payer's id or phone", "from", &filter.from))
        (field("Payee's id or phone", "to", &filter.to))
        (field("Reference", "reference", &filter.reference))
        (choice("Status", "status", &["open", "captured", "voided", "expired"], filter.status))
        (days(filter.first_day, filter.last_day))
    };
    let waiting = Waiting::now(&api).await?;
    let found = api
        .books
        .search_holds(&filter, list.cursor.as_deref(), ROWS)
        .await;
    let found = found.map(|page| {
        let rows = page.holds.iter().map(|it| html! {
            (when_and_how_much(it.created_ms, &it.amount, &it.asset))
            td { (name_of(it.status)) (settlement(&it.payment)) }
            td { (customer_link(&it.from)) }
            td { (customer_link(&it.to)) }
            (text_cell(&it.reference))
            td { (time(it.expires_ms)) }
            td.text { @if let Some(notice) = waiting.on_intent(IntentKind::Hold, &it.id) { (notice) } @else if it.status == HoldStatus::Open {
                (list.action(format!("/office/holds/{}/void", it.id), html! { button { "Void" } }))
            } }
        });
        (rows.collect(), page.next)
    });
    list.show(
        fields,
        &[
            "Placed (UTC)",
            "Amount",
            "Status",
            "From",
            "To",
            "Reference",
            "Expires (UTC)",
            "Void",
        ],
        found,
    )
    .await
}

async fn refusals(api: Shared, caller: Caller, uri: Uri) -> Reply {
    let (list, filter) = (
        List::new(&api, &caller, &uri)?,
        filled::<RefusalFilter>(&uri)?,
    );
    let fields = html! {
        (field("Customer's id or phone", "customer", &filter.customer))
        (field("Idempotency key", "key", &filter.key))
        (field("Reference", "reference", &filter.reference))
        (days(filter.first_day, filter.last_day))
    };
    let found = api
        .books
        .search_refusals(&filter, list.cursor.as_deref(), ROWS)
        .await;
    let found = found.map(|page| {
        let rows = page.refusals.iter().map(|it| html! {
            th scope="row" { (it.refused_ms.map_or("before the upgrade".into(), time)) }
            td { @if let (Some(amount), Some(asset)) = (&it.amount, &it.asset) { (money(amount, asset)) } }
            (text_cell(&it.customer))
            (text_cell(&it.idempotency_key))
            (text_cell(&it.reference))
            td.wraps { (it.message) br; code { (name_of(it.code)) } }
        });
        (rows.collect(), page.next)
    });
    list.show(
        fields,
        &[
            "Refused (UTC)",
            "Amount",
            "Customer",
            "Key",
            "Reference",
            "Why",
        ],
        found,
    )
    .await
}

fn when_and_how_much(time_ms: u64, amount: &str, asset: &str) -> Markup {
    html! { th scope="row" { (time(time_ms)) } td { (money(amount, asset)) } }
}

fn text_cell(text: &Option<String>) -> Markup {
    html! { td.text { @if let Some(text) = text { bdi { (text) } } } }
}

fn settlement(payment: &Option<PaidBy>) -> Markup {
    html! { @if let Some(it) = payment {
        " " (grouped(&it.amount)) @if let Some(firm) = &it.firm { " from " (firm) }
        @if it.locked { ", " strong { "locked by a " a href="/office/reviews" { "review" } } }
    } }
}

fn ended(uri: &Uri, kind: IntentKind) -> Vec<Id> {
    let mut fields = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    let (_, ids) = fields.find(|(name, _)| name == ENDED).unwrap_or_default();
    Vec::from_iter(
        ids.split('.')
            .take(ROWS)
            .filter_map(|it| kind.read(it).ok()),
    )
}

/// The list at `path` as `search` had it, with the row `id` among those that are [`ENDED`].
fn way_back(path: &str, search: &str, id: &str) -> String {
    let (earlier, others): (Vec<_>, Vec<_>) =
        form_urlencoded::parse(search.as_bytes()).partition(|(name, _)| name == ENDED);
    let earlier = earlier.iter().flat_map(|(_, ids)| ids.split('.'));
    let ids = Vec::from_iter([id].into_iter().chain(earlier).take(ROWS)).join(".");
    let mut query = form_urlencoded::Serializer::new(String::new());
    let query = query.extend_pairs(others).append_pair(ENDED, &ids).finish();
    format!("{path}?{query}")
}

/// Carries out the form of a row of the list at `path`.
async fn end(
    api: &Api,
    caller: &Caller,
    posted: &Posted,
    (path, kind): (&str, IntentKind),
    id: &str,
) -> Reply {
    let [search] = posted.read(["search"])?;
    caller.needs(Scope::Office)?;
    caller.needs(Scope::Pay)?;
    let form = Form {
        api,
        page: "merchants",
        back: way_back(path, search, id),
        posted,
        subject: html! {},
    };
    let ended = api.orders.end_intent(&caller.token, kind, id);
    Ok(form.saved(ended.await.map(drop)).await)
}

async fn cancel(api: Shared, caller: Caller, InPath(id): InPath<String>, posted: Posted) -> Reply {
    end(&api, &caller, &posted, (REQUESTS, IntentKind::Request), &id).await
}

async fn void(api: Shared, caller: Caller, InPath(id): InPath<String>, posted: Posted) -> Reply {
    end(&api, &caller, &posted, (HOLDS, IntentKind::Hold), &id).await
}
