//! A payout's rows. They are the payer's personal details, kept a thousand at a time.
//!
//! The payout's record has the hash of a manifest, which has the hash of each part. So whoever can write to the database can
//! make rows go missing, and cannot change one. Each salt follows from the request, so sending that again puts them back.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trellis_books::Text;
use trellis_books::records::Key;
use trellis_ledger::{Hash, encode};

use crate::books::Books;
use crate::error::Reply;
use crate::model::{PayoutItem, PayoutTerms};

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub terms: PayoutTerms,
    /// The payees'.
    pub firms: BTreeSet<String>,
    parts: Vec<Hash>,
}

/// A request whose every row is well formed.
#[derive(Default)]
pub struct File {
    pub terms: PayoutTerms,
    /// The payees', each with the number of its first row.
    pub firms: BTreeMap<String, u32>,
    /// Each is an array of [`PayoutItem`] in JSON.
    pub parts: Vec<String>,
    pub rows: u32,
    /// In units of its asset.
    pub total: u64,
    /// The payees within the firm, each with the number of its row.
    pub customers: Vec<(u32, Text)>,
    /// The same for a CSV file and for JSON that say the same.
    pub digest: [u8; 32],
}

impl File {
    /// Returns the manifest's hash. That is written last, so a backup that has it has every part.
    pub async fn keep(self, books: &Books, key: &Key, payer: &Text) -> Reply<Hash> {
        let salt = |place: usize| {
            books.keys().tag(
                "payout's salt",
                &encode(&(key.id, key.request, place as u32)),
            )
        };
        let mut manifest = Manifest {
            terms: self.terms,
            firms: self.firms.into_keys().collect(),
            parts: Vec::new(),
        };
        // One at a time, since other payments' details wait in the same queue.
        for (place, part) in self.parts.into_iter().enumerate() {
            manifest
                .parts
                .push(books.keep_salted(payer, salt(place), part).await?);
        }
        let text = serde_json::json!(manifest).to_string();
        books
            .keep_salted(payer, salt(manifest.parts.len()), text)
            .await
    }
}

impl Manifest {
    /// `None` if it has been lost.
    pub async fn load(books: &Books, hash: Hash) -> Reply<Option<Manifest>> {
        load(books, hash).await
    }

    pub async fn part(&self, books: &Books, part: u32) -> Reply<Option<Vec<PayoutItem>>> {
        match self.parts.get(part as usize) {
            Some(hash) => load(books, *hash).await,
            None => Ok(None),
        }
    }
}

async fn load<T: DeserializeOwned>(books: &Books, hash: Hash) -> Reply<Option<T>> {
    let text = books.details(hash).await?;
    Ok(text.and_then(|it| serde_json::from_str(&it).ok()))
}
