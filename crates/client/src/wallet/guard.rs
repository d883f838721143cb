//! Keeps a wallet from deciding an idempotency key while its journal may lack payments. [`super::baton`] has the rules.

use std::time::Duration;

use tokio::time::sleep;
use trellis_ledger::{AssetId, Genesis, Hash, PublicKey, Rejection};

use super::account::Account;
use super::baton::{Baton, Lease};
use super::history::{Also, Findings, examine};
use super::journal::{Journal, Record};
use super::purse::Coin;
use super::{Nodes, Outcome, WalletError};
use crate::Client;
use crate::api::OutputStatus;

const POLL: Duration = Duration::from_millis(250);

/// How the next payment may go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// It must spend this.
    Leader(Coin),
    Follower,
    /// Not yet: another payment has the baton, and there is no lease.
    Waiting,
    /// The baton has just been given up, so ask again.
    Again,
    /// No output is free to be the baton.
    EmptyHanded,
}

pub(super) struct Guard<'a> {
    pub nodes: &'a Nodes,
    pub journal: &'a Journal,
    pub genesis: &'a Genesis,
    pub owner: &'a PublicKey,
}

impl Guard<'_> {
    /// For the payer whose turn it is. Before any leader, it makes sure that the history has nothing which the journal lacks.
    pub async fn role(&self, account: &Account, expiry_ms: u64) -> Result<Role, WalletError> {
        let baton = self.baton(account.asset).coin;
        if baton.is_some_and(|coin| account.is_taken(coin)) {
            let has_lease = expiry_ms <= account.lease.lock().ends_ms;
            return Ok(match has_lease {
                true => Role::Follower,
                false => Role::Waiting,
            });
        }
        let also = Also {
            oldest_of: baton.is_none().then_some(account.asset),
            ..Also::default()
        };
        let oldest = self.check(account, also).await?;
        if baton.is_none() {
            let coin = oldest.into_iter().find(|coin| !account.is_taken(*coin));
            self.change(account.asset, |baton| baton.coin = coin)?;
        }
        Ok(match self.baton(account.asset).coin {
            Some(coin) if account.is_taken(coin) => Role::Waiting,
            Some(coin) => Role::Leader(coin),
            None if baton.is_some() => Role::Again,
            None => Role::EmptyHanded,
        })
    }

    /// If the journal was left during a lease, it may be a copy that lacks followers. This waits until they can only be in
    /// the history, and looks there.
    pub async fn outwait_followers(&self, account: &Account) -> Result<(), WalletError> {
        let inherited_ms = account.lease.lock().inherited_ms;
        if inherited_ms == 0 {
            return Ok(());
        }
        self.check(account, Also::default()).await?;
        while self.nodes.network(self.genesis).await?.close_time_ms <= inherited_ms {
            sleep(POLL).await;
        }
        let also = Also {
            closed_after_ms: Some(inherited_ms),
            ..Also::default()
        };
        self.check(account, also).await?;
        account.lease.lock().inherited_ms = 0;
        Ok(())
    }

    /// A leader is about to be recorded.
    pub fn lead(&self, account: &Account, expiry_ms: u64) -> Result<(), WalletError> {
        let length_ms = self.genesis.charter.max_lifetime_ms / Lease::LIFETIME_PARTS;
        let asked_ms = match account.is_busy() {
            true => expiry_ms.saturating_add(length_ms),
            false => 0,
        };
        account.lease.lock().asked_ms = asked_ms;
        self.change(account.asset, |baton| {
            baton.followers_expire_ms = baton.followers_expire_ms.max(asked_ms);
        })
    }

    /// Call it before an outcome is recorded. A failure is no answer to give if the journal is out of date: the order may have
    /// been carried out by one of the payments that it lacks.
    pub async fn admit(
        &self,
        account: &Account,
        record: &Record,
        outcome: Outcome,
    ) -> Result<(), WalletError> {
        let carried = self.carried_by(record);
        let Outcome::Confirmed { first_output, .. } = outcome else {
            if carried.is_some() {
                account.lease.lock().end();
            }
            // This gives the baton up, if a draft has spent it.
            self.check(account, Also::default()).await?;
            return match self.carried_by(record) {
                Some(coin) => self.take_back(account, coin, outcome).await,
                None => Ok(()),
            };
        };
        if carried.is_some() {
            let change = account.returning(&record.payment).into_iter();
            let mut change = change.map(|coin| Coin {
                number: first_output.saturating_add(coin.number),
                ..coin
            });
            let next = change.find(|coin| !account.is_taken(*coin));
            let mut lease = account.lease.lock();
            lease.ends_ms = lease.ends_ms.max(std::mem::take(&mut lease.asked_ms));
            self.change(account.asset, |baton| baton.coin = next)?;
        }
        Ok(())
    }

    /// The baton, if that payment spends it.
    pub fn carried_by(&self, record: &Record) -> Option<Coin> {
        let baton = self.baton(record.order.asset).coin;
        baton.filter(|baton| record.coins.iter().any(|it| it.number == baton.number))
    }

    /// The payment that carried `baton` has failed.
    async fn take_back(
        &self,
        account: &Account,
        baton: Coin,
        outcome: Outcome,
    ) -> Result<(), WalletError> {
        let input = baton.number;
        let rejection = Rejection::SpentInput { input };
        let status = if outcome == (Outcome::Rejected { rejection }) {
            OutputStatus::Spent
        } else {
            let read = |node: Client| async move { node.output(input).await };
            self.nodes.ask(read).await?.status
        };
        match status {
            OutputStatus::Spent => Err(WalletError::JournalBehind(Vec::new())),
            OutputStatus::Unspent { output } if baton.is(&output, self.owner, account.asset) => {
                Ok(())
            }
            // A node made it up.
            _ => self.change(account.asset, |baton| baton.coin = None),
        }
    }

    /// Ends the lease of an account that has nothing to do, so that the journal can be opened again without a wait. Says
    /// whether there is anything to sync.
    pub fn rest(&self, account: &Account) -> Result<bool, WalletError> {
        let Some(_turn) = account.turn_if_idle() else {
            return Ok(false);
        };
        let mut lease = account.lease.lock();
        lease.end();
        let was_ms = self.baton(account.asset).followers_expire_ms;
        self.change(account.asset, |baton| {
            baton.followers_expire_ms = lease.inherited_ms;
        })?;
        Ok(was_ms != lease.inherited_ms)
    }

    /// Takes the history as it stands for known, and gives the newest payments in it that the journal lacks.
    pub async fn accept_history(&self) -> Result<Vec<Hash>, WalletError> {
        self.nodes.leave_a_stalled_node().await?;
        let also = Also {
            checks_batons: true,
            ..Also::default()
        };
        let found = examine(self.nodes, self.journal, self.owner, also).await?;
        self.note(&found)?;
        Ok(found.unrecorded)
    }

    /// An unspent baton always stays: a payment that the journal lacks may be on its way with it.
    fn note(&self, found: &Findings) -> Result<(), WalletError> {
        self.journal.change_standing(|standing| {
            // It may go down, so that a ledger which a node made up does not hide the history for ever.
            standing.checked = found.as_of;
            for baton in standing.batons.values_mut() {
                baton.coin.take_if(|coin| found.gone_batons.contains(coin));
            }
        })
    }

    /// Gives the oldest outputs, if `also` asks for them.
    async fn check(&self, account: &Account, also: Also) -> Result<Vec<Coin>, WalletError> {
        let found = examine(self.nodes, self.journal, self.owner, also).await?;
        if found.is_blind || !found.unrecorded.is_empty() {
            account.lease.lock().end();
            return Err(WalletError::JournalBehind(found.unrecorded));
        }
        if found.has_expected {
            account.doubt();
        }
        self.note(&found)?;
        Ok(found.oldest)
    }

    fn baton(&self, asset: AssetId) -> Baton {
        self.journal.baton(asset)
    }

    fn change(&self, asset: AssetId, change: impl FnOnce(&mut Baton)) -> Result<(), WalletError> {
        (self.journal).change_standing(|standing| change(standing.batons.entry(asset).or_default()))
    }
}
