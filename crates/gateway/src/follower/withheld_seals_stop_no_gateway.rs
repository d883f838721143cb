//! Following a change of the map that two of four firms have sealed: one has lost its key, and one withholds its seal.

use axum::Json;
use axum::routing::get;
use trellis_client::Client;
use trellis_client::api::{MapChangePage, SealedHeader};
use trellis_ledger::trust::{
    Change, Edit, Firm, MapChange, NamedQuorumSet, Node, Restarts, Role, TrustMap,
};
use trellis_ledger::{Charter, Commit, Genesis, Header, Seal, SecretKey, State, encode};

use super::chain::Chain;
use crate::books::Trust;

const FIRMS: [&str; 4] = ["a", "b", "c", "d"];

fn key(number: usize) -> SecretKey {
    SecretKey::from_seed([number as u8 + 1; 32])
}

fn validator(firm: &str, number: usize) -> Node {
    Node::new(
        firm,
        &format!("{firm}-1"),
        Role::Validator,
        "x:1",
        &key(number),
    )
}

fn genesis() -> Genesis {
    let firm = |(number, name): (usize, &str)| Firm {
        name: name.into(),
        admin: key(10 + number).public(),
        trusts: NamedQuorumSet::of_firms(3, FIRMS),
        nodes: vec![validator(name, number)],
    };
    let firms = FIRMS.into_iter().enumerate().map(firm).collect();
    Genesis {
        name: "withheld".into(),
        close_time_ms: 0,
        charter: Charter::default(),
        assets: Vec::new(),
        map: TrustMap { firms },
        output_count: 0,
        chunks: Vec::new(),
    }
}

async fn is_followed(voters: &[SecretKey]) -> bool {
    let genesis = genesis();
    let (network, first) = (genesis.hash(), State::at_genesis(&genesis).tip().clone());
    let edit = Edit {
        network,
        firm: "d".into(),
        serial: 1,
        expiry_ms: 0,
        follows: None,
        change: Change::PutNode(validator("d", 20)),
    };
    let map = edit.applied_to(&genesis.map).unwrap();
    let mut header = Header {
        sequence: 1,
        parent: first.hash(),
        trust_map: map.hash(),
        ..first.clone()
    };
    let inner = first.hash();
    header.value = header.value_naming_it(inner);
    let seals = Vec::from([1, 2].map(|it| Seal::sign(&network, &key(it), &header)));
    let changes = vec![MapChange {
        header: header.clone(),
        edit,
        seals: seals.clone(),
        commits: vec![Commit {
            inner: Some(inner),
            ..Commit::sign(&network, voters, &header)
        }],
    }];

    let (as_of, hash, bytes) = (1, map.hash(), encode(&genesis));
    let router = axum::Router::new()
        .route("/v1/genesis", get(async move || bytes))
        .route(
            "/v1/trust/changes",
            get(async move || Json(MapChangePage { as_of, changes })),
        )
        .route("/v1/ledgers/1/trust-map", get(async move || Json(map)));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(axum::serve(listener, router).into_future());

    let (progress, map) = (first.sequence, genesis.map);
    let mut chain = Chain::new(
        network,
        "d",
        progress,
        Trust { ledger: 0, map },
        Restarts::default(),
    );
    chain.push(&header).unwrap();
    let sealed = SealedHeader {
        as_of,
        header,
        seals,
        early_seals: Vec::new(),
    };
    let is_proved = chain.prove(&node, chain.link(1).unwrap(), sealed).await;
    assert_eq!(is_proved.unwrap(), chain.roster().hash() == hash);
    chain.proven() == 1
}

#[tokio::test]
async fn a_quorums_votes_make_up_for_the_withheld_seal() {
    assert!(is_followed(&[0, 1, 2].map(key)).await);
}

#[tokio::test]
async fn the_votes_of_the_sealers_alone_do_not() {
    assert!(!is_followed(&[1, 2].map(key)).await);
}
