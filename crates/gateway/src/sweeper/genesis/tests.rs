use std::path::Path;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::routing::{get, post};
use tokio::sync::mpsc;
use trellis_books::records::{Carried, Chunk, Profile};
use trellis_books::{Request, Uncredited};
use trellis_client::api::OutputReply;
use trellis_ledger::Payment;

use super::*;
use crate::books::Books;
use crate::keys::Keys;
use crate::submitter::Submitter;
use crate::test_network::*;

const ANNS_OUTPUT: usize = 2;

/// It gives `chunk` for the genesis and `status` for any output, and hands on what is submitted.
async fn node(
    chunk: Vec<u8>,
    status: OutputStatus,
    submitted: mpsc::UnboundedSender<Bytes>,
) -> Client {
    let router = axum::Router::new()
        .route("/v1/genesis/chunks/0", get(async move || chunk))
        .route(
            "/v1/outputs/{number}",
            get(async move || Json(OutputReply { as_of: 0, status })),
        )
        .route(
            "/v1/submissions",
            post(async move |body: Bytes| drop(submitted.send(body))),
        );
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(axum::serve(listener, router).into_future());
    client
}

/// Books with the customer `ann`, to whom the last output of the genesis gives 7.
async fn funded(folder: &Path) -> (Network, Gateway, Arc<Books>) {
    funded_with(folder, |ann| vec![ann]).await
}

/// The same, with a base of the `items` that are made from her row.
async fn funded_with(
    folder: &Path,
    items: impl FnOnce(Carried) -> Vec<Carried>,
) -> (Network, Gateway, Arc<Books>) {
    let output = Output {
        owner: Keys::from_seed(&NORTH.seed(0)).customer("ann").public(),
        asset: USD,
        amount: 7,
    };
    let mut net = Network::with_outputs(1, &[output]);
    let mut model = Gateway::new(&net, NORTH, 1);
    net.accept(&[net.opening(NORTH)]);
    model.catch_up(&net).unwrap();
    let ann = Carried::Customer(
        Profile {
            address: output.owner,
            ..NORTH.profile("ann")
        },
        controls("ann", false, &[]),
    );
    let base = Vec::from_iter(Chunk::split(1, items(ann).into_iter()).map(Request::Base));
    net.accept(&[model
        .writer
        .decide(&mut model.books, &asked(&base))
        .unwrap()
        .flight
        .unwrap()
        .payment]);

    let location = folder.join("books.sqlite").display().to_string();
    let books = Arc::new(
        Books::open_unserved(
            &location,
            &NORTH.seed(0),
            net.genesis.clone(),
            net.empty_head(NORTH),
        )
        .await
        .unwrap(),
    );
    while books
        .post(&net.ledgers, None)
        .await
        .unwrap()
        .unwrap()
        .last
        .sequence
        < 2
    {}
    books.saved().await;
    (net, model, books)
}

fn chunk_of(net: &Network) -> Vec<u8> {
    net.outputs.iter().flat_map(Output::to_bytes).collect()
}

fn unspent(output: Output) -> OutputStatus {
    OutputStatus::Unspent {
        output: (ANNS_OUTPUT as u64, output).into(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_output_of_the_genesis_is_credited_though_the_first_node_lies_about_it() {
    let folder = tempfile::tempdir().unwrap();
    let (mut net, mut model, books) = funded(folder.path()).await;
    let (sender, mut submitted) = mpsc::unbounded_channel();
    let nodes = vec![
        node(
            Vec::new(),
            unspent(net.outputs[0]),
            mpsc::unbounded_channel().0,
        )
        .await,
        node(chunk_of(&net), unspent(net.outputs[ANNS_OUTPUT]), sender).await,
    ];
    let submitter = Submitter::new(&nodes);
    tokio::spawn(Sweeper { books, submitter }.run_for_genesis(nodes));

    let sweep = timeout(6 * REPLY_TIME, submitted.recv())
        .await
        .unwrap()
        .unwrap();
    net.accept(&[Payment::parse(sweep).unwrap()]);
    model.catch_up(&net).unwrap();
    assert_eq!(model.balance("ann", USD).amount, 7);
}

#[tokio::test(flavor = "multi_thread")]
async fn payments_wait_for_an_output_of_the_genesis_just_until_its_sweep_is_posted_whatever_a_node_says()
 {
    for calls_it_spent in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let (mut net, _, books) = funded(folder.path()).await;
        let status = match calls_it_spent {
            true => OutputStatus::Spent,
            false => unspent(net.outputs[ANNS_OUTPUT]),
        };
        let (sender, mut submitted) = mpsc::unbounded_channel();
        let nodes = vec![node(chunk_of(&net), status, sender).await];
        let sweeper = Sweeper {
            books: books.clone(),
            submitter: Submitter::new(&nodes),
        };
        tokio::spawn(sweeper.run_for_genesis(nodes));

        let sweep = timeout(6 * REPLY_TIME, submitted.recv()).await.unwrap();
        let is_awaited = |it: &Arc<Uncredited>| it.outputs.values().any(Option::is_none);
        let mut uncredited = books.uncredited();
        assert!(is_awaited(&uncredited.borrow()));
        net.accept(&[Payment::parse(sweep.unwrap()).unwrap()]);
        books.post(&net.ledgers[2..], None).await.unwrap().unwrap();
        let credited = timeout(6 * REPLY_TIME, uncredited.wait_for(|it| !is_awaited(it)));
        assert!(credited.await.is_ok());
    }
}

/// Books whose base lacks `ann`.
async fn upgraded(folder: &Path) -> (Network, Arc<Books>) {
    let money = Money {
        asset: USD,
        amount: 7,
    };
    let bob = NORTH.profile("bob");
    let (customer, bob) = (
        bob.id.clone(),
        Carried::Customer(bob, controls("bob", false, &[])),
    );
    let items = |_| vec![bob, Carried::Balance { customer, money }];
    let (net, _, books) = funded_with(folder, items).await;
    assert!(books.working.head().carried_ms.is_some());
    (net, books)
}

async fn liar() -> Client {
    node(Vec::new(), OutputStatus::Spent, mpsc::unbounded_channel().0).await
}

/// Whether the books take the word of those `nodes` that her output is spent.
async fn believes(net: &Network, books: Arc<Books>, nodes: [Client; 2]) -> bool {
    let sweeper = Sweeper {
        books,
        submitter: Submitter::new(&nodes),
    };
    let holder = Address {
        address: net.outputs[ANNS_OUTPUT].owner,
        customer: NORTH.profile("ann").id,
        seed: 0,
        serial: 0,
    };
    let claim = Claim {
        holder,
        money: usd(7),
        number: ANNS_OUTPUT as u64,
        total: 7,
    };
    let heard = sweeper.sweep_unless_gone(&claim, &nodes).await;
    heard.spent_by.is_some()
}

#[tokio::test(flavor = "multi_thread")]
async fn upgraded_books_do_not_take_one_nodes_word_about_a_customer_who_came_later() {
    let folder = tempfile::tempdir().unwrap();
    let (net, books) = upgraded(folder.path()).await;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let client = Client::new(&silent.local_addr().unwrap().to_string()).unwrap();
    assert!(!believes(&net, books, [liar().await, client]).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn books_that_began_with_their_account_do_not_take_the_word_of_all_nodes() {
    let folder = tempfile::tempdir().unwrap();
    let (net, _, books) = funded(folder.path()).await;
    assert!(!believes(&net, books, [liar().await, liar().await]).await);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it believes them")] // Expected to fail: bug 534.
async fn upgraded_books_do_not_take_the_word_of_all_nodes() {
    let folder = tempfile::tempdir().unwrap();
    let (net, books) = upgraded(folder.path()).await;
    // A node that is slow to answer counts as silent.
    for _ in 0..10 {
        let nodes = [liar().await, liar().await];
        assert!(
            !believes(&net, books.clone(), nodes).await,
            "it believes them"
        );
    }
}
