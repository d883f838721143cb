//! Following the trust map from an old one that a reader trusts, without trusting whoever reports the changes.
//!
//! Each change must be sealed under the map before it. So a reader gets from the genesis to the present even when no
//! key of the genesis is still in use. Whoever gets hold of enough retired keys could forge another path from an old
//! map, which is why a reader should keep the newest map that it has verified, and start from that.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use trellis_quorum::NodeSet;

use crate::trust::{Edit, Restarts, Roster, TrustMap};
use crate::{Backed, Commit, Genesis, Hash, Header, Receipt, ReceiptError, Rulebook, Seal, State};

/// The header of a ledger that changed the trust map, the edit that did it, and seals under the map before.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MapChange {
    pub header: Header,
    pub edit: Edit,
    pub seals: Vec<Seal>,
    /// Where the seals are too few: this ledger's commit certificate, alone or as the last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub commits: Vec<Commit>,
}

/// A whole map, a header that names it, and seals on that header. It lets a reader skip the changes in between.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedMap {
    pub header: Header,
    pub seals: Vec<Seal>,
    pub map: TrustMap,
    /// Where the seals are too few: this ledger's commit certificate, alone or as the last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub commits: Vec<Commit>,
}

/// The charter and the assets, a header that names them, and seals on that header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SealedRulebook {
    pub header: Header,
    pub seals: Vec<Seal>,
    pub rulebook: Rulebook,
}

#[derive(Clone, Debug)]
pub struct Follower {
    pub network: Hash,
    /// The firm whose quorum set the reader relies on.
    pub firm: String,
    /// A ledger that left `roster` in force.
    pub sequence: u64,
    pub roster: Arc<Roster>,
    /// It follows no restart of the network but these.
    pub restarts: Restarts,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FollowError {
    #[error("the map change in ledger {0} is not newer than the map in hand")]
    Stale(u64),
    #[error(
        "the map change in ledger {0} is not sealed by a quorum of the map in hand; ask another node, or update the map"
    )]
    TooFewSeals(u64),
    #[error(
        "the edit given for ledger {0} does not lead to the map in its header; ask another node"
    )]
    WrongEdit(u64),
    #[error("the map given for ledger {0} is not the one in its header")]
    WrongMap(u64),
    #[error(
        "the node says that the network was restarted in ledger {ledger}. If someone you trust confirms the restart {id}, \
         get its file and run `trellis recover install`"
    )]
    Restarted { ledger: u64, id: Hash },
}

impl Follower {
    /// `genesis` must have passed [`Genesis::check`].
    pub fn from_genesis(genesis: &Genesis, firm: &str) -> Follower {
        Follower {
            network: genesis.hash(),
            firm: firm.into(),
            sequence: 0,
            roster: Roster::new(genesis.map.clone()).into(),
            restarts: Restarts::default(),
        }
    }

    /// A reader who trusts `state`, and whom any quorum convinces.
    pub fn at(state: &State, restarts: &Restarts) -> Follower {
        Follower {
            network: state.network(),
            firm: String::new(),
            sequence: state.tip().sequence,
            roster: state.roster().clone(),
            restarts: restarts.clone(),
        }
    }

    /// Moves on to the next map, or stays where it is.
    pub fn follow(&mut self, change: &MapChange) -> Result<(), FollowError> {
        let MapChange {
            header,
            edit,
            seals,
            commits,
        } = change;
        if !self.restarts.allow(edit) {
            return Err(FollowError::Restarted {
                ledger: header.sequence,
                id: edit.id(),
            });
        }
        self.check_newer_and_proved(header, seals, commits)?;
        let map = edit
            .leading_to(self.roster.map(), header)
            .ok_or(FollowError::WrongEdit(header.sequence))?;
        (self.sequence, self.roster) = (header.sequence, Roster::new(map).into());
        Ok(())
    }

    /// Moves on to any later map for which the validators of the map in hand vouch, or stays where it is.
    pub fn skip_to(&mut self, sealed: &SealedMap) -> Result<(), FollowError> {
        let SealedMap {
            header,
            seals,
            map,
            commits,
        } = sealed;
        self.check_newer_and_proved(header, seals, commits)?;
        if map.hash() != header.trust_map || map.check().is_err() {
            return Err(FollowError::WrongMap(header.sequence));
        }
        (self.sequence, self.roster) = (header.sequence, Roster::new(map.clone()).into());
        Ok(())
    }

    pub fn check_receipt(&self, receipt: &Receipt) -> Result<(), ReceiptError> {
        receipt.verify(&self.network, &self.roster, &self.firm)
    }

    /// Whether the network really had this rulebook at the header's ledger.
    pub fn believes(&self, sealed: &SealedRulebook) -> bool {
        sealed.rulebook.hash() == sealed.header.rulebook
            && self.is_convinced_by(&sealed.header, &sealed.seals)
    }

    pub fn is_convinced_by(&self, header: &Header, seals: &[Seal]) -> bool {
        self.is_proved(header, seals, &[])
    }

    /// Whether `header`, and so every ledger before it, is proved under the map in hand. `commits` are needed only where
    /// seals were withheld; see [`Backed`].
    pub fn is_proved(&self, header: &Header, seals: &[Seal], commits: &[Commit]) -> bool {
        let sealers = self.roster.sealers(&self.network, header, seals);
        self.would_be_convinced_by(&sealers) || self.is_backed(header, sealers, commits)
    }

    /// Whether `commits` make up for the seals that are missing beside those of `sealers`, which the caller has verified.
    pub fn is_backed(&self, header: &Header, sealers: NodeSet, commits: &[Commit]) -> bool {
        let roster = self.restarts.widen(&self.roster);
        let backed = Backed {
            header,
            sealers,
            commits,
        };
        let is_trusted = |quorum: &NodeSet| self.trusts(&roster, quorum, &sealers);
        backed.is_proved(&self.network, &roster, is_trusted)
    }

    pub fn would_be_convinced_by(&self, sealers: &NodeSet) -> bool {
        let roster = self.restarts.widen(&self.roster);
        let quorum = roster.greatest_quorum(sealers);
        !quorum.is_empty() && self.trusts(&roster, &quorum, sealers)
    }

    /// Whether `quorum` satisfies the firm's quorum set, or need not because the firm's own validators are among `sealers`.
    /// A firm that has edited dead partners out will never get their seals on the ledgers up to that edit. Its nodes take
    /// those ledgers by the new set, which they can tell from an old one and we cannot. So their seals stand in.
    fn trusts(&self, roster: &Roster, quorum: &NodeSet, sealers: &NodeSet) -> bool {
        let set = roster.quorum_set_of(&self.firm);
        set.is_none_or(|set| set.is_satisfied_by(quorum)) || roster.speak_for(&self.firm, sealers)
    }

    fn check_newer_and_proved(
        &self,
        header: &Header,
        seals: &[Seal],
        commits: &[Commit],
    ) -> Result<(), FollowError> {
        if header.sequence <= self.sequence {
            Err(FollowError::Stale(header.sequence))
        } else if !self.is_proved(header, seals, commits) {
            Err(FollowError::TooFewSeals(header.sequence))
        } else {
            Ok(())
        }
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
