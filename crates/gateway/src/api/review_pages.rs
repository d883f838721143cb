//! The page on which staff decide reviews.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::Uri;
use axum::response::Response;
use axum::routing::{get, post};
use maud::{Markup, html};
use tokio::time::{Instant, timeout_at};
use trellis_books::records::{Answer, Status};

use super::compliance::InState;
use super::extract::{Caller, InPath, Page};
use super::facts::{outline, party, sender_name};
use super::fields::{read_bool, read_required};
use super::forms::waiting::Waiting;
use super::forms::{Form, Posted, posting};
use super::layout::{customer_link, filled, grouped, payment_link, show, time};
use super::parameters::taking;
use super::state::{Api, Shared};
use crate::config::Scope;
use crate::error::ApiError;
use crate::model::{Direction, Review, ReviewDecision, ReviewState, name_of, read_id};

const ROWS: usize = 50;
/// How long the form waits to see whether an order that it has allowed is paid.
const OUTCOME_TIME: Duration = Duration::from_secs(3);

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
    let waiting = Waiting::now(&api).await?;
    let found = api.books.reviews(state, cursor.as_deref(), ROWS).await?;
    let mut cards = Vec::new();
    for review in &found.reviews {
        cards.push(review_card(
            review,
            outcome(&api, review).await?,
            waiting.on_review(&review.id),
            &caller,
            "",
        ));
    }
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
        @for card in cards { (card) }
        @if let Some(next) = found.next { p { a href={ "?state=" (name_of(state)) "&cursor=" (next) } { "More" } } }
    };
    Ok(show(&api, "reviews", body, None).await)
}

/// An order that has been allowed must still pass the other rules, and its payer may have spent the money meanwhile.
enum Outcome {
    Undecided,
    /// With the status of its payment.
    Made(&'static str),
    Reserved,
    /// With the cause.
    Unpaid(String),
}

/// `None` unless it is the review of an order, and has allowed that.
async fn outcome(api: &Api, review: &Review) -> Reply<Option<Outcome>> {
    let is_allowed =
        review.state == ReviewState::Allowed && review.proposal.direction == Direction::Out;
    let Some(id) = read_id("pay_", &review.id).filter(|_| is_allowed) else {
        return Ok(None);
    };
    let answer =
        (api.books).look(move |rows| rows.tables.answers.get(&id).map(|it| it.answer.clone()));
    Ok(Some(match answer.await? {
        None => Outcome::Undecided,
        Some(Answer::Refused(it)) => Outcome::Unpaid(api.orders.show_refusal(&it).await?.message),
        Some(Answer::Intent(_)) => Outcome::Reserved,
        Some(Answer::Order(_, it) | Answer::Trade(_, it) | Answer::Keyless(_, it)) => {
            match it.status {
                Status::Pending => Outcome::Made("pending"),
                Status::Confirmed { .. } => Outcome::Made("confirmed"),
                Status::Expired => Outcome::Unpaid("its payment expired".into()),
            }
        }
    }))
}

/// The same, once it is known or a few seconds have passed.
async fn await_outcome(api: &Api, review: &Review) -> Reply<Option<Outcome>> {
    let (deadline, mut postings) = (Instant::now() + OUTCOME_TIME, api.books.in_memory());
    loop {
        let known = outcome(api, review).await?;
        if !matches!(known, Some(Outcome::Undecided))
            || timeout_at(deadline, postings.changed()).await.is_err()
        {
            return Ok(known);
        }
    }
}

/// A field of the card that shows a refusal. From any other, Allow does not undo one that has come since.
const REFUSAL_SEEN: &str = "refusal_seen";

fn review_card(
    review: &Review,
    outcome: Option<Outcome>,
    waiting: Option<Markup>,
    viewer: &Caller,
    note: &str,
) -> Markup {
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
            @match outcome {
                None => {},
                Some(Outcome::Undecided) => p { strong { "It has not been paid yet." } },
                Some(Outcome::Made(status)) => p { (payment_link(&review.id, &format!("Its payment is {status}."))) },
                Some(Outcome::Reserved) => p { "Its hold was placed." },
                Some(Outcome::Unpaid(cause)) => p { strong.failed { "Nothing was paid: " } (cause) "." },
            }
            (waiting.unwrap_or_default())
            details { summary { "All that is known of it" } (outline(&proposal.subject)) }
            @if may_allow && viewer.needs(Scope::Review).is_ok() {
                div.fields { (posting(Some(format!("/office/reviews/{}", review.id)), html! {
                    // Otherwise the Enter key would press Allow.
                    button disabled hidden {}
                    label { "Note" input name="note" value=(note) maxlength="200" required; }
                    @if !is_own { button name="allow" value="true" { "Allow" } }
                    @if !may_refuse { input type="hidden" name=(REFUSAL_SEEN) value="true"; }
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
    let (allow, note, has_seen_refusal) = match posted.read(["allow", "note", REFUSAL_SEEN]) {
        Ok([allow, note, _]) => (allow, note, true),
        Err(_) => posted
            .read(["allow", "note"])
            .map(|[allow, note]| (allow, note, false))?,
    };
    let form = Form {
        api: &api,
        page: "reviews",
        back: "/office/reviews".into(),
        posted: &posted,
        subject: html! {},
    };
    let decided = async {
        let decision = ReviewDecision {
            allow: read_bool(allow)?,
            note: Some(read_required("a note", note)?),
        };
        api.orders
            .decide_review_as_seen(&id, &caller.token, decision, has_seen_refusal)
            .await
    };
    let card =
        |review: &Review, outcome| review_card(review, outcome, None, &caller, posted.get("note"));
    Ok(match decided.await {
        Ok(review) => match await_outcome(&api, &review).await {
            Ok(unpaid @ Some(Outcome::Unpaid(_))) => {
                form.say(card(&review, unpaid), html! {}).await
            }
            _ => form.done(),
        },
        Err(error) => {
            let filled = api.books.review(&id).await.map(|it| card(&it, None));
            form.not_done(error, filled.unwrap_or_default()).await
        }
    })
}
