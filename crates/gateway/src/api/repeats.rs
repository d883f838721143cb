//! The idempotency keys of the forms that move money.
//!
//! A key that names one showing of a page fails as soon as a person, or a browser after Back, fills in another showing with the
//! same order. So here a key follows from what is ordered, and from how many like orders came before. The same order again
//! gets the same key, from any tab, clerk or gateway, and the books pay a key once. The next key is given only on a page that
//! lists the earlier orders, or once those have all ended unpaid, and nobody has stopped the last.

use axum::response::Response;
use maud::{Markup, html};
use serde::Serialize;
use serde_json::json;
use trellis_books::records::{Answer, Reason, Review, ReviewState, Status};

use super::extract::{Caller, IdempotencyKey};
use super::forms::{Form, Posted};
use super::layout::{money, payment_link, time, words};
use super::state::Api;
use crate::error::Reply;
use crate::model::{NewTreasuryOrder, TreasuryKind, TreasuryStatus};
use crate::names;

/// Of the like orders, a page lists the last so many.
const MOST_SHOWN: usize = 10;

/// What two orders must share to be alike. Keys follow from it, so its JSON must never change.
#[derive(Serialize)]
pub enum Act {
    /// It leaves out the reason, which a person would hardly type twice in the same words.
    Refund { payment: String, units: u64 },
    Treasury {
        kind: TreasuryKind,
        issuer: String,
        bank_reference: String,
    },
}

enum Fate {
    /// The books do not have the key. It may be on its way there.
    Unknown,
    /// It has moved no money, and never will.
    Unpaid,
    /// The same, since a review has refused it, its firm has cancelled it, or its issuer has rejected it.
    Refused,
    /// It has paid, or still may. This says when it was ordered, and how it stands.
    Made(Markup),
}

/// The keys of an act that the books have, and the next.
struct Series {
    unpaid: Vec<String>,
    made: Vec<(String, Markup)>,
    /// The last one, if that is [`Fate::Refused`].
    refused: Option<String>,
    next: String,
}

/// A form that is ready to be carried out.
pub struct Keyed {
    /// Its field `key` has the key to send it under, so sending this again never goes on to another.
    pub posted: Posted,
    /// The key has been used, so sending it orders nothing new.
    pub is_repeat: bool,
}

impl Act {
    /// Banks change the case, the spaces and the punctuation of a reference.
    pub fn of_treasury(order: &NewTreasuryOrder) -> Act {
        Act::Treasury {
            kind: order.kind,
            issuer: order.issuer.clone(),
            bank_reference: names::words(&order.bank_reference).concat(),
        }
    }

    /// The form's own `key` counts only if it is one of this act's. Any other just ties its entries in the audit log together.
    pub async fn choose_key(&self, api: &Api, caller: &Caller, posted: &Posted) -> Reply<Keyed> {
        let (
            own,
            Series {
                unpaid,
                made,
                refused,
                next,
            },
        ) = (posted.get("key"), self.series(api).await?);
        IdempotencyKey::check(own)?;
        let made = Vec::from_iter(made.into_iter().map(|(key, _)| key));
        let named = unpaid
            .iter()
            .chain(&made)
            .chain([&next])
            .find(|it| *it == own);
        // Reloading the page that said that an order waits posts its form again, which must not get around the verdict.
        let key = named.or(made.last()).or(refused.as_ref()).unwrap_or(&next);
        if key != own {
            let detail = json!({ "form_key": own, "idempotency_key": key });
            let actor = format!("token {}", caller.token.name);
            api.books
                .audit(&actor, "gave a form its key", &detail)
                .await?;
        }
        Ok(Keyed {
            posted: posted.with("key", key),
            is_repeat: made.contains(key) || (named.is_none() && *key != next),
        })
    }

    /// Lists the like orders, and offers to make one more if there `is_room` for that.
    pub async fn show_repeat(&self, form: &Form<'_>, is_room: bool) -> Reply<Response> {
        let Series {
            made,
            refused,
            next,
            ..
        } = self.series(form.api).await?;
        let (known, button) = match self {
            Act::Refund { .. } => (
                "A refund of that amount has already been ordered.",
                "Refund that amount once more",
            ),
            Act::Treasury { .. } => (
                "An order with that bank reference has already been placed.",
                "Place one more order",
            ),
        };
        let another = form.posted.with("key", &next);
        if made.is_empty() {
            let (why, button) = match refused {
                Some(_) => (self.refusal(), "Order it anew"),
                None => (
                    html! { " A like order came first, and has ended unpaid." },
                    "Send it again",
                ),
            };
            let verdict =
                html! { p.verdict role="status" { strong { "Nothing was ordered." } (why) } };
            return Ok(form.say(verdict, another.button(button)).await);
        }
        let verdict = html! {
            p.verdict role="status" { strong { (known) } " Nothing more was ordered just now." }
            ul { @for (_, story) in &made[made.len().saturating_sub(MOST_SHOWN)..] { li { (story) } } }
        };
        let offer = html! { @if is_room {
            p { "Go on only if you mean to order another " (form.posted.get("amount")) ", on top of that." }
            (another.button(button))
        } };
        Ok(form.say(verdict, offer).await)
    }

    fn refusal(&self) -> Markup {
        match self {
            Act::Refund { .. } => {
                html! { " A " a href="/office/reviews?state=refused" { "review" } " has refused that order." }
            }
            Act::Treasury { .. } => {
                html! { " The last order with that bank reference was cancelled, rejected or refused." }
            }
        }
    }

    async fn series(&self, api: &Api) -> Reply<Series> {
        let prefix = api
            .books
            .look(|rows| rows.tables.key_prefix().to_owned())
            .await?;
        let (mut unpaid, mut made, mut refused) = (Vec::new(), Vec::new(), None);
        loop {
            let subject = json!([self, unpaid.len() + made.len()]).to_string();
            let next = prefix.clone()
                + &api
                    .books
                    .keys()
                    .id("office", "form's key", subject.as_bytes());
            let fate = match self {
                Act::Refund { .. } => fate_of_refund(api, &next).await?,
                Act::Treasury { .. } => fate_of_treasury_order(api, &next).await?,
            };
            let is_refused = matches!(fate, Fate::Refused);
            match fate {
                Fate::Unknown => {
                    return Ok(Series {
                        unpaid,
                        made,
                        refused,
                        next,
                    });
                }
                Fate::Unpaid | Fate::Refused => unpaid.push(next.clone()),
                Fate::Made(story) => made.push((next.clone(), story)),
            }
            refused = is_refused.then_some(next);
        }
    }
}

async fn fate_of_refund(api: &Api, key: &str) -> Reply<Fate> {
    let id = api.books.keys().id_of_key(key);
    let found = api.books.look(move |rows| {
        let answer = rows.tables.answers.get(&id).map(|it| it.answer.clone());
        (
            answer,
            rows.tables.reviews.get(&Review::id_of_order(id)).cloned(),
        )
    });
    let made =
        |time_ms, standing: Markup| Fate::Made(html! { (time(time_ms)) " UTC: " (standing) });
    let paid = |status| payment_link(&format!("pay_{id}"), &format!("The refund is {status}."));
    Ok(match found.await? {
        (Some(Answer::Order(_, it)), _) => match it.status {
            Status::Confirmed { .. } => made(it.created_ms, paid("confirmed")),
            Status::Pending => made(it.created_ms, paid("pending")),
            Status::Expired => Fate::Unpaid,
        },
        (Some(_), Some(it)) if it.state == ReviewState::Refused => Fate::Refused,
        (Some(_), _) => Fate::Unpaid,
        (None, Some(it)) => match it.state {
            ReviewState::Screening | ReviewState::Held => made(
                it.opened_ms,
                html! { "The refund waits for a " a href="/office/reviews" { "review" } "." },
            ),
            ReviewState::Allowed => made(
                it.opened_ms,
                html! { "The refund has been allowed, and is not paid yet." },
            ),
            ReviewState::Refused => Fate::Refused,
        },
        (None, None) => Fate::Unknown,
    })
}

async fn fate_of_treasury_order(api: &Api, key: &str) -> Reply<Fate> {
    use TreasuryStatus::{
        AwaitingIssuer, Cancelled, Completed, Expired, Failed, Paying, Placed, Rejected,
    };
    let found = api
        .books
        .treasury_order(api.books.keys().id_of_treasury_key(key));
    let Some(order) = found.await? else {
        return Ok(Fate::Unknown);
    };
    let it = api.books.show_treasury_order(&order);
    Ok(match it.status {
        Rejected | Cancelled => Fate::Refused,
        Failed if order.problem == Some(Reason::RefusedInReview) => Fate::Refused,
        Expired | Failed => Fate::Unpaid,
        Placed | Paying | AwaitingIssuer | Completed => Fate::Made(html! {
            (time(it.created_ms)) " UTC: A " (words(it.kind)) " of " (money(&it.amount, &it.asset)) " with " (it.customer)
            ". Its status is " (words(it.status)) "."
        }),
    })
}
