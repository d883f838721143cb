//! Reloading the answer to a form must do nothing, though the browser then posts that form again.
//!
//! A form that is done gets a redirect. One that is refused or undecided gets a page, and might be carried out if it came again
//! later. So that page comes with a cookie that names the very request, which is then turned away. As the browser keeps that
//! note, it holds at a twin and after a restart too.

use std::cell::Cell;

use axum::http::header::{COOKIE, SET_COOKIE};
use axum::http::{HeaderMap, HeaderValue, Uri};
use axum::response::Response;
use maud::{Markup, html};
use sha2::{Digest, Sha256};

tokio::task_local! {
    /// The cookie for the form that this task has read.
    static NOTE: Cell<Option<HeaderValue>>;
}

/// A field that tells one showing of a form from the next, so that a person can send the same again on purpose.
pub const SHOWING: &str = "showing";

pub fn showing() -> Markup {
    html! { input type="hidden" name=(SHOWING) value=(hex::encode(rand::random::<[u8; 8]>())); }
}

/// Whether the browser has had no page for this very form yet. It must be asked within [`noting`].
pub fn is_new(uri: &Uri, headers: &HeaderMap, body: &[u8]) -> bool {
    let digest = Sha256::new_with_prefix(format!("{uri} ")).chain_update(body);
    let cookie = format!("sent-{}=1", hex::encode(&digest.finalize()[..8]));
    let note = format!("{cookie}; Path={}; HttpOnly; SameSite=Lax", uri.path());
    NOTE.with(|it| it.set(note.try_into().ok()));
    let mut lines = (headers.get_all(COOKIE).iter()).filter_map(|it| it.to_str().ok());
    !lines.any(|line| line.split(';').any(|it| it.trim() == cookie))
}

/// Gives a form's answer its cookie, whichever handler or error has made that answer.
pub async fn noting(answering: impl Future<Output = Response>) -> Response {
    let noted = async {
        let mut response = answering.await;
        if let Some(note) = NOTE
            .with(Cell::take)
            .filter(|_| !response.status().is_redirection())
        {
            response.headers_mut().append(SET_COOKIE, note);
        }
        response
    };
    NOTE.scope(Cell::new(None), noted).await
}

pub fn verdict() -> Markup {
    html! { p.verdict role="status" {
        strong { "Nothing was sent again." } " That form has had its answer. To see how things stand, or to try once more, open its page anew."
    } }
}
