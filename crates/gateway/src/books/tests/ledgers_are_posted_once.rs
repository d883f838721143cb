use super::*;
use crate::model::{Day, PaymentStatus};

#[tokio::test]
async fn runs_that_overlap_credit_once_and_a_gap_or_a_fork_is_refused() {
    let mut fixture = Fixture::new().await;
    let mut run = Vec::new();
    for amount in 1..=4 {
        let deposit = fixture.payment(&[0], &[output(fixture.address("ann"), USD, amount)], &[]);
        run.push(fixture.close(amount, &[deposit]));
    }
    let books = &fixture.books;
    books.post(&run[..1], None).await.unwrap();
    assert!(books.post(&run[2..], None).await.is_err());
    books.post(&run[..3], None).await.unwrap();
    assert_eq!(books.post(&run[..2], None).await.unwrap().ledger, 3);
    run[3].header.parent = Hash::default();
    assert!(books.post(&run, None).await.is_err());
    assert_eq!(
        fixture.history("ann").await,
        ["Deposit 1", "Deposit 2", "Deposit 3"]
    );
    assert_eq!(books.backlog().await.unwrap().webhooks, 3);
}

#[tokio::test]
async fn inputs_stay_held_until_a_ledger_closes_after_the_expiry() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.decide(Order::Pay(pay("first", 10))).await;
    fixture.post(EXPIRY_MS, &[]).await;
    assert!(matches!(
        fixture.decide(Order::Pay(pay("second", 10))).await,
        Decision::Blocked
    ));
    fixture.post(EXPIRY_MS + 1, &[]).await;
    assert_eq!(
        fixture
            .books
            .payment("first")
            .await
            .unwrap()
            .unwrap()
            .status,
        PaymentStatus::Expired
    );
    fixture.decide(Order::Pay(pay("first", 10))).await;
    assert_eq!(fixture.signed, None, "a key is never signed for again");
    fixture.decide(Order::Pay(pay("second", 10))).await;
    assert!(fixture.signed.is_some());
}

#[tokio::test]
async fn a_payment_applied_early_in_a_run_that_outlasts_it_is_confirmed() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.decide(Order::Pay(pay("key", 4))).await;
    let run = [
        fixture.close(5, &[fixture.signed.clone().unwrap()]),
        fixture.close(2 * EXPIRY_MS, &[]),
    ];
    fixture.books.post(&run, None).await.unwrap();
    let row = fixture.books.payment("key").await.unwrap().unwrap();
    assert_eq!(
        (row.status, row.ledger),
        (PaymentStatus::Confirmed, Some(2))
    );
    assert_eq!(fixture.history("ann").await, ["Deposit 10", "Payment -4"]);
}

#[tokio::test]
async fn another_spend_of_a_held_input_is_reported_and_confirms_nothing() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.decide(Order::Pay(pay("key", 10))).await;
    fixture.post(5, &[fixture.payment(&[10], &[], &[])]).await;
    assert_eq!(
        fixture.books.payment("key").await.unwrap().unwrap().status,
        PaymentStatus::Pending
    );
    assert_eq!(
        fixture.history("ann").await,
        ["Deposit 10", "UnknownSpend -10"]
    );
}

#[tokio::test]
async fn only_the_announced_amount_is_a_remittance_and_only_once() {
    let mut fixture = Fixture::new().await;
    let announcement = AnnouncementRow {
        senders_id: None,
        refund_of: None,
        reference: "07".into(),
        firm: "east".into(),
        payer: trellis_client::api::Address(stranger().public()),
        customer: "ann".into(),
        asset: USD,
        amount: 5,
        particulars: "{}".into(),
        expires_ms: EXPIRY_MS,
        ledger: None,
    };
    fixture.books.announce(&announcement).await.unwrap();
    let payments = [4, 5, 5]
        .map(|amount| fixture.payment(&[0], &[output(fixture.address("ann"), USD, amount)], &[7]));
    fixture.post(1, &payments).await;
    fixture.post(2, &payments[2..]).await;
    assert_eq!(
        fixture.history("ann").await,
        [
            "Deposit 4",
            "RemittanceReceived 5",
            "Deposit 5",
            "Deposit 5"
        ]
    );
}

#[tokio::test]
async fn one_days_closing_balance_opens_the_next() {
    const DAY_MS: u64 = 86_400_000;
    let mut fixture = Fixture::new().await;
    let deposit =
        |amount| fixture.payment(&[0], &[output(fixture.address("ann"), USD, amount)], &[]);
    let (first, second) = (deposit(3), deposit(4));
    let run = [
        fixture.close(DAY_MS - 1, &[first]),
        fixture.close(DAY_MS, &[second]),
    ];
    fixture.books.post(&run, None).await.unwrap();
    for (day, expected) in [
        (0, ["0", "3", "3"]),
        (1, ["3", "4", "7"]),
        (2, ["7", "0", "7"]),
    ] {
        let totals = fixture
            .books
            .day_totals(Day::of(day * DAY_MS))
            .await
            .unwrap();
        let usd = &totals.assets[0];
        assert_eq!([&usd.opening, &usd.credits, &usd.closing], expected);
        assert!(totals.differences.is_empty());
    }
}

#[tokio::test]
async fn an_expiry_is_reported_alike_whichever_ledger_shows_it() {
    let mut bodies = Vec::new();
    for close_time_ms in [EXPIRY_MS + 1, EXPIRY_MS + 500] {
        let mut fixture = Fixture::new().await;
        fixture.deposit("ann", USD, &[10]).await;
        fixture.decide(Order::Pay(pay("key", 1))).await;
        fixture.post(close_time_ms, &[]).await;
        let events = fixture
            .books
            .lease_events(2 * EXPIRY_MS, 3 * EXPIRY_MS, 10)
            .await;
        let mut all = events.unwrap().into_iter().map(|event| event.body);
        bodies.push(all.find(|body| body.contains("payment.expired")).unwrap());
    }
    assert_eq!(bodies[0], bodies[1]);
}

#[tokio::test]
async fn an_event_that_a_wrong_clock_put_off_is_recalled_and_one_that_merely_waits_is_not() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    let (books, now_ms) = (&fixture.books, 10 * EXPIRY_MS);
    let lease = async |until_ms| {
        books
            .lease_events(now_ms, until_ms, 10)
            .await
            .unwrap()
            .len()
    };
    let events = lease(now_ms + 1_000).await;
    books
        .recall_postponed(now_ms, now_ms + 1_000)
        .await
        .unwrap();
    assert_eq!(lease(now_ms).await, 0);
    books.recall_postponed(now_ms, now_ms + 999).await.unwrap();
    assert!(events > 0 && lease(now_ms).await == events);
}

/// A motion can change `ledger_ms` freely on a network that runs one slot at a time.
#[tokio::test]
async fn a_ledger_is_overdue_by_the_charter_that_is_in_force() {
    let mut fixture = Fixture::new().await;
    fixture.books.bookmark().await.unwrap();
    fixture.post(0, &[]).await;
    let mut rulebook = fixture.books.genesis.rulebook();
    // The second comes from a twin that is behind.
    for (ledger_ms, ledger, due_ms) in [(60_000, 2, 60_000), (1_000, 1, 60_000), (2_000, 3, 2_000)]
    {
        rulebook.charter.ledger_ms = ledger_ms;
        let learned = fixture.books.learn_rulebook(&rulebook, ledger);
        learned.await.unwrap();
        fixture.reopen("books", 0).await;
        let is_ready = async |now_ms| fixture.books.check_ready(now_ms).await.is_ok();
        assert!(is_ready(due_ms + 30_000).await, "ready until {due_ms}");
        assert!(!is_ready(due_ms + 30_001).await, "overdue after {due_ms}");
    }
}

/// Their details are 6 MB, and the ledger has so many other payments that a posting takes it in parts.
#[tokio::test]
async fn a_ledger_of_long_remittances_credits_each_once() {
    let mut fixture = Fixture::new().await;
    let particulars = serde_json::json!({ "details": { "purpose": "x".repeat(20_000) } });
    let mut payments = Vec::new();
    for number in 0..300_u64 {
        let row = AnnouncementRow {
            reference: hex::encode(number.to_le_bytes()),
            particulars: particulars.to_string(),
            ..announcement("ann", GETS)
        };
        fixture.books.announce(&row).await.unwrap();
        let paid = [output(fixture.address("ann"), USD, 1)];
        payments.push(fixture.payment(&[0], &paid, &number.to_le_bytes()));
    }
    let other = fixture.payment(&[2], &[output(stranger().public(), USD, 1)], &[]);
    payments.splice(150..150, vec![other; 4_096]);
    // The first is paid again in the last part, which is a deposit.
    let again = [output(fixture.address("ann"), USD, 1)];
    payments.push(fixture.payment(&[1], &again, &0_u64.to_le_bytes()));
    fixture.post(1, &payments).await;
    let history = fixture.books.history("ann", None, 1_000).await.unwrap();
    let kinds = history.entries.iter().map(|entry| entry.kind);
    let remittances = kinds.filter(|kind| *kind == crate::model::EntryKind::RemittanceReceived);
    assert_eq!((remittances.count(), history.entries.len()), (300, 301));
    assert_eq!(
        fixture.books.balances("ann").await.unwrap()[0].amount,
        "301"
    );
}
