//! `pay`, `issue`, `redeem`, `freeze` and `thaw`, which exit with 0 only if their payment is confirmed, and `resume`.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::json;
use trellis_client::Client;
use trellis_client::api::Address;
use trellis_client::wallet::{Order, Outcome, Paid, Source, WalletError};
use trellis_ledger::AssetId;

use super::home::Money;
use super::{Connection, Home, Reply};

#[derive(clap::Parser)]
pub struct PayArgs {
    /// The name of your key
    from: String,
    /// An address, or the name of a key
    to: String,
    /// Such as 12.50
    #[arg(allow_negative_numbers = true)]
    amount: String,
    /// Such as USD
    asset: String,
    #[command(flatten)]
    sending: Sending,
}

#[derive(clap::Args)]
pub struct RedeemArgs {
    /// The name of the issuer's key
    from: String,
    #[arg(allow_negative_numbers = true)]
    amount: String,
    asset: String,
    #[command(flatten)]
    sending: Sending,
}

#[derive(clap::Args)]
pub struct FreezeArgs {
    /// The name of the issuer's key
    issuer: String,
    /// An address, or the name of a key
    owner: String,
    asset: String,
    #[command(flatten)]
    sending: Sending,
}

#[derive(clap::Args)]
struct Sending {
    /// Up to 64 bytes for the payee, which anyone can read
    #[arg(long, default_value = "")]
    reference: String,
    /// However often the command runs with this key, it pays once [default: a new one]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// Stop waiting after this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 180)]
    timeout: u64,
}

pub async fn pay(home: &Home, args: &PayArgs) -> Result<Reply> {
    pay_from(Source::Balance, home, args).await
}

pub async fn issue(home: &Home, args: &PayArgs) -> Result<Reply> {
    pay_from(Source::Issue, home, args).await
}

async fn pay_from(source: Source, home: &Home, args: &PayArgs) -> Result<Reply> {
    let mut connection = home.connection()?;
    let (asset, amount) = connection.parse_money(&args.amount, &args.asset).await?;
    let order = Order {
        source,
        ..Order::pay(home.keyring().resolve(&args.to)?, asset, amount)
    };
    let verb = if source == Source::Issue {
        "issued"
    } else {
        "paid"
    };
    let deed = format!(
        "{} {verb} {} to {}",
        args.from,
        Money::new(&connection.rulebook, asset, amount),
        args.to
    );
    args.sending
        .send(home, &connection, &args.from, order, &deed)
        .await
}

pub async fn redeem(home: &Home, args: &RedeemArgs) -> Result<Reply> {
    let mut connection = home.connection()?;
    let (asset, amount) = connection.parse_money(&args.amount, &args.asset).await?;
    let deed = format!(
        "{} redeemed {}",
        args.from,
        Money::new(&connection.rulebook, asset, amount)
    );
    args.sending
        .send(
            home,
            &connection,
            &args.from,
            Order::redeem(asset, amount),
            &deed,
        )
        .await
}

pub async fn freeze(home: &Home, args: &FreezeArgs, frozen: bool) -> Result<Reply> {
    let mut connection = home.connection()?;
    let asset = connection.parse_asset(&args.asset).await?;
    let order = Order::freeze(home.keyring().resolve(&args.owner)?, asset, frozen);
    let verb = if frozen { "froze" } else { "thawed" };
    let deed = format!(
        "{} {verb} the {} of {}",
        args.issuer, args.asset, args.owner
    );
    (args.sending)
        .send(home, &connection, &args.issuer, order, &deed)
        .await
}

pub async fn resume(home: &Home, name: &str) -> Result<Reply> {
    let connection = home.connection()?;
    let unrecorded = home.open(name, &connection).await?.resume().await?;
    let mut text = format!("{name} pays again from this wallet.");
    if !unrecorded.is_empty() {
        text += " It has no record of these payments, and perhaps of older ones. Do not order them again:";
        text.extend(unrecorded.iter().map(|id| format!("\n{id}")));
    }
    Reply::new(text, json!({ "unrecorded": unrecorded }))
}

/// By one node's word. It only spares a user the wait for the payment's expiry.
async fn is_frozen(connection: &Connection, asset: AssetId, owner: Address) -> Result<bool> {
    if !connection.rulebook.assets[usize::from(asset)].freezable {
        return Ok(false);
    }
    let ask = |node: Client| async move { node.frozen_owners(asset, Some(owner), 1).await };
    Ok(connection.nodes.ask(ask).await?.owners == [owner])
}

impl Sending {
    async fn send(
        &self,
        home: &Home,
        connection: &Connection,
        from: &str,
        order: Order,
        deed: &str,
    ) -> Result<Reply> {
        let order = Order {
            reference: self.reference.clone().into_bytes(),
            ..order
        };
        let key = self
            .idempotency_key
            .clone()
            .unwrap_or_else(|| hex::encode(rand::random::<[u8; 8]>()));
        let (wallet, began) = (home.open(from, connection).await?, Instant::now());
        // A key that is given may have paid before the freeze, so only the wallet can say what became of it.
        if self.idempotency_key.is_none() {
            if is_frozen(connection, order.asset, wallet.address()).await? {
                let text = format!("not sent: the asset's issuer has frozen {from}");
                let reply = Reply::new(text, json!({ "status": "frozen" }))?;
                return Ok(Reply {
                    holds: false,
                    ..reply
                });
            }
            eprintln!("If this is interrupted, run it again with --idempotency-key {key}");
        }
        let (text, mut json) = match tokio::time::timeout(
            Duration::from_secs(self.timeout),
            wallet.pay(&key, &order),
        )
        .await
        {
            Ok(Ok(paid)) => (
                describe(paid, deed, began.elapsed()),
                serde_json::to_value(paid)?,
            ),
            Ok(Err(WalletError::Insufficient {
                asset,
                needed,
                available,
            })) => {
                let [needed, available] =
                    [needed, available].map(|units| Money::new(&connection.rulebook, asset, units));
                let mut text = format!("not sent: {from} needs {needed}, and has {available}");
                if matches!(order.source, Source::Issue | Source::Freeze { .. }) {
                    text += ". It would get that back. `trellis wallet draft` can use an output of any other asset instead";
                }
                (
                    text,
                    json!({ "status": "insufficient", "needed": needed, "available": available }),
                )
            }
            Ok(Err(error @ WalletError::JournalBehind(_))) => {
                anyhow::bail!(
                    "{error}: see `trellis wallet history {from}` and `trellis wallet resume {from}`"
                )
            }
            Ok(Err(error)) => return Err(error.into()),
            Err(_) => {
                let text = format!(
                    "no final answer yet. It may still go through: ask again with --idempotency-key {key}"
                );
                (text, json!({ "status": "pending" }))
            }
        };
        json["idempotency_key"] = key.into();
        Ok(Reply {
            text,
            holds: json["status"] == "confirmed",
            json,
        })
    }
}

pub(super) fn describe(Paid { id, outcome }: Paid, deed: &str, took: Duration) -> String {
    match outcome {
        Outcome::Confirmed { ledger, .. } => {
            format!(
                "confirmed in ledger {ledger} after {:.1} s: {deed}\npayment {id}",
                took.as_secs_f64()
            )
        }
        Outcome::Rejected { rejection } => {
            format!("rejected, and no money moved: {rejection}\npayment {id}")
        }
        Outcome::Expired => format!(
            "expired, and no money moved; pay again with a new idempotency key\npayment {id}"
        ),
    }
}
