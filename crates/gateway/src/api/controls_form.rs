//! Blocking and limiting a customer from its page, without undoing what a colleague has done since that was shown.

use axum::response::Response;
use maud::{Markup, html};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::extract::{Caller, InPath};
use super::fields::{read_bool, read_limits};
use super::forms::{Form, Posted, posting};
use super::layout::money;
use super::state::{Api, Shared, find};
use crate::config::Scope;
use crate::error::{ErrorCode, Reply};
use crate::model::{Controls, Customer};

/// A customer's controls, as a page has shown them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Shown {
    #[serde(flatten)]
    pub controls: Controls,
    /// The ledger that last changed them. It tells a new block from one that has been ended.
    changed: Option<u64>,
    /// One has been asked for, and no ledger has recorded it yet.
    #[serde(skip)]
    is_block_waiting: bool,
}

impl Shown {
    pub async fn now(api: &Api, id: &str) -> Reply<Shown> {
        let (_, row) = api.books.existing_customer(id).await?;
        Ok(Shown {
            controls: api.books.show_controls(&row.controls),
            changed: Some(row.controls_changed),
            is_block_waiting: api.books.is_block_waiting(&row.profile.id).await?,
        })
    }

    pub fn is_blocked(&self) -> bool {
        self.controls.blocked || self.is_block_waiting
    }

    pub fn standing(&self, customer: &Customer) -> Markup {
        html! { strong {
            bdi { (customer.name.as_ref().unwrap_or(&customer.id)) }
            @if self.controls.blocked { " is blocked." }
            @else if self.is_block_waiting { " is being blocked. They can pay nothing, and the next ledger will record the block." }
            @else { " is not blocked." }
        } }
    }

    pub fn limits(&self) -> String {
        let limits = self.controls.daily_limits.iter();
        Vec::from_iter(limits.map(|(asset, amount)| money(amount, asset))).join(", ")
    }

    /// It is refused unless the customer's controls are still these.
    pub fn form(&self, id: &str, blocked: bool, limits: &str) -> Markup {
        html! { div.fields { (posting(Some(format!("/office/customers/{id}/controls")), html! {
            label { "Payments" select name="blocked" {
                option value="false" { "allowed" }
                option value="true" selected[blocked] { "blocked" }
            } }
            label { "Their own daily limits" input name="daily_limits" placeholder="500 USD, 60,000 KES" value=(limits); }
            input type="hidden" name="shown" value=(json!(self).to_string());
            button { "Save" }
        })) } }
    }
}

pub async fn save(
    api: Shared,
    caller: Caller,
    InPath(name): InPath<String>,
    posted: Posted,
) -> Reply<Response> {
    caller.needs(Scope::Office)?;
    caller.needs(Scope::Review)?;
    let customer = find(&api, &name).await?;
    let [blocked, typed_limits, shown] = posted.read(["blocked", "daily_limits", "shown"])?;
    let shown: Shown =
        serde_json::from_str(shown).map_err(|error| ErrorCode::BadRequest.because(error))?;
    let (id, blocked) = (&customer.id, read_bool(blocked)?);
    let save = async {
        let daily_limits = read_limits(typed_limits, api.books.assets())?;
        let wanted = Controls {
            blocked,
            daily_limits,
        };
        let changed = Shown::now(&api, id).await?.changed;
        // A page that is out of date can only confirm what holds already, as the second half of a double click does.
        let expected = if shown.changed.or(changed) == changed {
            &shown.controls
        } else {
            &wanted
        };
        (api.orders)
            .set_controls(&caller.token, id, &wanted, Some(expected))
            .await
    };
    let outcome = save.await;
    let is_stale = (outcome.as_ref()).is_err_and(|it| it.code == ErrorCode::AlreadyDecided);
    let present = if is_stale {
        Shown::now(&api, id).await?
    } else {
        shown.clone()
    };
    // A block is owed from the moment it is asked for, so it can hold though the rest of its form came too late.
    let is_blocked_anyway = is_stale && blocked && present.is_blocked() && !shown.controls.blocked;
    // Saving again must keep a block, whether this form or a colleague has asked for it, and limits that the form left alone.
    let blocked = blocked || is_stale && present.is_blocked();
    let typed_limits = match typed_limits == shown.limits() {
        true => present.limits(),
        false => typed_limits.into(),
    };
    let filled = html! {
        p { (present.standing(&customer)) @if !present.controls.daily_limits.is_empty() { " Their limits are " (present.limits()) "." } }
        (present.form(id, blocked, &typed_limits))
    };
    let form = Form {
        api: &api,
        page: "customers",
        back: format!("/office/customers?customer={id}"),
        posted: &posted,
        subject: html! {},
    };
    if is_blocked_anyway {
        let verdict = html! {
            p.verdict role="status" { strong { "The block holds." } " Someone has changed this customer's controls since the page was opened, so your limits were not saved. Check them, and save again." }
        };
        return Ok(form.say(verdict, filled).await);
    }
    Ok(form.saved_or(outcome, filled).await)
}
