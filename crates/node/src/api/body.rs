//! Reading a request's body, within bounds of size, time and memory.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequest, Request};
use axum::http::header::CONTENT_TYPE;
use http_body_util::BodyExt;
use hyper::body::Body;
use serde::de::DeserializeOwned;
use trellis_client::api::{ErrorCode, MAX_BODY_BYTES};

use super::access::Permit;
use super::budget::Budget;
use super::clients::Client;
use super::context::Api;
use super::failure::Failure;
use super::media::{BYTES, JSON};

const BODY_TIME: Duration = Duration::from_secs(10);

/// A request's whole body.
pub(crate) struct Upload {
    pub bytes: Vec<u8>,
    /// [`JSON`] or [`BYTES`].
    pub media_type: &'static str,
}

impl Upload {
    pub fn json<T: DeserializeOwned>(self) -> Result<T, Failure> {
        if self.media_type != JSON {
            return Err(unsupported());
        }
        let unreadable = |error| {
            Failure::new(
                ErrorCode::BadRequest,
                format!("the body is not as documented: {error}"),
            )
        };
        // Serde would also take a struct's fields as a bare list, which is no form that the API promises to keep.
        if !self.bytes.trim_ascii_start().starts_with(b"{") {
            return Err(unreadable("expected an object".into()));
        }
        serde_json::from_slice(&self.bytes).map_err(|error| unreadable(error.to_string()))
    }
}

impl FromRequest<Arc<Api>> for Upload {
    type Rejection = Failure;

    async fn from_request(request: Request, api: &Arc<Api>) -> Result<Upload, Failure> {
        let declared = request
            .headers()
            .get(CONTENT_TYPE)
            .and_then(|value| value.to_str().ok()?.split(';').next());
        let is_declared = |known: &&str| {
            declared.is_some_and(|declared| declared.trim().eq_ignore_ascii_case(known))
        };
        let media_type = [JSON, BYTES]
            .into_iter()
            .find(is_declared)
            .ok_or_else(unsupported)?;
        let slow = |_| {
            Failure::new(
                ErrorCode::TooSlow,
                "the body took more than ten seconds to arrive; send it again",
            )
        };
        let permit = request.extensions().get::<Permit>();
        let client = permit.and_then(Permit::client).cloned();
        let reading = read(request.into_body(), client.as_deref(), &api.uploads);
        let bytes = tokio::time::timeout(BODY_TIME, reading)
            .await
            .map_err(slow)??;
        Ok(Upload { bytes, media_type })
    }
}

async fn read(
    mut body: axum::body::Body,
    client: Option<&Client>,
    budget: &Budget,
) -> Result<Vec<u8>, Failure> {
    let (mut bytes, mut share) = (Vec::new(), budget.take(0)?);
    let mut own_share = client.map(|client| client.uploads.take(0)).transpose()?;
    while bytes.len() as u64 + body.size_hint().lower().min(u32::MAX.into())
        <= MAX_BODY_BYTES as u64
    {
        let Some(frame) = body.frame().await else {
            client.inspect(|client| client.charge_bytes(bytes.len()));
            return Ok(bytes);
        };
        let frame = frame.map_err(|_| {
            Failure::new(ErrorCode::BadRequest, "the body broke off; send it again")
        })?;
        if let Some(data) = frame.data_ref() {
            if let Some((client, own_share)) = client.zip(own_share.as_mut()) {
                let taken = client.uploads.take(data.len());
                own_share.merge(taken.map_err(|_| client.refuse_as_busy())?);
                client.read_limit.exempt(data.len());
            }
            share.merge(budget.take(data.len())?);
            bytes.extend_from_slice(data);
        }
    }
    Err(Failure::new(
        ErrorCode::TooLarge,
        format!("the body is over {MAX_BODY_BYTES} bytes; send it in parts"),
    ))
}

fn unsupported() -> Failure {
    let message = format!("set Content-Type to {JSON}, or to {BYTES} where the route takes that");
    Failure::new(ErrorCode::UnsupportedMediaType, message)
}
