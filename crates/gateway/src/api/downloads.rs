//! Sending a long file so that its reader can tell if it was cut short.

use std::pin::pin;

use axum::body::{Body, Bytes};
use axum::http::Version;
use futures_util::{Stream, TryStreamExt};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::error::{ErrorCode, Reply};
use crate::http::REPLY_TIME;

/// A permit for each file that may be in memory whole. The report of a million rows takes about 150 MB.
static WHOLE_FILES: Semaphore = Semaphore::const_new(2);

struct WholeFile {
    bytes: Vec<u8>,
    _permit: SemaphorePermit<'static>,
}

impl AsRef<[u8]> for WholeFile {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// In HTTP/1.0, which nginx speaks by default, a stream that fails looks like one that has ended. So there the file is read
/// first, and sent with its length.
pub async fn body_of(
    parts: impl Stream<Item = Reply<Vec<u8>>> + Send + 'static,
    version: Version,
) -> Reply<Body> {
    if version > Version::HTTP_10 {
        return Ok(Body::from_stream(parts));
    }
    let busy = |_| ErrorCode::TryLater.because("other reports are being downloaded");
    let permit = timeout(REPLY_TIME, WHOLE_FILES.acquire())
        .await
        .map_err(busy)?;
    let (mut parts, mut bytes) = (pin!(parts), Vec::new());
    while let Some(part) = parts.try_next().await? {
        bytes.extend(part);
    }
    let _permit = permit.expect("it is never closed");
    Ok(Bytes::from_owner(WholeFile { bytes, _permit }).into())
}
