//! Proving a chain from a made-up node, which has seals on only one ledger and no peers.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::routing::get;
use borsh::BorshDeserialize;
use trellis_client::api::{HeaderPage, SealedHeader};
use trellis_ledger::trust::{Firm, Member, NamedQuorumSet, Node, Role, TrustMap};
use trellis_ledger::{Seal, SecretKey, Signature};

use super::download::Download;
use trellis_ledger::{Hash, Header};

use super::*;

#[derive(serde::Deserialize)]
struct Page {
    from: usize,
    limit: usize,
}

struct Fixture {
    node: Client,
    chain: Chain,
    headers: Arc<Vec<Header>>,
}

impl Fixture {
    /// The chain has the header of ledger 1.
    async fn new(tip: u64, sealed: u64) -> Fixture {
        let (key, network) = (SecretKey::from_seed([1; 32]), Hash::default());
        let map = map_of_one(&key);
        let blank: Header = BorshDeserialize::deserialize(&mut &[0; 1_024][..]).unwrap();
        let first = Header {
            trust_map: map.hash(),
            ..blank
        };
        let next = |last: &Header| Header {
            sequence: last.sequence + 1,
            parent: last.hash(),
            ..last.clone()
        };
        let headers = std::iter::successors(Some(first), |last| Some(next(last)));
        let headers = Arc::new(Vec::from_iter(headers.take(tip as usize + 1)));
        let seal = Seal::sign(&network, &key, &headers[sealed as usize]);

        let (paged, shown) = (headers.clone(), headers.clone());
        let page = async move |Query(Page { from, limit })| {
            let headers = paged[from..].iter().take(limit).cloned().collect();
            Json(HeaderPage {
                as_of: tip,
                headers,
            })
        };
        let seals = async move |Path::<u64>(sequence)| {
            let header = shown
                .get(sequence as usize)
                .ok_or(StatusCode::NOT_FOUND)?
                .clone();
            Ok::<_, StatusCode>(Json(SealedHeader {
                as_of: tip,
                header,
                seals: Vec::from_iter((sequence == sealed).then_some(seal)),
                early_seals: Vec::new(),
            }))
        };
        let router = axum::Router::new()
            .route("/v1/ledgers", get(page))
            .route("/v1/ledgers/{sequence}/seals", get(seals));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
        let listener =
            axum::serve::ListenerExt::tap_io(listener, |it| it.set_nodelay(true).unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());

        let (progress, trust) = (headers[0].sequence, Trust { ledger: 0, map });
        let mut chain = Chain::new(network, "north", progress, trust, Restarts::default());
        chain.push(&headers[1]).unwrap();
        Fixture {
            node,
            chain,
            headers,
        }
    }

    async fn prove(&mut self) -> u64 {
        let mut search = Search::new(&self.node, &self.chain);
        let found = async {
            while search.round(&self.node, &mut self.chain).await.unwrap() != Found::Proof {
                sleep(SEALS_POLL).await;
            }
        };
        timeout(Duration::from_secs(120), found).await.unwrap();
        self.chain.proven()
    }
}

fn map_of_one(key: &SecretKey) -> TrustMap {
    let node = Node {
        name: "north-1".into(),
        role: Role::Validator,
        key: key.public(),
        address: "127.0.0.1:1".into(),
        possession: Signature([0; 64]),
    };
    let firm = Firm {
        name: "north".into(),
        admin: key.public(),
        trusts: NamedQuorumSet {
            need: 1,
            members: vec![Member::Firm("north".into())],
        },
        nodes: vec![node],
    };
    TrustMap { firms: vec![firm] }
}

#[tokio::test]
async fn a_run_with_more_headers_than_are_kept_is_proved_by_the_seals_on_its_last() {
    let mut fixture = Fixture::new(70_000, 70_000).await;
    let part = fixture.prove().await;
    assert!((60_000..70_000).contains(&part));
    fixture.chain.take(part);
    let next = &fixture.headers[part as usize + 1];
    fixture.chain.push(next).unwrap();
    assert_eq!(fixture.prove().await, 70_000);
}

#[tokio::test]
async fn the_only_seals_are_found_in_the_middle_of_a_run() {
    assert_eq!(Fixture::new(500, 333).await.prove().await, 333);
}

#[tokio::test]
async fn a_proven_run_lets_no_ledger_be_left_out_repeated_or_replaced() {
    let forgeries: [fn(&[Header]) -> Header; 3] = [
        |headers| headers[3].clone(),
        |headers| headers[1].clone(),
        |headers| Header {
            close_time_ms: 1,
            ..headers[2].clone()
        },
    ];
    for forge in forgeries {
        let mut fixture = Fixture::new(10, 10).await;
        assert_eq!(fixture.prove().await, 10);
        let (sender, downloaded) = mpsc::channel(2);
        for header in [fixture.headers[1].clone(), forge(&fixture.headers)] {
            sender.send(Ok(Download::empty(header))).await.unwrap();
        }
        let taken = Waiting::new(1, downloaded).take_proven(&mut fixture.chain);
        assert!(matches!(taken, Err(FollowError::Forged(2))));
    }
}
