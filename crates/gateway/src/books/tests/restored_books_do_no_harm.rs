use super::*;
use crate::model::Day;

impl Fixture {
    /// Opens the books in `file` as a gateway does that starts at `started_ms`.
    pub(super) async fn reopen(&mut self, file: &str, started_ms: u64) {
        let books = self.open(file, started_ms).await;
        let policy = self.books.policy.take();
        self.books = Books { policy, ..books };
        self.books.bookmark().await.unwrap();
    }

    /// As another process does.
    pub(super) async fn open(&self, file: &str, started_ms: u64) -> Books {
        let owner = Owner {
            compliance: self.books.policy.as_ref().map(|_| Default::default()),
            network: self.books.network,
            firm: "north".into(),
            keys: self.books.keys.clone(),
            seed_file: self.path("seed.key").into(),
            has_webhook: true,
            started_ms,
            last_ledger_file: self.path("last-ledger").into(),
        };
        let database = Database::new(&self.path(file)).unwrap();
        let opened = Books::open(database, owner, std::future::pending());
        opened.await.unwrap()
    }

    pub(super) fn path(&self, file: &str) -> String {
        self.folder.path().join(file).to_str().unwrap().into()
    }

    pub(super) async fn execute(&self, sql: &str) {
        let mut session = self.books.database.write().await.unwrap();
        session.execute(sql, vec![]).await.unwrap();
    }

    async fn import(&self, customer: &str) {
        let customers = vec![(customer.into(), CustomerDetails::default())];
        self.books.put_customers(customers).await.unwrap();
    }

    /// By someone else with the seed, who leaves the customer `change` in USD.
    fn signed_elsewhere(&self, customer: &str, inputs: &[u64], change: u64) -> Payment {
        let draft = PaymentBuilder {
            inputs: inputs.into(),
            outputs: vec![output(self.address(customer), USD, change)],
            ..Default::default()
        };
        let key = self.books.keys.customer(customer);
        draft.sign(&self.books.network, &[&key]).unwrap()
    }

    async fn pays(&mut self, key: &str) -> std::result::Result<(), ErrorCode> {
        let key = self.new_key(key).await;
        match self.decide(Order::Pay(pay(&key, 1))).await {
            Decision::Payment(_) => Ok(()),
            other => Err(refusal(other)),
        }
    }
}

#[tokio::test]
async fn a_credit_keeps_its_webhook_id_in_books_restored_from_before_its_announcement() {
    let mut ids = Vec::new();
    for knows_announcement in [true, false] {
        let mut fixture = Fixture::new().await;
        if knows_announcement {
            let announced = AnnouncementRow {
                senders_id: None,
                refund_of: None,
                reference: hex::encode(b"reference"),
                firm: "east".into(),
                payer: trellis_client::api::Address(stranger().public()),
                customer: "ann".into(),
                asset: KES,
                amount: 100,
                particulars: "{}".into(),
                expires_ms: EXPIRY_MS,
                ledger: None,
            };
            fixture.books.announce(&announced).await.unwrap();
        }
        let paid = [output(fixture.address("ann"), KES, 100)];
        let payment = fixture.payment(&[0], &paid, b"reference");
        fixture.post(10, &[payment]).await;
        let event = fixture
            .books
            .lease_events(10, 20, 10)
            .await
            .unwrap()
            .remove(0);
        assert_eq!(
            event.body.contains("remittance.received"),
            knows_announcement
        );
        ids.push(event.id);
    }
    assert_eq!(ids[0], ids[1]);
}

#[tokio::test]
async fn after_an_unknown_spend_nothing_is_decided_until_every_alarm_has_been_seen() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10, 10, 10, 1]).await;
    fixture.pays("earlier").await.unwrap();
    fixture.post(5, &[fixture.payment(&[10], &[], &[])]).await;
    assert_eq!(fixture.pays("key").await, Err(ErrorCode::Paused));
    let refuse = Order::Refuse(claim("key"), ErrorCode::Declined.because("no"));
    assert_eq!(refusal(fixture.decide(refuse).await), ErrorCode::Paused);
    assert_eq!(fixture.pays("earlier").await, Ok(()));

    let seen = fixture.books.alarms().await.unwrap().code();
    fixture.post(6, &[fixture.payment(&[11], &[], &[])]).await;
    assert!(!fixture.books.clear_alarms(&seen).await.unwrap());
    assert_eq!(fixture.pays("key").await, Err(ErrorCode::Paused));
    let seen = fixture.books.alarms().await.unwrap().code();
    assert!(fixture.books.clear_alarms(&seen).await.unwrap());
    assert_eq!(fixture.pays("key").await, Ok(()));
}

#[tokio::test]
async fn a_copy_of_the_file_does_not_pay_and_the_original_does() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.books.bookmark().await.unwrap();
    fixture
        .execute(&format!("VACUUM INTO '{}'", fixture.path("copy")))
        .await;
    fixture.reopen("copy", 0).await;
    assert_eq!(fixture.pays("key").await, Err(ErrorCode::Paused));
    fixture.reopen("books", 0).await;
    assert_eq!(fixture.pays("key").await, Ok(()));
}

#[tokio::test]
async fn books_that_go_back_under_a_running_gateway_do_not_pay() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.post(5, &[]).await;
    fixture.execute("UPDATE progress SET ledger = 1").await;
    assert_eq!(fixture.pays("key").await, Err(ErrorCode::TryLater));
    fixture.books.bookmark().await.unwrap();
    assert_eq!(fixture.pays("key").await, Err(ErrorCode::Paused));
}

/// No ledger closes between the backup and the restore, so `last_ledger_file` shows nothing.
#[tokio::test]
async fn books_that_have_lost_only_a_refusal_do_not_pay() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    let witness = PathBuf::from(fixture.path("witness"));
    fixture.books.take_witness(&witness).await.unwrap();
    fixture.books.count_decision().await.unwrap();
    fixture.execute("UPDATE watch SET decisions = 0").await;
    assert_eq!(fixture.pays("key").await, Err(ErrorCode::TryLater));
    fixture.reopen("books", 0).await;
    fixture.books.take_witness(&witness).await.unwrap();
    assert_eq!(fixture.pays("key").await, Err(ErrorCode::Paused));
    assert!(fixture.may_resume().await);
    fixture.books.tend_witness().await.unwrap();
    assert_eq!(fixture.pays("key").await, Ok(()));
}

#[tokio::test]
async fn a_gateway_pays_nothing_before_it_has_read_the_ledgers_up_to_its_start() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    fixture.reopen("books", 100).await;
    assert_eq!(fixture.pays("key").await, Err(ErrorCode::TryLater));
    fixture.post(100, &[]).await;
    assert_eq!(fixture.pays("key").await, Ok(()));
}

/// `late` is paid 10 and 20 before the books have that customer, and then spends 4 of the first. Ann pays herself.
async fn with_missed_outputs(is_known_when_it_spends: bool) -> (Fixture, Vec<AppliedLedger>) {
    let mut fixture = Fixture::new().await;
    let (late, ann) = (fixture.address("late"), fixture.address("ann"));
    let deposits = [
        output(late, USD, 10),
        output(late, USD, 20),
        output(ann, USD, 5),
    ];
    let mut run = vec![fixture.close(1, &[fixture.payment(&[0], &deposits, &[])])];
    fixture.books.post(&run, None).await.unwrap();
    if is_known_when_it_spends {
        fixture.import("late").await;
    }
    let to_herself = Pay {
        recipient: Recipient::Address(ann),
        ..pay("merge", 5)
    };
    fixture.decide(Order::Pay(to_herself)).await;
    let spends = [
        fixture.signed_elsewhere("late", &[10], 6),
        fixture.signed.clone().unwrap(),
    ];
    run.push(fixture.close(2, &spends));
    fixture.books.post(&run, None).await.unwrap();
    fixture.import("late").await;
    (fixture, run)
}

async fn rescan(books: &Books, run: Vec<AppliedLedger>) -> Result<Option<usize>> {
    let mut rescan = Rescan::after(0);
    for ledger in run {
        books.rescan(&mut rescan, ledger).await?;
    }
    Ok(books
        .finish_rescan(&rescan)
        .await?
        .map(|entries| entries.len()))
}

#[tokio::test]
async fn a_rescan_posts_what_was_missed_and_only_once() {
    for is_known_when_it_spends in [false, true] {
        let (fixture, run) = with_missed_outputs(is_known_when_it_spends).await;
        let books = &fixture.books;
        assert_eq!(rescan(books, run.clone()).await.unwrap(), Some(2));
        assert_eq!(rescan(books, run.clone()).await.unwrap(), Some(0));
        assert_eq!(
            fixture.history("late").await,
            ["Deposit 30", "UnknownSpend -4"]
        );
        assert_eq!(books.balances("late").await.unwrap()[0].amount, "26");
        assert_eq!(books.balances("ann").await.unwrap()[0].amount, "5");
        assert!(
            books
                .day_totals(Day::of(0))
                .await
                .unwrap()
                .differences
                .is_empty()
        );
        // Books that knew the customer had already raised an alarm about its change.
        let alarms = 1 + usize::from(is_known_when_it_spends);
        assert_eq!(books.alarms().await.unwrap().0.len(), alarms);
    }
}

#[tokio::test]
async fn a_rescan_posts_nothing_from_ledgers_that_do_not_lead_to_the_books_last() {
    let (fixture, run) = with_missed_outputs(false).await;
    let (mut broken, mut forked, mut short) = (run.clone(), run.clone(), run.clone());
    broken[0].header.close_time_ms += 1;
    forked[1].header.close_time_ms += 1;
    short.pop();
    assert!(rescan(&fixture.books, broken).await.is_err());
    assert!(rescan(&fixture.books, forked).await.is_err());
    assert_eq!(rescan(&fixture.books, short).await.unwrap(), None);
    assert!(fixture.history("late").await.is_empty());
}

#[tokio::test]
async fn the_price_of_a_forgotten_trade_is_not_reported_as_a_deposit() {
    let (mut fixture, mut restored) = (Fixture::new().await, Fixture::new().await);
    fixture.deposit("desk", KES, &[1_000]).await;
    restored.deposit("desk", KES, &[1_000]).await;
    let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
    fixture.countersign("desk", "quote", &trade(&leg)).await;
    restored.post(5, &[fixture.signed.unwrap()]).await;
    assert_eq!(
        restored.history("desk").await,
        ["Deposit 1000", "UnknownSpend 1", "UnknownSpend -100"]
    );
}

#[tokio::test]
async fn the_change_of_a_missed_output_is_no_deposit_and_stops_payments() {
    let (mut fixture, _) = with_missed_outputs(true).await;
    assert_eq!(fixture.history("late").await, ["UnknownSpend 6"]);
    assert_eq!(fixture.pays("key").await, Err(ErrorCode::Paused));
}

#[tokio::test]
async fn partners_are_told_nothing_while_a_restore_could_still_be_unnoticed() {
    let mut fixture = Fixture::new().await;
    fixture.reopen("books", 100).await;
    assert!(fixture.books.check_ready(100).await.is_err());
    fixture.post(100, &[]).await;
    fixture.post(101, &[]).await;
    assert!(fixture.books.check_ready(101).await.is_ok());
    fixture.execute("UPDATE progress SET ledger = 1").await;
    assert!(fixture.books.check_ready(101).await.is_err());
}

/// The books that go on would miss every deposit to such an address, and keep the former phone number or rate.
#[tokio::test]
async fn a_file_that_the_books_have_left_gives_no_address_and_takes_no_change() {
    let fixture = Fixture::new().await;
    let books = &fixture.books;
    let mut session = books.database.write().await.unwrap();
    let moved = vec![alarms::MOVED.into()];
    alarms::raise(&mut session, moved).await.unwrap();
    drop(session);
    for id in ["late", "ann"] {
        let put = books.put_customer(id.into(), CustomerDetails::default(), true);
        assert_eq!(put.await.unwrap_err().code, ErrorCode::Paused);
    }
    assert!(books.customer("late").await.unwrap().is_none());
    let (buys, sells, rate) = (USD, KES, 1);
    assert!(
        books
            .set_rate(
                RateRow {
                    buys,
                    sells,
                    rate,
                    fee: 0
                },
                false
            )
            .await
            .is_err()
    );
}

/// As when an operator restores, looks at the books, and then finds a newer backup. The alarm goes with the first.
#[tokio::test]
async fn a_second_restore_is_noticed_although_it_is_newer_than_the_first() {
    let mut fixture = Fixture::new().await;
    for _ in 0..4 {
        fixture.deposit("ann", USD, &[10]).await;
    }
    for ledger in [1, 2] {
        fixture.execute("DELETE FROM alarms").await;
        let restore = format!("UPDATE progress SET ledger = {ledger}");
        fixture.execute(&restore).await;
        fixture.reopen("books", 0).await;
        assert_eq!(fixture.pays("key").await, Err(ErrorCode::Paused));
    }
    // Starting again on the way to catching up tells the operator nothing new.
    fixture.execute("UPDATE progress SET ledger = 3").await;
    fixture.reopen("books", 0).await;
    assert_eq!(fixture.books.alarms().await.unwrap().0.len(), 1);
}

#[tokio::test]
async fn a_spend_that_the_books_did_not_make_stops_payments_although_it_changes_no_balance() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[10]).await;
    let probe = fixture.signed_elsewhere("ann", &[10], 10);
    fixture.post(5, &[probe]).await;
    assert_eq!(fixture.pays("key").await, Err(ErrorCode::Paused));
    let history = fixture.history("ann").await;
    assert_eq!(history, ["Deposit 10", "UnknownSpend 0"]);
}

/// The thief spends a missed 10 and a known 5, and gives 5 back, which the books may then pay away.
#[tokio::test]
async fn a_rescan_finds_a_theft_that_left_the_known_balance_as_it_was() {
    for is_change_spent in [true, false] {
        let mut fixture = Fixture::new().await;
        let (late, mut run) = (fixture.address("late"), Vec::new());
        for payment in [
            fixture.payment(&[0], &[output(late, USD, 10)], &[]),
            fixture.payment(&[1], &[output(late, USD, 5)], &[]),
            fixture.signed_elsewhere("late", &[10, 11], 5),
        ] {
            run.push(fixture.close(1, &[payment]));
            fixture.books.post(&run, None).await.unwrap();
            fixture.import("late").await;
        }
        let mut history = vec!["Deposit 10", "Deposit 5", "UnknownSpend -10"];
        if is_change_spent {
            fixture.execute("DELETE FROM alarms").await;
            let from = "late".into();
            let order = Order::Pay(Pay {
                from,
                ..pay("key", 5)
            });
            fixture.decide(order).await;
            run.push(fixture.close(2, &[fixture.signed.clone().unwrap()]));
            fixture.books.post(&run, None).await.unwrap();
            history.push("Payment -5");
        }
        rescan(&fixture.books, run).await.unwrap();
        assert_eq!(fixture.history("late").await, history);
        let totals = fixture.books.day_totals(Day::of(0)).await.unwrap();
        assert!(totals.differences.is_empty());
    }
}
