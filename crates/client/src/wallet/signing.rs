//! How an order becomes a payment: it waits its turn, gets outputs, and is signed as a leader or a follower.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use trellis_ledger::{Domain, KeySet, Output, PaymentBuilder, PublicKey, SupplyChange};

use super::account::{Account, Follower, Turn};
use super::guard::Role;
use super::journal::Record;
use super::order::MAX_PARTS;
use super::purse::{Choice, Coin, Need};
use super::shared::Shared;
use super::{Order, WalletError};
use crate::api::Address;

/// A payer that waits for the baton looks this often whether an error has left its carrier without a sender.
const BATON_PATIENCE: Duration = Duration::from_secs(1);
const NONCE: Domain = Domain::new("trellis/wallet-nonce");

/// A payment whose outputs are reserved.
pub(super) enum Signed {
    Leader(Record, Vec<Follower>),
    Follower(Record),
}

struct Draft {
    order: Order,
    supply: Option<SupplyChange>,
    coins: Vec<Coin>,
    change: Vec<u64>,
    expiry_ms: u64,
}

impl Shared {
    /// Gives the order's payment to `send` before its turn ends. Nothing awaits between reserving and that, so a caller that
    /// gives up leaves no output reserved.
    pub async fn sign_order<T>(
        self: &Arc<Shared>,
        order: &Order,
        send: impl FnOnce(Signed) -> T,
    ) -> Result<T, WalletError> {
        let (Shared { genesis, nodes, .. }, (spend, supply)) = (&**self, order.cost()?);
        // Issuing spends an output too, so an issuer that spent its last could never issue again.
        let keep = u64::from(self.check_issuer(order, supply.is_some()).await?);
        let (account, guard) = (self.account(order), self.guard());
        let (mut turn, mut just_listed, mut has_doubted) = (account.queue().await, false, false);
        guard.outwait_followers(&account).await?;
        loop {
            let expiry_ms = turn.clock.expiry_ms(nodes, genesis).await?;
            let (asset, least) = (order.asset, turn.clock.junk.min_amount(order.asset));
            if order.payees.iter().any(|(_, amount)| *amount < least) {
                return Err(WalletError::BelowLeastAmount { asset, least });
            }
            if account.needs_listing(&turn) {
                account.list(&mut turn, nodes).await?;
                just_listed = true;
            }
            let role = guard.role(&account, least).await?;
            let need = Need {
                baton: None,
                spend,
                keep,
                least,
                room: MAX_PARTS - order.payees.len(),
                waiting: account.waiting(),
            };
            let (choice, follows) = match role {
                // A listing without the baton is stale or false, so the next node gets one try.
                Role::With(baton) if !has_doubted && account.listing_misses(baton) => {
                    has_doubted = true;
                    account.doubt();
                    continue;
                }
                Role::With(baton) => choose(&account, baton, &need),
                Role::Again => continue,
                Role::EmptyHanded if !account.has_in_flight() => {
                    (Choice::Short { available: 0 }, false)
                }
                Role::Waiting | Role::EmptyHanded => {
                    self.escort(&account, &turn);
                    if timeout(BATON_PATIENCE, account.change_came_back())
                        .await
                        .is_err()
                    {
                        self.resume_abandoned(asset).await?;
                    }
                    continue;
                }
            };
            match choice {
                Choice::Spend { coins, change } => {
                    let draft = Draft {
                        order: order.clone(),
                        supply,
                        coins,
                        change,
                        expiry_ms,
                    };
                    let (record, followers) = self.sign(&account, draft);
                    return Ok(send(match follows {
                        true => Signed::Follower(record),
                        false => Signed::Leader(record, followers),
                    }));
                }
                Choice::Merge { coins, total } => {
                    self.pay_itself(&account, coins, total, expiry_ms)
                }
                Choice::Wait => {
                    // It may be their change that it waits for.
                    self.escort(&account, &turn);
                    account.change_came_back().await;
                }
                Choice::ListMore => account.list_more(&mut turn, nodes).await?,
                Choice::Short { available } if just_listed => {
                    if !self.resume_abandoned(asset).await? {
                        // If it has the amount itself, what it lacks is enough for change.
                        let change = if available < spend {
                            keep
                        } else {
                            keep.max(least)
                        };
                        let needed = spend.saturating_add(change);
                        return Err(WalletError::Insufficient {
                            asset,
                            needed,
                            available,
                        });
                    }
                }
                Choice::Short { .. } => {
                    account.expect_ledger(nodes.network(genesis).await?.as_of);
                    account.list(&mut turn, nodes).await?;
                    just_listed = true;
                }
            }
        }
    }

    /// Gives any followers a leader that only passes the baton on. If it cannot, their orders are signed afresh.
    pub fn escort(self: &Arc<Shared>, account: &Account, _turn: &Turn) {
        let last = (account.followers.lock().last()).map(|it| it.record.payment.view().expiry_ms());
        let baton = (self.journal.baton(account.asset).coin).filter(|it| !account.is_taken(*it));
        match last.zip(baton) {
            Some((expiry_ms, baton)) => {
                self.pay_itself(account, vec![baton], baton.amount, expiry_ms)
            }
            None => account.followers.lock().clear(),
        }
    }

    fn pay_itself(
        self: &Arc<Shared>,
        account: &Account,
        coins: Vec<Coin>,
        total: u64,
        expiry_ms: u64,
    ) {
        let order = Order::pay(Address(self.owner), account.asset, total);
        let draft = Draft {
            order,
            supply: None,
            coins,
            change: Vec::new(),
            expiry_ms,
        };
        let (record, followers) = self.sign(account, draft);
        self.lead(self.claims.claim_anew(), record, followers);
    }

    /// Whether this key alone is the issuer of the order's asset. It fails if the order needs that, and it is not.
    async fn check_issuer(&self, order: &Order, changes_supply: bool) -> Result<bool, WalletError> {
        let needs_issuer = changes_supply || order.freezes().is_some();
        let issuer = self.issuer(order.asset, needs_issuer).await?;
        let is_issuer = issuer.need == 1 && issuer.keys.contains(&Address(self.owner));
        if needs_issuer && !is_issuer {
            return Err(WalletError::NotIssuer);
        } else if order.freezes().is_some_and(|it| it.owner == self.owner) {
            return Err(WalletError::Order(
                "an issuer that froze itself would have no output to spend on the thaw",
            ));
        }
        Ok(is_issuer)
    }

    /// Reserves the draft's outputs too. If the baton is among them, the payment takes all the account's followers.
    fn sign(&self, account: &Account, draft: Draft) -> (Record, Vec<Follower>) {
        let Draft {
            order,
            supply,
            coins,
            change,
            expiry_ms,
        } = draft;
        let mut followers = Vec::new();
        if (self.journal.baton(order.asset).coin).is_some_and(|baton| coins.contains(&baton)) {
            followers.append(&mut account.followers.lock());
        }
        // Equal orders, as from two journals, must not be one payment. Nor must the leaders of other followers, though two
        // copies of one memory draw the same random bytes.
        let ids = Vec::from_iter(followers.iter().map(|it| self.journal.id_of(&it.record)));
        let nonce = NONCE.hash_of(&(rand::random::<[u8; 32]>(), ids));
        let change = change.iter().map(|amount| Output {
            owner: self.owner,
            asset: order.asset,
            amount: *amount,
        });
        let builder = PaymentBuilder {
            expiry_ms,
            inputs: coins.iter().map(|coin| coin.number).collect(),
            outputs: order.outputs().chain(change).collect(),
            supply_changes: supply.into_iter().collect(),
            freezes: order.freezes().into_iter().collect(),
            reference: order.reference.clone(),
            // The key of this set does not sign, so it spends nothing.
            key_sets: vec![KeySet::single(PublicKey(nonce.0))],
            ..PaymentBuilder::default()
        };
        let payment = builder.sign(&self.network, &[&self.key]);
        let record = Record {
            payment: payment.expect("the order and the purse keep every count in range"),
            order,
            coins,
            outcome: None,
            leader: None,
            crossed: Default::default(),
        };
        account.reserve(&record);
        (record, followers)
    }
}

/// Also says whether the payment is to follow. It does if another waits behind it to lead, and the baton could go alone if not.
fn choose(account: &Account, baton: Coin, need: &Need) -> (Choice, bool) {
    if need.waiting > 1
        && baton.amount >= need.least
        && let Some(choice) = account.spend_sparing(baton, need)
    {
        return (choice, true);
    }
    (
        account.choose(&Need {
            baton: Some(baton),
            ..*need
        }),
        false,
    )
}
