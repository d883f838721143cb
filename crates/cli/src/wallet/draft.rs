//! `trellis wallet draft`: making a payment that several keys must sign.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use trellis_client::ClientError;
use trellis_client::api::{Address, ErrorCode, Network};
use trellis_client::wallet::Origin;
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
    /// Whose outputs it spends.
    holder: Option<Holder>,
    /// Its inputs as a node listed them, if the signers will want proof of them.
    to_prove: Vec<(u64, Output)>,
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

    fn address(&self) -> PublicKey {
        match self {
            Holder::Key(key) => *key,
            Holder::Joint(keys) => keys.joint_address(),
        }
    }

    fn keys(&self) -> KeySet {
        match self {
            Holder::Key(key) => KeySet::single(*key),
            Holder::Joint(keys) => keys.clone(),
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
        Command::Issue { to, .. } => {
            drafting
                .issue(resolve(home, to)?.needing_a_secret()?)
                .await?
        }
        Command::Redeem { from, .. } => drafting.redeem(Holder::named(home, from)?).await?,
        Command::Pay { from, to, .. } => {
            drafting.pay(resolve(home, to)?.needing_a_secret()?, drafting.amount)?;
            drafting.spend_from(Holder::named(home, from)?).await?;
        }
    }
    let origins = drafting.origins().await?;
    let Drafting {
        connection,
        builder,
        holder,
        ..
    } = drafting;
    let blanks = vec![Signature([0; 64]); builder.signers.len()];
    let draft = Draft {
        network: connection.genesis.hash(),
        payment: builder.with_signatures(&blanks)?,
        origins,
    };
    if let Some(Holder::Key(key)) = holder {
        home.note_draft(&draft.id(), &key)?;
    }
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
        // This comes first, since it moves on from a stalled node.
        let network = connection.nodes.network(&connection.genesis).await?;
        connection.update_rulebook().await?;
        let (asset, units) = connection.parse_money(amount.unwrap_or("0"), code).await?;
        ensure!(
            units > 0 || amount.is_none(),
            "the amount must be above zero"
        );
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
            // Two equal drafts would be one payment, and the senders of both be told that it was confirmed.
            // This set only tells them apart. Its key does not sign, so it spends nothing.
            key_sets: vec![KeySet::single(PublicKey(rand::random()))],
            ..PaymentBuilder::default()
        };
        Ok(Drafting {
            connection,
            network,
            builder,
            asset,
            amount: units,
            holder: None,
            to_prove: Vec::new(),
        })
    }

    async fn issue(&mut self, payee: PublicKey) -> Result<()> {
        self.change_supply(self.amount, 0)?;
        self.pay(payee, self.amount)?;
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
        let (number, held) = self.any_output_of_a_signer().await?.context(
            "issuing or freezing spends an output and gives it back, but no signer has one of at least its asset's least amount; \
             pay one of them a little of any asset",
        )?;
        self.builder.outputs.push(held);
        self.spend(Holder::Key(held.owner), &[(number, held)]);
        self.to_prove.push((number, held));
        Ok(())
    }

    /// Only the holder's keys sign for the inputs. So if a node has listed another signer's output, no ledger takes the payment.
    fn spend(&mut self, holder: Holder, inputs: &[(u64, Output)]) {
        let (builder, keys) = (&mut self.builder, holder.keys().keys);
        builder.inputs = inputs.iter().map(|(number, _)| *number).collect();
        if builder.signers.len() > 1 {
            let end = u8::try_from(inputs.len()).unwrap_or(u8::MAX);
            let span = |signer| 0..if keys.contains(signer) { end } else { 0 };
            builder.spans = builder.signers.iter().map(span).collect();
        }
        self.holder = Some(holder);
    }

    /// A draft that lacks some can still be signed, by those who take the risk.
    async fn origins(&self) -> Result<Vec<Origin>> {
        let Connection {
            genesis,
            nodes,
            firm,
            ..
        } = &self.connection;
        let mut verifier = self.connection.verifier(firm)?;
        let (mut origins, mut proved) = (Vec::new(), BTreeMap::new());
        for (number, listed) in &self.to_prove {
            if !proved.contains_key(number) {
                match nodes.origin(genesis, &verifier, *number).await {
                    Ok(origin) => {
                        proved.extend(origin.outputs(genesis, &mut verifier));
                        origins.push(origin);
                    }
                    Err(error) => {
                        eprintln!(
                            "The draft lacks proof of output {number}, so its signers may refuse it: {error}"
                        );
                        break;
                    }
                }
            }
            ensure!(
                proved.get(number) == Some(listed),
                "a node has lied about output {number}; strike it from the wallet's list with `trellis wallet connect`"
            );
        }
        Ok(origins)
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

    fn least_amount(&self, asset: AssetId) -> u64 {
        self.connection.rulebook.junk.min_amount(asset)
    }

    fn pay(&mut self, owner: PublicKey, amount: u64) -> Result<()> {
        let (asset, least) = (self.asset, self.least_amount(self.asset));
        if amount < least {
            let [amount, least] =
                [amount, least].map(|units| Money::new(&self.connection.rulebook, asset, units));
            bail!(
                "the draft would pay {amount} to {}, and the network allows no output of less than {least}",
                owner.address()
            );
        }
        self.builder.outputs.push(Output {
            owner,
            asset,
            amount,
        });
        Ok(())
    }

    /// Spends the holder's largest outputs, and gives it the change.
    async fn spend_from(&mut self, holder: Holder) -> Result<()> {
        self.require(&holder.keys())?;
        let owner = holder.address();
        let with_change = self.amount.saturating_add(self.least_amount(self.asset));
        let (mut inputs, mut total) = (Vec::new(), 0u64);
        for (number, output) in self.largest_outputs(owner, self.asset).await? {
            inputs.push((number, output));
            total = total.saturating_add(output.amount);
            if total == self.amount || total >= with_change {
                break;
            }
        }
        let change = total.checked_sub(self.amount).with_context(|| {
            let held = Money::new(&self.connection.rulebook, self.asset, total);
            format!("one payment can spend only {held} from {}", owner.address())
        })?;
        if change > 0 {
            self.pay(owner, change)?;
        }
        if let Holder::Joint(keys) = &holder {
            self.builder.key_sets.insert(0, keys.clone());
            self.to_prove.clone_from(&inputs);
        }
        self.spend(holder, &inputs);
        Ok(())
    }

    /// A small one, but not too small to be given back.
    async fn any_output_of_a_signer(&self) -> Result<Option<(u64, Output)>> {
        for signer in &self.builder.signers {
            let balances = self.connection.nodes.ask(|node| async move {
                let reply = node.balances(signer).await?;
                caught_up(reply.as_of, self.network.as_of).map(|()| reply.balances)
            });
            let assets = self.connection.rulebook.assets.len();
            for balance in balances.await?.iter().take(assets).filter(|it| !it.frozen) {
                let mut outputs = self.largest_outputs(*signer, balance.asset).await?;
                outputs.retain(|(_, output)| output.amount >= self.least_amount(output.asset));
                if let Some(smallest) = outputs.pop() {
                    return Ok(Some(smallest));
                }
            }
        }
        Ok(None)
    }

    /// Only the numbers and the amounts are the node's word. If those are false, the payment does not balance.
    async fn largest_outputs(
        &self,
        owner: PublicKey,
        asset: AssetId,
    ) -> Result<Vec<(u64, Output)>> {
        let listed = self.connection.nodes.ask(|node| async move {
            let page = node
                .largest_outputs(&owner, asset, None, MAX_INPUTS)
                .await?;
            caught_up(page.as_of, self.network.as_of).map(|()| page.outputs)
        });
        let outputs = listed.await?.into_iter().map(|listed| {
            let amount = listed.amount.0;
            (
                listed.number,
                Output {
                    owner,
                    asset,
                    amount,
                },
            )
        });
        Ok(outputs.collect())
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
