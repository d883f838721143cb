//! Books need no rescan to learn what the genesis gave and who is frozen, and no single node can mislead them about it.

use std::collections::{BTreeMap, BTreeSet};

use axum::extract::Path;
use axum::routing::get;
use trellis_client::Client;
use trellis_client::api::{OutputReply, OutputStatus};
use trellis_ledger::Freeze;

use super::*;
use crate::past::Past;

/// It gives `chunk` as the genesis, and says the same of every output.
async fn node(chunk: Vec<u8>, is_spent: bool) -> Client {
    node_where(chunk, if is_spent { u64::MAX } else { 0 }).await
}

/// It says that the outputs below that number are spent.
async fn node_where(chunk: Vec<u8>, first_unspent: u64) -> Client {
    let status = async move |Path(number): Path<u64>| {
        let output = (number, output(stranger().public(), USD, 1)).into();
        let status = if number < first_unspent {
            OutputStatus::Spent
        } else {
            OutputStatus::Unspent { output }
        };
        axum::Json(OutputReply { as_of: 99, status })
    };
    let router = axum::Router::new()
        .route("/v1/genesis/chunks/0", get(async move || chunk))
        .route("/v1/outputs/{number}", get(status));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(axum::serve(listener, router).into_future());
    node
}

impl Fixture {
    /// The genesis gives that customer ten outputs of 7. Returns its chunk.
    fn endow(&mut self, customer: &str) -> Vec<u8> {
        let outputs = [output(self.address(customer), USD, 7); 10];
        self.books.genesis.fund(&outputs).unwrap()
    }

    /// As a gateway does by itself.
    async fn learn_from(&self, nodes: Vec<Client>) {
        let mut books = self.open("books", 0).await;
        books.genesis = self.books.genesis.clone();
        let books = Arc::new(books);
        Past { books, nodes }.inherit_all().await.unwrap();
    }

    async fn amounts(&self, customer: &str) -> Vec<String> {
        let balances = self.books.balances(customer).await.unwrap();
        balances.into_iter().map(|balance| balance.amount).collect()
    }
}

#[tokio::test]
async fn books_that_begin_at_the_genesis_credit_its_outputs_without_a_rescan() {
    let mut fixture = Fixture::new().await;
    let chunk = fixture.endow("ann");
    fixture.post(1, &[]).await;
    fixture.learn_from(vec![node(chunk, false).await]).await;
    let balances = fixture.books.balances("ann").await.unwrap();
    assert!(
        balances.iter().any(|balance| balance.amount == "70"),
        "her outputs of the genesis are in no balance"
    );
}

#[tokio::test]
async fn a_later_customer_gets_its_outputs_of_the_genesis_once_whatever_one_node_says() {
    let mut fixture = Fixture::new().await;
    let chunk = fixture.endow("late");
    let ledger = fixture.close(1, &[]);
    (fixture
        .books
        .post(std::slice::from_ref(&ledger), None)
        .await)
        .unwrap();
    let nodes = vec![
        node(chunk[42..].into(), true).await,
        node(chunk.clone(), false).await,
    ];
    fixture.learn_from(nodes.clone()).await;
    let customers = vec![("late".into(), CustomerDetails::default())];
    fixture.books.put_customers(customers).await.unwrap();
    let from = "late".into();
    let early = fixture
        .decide(Order::Pay(Pay {
            from,
            ..pay("rent", 4)
        }))
        .await;
    assert!(matches!(early, Decision::Blocked), "{early:?}");

    fixture.learn_from(nodes).await;
    assert_eq!(fixture.amounts("late").await, ["70"]);
    let (books, mut rescan) = (&fixture.books, Rescan::after(0));
    books.rescan_genesis(&mut rescan, 0, &chunk).await.unwrap();
    books.rescan(&mut rescan, ledger).await.unwrap();
    assert!(
        books
            .finish_rescan(&rescan)
            .await
            .unwrap()
            .unwrap()
            .is_empty()
    );
    books.read_chunk(0, &chunk).await.unwrap();
    fixture.learn_from(vec![node(chunk, false).await]).await;
    assert_eq!(fixture.amounts("late").await, ["70"]);
}

#[tokio::test]
async fn outputs_of_the_genesis_that_earlier_books_have_spent_are_not_credited() {
    let mut fixture = Fixture::new().await;
    let chunk = fixture.endow("ann");
    fixture.post(1, &[]).await;
    fixture.learn_from(vec![node(chunk, true).await]).await;
    assert!(fixture.amounts("ann").await.is_empty());
}

/// The honest node has not quite come to the books' ledger.
#[tokio::test]
async fn a_liar_cannot_have_outputs_of_the_genesis_left_out_while_an_honest_node_lags() {
    let mut fixture = Fixture::new().await;
    let chunk = fixture.endow("ann");
    fixture.execute("UPDATE progress SET ledger = 100").await;
    let nodes = vec![node(chunk.clone(), true).await, node(chunk, false).await];
    fixture.learn_from(nodes.clone()).await;
    fixture.execute("UPDATE progress SET ledger = 99").await;
    fixture.learn_from(nodes).await;
    assert_eq!(fixture.amounts("ann").await, ["70"]);
}

#[tokio::test]
async fn a_gateways_only_node_can_delay_outputs_of_the_genesis_but_not_have_them_left_out() {
    let mut fixture = Fixture::new().await;
    let chunk = fixture.endow("ann");
    fixture.post(1, &[]).await;
    (fixture.learn_from(vec![node(chunk.clone(), true).await])).await;
    let early = fixture.decide(Order::Pay(pay("rent", 4))).await;
    assert!(matches!(early, Decision::Blocked), "{early:?}");
    fixture.learn_from(vec![node(chunk, false).await]).await;
    assert_eq!(fixture.amounts("ann").await, ["70"]);
}

/// Every upgrade from version 0.1.0 raises this alarm, and only then reads the genesis.
#[tokio::test]
async fn nor_can_it_under_an_alarm_that_shows_no_loss() {
    let mut fixture = Fixture::new().await;
    let chunk = fixture.endow("ann");
    fixture.post(1, &[]).await;
    fixture.books.suspect_image().await.unwrap();
    (fixture.learn_from(vec![node(chunk.clone(), true).await])).await;
    assert!(fixture.may_resume().await);
    fixture.learn_from(vec![node(chunk, false).await]).await;
    assert_eq!(fixture.amounts("ann").await, ["70"]);
}

/// The nodes have no indexes, so none can show a payment.
#[tokio::test]
async fn restored_books_decide_on_an_output_of_the_genesis_only_if_their_nodes_agree() {
    let mut fixture = Fixture::new().await;
    let chunk = fixture.endow("ann");
    fixture.post(1, &[]).await;
    fixture.books.declare_restore().await.unwrap();
    let honest = node_where(chunk.clone(), 4).await;
    let liar = node(chunk, false).await;
    fixture.learn_from(vec![honest.clone(), liar]).await;
    assert_eq!(fixture.amounts("ann").await, ["42"]);
    fixture.learn_from(vec![honest]).await;
    assert_eq!(fixture.amounts("ann").await, ["42"]);
    fixture.books.whole_history("ann", None, 9).await.unwrap();
}

/// One node is down. The other calls the first hundred spent.
#[tokio::test]
async fn outputs_of_the_genesis_that_are_in_dispute_hold_up_no_others() {
    let mut fixture = Fixture::new().await;
    let owners = [vec!["ann"; 100], vec!["desk"]].concat();
    let outputs = Vec::from_iter(owners.iter().map(|id| output(fixture.address(id), USD, 7)));
    let chunk = fixture.books.genesis.fund(&outputs).unwrap();
    fixture.execute("UPDATE progress SET ledger = 99").await;
    let down = Client::new("127.0.0.1:1").unwrap();
    (fixture.learn_from(vec![down, node_where(chunk, 100).await])).await;
    assert_eq!(fixture.amounts("desk").await, ["7"]);
}

#[tokio::test]
async fn until_the_genesis_has_been_read_no_payment_lacks_money_and_no_history_is_whole() {
    let mut fixture = Fixture::new().await;
    let chunk = fixture.endow("ann");
    fixture.post(1, &[]).await;
    let early = fixture.decide(Order::Pay(pay("rent", 4))).await;
    assert!(matches!(early, Decision::Blocked), "{early:?}");
    let history = fixture.books.whole_history("ann", None, 99);
    let patience = std::time::Duration::from_millis(300);
    assert!(tokio::time::timeout(patience, history).await.is_err());

    fixture.learn_from(vec![node(chunk, false).await]).await;
    let history = fixture.books.whole_history("ann", None, 99).await.unwrap();
    assert_eq!(history.entries.len(), 10);
    let decision = fixture.decide(Order::Pay(pay("more", 71))).await;
    assert_eq!(refusal(decision), ErrorCode::InsufficientFunds);
}

/// The books then spend them, so the nodes' word is true, and no foreign payment will ever bear it out.
#[tokio::test]
async fn outputs_that_a_rescan_credited_before_the_genesis_was_read_are_not_waited_for() {
    let mut fixture = Fixture::new().await;
    let chunk = fixture.endow("ann");
    let ledger = fixture.close(1, &[]);
    let (books, mut rescan) = (&fixture.books, Rescan::after(0));
    (books.post(std::slice::from_ref(&ledger), None).await).unwrap();
    books.rescan_genesis(&mut rescan, 0, &chunk).await.unwrap();
    books.rescan(&mut rescan, ledger).await.unwrap();
    books.finish_rescan(&rescan).await.unwrap().unwrap();
    fixture.learn_from(vec![node(chunk, true).await]).await;
    let history = fixture.books.whole_history("ann", None, 99).await.unwrap();
    assert_eq!(history.entries.len(), 10);
}

#[tokio::test]
async fn a_list_of_the_frozen_undoes_no_thaw_that_the_books_have_posted_since() {
    let mut fixture = Fixture::new().await;
    fixture.close(1, &[]);
    fixture.execute("UPDATE progress SET ledger = 1").await;
    let owners = ["ann", "desk"].map(|id| fixture.address(id));
    let draft = PaymentBuilder {
        inputs: vec![0],
        outputs: owners.map(|owner| output(owner, USD, 10)).into(),
        freezes: vec![Freeze {
            asset: USD,
            owner: owners[0],
            frozen: false,
        }],
        ..Default::default()
    };
    let thaw = draft.sign(&fixture.books.network, &[&stranger()]).unwrap();
    fixture.post(2, &[thaw]).await;
    let early = fixture.decide(Order::Pay(pay("rent", 4))).await;
    assert_eq!(refusal(early), ErrorCode::TryLater);

    let lists = BTreeMap::from([(USD, BTreeSet::from(owners))]);
    fixture.books.learn_freezes(&lists).await.unwrap();
    assert!(fixture.books.balances("desk").await.unwrap()[0].frozen);
    let decision = fixture.decide(Order::Pay(pay("rent", 4))).await;
    assert!(matches!(decision, Decision::Payment(_)), "{decision:?}");
}
