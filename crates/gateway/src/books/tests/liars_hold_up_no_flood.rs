//! A node cannot change what a bulk deposit credits. Nor must it be able to have itself asked for each deposit anew, since
//! it may take its time, and the second question about a deposit is asked under the lock for posting.

use std::sync::atomic::{AtomicUsize, Ordering};

use axum::routing::get;
use trellis_client::Client;
use trellis_ledger::{Batch, BatchRef, Ledger, Proposal, Results, SlotId};

use super::*;

const NETWORK: Hash = Hash([0; 32]);
const DEPOSITS: u64 = 8;
const FIRST_OUTPUT: u64 = 10;

fn deposit(place: u64) -> Payment {
    let draft = PaymentBuilder {
        inputs: vec![place],
        outputs: vec![output(stranger().public(), USD, 1); 2],
        ..Default::default()
    };
    draft.sign(&NETWORK, &[&stranger()]).unwrap()
}

/// A ledger with the first `count` deposits, whose outputs it numbers from `first_output`.
fn ledger_with(count: u64, first_output: u64) -> Ledger {
    let payments = (0..count).flat_map(|place| deposit(place).bytes().to_vec());
    let payments = Vec::from_iter(payments);
    let batch = Batch::sign(&NETWORK, &stranger(), 0, Vec::new(), payments).unwrap();
    let listed = BatchRef {
        lane: 0,
        number: 0,
        hash: batch.hash(),
    };
    let slot = SlotId {
        network: NETWORK,
        trust_map: NETWORK,
        sequence: 1,
    };
    let proposal = Proposal::sign(&stranger(), slot, 0, vec![listed]);
    let results = Results {
        taken: vec![255],
        applied: vec![255],
    };
    let blank: Header = BorshDeserialize::deserialize(&mut &[0; 1_024][..]).unwrap();
    let header = Header {
        value: proposal.value.hash(),
        results: results.hash(),
        output_count: first_output + 2 * count,
        ..blank
    };
    Ledger {
        header,
        proposal,
        batches: vec![batch],
        results,
    }
}

/// `answer` is given how often the node has been asked, which the counter shows too.
async fn node(answer: fn(u64) -> Ledger) -> (Client, Arc<AtomicUsize>) {
    let asked = Arc::new(AtomicUsize::new(0));
    let counter = asked.clone();
    let raw = async move || {
        let count = counter.fetch_add(1, Ordering::Relaxed) as u64 + 1;
        trellis_ledger::encode(&answer(count))
    };
    let router = axum::Router::new().route("/v1/ledgers/1/raw", get(raw));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(axum::serve(listener, router).into_future());
    (node, asked)
}

/// How often the first of two nodes is asked, if it tells that lie. Each deposit is looked up twice, as for a credit.
async fn questions_to_a_liar(lie: fn(u64) -> Ledger) -> usize {
    let (liar, asked) = node(lie).await;
    let (honest, _) = node(|_| ledger_with(DEPOSITS, FIRST_OUTPUT)).await;
    let bulk = Bulk::new(vec![liar, honest]);
    for place in (0..DEPOSITS).flat_map(|place| [place, place]) {
        let id = deposit(place).view().id(&NETWORK);
        let found = bulk.find(&NETWORK, id, 1, FIRST_OUTPUT + 2 * place).await;
        assert_eq!(found.unwrap().bytes(), deposit(place).bytes());
    }
    asked.load(Ordering::Relaxed)
}

#[tokio::test]
async fn a_node_that_numbers_the_outputs_wrongly_is_asked_once() {
    let lie = |_| ledger_with(DEPOSITS, FIRST_OUTPUT + 1);
    assert_eq!(questions_to_a_liar(lie).await, 1);
}

#[tokio::test]
async fn a_node_that_gives_one_deposit_at_a_time_is_asked_once() {
    let lie = |count| ledger_with(count, FIRST_OUTPUT);
    assert_eq!(questions_to_a_liar(lie).await, 1);
}
