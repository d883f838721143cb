//! Bounds on the memory that requests and replies may hold, however slowly clients send or read them.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use trellis_net::holding;

use super::failure::Failure;

/// Requests under way on all connections together, waiting ones and streams included.
pub(super) const MAX_REQUESTS: usize = 32_768;
/// For the bodies of all requests together.
pub(super) const UPLOAD_BYTES: usize = 32 << 20;
/// For all long replies together: two of the largest ledgers.
pub(super) const DOWNLOAD_BYTES: usize = 128 << 20;
/// Threads that read the disk or compute for clients at once.
pub(super) const MAX_WORKERS: usize = 4;

/// A number of bytes. Taking more than is left fails with "try later".
pub(crate) struct Budget(Arc<Semaphore>);

impl Budget {
    pub fn new(bytes: usize) -> Budget {
        Budget(Arc::new(Semaphore::new(bytes)))
    }

    pub fn take(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Failure> {
        let bytes = u32::try_from(bytes).map_err(|_| Failure::busy())?;
        self.0
            .clone()
            .try_acquire_many_owned(bytes)
            .map_err(|_| Failure::busy())
    }

    /// Counts `bytes` against the budget until the last of them has left.
    pub fn hold(&self, bytes: Vec<u8>) -> Result<Bytes, Failure> {
        let share = self.take(bytes.len())?;
        Ok(holding(bytes.into(), share))
    }
}
