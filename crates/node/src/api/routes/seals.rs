//! A ledger's seals, at once or as soon as they would prove it.

use std::time::Duration;

use axum::response::Response;
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};
use trellis_client::api::{MAX_WAIT_MS, SealedHeader};
use trellis_ledger::Header;
use utoipa::IntoParams;

use crate::api::context::Context;
use crate::api::failure::{Failure, InPath, InQuery};
use crate::handle::View;
use crate::recent_seals::{KEPT_LEDGERS, RecentSeals};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SealsQuery {
    /// Whether the node is to ask its peers for their seals too. The reply does not wait for those, so ask again.
    gather: Option<bool>,
    /// The firm that you rely on. With it the reply also has early seals, and may lack seals that the proof does not need.
    firm: Option<String>,
    /// How long the node may wait for the ledger, and then for signers that would convince `firm`. At most 60,000. It stops
    /// waiting once it has those on a later ledger.
    wait_ms: Option<u64>,
}

/// A header with the seals that the node holds
#[utoipa::path(get, path = "/v1/ledgers/{sequence}/seals", tag = "ledgers", params(("sequence" = u64, Path), SealsQuery),
    responses((status = 200, description = "The header and its seals", body = SealedHeader)))]
pub(super) async fn seals(
    api: Context,
    InPath(sequence): InPath<u64>,
    InQuery(query): InQuery<SealsQuery>,
) -> Result<Response, Failure> {
    let wait = Duration::from_millis(query.wait_ms.unwrap_or(0).min(MAX_WAIT_MS));
    let (deadline, mut views) = (Instant::now() + wait, api.handle.view().clone());
    let closed = views.wait_for(|view| view.tip.sequence >= sequence || !view.serving);
    _ = timeout_at(deadline, closed).await;
    let view = api.served().await?;
    let header = header_of(&api, &view, sequence).await?;
    if let Some(before) = sequence
        .checked_sub(1)
        .filter(|_| query.gather == Some(true))
    {
        let view = view.clone();
        let roster = api.work(move |api| api.roster_after(&view, before)).await?;
        api.handle.request_seals(sequence, roster).await?;
    }
    let mut reply = SealedHeader {
        as_of: view.tip.sequence,
        header,
        seals: Vec::new(),
        early_seals: Vec::new(),
    };
    let mut is_proved = false;
    if let Some(firm) = &query.firm {
        let recent = await_signers(&api, &view, &reply.header, firm, deadline).await;
        is_proved = (view.roster).convinces(firm, &recent.signers_of(&reply.header, &view.roster));
        reply.seals = recent.seals(&reply.header);
        reply.early_seals = recent.early_seals(&reply.header);
    }
    if !is_proved {
        let held = api.seals(sequence).await?;
        (reply.as_of, reply.seals) = (held.sequence, held.value);
    }
    api.download_json(reply.as_of, &reply)
}

async fn header_of(api: &Context, view: &View, sequence: u64) -> Result<Header, Failure> {
    if sequence == view.tip.sequence {
        return Ok(view.tip.clone());
    }
    let view = view.clone();
    api.work(move |api| api.header(&view, sequence)).await
}

/// It goes by who claims to have signed. A reader that finds a bad signature asks again.
async fn await_signers(
    api: &Context,
    view: &View,
    header: &Header,
    firm: &str,
    deadline: Instant,
) -> RecentSeals {
    let (sequence, roster) = (header.sequence, &view.roster);
    let is_over = |recent: &RecentSeals| {
        let tip = api.handle.view().borrow().tip.sequence;
        tip > sequence + KEPT_LEDGERS
            || roster.convinces(firm, &recent.signers_of(header, roster))
            || (sequence + 1..=tip).any(|it| roster.convinces(firm, &recent.signers(it, roster)))
    };
    RecentSeals::until(api.handle.recent_seals(), deadline, is_over).await
}
