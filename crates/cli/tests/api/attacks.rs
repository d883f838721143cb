//! Attacks on a node's two ports, for the tests here and for `benches/attacks.rs`.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use sha2::{Digest, Sha256};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use trellis_ledger::{Hash, Output, Payment, PaymentBuilder, SecretKey};
use trellis_node::api::ApiClient;

use crate::network::{Network, alice, bob, eventually};

const HEADERS_FRAME: u8 = 1;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
/// HTTP/2's preface, and settings that leave no room for any reply's body, so that every request stays open.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x06\x04\0\0\0\0\0\0\x04\0\0\0\0";
const LONG_WAIT: Duration = Duration::from_secs(30);
/// As many as fit the node's bound on the size of a request's headers.
const REPEATED_FIELDS: usize = 450;

/// A client whose token is its name.
pub fn client_entry(token: &str, requests_per_s: u32) -> ApiClient {
    ApiClient {
        name: token.into(),
        token_sha256: Hash(Sha256::digest(token).into()),
        requests_per_s: requests_per_s.try_into().unwrap(),
    }
}

/// Where a request carries its many header fields.
#[derive(Clone, Copy, PartialEq)]
pub enum Fields {
    InHeaders,
    InTrailers,
}

/// All that one HTTP/2 connection sends: requests with hundreds of header fields, each a one-byte index into the
/// compression table, which a server expands to about eighty times their size.
pub fn header_flood(requests: u32, fields: Fields, token: Option<&str>) -> Vec<u8> {
    let mut request = b"\x82\x86\x04\x08/v1/node\x01\x09localhost".to_vec();
    if let Some(token) = token {
        let value = format!("Bearer {token}");
        request.extend([&[0x0f, 0x08, value.len() as u8], value.as_bytes()].concat());
    }
    // The first adds the field `a` to the table, and the rest refer to it.
    let repeated = [&b"\x40\x01a\x00"[..], &[0xbe; REPEATED_FIELDS]].concat();
    let mut bytes = PREFACE.to_vec();
    for stream in (0..requests).map(|number| 2 * number + 1) {
        let mut frame = |flags: u8, block: &[u8]| {
            bytes.extend(&(block.len() as u32).to_be_bytes()[1..]);
            bytes.extend([HEADERS_FRAME, END_HEADERS | flags]);
            bytes.extend(stream.to_be_bytes());
            bytes.extend(block);
        };
        if fields == Fields::InTrailers {
            frame(0, &request);
            frame(END_STREAM, &repeated);
        } else {
            frame(END_STREAM, &[&request[..], &repeated].concat());
        }
    }
    bytes
}

/// Sends `bytes` and discards the replies, until the node has read them all or closes the connection.
pub async fn send_and_drain(address: SocketAddr, bytes: &[u8]) -> io::Result<()> {
    let (mut reader, mut writer) = TcpStream::connect(address).await?.into_split();
    let send = async {
        writer.write_all(bytes).await?;
        writer.shutdown().await
    };
    let drain = async {
        while reader.read(&mut [0; 4_096]).await? > 0 {}
        Ok(())
    };
    tokio::try_join!(send, drain).map(drop)
}

/// Opens `count` connections that send nothing.
pub async fn idle_connections(address: SocketAddr, count: usize) -> Vec<TcpStream> {
    use rustix::process::{Resource, getrlimit, setrlimit};
    let mut files = getrlimit(Resource::Nofile);
    files.current = files.maximum;
    setrlimit(Resource::Nofile, files).unwrap();
    let mut connections = Vec::new();
    for _ in 0..count {
        connections.push(TcpStream::connect(address).await.unwrap());
    }
    connections
}

/// Payments with sixteen signers, whose signatures are well formed but made for another network.
pub fn badly_signed_payments(count: u64, expiry_ms: u64) -> Vec<Payment> {
    let mut keys: Vec<SecretKey> = (10..26).map(|at| SecretKey::from_seed([at; 32])).collect();
    keys.sort_by_key(SecretKey::public);
    let keys: Vec<&SecretKey> = keys.iter().collect();
    let output = Output {
        owner: bob().public(),
        asset: 0,
        amount: 1,
    };
    let payment = |input| {
        let unsigned = PaymentBuilder {
            expiry_ms,
            inputs: vec![input],
            outputs: vec![output],
            ..Default::default()
        };
        unsigned.sign(&Hash::default(), &keys).unwrap()
    };
    (0..count).map(payment).collect()
}

/// Gives Alice a statement of `payments` lines. It uses her last outputs, and leaves the first for other payments.
pub async fn lengthen_alices_statement(network: &Network, node: usize, payments: u64) {
    let client = network.client(node);
    let outputs = network.genesis.output_count;
    let inputs = Vec::from_iter(outputs - payments..outputs);
    for part in inputs.chunks(1_000) {
        let expiry_ms = network.expiry_ms().await;
        let part = Vec::from_iter(
            part.iter()
                .map(|input| network.pay(*input, 1, expiry_ms, "")),
        );
        eventually(async || {
            let mut answers = client.submit_many(&part, LONG_WAIT).await.ok()?;
            let mut all_final = true;
            while let Some((_, answer)) = answers.next().await.ok()? {
                all_final &= answer.unwrap().status.is_final();
            }
            all_final.then_some(())
        })
        .await;
    }
}

pub fn alices_statement() -> String {
    let address = trellis_client::api::Address(alice().public());
    format!("/v1/addresses/{address}/statement")
}
