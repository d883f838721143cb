//! The pages on which staff decide reviews, block and limit customers, refund remittances, and read the audit log.

use std::sync::Arc;

use axum::Router;
use axum::http::Uri;
use axum::response::Response;
use axum::routing::{get, post};
use maud::{Markup, html};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::compliance::InState;
use super::extract::{Caller, IdempotencyKey, InPath, Page};
use super::facts::outline;
use super::fields::{new_key, read_limits};
use super::forms::{Form, Posted};
use super::layout::{count, filled, grouped, older, problem, show, table, time};
use super::operations::status;
use super::parameters::taking;
use super::state::{Api, Shared, find, seek};
use crate::config::Scope;
use crate::error::{ApiError, ErrorCode};
use crate::http::REPLY_TIME;
use crate::model::{
    Controls, Direction, Entry, EntryKind, PaymentStatus, RefundRequest, Review, ReviewDecision,
    ReviewState,
};

const ROWS: usize = 50;

type Reply<T = Response> = Result<T, ApiError>;

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route(
            "/office/reviews",
            taking(&["state", "cursor"], get(reviews)),
        )
        .route("/office/reviews/{id}", taking(&[], post(decide)))
        .route(
            "/office/customers",
            taking(&["customer", "cursor"], get(customers)),
        )
        .route(
            "/office/customers/{customer}/controls",
            taking(&[], post(control)),
        )
        .route(
            "/office/remittances/{reference}/refund",
            taking(&[], post(refund)),
        )
        .route("/office/audit", taking(&["check", "cursor"], get(audit)))
}

async fn reviews(api: Shared, caller: Caller, uri: Uri) -> Reply {
    caller.needs(Scope::Office)?;
    let (state, Page { cursor, .. }) = (filled::<InState>(&uri)?.state(), filled(&uri)?);
    let found = api.books.reviews(state, cursor.as_deref(), ROWS).await?;
    let states = [
        (ReviewState::Held, "Waiting for a person"),
        (ReviewState::Screening, "Waiting for screening"),
        (ReviewState::Allowed, "Allowed"),
        (ReviewState::Refused, "Refused"),
    ];
    let body = html! {
        nav aria-label="States" { @for (other, text) in states {
            a href={ "?state=" (word(other)) } aria-current=[(other == state).then_some("true")] { (text) }
        } }
        @if found.reviews.is_empty() { p.verdict { "There are none." } }
        @for review in &found.reviews { (review_card(review, &caller, "")) }
        @if let Some(next) = found.next { p { a href={ "?state=" (word(state)) "&cursor=" (next) } { "More" } } }
    };
    Ok(show(&api, "reviews", body, None).await)
}

fn review_card(review: &Review, viewer: &Caller, note: &str) -> Markup {
    let (proposal, is_own) = (
        &review.proposal,
        review.token.as_deref() == Some(&viewer.name),
    );
    let is_credit = proposal.direction == Direction::In;
    let may_refuse = matches!(review.state, ReviewState::Held | ReviewState::Screening);
    let may_allow = may_refuse || is_credit && review.state == ReviewState::Refused;
    html! {
        article.verdict {
            h2 {
                (grouped(&proposal.amount)) " " (proposal.asset) @if is_credit { " to " } @else { " from " }
                a href={ "/office/customers?customer=" (proposal.customer) } { (proposal.customer) }
            }
            p { strong { (review.reason) } }
            p {
                "A " (proposal.kind.replace('_', " "))
                @if let Some(other) = &proposal.counterparty { @if is_credit { " from " } @else { " to " } (other) }
                @if let Some(firm) = &proposal.firm { " at " (firm) }
                @if let Some(token) = &review.token { ", asked for by the token " (token) }
                "." br; "It began to wait at " (time(review.opened_ms)) " UTC."
            }
            @if let Some(decided_ms) = review.decided_ms {
                p {
                    "It was " (word(review.state)) @if let Some(token) = &review.decided_by { " by " (token) }
                    " at " (time(decided_ms)) " UTC. " bdi { (review.note.as_deref().unwrap_or_default()) }
                }
            }
            details { summary { "All that is known of it" } (outline(&proposal.subject)) }
            @if may_allow && viewer.needs(Scope::Review).is_ok() {
                form.fields method="post" action={ "/office/reviews/" (review.id) } {
                    // Otherwise the Enter key would press Allow.
                    button disabled hidden {}
                    label { "Note" input name="note" value=(note) maxlength="200" required; }
                    @if !is_own { button name="allow" value="true" { "Allow" } }
                    @if may_refuse { button name="allow" value="false" { "Refuse" } }
                    @if is_own { span { "You asked for it, so someone else must allow it." } }
                }
            }
        }
    }
}

async fn decide(api: Shared, caller: Caller, InPath(id): InPath<String>, posted: Posted) -> Reply {
    caller.needs(Scope::Office)?;
    caller.needs(Scope::Review)?;
    let [allow, note] = posted.read(["allow", "note"])?;
    let decision = ReviewDecision {
        allow: read_bool(allow)?,
        note: Some(note.into()),
    };
    let form = Form {
        api: &api,
        page: "reviews",
        back: "/office/reviews".into(),
        posted: &posted,
    };
    let decided = api.orders.decide_review(&id, &caller.name, decision);
    let Err(error) = decided.await else {
        return Ok(form.done());
    };
    let card = |review| review_card(&review, &caller, posted.get("note"));
    let filled = api.books.review(&id).await.map(card);
    Ok(form.not_done(error, filled.unwrap_or_default()).await)
}

#[derive(Deserialize)]
struct Chosen {
    customer: Option<String>,
}

async fn customers(api: Shared, caller: Caller, uri: Uri) -> Reply {
    caller.needs(Scope::Office)?;
    let Chosen { customer } = filled(&uri)?;
    let found = match &customer {
        Some(name) => customer_body(&api, name, &uri).await,
        None => Ok(
            html! { p { "Find a customer to block or limit it, or to refund a remittance that it has received." } },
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

async fn customer_body(api: &Api, name: &str, uri: &Uri) -> Reply<Markup> {
    let (customer, Page { cursor, .. }) = (seek(api, name).await?, filled(uri)?);
    let (controls, balances) = (
        api.books.controls(&customer.id).await?,
        api.books.balances(&customer.id).await?,
    );
    let history = api
        .books
        .history(&customer.id, cursor.as_deref(), ROWS)
        .await?;
    let references = history.entries.iter().map(|entry| &entry.reference);
    let refunds = api.books.refunds_sent(references.collect()).await?;
    let key_prefix = status(api).await?.key_prefix;
    let limits = Vec::from_iter(
        controls
            .daily_limits
            .iter()
            .map(|(asset, amount)| format!("{amount} {asset}")),
    );
    Ok(html! {
        p.verdict.bad[controls.blocked] role="status" {
            strong { bdi { (customer.name.as_ref().unwrap_or(&customer.id)) } @if controls.blocked { " is blocked." } @else { " is not blocked." } }
            @for line in &balances {
                " It has " (grouped(&line.amount)) " " (line.asset) ", of which " (grouped(&line.under_review)) " is under review."
                @if let Some(amount) = &line.on_hold { " Holds have reserved " (grouped(amount)) "." }
            }
        }
        @for line in balances.iter().filter(|line| line.frozen) {
            p.verdict.bad { strong { "The issuer has frozen its " (line.asset) "." } " It can spend none of that until the issuer thaws it." }
        }
        @if api.books.has_compliance() {
            form.fields method="post" action={ "/office/customers/" (customer.id) "/controls" } {
                label { "Payments" select name="blocked" {
                    option value="false" { "allowed" }
                    option value="true" selected[controls.blocked] { "blocked" }
                } }
                label { "Its own daily limits" input name="daily_limits" placeholder="500 USD, 60000 KES" value=(limits.join(", ")); }
                input type="hidden" name="shown" value=(json!(controls).to_string());
                button { "Save" }
            }
        }
        (table("History, newest first", 5, &["Time (UTC)", "Amount", "What", "Other side", "Refund"], html! {
            @for entry in &history.entries { (entry_row(entry, refunds.get(&entry.reference), &key_prefix)) }
        }))
        (older(uri, history.next.as_deref()))
    })
}

fn entry_row(entry: &Entry, refund: Option<&PaymentStatus>, key_prefix: &str) -> Markup {
    html! {
        tr {
            th scope="row" { (time(entry.close_time_ms)) }
            td { (grouped(&entry.amount)) " " (entry.asset) }
            td { (word(entry.kind).replace('_', " ")) }
            td { span.clipped { (entry.firm.as_deref().or(entry.counterparty.as_deref()).unwrap_or_default()) } }
            td { @match (entry.kind, refund) {
                (EntryKind::RemittanceReceived, Some(PaymentStatus::Confirmed)) => "refunded",
                (EntryKind::RemittanceReceived, Some(_)) => "being refunded",
                (EntryKind::RemittanceReceived, None) => form method="post" action={ "/office/remittances/" (entry.reference) "/refund" } {
                    input type="hidden" name="key" value={ (key_prefix) (new_key()) };
                    input name="reason" aria-label="Reason for the refund" placeholder="Reason" size="12" maxlength="200" required;
                    button { "Refund" }
                },
                _ => {}
            } }
        }
    }
}

fn customers_form<'a>(api: &'a Api, customer: &str, posted: &'a Posted) -> Form<'a> {
    Form {
        api,
        page: "customers",
        back: format!("/office/customers?customer={customer}"),
        posted,
    }
}

async fn control(
    api: Shared,
    caller: Caller,
    InPath(name): InPath<String>,
    posted: Posted,
) -> Reply {
    caller.needs(Scope::Office)?;
    caller.needs(Scope::Review)?;
    let id = find(&api, &name).await?.id;
    let save = async {
        // The last is the controls that the page showed, in JSON.
        let [blocked, daily_limits, shown] = posted.read(["blocked", "daily_limits", "shown"])?;
        let shown =
            serde_json::from_str(shown).map_err(|error| ErrorCode::BadRequest.because(error))?;
        let controls = Controls {
            blocked: read_bool(blocked)?,
            daily_limits: read_limits(daily_limits, &api.books.assets().codes())?,
        };
        api.orders.set_controls(&id, &controls, Some(&shown)).await
    };
    Ok(customers_form(&api, &id, &posted).saved(save.await).await)
}

fn read_bool(text: &str) -> Reply<bool> {
    text.parse()
        .map_err(|error| ErrorCode::BadRequest.because(error))
}

async fn refund(
    api: Shared,
    caller: Caller,
    InPath(reference): InPath<String>,
    posted: Posted,
) -> Reply {
    caller.needs(Scope::Office)?;
    caller.needs(Scope::Pay)?;
    let [key, reason] = posted.read(["key", "reason"])?;
    IdempotencyKey::check(key)?;
    let request = RefundRequest {
        reason: Some(reason.into()),
        ..RefundRequest::default()
    };
    let customer = api
        .books
        .received_remittance(&reference)
        .await?
        .0
        .credit
        .customer;
    let form = customers_form(&api, customer.as_str(), &posted);
    let answer = api
        .remittances
        .refund(&caller.name, key, &reference, &request, REPLY_TIME);
    let status = match answer.await {
        Ok(payment) => payment.status,
        // The answer may be late, or be to a second copy of the form, although the refund is on the ledger.
        Err(error) if error.code.leaves_open() || error.code == ErrorCode::KeyReused => {
            match api
                .books
                .refunds_sent(vec![&reference])
                .await?
                .get(&reference)
            {
                Some(status) => *status,
                None => return Ok(form.not_done(error, html! {}).await),
            }
        }
        Err(error) => return Ok(form.not_done(error, html! {}).await),
    };
    Ok(form.refunded(status).await)
}

#[derive(Deserialize)]
struct AuditView {
    #[serde(default)]
    check: bool,
}

async fn audit(api: Shared, caller: Caller, uri: Uri) -> Reply {
    caller.needs(Scope::Office)?;
    let (AuditView { check }, Page { cursor, .. }) = (filled(&uri)?, filled(&uri)?);
    let found = match api.books.audit_page(cursor.as_deref(), ROWS).await {
        Ok(found) => found,
        Err(error) => return Ok(show(&api, "audit", problem(&error), Some(error)).await),
    };
    let check = if check {
        Some(api.books.check_audit().await?)
    } else {
        None
    };
    let body = html! {
        form { button name="check" value="true" { "Check the whole log" } }
        @if let Some(check) = check {
            p.verdict.good[check.intact].bad[!check.intact] role="status" {
                strong { @if check.intact { "The log is intact." } @else { "The log is not intact." } }
                " " (count(check.entries, "record")) " checked. " (check.problems.join(" "))
            }
        }
        (table("Newest first", 4, &["Number", "Time (UTC)", "Who", "What"], html! {
            @for entry in &found.entries {
                tr {
                    th scope="row" { (entry.sequence) } td { (time(entry.time_ms)) } td { (entry.actor) }
                    td.wraps { (entry.action) br; code { (readable(&entry.detail)) } }
                }
            }
        }))
        (older(&Uri::default(), found.next.as_deref()))
    };
    Ok(show(&api, "audit", body, None).await)
}

/// An entry's detail as `name: value`, with no escapes in a request's body.
fn readable(detail: &str) -> Markup {
    let fields: serde_json::Map<_, _> = serde_json::from_str(detail).unwrap_or_default();
    html! {
        @for (place, (name, value)) in fields.iter().enumerate() {
            @if place > 0 { "; " }
            (name) ": " bdi dir="ltr" { @match value.as_str() { Some(text) => (text), None => (value) } }
        }
    }
}

/// A variant's name in the API.
fn word(variant: impl Serialize) -> String {
    json!(variant).as_str().unwrap_or_default().into()
}
