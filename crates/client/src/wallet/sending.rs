//! The way of a signed payment: record it, wait for its leader, deliver it, settle.

use std::sync::Arc;

use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use trellis_ledger::AssetId;

use super::account::Follower;
use super::claims::Claim;
use super::journal::Record;
use super::notary::Age;
use super::shared::{Shared, joined};
use super::{Outcome, Paid, WalletError};
use crate::ClientError;

type Task<T> = JoinHandle<Result<T, WalletError>>;

impl Shared {
    /// Records a reserved payment with its followers, and sees it through.
    pub fn lead(
        self: &Arc<Shared>,
        claim: Claim,
        record: Record,
        followers: Vec<Follower>,
    ) -> Task<Paid> {
        let shared = self.clone();
        self.spawn(async move {
            let recorded = shared.record_together(&claim, &record, followers).await;
            recorded.inspect_err(|_| shared.account(&record.order).abandon(&record))?;
            shared.see_through(&claim, record, Age::New).await
        })
    }

    /// Leaves a reserved payment to the next leader, and sees it through. It gives `None` if the payment was never recorded.
    pub fn follow(self: &Arc<Shared>, claim: Claim, record: Record) -> Task<Option<Paid>> {
        let (shared, account) = (self.clone(), self.account(&record.order));
        let (recorded, mut leader) = oneshot::channel();
        account.followers.lock().push(Follower {
            key: claim.key.clone(),
            record: record.clone(),
            recorded,
        });
        self.spawn(async move {
            let leader = tokio::select! {
                biased;
                leader = &mut leader => leader,
                // The orders that were waiting have had their turns, and none has led.
                turn = account.queue_uncounted() => {
                    shared.escort(&account, &turn);
                    drop(turn);
                    leader.await
                }
            };
            let Ok(leader) = leader.map(Some) else {
                account.release(&record);
                return Ok(None);
            };
            shared
                .see_through(&claim, Record { leader, ..record }, Age::New)
                .await
                .map(Some)
        })
    }

    /// Takes up a recorded payment that nothing is sending.
    pub fn resend(self: &Arc<Shared>, claim: Claim, record: Record) -> Task<Paid> {
        let shared = self.clone();
        self.account(&record.order).reserve(&record);
        let age = self.notary.age(&record.crossed);
        self.spawn(async move { shared.see_through(&claim, record, age).await })
    }

    /// The answer for a key that has a record.
    pub async fn answer(
        self: &Arc<Shared>,
        claim: Claim,
        record: Record,
    ) -> Result<Paid, WalletError> {
        let age = self.notary.age(&record.crossed);
        match record.outcome {
            // Whatever was sending it held the claim, and abandoned it before letting go.
            None => joined(self.resend(claim, record)).await,
            // A restart since then may have given its ledger up.
            Some(Outcome::Confirmed { .. }) if age == Age::MayBeGivenUp => {
                let outcome = self.notary.send(&record.payment, age).await;
                let outcome = outcome.map_err(|cause| self.undelivered(&record, cause))?;
                self.conclude(&claim, &record, outcome).await
            }
            Some(outcome) => Ok(Paid {
                id: self.journal.id_of(&record),
                outcome,
            }),
        }
    }

    /// Sees through the payments in `asset` that an error left without an answer, since they tie up outputs. Says whether
    /// there were any.
    pub async fn resume_abandoned(self: &Arc<Shared>, asset: AssetId) -> Result<bool, WalletError> {
        let mut were_any = false;
        for (key, record) in self.worth_sending()? {
            if record.order.asset == asset
                && let Some(claim) = self.claims.claim_if_free(key)
                // It may have been answered since it was listed.
                && self.journal.get(&claim.key)?.is_some_and(|it| it.outcome.is_none())
            {
                let has_baton = self.guard().carried_by(&record).is_some();
                match joined(self.resend(claim, record)).await {
                    Ok(_) => were_any = true,
                    // Nothing shows whether this payment spent the baton, or one that the journal lacks.
                    Err(WalletError::Unknown { .. }) if has_baton => {
                        return Err(WalletError::JournalBehind(Vec::new()));
                    }
                    // Its inputs are spent, so it ties up nothing.
                    Err(WalletError::Unknown { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(were_any)
    }

    /// A task that outlasts the caller, but not the wallet.
    fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, WalletError>> + Send + 'static,
    ) -> Task<T> {
        let mut alive = self.alive.clone();
        tokio::spawn(async move {
            tokio::select! {
                ended = work => ended,
                _ = alive.changed() => Err(WalletError::Stopped),
            }
        })
    }

    async fn record_together(
        self: &Arc<Shared>,
        claim: &Claim,
        record: &Record,
        followers: Vec<Follower>,
    ) -> Result<(), WalletError> {
        let mut records = vec![(claim.key.clone(), record.clone())];
        for Follower { key, record, .. } in &followers {
            let leader = Some(claim.key.clone());
            records.push((
                key.clone(),
                Record {
                    leader,
                    ..record.clone()
                },
            ));
        }
        self.write(records).await?;
        for follower in followers {
            _ = follower.recorded.send(claim.key.clone());
        }
        Ok(())
    }

    /// After an error the outputs stay reserved, since the payment may be with a node all the same.
    async fn see_through(
        self: &Arc<Shared>,
        claim: &Claim,
        record: Record,
        age: Age,
    ) -> Result<Paid, WalletError> {
        let account = self.account(&record.order);
        let paid = async {
            let outcome = self.deliver(&record, age).await?;
            self.guard().admit(&account, &record, outcome).await?;
            self.conclude(claim, &record, outcome).await
        };
        (paid.await)
            .inspect(|paid| account.settle(&record, paid.outcome))
            .inspect_err(|_| account.abandon(&record))
    }

    async fn deliver(
        self: &Arc<Shared>,
        record: &Record,
        age: Age,
    ) -> Result<Outcome, WalletError> {
        let outcome = match self.may_leave(record).await {
            Ok(true) => self.notary.send(&record.payment, age).await,
            // No node has seen it, and none will.
            Ok(false) => Ok(Outcome::Expired),
            Err(WalletError::Unknown { .. }) => self.notary.look_up(&record.payment, age).await,
            Err(error) => return Err(error),
        };
        outcome.map_err(|cause| self.undelivered(record, cause))
    }

    /// Whether its leader is confirmed, if it has one.
    async fn may_leave(self: &Arc<Shared>, record: &Record) -> Result<bool, WalletError> {
        let Some(key) = record.leader.clone() else {
            return Ok(true);
        };
        let claim = self.claims.claim(key).await;
        let Some(leader) = self.journal.get(&claim.key)? else {
            return Err(WalletError::Unknown {
                id: self.journal.id_of(record),
            });
        };
        Ok(match leader.outcome {
            Some(outcome) => outcome.is_confirmed(),
            None => joined(self.resend(claim, leader))
                .await?
                .outcome
                .is_confirmed(),
        })
    }

    fn undelivered(&self, record: &Record, cause: ClientError) -> WalletError {
        let id = self.journal.id_of(record);
        match cause {
            ClientError::Forgotten { .. } => WalletError::Unknown { id },
            cause => WalletError::Undelivered { id, cause },
        }
    }

    async fn conclude(
        self: &Arc<Shared>,
        claim: &Claim,
        record: &Record,
        outcome: Outcome,
    ) -> Result<Paid, WalletError> {
        let answered = Record {
            outcome: Some(outcome),
            crossed: self.notary.crossed(),
            ..record.clone()
        };
        self.write(vec![(claim.key.clone(), answered)]).await?;
        Ok(Paid {
            id: self.journal.id_of(record),
            outcome,
        })
    }
}
