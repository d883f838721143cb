//! The indexes as they were just after one ledger.

use trellis_ledger::{Hash, Header, PublicKey};
use trellis_replica::History;

use super::entries::Posting;
use super::founders::Founders;
use super::holdings::HoldingsCache;
use super::keys::{Place, When};
use super::tables::Tables;
use super::{Holdings, IndexError};

pub struct Reader<'a> {
    pub(super) history: &'a dyn History,
    pub(super) founders: &'a Founders,
    pub(super) cache: &'a HoldingsCache,
    pub(super) tables: &'a Tables,
    pub(super) as_of: When,
}

/// Sorts before every ledger.
pub(super) const BEGINNING: When = When { end: 0, ledger: 0 };

impl Reader<'_> {
    /// `None` means that no ledger up to this one has taken the payment.
    pub fn place(&self, id: &Hash) -> Result<Option<Place>, IndexError> {
        Ok(self
            .tables
            .place(id)?
            .filter(|place| place.ledger <= self.as_of.ledger))
    }

    /// Shows `look` the owner's unspent outputs.
    pub fn holdings<T>(
        &self,
        owner: &PublicKey,
        look: impl FnOnce(&Holdings) -> T,
    ) -> Result<T, IndexError> {
        let (known, mut holdings) = match self.cache.take(owner, self.as_of.ledger) {
            Some(cached) => cached,
            None => {
                let mut holdings = Holdings::default();
                holdings.apply(&self.founding(owner)?);
                (BEGINNING, holdings)
            }
        };
        let next = When {
            ledger: known.ledger + 1,
            ..known
        };
        for postings in self
            .tables
            .postings(&self.tables.salt.of_owner(owner), next, self.as_of)
        {
            for posting in postings? {
                holdings.apply(&posting);
            }
        }
        let seen = look(&holdings);
        self.cache.put(*owner, self.as_of, holdings);
        Ok(seen)
    }

    /// What the genesis gave the owner, as if ledger 0 had one payment.
    pub(super) fn founding(&self, owner: &PublicKey) -> Result<Posting, IndexError> {
        Ok(Posting {
            outputs: self.founders.outputs_of(owner)?,
            ..Posting::default()
        })
    }

    pub(super) fn header(&self, sequence: u64) -> Result<Header, IndexError> {
        self.history.header(sequence)?.ok_or(IndexError::Behind)
    }
}
