//! An archive in a folder or in S3.

use std::cell::Cell;
use std::io;
use std::num::NonZeroU64;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::{Path as Key, PathPart};
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, RetryConfig};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OnceCell, watch};
use trellis_store::Archive;

use crate::NodeError;
use crate::archive_readers::ArchiveReaders;
use crate::threads::{Priority, TaskThread};

const S3: &str = "s3://";
const DEFAULT_EVERY_S: NonZeroU64 = NonZeroU64::new(60).unwrap();
/// Long enough to send the largest bundle over a slow link.
const REQUEST_TIMEOUT: &str = "120s";
/// An upload that fails is tried again in the next round, and a reader can ask another node.
const RETRY_TIME: Duration = Duration::from_secs(10);
/// How long a start or the replica waits for a request. They read the archive only to mend damage, which peers can too.
const PATIENCE: Duration = Duration::from_secs(3);
/// After they have waited in vain, their requests fail at once for this long.
const SHUNNED: Duration = Duration::from_secs(60);

thread_local! {
    static IS_IMPATIENT: Cell<bool> = const { Cell::new(false) };
}

/// Runs work that an archive which hangs must not hold up.
pub(crate) fn impatiently<T>(work: impl FnOnce() -> T) -> T {
    let before = IS_IMPATIENT.replace(true);
    let outcome = work();
    IS_IMPATIENT.set(before);
    outcome
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    /// A folder, or `s3://bucket/prefix`. Without it, the data folder keeps all history.
    pub location: Option<String>,
    pub every_s: NonZeroU64,
}

impl Default for ArchiveConfig {
    fn default() -> ArchiveConfig {
        ArchiveConfig {
            location: None,
            every_s: DEFAULT_EVERY_S,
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

    /// A folder that is not there counts as an archive that is down, since its disk may yet be mounted.
    pub(crate) fn open(&self) -> Result<Option<Arc<Objects>>, NodeError> {
        let open = |location: &str| match location.starts_with(S3) {
            true => open_archive(location),
            false => Ok(Arc::new(Objects::new(location, None)?)),
        };
        self.location.as_deref().map(open).transpose()
    }
}

/// `location` is a folder, or `s3://bucket/prefix`. Nothing is sent to S3 yet, so a node starts also while its archive is down.
pub fn open_archive(location: &str) -> Result<Arc<Objects>, NodeError> {
    let store =
        connect(location, AmazonS3Builder::from_env()).map_err(|error| NodeError::Archive {
            location: location.into(),
            problem: error.to_string(),
        })?;
    Ok(Arc::new(Objects::new(location, Some(store))?))
}

/// To the folder, or to the whole bucket.
fn connect(location: &str, s3: AmazonS3Builder) -> object_store::Result<Arc<dyn ObjectStore>> {
    let Some((bucket, _)) = bucket_and_prefix(location) else {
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
    Ok(Arc::new(s3.build()?))
}

fn bucket_and_prefix(location: &str) -> Option<(&str, &str)> {
    let path = location.strip_prefix(S3)?;
    Some(path.split_once('/').unwrap_or((path, "")))
}

async fn find(
    root: Option<Arc<dyn ObjectStore>>,
    location: String,
) -> object_store::Result<Arc<dyn ObjectStore>> {
    let Some(root) = root else {
        return tokio::task::spawn_blocking(move || connect(&location, AmazonS3Builder::new()))
            .await?;
    };
    let Some((_, prefix)) = bucket_and_prefix(&location) else {
        return Ok(root);
    };
    let parts = prefix.split('/').filter(|it| !it.is_empty());
    let encoded = Key::from(prefix);
    let mut prefix = Result::from_iter(parts.map(PathPart::parse)).unwrap_or(encoded.clone());
    // An archive that was begun before version 0.2 has its prefix percent-encoded, and stays there.
    if prefix != encoded && root.list(Some(&encoded)).try_next().await?.is_some() {
        prefix = encoded;
    }
    Ok(Arc::new(PrefixStore::new(root, prefix)))
}

pub struct Objects {
    location: String,
    /// `None` for a folder that has not been looked for.
    root: Option<Arc<dyn ObjectStore>>,
    /// Empty until a request has found the archive.
    store: Arc<OnceCell<Arc<dyn ObjectStore>>>,
    thread: TaskThread,
    is_interrupted: watch::Sender<bool>,
    /// When an impatient caller last waited in vain.
    hung_at: Mutex<Option<Instant>>,
    readers: Arc<ArchiveReaders>,
}

impl Objects {
    fn new(location: &str, root: Option<Arc<dyn ObjectStore>>) -> io::Result<Objects> {
        Ok(Objects {
            location: location.into(),
            root,
            store: Arc::default(),
            hung_at: Mutex::default(),
            readers: Arc::default(),
            thread: TaskThread::spawn("archive", Priority::Background, || ())?,
            is_interrupted: watch::Sender::new(false),
        })
    }

    /// After this time every request fails at once, so that an archive that hangs cannot keep the node from stopping.
    pub(crate) fn interrupt_after(&self, time: Duration) {
        let is_interrupted = self.is_interrupted.clone();
        self.thread.handle.spawn(async move {
            tokio::time::sleep(time).await;
            is_interrupted.send_replace(true);
        });
    }

    fn store(&self) -> impl Future<Output = object_store::Result<Arc<dyn ObjectStore>>> + use<> {
        let (root, store, location) =
            (self.root.clone(), self.store.clone(), self.location.clone());
        async move {
            store
                .get_or_try_init(|| find(root, location))
                .await
                .cloned()
        }
    }

    /// The caller may be on any thread, so the work runs on ours.
    fn wait_for<T: Send + 'static>(
        &self,
        work: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let hangs = || io::Error::other("it does not answer");
        if IS_IMPATIENT.get() && self.hung_at.lock().is_some_and(|at| at.elapsed() < SHUNNED) {
            return Err(hangs());
        }
        self.readers.admit_this_thread()?;
        let ((done, outcome), mut interruption) =
            (mpsc::channel(), self.is_interrupted.subscribe());
        self.thread.handle.spawn(async move {
            done.send(tokio::select! {
                biased;
                _ = interruption.wait_for(|is_interrupted| *is_interrupted) => Err(io::Error::other("the node is stopping")),
                outcome = work => outcome.map_err(io::Error::other),
            })
        });
        if !IS_IMPATIENT.get() {
            return outcome.recv().map_err(io::Error::other)?;
        }
        outcome.recv_timeout(PATIENCE).unwrap_or_else(|_| {
            *self.hung_at.lock() = Some(Instant::now());
            Err(hangs())
        })
    }
}

impl Archive for Objects {
    fn put(&self, object: &str, bytes: Vec<u8>) -> io::Result<()> {
        let (store, path) = (self.store(), object.into());
        self.wait_for(async move { store.await?.put(&path, bytes.into()).await.map(drop) })
    }

    fn get(&self, object: &str) -> io::Result<Option<Vec<u8>>> {
        let (store, path) = (self.store(), object.into());
        self.wait_for(async move {
            match store.await?.get(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => Ok(Some(found?.bytes().await?.into())),
            }
        })
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let (store, path) = (self.store(), folder.into());
        self.wait_for(async move {
            let objects = store.await?.list(Some(&path));
            objects
                .map_ok(|object| object.location.to_string())
                .try_collect()
                .await
        })
    }
}

#[cfg(test)]
#[path = "tests/archives_give_back_what_they_took.rs"]
mod tests;
