use super::*;
use crate::model::{Day, PaymentStatus};

/// Ten payments that each give 250 outputs of one unit to `customers` in turn. The first `250 * n` outputs of the ledger
/// are those of its first `n` payments.
fn dust(fixture: &Fixture, customers: &[&str]) -> Vec<Payment> {
    let owners = customers.iter().map(|id| fixture.address(id)).cycle();
    let outputs = Vec::from_iter(owners.take(250).map(|owner| output(owner, KES, 1)));
    Vec::from_iter((0..10).map(|input| fixture.payment(&[input], &outputs, &[])))
}

async fn balance(fixture: &Fixture, customer: &str) -> String {
    let balances = fixture.books.balances(customer).await.unwrap();
    balances[0].amount.clone()
}

#[tokio::test]
async fn a_flood_of_dust_holds_up_no_payment_or_plain_deposit_and_is_credited_once() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.decide(Order::Pay(pay("key", 4))).await;
    let mut payments = dust(&fixture, &["desk"]);
    payments.extend(fixture.signed.clone());
    payments.push(fixture.payment(&[0], &[output(fixture.address("ann"), USD, 7)], &[]));
    fixture.post(5, &payments).await;
    let paid = fixture.books.payment("key").await.unwrap().unwrap();
    assert_eq!(paid.status, PaymentStatus::Confirmed);
    assert_eq!(balance(&fixture, "ann").await, "13");
    assert_eq!(balance(&fixture, "desk").await, "500");

    for _ in 0..2 {
        fixture.books.credit_deferred(2).await.unwrap();
        assert_eq!(balance(&fixture, "desk").await, "2500");
        assert_eq!(fixture.history("desk").await, ["Deposit 250"; 10]);
        assert_eq!(fixture.books.backlog().await.unwrap().webhooks, 13);
        let totals = fixture.books.day_totals(Day::of(5)).await.unwrap();
        assert!(totals.differences.is_empty());
    }
}

#[tokio::test]
async fn a_spend_of_a_deposit_that_waits_is_noticed_and_only_a_customers_brings_it_forward() {
    for is_in_the_same_run in [true, false] {
        let mut fixture = Fixture::new().await;
        let ann = fixture.books.keys.customer("ann");
        let theft = PaymentBuilder {
            inputs: vec![10 + 250 * 9 + 249],
            ..Default::default()
        };
        let theft = theft.sign(&fixture.books.network, &[&ann]).unwrap();
        let strangers = fixture.payment(&[10 + 250 * 5], &[], &[]);
        let run = [
            fixture.close(1, &dust(&fixture, &["ann"])),
            fixture.close(2, &[strangers, theft]),
        ];
        for part in run.chunks(1 + usize::from(is_in_the_same_run)) {
            fixture.books.post(part, None).await.unwrap();
        }
        assert_eq!(balance(&fixture, "ann").await, "749");
        assert_eq!(fixture.books.alarms().await.unwrap().0.len(), 1);
    }
}

#[tokio::test]
async fn a_customers_own_payment_never_waits() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[2]).await;
    let wide = PaymentBuilder {
        inputs: vec![10],
        outputs: vec![output(fixture.address("desk"), USD, 1); 2],
        ..Default::default()
    };
    let ann = fixture.books.keys.customer("ann");
    let mut payments = dust(&fixture, &["desk"]);
    payments.push(wide.sign(&fixture.books.network, &[&ann]).unwrap());
    fixture.post(5, &payments).await;
    let history = fixture.history("ann").await;
    assert_eq!(history, ["Deposit 2", "UnknownSpend -2"]);
}

#[tokio::test]
async fn a_rescan_credits_what_was_missed_and_not_what_only_waits() {
    let mut fixture = Fixture::new().await;
    let ledger = fixture.close(1, &dust(&fixture, &["ann", "late"]));
    let books = &fixture.books;
    books
        .post(std::slice::from_ref(&ledger), None)
        .await
        .unwrap();
    let late = vec![("late".into(), CustomerDetails::default())];
    books.put_customers(late).await.unwrap();
    let mut rescan = Rescan::after(0);
    books.rescan(&mut rescan, ledger).await.unwrap();
    let found = books.finish_rescan(&rescan).await.unwrap().unwrap();
    assert_eq!(found.len(), 10);
    books.credit_deferred(1).await.unwrap();
    for customer in ["ann", "late"] {
        assert_eq!(balance(&fixture, customer).await, "1250");
    }
}

/// A report first credits what waits, but the follower may set more aside meanwhile.
#[tokio::test]
async fn a_day_is_not_reported_as_over_while_its_deposits_wait() {
    const DAY_MS: u64 = 86_400_000;
    let mut fixture = Fixture::new().await;
    for time_ms in [DAY_MS - 1, DAY_MS] {
        fixture.post(time_ms, &dust(&fixture, &["ann"])).await;
    }
    for (credited, closing, is_over) in [(0, "500", false), (1, "2500", true)] {
        fixture.books.credit_deferred(credited).await.unwrap();
        let totals = fixture.books.day_totals(Day::of(0)).await.unwrap();
        assert_eq!(totals.assets[1].closing, closing);
        assert_eq!(totals.is_over, is_over);
    }
}

/// Ann's wages are in a sealed ledger, behind a flood of dust.
async fn with_wages_that_wait() -> Fixture {
    let mut fixture = Fixture::new().await;
    let mut payments = dust(&fixture, &["desk"]);
    let wages = ["ann", "desk"].map(|id| output(fixture.address(id), USD, 50));
    payments.push(fixture.payment(&[0], &wages, &[]));
    fixture.post(1, &payments).await;
    fixture
}

#[tokio::test]
async fn a_payment_that_needs_a_deposit_which_waits_is_not_refused_for_good() {
    let mut fixture = with_wages_that_wait().await;
    let early = fixture.decide(Order::Pay(pay("rent", 50))).await;
    assert!(matches!(early, Decision::Blocked), "{early:?}");
    fixture.books.credit_deferred(1).await.unwrap();
    let again = fixture.decide(Order::Pay(pay("rent", 50))).await;
    assert!(matches!(again, Decision::Payment(_)), "{again:?}");
    let more = fixture.decide(Order::Pay(pay("more", 51))).await;
    assert_eq!(refusal(more), ErrorCode::InsufficientFunds);
}

#[tokio::test]
async fn no_deposit_appears_behind_an_entry_that_a_reader_has_seen() {
    let mut fixture = with_wages_that_wait().await;
    fixture.deposit("ann", USD, &[1]).await;
    let books = &fixture.books;
    let credit = async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        books.credit_deferred(1).await.unwrap();
    };
    let (page, ()) = tokio::join!(books.whole_history("ann", None, 9), credit);
    match page {
        Ok(page) => assert_eq!(page.entries.len(), 2),
        Err(error) => assert_eq!(error.code, ErrorCode::TryLater),
    }
}

#[tokio::test]
async fn dust_for_another_customer_holds_up_no_refusal_and_no_history() {
    let mut fixture = Fixture::new().await;
    fixture.post(1, &dust(&fixture, &["desk"])).await;
    let decision = fixture.decide(Order::Pay(pay("rent", 50))).await;
    assert_eq!(refusal(decision), ErrorCode::InsufficientFunds);
    assert!(fixture.books.whole_history("ann", None, 9).await.is_ok());
}
