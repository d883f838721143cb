//! An archive for old history in a folder or in S3.

use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, RetryConfig};
use serde::{Deserialize, Serialize};
use trellis_store::{Archive, Archiving};

use crate::NodeError;
use crate::threads::{Priority, TaskThread};

const S3: &str = "s3://";
/// A start reads the last few minutes of ledgers, and must not depend on the archive for them.
const LEAST_KEPT_MB: u64 = 4_096;
/// Long enough to send a whole segment over a slow link.
const REQUEST_TIMEOUT: &str = "300s";
/// A move that fails is tried again at the next checkpoint, and a reader can ask another node.
const RETRY_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    /// A folder, or `s3://bucket/prefix`. Without it, the data folder keeps all history.
    pub location: Option<String>,
    pub keep_mb: u64,
}

impl Default for ArchiveConfig {
    fn default() -> ArchiveConfig {
        ArchiveConfig {
            location: None,
            keep_mb: 16 * LEAST_KEPT_MB,
        }
    }
}

impl ArchiveConfig {
    pub(crate) fn start_from(&mut self, folder: &Path) {
        if let Some(location) = self
            .location
            .as_mut()
            .filter(|location| !location.starts_with(S3))
        {
            *location = folder.join(&location).to_string_lossy().into();
        }
    }

    /// Nothing is sent to S3 yet, so a node starts also while its archive is down.
    pub fn open(&self) -> Result<Option<Archiving>, NodeError> {
        let Some(location) = &self.location else {
            return Ok(None);
        };
        let refuse = |problem: String| NodeError::Archive {
            location: location.clone(),
            problem,
        };
        if self.keep_mb < LEAST_KEPT_MB {
            return Err(refuse(format!(
                "`keep_mb` must be at least {LEAST_KEPT_MB}"
            )));
        }
        let store = connect(location, AmazonS3Builder::from_env())
            .map_err(|error| refuse(error.to_string()))?;
        Ok(Some(Archiving {
            archive: Arc::new(Objects::new(store)?),
            keep_bytes: self.keep_mb.saturating_mul(1 << 20),
        }))
    }
}

fn connect(location: &str, s3: AmazonS3Builder) -> object_store::Result<Arc<dyn ObjectStore>> {
    let Some(path) = location.strip_prefix(S3) else {
        return Ok(Arc::new(
            LocalFileSystem::new_with_prefix(location)?.with_fsync(true),
        ));
    };
    // It fails only if a provider is installed already.
    #[allow(
        deprecated,
        reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone"
    )]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    let s3 = s3
        .with_bucket_name(bucket)
        .with_config(
            AmazonS3ConfigKey::Client(ClientConfigKey::Timeout),
            REQUEST_TIMEOUT,
        )
        .with_retry(RetryConfig {
            retry_timeout: RETRY_TIME,
            ..RetryConfig::default()
        });
    Ok(Arc::new(PrefixStore::new(s3.build()?, prefix)))
}

struct Objects {
    store: Arc<dyn ObjectStore>,
    thread: TaskThread,
}

impl Objects {
    fn new(store: Arc<dyn ObjectStore>) -> io::Result<Objects> {
        Ok(Objects {
            store,
            thread: TaskThread::spawn("archive", Priority::Background, || ())?,
        })
    }

    /// The caller may be on any thread, so the work runs on ours.
    fn wait_for<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> io::Result<T> {
        let (done, outcome) = mpsc::channel();
        self.thread
            .handle
            .spawn(async move { done.send(work.await) });
        outcome.recv().map_err(io::Error::other)
    }
}

impl Archive for Objects {
    fn put(&self, object: &str, bytes: Vec<u8>) -> io::Result<()> {
        let (store, path) = (self.store.clone(), object.into());
        self.wait_for(async move { store.put(&path, bytes.into()).await })?
            .map(drop)
            .map_err(io::Error::other)
    }

    fn read(&self, object: &str, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>> {
        let (store, path) = (self.store.clone(), object.into());
        match self
            .wait_for(async move { store.get_range(&path, offset..offset + length as u64).await })?
        {
            Ok(bytes) => Ok(Some(bytes.into())),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(io::Error::other(error)),
        }
    }
}

#[cfg(test)]
#[path = "tests/archives_give_back_what_they_took.rs"]
mod tests;
