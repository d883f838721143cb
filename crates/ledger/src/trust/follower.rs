//! Following the trust map from an old one that a reader trusts, without trusting whoever reports the changes.
//!
//! Each change must be sealed under the map before it. So a reader gets from the genesis to the present even when no
//! key of the genesis is still in use. Whoever gets hold of enough retired keys could forge another path from an old
//! map, which is why a reader should keep the newest map that it has verified, and start from that.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Edit, Roster, TrustMap};
use crate::{Genesis, Hash, Header, Seal};

/// The header of a ledger that changed the trust map, the edit that did it, and seals under the map before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MapChange {
    pub header: Header,
    pub edit: Edit,
    pub seals: Vec<Seal>,
}

#[derive(Clone, Debug)]
pub struct Follower {
    pub network: Hash,
    /// The firm whose quorum set the reader relies on.
    pub firm: String,
    /// A ledger that left `roster` in force.
    pub sequence: u64,
    pub roster: Arc<Roster>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FollowError {
    #[error("the map change in ledger {0} is not newer than the map in hand")]
    Stale(u64),
    #[error("firm {0} is not in the trust map at this point; rely on a firm that is")]
    UnknownFirm(String),
    #[error(
        "the map change in ledger {0} lacks the seals that the reader's quorum set needs; ask another node"
    )]
    TooFewSeals(u64),
    #[error(
        "the edit given for ledger {0} does not lead to the map in its header; ask another node"
    )]
    WrongEdit(u64),
}

impl Follower {
    /// `genesis` must have passed [`Genesis::check`].
    pub fn from_genesis(genesis: &Genesis, firm: &str) -> Follower {
        Follower {
            network: genesis.hash(),
            firm: firm.into(),
            sequence: 0,
            roster: Roster::new(genesis.map.clone()).into(),
        }
    }

    /// Moves on to the next map, or stays where it is.
    pub fn follow(
        &mut self,
        MapChange {
            header,
            edit,
            seals,
        }: &MapChange,
    ) -> Result<(), FollowError> {
        if header.sequence <= self.sequence {
            return Err(FollowError::Stale(header.sequence));
        }
        let relied_on = self
            .roster
            .quorum_set_of(&self.firm)
            .ok_or_else(|| FollowError::UnknownFirm(self.firm.clone()))?;
        if !relied_on.is_satisfied_by(&self.roster.sealers(&self.network, header, seals)) {
            return Err(FollowError::TooFewSeals(header.sequence));
        }
        let map = edit
            .leading_to(self.roster.map(), header)
            .ok_or(FollowError::WrongEdit(header.sequence))?;
        (self.sequence, self.roster) = (header.sequence, Roster::new(map).into());
        Ok(())
    }
}

impl Edit {
    /// The map that `header` commits to, if this edit makes it of `map`.
    pub fn leading_to(&self, map: &TrustMap, header: &Header) -> Option<TrustMap> {
        self.applied_to(map)
            .ok()
            .filter(|map| map.hash() == header.trust_map)
    }
}
