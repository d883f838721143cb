//! The pages on which staff download statements and replay webhooks.

use std::sync::Arc;

use axum::Router;
use axum::http::Uri;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use maud::html;
use serde::Deserialize;
use serde_json::Value;

use super::extract::{Caller, InQuery};
use super::forms::{Posted, posting};
use super::layout::{count, filled, money, older, problem, show, table, time};
use super::parameters::taking;
use super::records::statement_file;
use super::state::{Api, Shared, seek};
use crate::books::ReplayRequest;
use crate::clock::now_ms;
use crate::config::Scope;
use crate::error::{ApiError, ErrorCode};
use crate::model::Day;

const ROWS: usize = 50;

type Reply = Result<Response, ApiError>;

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route(
            "/office/statements",
            taking(
                &["customer", "asset", "first_day", "last_day"],
                get(statements),
            ),
        )
        .route(
            "/office/webhooks",
            taking(&["cursor", "replayed"], get(webhooks)),
        )
        .route("/office/webhooks/replay", post(replay))
}

#[derive(Deserialize)]
struct StatementForm {
    customer: Option<String>,
    asset: Option<String>,
    #[serde(default = "Day::today")]
    first_day: Day,
    #[serde(default = "Day::today")]
    last_day: Day,
}

/// The form comes back only if there is no statement to download.
async fn statements(api: Shared, caller: Caller, uri: Uri) -> Reply {
    caller.needs(Scope::Office)?;
    let form: StatementForm = filled(&uri)?;
    let download =
        async |name: &str| statement_file(&api, seek(&api, name).await?, filled(&uri)?).await;
    let error = match form.asset.as_ref().and(form.customer.as_ref()) {
        Some(name) => match download(name).await {
            Ok(file) => return Ok(file),
            Err(error) => Some(error),
        },
        None => None,
    };
    let body = html! {
        p { "A customer's opening balance, entries and closing balance, as an ISO 20022 camt.053 file for an accounting program." }
        form.fields {
            label { "Customer's id or phone" input name="customer" value=[&form.customer] required; }
            label { "Asset" select name="asset" {
                @for code in api.books.assets().codes() { option selected[form.asset.as_ref() == Some(&code)] { (code) } }
            } }
            div.days {
                label { "First day (UTC)" input type="date" name="first_day" value=(form.first_day) required; }
                label { "Last day (UTC)" input type="date" name="last_day" value=(form.last_day) required; }
            }
            button { "Download" }
        }
        @if let Some(error) = &error { (problem(error)) }
    };
    Ok(show(&api, "statements", body, error).await)
}

#[derive(Deserialize)]
struct WebhooksView {
    cursor: Option<String>,
    replayed: Option<u64>,
}

async fn webhooks(api: Shared, caller: Caller, uri: Uri) -> Reply {
    caller.needs(Scope::Office)?;
    let view: WebhooksView = filled(&uri)?;
    let found = api
        .books
        .taken_webhooks(view.cursor.as_deref(), ROWS)
        .await?;
    let body = html! {
        p { "The webhooks that your back end has taken in the last 30 days. A replay delivers the same body under the same id." }
        @if view.replayed == Some(0) {
            p.verdict role="status" { "That webhook has already been replayed since its page was shown, so nothing more was asked for." }
        } @else if let Some(number) = view.replayed {
            p.verdict.good role="status" { (count(number, "webhook")) " will be delivered again." }
        }
        @if found.webhooks.is_empty() {
            p.verdict { "There are none." }
        } @else {
            (table("The last to be taken come first", 5, &["Taken (UTC)", "Type", "Customer", "Amount", "Replay"], html! {
                @for webhook in &found.webhooks {
                    @let data = |field: &str| webhook.body["data"][field].as_str();
                    tr {
                        th scope="row" { (time(webhook.taken_ms)) }
                        td { (webhook.body["type"].as_str().unwrap_or_default()) }
                        td { (data("customer").or(data("from")).unwrap_or_default()) }
                        td { (amount_of(&webhook.body)) }
                        td { (posting(None, html! {
                            input type="hidden" name="webhook" value=(webhook.id);
                            input type="hidden" name="taken_ms" value=(webhook.taken_ms);
                            input type="hidden" name="shown_ms" value=(now_ms());
                            button formaction={ "/office/webhooks/replay?id=" (webhook.id) } { "This one" }
                            button formaction={ "/office/webhooks/replay?since_ms=" (webhook.taken_ms) } { "This and all later" }
                        })) }
                    }
                }
            }))
            (older(&Uri::default(), found.next.as_deref()))
        }
    };
    Ok(show(&api, "webhooks", body, None).await)
}

/// What has moved, for the events whose `amount` is only what was reserved or ordered.
fn amount_of(event: &Value) -> String {
    let data = &event["data"];
    let moved = match event["type"].as_str() {
        Some("hold.captured") => data["payment"]["amount"].as_str(),
        Some("payout.completed" | "payout.cancelled" | "payout.paused") => {
            data["paid_amount"].as_str()
        }
        _ => None,
    };
    let amount = moved
        .or(data["amount"].as_str())
        .zip(data["asset"].as_str());
    amount
        .map(|(amount, asset)| money(amount, asset))
        .unwrap_or_default()
}

/// Its form names the row that it was in, so that the second half of a double click replays nothing.
async fn replay(
    api: Shared,
    caller: Caller,
    InQuery(request): InQuery<ReplayRequest>,
    posted: Result<Posted, Response>,
) -> Reply {
    caller.needs(Scope::Office)?;
    let posted = match posted {
        Ok(posted) => posted,
        Err(answer) => return Ok(answer),
    };
    let [id, taken_ms, shown_ms] = ["webhook", "taken_ms", "shown_ms"].map(|it| posted.get(it));
    let time =
        |text: &str| (text.parse::<u64>()).map_err(|error| ErrorCode::BadRequest.because(error));
    let is_repeated = match request.since_ms {
        Some(since_ms) => {
            api.books
                .were_all_replayed(since_ms, time(shown_ms)?)
                .await?
        }
        None => true,
    };
    let number = match is_repeated && api.books.was_replayed_since(id, time(taken_ms)?).await? {
        true => 0,
        false => api.books.replay(&request, now_ms()).await?.count,
    };
    Ok(Redirect::to(&format!("/office/webhooks?replayed={number}")).into_response())
}
