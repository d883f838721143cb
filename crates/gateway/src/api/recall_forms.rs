//! The forms that open a recall, and that answer one.

use std::time::Duration;

use axum::response::Response;
use maud::{Markup, html};
use serde::de::DeserializeOwned;

use super::extract::{Caller, IdempotencyKey, InPath};
use super::facts::facts;
use super::fields::{new_key, read_amount};
use super::forms::{Form, Posted, posting};
use super::layout::{customer_link, grouped, is_any, money, payment_link, time, words};
use super::refund_form::pay_once;
use super::repeats::Act;
use super::state::{Api, Shared};
use crate::config::Scope;
use crate::error::{ErrorCode, Reply};
use crate::http::REPLY_TIME;
use crate::model::{
    NewRecall, Payment, Recall, RecallDirection, RecallStatus, RefundRequest, name_of,
};
use crate::typed::trimmed;

pub const PATH: &str = "/office/recalls";

const REASONS: &[(&str, &str)] = &[
    ("FRAD", "Fraud"),
    ("DUPL", "Paid twice"),
    ("TECH", "A technical problem"),
    ("AC03", "The wrong payee"),
    ("AM09", "The wrong amount"),
    ("CUST", "The sender asks for it"),
];
const REFUSALS: &[(&str, &str)] = &[
    ("AM04", "The money is gone"),
    ("AC04", "The account is closed"),
    ("ARDT", "It has gone back already"),
    ("CUST", "The payee refuses"),
    ("LEGL", "A legal reason"),
    ("NOAS", "The payee does not answer"),
    ("NOOR", "It never came"),
];

fn explained(all: &[(&str, &str)], code: String) -> Markup {
    html! { @for (_, text) in all.iter().filter(|it| it.0 == code) { (text) " (" (code) ")" } }
}

fn codes(label: &str, name: &str, all: &[(&str, &str)], chosen: &str) -> Markup {
    html! { label { (label) select name=(name) required {
        option value="" {}
        @for (code, text) in all { option value=(code) selected[*code == chosen] { (text) } }
    } } }
}

fn read_code<T: DeserializeOwned>(code: &str) -> Reply<T> {
    serde_json::from_value(code.into())
        .map_err(|_| ErrorCode::BadRequest.because("choose a reason"))
}

pub fn summary(it: &Recall) -> Markup {
    let is_sent = it.direction == RecallDirection::Sent;
    let any = |amount: &str| html! { @if is_any(amount) { (money(amount, &it.asset)) } };
    html! {
        h2 {
            @if is_sent { "You ask " (it.firm) } @else { (it.firm) " asks you" }
            " to return " (money(&it.amount, &it.asset))
        }
        (facts([
            ("Status", html! { (words(it.status)) }),
            ("Refused because", explained(REFUSALS, name_of(it.code))),
            ("Reason", explained(REASONS, name_of(it.reason))),
            ("Note", html! { @if let Some(note) = &it.note { bdi { (note) } } }),
            (if is_sent { "Sender" } else { "Payee" }, customer_link(&it.customer)),
            ("Account", html! { (it.account.as_deref().unwrap_or_default()) }),
            ("Locked", html! {
                (any(it.locked_amount.as_deref().unwrap_or_default()))
                @if it.lock_awaits_review { "Once its " a href="/office/reviews" { "review" } " is allowed" }
            }),
            ("Returned", match &it.return_payment {
                Some(id) => payment_link(id, &money(&it.returned_amount, &it.asset)),
                None => any(&it.returned_amount),
            }),
            ("Opened", html! { (time(it.created_ms)) " UTC" }),
            ("Due", html! { (time(it.due_ms)) " UTC" @if it.extended { ", as extended" } }),
            ("Remittance", if is_sent { payment_link(&it.payment, &it.reference) } else { html! { (it.reference) } }),
            ("Id", html! { (it.id) }),
        ]))
    }
}

fn decision(name: &str, fields: Markup) -> Markup {
    html! { div.fields { (posting(None, html! { input type="hidden" name="decision" value=(name); (fields) })) } }
}

/// What the `viewer` can do with it now.
pub fn choices(it: &Recall, viewer: &Caller) -> Markup {
    let may = |scope| viewer.needs(scope).is_ok();
    let locked = it.locked_amount.as_deref().filter(|it| is_any(it));
    match (it.direction, it.status) {
        (RecallDirection::Sent, RecallStatus::Unsent | RecallStatus::Open) if may(Scope::Pay) => {
            decision("withdraw", html! { button { "Withdraw the recall" } })
        }
        (RecallDirection::Received, RecallStatus::Open) if may(Scope::Review) => html! {
            @if it.account.is_some() { p { "That account is in your core. Lock and return its money from there." } } @else {
                (decision("lock", html! { button { "Lock what the payee has free" } }))
                (return_form(it, &grouped(locked.unwrap_or(&it.amount))))
            }
            h2 { "Refuse it, or take more time" }
            (decision("refuse", html! { (codes("Why", "code", REFUSALS, "")) button { "Refuse" } }))
            @if !it.extended { (decision("extend", html! { button { "Take 23 more days" } })) }
        },
        _ => html! {},
    }
}

fn return_form(it: &Recall, amount: &str) -> Markup {
    html! {
        h2 { "Return it" }
        p { "A return ends the recall, and frees the rest of the lock. It cannot be undone." }
        (decision("return", html! {
            input type="hidden" name="key" value=(new_key());
            label { "Amount (" (it.asset) ")" input name="amount" value=(amount) size="10" inputmode="decimal" required; }
            button { "Return" }
        }))
    }
}

pub async fn decide(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    posted: Posted,
) -> Reply<Response> {
    let (decision, token, recalls) = (posted.get("decision"), &caller.token, &api.recalls);
    caller.needs(Scope::Office)?;
    caller.needs(match decision {
        "withdraw" => Scope::Pay,
        _ => Scope::Review,
    })?;
    let it = api.books.show_case(&api.books.find_case(&id).await?);
    let form = Form {
        api: &api,
        page: "recalls",
        back: format!("{PATH}/{}", it.id),
        posted: &posted,
        subject: summary(&it),
    };
    let outcome = match decision {
        "return" => return give_back(form, &caller, &it).await,
        "refuse" => {
            let [_, code] = posted.read(["decision", "code"])?;
            recalls.refuse(token, &id, read_code(code)?).await
        }
        _ => match posted.read(["decision"])? {
            ["lock"] => recalls.lock(token, &id).await,
            ["extend"] => recalls.extend(token, &id).await,
            ["withdraw"] => recalls.withdraw(token, &id).await,
            _ => Err(ErrorCode::BadRequest.because("there is no such decision")),
        },
    };
    Ok(form.saved(outcome.map(drop)).await)
}

async fn give_back(form: Form<'_>, caller: &Caller, it: &Recall) -> Reply<Response> {
    let (api, [_, _, amount]) = (form.api, form.posted.read(["decision", "key", "amount"])?);
    let (again, assets) = (return_form(it, amount), api.books.assets());
    let read = read_amount(amount, &it.asset, assets)
        .and_then(|amount| Ok((assets.parse(&amount, &it.asset)?.units, amount)));
    let (units, amount) = match read {
        Ok(read) => read,
        Err(error) => return Ok(form.not_done(error, again).await),
    };
    let request = RefundRequest {
        amount: Some(amount),
        ..RefundRequest::default()
    };
    let act = Act::Refund {
        payment: it.id.clone(),
        units,
    };
    let pay = |key: String| async move {
        (api.recalls
            .give_back(&caller.token, &key, &it.id, &request, REPLY_TIME))
        .await
    };
    pay_once(form, caller, &act, false, again, pay).await
}

pub async fn find_payment(api: &Api, id: &str) -> Reply<Payment> {
    let find = || api.orders.find(id, Duration::ZERO);
    api.books.find_in_the_present(find).await
}

pub fn subject(it: &Payment) -> Markup {
    html! { p {
        (customer_link(&it.from)) " has sent " (payment_link(&it.id, &money(&it.received_amount, &it.received_asset)))
        " to " bdi { (it.to) } @if let Some(firm) = &it.firm { " at " (firm) } "."
    } }
}

pub fn opening_form<'a>(it: &Payment, typed: impl Fn(&str) -> &'a str) -> Markup {
    html! {
        h2 { "Ask for it back" }
        p { "The other firm decides, and has 7 days to answer." }
        div.fields { (posting(None, html! {
            input type="hidden" name="key" value=(new_key());
            (codes("Reason", "reason", REASONS, typed("reason")))
            label { "Amount (" (it.received_asset) "), if not all" input name="amount" value=(typed("amount")) size="10" inputmode="decimal"; }
            label { "Note, for your own staff" input name="note" value=(typed("note")) maxlength="256"; }
            button { "Recall" }
        })) }
    }
}

/// A remittance has one open case at a time, so a second showing of the form opens no other.
pub async fn open(
    api: Shared,
    caller: Caller,
    InPath(id): InPath<String>,
    posted: Posted,
) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    caller.needs(Scope::Pay)?;
    let payment = find_payment(&api, &id).await?;
    let fields = posted.read(["key", "reason", "amount", "note"])?;
    let [key, reason, amount, note] = fields.map(trimmed);
    let opened = async {
        IdempotencyKey::check(key)?;
        let read = |it| read_amount(it, &payment.received_asset, api.books.assets());
        let amount = (!amount.is_empty()).then(|| read(amount));
        let request = NewRecall {
            reason: read_code(reason)?,
            amount: amount.transpose()?,
            note: (!note.is_empty()).then(|| note.into()),
            expires_in_s: None,
        };
        api.recalls.open(&caller.token, key, &id, &request).await
    };
    let form = |back| Form {
        api: &api,
        page: "recalls",
        back,
        posted: &posted,
        subject: subject(&payment),
    };
    Ok(match opened.await {
        Ok(it) => form(format!("{PATH}/{}", it.id)).done(),
        Err(error) => {
            let again = opening_form(&payment, |it| posted.get(it));
            let form = form(format!("/office/payments/{}/recalls", payment.id));
            form.not_done(error, again).await
        }
    })
}
