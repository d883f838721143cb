//! The network: its identity, rules and assets.

use axum::Json;
use axum::response::Response;
use serde::Deserialize;
use trellis_client::api::{Amount, AssetInfo, ErrorCode, Network, RulebookReply};
use trellis_ledger::trust::SealedRulebook;
use trellis_ledger::{Rulebook, encode};
use utoipa::IntoParams;

use super::RawBytes;
use crate::api::context::Context;
use crate::api::failure::{Failure, InPath, InQuery};
use crate::api::media::BYTES;
use crate::api::seals::{enough_seals, own_firm};

/// What a wallet needs before it signs
#[utoipa::path(get, path = "/v1/network", tag = "network",
    responses((status = 200, description = "The network's identity, charter and assets", body = Network)))]
pub(super) async fn network(api: Context) -> Result<Json<Network>, Failure> {
    let supplies = api.handle.supplies().await?;
    let rulebook = supplies.rulebook;
    let assets = (0..).zip(&rulebook.assets).zip(supplies.value);
    let assets = assets.map(|((id, asset), supply)| AssetInfo {
        id,
        code: asset.code.clone(),
        decimals: asset.decimals,
        issuer: (&asset.issuer).into(),
        supply: Amount(supply),
    });
    Ok(Json(Network {
        as_of: supplies.sequence,
        close_time_ms: supplies.close_time_ms,
        network: api.network,
        name: api.genesis.name.clone(),
        charter: rulebook.charter.clone(),
        assets: assets.collect(),
        junk: rulebook.junk.clone(),
        last_decision: supplies.last_decision,
    }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct RulebookQuery {
    /// The firm whose quorum set the seals must satisfy. By default the node's own.
    firm: Option<String>,
}

/// The charter and the assets in force, with proof
///
/// For a reader who takes no node's word for what an asset's number means. Check the seals under the newest trust map,
/// and the rulebook's hash against the header's `rulebook`.
#[utoipa::path(get, path = "/v1/rulebook", tag = "network", params(RulebookQuery),
    responses((status = 200, description = "The rulebook, a header that names it, and seals", body = RulebookReply)))]
pub(super) async fn rulebook(
    api: Context,
    InQuery(query): InQuery<RulebookQuery>,
) -> Result<Response, Failure> {
    let view = api.served().await?;
    let firm = query.firm.unwrap_or_else(|| own_firm(&api, &view.roster));
    let seals = enough_seals(&api, &view.tip, &view.roster, &firm)
        .await?
        .value;
    let as_of = view.tip.sequence;
    let sealed = SealedRulebook {
        rulebook: Rulebook::clone(&view.rulebook),
        header: view.tip,
        seals,
    };
    api.download_json(as_of, &RulebookReply { as_of, sealed })
}

/// The genesis, in its canonical bytes
///
/// It never changes, so a node gives it even while it is not serving.
#[utoipa::path(get, path = "/v1/genesis", tag = "network",
    responses((status = 200, description = "The genesis", body = RawBytes, content_type = "application/octet-stream")))]
pub(super) async fn genesis(api: Context) -> Result<Response, Failure> {
    api.download(0, BYTES, encode(&*api.genesis))
}

/// A chunk of the first outputs
///
/// The genesis lists each chunk's hash.
#[utoipa::path(get, path = "/v1/genesis/chunks/{index}", tag = "network", params(("index" = u64, Path)),
    responses((status = 200, description = "Outputs", body = RawBytes, content_type = "application/octet-stream")))]
pub(super) async fn genesis_chunk(
    api: Context,
    InPath(index): InPath<u64>,
) -> Result<Response, Failure> {
    let chunks = api.genesis.chunks.len() as u64;
    if index >= chunks {
        return Err(Failure::new(
            ErrorCode::NotFound,
            format!("the genesis has {chunks} chunks, numbered from 0"),
        ));
    }
    api.work(move |api| {
        let lacking = || {
            Failure::new(
                ErrorCode::TryLater,
                "this node does not hold that chunk now; try another",
            )
        };
        api.download(
            0,
            BYTES,
            api.history().genesis_chunk(index)?.ok_or_else(lacking)?,
        )
    })
    .await
}
