//! The network: its identity, rules and assets.

use axum::Json;
use axum::response::Response;
use trellis_client::api::{Address, Amount, AssetInfo, ErrorCode, Network};
use trellis_ledger::encode;

use super::RawBytes;
use crate::api::context::Context;
use crate::api::failure::{Failure, InPath};
use crate::api::media::BYTES;

/// What a wallet needs before it signs
#[utoipa::path(get, path = "/v1/network", tag = "network",
    responses((status = 200, description = "The network's identity, charter and assets", body = Network)))]
pub(super) async fn network(api: Context) -> Result<Json<Network>, Failure> {
    let supplies = api.handle.supplies().await?;
    let assets = (0..=u16::MAX)
        .zip(&api.genesis.assets)
        .zip(supplies.value)
        .map(|((id, asset), supply)| AssetInfo {
            id,
            code: asset.code.clone(),
            decimals: asset.decimals,
            issuer: Address(asset.issuer),
            supply: Amount(supply),
        });
    let (name, charter) = (api.genesis.name.clone(), api.genesis.charter.clone());
    Ok(Json(Network {
        as_of: supplies.sequence,
        close_time_ms: supplies.close_time_ms,
        network: api.network,
        name,
        charter,
        assets: assets.collect(),
    }))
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
