//! Before the run: gives each firm its customers, their money, and the desk its rate.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use tokio::time::timeout;
use trellis_client::Client;
use trellis_client::api::{Address, PaymentStatus};
use trellis_ledger::{AssetId, Hash, Output, PaymentBuilder, PublicKey};

use super::back_end::{BackEnd, Call};
use super::patience::{PATIENCE, eventually};
use super::record::Credit;
use super::script::FUNDS;
use super::terms::{Customer, KES, Money, SHILLINGS_A_DOLLAR, USD, desk_customer};
use crate::clock::unix_ms;
use crate::wallets::{Wallet, Wallets};
use crate::workload::Gateways;

/// For each firm. Every one waits for a ledger.
const CUSTOMERS_AT_ONCE: usize = 32_000;
/// A payment has up to 255 outputs, and one is its change.
const DEPOSITS_IN_A_PAYMENT: usize = 254;
const PAYMENTS_AT_ONCE: usize = 64;
const DESKS_FUNDS: u64 = 250 * FUNDS;
const POOLS_FUNDS: u64 = 250 * FUNDS;
const LIFETIME_MS: u64 = 100_000;

pub struct Opening {
    pub gateways: Gateways,
    pub back_ends: Vec<Arc<BackEnd>>,
    /// They pay the deposits, at that node.
    pub wallets: Arc<Wallets>,
    pub node: Client,
    pub network: Hash,
}

type Payee = (Customer, PublicKey);

impl Opening {
    /// Returns the deposits, once the ledger has them.
    pub async fn carry_out(self) -> anyhow::Result<Vec<Credit>> {
        let firms = self.back_ends.iter().map(|it| self.open_firm(it));
        Ok(try_join_all(firms).await?.concat())
    }

    async fn open_firm(&self, back_end: &Arc<BackEnd>) -> anyhow::Result<Vec<Credit>> {
        let (payers, funds) = match back_end.accounts {
            Some(_) => {
                let pool = add_customer(back_end.clone(), Customer::pool(back_end.firm).number);
                (vec![pool.await?], POOLS_FUNDS)
            }
            None => (self.add_customers(back_end).await?, FUNDS),
        };
        let payments = |firm| (self.gateways.payers(firm) as usize).div_ceil(DEPOSITS_IN_A_PAYMENT);
        let of_earlier_firms = (0..back_end.firm.into()).map(payments).sum();
        let mut deposits = self.fund(&payers, USD, funds, of_earlier_firms).await?;
        let desk = desk_customer(&self.gateways);
        if desk.firm == back_end.firm {
            let rate = json!({"rate": SHILLINGS_A_DOLLAR.to_string()});
            put(back_end, "/v1/rates/USD/KES".into(), rate).await?;
            let desk = add_customer(back_end.clone(), desk.number).await?;
            deposits.extend(self.fund(&[desk], KES, DESKS_FUNDS, 0).await?);
        }
        Ok(deposits)
    }

    /// Returns those that pay.
    async fn add_customers(&self, back_end: &Arc<BackEnd>) -> anyhow::Result<Vec<Payee>> {
        let firm = usize::from(back_end.firm);
        let mut added = stream::iter(0..self.gateways.firms[firm].customers)
            .map(|number| tokio::spawn(add_customer(back_end.clone(), number)))
            .buffer_unordered(CUSTOMERS_AT_ONCE);
        let mut payers = Vec::new();
        while let Some(payee) = added.try_next().await? {
            payers.extend(Some(payee?).filter(|it| it.0.number < self.gateways.payers(firm)));
        }
        Ok(payers)
    }

    /// Each payment takes a wallet that has the asset, after the first `taken`.
    async fn fund(
        &self,
        payees: &[Payee],
        asset: AssetId,
        amount: u64,
        taken: usize,
    ) -> anyhow::Result<Vec<Credit>> {
        let has_it = |wallet: &Wallet| self.wallets.asset_of(*wallet) == asset;
        let (mut wallets, mut payments) = (
            (0..self.wallets.count).filter(has_it).skip(taken),
            Vec::new(),
        );
        for payees in payees.chunks(DEPOSITS_IN_A_PAYMENT) {
            let wallet = wallets.next().context("too few wallets have money")?;
            payments.push(self.deposit(wallet, payees, Money { asset, amount }));
        }
        stream::iter(payments)
            .buffer_unordered(PAYMENTS_AT_ONCE)
            .try_concat()
            .await
    }

    async fn deposit(
        &self,
        wallet: Wallet,
        payees: &[Payee],
        money: Money,
    ) -> anyhow::Result<Vec<Credit>> {
        let (keys, Money { asset, amount }) = (&self.wallets.keys, money);
        let coin = self
            .wallets
            .first_coins(wallet)
            .next()
            .context("a wallet has no output")?;
        let change = coin.amount.checked_sub(amount * payees.len() as u64);
        let (signer, change) = (
            keys.public([wallet])[0],
            change.context("a wallet has too little")?,
        );
        let shares = payees
            .iter()
            .map(|(_, owner)| (*owner, amount))
            .chain([(signer, change)]);
        let draft = PaymentBuilder {
            expiry_ms: unix_ms() + LIFETIME_MS,
            inputs: vec![coin.number],
            outputs: Vec::from_iter(shares.map(|(owner, amount)| Output {
                owner,
                asset,
                amount,
            })),
            signers: vec![signer],
            ..PaymentBuilder::default()
        };
        let payment =
            draft.with_signatures(&[keys.sign(wallet, &signer, &draft.id(&self.network)?)])?;
        let ledger = eventually(|| async {
            match self
                .node
                .submit(&payment, Duration::from_secs(10))
                .await?
                .status
            {
                PaymentStatus::Confirmed { ledger, .. } => Ok(ledger),
                status => bail!("a deposit is {status:?}"),
            }
        })
        .await?;
        Ok(Vec::from_iter(payees.iter().map(|&(payee, _)| Credit {
            ledger,
            payee,
            money,
        })))
    }
}

async fn add_customer(back_end: Arc<BackEnd>, number: u32) -> anyhow::Result<Payee> {
    #[derive(Deserialize)]
    struct Added {
        address: Address,
    }
    let customer = Customer {
        firm: back_end.firm,
        number,
    };
    let details = json!({"phone": customer.phone(), "name": customer.name()});
    let body = put(
        &back_end,
        format!("/v1/customers/{}", customer.id()),
        details,
    )
    .await?;
    Ok((customer, serde_json::from_slice::<Added>(&body)?.address.0))
}

async fn put(
    back_end: &BackEnd,
    path: String,
    body: serde_json::Value,
) -> anyhow::Result<bytes::Bytes> {
    let call = Call::put(path, body.to_string());
    let reply = timeout(PATIENCE, back_end.insist(|| back_end.api.send(&call))).await;
    let failures = || {
        format!(
            "PUT {} never succeeded: {:?}",
            call.path,
            back_end.record.lock().failures
        )
    };
    Ok(reply.with_context(failures)??)
}
