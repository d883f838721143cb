//! Posting proven ledgers to the working set.

use std::sync::Arc;

use tokio::task::block_in_place;
use trellis_books::Stop;
use trellis_books::rows::Head;
use trellis_engine::{Epoch, ReadLedger};
use trellis_ledger::Ledger;

use super::unkept::Unkept;
use super::{Books, Trust};
use crate::database::Result;

impl Books {
    /// The database is asked again, since a rebuild may have run meanwhile.
    async fn has_answered_from_other_than(&self, ledgers: &[Ledger]) -> Result<bool> {
        let excludes_any = |it: Unkept| ledgers.iter().any(|ledger| it.excludes(&ledger.header));
        if !self.unkept.is_some_and(excludes_any) {
            return Ok(false);
        }
        let mut session = self.database.even_if_behind().read().await?;
        Ok(Unkept::read(&mut session).await?.is_some_and(excludes_any))
    }

    /// Posts those of the consecutive, proven `ledgers` that the books lack. Another gateway may have saved some, the database
    /// may have gone back, and posting may end early, so go on from the head that this returns. It needs a runtime with threads.
    pub async fn post(
        &self,
        ledgers: &[Ledger],
        new_trust: Option<&Trust>,
    ) -> Result<std::result::Result<Arc<Head>, Stop>> {
        if self.has_answered_from_other_than(ledgers).await? {
            self.saved().await;
            return Ok(Err(Stop::OtherChain(self.working.head().last.sequence + 1)));
        }
        let (mut sieve, mut rest) = (self.sieve.lock().await, ledgers.iter());
        loop {
            let head = self.working.head();
            let Some(ledger) = rest.find(|it| it.header.sequence == head.last.sequence + 1) else {
                return Ok(Ok(head));
            };
            let reader = self.learn_addresses(&mut sieve, head.addresses).await?;
            let mut read = block_in_place(|| ReadLedger::new(ledger.clone().into(), &head, reader));
            read.promise = Epoch::of(&rest.as_slice().last().unwrap_or(ledger).header);
            let trust = new_trust.filter(|it| it.ledger == ledger.header.sequence);
            let posted = self.working.post(read, trust.cloned()).await?;
            // Followers take the trust map from the database, and a stop holds until the saved head moves.
            if trust.is_some() || posted.is_err() {
                self.saved().await;
            }
            match posted {
                Ok(mut addresses) => {
                    addresses.sort_by_key(|it| it.serial);
                    addresses.iter().for_each(|it| reader.learn(it));
                }
                Err(stop) => {
                    // Books that are rebuilt on another chain may give the same serials to other addresses.
                    sieve.take_if(|_| matches!(stop, Stop::OtherChain(_)));
                    return Ok(Err(stop));
                }
            }
        }
    }
}
