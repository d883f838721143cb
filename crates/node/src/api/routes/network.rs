//! The network: its identity, rules and assets.

use axum::Json;
use axum::response::Response;
use serde::Deserialize;
use trellis_client::api::{
    Address, Amount, AssetInfo, ErrorCode, FrozenOwners, Network, RulebookReply,
};
use trellis_ledger::trust::SealedRulebook;
use trellis_ledger::{AssetId, Rulebook, encode};
use utoipa::IntoParams;

use super::{RawBytes, page_size};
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
        freezable: asset.freezable,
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
        ceilings: rulebook.ceilings.clone(),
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

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct FrozenQuery {
    /// The first address to list, if it is frozen. With `limit=1` this asks about one owner.
    from: Option<Address>,
    /// By default 100; at most 1,000.
    limit: Option<u32>,
}

/// The owners whom an asset's issuer has frozen
#[utoipa::path(get, path = "/v1/assets/{asset}/frozen", tag = "network",
    params(("asset" = u16, Path, maximum = 65535), FrozenQuery),
    responses((status = 200, description = "In the order of their keys", body = FrozenOwners)))]
pub(super) async fn frozen_owners(
    api: Context,
    InPath(asset): InPath<AssetId>,
    InQuery(query): InQuery<FrozenQuery>,
) -> Result<Response, Failure> {
    let view = api.served().await?;
    if view.rulebook.asset(asset).is_none() {
        return Err(Failure::new(
            ErrorCode::NotYet,
            format!("the network has no asset {asset}, as far as this node has come"),
        ));
    }
    let from = query.from.map(|address| address.0).unwrap_or_default();
    let listed = view.frozen.owners(asset).into_iter();
    let mut listed = listed
        .flat_map(|keys| keys.range(from..))
        .copied()
        .map(Address);
    let as_of = view.tip.sequence;
    let owners = listed.by_ref().take(page_size(query.limit)).collect();
    let next = listed.next();
    api.download_json(
        as_of,
        &FrozenOwners {
            as_of,
            owners,
            next,
        },
    )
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
