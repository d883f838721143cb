//! Pays at a steady rate from one of a devnet's wallets, and prints how long each second's payments took.
//!
//! `cargo run --release -p trellis-client --example busy_wallet -- devnet 200 30`

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use trellis_client::Client;
use trellis_client::api::Address;
use trellis_client::wallet::{Nodes, Order, Outcome, Wallet};
use trellis_ledger::{Hash, PublicKey, SecretKey};

type Failure = Box<dyn Error + Send + Sync>;

async fn open_desk(dir: &Path) -> Result<Wallet, Failure> {
    let read =
        |name| Ok::<Value, Failure>(serde_json::from_slice(&std::fs::read(dir.join(name))?)?);
    let (devnet, key) = (read("devnet.json")?, read("wallet/keys/desk.json")?);
    let urls = devnet["nodes"]
        .as_array()
        .into_iter()
        .flatten()
        .filter_map(|node| node["api"].as_str());
    let nodes = Nodes::new(urls.map(Client::new).collect::<Result<_, _>>()?)?;
    let (network, seed): (Hash, Hash) = (
        serde_json::from_value(devnet["network"].clone())?,
        serde_json::from_value(key["seed"].clone())?,
    );
    Ok(Wallet::open(
        SecretKey::from_seed(seed.0),
        network,
        nodes,
        &dir.join("busy-wallet"),
    )
    .await?)
}

#[tokio::main]
async fn main() -> Result<(), Failure> {
    let [_, dir, rate, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a devnet's folder, the payments a second, and the seconds".into());
    };
    let (wallet, rate, seconds) = (
        Arc::new(open_desk(dir.as_ref()).await?),
        rate.parse::<u32>()?,
        seconds.parse::<u32>()?,
    );
    let (began, run, mut payments) = (Instant::now(), std::process::id(), JoinSet::new());
    for number in 0..rate * seconds {
        let (wallet, due) = (
            wallet.clone(),
            began + Duration::from_secs(1) * number / rate,
        );
        sleep_until(due).await;
        payments.spawn(async move {
            let order = Order::pay(Address(PublicKey([7; 32])), 0, 25);
            match wallet
                .pay(&format!("{run}/{number}"), &order)
                .await?
                .outcome
            {
                Outcome::Confirmed { .. } => Ok::<_, Failure>((number, due.elapsed())),
                other => Err(format!("payment {number}: {other:?}").into()),
            }
        });
    }
    let mut waits = payments
        .join_all()
        .await
        .into_iter()
        .collect::<Result<Vec<_>, _>>()?;
    waits.sort();
    for (second, waits) in waits.chunks(rate as usize).enumerate() {
        let longest = waits
            .iter()
            .map(|(_, wait)| *wait)
            .max()
            .unwrap_or_default();
        println!(
            "due in second {second:>3}: {} confirmed, the slowest after {:.2} s",
            waits.len(),
            longest.as_secs_f64()
        );
    }
    Ok(())
}
