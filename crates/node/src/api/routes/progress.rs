//! Being the lookout for appends that other nodes were given.

use axum::Json;
use trellis_client::api::{ErrorCode, MAX_PROGRESS_IDS, ProgressQuery, ProgressReply};

use crate::api::body::Upload;
use crate::api::context::Context;
use crate::api::failure::Failure;
use crate::api::from_replica;

/// How far appends have come
///
/// Submit an append to one node, and ask this of another. Send a second copy only if that has not seen the append in
/// time. The reply is one node's word, and is never final.
#[utoipa::path(post, path = "/v1/appends/progress", tag = "accounts", request_body = ProgressQuery,
    responses((status = 200, description = "What this node has seen of each", body = ProgressReply)))]
pub(super) async fn progress(api: Context, upload: Upload) -> Result<Json<ProgressReply>, Failure> {
    let ProgressQuery { ids } = upload.json()?;
    if ids.len() > MAX_PROGRESS_IDS {
        let message = format!("a request takes at most {MAX_PROGRESS_IDS} ids; send them in parts");
        return Err(Failure::new(ErrorCode::TooLarge, message));
    }
    if let Some(client) = api.client() {
        client.admit_payments(ids.len(), ids.len())?;
    }
    let seen = api.handle.progress(ids).await?;
    let progress = (seen.value).map_err(|why| Failure::new(ErrorCode::TryLater, why))?;
    Ok(Json(ProgressReply {
        as_of: seen.sequence,
        progress: progress.into_iter().map(from_replica::progress).collect(),
    }))
}
