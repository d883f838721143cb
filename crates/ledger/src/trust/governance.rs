//! The trust map in force, as part of the ledger's state.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Roster, TrustMap};
use crate::{Batch, Hash};

/// What a batch can carry besides payments.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Notice {
    /// The batch's author has checked an edit against a map, and found it safe.
    Endorsement { edit: Hash, map: Hash },
}

#[derive(Clone)]
pub struct Governance {
    roster: Arc<Roster>,
}

impl Governance {
    pub(crate) fn new(map: TrustMap) -> Governance {
        Governance { roster: Arc::new(Roster::new(map)) }
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    /// Takes in the notices of one ledger.
    pub(crate) fn apply(&mut self, _network: &Hash, _close_time_ms: u64, _batches: &[Batch]) {}

    /// Commits to everything here but the map itself.
    pub(crate) fn pending_hash(&self) -> Hash {
        Hash::default()
    }
}

impl BorshSerialize for Governance {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.roster.map().serialize(writer)
    }
}

impl BorshDeserialize for Governance {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Governance> {
        let map = TrustMap::deserialize_reader(reader)?;
        map.check().map_err(io::Error::other)?;
        Ok(Governance::new(map))
    }
}
