//! What has become of personal details that a record names.

use std::collections::HashMap;

use serde::de::DeserializeOwned;
use trellis_ledger::Hash;

use crate::error::{ErrorCode, Reply};
use crate::model::Particulars;

/// It has no default, so that details which are gone cannot pass for none.
#[derive(Clone, Debug, PartialEq)]
pub enum Kept<T = String> {
    Present(T),
    /// A restore has lost them, or they were changed in the database. They may come back.
    Lost,
    /// They never come back. Of a remittance within the firm, the other customer's part stays, as the `rest`.
    Erased {
        rest: Option<String>,
    },
}

impl<T> Kept<T> {
    /// For a decision, which must wait for details that are lost. `None` means that they were erased.
    pub fn needed(self, what: &str) -> Reply<Option<T>> {
        match self {
            Kept::Lost => Err(ErrorCode::TryLater.because(format!("a restore has lost {what}"))),
            kept => Ok(kept.shown()),
        }
    }

    /// For a reply that can do without them.
    pub fn shown(self) -> Option<T> {
        match self {
            Kept::Present(details) => Some(details),
            Kept::Lost | Kept::Erased { .. } => None,
        }
    }

    pub fn is_erased(&self) -> bool {
        matches!(self, Kept::Erased { .. })
    }
}

impl Kept {
    pub fn parse<T: DeserializeOwned>(self) -> Kept<T> {
        match self {
            Kept::Present(text) => serde_json::from_str(&text).map_or(Kept::Lost, Kept::Present),
            Kept::Lost => Kept::Lost,
            Kept::Erased { rest } => Kept::Erased { rest },
        }
    }

    /// As much as can be shown of a payment's.
    pub fn particulars(self) -> Option<Particulars> {
        match self {
            Kept::Erased { rest } => Some(Particulars {
                is_partly_erased: true,
                ..serde_json::from_str(&rest?).ok()?
            }),
            kept => kept.parse().shown(),
        }
    }
}

/// What one read has found.
pub struct Texts(pub(super) HashMap<Hash, Kept>);

impl Texts {
    pub fn get(&self, hash: Hash) -> Kept {
        self.0.get(&hash).cloned().unwrap_or(Kept::Lost)
    }
}
