//! Who can reach the API, and what a hostile client can do to it.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};

use trellis_client::api::{ErrorCode, MAX_BODY_BYTES, PaymentStatus};
use trellis_client::{Client, ClientOptions};

use crate::attacks::client_entry;
use crate::network::{Network, OTHER, PATIENCE, VALIDATOR, eventually};

#[test]
fn beyond_loopback_it_does_not_start_without_both_tls_and_tokens() {
    let mut network = Network::found();
    for config in &mut network.configs {
        config.api.listen.set_ip(Ipv4Addr::UNSPECIFIED.into());
    }
    network.configs[1]
        .api
        .clients
        .push(client_entry("wallets", 10));
    network.configs[2].api.certificate_file = Some("api.crt".into());
    network.configs[2].api.certificate_key_file = Some("api.key".into());
    for node in 0..3 {
        let mut child = network
            .command(node)
            .stderr(std::process::Stdio::piped())
            .spawn()
            .unwrap();
        let _keeps_it_running = child.stdin.take();
        let ended = child.wait_with_output().unwrap();
        assert!(
            !ended.status.success()
                && String::from_utf8_lossy(&ended.stderr).contains("beyond loopback")
        );
    }
}

#[tokio::test]
async fn tokens_admit_each_client_at_its_own_rate_over_tls() {
    let mut network = Network::found();
    let made =
        rcgen::generate_simple_self_signed([network.api(VALIDATOR).ip().to_string()]).unwrap();
    std::fs::write(network.folder.path().join("api.crt"), made.cert.pem()).unwrap();
    std::fs::write(
        network.folder.path().join("api.key"),
        made.signing_key.serialize_pem(),
    )
    .unwrap();
    let api = &mut network.configs[VALIDATOR].api;
    (api.certificate_file, api.certificate_key_file) =
        (Some("api.crt".into()), Some("api.key".into()));
    api.clients = vec![client_entry("slow", 2), client_entry("quick", 1_000_000)];
    [VALIDATOR, OTHER]
        .into_iter()
        .for_each(|node| network.start(node));
    let client = |token: Option<&str>| {
        let options = ClientOptions {
            token: token.map(Into::into),
            roots_pem: Some(made.cert.pem().into()),
            timeout: PATIENCE,
        };
        Client::with_options(&format!("https://{}", network.api(VALIDATOR)), options).unwrap()
    };
    let (slow, quick) = (client(Some("slow")), client(Some("quick")));
    eventually(async || quick.latest_ledger().await.ok()).await;

    for stranger in [client(None), client(Some("guess"))] {
        assert_eq!(
            stranger.latest_ledger().await.unwrap_err().code(),
            Some(ErrorCode::Unauthorized)
        );
        assert_eq!(
            stranger.metrics().await.unwrap_err().code(),
            Some(ErrorCode::Unauthorized)
        );
    }
    assert_eq!(
        network
            .client(VALIDATOR)
            .latest_ledger()
            .await
            .unwrap_err()
            .code(),
        None,
        "plain HTTP gets no reply"
    );
    let payments = [0, 1, 2].map(|input| network.pay(input, 1, 0, ""));
    let refused = slow
        .submit_many(&payments, std::time::Duration::ZERO)
        .await
        .err()
        .unwrap();
    assert_eq!(refused.code(), Some(ErrorCode::TooLarge));
    assert_eq!(
        eventually(async || slow.genesis().await.err()).await.code(),
        Some(ErrorCode::RateLimited)
    );
    quick.genesis().await.unwrap();
    eventually(async || slow.genesis().await.ok()).await;
}

#[tokio::test]
async fn slow_oversized_and_endless_requests_are_ended_while_payments_go_on() {
    let network = Network::running().await;
    let post = "POST /v1/submissions HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/octet-stream\r\n";
    let beginnings = [
        "",
        "GET /v1/no",
        "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        &format!("{post}content-length: 900\r\n\r\nabc"),
    ];
    let stalling = |beginning: &&str| {
        let mut socket = TcpStream::connect(network.api(VALIDATOR)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.write_all(beginning.as_bytes()).unwrap();
        socket
    };
    let stalled: Vec<TcpStream> = beginnings.iter().cycle().take(200).map(stalling).collect();

    let declared = format!(
        "content-type: application/json\r\ncontent-length: {}\r\n\r\n",
        MAX_BODY_BYTES + 1
    );
    assert!(
        network
            .raw(VALIDATOR, "POST /v1/payments", &declared)
            .contains("too_large")
    );
    let mut endless = stalling(&&*format!("{post}transfer-encoding: chunked\r\n\r\n"));
    let chunk = format!("10000\r\n{}\r\n", "x".repeat(0x10000));
    assert!(
        (0..4_096).any(|_| endless.write_all(chunk.as_bytes()).is_err()),
        "it took in 256 MB"
    );
    let payment = network.pay(0, 1, network.expiry_ms().await, "");
    assert!(matches!(
        network.settle(VALIDATOR, &payment).await,
        PaymentStatus::Confirmed { .. }
    ));

    for mut socket in stalled {
        socket
            .read_to_end(&mut Vec::new())
            .expect("the node closes the connection");
    }
}

#[tokio::test]
async fn a_stranger_cannot_pile_up_replies_by_never_reading_them() {
    const HEADERS: u8 = 1;
    const RESET: u8 = 3;
    let mut network = Network::found();
    network.configs[VALIDATOR].api.clients = vec![client_entry("wallets", 10)];
    network.start(VALIDATOR);
    let mut socket = eventually(async || TcpStream::connect(network.api(VALIDATOR)).ok()).await;
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    // In HTTP/2: settings that leave no room for any body, and then `GET /` again and again.
    let mut bytes =
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x06\x04\0\0\0\0\0\0\x04\0\0\0\0".to_vec();
    for stream in (1..1_000_u32).step_by(2) {
        bytes.extend(
            [
                &[0, 0, 14, HEADERS, 5],
                &stream.to_be_bytes()[..],
                b"\x82\x86\x84\x01\x09localhost",
            ]
            .concat(),
        );
    }
    socket.write_all(&bytes).unwrap();
    let (mut begun, mut reset) = (0, 0);
    while begun + reset < 500 {
        let mut head = [0; 9];
        socket.read_exact(&mut head).unwrap();
        socket
            .read_exact(&mut vec![
                0;
                u32::from_be_bytes([0, head[0], head[1], head[2]])
                    as usize
            ])
            .unwrap();
        (begun, reset) = (
            begun + u32::from(head[3] == HEADERS),
            reset + u32::from(head[3] == RESET),
        );
    }
    assert_eq!(begun, 64);
}

#[tokio::test]
async fn one_client_cannot_use_up_the_room_for_uploads() {
    let mut network = Network::found();
    network.configs[VALIDATOR].api.clients =
        vec![client_entry("hog", 1_000), client_entry("other", 1_000)];
    network.start(VALIDATOR);
    let headers = |token: &str, length: usize| {
        format!(
            "authorization: Bearer {token}\r\ncontent-type: application/json\r\ncontent-length: {length}\r\n\r\n"
        )
    };
    let mut unfinished = Vec::new();
    for _ in 0..40 {
        let mut socket = eventually(async || TcpStream::connect(network.api(VALIDATOR)).ok()).await;
        write!(
            socket,
            "POST /v1/payments HTTP/1.1\r\nhost: localhost\r\n{}",
            headers("hog", 1 << 20)
        )
        .unwrap();
        // The node hangs up on those that it has no room for.
        _ = socket.write_all(&vec![b' '; (1 << 20) - 1]);
        unfinished.push(socket);
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    let blank = " ".repeat(MAX_BODY_BYTES);
    let reply = network.raw(
        VALIDATOR,
        "POST /v1/payments",
        &(headers("other", blank.len()) + &blank),
    );
    assert!(
        reply.contains("bad_request"),
        "its body was not read: {reply}"
    );
}

#[tokio::test]
async fn only_the_pages_that_the_operator_names_may_call_it() {
    let mut network = Network::found();
    network.configs[VALIDATOR].api.allow_origins = vec!["https://wallet.example".into()];
    network.start(VALIDATOR);
    eventually(async || network.client(VALIDATOR).node_status().await.ok()).await;
    for request in ["OPTIONS /v1/payments", "GET /v1/node"] {
        let from =
            |origin: &str| network.raw(VALIDATOR, request, &format!("origin: {origin}\r\n\r\n"));
        let allowed = from("https://wallet.example");
        assert!(
            allowed.starts_with("HTTP/1.1 20")
                && allowed.contains("allow-origin: https://wallet.example")
        );
        assert!(!from("https://elsewhere.example").contains("allow-origin"));
    }
}
