//! What strangers and clients with tokens can make a node spend, and how an operator stops one.
//!
//! These assert refusals and bounds. `benches/attacks.rs` measures what the same attacks do to other clients' waits.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::Signal;
use tokio::io::AsyncReadExt;
use trellis_client::api::{ErrorCode, PaymentStatus};

use crate::attacks::{
    Fields, alices_statement, badly_signed_payments, client_entry, header_flood, idle_connections,
    lengthen_alices_statement, send_and_drain,
};
use crate::network::{Network, OTHER, PATIENCE, VALIDATOR, WATCHER, alice, eventually};

const MAX_GROWTH_MB: u64 = 200;

/// The validator has two clients, `hog` and `other`. The network's other nodes need no tokens.
async fn with_two_clients(hog_requests_per_s: u32) -> Network {
    let mut network = Network::found();
    let api = &mut network.configs[VALIDATOR].api;
    api.indexes = Some(true);
    api.clients = vec![
        client_entry("hog", hog_requests_per_s),
        client_entry("other", 100_000),
    ];
    (0..3).for_each(|node| network.start(node));
    let other = network.client_with_token(VALIDATOR, "other");
    eventually(async || other.ledger_info(2).await.ok()).await;
    network
}

async fn assert_other_can_pay(network: &Network) {
    let other = network.client_with_token(VALIDATOR, "other");
    let payment = network.pay(0, 1, network.expiry_ms().await, "");
    let status = eventually(async || {
        let answer = other.submit(&payment, Duration::from_secs(30)).await.ok()?;
        Some(answer.status).filter(PaymentStatus::is_final)
    });
    assert!(matches!(status.await, PaymentStatus::Confirmed { .. }));
}

async fn metric(network: &Network, name: &str, client: &str) -> u64 {
    let other = network.client_with_token(VALIDATOR, "other");
    let (text, series) = (
        other.metrics().await.unwrap(),
        format!("trellis_{name}_total{{client=\"{client}\"}} "),
    );
    let value = text.lines().find_map(|line| line.strip_prefix(&series));
    value.expect(&series).parse().unwrap()
}

/// 128 connections, each of which would make the node hold 35 MB if it expanded all that was sent.
async fn flood_with_headers(network: &Network, fields: Fields, token: Option<&str>) {
    let (bytes, before_mb) = (
        header_flood(1_000, fields, token),
        network.peak_memory_mb(VALIDATOR).unwrap(),
    );
    join_all((0..128).map(|_| send_and_drain(network.api(VALIDATOR), &bytes))).await;
    let growth_mb = network.peak_memory_mb(VALIDATOR).unwrap() - before_mb;
    assert!(growth_mb < MAX_GROWTH_MB, "it grew by {growth_mb} MB");
    assert_other_can_pay(network).await;
}

#[tokio::test]
async fn a_strangers_compressed_headers_take_little_memory() {
    flood_with_headers(&with_two_clients(10).await, Fields::InHeaders, None).await;
}

#[tokio::test]
async fn a_clients_compressed_headers_take_little_memory() {
    // With this rate, nothing slows the reading down.
    let network = with_two_clients(u32::MAX).await;
    flood_with_headers(&network, Fields::InHeaders, Some("hog")).await;
}

#[tokio::test]
async fn compressed_trailers_take_little_memory() {
    let network = with_two_clients(1_000_000).await;
    flood_with_headers(&network, Fields::InTrailers, Some("hog")).await;
}

#[tokio::test]
async fn idle_connections_cannot_use_up_a_low_limit_on_files() {
    const MAX_FILES: usize = 1_024;
    let mut network = Network::found();
    network.configs[VALIDATOR].api.clients = vec![client_entry("other", 100_000)];
    network.start_with_max_files(VALIDATOR, MAX_FILES);
    network.start(OTHER);
    let other = network.client_with_token(VALIDATOR, "other");
    eventually(async || other.ledger_info(2).await.ok()).await;

    let mut idle = Vec::new();
    for address in [network.peer_address(VALIDATOR), network.api(VALIDATOR)] {
        for _ in 0..20 {
            idle.extend(idle_connections(address, 100).await);
            let files = network.open_files(VALIDATOR);
            assert!(files < MAX_FILES / 2, "it has {files} files open");
        }
    }
    // A member can link, and a client connect, while strangers hold every place that they can.
    network
        .client_with_token(VALIDATOR, "other")
        .genesis()
        .await
        .unwrap();
    network.kill(OTHER);
    network.start(OTHER);
    assert_other_can_pay(&network).await;
    assert_eq!(idle[0].read(&mut [0]).await.unwrap_or(0), 0, "it is closed");
}

#[tokio::test]
async fn one_client_cannot_use_up_the_connections() {
    let mut network = Network::found();
    network.configs[VALIDATOR].api.clients =
        vec![client_entry("hog", 10_000), client_entry("other", 10)];
    network.start_with_max_files(VALIDATOR, 1_024);
    let hog = network.client_with_token(VALIDATOR, "hog");
    eventually(async || hog.genesis().await.ok()).await;
    let early = network.client_with_token(VALIDATOR, "other");
    early.genesis().await.unwrap();

    let hogs = Vec::from_iter((0..300).map(|_| network.client_with_token(VALIDATOR, "hog")));
    for hog in &hogs {
        _ = hog.genesis().await;
    }
    let late = network.client_with_token(VALIDATOR, "other");
    late.genesis().await.unwrap();
    early.genesis().await.unwrap();
}

#[tokio::test]
async fn bad_signatures_are_charged_to_their_client_and_named() {
    let network = with_two_clients(100).await;
    let hog = network.client_with_token(VALIDATOR, "hog");
    let payments = badly_signed_payments(50, network.expiry_ms().await);
    // A node that is not ready refuses payments before it checks them.
    eventually(async || {
        let mut answers = hog.submit_many(&payments, Duration::ZERO).await.ok()?;
        let mut checked = 0;
        while let Some((_, answer)) = answers.next().await.unwrap() {
            checked += usize::from(answer.is_err_and(|e| e.code == ErrorCode::BadSignature));
        }
        (checked == payments.len()).then_some(())
    })
    .await;

    // By count, it has used half of one second's rate.
    let refused = hog.latest_ledger().await.unwrap_err();
    assert_eq!(refused.code(), Some(ErrorCode::RateLimited));
    assert!(metric(&network, "api_client_cost", "hog").await >= 50 * 16 * 4);
    assert!(metric(&network, "api_client_bad_signatures", "hog").await >= 50);
    assert!(metric(&network, "api_client_refusals", "hog").await >= 1);
    assert_eq!(metric(&network, "api_client_refusals", "other").await, 0);
    assert!(network.log(VALIDATOR).contains("client=\"hog\""));
    assert!(!network.log(VALIDATOR).contains("client=\"other\""));
    assert_other_can_pay(&network).await;
}

#[tokio::test]
async fn long_reads_are_charged_by_the_time_that_they_take() {
    let network = with_two_clients(250).await;
    lengthen_alices_statement(&network, WATCHER, 2_000).await;
    let (hog, other) = (
        network.client_with_token(VALIDATOR, "hog"),
        network.client_with_token(VALIDATOR, "other"),
    );
    let tip = network.client(WATCHER).latest_ledger().await.unwrap().as_of;
    let balances = async || other.balances(&alice().public()).await.ok();
    eventually(async || balances().await.filter(|balances| balances.as_of >= tip)).await;

    // By count, these are within its rate.
    let path = alices_statement();
    let replies = join_all((0..200).map(|_| hog.get::<()>(&path))).await;
    let is_refused = |code| code == Some(ErrorCode::RateLimited);
    let refused = (replies.iter().filter_map(|reply| reply.as_ref().err()))
        .filter(|error| is_refused(error.code()))
        .count();
    assert!((100..200).contains(&refused), "{refused} were refused");
    assert!(balances().await.is_some());
}

#[tokio::test]
async fn tokens_are_revoked_and_added_without_a_restart() {
    let mut network = with_two_clients(1_000).await;
    let [hog, other, new] =
        ["hog", "other", "new"].map(|token| network.client_with_token(VALIDATOR, token));
    let mut hogs_stream = hog.stream_ledgers(None).await.unwrap();
    let mut others_stream = other.stream_ledgers(None).await.unwrap();
    let reload = |network: &Network| {
        network.save_config(VALIDATOR);
        network.signal(VALIDATOR, Signal::HUP);
    };

    network.configs[VALIDATOR].api.clients[0] = client_entry("new", 1_000);
    reload(&network);
    let refused = eventually(async || hog.genesis().await.err()).await;
    assert_eq!(refused.code(), Some(ErrorCode::Unauthorized));
    let tip = new.latest_ledger().await.unwrap().as_of;
    while let Ok(ledger) = hogs_stream.next().await {
        assert!(ledger.header.sequence <= tip, "its stream goes on");
    }
    while others_stream.next().await.unwrap().header.sequence <= tip {}

    // A mistake in the file changes nothing.
    let twice = client_entry("hog", 1_000);
    network.configs[VALIDATOR].api.clients = vec![twice.clone(), twice];
    reload(&network);
    let has_complained = || network.log(VALIDATOR).contains("has the token of another");
    eventually(async || has_complained().then_some(())).await;
    assert!(new.genesis().await.is_ok() && hog.genesis().await.is_err());

    // Revoking the last token does not open the API to everyone.
    network.configs[VALIDATOR].api.clients.clear();
    reload(&network);
    eventually(async || other.genesis().await.err()).await;
    let refused = network.client(VALIDATOR).genesis().await.unwrap_err();
    assert_eq!(refused.code(), Some(ErrorCode::Unauthorized));
}

#[tokio::test]
async fn a_page_that_rebinds_its_name_to_loopback_is_refused() {
    let mut network = Network::found();
    network.configs[VALIDATOR].api.allow_hosts = vec!["proxy.example".into()];
    network.configs[VALIDATOR].api.require_tokens = Some(false);
    network.start(VALIDATOR);
    eventually(async || network.client(VALIDATOR).node_status().await.ok()).await;
    let is_served = |target: &str, host: &str| {
        let mut socket = TcpStream::connect(network.api(VALIDATOR)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let request = format!("GET {target} HTTP/1.1\r\nhost: {host}\r\nconnection: close\r\n\r\n");
        socket.write_all(request.as_bytes()).unwrap();
        let mut reply = String::new();
        socket.read_to_string(&mut reply).unwrap();
        reply.starts_with("HTTP/1.1 200")
    };
    for host in [
        "evil.example:7500",
        "localhost.evil.example",
        "127.0.0.1.evil.example",
        "a b",
    ] {
        assert!(
            !is_served("/v1/node", host) && !is_served("/", host),
            "{host}"
        );
    }
    // HTTP/2 names the host in the same way.
    assert!(!is_served("http://evil.example/v1/node", "localhost"));
    for host in [
        "localhost",
        "LOCALHOST:1",
        "127.0.0.1:7500",
        "[::1]:7500",
        "proxy.example",
    ] {
        assert!(is_served("/v1/node", host), "{host}");
    }
}
