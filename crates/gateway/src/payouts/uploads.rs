//! Taking in the bodies of payouts' requests, which share a bounded memory.

use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use futures_util::StreamExt;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::error::{ApiError, ErrorCode, Reply};

const MAX_REQUEST_BYTES: usize = 256 << 20;
const UPLOAD_TIME: Duration = Duration::from_secs(120);
/// An upload is given up once it has sent nothing, or has found no room, for this long.
const STALL_TIME: Duration = Duration::from_secs(10);

/// A permit is room for a byte. It is taken as the byte comes, so an upload that stalls holds only what it has sent.
pub struct Uploads(Semaphore);

impl Default for Uploads {
    fn default() -> Uploads {
        Uploads(Semaphore::new(2 * MAX_REQUEST_BYTES))
    }
}

impl Uploads {
    /// The body keeps its room until the permit is dropped.
    pub async fn receive(&self, body: Body) -> Reply<(SemaphorePermit<'_>, Bytes)> {
        if body.size_hint().lower() > MAX_REQUEST_BYTES as u64 {
            return Err(too_long());
        }
        timeout(UPLOAD_TIME, self.gather(body))
            .await
            .map_err(|_| too_slow())?
    }

    async fn gather(&self, body: Body) -> Reply<(SemaphorePermit<'_>, Bytes)> {
        let (mut room, mut bytes) = (self.take(0).await?, Vec::new());
        let mut pieces = body.into_data_stream();
        while let Some(piece) = timeout(STALL_TIME, pieces.next())
            .await
            .map_err(|_| too_slow())?
        {
            let piece =
                piece.map_err(|_| ErrorCode::TryLater.because("the request's body broke off"))?;
            if bytes.len() + piece.len() > MAX_REQUEST_BYTES {
                return Err(too_long());
            }
            room.merge(self.take(piece.len()).await?);
            bytes.extend_from_slice(&piece);
        }
        bytes.shrink_to_fit();
        Ok((room, bytes.into()))
    }

    async fn take(&self, bytes: usize) -> Reply<SemaphorePermit<'_>> {
        let taken = timeout(STALL_TIME, self.0.acquire_many(bytes as u32)).await;
        (taken.ok().and_then(Result::ok)).ok_or_else(|| {
            ErrorCode::TryLater.because("other payouts' requests fill the room for uploads")
        })
    }
}

fn too_long() -> ApiError {
    ErrorCode::BadRequest.because("a payout's request has at most 256 MiB; split it into several")
}

fn too_slow() -> ApiError {
    ErrorCode::TryLater.because("the request's body took too long to arrive")
}
