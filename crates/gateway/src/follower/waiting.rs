//! Ledgers that have been downloaded, and wait for their headers to be proved.

use std::collections::VecDeque;

use tokio::sync::mpsc;

use super::chain::Chain;
use super::download::Download;
use super::error::FollowError;

/// Their size is bounded as they are downloaded.
const MAX_WAITING_LEDGERS: usize = 256;

pub struct Waiting {
    downloaded: mpsc::Receiver<Result<Download, FollowError>>,
    ledgers: VecDeque<Download>,
    /// The number that the first of those must have.
    first: u64,
    /// How many of those the chain has the headers of.
    linked: usize,
    /// Why no more will come. It is told only after the ledgers before it.
    failure: Option<FollowError>,
}

impl Waiting {
    pub fn new(first: u64, downloaded: mpsc::Receiver<Result<Download, FollowError>>) -> Waiting {
        Waiting {
            downloaded,
            ledgers: VecDeque::new(),
            first,
            linked: 0,
            failure: None,
        }
    }

    /// Waits until there is a ledger, and returns its number.
    pub async fn first(&mut self) -> Result<u64, FollowError> {
        if self.ledgers.is_empty() {
            let next = match self.failure.take() {
                Some(failure) => return Err(failure),
                None => self.downloaded.recv().await.ok_or(FollowError::Quiet)??,
            };
            self.ledgers.push_back(next);
        }
        Ok(self.first)
    }

    /// Takes in what has been downloaded since, and gives the chain their headers.
    pub fn extend(&mut self, chain: &mut Chain) -> Result<(), FollowError> {
        while self.ledgers.len() < MAX_WAITING_LEDGERS
            && let Ok(next) = self.downloaded.try_recv()
        {
            match next {
                Ok(ledger) => self.ledgers.push_back(ledger),
                Err(failure) => self.failure = Some(failure),
            }
        }
        for (sequence, Download { header, .. }) in
            (self.first..).zip(&self.ledgers).skip(self.linked)
        {
            // The chain would also take a true header out of turn, if it has read that far.
            if header.sequence != sequence {
                return Err(FollowError::Forged(sequence));
            }
            if !chain.has_room_for(sequence) {
                break;
            }
            chain.push(header)?;
            self.linked += 1;
        }
        Ok(())
    }

    /// Takes out those whose headers are the ones that the chain has proved.
    pub fn take_proven(&mut self, chain: &mut Chain) -> Result<Vec<Download>, FollowError> {
        self.extend(chain)?;
        let linked = self.ledgers.iter().take(self.linked);
        let count = linked
            .take_while(|ledger| ledger.header.sequence <= chain.proven())
            .count();
        self.linked -= count;
        self.first += count as u64;
        Ok(self.ledgers.drain(..count).collect())
    }
}
