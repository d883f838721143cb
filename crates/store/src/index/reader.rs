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
    /// The last ledger that the indexes have forgotten, if they have forgotten any.
    pub fn forgotten(&self) -> Option<u64> {
        Some(self.tables.forgotten).filter(|ledger| *ledger > 0)
    }

    /// Fails unless the indexes still know all that happened from this ledger on.
    pub fn check_remembers(&self, ledger: u64) -> Result<(), IndexError> {
        let forgotten = self.forgotten().filter(|last| ledger <= *last);
        forgotten.map_or(Ok(()), |last| Err(IndexError::Forgotten(last)))
    }

    /// `None` means that no ledger up to this one has taken the payment, unless a [forgotten](Reader::forgotten) one has.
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
        let cached = self.cache.take(owner, self.as_of.ledger);
        let (known, mut holdings) =
            match cached.filter(|(known, _)| known.ledger >= self.tables.forgotten) {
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
