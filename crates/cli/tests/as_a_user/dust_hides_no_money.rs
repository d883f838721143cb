//! Anyone can send an address any number of one-unit outputs.

use std::time::Instant;

use trellis_client::Client;
use trellis_client::wallet::{Order, Outcome, WalletError};

use crate::harness::*;
use crate::wallets::{funded, key, open, pay_each, to};

const PER_PAYMENT: u32 = 254;

/// Sends key 2 this many payments' worth of one-cent outputs.
async fn dust(user: &User, ports: &Ports, payments: u32) {
    let order = Order {
        payees: to(2, 1).payees.repeat(PER_PAYMENT as usize),
        ..to(2, 1)
    };
    // An order with so many payees leaves room for one piece of change, so each sender needs outputs beforehand.
    let sender = funded(user, ports, 1_000_000).await;
    let pieces = Order {
        payees: to(1, 100_000).payees.repeat(PER_PAYMENT as usize),
        ..to(1, 1)
    };
    sender.pay("pieces", &pieces).await.unwrap();
    for paid in pay_each(&sender, 0..payments, order).join_all().await {
        assert!(
            matches!(paid.outcome, Outcome::Confirmed { .. }),
            "{paid:?}"
        );
    }
}

/// How many requests the nodes have had, these included.
async fn requests_served(ports: &Ports) -> u64 {
    let mut requests = 0;
    for node in 0..5 {
        let client = Client::new(&api(ports, node)).unwrap();
        let metrics = client.metrics().await.unwrap();
        let count = metrics
            .lines()
            .find_map(|line| line.strip_prefix("trellis_api_requests_total "));
        requests += count.unwrap().parse::<u64>().unwrap();
    }
    requests
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallet_under_a_million_outputs_pays_in_a_few_requests_and_knows_its_balance() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    let (address, payments) = (key(2).public().address(), 4_100);
    dust(&user, &ports, payments).await;
    user.ok(&format!("wallet issue mint {address} 1000000 USD"));
    assert_eq!(user.balance(&address), "1010414.00");

    let (requests_before, began) = (requests_served(&ports).await, Instant::now());
    let wallet = open(&user, &ports, 2, "dusted").await.unwrap();
    let paid = wallet.pay("large", &to(3, 50_000_000)).await.unwrap();
    println!("opened and paid in {:?}", began.elapsed());
    assert!(
        matches!(paid.outcome, Outcome::Confirmed { .. }),
        "{paid:?}"
    );
    let requests = requests_served(&ports).await - requests_before;
    assert!(requests < 30, "{requests} requests");

    let refusal = wallet.pay("too much", &to(3, 100_000_000)).await;
    let Err(WalletError::Insufficient { available, .. }) = refusal else {
        panic!("{refusal:?}")
    };
    assert_eq!(available, 50_000_000 + u64::from(payments * PER_PAYMENT));
}

#[tokio::test(flavor = "multi_thread")]
async fn many_pages_of_dust_can_be_spent_to_the_last_unit() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    dust(&user, &ports, 20).await;
    let wallet = open(&user, &ports, 2, "dusted").await.unwrap();
    let all = to(3, 20 * u64::from(PER_PAYMENT));
    let paid = wallet.pay("all", &all).await.unwrap();
    let Outcome::Confirmed { ledger, .. } = paid.outcome else {
        panic!("{paid:?}")
    };
    // The command asks the watcher, which may lag behind the node that confirmed.
    let address = key(2).public().address();
    eventually("the watcher has that ledger", || {
        let reply = user.ok(&format!("wallet balance {address} --json")).json();
        reply["as_of"].as_u64().unwrap() >= ledger
    });
    assert_eq!(user.balance(&address), "nothing");
}
