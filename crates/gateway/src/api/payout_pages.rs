//! The pages on which staff follow payouts, and approve, pause, cancel or retry them.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{Uri, Version};
use axum::response::Response;
use axum::routing::get;
use maud::{Markup, html};

use super::extract::{Caller, InPath, Page};
use super::fields::{choice, field};
use super::forms::waiting;
use super::forms::{Form, Posted, posting};
use super::layout::{
    count, customer_link, filled, grouped, money, number, older, payment_link, problem, show,
    table, time, words,
};
use super::parameters::taking;
use super::payouts::{PayoutFilter, RowFilter, action_named, report, steer};
use super::state::{Api, Shared};
use crate::config::Scope;
use crate::error::{ApiError, ErrorCode};
use crate::model::{PauseCause, Payout, PayoutRow, PayoutStatus, RowStatus, name_of};

const ROWS: usize = 50;

type Reply = Result<Response, ApiError>;

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route(
            "/office/payouts",
            taking(&["customer", "status", "cursor"], get(payouts)),
        )
        .route(
            "/office/payouts/{id}",
            taking(&["status", "cursor"], get(payout).post(act)),
        )
        .route(
            "/office/payouts/{id}/report.csv",
            taking(&["status"], get(download)),
        )
}

async fn payouts(api: Shared, caller: Caller, uri: Uri) -> Reply {
    caller.needs(Scope::Office)?;
    let (PayoutFilter { customer, status }, Page { cursor, .. }) = (filled(&uri)?, filled(&uri)?);
    let found = async {
        let payer = api.books.id_sought(&customer).await?;
        api.books
            .payouts(payer.as_deref(), status, cursor.as_deref(), ROWS)
            .await
    };
    let found = found.await;
    let body = html! {
        form.fields {
            (field("Payer's id or phone", "customer", &customer))
            (choice("Status", "status", &["awaiting_approval", "running", "paused", "completed", "cancelled"], status))
            button { "Search" }
        }
        @match &found {
            Err(error) => (problem(error)),
            Ok(found) if found.payouts.is_empty() => p.verdict { "There are none." },
            Ok(found) => {
                (table("Newest first", 4, &["Key", "Status", "Payer", "Ordered (UTC)", "Total", "Rows", "Paid", "Failed"], html! {
                    @for it in &found.payouts { (listed(it)) }
                }))
                (older(&uri, found.next.as_deref()))
            }
        }
    };
    Ok(show(&api, "payouts", body, found.err()).await)
}

fn listed(it: &Payout) -> Markup {
    html! { tr {
        th scope="row" { a.clipped href={ "/office/payouts/" (it.id) } { (it.idempotency_key) } }
        td { (words(it.status)) @if it.details_erased { ", rows erased" } @else if it.details_lost { ", rows lost" } } td { (customer_link(&it.from)) } td { (time(it.created_ms)) }
        td.number { (money(&it.amount, &it.asset)) }
        @for rows in [it.rows.total, it.rows.paid, it.rows.failed] { (number(&rows.to_string())) }
    } }
}

async fn payout(api: Shared, caller: Caller, InPath(id): InPath<String>, uri: Uri) -> Reply {
    use RowStatus::{Cancelled, Failed, Held, Paid, Pending, Waiting};
    caller.needs(Scope::Office)?;
    let (RowFilter { status }, Page { cursor, .. }) = (filled(&uri)?, filled(&uri)?);
    let waiting = waiting::Waiting::now(&api).await?;
    let payout = api.payouts.get(&id, Duration::ZERO).await?;
    let found = api
        .payouts
        .rows(&id, status, cursor.as_deref(), ROWS)
        .await?;
    let (rows, chosen) = (payout.rows, status.map(name_of).unwrap_or_default());
    let counts = [
        (Waiting, rows.waiting),
        (Held, rows.held),
        (Pending, rows.pending),
        (Paid, rows.paid),
        (Failed, rows.failed),
        (Cancelled, rows.cancelled),
    ];
    let body = html! {
        (waiting.on_payout(&payout.id).unwrap_or_default())
        (card(&payout, &caller))
        nav aria-label="Rows" {
            a href=(payout.id) aria-current=[status.is_none().then_some("true")] { "all" }
            @for (other, rows) in counts.into_iter().filter(|(_, rows)| *rows > 0) {
                a href={ "?status=" (name_of(other)) } aria-current=[(Some(other) == status).then_some("true")] { (grouped(&rows.to_string())) " " (words(other)) }
            }
            a href={ (payout.id) "/report.csv?status=" (chosen) } { "Download as CSV" }
        }
        (table("Rows", 5, &["Row", "Status", "Payee", "Firm", "Remarks", "Amount"], html! { @for row in &found.rows { (line(row, &api.firm)) } }))
        @if let Some(next) = found.next { p { a href={ "?status=" (chosen) "&cursor=" (next) } { "More" } } }
    };
    Ok(show(&api, "payouts", body, None).await)
}

fn card(it: &Payout, viewer: &Caller) -> Markup {
    html! { article.verdict { (summary(it)) (actions(it, viewer)) } }
}

fn summary(it: &Payout) -> Markup {
    let has_ended = matches!(it.status, PayoutStatus::Completed | PayoutStatus::Cancelled);
    html! {
        h2 { (grouped(&it.amount)) " " (it.asset) " from " (customer_link(&it.from)) }
        p role="status" {
            strong { "It is " (words(it.status)) "." } " "
            (grouped(&it.rows.paid.to_string())) " of " (count(it.rows.total.into(), "row")) " paid, which is " (grouped(&it.paid_amount)) " " (it.asset) ". "
            progress aria-label="Rows that have ended" max=(it.rows.total) value=(it.rows.paid + it.rows.failed + it.rows.cancelled) {}
        }
        @if let Some(cause) = it.pause_cause.and_then(explain).filter(|_| !has_ended) { p { strong { (cause) } } }
        @if it.details_erased { p { strong { "Its rows were erased with the payer's personal details." } } }
        @else if it.details_lost { p { strong { "These books have lost its rows." } " They come back when the back end sends the same request again." } }
        @for delay in &it.delays { p { "The rows for " (delay.firm) @if delay.exchange { " that need a desk" } " are not getting through, because of " code { (name_of(delay.code)) } "." } }
        p {
            "The token " (it.ordered_by) " ordered it at " (time(it.created_ms)) " UTC, with the key " code { (it.idempotency_key) } "."
            @if let Some(token) = &it.approved_by { " The token " (token) " approved it." }
        }
    }
}

fn explain(cause: PauseCause) -> Option<&'static str> {
    Some(match cause {
        PauseCause::Requested => return None,
        PauseCause::InsufficientFunds => "The payer ran out of money.",
        PauseCause::OverLimit => "The payer or the token reached its daily limit.",
        PauseCause::Blocked => "The payer was blocked.",
        PauseCause::Frozen => "The asset's issuer froze the payer.",
        PauseCause::TokenRevoked => "The token that ordered it was revoked.",
    })
}

/// A form for each thing that the viewer may do to it now.
fn actions(it: &Payout, viewer: &Caller) -> Markup {
    use PayoutStatus::{AwaitingApproval, Cancelled, Cancelling, Paused, Running};
    let (awaits, is_own) = (
        it.status == AwaitingApproval,
        it.ordered_by == viewer.token.name.as_str(),
    );
    let offers = [
        ("approve", "Approve", awaits && !is_own),
        ("reject", "Reject", awaits && !is_own),
        ("pause", "Pause", it.status == Running),
        ("resume", "Resume", it.status == Paused),
        (
            "retry",
            "Retry the failed rows",
            it.rows.failed > 0 && !matches!(it.status, Cancelling | Cancelled),
        ),
        (
            "cancel",
            "Cancel the rest",
            matches!(it.status, Running | Paused) || (awaits && is_own),
        ),
    ];
    let may = |name| action_named(name).is_some_and(|(_, scope)| viewer.needs(scope).is_ok());
    // An act that was just done leaves a gap, so that no other moves under the pointer.
    let keeps_place = |name| {
        matches!(it.status, Running | Paused)
            && (matches!(name, "pause" | "resume") || name == "approve" && it.approved_by.is_some())
    };
    html! {
        @if awaits && is_own { p { "You ordered it, so someone else must approve it." } }
        div.days { @for (name, text, applies) in offers.into_iter().filter(|(name, ..)| may(*name)) { @if applies {
            (posting(Some(format!("/office/payouts/{}", it.id)), html! {
                input type="hidden" name="version" value=(it.version);
                button name="action" value=(name) { (text) }
                @if name == "cancel" { label { input type="checkbox" required; " for good" } }
            }))
        } @else if keeps_place(name) { button.gap disabled { (text) } } } }
    }
}

fn line(row: &PayoutRow, own_firm: &str) -> Markup {
    let item = row.item.clone().unwrap_or_default();
    html! {
        tr {
            th scope="row" { (row.row) }
            td { @if row.status == RowStatus::Held { a href="/office/reviews" { "held" } } @else if let Some(id) = &row.payment { (payment_link(id, &words(row.status))) } @else { (words(row.status)) } }
            td { (item.to) @if let Some(name) = &item.name { " " bdi { (name) } } }
            td { @if row.item.is_some() { (item.firm.as_deref().unwrap_or(own_firm)) } }
            td.wraps { @for text in [&row.message, &item.reference, &item.note].into_iter().flatten() { div { bdi { (text) } } } }
            td.number { (grouped(&item.amount)) @if let Some(asset) = &item.payee_asset { " into " (asset) } }
        }
    }
}

async fn act(api: Shared, caller: Caller, InPath(id): InPath<String>, posted: Posted) -> Reply {
    caller.needs(Scope::Office)?;
    let [action, version] = posted.read(["action", "version"])?;
    let version = version
        .parse()
        .map_err(|_| ErrorCode::BadRequest.because("the version must be a number"))?;
    let done = steer(&api, &caller, &id, action, Some(version)).await;
    let form = Form {
        api: &api,
        page: "payouts",
        back: format!("/office/payouts/{id}"),
        posted: &posted,
        subject: html! {},
    };
    let Err(error) = done else {
        return Ok(form.done());
    };
    let present = api.payouts.get(&id, Duration::ZERO).await;
    let card = present.map(|it| card(&it, &caller)).unwrap_or_default();
    Ok(form.not_done(error, card).await)
}

async fn download(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    uri: Uri,
    version: Version,
) -> Reply {
    caller.needs(Scope::Office)?;
    report(&api, &id, filled(&uri)?, version).await
}
