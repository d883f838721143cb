//! Reading a request's body, within bounds of size, time and memory.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequest, Request};
use axum::http::header::CONTENT_TYPE;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use serde::de::DeserializeOwned;
use trellis_client::api::{ErrorCode, MAX_BODY_BYTES};
use trellis_net::holding;

use super::access::Permit;
use super::budget::{Budgets, Share};
use super::clients::Client;
use super::context::Api;
use super::failure::Failure;
use super::media::{BYTES, JSON};

const BODY_TIME: Duration = Duration::from_secs(10);

/// A request's whole body. It counts against the budget for uploads for as long as it is in memory.
pub(crate) struct Upload {
    pub bytes: Bytes,
    /// [`JSON`] or [`BYTES`].
    pub media_type: &'static str,
    /// Whatever is decoded from the body, and outlasts it, must keep this.
    pub share: Arc<Share>,
}

impl Upload {
    pub fn json<T: DeserializeOwned>(&self) -> Result<T, Failure> {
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
        let reading = read(request.into_body(), client.as_deref(), &api.budgets);
        let (bytes, share) = tokio::time::timeout(BODY_TIME, reading)
            .await
            .map_err(slow)??;
        Ok(Upload {
            bytes,
            media_type,
            share,
        })
    }
}

async fn read(
    mut body: axum::body::Body,
    client: Option<&Client>,
    budgets: &Budgets,
) -> Result<(Bytes, Arc<Share>), Failure> {
    let (mut bytes, mut share) = (Vec::new(), budgets.upload(client, 0)?);
    while bytes.len() as u64 + body.size_hint().lower().min(u32::MAX.into())
        <= MAX_BODY_BYTES as u64
    {
        let Some(frame) = body.frame().await else {
            client.inspect(|client| client.charge_bytes(bytes.len()));
            let share = Arc::new(share);
            return Ok((holding(bytes.into(), share.clone()), share));
        };
        let frame = frame.map_err(|_| {
            Failure::new(ErrorCode::BadRequest, "the body broke off; send it again")
        })?;
        if let Some(data) = frame.data_ref() {
            share.merge(budgets.upload(client, data.len())?);
            client.inspect(|client| client.read_limit.exempt(data.len()));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Metrics;
    use crate::api::budget::UPLOAD_BYTES;
    use crate::api::clients::Clients;
    use crate::api_config::{ApiClient, Tokens};
    use sha2::{Digest, Sha256};

    #[tokio::test]
    async fn a_body_counts_against_its_clients_half_for_as_long_as_any_of_it_is_kept() {
        let entry = |name: &str| ApiClient {
            name: name.into(),
            token_sha256: trellis_ledger::Hash(Sha256::digest(name).into()),
            requests_per_s: 1_000.try_into().unwrap(),
        };
        let tokens = Tokens::Required(vec![entry("hog"), entry("other")]);
        let clients = Clients::new(&tokens, &Metrics::new());
        let send = async |token| {
            let (body, client) = (vec![0; MAX_BODY_BYTES].into(), clients.find(token));
            let read = read(body, client.as_deref(), &clients.budgets).await;
            read.ok().map(|(bytes, _)| bytes.slice(..1))
        };
        let mut kept = Vec::new();
        for _ in 0..UPLOAD_BYTES / 2 / MAX_BODY_BYTES {
            kept.push(send("hog").await.unwrap());
        }
        assert!(send("hog").await.is_none() && send("other").await.is_some());
        kept.pop();
        assert!(send("hog").await.is_some());
    }
}
