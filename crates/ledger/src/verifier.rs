//! Checking receipts against the newest trust map that the reader has verified.
//!
//! A seal counts only if its key is a validator's in that map, however old the receipt's ledger claims to be. That is
//! what makes rotating a key revoke it: a thief of retired keys can put any sequence number in a header. An honest old
//! receipt whose keys have been retired can be fetched again, since validators seal any past ledger on request.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::trust::{FollowError, Follower, MapChange, MapError, Restarts, Roster, SealedMap};
use crate::{Genesis, Hash, Header, Receipt, ReceiptError};

/// A receipt, with all that it takes to check it offline against the genesis. In JSON it is a receipt with one more field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    #[serde(flatten)]
    pub receipt: Receipt,
    /// A chain of maps from the genesis to one under which the receipt's seals count. It is empty for as long as
    /// enough of the genesis' keys are in use.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub maps: Vec<SealedMap>,
    /// The headers that follow the receipt's, if that has too few seals of its own. The seals are then on the last of these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later: Vec<Header>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    #[error(transparent)]
    Map(#[from] FollowError),
}

impl Proof {
    /// Checks it for a reader who relies on `firm` and holds only `genesis`, which must have passed
    /// [`Genesis::check`]. Such a reader cannot know which keys have been retired; one who keeps a [`Verifier`] does.
    pub fn verify(&self, genesis: &Genesis, firm: &str) -> Result<(), ProofError> {
        Verifier::new(genesis, firm).verify(self)
    }
}

/// A reader's newest verified trust map, with a short chain of maps that leads to it from the genesis.
#[derive(Clone, Debug)]
pub struct Verifier {
    at_genesis: Follower,
    newest: Follower,
    /// Each is sealed under the one before, and the first under the genesis' map. The last is `newest`'s.
    maps: Vec<SealedMap>,
}

impl Verifier {
    /// `genesis` must have passed [`Genesis::check`].
    pub fn new(genesis: &Genesis, firm: &str) -> Verifier {
        let at_genesis = Follower::from_genesis(genesis, firm);
        Verifier {
            newest: at_genesis.clone(),
            at_genesis,
            maps: Vec::new(),
        }
    }

    /// Goes on from the [`Verifier::maps`] that this reader saved. Their seals are not checked again, so they must not
    /// come from anyone else.
    pub fn resume(
        genesis: &Genesis,
        firm: &str,
        maps: Vec<SealedMap>,
    ) -> Result<Verifier, MapError> {
        maps.iter().try_for_each(|sealed| sealed.map.check())?;
        let mut verifier = Verifier {
            maps,
            ..Verifier::new(genesis, firm)
        };
        verifier.newest = verifier.after(verifier.maps.len());
        Ok(verifier)
    }

    /// The same reader, willing to follow these restarts of the network.
    pub fn with_restarts(mut self, restarts: Restarts) -> Verifier {
        (self.at_genesis.restarts, self.newest.restarts) = (restarts.clone(), restarts);
        self
    }

    /// The same reader, relying on no firm in particular. It can follow maps, but has no firm to check a [`Proof`] for.
    pub fn for_any_quorum(mut self) -> Verifier {
        (self.at_genesis.firm, self.newest.firm) = Default::default();
        self
    }

    /// What to save.
    pub fn maps(&self) -> &[SealedMap] {
        &self.maps
    }

    pub fn newest(&self) -> &Follower {
        &self.newest
    }

    /// The same reader at the genesis, if it has yet to cross one of its restarts. That restart may have given up maps which
    /// this reader has followed, so it must look for the way from the start.
    pub fn anew_for_a_restart(&self) -> Option<Verifier> {
        let (crossed, mut halted) = (self.crossed(), self.newest.restarts.halted_maps());
        halted.any(|it| !crossed.contains(&it)).then(|| self.anew())
    }

    /// The same reader at the genesis.
    pub fn anew(&self) -> Verifier {
        Verifier {
            at_genesis: self.at_genesis.clone(),
            newest: self.at_genesis.clone(),
            maps: Vec::new(),
        }
    }

    /// Whether it is no older than `other`, and has crossed all the restarts that `other` has, and another.
    pub fn supersedes(&self, other: &Verifier) -> bool {
        let (ours, theirs) = (self.crossed(), other.crossed());
        let time_ms = |it: &Verifier| it.maps.last().map(|it| it.header.close_time_ms);
        ours != theirs && ours.is_superset(&theirs) && time_ms(self) >= time_ms(other)
    }

    /// The hashes of those maps of the chain that a restart led on from.
    pub fn crossed(&self) -> BTreeSet<Hash> {
        self.crossings().into_keys().collect()
    }

    /// The same, each with the ledger that enacted its restart.
    pub fn crossings(&self) -> BTreeMap<Hash, u64> {
        if self.newest.restarts.is_empty() {
            return BTreeMap::new();
        }
        let halted = self.maps.iter().enumerate().filter_map(|(count, next)| {
            let before = self.after(count).roster;
            let mut restarts = self.newest.restarts.of_map(before.hash());
            (restarts.any(|(it, _)| it.edit.leading_to(before.map(), &next.header).is_some()))
                .then(|| (before.hash(), next.header.sequence))
        });
        halted.collect()
    }

    /// Whether none of its restarts can have given up the ledger with this sealed header.
    pub fn outlasts_restarts(&self, header: &Header) -> bool {
        let last_ms = self.maps.last().map_or(0, |it| it.header.close_time_ms);
        self.anew_for_a_restart().is_none()
            && header.trust_map == self.newest.roster.hash()
            && header.close_time_ms >= last_ms
    }

    /// Takes in the next change of the map, as a node lists it.
    pub fn follow(&mut self, change: &MapChange) -> Result<(), FollowError> {
        let before = self.newest.clone();
        self.newest.follow(change)?;
        let sealed = SealedMap {
            header: change.header.clone(),
            seals: change.seals.clone(),
            map: self.newest.roster.map().clone(),
            commits: change.commits.clone(),
        };
        self.keep(sealed, &before);
        Ok(())
    }

    /// Moves on through those of the proof's maps that are newer than ours, and checks the receipt under the newest.
    pub fn verify(&mut self, proof: &Proof) -> Result<(), ProofError> {
        let known = self.newest.sequence;
        for sealed in proof
            .maps
            .iter()
            .filter(|sealed| sealed.header.sequence > known)
        {
            let before = self.newest.clone();
            self.newest.skip_to(sealed)?;
            self.keep(sealed.clone(), &before);
        }
        let Follower {
            network,
            roster,
            firm,
            ..
        } = &self.newest;
        Ok((proof.receipt).verify_through(&proof.later, network, roster, firm)?)
    }

    /// Checks `receipt`, and adds the fewest of our maps with which a reader who holds only the genesis can check it.
    pub fn prove(&self, receipt: Receipt) -> Result<Proof, ReceiptError> {
        self.newest.check_receipt(&receipt)?;
        let needed = (0..self.maps.len())
            .find(|count| self.after(*count).check_receipt(&receipt).is_ok())
            .unwrap_or(self.maps.len());
        Ok(Proof {
            receipt,
            maps: self.maps[..needed].to_vec(),
            later: Vec::new(),
        })
    }

    /// Appends a verified map, in place of the last one if the chain holds without that. So the chain grows only when
    /// too few of a map's keys are left to vouch for the next, and not with the number of edits. The maps on both sides of a
    /// restart stay, to show that it was crossed.
    ///
    /// `before` is the reader that verified it. Other seals than its validators' are dropped, and so are needless commits,
    /// so that whoever supplied them cannot pad this reader's own proofs.
    fn keep(&mut self, mut sealed: SealedMap, before: &Follower) {
        let mut signers = BTreeSet::new();
        sealed.seals.retain(|seal| {
            before.roster.validator(&seal.signer).is_some() && signers.insert(seal.signer)
        });
        let needed = usize::from(!before.is_convinced_by(&sealed.header, &sealed.seals));
        let needless = sealed.commits.len().saturating_sub(needed);
        sealed.commits.drain(..needless);
        let is_halted = |count| {
            let mut halted = before.restarts.halted_maps();
            halted.any(|it| it == self.after(count).roster.hash())
        };
        if let Some(all_but_last) = self.maps.len().checked_sub(1)
            && !is_halted(all_but_last)
            && !is_halted(self.maps.len())
            && self
                .after(all_but_last)
                .is_convinced_by(&sealed.header, &sealed.seals)
        {
            self.maps.pop();
        }
        self.maps.push(sealed);
    }

    /// This reader as it is after the first `count` maps of the chain.
    fn after(&self, count: usize) -> Follower {
        let mut follower = self.at_genesis.clone();
        if let Some(sealed) = self.maps[..count].last() {
            follower.sequence = sealed.header.sequence;
            follower.roster = Roster::new(sealed.map.clone()).into();
        }
        follower
    }
}
