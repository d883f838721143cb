use std::path::Path;
use std::process::Command;
use std::time::Duration;

use trellis_client::api::{Answer, Delay, ErrorCode, PaymentStatus, TIP_HEADER};
use trellis_client::{Client, ClientError};
use trellis_ledger::Hash;

use crate::network::{
    FIRST_OUTPUTS, Network, OTHER, PATIENCE, VALIDATOR, WATCHER, bob, eventually,
};

fn paths(id: &Hash) -> Vec<String> {
    let address = |route| format!("addresses/{}/{route}", bob().public().address());
    let of_ledger = [
        "ledgers/latest",
        "ledgers/1",
        "ledgers/1/seals",
        "ledgers?limit=1",
        "network",
        "outputs/0",
        "evidence",
    ];
    let of_payment = [
        format!("payments/{id}/details"),
        format!("payments/{id}/receipt"),
    ];
    let all = of_ledger
        .map(String::from)
        .into_iter()
        .chain(["balances", "outputs", "history"].map(address))
        .chain(of_payment);
    all.map(|path| format!("/v1/{path}")).collect()
}

/// Reads every route once, and says whether all answered.
async fn read_all(client: &Client, id: &Hash, highest: &mut u64) -> bool {
    let (client, mut all) = (client.forgetful(), true);
    for path in paths(id) {
        match client.get::<serde_json::Value>(&path).await {
            Ok(reply) => {
                let as_of = reply["as_of"].as_u64().unwrap();
                assert!(
                    as_of >= *highest,
                    "{path} went back from {highest} to {as_of}"
                );
                assert!(
                    !path.ends_with("balances") || reply["balances"][0]["amount"] == "100",
                    "{reply}"
                );
                *highest = as_of;
            }
            Err(ClientError::Api(error)) if error.code != ErrorCode::TryLater => {
                panic!("{path}: {error}")
            }
            Err(_) => all = false,
        }
    }
    all
}

#[tokio::test]
async fn not_across_routes_nor_after_losing_the_indexes_or_the_disk() {
    let mut network = Network::running().await;
    let payment = network.pay(0, 100, network.expiry_ms().await, "");
    network.settle(WATCHER, &payment).await;
    let (id, data, mut highest) = (
        payment.view().id(&network.id),
        network.configs[WATCHER].data.clone(),
        0,
    );
    for lost in [None, Some(data.join("index")), Some(data)] {
        for _ in 0..10 {
            eventually(async || {
                read_all(&network.client(WATCHER), &id, &mut highest)
                    .await
                    .then_some(())
            })
            .await;
        }
        network.kill(WATCHER);
        lost.into_iter()
            .for_each(|folder| std::fs::remove_dir_all(folder).unwrap());
        network.start(WATCHER);
    }
    eventually(async || {
        read_all(&network.client(WATCHER), &id, &mut highest)
            .await
            .then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_node_that_has_not_heard_from_its_quorum_shows_nothing() {
    let mut network = Network::running().await;
    let payment = network.pay(0, 100, network.expiry_ms().await, "");
    let (id, confirmed) = (
        payment.view().id(&network.id),
        network.settle(VALIDATOR, &payment).await,
    );
    [OTHER, VALIDATOR]
        .into_iter()
        .for_each(|node| network.kill(node));
    network.start(VALIDATOR);
    let client = network.client(VALIDATOR);
    let status = eventually(async || client.node_status().await.ok()).await;
    assert_eq!((status.serving, status.tip), (false, None));
    let others = ["1/raw", "1/payments", "1/trust-map", "stream"]
        .map(|route| format!("/v1/ledgers/{route}"));
    for path in paths(&id).into_iter().chain(others) {
        let refusal = client.get::<serde_json::Value>(&path).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::TryLater), "{path}");
    }
    for answer in [
        client.submit(&payment, Duration::ZERO).await,
        client.status(&id, Duration::ZERO).await,
    ] {
        let answer = answer.unwrap();
        assert!(matches!(
            answer,
            Answer {
                as_of: None,
                status: PaymentStatus::TryLater {
                    reason: Delay::NotInSync,
                    ..
                },
                ..
            }
        ));
    }
    network.start(OTHER);
    assert_eq!(network.settle(VALIDATOR, &payment).await, confirmed);
}

#[tokio::test]
async fn a_stream_resumes_at_any_node_without_a_gap() {
    let network = Network::running().await;
    let (mut next, mut parent) = (0, network.id);
    for node in [VALIDATOR, OTHER, WATCHER] {
        let mut stream =
            eventually(async || network.client(node).stream_ledgers(Some(next)).await.ok()).await;
        for _ in 0..20 {
            let ledger = stream.next().await.unwrap();
            assert_eq!(
                (ledger.header.sequence, ledger.header.parent),
                (next, parent)
            );
            (next, parent) = (next + 1, ledger.hash);
        }
        assert_eq!(
            network
                .client(node)
                .ledger(next - 1)
                .await
                .unwrap()
                .header
                .hash(),
            parent
        );
    }
    assert_eq!(
        network
            .client(OTHER)
            .ledger(1 << 50)
            .await
            .unwrap_err()
            .code(),
        Some(ErrorCode::NotYet)
    );
    assert_eq!(
        network.client(OTHER).genesis().await.unwrap(),
        network.genesis
    );
}

/// Long requests keep the API busy, so that a ledger closes between the replica's word and the reply.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_answer_that_names_the_ledger_of_a_payment_says_that_it_is_confirmed() {
    let network = Network::running().await;
    for first in (0..FIRST_OUTPUTS).step_by(200) {
        let expiry_ms = network.expiry_ms().await;
        let payments = Vec::from_iter(
            (first..first + 200).map(|input| network.pay(input, 100, expiry_ms, "")),
        );
        let mut askers = tokio::task::JoinSet::new();
        for asker in 0..16 {
            let (client, payments) = (network.client(VALIDATOR), payments.clone());
            askers.spawn(async move {
                let (mut open_at, mut confirmed) = (vec![None; payments.len()], 0);
                while confirmed < payments.len() {
                    let mut answers = client
                        .submit_many(&payments, Duration::from_millis(asker))
                        .await
                        .unwrap();
                    confirmed = 0;
                    while let Some((index, answer)) = answers.next().await.unwrap() {
                        match answer.unwrap() {
                            Answer {
                                status: PaymentStatus::Confirmed { ledger, .. },
                                ..
                            } => {
                                assert!(
                                    open_at[index] < Some(ledger),
                                    "pending as of {:?}",
                                    open_at[index]
                                );
                                confirmed += 1;
                            }
                            Answer {
                                status: PaymentStatus::Pending,
                                as_of,
                                ..
                            } => open_at[index] = as_of,
                            _ => {}
                        }
                    }
                }
            });
        }
        tokio::time::timeout(PATIENCE, askers.join_all())
            .await
            .unwrap();
    }
}

fn copy_folder(from: &Path, to: &Path) {
    let copied = Command::new("cp").arg("-a").args([from, to]).status();
    assert!(copied.unwrap().success());
}

/// Every machine goes back to before a payment, so no node can know better. Only the client can.
#[tokio::test]
async fn nor_for_a_client_whose_node_was_put_back_whole() {
    let mut network = Network::running().await;
    let home = network.configs[VALIDATOR].data.parent().unwrap().to_owned();
    let images = tempfile::tempdir().unwrap();
    let image = images.path().join("image");
    (0..3).for_each(|node| network.kill(node));
    copy_folder(&home, &image);
    (0..3).for_each(|node| network.start(node));

    let (client, payment) = (
        network.client(VALIDATOR),
        network.pay(0, 100, network.expiry_ms().await, ""),
    );
    let id = payment.view().id(&network.id);
    network.settle(VALIDATOR, &payment).await;
    let far = eventually(async || client.latest_ledger().await.ok())
        .await
        .as_of
        + 30;
    let seen = eventually(async || client.ledger_info(far).await.ok())
        .await
        .as_of;

    (0..3).for_each(|node| network.kill(node));
    std::fs::remove_dir_all(&home).unwrap();
    copy_folder(&image, &home);
    (0..3).for_each(|node| network.start(node));
    let as_of = eventually(async || client.status(&id, Duration::ZERO).await.ok()?.as_of).await;
    assert!(as_of >= seen, "it went back from {seen} to {as_of}");
}

#[tokio::test]
async fn no_route_answers_from_before_the_ledger_that_a_client_names() {
    let network = Network::running().await;
    let payment = network.pay(0, 100, network.expiry_ms().await, "");
    let id = payment.view().id(&network.id);
    network.settle(WATCHER, &payment).await;
    let client = network.client(WATCHER);
    let ahead = client.not_before(u64::MAX);
    let others = ["ledgers/1/raw", "ledgers/stream", "rulebook", "trust/map"]
        .map(|route| format!("/v1/{route}"));
    let mut reads = tokio::task::JoinSet::new();
    for path in paths(&id).into_iter().chain(others) {
        let ahead = ahead.clone();
        reads.spawn(async move { ahead.get::<serde_json::Value>(&path).await.unwrap_err() });
    }
    let mut refusals = reads.join_all().await;
    refusals.push(ahead.submit(&payment, Duration::ZERO).await.unwrap_err());
    refusals.push(ahead.status(&id, Duration::ZERO).await.unwrap_err());
    for refusal in refusals {
        assert_eq!(refusal.code(), Some(ErrorCode::TryLater), "{refusal}");
        assert!(refusal.may_retry());
    }
    assert_eq!(ahead.node_status().await.unwrap().tip, None);
    assert_eq!(ahead.genesis().await.unwrap(), network.genesis);
    assert!(client.latest_ledger().await.is_ok());

    let reply = network.raw(
        WATCHER,
        "GET /v1/network",
        "trellis-min-ledger: soon\r\n\r\n",
    );
    assert!(reply.starts_with("HTTP/1.1 400"), "{reply}");
}

#[tokio::test]
async fn a_node_that_names_a_huge_ledger_keeps_a_client_from_no_other_node() {
    let network = Network::running().await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let liar = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    let lie = async || ([(TIP_HEADER, u64::MAX)], "{}");
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(lie)).into_future());
    liar.get::<serde_json::Value>("/v1/network").await.unwrap();
    assert_eq!(liar.last_ledger(), u64::MAX);
    network.client(VALIDATOR).latest_ledger().await.unwrap();
}
