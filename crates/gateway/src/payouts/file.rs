//! A payout's rows. They are the payer's personal details, kept a thousand at a time.
//!
//! The payout's record has the hash of a manifest, which has the hash of each part. So whoever can write to the database can
//! make rows go missing, and cannot change one. Each salt follows from the request, so sending that again puts them back.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use trellis_books::Text;
use trellis_books::records::{Key, details_hash};
use trellis_ledger::{Hash, encode};

use crate::books::{Books, Kept};
use crate::error::{ApiError, Reply};
use crate::keys::Keys;
use crate::model::{PayoutItem, PayoutTerms};

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub terms: PayoutTerms,
    /// The payees'.
    pub firms: BTreeSet<String>,
    parts: Vec<Hash>,
}

/// A request whose every row is well formed.
#[derive(Clone, Default)]
pub struct File {
    pub terms: PayoutTerms,
    /// The payees', each with the number of its first row.
    pub firms: BTreeMap<String, u32>,
    /// Each is an array of [`PayoutItem`] in JSON.
    pub parts: Vec<String>,
    pub rows: u32,
    /// In units of its asset.
    pub total: u64,
    /// The same for a CSV file and for JSON that say the same.
    pub digest: [u8; 32],
    /// Names the lines that may have been meant otherwise. Such a file orders nothing, but a key that it has used keeps its answer.
    pub doubt: Option<ApiError>,
}

/// Details that are yet to be written, each with its salt.
pub struct Sealed {
    /// The manifest's.
    pub hash: Hash,
    /// The manifest is last, so a backup that has it has every part.
    texts: Vec<(Hash, String)>,
}

impl File {
    pub fn part_of(items: &[PayoutItem]) -> String {
        let text = serde_json::to_string(items).expect("a row has only strings");
        text.into_boxed_str().into()
    }

    pub fn seal(self, keys: &Keys, key: &Key) -> Sealed {
        let (salt, manifest) = self.manifest(keys, key);
        let hash = details_hash(&salt, &manifest);
        let parts = salts(keys, key).zip(self.parts);
        let texts = parts.chain([(salt, manifest)]).collect();
        Sealed { hash, texts }
    }

    /// What it would have once it is sealed.
    pub fn hash(&self, keys: &Keys, key: &Key) -> Hash {
        let (salt, manifest) = self.manifest(keys, key);
        details_hash(&salt, &manifest)
    }

    /// Its salt, and its text.
    fn manifest(&self, keys: &Keys, key: &Key) -> (Hash, String) {
        let mut salts = salts(keys, key);
        let hashes =
            (self.parts.iter().zip(&mut salts)).map(|(text, salt)| details_hash(&salt, text));
        let manifest = Manifest {
            terms: self.terms.clone(),
            firms: self.firms.keys().cloned().collect(),
            parts: block_in_place(|| hashes.collect()),
        };
        let text = serde_json::to_string(&manifest).expect("it has only strings for keys");
        (salts.next().expect("they have no end"), text)
    }
}

/// One for each part, and then the manifest's.
fn salts(keys: &Keys, key: &Key) -> impl Iterator<Item = Hash> {
    (0u32..).map(|place| keys.tag("payout's salt", &encode(&(key.id, key.request, place))))
}

impl Sealed {
    /// One part at a time, since other payments' details wait in the same queue.
    pub async fn keep(self, books: &Books, payer: &Text) -> Reply<()> {
        for (salt, text) in self.texts {
            books.keep_salted(payer, salt, text).await?;
        }
        Ok(())
    }
}

impl Manifest {
    /// `None` if it has been lost or erased.
    pub async fn load(books: &Books, hash: Hash) -> Reply<Option<Manifest>> {
        load(books, hash).await
    }

    /// A spare copy that was full may have kept only the last parts.
    pub async fn lacks_any(books: &Books, hash: Hash) -> Reply<bool> {
        let parts = Manifest::load(books, hash).await?.map(|it| it.parts);
        for hash in parts.unwrap_or(vec![hash]) {
            if books.stored_details(hash).await? == Kept::Lost {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub async fn part(&self, books: &Books, part: u32) -> Reply<Option<Vec<PayoutItem>>> {
        match self.parts.get(part as usize) {
            Some(hash) => load(books, *hash).await,
            None => Ok(None),
        }
    }
}

async fn load<T: DeserializeOwned>(books: &Books, hash: Hash) -> Reply<Option<T>> {
    Ok(books.stored_details(hash).await?.parse().shown())
}
