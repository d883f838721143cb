//! The media types of requests and replies.

use std::convert::Infallible;

use axum::extract::FromRequestParts;
use axum::http::header::{ACCEPT, ACCEPT_ENCODING, HeaderValue};
use axum::http::request::Parts;
use trellis_client::api::PACKED_CODING;

pub(crate) const JSON: &str = "application/json";
pub(crate) const BYTES: &str = "application/octet-stream";
/// One JSON value on each line.
pub(crate) const LINES: &str = "application/x-ndjson";

/// What a client takes. Generated clients know only the commonest media types, so whatever is text can be had as that.
pub(crate) struct Accepts {
    only_plain_text: bool,
    pub can_unpack: bool,
}

impl<S: Sync> FromRequestParts<S> for Accepts {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Accepts, Infallible> {
        let only_plain_text = parts
            .headers
            .get(ACCEPT)
            .is_some_and(|types| types == "text/plain");
        let can_unpack = (parts.headers.get(ACCEPT_ENCODING)).is_some_and(|it| it == PACKED_CODING);
        Ok(Accepts {
            only_plain_text,
            can_unpack,
        })
    }
}

impl Accepts {
    pub fn or_plain_text(&self, media_type: &'static str) -> HeaderValue {
        HeaderValue::from_static(if self.only_plain_text {
            "text/plain; charset=utf-8"
        } else {
            media_type
        })
    }
}

/// Adds `item` as one line of JSON.
pub(crate) fn push_line(lines: &mut Vec<u8>, item: &impl serde::Serialize) {
    serde_json::to_writer(&mut *lines, item).expect("the API's types have only strings for keys");
    lines.push(b'\n');
}

/// For a reply that comes line by line. Without this header, nginx holds the lines back until its buffer is full.
pub(crate) const UNBUFFERED: [(&str, &str); 1] = [("x-accel-buffering", "no")];
