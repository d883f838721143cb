//! The page on which staff decide reviews.

use std::sync::Arc;

use axum::Router;
use axum::http::Uri;
use axum::response::Response;
use axum::routing::{get, post};
use maud::{Markup, html};

use super::compliance::InState;
use super::extract::{Caller, InPath, Page};
use super::facts::{outline, party, sender_name};
use super::fields::{read_bool, read_required};
use super::forms::{Form, Posted, posting};
use super::layout::{customer_link, filled, grouped, show, time};
use super::parameters::taking;
use super::state::{Api, Shared};
use crate::config::Scope;
use crate::error::ApiError;
use crate::model::{Direction, Review, ReviewDecision, ReviewState, name_of};

const ROWS: usize = 50;

type Reply<T = Response> = Result<T, ApiError>;

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route(
            "/office/reviews",
            taking(&["state", "cursor"], get(reviews)),
        )
        .route("/office/reviews/{id}", taking(&[], post(decide)))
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
            a href={ "?state=" (name_of(other)) } aria-current=[(other == state).then_some("true")] { (text) }
        } }
        @if found.reviews.is_empty() { p.verdict { "There are none." } }
        @for review in &found.reviews { (review_card(review, &caller, "")) }
        @if let Some(next) = found.next { p { a href={ "?state=" (name_of(state)) "&cursor=" (next) } { "More" } } }
    };
    Ok(show(&api, "reviews", body, None).await)
}

fn review_card(review: &Review, viewer: &Caller, note: &str) -> Markup {
    let (proposal, is_own) = (
        &review.proposal,
        review.token.as_deref() == Some(viewer.token.name.as_str()),
    );
    let is_credit = proposal.direction == Direction::In;
    let parties = serde_json::from_value(proposal.subject["ivms101"].clone()).ok();
    let other = sender_name(&parties)
        .filter(|_| is_credit)
        .or(proposal.counterparty.clone());
    let may_refuse = matches!(review.state, ReviewState::Held | ReviewState::Screening);
    let may_allow = may_refuse || is_credit && review.state == ReviewState::Refused;
    html! {
        article.verdict {
            h2 {
                (grouped(&proposal.amount)) " " (proposal.asset) @if is_credit { " to " } @else { " from " }
                (customer_link(&proposal.customer))
            }
            p { strong { (review.reason) } }
            p {
                "A " (proposal.kind.replace('_', " "))
                @if other.is_some() || proposal.firm.is_some() { @if is_credit { " from " } @else { " to " } }
                (party(other.as_deref(), &proposal.firm))
                @if let Some(token) = &review.token { ", asked for by the token " (token) }
                "." br; "It began to wait at " (time(review.opened_ms)) " UTC."
            }
            @if let Some(decided_ms) = review.decided_ms {
                p {
                    "It was " (name_of(review.state)) @if let Some(token) = &review.decided_by { " by " (token) }
                    " at " (time(decided_ms)) " UTC. " bdi { (review.note.as_deref().unwrap_or_default()) }
                }
            }
            details { summary { "All that is known of it" } (outline(&proposal.subject)) }
            @if may_allow && viewer.needs(Scope::Review).is_ok() {
                div.fields { (posting(Some(format!("/office/reviews/{}", review.id)), html! {
                    // Otherwise the Enter key would press Allow.
                    button disabled hidden {}
                    label { "Note" input name="note" value=(note) maxlength="200" required; }
                    @if !is_own { button name="allow" value="true" { "Allow" } }
                    @if may_refuse { button name="allow" value="false" { "Refuse" } }
                    @if is_own { span { "You asked for it, so someone else must allow it." } }
                })) }
            }
        }
    }
}

async fn decide(api: Shared, caller: Caller, InPath(id): InPath<String>, posted: Posted) -> Reply {
    caller.needs(Scope::Office)?;
    caller.needs(Scope::Review)?;
    let [allow, note] = posted.read(["allow", "note"])?;
    let form = Form {
        api: &api,
        page: "reviews",
        back: "/office/reviews".into(),
        posted: &posted,
    };
    let decided = async {
        let decision = ReviewDecision {
            allow: read_bool(allow)?,
            note: Some(read_required("a note", note)?),
        };
        api.orders.decide_review(&id, &caller.token, decision).await
    };
    let Err(error) = decided.await else {
        return Ok(form.done());
    };
    let card = |review| review_card(&review, &caller, posted.get("note"));
    let filled = api.books.review(&id).await.map(card);
    Ok(form.not_done(error, filled.unwrap_or_default()).await)
}
