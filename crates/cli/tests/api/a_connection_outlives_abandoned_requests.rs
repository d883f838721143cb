//! Under overload, clients give up on many requests whose replies are already on their way.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use trellis_client::{Client, ClientOptions};

use crate::network::{Network, PATIENCE, VALIDATOR};

/// Longer than HTTP/2 remembers a request that was given up.
const FORGETTING: Duration = Duration::from_secs(6);

/// Carries one connection, and passes replies on only while it is `open`.
async fn relay(listener: TcpListener, node: SocketAddr, mut open: watch::Receiver<bool>) {
    let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
    let (mut from_node, mut to_node) = TcpStream::connect(node).await.unwrap().into_split();
    tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_node).await });
    let mut bytes = Vec::new();
    while from_node
        .read_buf(&mut bytes)
        .await
        .is_ok_and(|read| read > 0)
        && open.wait_for(|open| *open).await.is_ok()
    {
        _ = to_client.write_all(&std::mem::take(&mut bytes)).await;
    }
}

#[tokio::test]
async fn late_replies_to_abandoned_requests_do_not_break_the_connection() {
    let network = Network::running().await;
    let (listener, (open, is_open)) = (
        TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap(),
        watch::channel(true),
    );
    let options = ClientOptions {
        timeout: PATIENCE,
        ..ClientOptions::default()
    };
    let client =
        Client::with_options(&listener.local_addr().unwrap().to_string(), options).unwrap();
    tokio::spawn(relay(listener, network.api(VALIDATOR), is_open));
    let mut ledgers = client.stream_ledgers(Some(1)).await.unwrap();

    open.send_replace(false);
    let asking = join_all((0..2_000).map(|_| client.get::<serde_json::Value>("/health")));
    timeout(Duration::from_secs(2), asking)
        .await
        .expect_err("no reply gets through");
    sleep(FORGETTING).await;
    open.send_replace(true);

    let tip = client.latest_ledger().await.unwrap().header.sequence;
    while ledgers.next().await.unwrap().header.sequence <= tip {}
}
