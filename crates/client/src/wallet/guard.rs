//! Keeps a wallet from deciding an idempotency key while its journal may lack payments. [`super::baton`] has the rules.

use std::time::Duration;

use tokio::time::sleep;
use trellis_ledger::{AssetId, Genesis, Hash, Rejection};

use super::account::Account;
use super::baton::Baton;
use super::history::{Also, Findings, History};
use super::journal::Record;
use super::purse::Coin;
use super::{Outcome, WalletError};
use crate::Client;
use crate::api::OutputStatus;

const POLL: Duration = Duration::from_millis(250);

fn thorough() -> Also {
    Also {
        is_thorough: true,
        ..Also::default()
    }
}

/// How the next payment may go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// It must spend this, or follow a payment that does.
    With(Coin),
    /// Not yet: another payment has the baton.
    Waiting,
    /// The baton has just been given up, so ask again.
    Again,
    /// No output is free to be the baton.
    EmptyHanded,
}

pub(super) struct Guard<'a> {
    pub history: History<'a>,
    pub genesis: &'a Genesis,
}

impl Guard<'_> {
    /// For the payer whose turn it is. Before any leader, it makes sure that the history has nothing which the journal lacks.
    pub async fn role(&self, account: &Account, least: u64) -> Result<Role, WalletError> {
        let baton = self.baton(account.asset).coin;
        match baton {
            Some(coin) if account.is_taken(coin) => return Ok(Role::Waiting),
            // The first of them has looked.
            Some(coin) if account.has_followers() => return Ok(Role::With(coin)),
            _ => {}
        }
        let also = Also {
            is_thorough: baton.is_none_or(|it| it.amount < least),
            oldest_of: baton.is_none().then_some(account.asset),
            ..Also::default()
        };
        let oldest = self.check(account, also).await?.oldest;
        if baton.is_none() {
            let coin = oldest
                .into_iter()
                .find(|coin| !account.is_lately_spent(*coin));
            // If its payment fails, a copy of the journal would take it.
            if coin.is_some_and(|coin| account.is_taken(coin)) {
                return Ok(Role::Waiting);
            }
            self.change(account.asset, |baton| baton.coin = coin)?;
        }
        Ok(match self.baton(account.asset).coin {
            Some(coin) if account.is_taken(coin) => Role::Waiting,
            Some(coin) => Role::With(coin),
            None if baton.is_some() => Role::Again,
            None => Role::EmptyHanded,
        })
    }

    /// If release 0.2.0 left the journal in a rush, it may be a copy that lacks followers. This waits until they can only be
    /// in the history, and looks there.
    pub async fn outwait_followers(&self, account: &Account) -> Result<(), WalletError> {
        let expire_ms = self.baton(account.asset).followers_expire_ms;
        if expire_ms == 0 {
            return Ok(());
        }
        while self
            .history
            .nodes
            .network(self.genesis)
            .await?
            .close_time_ms
            <= expire_ms
        {
            sleep(POLL).await;
        }
        let also = Also {
            closed_after_ms: Some(expire_ms),
            ..thorough()
        };
        self.check(account, also).await?;
        self.change(account.asset, |baton| baton.followers_expire_ms = 0)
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
            self.status_of(baton, account.asset).await
        };
        let everywhere = Also {
            asks_all: true,
            ..thorough()
        };
        match status {
            OutputStatus::Spent if !self.check(account, everywhere).await?.is_unanimous => {
                Err(WalletError::JournalBehind(Vec::new()))
            }
            OutputStatus::Unspent { output }
                if baton.is(&output, self.history.owner, account.asset) =>
            {
                Ok(())
            }
            // A node offered one that was spent already.
            OutputStatus::Spent => self.change(account.asset, |baton| baton.coin = None),
            // A node made it up, or a restart gave it up. Either way it has guarded nothing.
            _ => {
                self.check(account, thorough()).await?;
                self.change(account.asset, |baton| baton.coin = None)
            }
        }
    }

    /// Of what several nodes say, that which least lets the wallet go on. A failure is recorded on the strength of it, so it
    /// waits for as many witnesses as the failure did.
    async fn status_of(&self, baton: Coin, asset: AssetId) -> OutputStatus {
        let History {
            nodes,
            notary,
            owner,
            ..
        } = self.history;
        let read = |node: Client| async move {
            notary.admit_quickly(&node).await?;
            Ok(node.output(baton.number).await?.status)
        };
        let are_enough = |all: &[OutputStatus]| {
            all.len() >= notary.witnesses() || all.contains(&OutputStatus::Spent)
        };
        let weight = |status: &OutputStatus| match status {
            OutputStatus::Spent => 2,
            OutputStatus::Unspent { output } if baton.is(output, owner, asset) => 1,
            _ => 0,
        };
        loop {
            let all = nodes.ask_all(read, are_enough).await;
            if are_enough(&all)
                && let Some(status) = all.into_iter().max_by_key(weight)
            {
                return status;
            }
            sleep(POLL).await;
        }
    }

    /// Takes the history as it stands for known, and gives the newest payments in it that the journal lacks.
    pub async fn accept_history(&self) -> Result<Vec<Hash>, WalletError> {
        self.history.nodes.leave_a_stalled_node().await?;
        let also = Also {
            checks_batons: true,
            ..thorough()
        };
        let found = self.history.examine(also).await?;
        self.note(&found, also)?;
        Ok(found.unrecorded)
    }

    /// An unspent baton always stays: a payment that the journal lacks may be on its way with it.
    fn note(&self, found: &Findings, also: Also) -> Result<(), WalletError> {
        self.history.journal.change_standing(|standing| {
            let witnessed = standing.witnessed.unwrap_or(standing.checked);
            // A `resume` must take effect, even if only one node answers.
            let is_witnessed = also.is_thorough && (found.is_borne_out || !found.is_clean());
            standing.witnessed = Some(if is_witnessed { found.as_of } else { witnessed });
            standing.has_gap = !also.is_thorough && (standing.has_gap || found.is_partial);
            // It may go down, so that a ledger which a node made up does not hide the history for ever.
            standing.checked = found.as_of;
            for baton in standing.batons.values_mut() {
                baton.coin.take_if(|coin| found.gone_batons.contains(coin));
            }
        })
    }

    async fn check(&self, account: &Account, also: Also) -> Result<Findings, WalletError> {
        let found = self.history.examine(also).await?;
        if found.is_partial && also.is_thorough || !found.unrecorded.is_empty() {
            return Err(WalletError::JournalBehind(found.unrecorded));
        }
        if found.has_expected {
            account.doubt();
        }
        self.note(&found, also)?;
        Ok(found)
    }

    fn baton(&self, asset: AssetId) -> Baton {
        self.history.journal.baton(asset)
    }

    fn change(&self, asset: AssetId, change: impl FnOnce(&mut Baton)) -> Result<(), WalletError> {
        (self.history.journal)
            .change_standing(|standing| change(standing.batons.entry(asset).or_default()))
    }
}
