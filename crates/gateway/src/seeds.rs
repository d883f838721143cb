//! The seeds that a firm's customers have been under, and where they are kept.
//!
//! The first is in `seed_file`, and seed n beside it, with `.n` added to the name. None is ever dropped, since anyone may
//! still pay an old address.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;
use trellis_keys::key_file;
use trellis_ledger::{PublicKey, SecretKey};

use crate::error::SetupError;
use crate::keys::Keys;

/// Those that the books have adopted, as far as this process has read them.
pub struct Seeds {
    first_file: PathBuf,
    known: RwLock<Vec<Arc<Keys>>>,
}

/// A wrapped file needs its token, which may be slow, so this has a thread of its own.
pub async fn read_seed(path: &Path) -> Result<Arc<Keys>, SetupError> {
    let path = path.to_owned();
    let read = tokio::task::spawn_blocking(move || key_file::read(&path)).await;
    let key = read.expect("reading a key does not panic")?;
    Ok(Keys::from_seed(&key.seed()).into())
}

impl Seeds {
    pub fn new(first_file: PathBuf, first: Arc<Keys>) -> Seeds {
        Seeds {
            first_file,
            known: RwLock::new(vec![first]),
        }
    }

    /// For a seed after the first.
    pub fn file(&self, seed: u32) -> PathBuf {
        self.first_file.with_added_extension(seed.to_string())
    }

    pub fn newest(&self) -> u32 {
        self.known.read().len() as u32 - 1
    }

    /// It changes nothing unless `seed` is the next.
    pub fn add(&self, seed: u32, keys: Arc<Keys>) {
        let mut known = self.known.write();
        if known.len() == seed as usize {
            known.push(keys);
        }
    }

    /// Oldest first.
    pub fn all(&self) -> Vec<Arc<Keys>> {
        self.known.read().clone()
    }

    /// `None` if this process has not read that seed yet.
    pub fn key(&self, seed: u32, customer: &str) -> Option<SecretKey> {
        let keys = self.known.read().get(seed as usize)?.clone();
        Some(keys.customer(customer))
    }

    /// One for each seed, oldest first.
    pub fn addresses(&self, customer: &str) -> Vec<PublicKey> {
        let all = self.all().into_iter();
        all.map(|keys| keys.customer(customer).public()).collect()
    }
}
