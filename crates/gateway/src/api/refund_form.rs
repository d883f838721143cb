//! Refunding a payment from its page, and what that page says of refunds that have not paid.

use axum::response::Response;
use maud::{Markup, html};

use super::extract::Caller;
use super::fields::{new_key, read_amount, read_required};
use super::forms::{Form, posting};
use super::layout::{grouped, is_any, money, payment_link};
use super::repeats::{Act, Keyed};
use super::state::Api;
use crate::books::PaymentFilter;
use crate::error::{ErrorCode, Reply};
use crate::http::REPLY_TIME;
use crate::model::{
    IncomingPayment, Payment, PaymentStatus, RefundRequest, Review, ReviewState, name_of,
};

/// So many of a customer's newest pending payments are looked through for refunds, and as many expired ones.
const RECENT_PAYMENTS: usize = 1_000;

/// Those of one payment that are not confirmed.
#[derive(Default)]
pub struct Refunds {
    /// Their amounts.
    in_flight: Vec<String>,
    held: Vec<Review>,
    /// By a review, and not yet paid.
    allowed: Vec<Review>,
    pending: Vec<Payment>,
    expired: Vec<Payment>,
}

impl Refunds {
    pub async fn of(api: &Api, payment: &IncomingPayment) -> Reply<Refunds> {
        let Some(id) = payment.id.as_ref().filter(|_| is_any(&payment.refundable)) else {
            return Ok(Refunds::default());
        };
        let reviews = api.books.refunds_in_review(&payment.entry.customer, id);
        let (mut allowed, held): (Vec<_>, _) =
            (reviews.await?.into_iter()).partition(|it| it.state == ReviewState::Allowed);
        let mut in_flight = api.books.refunds_in_flight(id).await?;
        let pending = posted(api, payment, PaymentStatus::Pending).await?;
        // The gateway tries an allowed one again and again, so at any moment it may be one of those two as well.
        allowed.retain(|review| pending.iter().all(|it| it.id != review.id));
        for review in &allowed {
            let same = in_flight
                .iter()
                .position(|it| *it == review.proposal.amount);
            same.map(|place| in_flight.remove(place));
        }
        Ok(Refunds {
            held,
            allowed,
            in_flight,
            pending,
            expired: posted(api, payment, PaymentStatus::Expired).await?,
        })
    }

    /// One that is held does not count, since it may wait for days.
    pub fn is_any_under_way(&self) -> bool {
        !self.in_flight.is_empty() || !self.pending.is_empty()
    }

    pub fn notices(&self, asset: &str) -> Markup {
        let notice = |amount: Markup, standing: Markup| html! { p.verdict role="status" { "A refund of " (amount) " " (standing) } };
        let plain = |amount| html! { (money(amount, asset)) };
        let linked = |it: &Payment| payment_link(&it.id, &money(&it.amount, asset));
        html! {
            @for amount in &self.in_flight { (notice(plain(amount), html! { "is not decided yet, and may still be paid." })) }
            @for it in &self.held { (notice(plain(&it.proposal.amount), html! {
                "waits for a " a href={ "/office/reviews?state=" (name_of(it.state)) } { "review" } ", and is paid as soon as that allows it."
            })) }
            @for it in &self.allowed { (notice(plain(&it.proposal.amount), html! { "has been allowed, and will be paid as soon as it can be." })) }
            @for it in &self.pending { (notice(linked(it), html! { "is pending." })) }
            @for it in &self.expired { (notice(linked(it), html! { "has expired, and moved no money." })) }
        }
    }
}

async fn posted(api: &Api, of: &IncomingPayment, status: PaymentStatus) -> Reply<Vec<Payment>> {
    let filter = PaymentFilter {
        customer: Some(of.entry.customer.clone()),
        status: Some(status),
        ..PaymentFilter::default()
    };
    let found = api.books.search_payments(&filter, None, RECENT_PAYMENTS);
    let found = found.await?.payments.into_iter();
    Ok(found.filter(|it| it.refund_of == of.id).collect())
}

pub fn blank(payment: &IncomingPayment) -> Markup {
    filled(payment, &grouped(&payment.refundable), "")
}

fn filled(payment: &IncomingPayment, amount: &str, reason: &str) -> Markup {
    html! {
        h2 { "Refund it" }
        p { "Up to " (money(&payment.refundable, &payment.entry.asset)) " can go back to that sender. A refund cannot be undone." }
        div.fields { (posting(None, html! {
            input type="hidden" name="payment" value=[&payment.id];
            input type="hidden" name="key" value=(new_key());
            label { "Amount (" (payment.entry.asset) ")" input name="amount" value=(amount) size="10" inputmode="decimal" required; }
            label { "Reason, which the sender is told" input name="reason" value=(reason) maxlength="200" required; }
            button { "Refund" }
        })) }
    }
}

pub async fn carry_out(
    form: Form<'_>,
    caller: &Caller,
    payment: &IncomingPayment,
) -> Reply<Response> {
    let (api, [id, _, amount, reason]) = (
        form.api,
        form.posted.read(["payment", "key", "amount", "reason"])?,
    );
    if payment.id.as_deref() != Some(id) {
        return Err(ErrorCode::NotFound.because("that entry is of another payment; open it again"));
    }
    let again = filled(payment, amount, reason);
    let (act, request) = match read(api, [id, amount, reason], &payment.entry.asset) {
        Ok(read) => read,
        Err(error) => return Ok(form.not_done(error, again).await),
    };
    let pay = |key: String| async move {
        (api.remittances
            .refund(&caller.token, &key, id, &request, REPLY_TIME))
        .await
    };
    pay_once(form, caller, &act, is_any(&payment.refundable), again, pay).await
}

/// Has `pay` make a refund under the key of that `act`. `again` is the form with what was typed into it.
pub async fn pay_once<F: Future<Output = Reply<Payment>>>(
    form: Form<'_>,
    caller: &Caller,
    act: &Act,
    is_room: bool,
    again: Markup,
    pay: impl FnOnce(String) -> F,
) -> Reply<Response> {
    let Keyed { posted, is_repeat } = act.choose_key(form.api, caller, form.posted).await?;
    let form = Form {
        posted: &posted,
        ..form
    };
    Ok(match pay(posted.get("key").into()).await {
        Ok(refund) if refund.status == PaymentStatus::Expired => {
            let verdict = html! {
                p.verdict.bad role="alert" { strong { "The refund has expired." } " No money moved, and you can make it again." }
            };
            form.say(verdict, again).await
        }
        Ok(refund) if !is_repeat => Form {
            back: format!("/office/payments/{}", refund.id),
            ..form
        }
        .done(),
        Ok(_) => act.show_repeat(&form, is_room).await?,
        Err(error) => match (error.code, is_repeat) {
            (ErrorCode::KeyReused, _) | (ErrorCode::Held | ErrorCode::Declined, true) => {
                act.show_repeat(&form, is_room).await?
            }
            _ => form.not_done(error, again).await,
        },
    })
}

fn read(api: &Api, [id, amount, reason]: [&str; 3], asset: &str) -> Reply<(Act, RefundRequest)> {
    let amount = read_amount(amount, asset, api.books.assets())?;
    let act = Act::Refund {
        payment: id.into(),
        units: api.books.assets().parse(&amount, asset)?.units,
    };
    let request = RefundRequest {
        amount: Some(amount),
        reason: Some(read_required("a reason", reason)?),
        ..RefundRequest::default()
    };
    Ok((act, request))
}
