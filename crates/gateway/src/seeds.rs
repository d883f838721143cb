//! The seeds that a firm's customers have been under, and where they are kept.
//!
//! The first is in `seed_file`, and seed n beside it, with `.n` added to the name. None is ever dropped, since anyone may
//! still pay an old address, and each opens the records of its time.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use trellis_books::rows::{Address, Head};
use trellis_books::{AccountKeys, RecordsVersion, ViewKey};
use trellis_keys::key_file::{self, KeyFileError};
use trellis_ledger::{Hash, PublicKey, SecretKey};

use crate::config::modified_ms;
use crate::error::SetupError;
use crate::keys::Keys;

/// Those whose files this process has read. The account may not have moved to the last of them yet.
pub struct Seeds {
    first_file: PathBuf,
    known: RwLock<Vec<Arc<Keys>>>,
    /// When the next file was written, if its token has refused it. Wrong PINs lock a token, so it is not asked again.
    refused_ms: Mutex<Option<u64>>,
}

/// A wrapped file needs its token, which may be slow, so this has a thread of its own.
async fn read_seed(path: &Path) -> Result<[u8; 32], KeyFileError> {
    let path = path.to_owned();
    let read = tokio::task::spawn_blocking(move || key_file::read(&path)).await;
    Ok(read.expect("reading a key does not panic")?.seed())
}

impl Seeds {
    /// One seed that has no file.
    pub fn of(seed: &[u8; 32]) -> Seeds {
        Seeds {
            first_file: PathBuf::new(),
            known: RwLock::new(vec![Keys::from_seed(seed).into()]),
            refused_ms: Mutex::default(),
        }
    }

    pub async fn read(first_file: &Path) -> Result<Seeds, SetupError> {
        let seeds = Seeds {
            first_file: first_file.into(),
            ..Seeds::of(&read_seed(first_file).await?)
        };
        let later = seeds.read_later(1).await?;
        seeds.known.write().extend(later);
        Ok(seeds)
    }

    /// Takes the files that have appeared since, if one of them gives the account's `key`. So a wrong file can still be replaced.
    pub async fn read_until(&self, key: &PublicKey) -> Result<(), SetupError> {
        let next = self.newest() + 1;
        let later = self.read_later(next).await?;
        let Some(place) = later.iter().position(|it| it.gives(key)) else {
            let why = "it is not the seed that the account has moved to; replace it";
            return (later.is_empty().then_some(()))
                .ok_or_else(|| SetupError::file(&self.file(next), why));
        };
        let mut known = self.known.write();
        if known.len() == next as usize {
            known.extend_from_slice(&later[..=place]);
        }
        Ok(())
    }

    /// Those from the number `first` on that have files.
    async fn read_later(&self, first: u32) -> Result<Vec<Arc<Keys>>, SetupError> {
        let mut all = self.known.read()[..first as usize].to_vec();
        loop {
            let path = self.file(all.len() as u32);
            let Ok(written_ms) = modified_ms(&path) else {
                return Ok(all.split_off(first as usize));
            };
            if *self.refused_ms.lock() == Some(written_ms) {
                return Err(SetupError::file(
                    &path,
                    "its token has refused it; touch the file to try again",
                ));
            }
            let seed = read_seed(&path).await;
            if let Err(KeyFileError::Token(..)) = seed {
                *self.refused_ms.lock() = Some(written_ms);
            }
            let keys = Keys::from_seed(&seed?);
            if (all.iter()).any(|it| it.identity().public() == keys.identity().public()) {
                return Err(SetupError::file(
                    &path,
                    "it holds an earlier seed; make a new one",
                ));
            }
            all.push(keys.into());
        }
    }

    /// For a seed after the first.
    pub fn file(&self, seed: u32) -> PathBuf {
        self.first_file.with_added_extension(seed.to_string())
    }

    pub fn next_file(&self) -> PathBuf {
        self.file(self.newest() + 1)
    }

    /// For a firm that has moved to a seed which is not among these.
    pub fn missing(&self) -> SetupError {
        SetupError::file(
            &self.next_file(),
            "the firm has moved to a later seed; put its file there",
        )
    }

    pub fn newest(&self) -> u32 {
        self.known.read().len() as u32 - 1
    }

    pub fn first(&self) -> Arc<Keys> {
        self.known.read()[0].clone()
    }

    pub fn last(&self) -> Arc<Keys> {
        let known = self.known.read();
        known[known.len() - 1].clone()
    }

    /// Oldest first.
    pub fn all(&self) -> Vec<Arc<Keys>> {
        self.known.read().clone()
    }

    /// Of each seed, in each version of the records.
    pub fn account_keys(&self) -> Vec<AccountKeys> {
        Vec::from_iter(
            self.known
                .read()
                .iter()
                .flat_map(|it| it.accounts().to_vec()),
        )
    }

    pub fn signing_key(&self, key: &PublicKey) -> Result<SecretKey, SetupError> {
        let found = (self.account_keys().into_iter()).find(|it| it.view.signer == *key);
        Ok(found.ok_or_else(|| self.missing())?.signing)
    }

    /// That of the account's key at that `head`.
    pub fn records_version(&self, head: &Head) -> RecordsVersion {
        let key = head.account.as_ref().map(|it| it.key);
        let keys = (self.account_keys().into_iter()).find(|it| Some(it.view.signer) == key);
        keys.map_or(RecordsVersion::One, |it| it.view.version())
    }

    /// Those that the account with this tag can have had, or may move to.
    pub fn view_keys(&self, tag: Hash) -> Vec<ViewKey> {
        let [.., of_the_newest] = self.first().account_tag();
        let all = self.account_keys().into_iter().map(|it| it.view);
        Vec::from_iter(
            all.filter(|it| tag != of_the_newest || it.version() == RecordsVersion::NEWEST),
        )
    }

    /// The tag for an account that the last seed is to open. The first seed alone must be enough to find it again.
    pub fn opening_tag(&self) -> Hash {
        let [plain, .., naming] = self.first().account_tag();
        if self.newest() == 0 { naming } else { plain }
    }

    /// That of the seed with this key for the account.
    pub fn number_of(&self, key: &PublicKey) -> Option<u32> {
        let known = self.known.read();
        let found = known.iter().position(|it| it.gives(key));
        found.map(|it| it as u32)
    }

    /// `None` if this process has not read that seed yet.
    pub fn key(&self, seed: u32, customer: &str) -> Option<SecretKey> {
        let keys = self.known.read().get(seed as usize)?.clone();
        Some(keys.customer(customer))
    }

    /// A record's number for a seed is only a hint, since the gateway that wrote it may have had its files under other names.
    pub fn key_of(&self, holder: &Address) -> Option<SecretKey> {
        let seeds = [holder.seed].into_iter().chain(0..=self.newest());
        let mut keys = seeds.filter_map(|seed| self.key(seed, holder.customer.as_str()));
        keys.find(|it| it.public() == holder.address)
    }

    /// One for each seed, oldest first.
    pub fn addresses(&self, customer: &str) -> Vec<PublicKey> {
        let all = self.all().into_iter();
        all.map(|keys| keys.customer(customer).public()).collect()
    }
}
