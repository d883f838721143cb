use super::*;

/// Posts forty payments, which each give ann and a customer who is yet to come 125 outputs of one unit.
async fn flooded() -> Fixture {
    let mut fixture = Fixture::new().await;
    let outputs = ["ann", "late"].map(|id| output(fixture.address(id), KES, 1));
    let dust = |input| fixture.payment(&[input], &outputs.repeat(125), &[]);
    let flood = Vec::from_iter((0..40).map(dust));
    fixture.post(1, &flood).await;
    fixture
}

async fn balance(fixture: &Fixture, customer: &str) -> Option<String> {
    let balances = fixture.books.balances(customer).await.unwrap();
    balances.first().map(|balance| balance.amount.clone())
}

#[tokio::test]
async fn a_flood_is_credited_once_to_those_who_were_customers_when_it_came() {
    let fixture = flooded().await;
    let late = vec![("late".into(), CustomerDetails::default())];
    fixture.books.put_customers(late).await.unwrap();
    fixture.books.credit_deferred(1).await.unwrap();
    assert_eq!(balance(&fixture, "ann").await.unwrap(), "5000");
    assert_eq!(balance(&fixture, "late").await, None);
}

#[tokio::test]
async fn a_spend_of_an_output_in_a_flood_is_noticed() {
    let mut fixture = flooded().await;
    let theft = PaymentBuilder {
        inputs: vec![10 + 250 * 39],
        ..Default::default()
    };
    let ann = fixture.books.keys.customer("ann");
    let theft = theft.sign(&fixture.books.network, &[&ann]).unwrap();
    fixture.post(2, &[theft]).await;
    assert_eq!(fixture.books.alarms().await.unwrap().0.len(), 1);
    fixture.books.credit_deferred(2).await.unwrap();
    assert_eq!(balance(&fixture, "ann").await.unwrap(), "4999");
}

#[tokio::test]
async fn a_flood_that_memory_has_lost_waits_for_a_node() {
    let mut fixture = flooded().await;
    fixture.books.bulk = Bulk::default();
    let credited = fixture.books.credit_deferred(1).await;
    assert!(matches!(credited, Err(DatabaseError::LedgerNeeded(1))));
    assert!(fixture.books.backlog().await.unwrap().deposits > 0);
}

#[tokio::test]
async fn deposits_that_the_first_release_set_aside_are_credited() {
    let mut fixture = Fixture::new().await;
    let outputs = [fixture.address("ann"), stranger().public()].map(|key| output(key, KES, 1));
    let dust = |input| fixture.payment(&[input], &outputs.repeat(125), &[]);
    fixture.post(1, &Vec::from_iter((0..6).map(dust))).await;
    let customers = serde_json::json!([Some(("ann", 0)), None].repeat(125)).to_string();
    let mut session = fixture.books.database.write().await.unwrap();
    let sql = "UPDATE deferred SET customers = $1";
    session
        .execute(sql, vec![(&*customers).into()])
        .await
        .unwrap();
    drop(session);
    fixture.books.credit_deferred(1).await.unwrap();
    assert_eq!(balance(&fixture, "ann").await.unwrap(), "750");
}
