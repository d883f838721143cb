//! The stream of ledgers. It reads from the log only as fast as the client does, so a slow client misses nothing.
//! What it has read ahead counts against the budget for long replies.

use std::convert::Infallible;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use serde::Deserialize;
use trellis_client::api::LedgerInfo;
use trellis_net::holding;
use utoipa::IntoParams;

use crate::api::access::Permit;
use crate::api::context::Context;
use crate::api::failure::{Failure, InQuery};
use crate::api::media::{Accepts, LINES, UNBUFFERED, push_line};
use crate::handle::Unavailable;

const HEARTBEAT: Duration = Duration::from_secs(5);
const LEDGERS_AT_ONCE: usize = 16;
/// What the HTTP library needs to queue some lines, however short they are.
const CHUNK_OVERHEAD_BYTES: usize = 256;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Start {
    /// The first ledger to send. By default the newest.
    from: Option<u64>,
}

/// Follow the ledgers
///
/// One line for each ledger, in order and without gaps, and an empty line after five seconds without one. It ends if the
/// node stops serving or the token is revoked; open it again, at any node, from the next ledger that you need.
#[utoipa::path(get, path = "/v1/ledgers/stream", tag = "ledgers", params(Start),
    responses((status = 200, description = "Endless", content((LedgerInfo = "application/x-ndjson"), (String = "text/plain")))))]
pub(super) async fn stream_ledgers(
    api: Context,
    Extension(permit): Extension<Permit>,
    InQuery(start): InQuery<Start>,
    accepts: Accepts,
) -> Result<Response, Failure> {
    let from = start.from.unwrap_or(api.served().await?.tip.sequence);
    let lines = stream::unfold((api, permit, from), async |(api, permit, next)| {
        permit.keep_connection();
        let (mut lines, next) = lines_from(&api, next).await.ok()?;
        lines.shrink_to_fit();
        let share = api
            .room_to_stream(CHUNK_OVERHEAD_BYTES + lines.len())
            .ok()?;
        let lines = holding(lines.into(), share);
        (!permit.has_lapsed()).then_some((Ok::<_, Infallible>(lines), (api, permit, next)))
    });
    Ok((
        [(CONTENT_TYPE, accepts.or_plain_text(LINES))],
        [(CACHE_CONTROL, "no-store")],
        UNBUFFERED,
        Body::from_stream(lines),
    )
        .into_response())
}

/// Some lines, and the ledger that comes after them.
async fn lines_from(api: &Context, next: u64) -> Result<(Vec<u8>, u64), Failure> {
    let mut views = api.handle.view().clone();
    let closed = async {
        views
            .wait_for(|view| view.tip.sequence >= next)
            .await
            .map_err(|_| Unavailable::Stopped)
            .map(drop)
    };
    tokio::time::timeout(HEARTBEAT, closed)
        .await
        .unwrap_or(Ok(()))?;
    let view = api.served().await?;
    let as_of = view.tip.sequence;
    let headers = match next.cmp(&as_of) {
        std::cmp::Ordering::Greater => return Ok((b"\n".into(), next)),
        std::cmp::Ordering::Equal => vec![view.tip],
        std::cmp::Ordering::Less => {
            let sequences = (next..=as_of).take(LEDGERS_AT_ONCE);
            if let Some(client) = api.client() {
                client.wait_and_charge(1).await;
            }
            api.clone()
                .allowing_debt()
                .work(move |api| {
                    sequences
                        .map(|sequence| api.header(&view, sequence))
                        .collect()
                })
                .await?
        }
    };
    let (mut lines, after) = (Vec::new(), next + headers.len() as u64);
    for header in headers {
        push_line(
            &mut lines,
            &LedgerInfo {
                as_of,
                hash: header.hash(),
                header,
            },
        );
    }
    Ok((lines, after))
}
