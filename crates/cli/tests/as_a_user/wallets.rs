//! The wallet library, connected to a devnet.

use std::sync::Arc;

use tokio::task::JoinSet;
use trellis_client::Client;
use trellis_client::api::Address;
use trellis_client::wallet::{Incoming, Nodes, Order, Paid, Wallet, WalletError};
use trellis_ledger::SecretKey;

use crate::harness::{Ports, User, api};

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

pub fn to(seed: u8, cents: u64) -> Order {
    Order::pay(Address(key(seed).public()), 0, cents)
}

pub fn nodes(ports: &Ports) -> Nodes {
    Nodes::new(
        [2, 3, 4]
            .map(|node| Client::new(&api(ports, node)).unwrap())
            .into(),
    )
    .unwrap()
}

pub async fn open(
    user: &User,
    ports: &Ports,
    seed: u8,
    folder: &str,
) -> Result<Arc<Wallet>, WalletError> {
    let network = nodes(ports)
        .ask(|node| async move { node.network().await })
        .await?
        .network;
    Wallet::open(key(seed), network, nodes(ports), &user.path(folder))
        .await
        .map(Arc::new)
}

/// The wallet of key 1, with a single output of that many dollars.
pub async fn funded(user: &User, ports: &Ports, dollars: u32) -> Arc<Wallet> {
    user.ok(&format!(
        "wallet issue mint {} {dollars} USD",
        key(1).public().address()
    ));
    let wallet = open(user, ports, 1, "records").await.unwrap();
    Incoming::new(nodes(ports), key(1).public(), None)
        .next()
        .await
        .unwrap();
    wallet
}

/// Gives `order` once under each of `numbers` as its idempotency key, all at once.
pub fn pay_each(
    wallet: &Arc<Wallet>,
    numbers: impl Iterator<Item = u32>,
    order: Order,
) -> JoinSet<Paid> {
    let pay = |number: u32| {
        let (wallet, order) = (wallet.clone(), order.clone());
        async move { wallet.pay(&number.to_string(), &order).await.unwrap() }
    };
    numbers.map(pay).collect()
}
