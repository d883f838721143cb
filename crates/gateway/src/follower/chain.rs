//! A node's headers, and how far seals have proved them.
//!
//! Each header names the hash of the one before, so seals on one prove all before it. A node that was away holds seals
//! only on the last of thousands of ledgers that it fetched. So headers are proved first, and by themselves, and a body
//! counts once it matches a proven hash. The headers end where the trust map changes until that change is proved, so
//! that each is proved under a map that was itself proved.

use std::collections::VecDeque;
use std::sync::Arc;

use trellis_client::api::SealedHeader;
use trellis_client::{Client, ClientError};
use trellis_ledger::trust::{self, Restarts, Roster, SealedMap};
use trellis_ledger::{Commit, EarlySeal, Hash, Header, Rulebook, Seal};

use super::error::FollowError;
use crate::books::Trust;

/// They take 2 MiB. Of a longer run only the newest is kept besides, and the rest is read again when its turn comes.
const MAX_HASHES: usize = 65_536;

/// A header, by what it takes to know it again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Link {
    pub sequence: u64,
    pub hash: Hash,
}

pub struct Chain {
    reader: trust::Follower,
    /// The last ledger that has been taken out, and its hash. Whether the first follows from the books' last is for
    /// posting to say, once seals have proved it.
    taken: (u64, Option<Hash>),
    /// Those of the headers after it.
    hashes: VecDeque<Hash>,
    /// The newest header, if it is further on than those.
    beyond: Option<Link>,
    /// Whether the newest header changes the trust map, and is not proved yet.
    changes_map: bool,
    /// The last ledger that is proved.
    proven: u64,
    /// The map that this one leaves, if it changed it.
    new_trust: Option<Trust>,
}

impl Chain {
    /// It goes on after ledger `last`, which left `trust` in force.
    pub fn new(network: Hash, firm: &str, last: u64, trust: Trust, restarts: Restarts) -> Chain {
        let roster = Roster::new(trust.map).into();
        let reader = trust::Follower {
            network,
            firm: firm.into(),
            sequence: trust.ledger,
            roster,
            restarts,
        };
        Chain {
            reader,
            taken: (last, None),
            hashes: VecDeque::new(),
            beyond: None,
            changes_map: false,
            proven: last,
            new_trust: None,
        }
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.reader.roster.clone()
    }

    /// The one that the reader relies on.
    pub fn firm(&self) -> &str {
        &self.reader.firm
    }

    pub fn proven(&self) -> u64 {
        self.proven
    }

    /// The last ledger, proven or not.
    pub fn newest(&self) -> u64 {
        self.beyond.map_or(self.last_kept(), |link| link.sequence)
    }

    fn last_kept(&self) -> u64 {
        self.taken.0 + self.hashes.len() as u64
    }

    /// `None` for a ledger whose hash is not kept.
    pub fn link(&self, sequence: u64) -> Option<Link> {
        let kept = || {
            let place = sequence.checked_sub(self.taken.0 + 1)?;
            let hash = *self.hashes.get(usize::try_from(place).ok()?)?;
            Some(Link { sequence, hash })
        };
        self.beyond
            .filter(|link| link.sequence == sequence)
            .or_else(kept)
    }

    /// Whether that ledger's header can be pushed before more is proved.
    pub fn has_room_for(&self, sequence: u64) -> bool {
        sequence <= self.newest() || !self.changes_map
    }

    /// Takes the next header, or checks one that it has against its hash.
    pub fn push(&mut self, header: &Header) -> Result<(), FollowError> {
        let (sequence, hash, newest) = (header.sequence, header.hash(), self.newest());
        if self.link(sequence) == Some(Link { sequence, hash }) {
            return Ok(());
        }
        let parent = self.link(newest).map(|link| link.hash).or(self.taken.1);
        if sequence != newest + 1
            || self.changes_map
            || parent.is_some_and(|parent| parent != header.parent)
        {
            return Err(FollowError::Forged(sequence));
        }
        if self.beyond.is_none() && self.hashes.len() < MAX_HASHES {
            self.hashes.push_back(hash);
        } else {
            self.beyond = Some(Link { sequence, hash });
        }
        self.changes_map = header.trust_map != self.reader.roster.hash();
        Ok(())
    }

    /// Whether `sealed` proves `link`, which this chain gave out, and so the ledgers before it. Whatever was proved
    /// earlier must have been taken out.
    pub async fn prove(
        &mut self,
        node: &Client,
        link: Link,
        SealedHeader {
            header,
            seals,
            early_seals,
            ..
        }: SealedHeader,
    ) -> Result<bool, FollowError> {
        let proof = match header.hash() == link.hash {
            true if self.is_convinced_by(&header, &seals, &early_seals) => {
                Some((seals, Vec::new()))
            }
            true => self.prove_by_commits(node, &header).await,
            false => None,
        };
        let Some((seals, commits)) = proof else {
            return Ok(false);
        };
        self.proven = link.sequence.min(self.last_kept());
        if self.beyond.take().is_some() {
            self.changes_map = false;
        } else if self.changes_map && link.sequence == self.newest() {
            let (ledger, map) = (link.sequence, node.trust_map_after(link.sequence).await?);
            let sealed = SealedMap {
                header,
                seals,
                map,
                commits,
            };
            self.reader.skip_to(&sealed).map_err(ClientError::from)?;
            let map = sealed.map;
            (self.new_trust, self.changes_map) = (Some(Trust { ledger, map }), false);
        }
        Ok(true)
    }

    /// No later seals can prove a change of the map, and a liar may have withheld its own. The node's list of changes then
    /// has the commit that makes up for it.
    async fn prove_by_commits(
        &self,
        node: &Client,
        header: &Header,
    ) -> Option<(Vec<Seal>, Vec<Commit>)> {
        if header.trust_map == self.reader.roster.hash() {
            return None;
        }
        let listed = node.map_changes(header.sequence - 1).await.ok()?.changes;
        let change = listed.into_iter().find(|it| it.header == *header)?;
        let is_proved = (self.reader).is_proved(header, &change.seals, &change.commits);
        is_proved.then_some((change.seals, change.commits))
    }

    /// Takes out the proven ledgers up to `last`. Returns the map that it leaves, if it changed it.
    pub fn take(&mut self, last: u64) -> Option<Trust> {
        assert!(last <= self.proven, "only proven ledgers are posted");
        while self.taken.0 < last {
            self.taken = (self.taken.0 + 1, self.hashes.pop_front());
        }
        self.new_trust.take_if(|trust| trust.ledger == last)
    }

    /// The rulebook of the proven `header`, or a later one, which has all of its assets too.
    pub async fn rulebook_since(
        &self,
        node: &Client,
        header: &Header,
    ) -> Result<Rulebook, FollowError> {
        let sealed = node.rulebook(&self.reader.firm).await?.sealed;
        if sealed.rulebook.hash() != header.rulebook {
            let mut reader = self.reader.clone();
            node.follow_trust_map(&mut reader, sealed.header.sequence)
                .await?;
            if sealed.header.sequence < header.sequence || !reader.believes(&sealed) {
                return Err(FollowError::UnprovenAssets(header.sequence));
            }
        }
        Ok(sealed.rulebook)
    }

    fn is_convinced_by(&self, header: &Header, seals: &[Seal], early: &[EarlySeal]) -> bool {
        let roster = &self.reader.roster;
        if roster.proves_early(&self.reader.network, self.firm(), header, seals, early) {
            return true;
        }
        // Seals alone also prove a change of the map, and count by the rules for restarts. That they are too few takes no
        // check of signatures to see.
        let claimed = seals
            .iter()
            .filter_map(|seal| roster.validator(&seal.signer))
            .collect();
        self.reader.would_be_convinced_by(&claimed) && self.reader.is_convinced_by(header, seals)
    }
}
