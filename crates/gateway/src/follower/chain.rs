//! Ledgers that have been downloaded, and wait for seals to prove them.
//!
//! Each header names the hash of the one before, so seals on one prove all before it. A run ends where the trust map
//! changes, so that every run is proved under a map that was itself proved.

use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;
use trellis_client::api::SealedHeader;
use trellis_client::{Client, ClientError};
use trellis_ledger::trust::{self, Restarts, Roster, SealedMap};
use trellis_ledger::{Hash, Header, Rulebook, Seal};

use super::download::Download;
use super::error::FollowError;
use crate::books::{AppliedLedger, Progress, Trust};

/// How many a node can make the gateway hold without proof. Their size is bounded as they are downloaded.
const MAX_UNPROVEN_LEDGERS: usize = 4_096;

pub struct Run {
    pub ledgers: Vec<AppliedLedger>,
    /// The map that the last one leaves, if it changed it.
    pub new_trust: Option<Trust>,
    _shares: Vec<OwnedSemaphorePermit>,
}

pub struct Chain {
    reader: trust::Follower,
    unproven: Vec<AppliedLedger>,
    /// What each of those takes of the downloads' budget.
    shares: Vec<OwnedSemaphorePermit>,
    /// The last ledger, proven or not.
    tip: Progress,
}

impl Chain {
    pub fn new(
        network: Hash,
        firm: &str,
        progress: Progress,
        trust: Trust,
        restarts: Restarts,
    ) -> Chain {
        let roster = Roster::new(trust.map).into();
        let reader = trust::Follower {
            network,
            firm: firm.into(),
            sequence: trust.ledger,
            roster,
            restarts,
            window: trellis_ledger::MAX_WINDOW,
        };
        Chain {
            reader,
            unproven: Vec::new(),
            shares: Vec::new(),
            tip: progress,
        }
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.reader.roster.clone()
    }

    pub fn is_empty(&self) -> bool {
        self.unproven.is_empty()
    }

    pub fn has_room(&self) -> bool {
        let changes_map = self
            .unproven
            .last()
            .is_some_and(|last| self.changes_map(last));
        !changes_map && self.unproven.len() < MAX_UNPROVEN_LEDGERS
    }

    pub fn push(&mut self, Download { ledger, share }: Download) -> Result<(), FollowError> {
        let header = &ledger.header;
        if header.sequence != self.tip.ledger + 1
            || self.tip.hash.is_some_and(|hash| hash != header.parent)
        {
            return Err(FollowError::Forged(header.sequence));
        }
        self.tip = Progress::at(header);
        self.unproven.push(ledger);
        self.shares.push(share);
        Ok(())
    }

    /// Takes out the longest run that the node's seals prove.
    pub async fn prove(&mut self, node: &Client) -> Result<Option<Run>, FollowError> {
        for (place, last) in self.unproven.iter().enumerate().rev() {
            let SealedHeader { header, seals, .. } = node.seals(last.header.sequence).await?;
            if header != last.header || !self.is_convinced_by(&header, &seals) {
                continue;
            }
            let mut new_trust = None;
            if self.changes_map(last) {
                let (ledger, map) = (
                    header.sequence,
                    node.trust_map_after(header.sequence).await?,
                );
                let sealed = SealedMap {
                    header,
                    seals,
                    map,
                    commits: Vec::new(),
                };
                self.reader.skip_to(&sealed).map_err(ClientError::from)?;
                new_trust = Some(Trust {
                    ledger,
                    map: sealed.map,
                });
            }
            return Ok(Some(Run {
                ledgers: self.unproven.drain(..=place).collect(),
                new_trust,
                _shares: self.shares.drain(..=place).collect(),
            }));
        }
        Ok(None)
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

    fn is_convinced_by(&self, header: &Header, seals: &[Seal]) -> bool {
        let roster = &self.reader.roster;
        // Most polls find too few, which takes no signature checks to see.
        let claimed = seals
            .iter()
            .filter_map(|seal| roster.validator(&seal.signer))
            .collect();
        self.reader.would_be_convinced_by(&claimed) && self.reader.is_convinced_by(header, seals)
    }

    fn changes_map(&self, ledger: &AppliedLedger) -> bool {
        ledger.header.trust_map != self.reader.roster.hash()
    }
}
