//! A node that is cut off answers at once, and says for ever that nothing has arrived.

use std::time::Duration;

use serde_json::Value;
use trellis_client::Client;
use trellis_client::wallet::{Incoming, Nodes};

use crate::harness::*;
use crate::wallets::key;

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_comes_in_though_the_first_node_is_stalled() {
    let (user, ports) = (User::new(), Ports::claim());
    let network = std::fs::read_to_string(in_repository("tests/wallets/one_firm_apart.toml"));
    let _devnet = Devnet::of(&user, &ports, &network.unwrap());
    let devnet: Value = serde_json::from_str(&user.read("devnet/devnet.json")).unwrap();
    let [stalled, running] = ["apart-1", "north-1"].map(|name| {
        let mut nodes = devnet["nodes"].as_array().unwrap().iter();
        let node = nodes.find(|node| node["name"] == name).unwrap();
        Client::new(node["api"].as_str().unwrap()).unwrap()
    });
    // A node that has never been in step with the others serves nothing, and so would be left at once.
    while stalled.network().await.is_err() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    user.ok("devnet stop west");
    let payee = key(1).public();
    user.ok(&format!("wallet issue mint {} 1 USD", payee.address()));

    let nodes = Nodes::new(vec![stalled, running]).unwrap();
    let mut incoming = Incoming::new(nodes, payee, None);
    let arrival = tokio::time::timeout(Duration::from_secs(120), incoming.next());
    arrival.await.expect("nothing came in").unwrap();
}
