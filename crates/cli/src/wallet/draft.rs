//! `trellis wallet draft`: making a payment that several keys must sign.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use trellis_client::ClientError;
use trellis_client::api::{Address, ErrorCode, Network, OutputInfo};
use trellis_ledger::{
    AssetId, Freeze, KeySet, Output, PaymentBuilder, PublicKey, Rejection, Signature, SupplyChange,
};

use super::cosign::Draft;
use super::home::Money;
use super::{Connection, Home, Reply};
use crate::{files, key_set};

/// A payment counts its inputs in one byte.
const MAX_INPUTS: u32 = u8::MAX as u32;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Pay, usually from a joint address
    Pay {
        /// The name of a joint address or of a key, or a signer's address
        from: String,
        /// An address, or the name of a key
        to: String,
        #[command(flatten)]
        details: Details,
    },
    /// Create money. One of the signers must hold a little of any asset, which the payment gives back
    Issue {
        /// An address, or the name of a key
        to: String,
        #[command(flatten)]
        details: Details,
    },
    /// Destroy money that the signers can spend
    Redeem {
        /// The name of a joint address or of a key, or a signer's address
        from: String,
        #[command(flatten)]
        details: Details,
    },
    /// Stop an address from spending a freezable asset. As for `issue`, a signer must hold a little of any asset
    Freeze(FreezeDetails),
    /// Let a frozen address spend again
    Thaw(FreezeDetails),
}

#[derive(clap::Args)]
pub struct FreezeDetails {
    /// An address, or the name of a key
    owner: String,
    /// Such as USD
    asset: String,
    #[command(flatten)]
    signing: Signing,
}

#[derive(clap::Args)]
pub struct Details {
    /// Such as 12.50
    amount: String,
    /// Such as USD
    asset: String,
    #[command(flatten)]
    signing: Signing,
}

#[derive(clap::Args)]
struct Signing {
    /// Exactly the keys that will sign: addresses, or names of keys in this wallet
    #[arg(long, required = true, value_delimiter = ',', value_name = "KEY,..")]
    signers: Vec<String>,
    /// Up to 64 bytes for the payee, which anyone can read
    #[arg(long, default_value = "")]
    reference: String,
    /// Time to gather the signatures. No ledger takes the payment before then; the charter's lifetime runs from there
    #[arg(long, value_name = "N", default_value_t = 0)]
    delay_minutes: u32,
    #[arg(long, value_name = "FILE", default_value = "payment.json")]
    out: PathBuf,
}

/// A payment while it is put together.
struct Drafting {
    connection: Connection,
    network: Network,
    builder: PaymentBuilder,
    asset: AssetId,
    amount: u64,
}

enum Holder {
    Key(PublicKey),
    Joint(KeySet),
}

impl Holder {
    fn named(home: &Home, word: &str) -> Result<Holder> {
        match home.keyring().joint(word)? {
            Some(keys) => Ok(Holder::Joint(keys)),
            None => resolve(home, word).map(Holder::Key),
        }
    }
}

pub fn name_joint_address(home: &Home, name: &str, keys: &str) -> Result<Address> {
    let keys = key_set::parse(keys, |word| {
        ensure!(
            home.keyring().joint(word)?.is_none(),
            "{word} is a joint address, and cannot sign"
        );
        resolve(home, word)
    })?;
    home.keyring().create_joint(name, &keys)?;
    Ok(Address(keys.joint_address()))
}

pub async fn run(home: &Home, command: &Command) -> Result<Reply> {
    let (amount, asset, details) = match command {
        Command::Pay { details, .. }
        | Command::Issue { details, .. }
        | Command::Redeem { details, .. } => {
            (Some(&*details.amount), &details.asset, &details.signing)
        }
        Command::Freeze(it) | Command::Thaw(it) => (None, &it.asset, &it.signing),
    };
    let mut drafting = Drafting::begin(home, amount, asset, details).await?;
    match command {
        Command::Freeze(it) => drafting.freeze(resolve(home, &it.owner)?, true).await?,
        Command::Thaw(it) => drafting.freeze(resolve(home, &it.owner)?, false).await?,
        Command::Issue { to, .. } => drafting.issue(resolve(home, to)?).await?,
        Command::Redeem { from, .. } => drafting.redeem(Holder::named(home, from)?).await?,
        Command::Pay { from, to, .. } => {
            drafting.pay(resolve(home, to)?, drafting.amount);
            drafting.spend_from(Holder::named(home, from)?).await?;
        }
    }
    let Drafting {
        connection,
        builder,
        ..
    } = drafting;
    let blanks = vec![Signature([0; 64]); builder.signers.len()];
    let draft = Draft {
        network: connection.genesis.hash(),
        payment: builder.with_signatures(&blanks)?,
    };
    files::write_json(&details.out, &draft)?;
    let shown = draft.show(&connection)?;
    let text = format!(
        "{}\nWrote {}. Give it to `trellis wallet sign`, and then to `trellis wallet send`.",
        shown.text,
        details.out.display()
    );
    Ok(Reply { text, ..shown })
}

/// The name of one of the wallet's keys, an address, or a key in hexadecimal.
fn resolve(home: &Home, word: &str) -> Result<PublicKey> {
    key_set::parse_key(word).or_else(|_| Ok(home.keyring().resolve(word)?.0))
}

impl Drafting {
    async fn begin(
        home: &Home,
        amount: Option<&str>,
        code: &str,
        details: &Signing,
    ) -> Result<Drafting> {
        let mut connection = home.connection()?;
        connection.update_rulebook().await?;
        let (asset, units) = connection.parse_money(amount.unwrap_or("0"), code).await?;
        ensure!(
            units > 0 || amount.is_none(),
            "the amount must be above zero"
        );
        let network = connection
            .nodes
            .ask(|node| async move { node.network().await })
            .await?;
        let signers = details.signers.iter().map(|word| resolve(home, word));
        let mut signers = signers.collect::<Result<Vec<_>>>()?;
        signers.sort();
        signers.dedup();
        let life_ms =
            u64::from(details.delay_minutes) * 60_000 + connection.rulebook.charter.max_lifetime_ms;
        let builder = PaymentBuilder {
            expiry_ms: network.close_time_ms.saturating_add(life_ms),
            signers,
            reference: details.reference.clone().into_bytes(),
            ..PaymentBuilder::default()
        };
        Ok(Drafting {
            connection,
            network,
            builder,
            asset,
            amount: units,
        })
    }

    async fn issue(&mut self, payee: PublicKey) -> Result<()> {
        self.change_supply(self.amount, 0)?;
        self.pay(payee, self.amount);
        self.spend_and_return_an_output().await
    }

    async fn freeze(&mut self, owner: PublicKey, frozen: bool) -> Result<()> {
        let asset = self.asset;
        let rules = &self.connection.rulebook.assets[usize::from(asset)];
        ensure!(rules.freezable, Rejection::NotFreezable { asset });
        self.require(&rules.issuer)?;
        self.builder.freezes.push(Freeze {
            asset,
            owner,
            frozen,
        });
        self.spend_and_return_an_output().await
    }

    /// Like any payment, an issuer's must spend an output, so that it can be applied only once.
    async fn spend_and_return_an_output(&mut self) -> Result<()> {
        let held = self.any_output_of_a_signer().await?.context(
            "issuing or freezing spends an output and gives it back, but no signer has one; pay one of them a little of any asset",
        )?;
        self.builder.inputs.push(held.number);
        self.builder.outputs.push(Output {
            owner: held.owner.0,
            asset: held.asset,
            amount: held.amount.0,
        });
        Ok(())
    }

    async fn redeem(&mut self, holder: Holder) -> Result<()> {
        self.change_supply(0, self.amount)?;
        self.spend_from(holder).await
    }

    fn change_supply(&mut self, issued: u64, redeemed: u64) -> Result<()> {
        let asset = self.asset;
        self.require(&self.connection.rulebook.assets[usize::from(asset)].issuer)?;
        self.builder.supply_changes.push(SupplyChange {
            asset,
            issued,
            redeemed,
        });
        Ok(())
    }

    fn require(&self, keys: &KeySet) -> Result<()> {
        let is_met = keys.is_met(|key| self.builder.signers.contains(key));
        ensure!(is_met, "the signers must include {keys}");
        Ok(())
    }

    fn pay(&mut self, owner: PublicKey, amount: u64) {
        let asset = self.asset;
        self.builder.outputs.push(Output {
            owner,
            asset,
            amount,
        });
    }

    /// Spends the holder's largest outputs, and gives it the change.
    async fn spend_from(&mut self, holder: Holder) -> Result<()> {
        let holder = match holder {
            Holder::Key(key) => self.require(&KeySet::single(key)).map(|()| key)?,
            Holder::Joint(keys) => {
                self.require(&keys)?;
                self.builder.key_sets.push(keys.clone());
                keys.joint_address()
            }
        };
        let mut total = 0u64;
        for output in self.largest_outputs(holder, self.asset).await? {
            self.builder.inputs.push(output.number);
            total = total.saturating_add(output.amount.0);
            if total >= self.amount {
                break;
            }
        }
        let change = total.checked_sub(self.amount).with_context(|| {
            let held = Money::new(&self.connection.rulebook, self.asset, total);
            format!(
                "one payment can spend only {held} from {}",
                holder.address()
            )
        })?;
        if change > 0 {
            self.pay(holder, change);
        }
        Ok(())
    }

    async fn any_output_of_a_signer(&self) -> Result<Option<OutputInfo>> {
        for signer in &self.builder.signers {
            let balances = self.connection.nodes.ask(|node| async move {
                let reply = node.balances(signer).await?;
                caught_up(reply.as_of, self.network.as_of).map(|()| reply.balances)
            });
            if let Some(balance) = balances.await?.iter().find(|it| !it.frozen) {
                return Ok(self.largest_outputs(*signer, balance.asset).await?.pop());
            }
        }
        Ok(None)
    }

    async fn largest_outputs(&self, owner: PublicKey, asset: AssetId) -> Result<Vec<OutputInfo>> {
        let listed = self.connection.nodes.ask(|node| async move {
            let page = node
                .largest_outputs(&owner, asset, None, MAX_INPUTS)
                .await?;
            caught_up(page.as_of, self.network.as_of).map(|()| page.outputs)
        });
        Ok(listed.await?)
    }
}

/// A node's indexes trail its ledgers, and an old listing may offer an output that was just spent.
fn caught_up(indexed: u64, tip: u64) -> Result<(), ClientError> {
    if indexed >= tip {
        Ok(())
    } else {
        Err(ErrorCode::NotYet
            .because("the node's indexes lag; try again")
            .into())
    }
}
