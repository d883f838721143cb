//! What the back office says after a form. It tells three outcomes apart: done, refused, and not decided yet.

mod reloads;
pub mod waiting;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{FromRequest, RawForm, Request};
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use maud::{Markup, html};
use serde_json::Value;

use self::reloads::{SHOWING, showing};
use super::layout::{problem, show, undecided};
use super::state::Api;
use crate::error::{ApiError, ErrorCode};

pub fn is_posted(request: &Request) -> bool {
    request.method() == Method::POST && request.uri().path().starts_with("/office/")
}

/// A double click makes the browser drop its first request. That one still runs to its end, so that it leaves nothing
/// half done for the second to trip over, and the audit log has its outcome.
pub async fn finish(answering: impl Future<Output = Response> + Send + 'static) -> Response {
    match tokio::spawn(reloads::noting(answering)).await {
        Ok(response) => response,
        Err(_) => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
    }
}

/// What the audit log keeps of a form: its fields as they were typed, with no escapes that could hide a phone number from an
/// erasure. The field `search` only says which list to go back to, and may name anybody, so it is left out.
pub fn as_logged(body: &[u8]) -> Value {
    Value::from_iter(
        form_urlencoded::parse(body).filter(|(name, _)| name != "search" && name != SHOWING),
    )
}

/// The fields of a form that was posted.
pub struct Posted(BTreeMap<String, String>);

/// No handler can read a form in another way, so none carries out one that a reload has sent.
impl FromRequest<Arc<Api>> for Posted {
    type Rejection = Response;
    async fn from_request(request: Request, api: &Arc<Api>) -> Result<Posted, Response> {
        let bad = |why: &str| ErrorCode::BadRequest.because(why).into_response();
        let (uri, headers) = (request.uri().clone(), request.headers().clone());
        let body = RawForm::from_request(request, api).await;
        let RawForm(body) = body.map_err(|error| bad(&error.body_text()))?;
        if !reloads::is_new(&uri, &headers, &body) {
            return Err(show(api, "Back office", reloads::verdict(), None).await);
        }
        let mut pairs = Vec::from_iter(form_urlencoded::parse(&body).into_owned());
        pairs.retain(|(name, _)| name != SHOWING);
        let (count, fields) = (pairs.len(), BTreeMap::from_iter(pairs));
        if fields.len() < count {
            return Err(bad("a field of the form is given twice"));
        }
        Ok(Posted(fields))
    }
}

impl Posted {
    /// The form must have these fields, and no others.
    pub fn read<const N: usize>(&self, names: [&str; N]) -> Result<[&str; N], ApiError> {
        if self.0.len() != N || names.iter().any(|name| !self.0.contains_key(*name)) {
            let names = names.join(", ");
            return Err(ErrorCode::BadRequest.because(format!("the form's fields are {names}")));
        }
        Ok(names.map(|name| self.0[name].as_str()))
    }

    /// Empty if there is no such field.
    pub fn get(&self, name: &str) -> &str {
        self.0.get(name).map_or("", String::as_str)
    }

    pub fn with(&self, name: &str, value: &str) -> Posted {
        let mut fields = self.0.clone();
        fields.insert(name.into(), value.into());
        Posted(fields)
    }

    /// A button that posts these fields to the same address.
    pub fn button(&self, text: &str) -> Markup {
        posting(
            None,
            html! {
                @for (name, value) in &self.0 { input type="hidden" name=(name) value=(value); }
                button { (text) }
            },
        )
    }
}

/// Every form that changes anything. Without an `action` it goes to its page's address. `style.css` keeps the second half of a
/// double click off it, and it is `hidden` until that has arrived. `reloads` keeps a browser from sending it again.
///
/// After Back or Reload, a browser would put what was typed earlier beside the hidden fields of a newer page, and so make an old
/// choice look as if it had been made from there. `autocomplete` forbids that.
pub fn posting(action: Option<String>, fields: Markup) -> Markup {
    html! { form method="post" action=[action] autocomplete="off" hidden { (fields) (showing()) } }
}

/// The form of a `page`, and the address to which its user goes `back`.
pub struct Form<'a> {
    pub api: &'a Api,
    pub page: &'static str,
    pub back: String,
    pub posted: &'a Posted,
    /// What it is about, unless its fields say that. Every answer shows it.
    pub subject: Markup,
}

impl Form<'_> {
    /// For a form into which nothing is typed.
    pub async fn saved(&self, outcome: Result<(), ApiError>) -> Response {
        self.saved_or(outcome, html! {}).await
    }

    /// A refusal is shown above `filled`, which is the form with what was typed into it.
    pub async fn saved_or(&self, outcome: Result<(), ApiError>, filled: Markup) -> Response {
        match outcome {
            Ok(()) => self.done(),
            Err(error) => self.not_done(error, filled).await,
        }
    }

    /// It redirects, so that reloading does nothing twice.
    pub fn done(&self) -> Response {
        Redirect::to(&self.back).into_response()
    }

    pub async fn not_done(&self, error: ApiError, filled: Markup) -> Response {
        let again = self.posted.button("Send it again");
        let (verdict, form) = if error.code == ErrorCode::Held {
            let review = html! { a href="/office/reviews" { "review" } };
            (
                html! { p.verdict role="status" { "Nothing is paid yet, because of a " (review) ": " (error.message) "." } },
                again,
            )
        } else if error.code.leaves_open() {
            (undecided(&error), again)
        } else {
            (problem(&error), filled)
        };
        (
            Extension(error.clone()),
            self.answer(verdict, form, Some(error)).await,
        )
            .into_response()
    }

    /// Shows `verdict`, and last the `form` with which to go on.
    pub async fn say(&self, verdict: Markup, form: Markup) -> Response {
        self.answer(verdict, form, None).await
    }

    async fn answer(&self, verdict: Markup, form: Markup, error: Option<ApiError>) -> Response {
        let body = html! { (verdict) (self.subject) (form) p { a href=(self.back) { "Back" } } };
        show(self.api, self.page, body, error).await
    }
}
