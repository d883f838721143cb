//! Books in a database must be those that the same ledgers give in memory, where `trellis-books` tests every rule.

use std::ops::RangeInclusive;

use trellis_books::records::{
    Cancellation, Carried, Chunk, Deal, Destination, Intent, Order, PayoutOrder, Profile, Record,
    Review, ReviewState, Reviewed, Route, RowKey, Rules, TreasuryKind, TreasuryOrder,
    TreasuryState, Verdict,
};
use trellis_books::{
    Books as Rows, Change, Decision, Flight, PayoutPlacement, Request, Table, Tables, Writer,
};
use trellis_engine::Call;
use trellis_ledger::Payment;
use trellis_ledger::accounts::Step;

use super::tables::{Stored, encode, on_each_table};
use super::working::exchange::{Exchanger, Known};
use super::*;
use crate::SetupError;
use crate::database::{Cell, DatabaseError, Result, Session};
use crate::test_network::*;

/// North keeps its books in the database, and decides from there.
struct Stage {
    net: Network,
    location: String,
    books: Books,
    writer: Writer,
    /// North's books in memory.
    model: Gateway,
}

async fn open(net: &Network, location: &str, firm: Firm) -> std::result::Result<Books, SetupError> {
    Books::open_unserved(
        location,
        &firm.seed(0),
        net.genesis.clone(),
        net.empty_head(firm),
    )
    .await
}

async fn post_all(books: &Books, net: &Network) {
    let mut head = books.bookmark().await.unwrap().0;
    while head.last.sequence < net.state.tip().sequence {
        head = books.post(&net.ledgers, None).await.unwrap().unwrap();
    }
}

async fn catch_up(books: &Books, net: &Network) {
    post_all(books, net).await;
    books.saved().await;
}

async fn decide(
    books: &Books,
    writer: &mut Writer,
    requests: &[Request],
) -> trellis_books::Written {
    let (before, requests) = (writer.clone(), asked(requests));
    let decided = books.look(move |rows| {
        let mut writer = before.clone();
        (writer.decide(rows, &requests), writer)
    });
    let (written, after) = decided.await.unwrap();
    *writer = after;
    written.unwrap()
}

async fn compare<R: Stored>(session: &mut Session, table: &Table<R>) -> Result<()> {
    let mut stored: Vec<(String, String)> = session
        .query(&format!("SELECT id, body FROM {}", R::TABLE), vec![])
        .await?;
    let mut expected = Vec::from_iter(table.rows().map(|row| (R::id(&row.key()), encode(row))));
    stored.sort();
    expected.sort();
    assert_eq!(stored, expected, "{}", R::TABLE);
    Ok(())
}

async fn amounts(session: &mut Session, sql: &str) -> Result<Vec<(String, i128)>> {
    let rows: Vec<(String, Cell)> = session.query(sql, vec![]).await?;
    Ok(rows
        .into_iter()
        .map(|(customer, amount)| (customer, amount.try_into().unwrap()))
        .collect())
}

impl Stage {
    /// The base has the customer `ann`, who then deposits 100.
    async fn new(location: String) -> Stage {
        let net = Network::new(16);
        let (books, model) = (
            open(&net, &location, NORTH).await.unwrap(),
            Gateway::new(&net, NORTH, 1),
        );
        let mut it = Stage {
            writer: model.writer.clone(),
            net,
            location,
            books,
            model,
        };
        it.accept(&[NORTH, EAST].map(|firm| it.net.opening(firm)))
            .await;
        let of = Reviewed::Credit {
            ledger: 1,
            place: 0,
            came_while_blocked: false,
            is_returned: false,
        };
        let (id, state) = (text("in_old"), ReviewState::Allowed);
        let review = Review {
            reason: None,
            id,
            customer: text("ann").into(),
            money: usd(1),
            of,
            state,
            opened_ms: u64::MAX,
            verdict: None,
        };
        let items = [
            Carried::Customer(NORTH.profile("ann"), controls("ann", false, &[])),
            Carried::Review(review.into()),
        ];
        it.record(
            Chunk::split(1, items.into_iter())
                .map(Request::Base)
                .collect(),
        )
        .await;
        it.accept(&[it.net.deposit(&[NORTH.customer("ann").public()], usd(100))])
            .await;
        it.accept(&it.net.sweeps(NORTH, "ann")).await;
        it
    }

    async fn accept(&mut self, payments: &[Payment]) {
        self.net.accept(payments);
        catch_up(&self.books, &self.net).await;
        self.check().await.unwrap();
    }

    async fn write(&mut self, requests: Vec<Request>) -> Payment {
        let written = decide(&self.books, &mut self.writer, &requests).await;
        assert_eq!(written.decisions, vec![Decision::Recorded; requests.len()]);
        self.writer.release(|_| true);
        written.flight.unwrap().payment
    }

    async fn record(&mut self, requests: Vec<Request>) -> Payment {
        let append = self.write(requests).await;
        self.accept(std::slice::from_ref(&append)).await;
        append
    }

    async fn change(&mut self, change: Change) {
        self.record(vec![self.model.changing(change)]).await;
    }

    async fn check(&mut self) -> Result<()> {
        self.model.catch_up(&self.net).unwrap();
        let (Rows { head, tables }, history) = (&self.model.books, &self.model.history);
        assert_eq!(self.books.head().await?, *head);
        assert!(!self.books.has_forged_balances().await?);
        let session = &mut self.books.database.read().await?;
        for (sql, expected) in [
            (
                "SELECT body FROM posted_events ORDER BY ledger",
                Vec::from_iter(history.events.iter().map(|it| (encode(it),))),
            ),
            (
                "SELECT body FROM posted_alarms ORDER BY ledger, place",
                Vec::from_iter(history.alarms.iter().map(|it| (encode(it),))),
            ),
        ] {
            assert_eq!(session.query::<(String,)>(sql, vec![]).await?, expected);
        }
        on_each_table!(tables, table => compare(session, table).await?);
        let entries = history
            .entries
            .iter()
            .map(|it| (it.customer.key().to_string(), it.amount));
        assert_eq!(
            amounts(
                session,
                "SELECT customer, amount FROM posted_entries ORDER BY ledger, place"
            )
            .await?,
            Vec::from_iter(entries)
        );
        let balances = tables
            .balances
            .rows()
            .map(|it| (it.customer.to_string(), it.amount));
        assert_eq!(
            amounts(
                session,
                "SELECT customer, amount FROM posted_balances ORDER BY customer, asset"
            )
            .await?,
            Vec::from_iter(balances)
        );
        Ok(())
    }
}

async fn every_table_is_as_in_memory_also_when_rebuilt(mut it: Stage) {
    let odd = "o'neil \"; \\ é --";
    it.change(Change::from(NORTH.profile(odd))).await;
    it.change(Change::Setting(policy(Rules {
        screens: true,
        ..Rules::default()
    })))
    .await;
    let [silent, lapsing] =
        ["silent", "lapsing"].map(|key| it.net.exchange(NORTH, key, "ann", EAST, 5, key));
    let orders = vec![
        payment("k", "ann", odd, usd(9)),
        payment("too much", "ann", odd, usd(999)),
        silent,
        lapsing,
    ];
    let append = it.record(orders).await;
    let transfer = it.net.transfers_in(&append)[0].id(&it.net.hash).unwrap();
    let review = it
        .model
        .history
        .entries
        .last()
        .unwrap()
        .review
        .clone()
        .unwrap();
    it.record(vec![
        Request::Cancel(Cancellation {
            transfer,
            reason: None,
            details: None,
        }),
        Request::Verdict(Verdict {
            review,
            state: ReviewState::Allowed,
            by: None,
            details: None,
        }),
    ])
    .await;

    it.accept(&[it.net.deposit(&[it.net.address(EAST)], usd(7))])
        .await;
    let step = Step::Initiate(it.net.terms(&[(EAST, it.net.party(NORTH), usd(7))]));
    let initiation = it.net.forge(EAST, vec![step], &[]);
    let authorization = it
        .write(vec![acceptance(
            &it.net.transfers_in(&initiation)[0],
            EAST,
            "ann",
        )])
        .await;
    it.accept(&[initiation, authorization]).await;

    it.change(Change::Setting(policy(Rules::default()))).await;
    let key = |name| order(name, "ann", Destination::Customer(text(odd).into()), usd(1)).key;
    let intent = Intent {
        key: key("request"),
        payer: None,
        payee: text("ann").into(),
        money: usd(1),
        reference: Vec::new(),
        lifetime_ms: 1_000,
    };
    let payroll = PayoutOrder {
        key: key("payroll"),
        payer: text("ann").into(),
        total: usd(2),
        rows: 2,
        needs_approval: false,
        details: Hash::default(),
    };
    let payout = PayoutPlacement {
        order: payroll,
        refusal: None,
        is_trial: false,
    };
    let (intent, named) = (intent.into(), Vec::new());
    it.record(vec![
        Request::AskForPayment { intent, named },
        Request::Payout(payout.into()),
    ])
    .await;
    let row = RowKey {
        payout: id("payroll"),
        row: 1,
        attempt: 1,
    };
    it.record(vec![payment(&row.to_string(), "ann", odd, usd(1))])
        .await;

    let redemption = TreasuryOrder {
        id: id("redemption"),
        version: 0,
        kind: TreasuryKind::Redemption,
        key: Some(key("redemption")),
        partner: text("east"),
        customer: text("ann"),
        money: usd(1),
        bank_reference: text("wire 7"),
        created_ms: it.net.now_ms(),
        state: TreasuryState::Placed,
        link: None,
        payment: None,
        remark: None,
        problem: None,
    };
    it.record(vec![Request::Treasury {
        order: redemption.into(),
        by: None,
    }])
    .await;

    // A thief's sums pass what 64 bits hold.
    let minted = ["one", "two"].map(|key| {
        let order = Order {
            received: usd(u64::MAX),
            ..order(key, "ann", Destination::Customer(text(odd).into()), usd(1))
        };
        let route = Route::WithinFirm;
        Record::Deal(Box::new(Deal {
            route,
            decided_ms: 0,
            deadline_ms: None,
            order: Some(order),
            trade: None,
            credit: None,
        }))
    });
    it.accept(&[it.net.forge(NORTH, Vec::new(), &minted)]).await;
    it.net.close_after(LIFETIME_MS, &[]);
    start_over(&it.books).await;
    it.accept(&[]).await;
    assert!(
        it.model
            .contents()
            .iter()
            .skip(1)
            .filter(|table| table.len() == 4)
            .count()
            <= 2,
        "only deposits and claims are empty"
    );
}

async fn twins_post_each_ledger_once_and_know_each_others_customers(mut it: Stage) {
    let twin = open(&it.net, &it.location, NORTH).await.unwrap();
    let append = it
        .write(vec![it.model.changing(Change::from(NORTH.profile("bob")))])
        .await;
    it.net.accept(&[append]);
    catch_up(&twin, &it.net).await;
    it.accept(&[it.net.deposit(&[NORTH.customer("bob").public()], usd(5))])
        .await;

    let append = it.write(vec![payment("k", "ann", "bob", usd(1))]).await;
    it.net.accept(&[append]);
    tokio::join!(catch_up(&twin, &it.net), catch_up(&it.books, &it.net));
    it.check().await.unwrap();
    assert_eq!(it.model.balance("bob", USD).amount, 6);
}

async fn an_erasure_also_erases_from_a_restored_backup_and_spares_later_details(mut it: Stage) {
    let keep = async |it: &Stage, customer, name: &str| {
        it.books
            .keep_details(&text(customer), name.into())
            .await
            .unwrap()
    };
    let (anns, bobs) = (
        keep(&it, "ann", "Ann Okoye").await,
        keep(&it, "bob", "Bob").await,
    );
    it.change(Change::from(Profile {
        details: Some(anns),
        ..NORTH.profile("ann")
    }))
    .await;
    assert_eq!(
        it.books.details(anns).await.unwrap(),
        Kept::Present("Ann Okoye".into())
    );
    it.change(Change::Erasure(text("ann").into())).await;
    assert!(it.books.details(anns).await.unwrap().is_erased());

    let later = keep(&it, "ann", "Ann Lee").await;
    start_over(&it.books).await;
    let backed_up = keep(&it, "ann", "Ann Okoye").await;
    it.accept(&[]).await;
    for (hash, is_kept) in [(backed_up, false), (later, true), (bobs, true)] {
        assert_eq!(
            it.books.details(hash).await.unwrap().shown().is_some(),
            is_kept
        );
    }
}

async fn twins_that_take_turns_both_get_their_appends_accepted_and_overdraw_nobody(mut it: Stage) {
    let [one, two] = [(); 2].map(|()| Exchanger::new(&it.books.database));
    let exchange = async |twin: &Exchanger, last_turn, flight: Option<&Flight>| {
        let call = Call {
            is_writer: true,
            last_turn,
            wants_turn: flight.is_some(),
            flights: Vec::from_iter(flight.cloned().map(Arc::new)),
            ..Call::default()
        };
        let (last_saved, last_posted) = (0, u64::MAX);
        twin.exchange(
            &call,
            Known {
                last_saved,
                last_posted,
            },
        )
        .await
        .unwrap()
        .0
    };
    let pay = |key, amount| payment(key, "ann", "ann", usd(amount));
    let (before, mut twins_writer) = (
        Some(exchange(&two, None, None).await.last_turn),
        it.writer.clone(),
    );
    let first = decide(&it.books, &mut it.writer, &[pay("a", 60)])
        .await
        .flight
        .unwrap();
    assert!(exchange(&one, before, Some(&first)).await.is_committed);

    let requests = [pay("a", 60), pay("b", 60), pay("c", 40)];
    let unaware = decide(&it.books, &mut twins_writer.clone(), &requests).await;
    let lost = exchange(&two, before, unaware.flight.as_ref()).await;
    assert!(!lost.is_committed && lost.may_write);
    lost.flights
        .into_iter()
        .for_each(|it| twins_writer.adopt(it));
    let aware = decide(&it.books, &mut twins_writer, &requests).await;
    assert_eq!(
        aware.decisions,
        [Decision::Wait, Decision::Wait, Decision::Recorded]
    );
    let second = aware.flight.unwrap();
    let won = exchange(&two, Some(lost.last_turn), Some(&second)).await;
    assert!(won.is_committed && won.flights.is_empty());
    assert_eq!(exchange(&one, None, None).await.flights.len(), 2);
    it.accept(&[second.payment, first.payment]).await;
}

async fn nobody_is_answered_after_a_failover_until_a_ledger_has_closed(mut it: Stage) {
    let (database, twin) = (
        it.books.database.clone(),
        Exchanger::new(&it.books.database),
    );
    let floor = async |flight: Option<&Flight>| {
        let call = Call {
            is_writer: true,
            last_turn: Some(Default::default()),
            wants_turn: flight.is_some(),
            flights: Vec::from_iter(flight.cloned().map(Arc::new)),
            ..Call::default()
        };
        let (last_saved, last_posted) = (0, u64::MAX);
        twin.exchange(
            &call,
            Known {
                last_saved,
                last_posted,
            },
        )
        .await
        .unwrap()
        .0
        .floor
    };
    let close_now = async |it: &mut Stage| {
        let gap_ms = crate::clock::now_ms().saturating_sub(it.net.now_ms());
        it.net.close_after(gap_ms, &[]);
        catch_up(&it.books, &it.net).await;
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        database.freshness().beat();
    };
    let written = decide(&it.books, &mut it.writer, &[Request::Ping]).await;
    database.freshness().beat();
    while floor(written.flight.as_ref()).await.is_none() {
        close_now(&mut it).await;
    }
    // As a crash does, and as a restore does, which may bring the same turn.
    let losses = [
        "DELETE FROM last_turn",
        "CLUSTER promise USING promise_pkey",
    ];
    for loss in &losses[..1 + usize::from(database.is_postgres())] {
        let mut session = database.turn().await.unwrap();
        session.execute(loss, vec![]).await.unwrap();
        session.commit().await.unwrap();
        it.books.admit_again(&mut None).await.unwrap();
        assert_eq!([floor(None).await, floor(None).await], [None; 2]);
        while floor(None).await.is_none() {
            close_now(&mut it).await;
        }
    }
}

async fn books_that_may_be_behind_answer_no_read(mut it: Stage) {
    let (database, working) = (it.books.database.clone(), it.books.working.clone());
    let is_refused = async || {
        let (look, read) = tokio::join!(working.look(|_| ()), database.read());
        assert_eq!(look.is_err(), read.is_err());
        matches!(read, Err(DatabaseError::Behind))
    };
    database.freshness().beat();
    assert!(is_refused().await, "no ledger has closed since the start");
    // Far enough ahead that no pause of this test counts.
    it.net.close_after(
        crate::clock::now_ms() + trellis_books::DAY_MS - it.net.now_ms(),
        &[],
    );
    catch_up(&it.books, &it.net).await;
    assert!(!is_refused().await);
    start_over(&it.books).await;
    assert!(is_refused().await, "the database has gone back");
    catch_up(&it.books, &it.net).await;
    assert!(!is_refused().await);
}

async fn an_erasure_covers_details_from_ledgers_that_were_given_up(mut it: Stage) {
    let (net, model) = (it.net.clone(), it.model.clone());
    for _ in 0..9 {
        it.accept(&[]).await;
    }
    let kept = it
        .books
        .keep_details(&text("ann"), "Ann".into())
        .await
        .unwrap();
    (it.net, it.model) = (net, model);
    start_over(&it.books).await;
    // As `rebuild` does, so that nothing in memory is from the lost ledgers.
    it.books = open(&it.net, &it.location, NORTH).await.unwrap();
    catch_up(&it.books, &it.net).await;
    it.books.end_rebuild().await.unwrap();
    it.change(Change::Erasure(text("ann").into())).await;
    assert!(it.books.details(kept).await.unwrap().is_erased());
}

async fn books_on_a_chain_that_was_given_up_stop_and_list_what_is_lost_once_rebuilt(mut it: Stage) {
    it.record(vec![payment("kept", "ann", "ann", usd(1))]).await;
    let mut other = it.net.clone();
    it.record(vec![payment("lost", "ann", "ann", usd(2))]).await;
    (0..2).for_each(|_| _ = other.close(&[]));
    let posted = it.books.post(&other.ledgers, None).await.unwrap();
    assert!(matches!(posted, Err(trellis_books::Stop::OtherChain(_))));
    start_over(&it.books).await;
    catch_up(&it.books, &other).await;
    let expected = payment("lost", "ann", "ann", usd(2)).payment().unwrap();
    let lost = it.books.list_lost().await.unwrap();
    assert_eq!(
        Vec::from_iter(lost.iter().map(|it| &it["payment"])),
        [&format!("pay_{expected}")]
    );
}

async fn a_rebuild_that_is_run_again_tells_of_the_ledgers_that_its_first_run_found_unsaved(
    it: Stage,
) {
    let (books, fork) = (&it.books, Some(Fork::default()));
    let opening = books.opening_of(&books.head().await.unwrap());
    for unsaved in [7..=9, 1..=2] {
        let started = books.start_over(&opening, fork, &unsaved, None, &|_, _, _| ());
        started.await.unwrap();
        assert_eq!(books.unsaved().await.unwrap(), Some(7..=9));
    }
    books.end_rebuild().await.unwrap();
    assert_eq!(books.unsaved().await.unwrap(), None);
}

/// Leaves one save waiting for the returned transaction, and a second, which has inserted its entries, waiting for the first.
/// Also returns the first one's process.
async fn overlap_two_saves(it: &mut Stage) -> (Session, i32) {
    async fn hold(books: &Books, sql: &str) -> Session {
        let mut session = books.database.transaction().await.unwrap();
        session.execute(sql, vec![]).await.unwrap();
        session
    }
    async fn waiting_in(books: &Books, statement: &str) -> i32 {
        let sql = format!(
            "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND backend_xid IS NOT NULL
             AND wait_event_type = 'Lock' AND query LIKE '%{statement}%'"
        );
        for _ in 0..400 {
            let mut session = books.database.even_if_behind().read().await.unwrap();
            if let Some((pid,)) = session.first(&sql, vec![]).await.unwrap() {
                return pid;
            }
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        panic!("no transaction that has written waits in {statement}");
    }
    let pay = async |it: &mut Stage, key| {
        let append = it.write(vec![payment(key, "ann", "bob", usd(1))]).await;
        it.net.accept(&[append]);
        post_all(&it.books, &it.net).await;
    };
    it.change(Change::from(NORTH.profile("bob"))).await;
    let entries = hold(&it.books, "LOCK posted_entries IN SHARE MODE").await;
    let checksum = hold(&it.books, "SELECT 1 FROM balance_checksum FOR UPDATE").await;
    pay(it, "first").await;
    waiting_in(&it.books, "INSERT INTO posted_entries").await;
    pay(it, "second").await;
    drop(entries);
    let first = waiting_in(&it.books, "INSERT INTO balance_checksum").await;
    waiting_in(&it.books, "FROM posted_head FOR UPDATE").await;
    (checksum, first)
}

async fn saves_that_overlap_leave_the_same_books(mut it: Stage) {
    drop(overlap_two_saves(&mut it).await);
    it.books.saved().await;
    it.check().await.unwrap();
    assert_eq!(it.model.balance("bob", USD).amount, 2);
}

async fn a_save_commits_nothing_if_the_one_that_it_overlaps_fails(mut it: Stage) {
    let (mut held, first) = overlap_two_saves(&mut it).await;
    let saved = it.books.postings().borrow().clone();
    let sql = format!("SELECT pg_terminate_backend({first}, 4000)");
    held.execute(&sql, vec![]).await.unwrap();
    drop(held);
    it.books.saved().await;
    assert_eq!(it.books.head().await.unwrap(), *saved);
    catch_up(&it.books, &it.net).await;
    it.check().await.unwrap();
    assert_eq!(it.model.balance("bob", USD).amount, 2);
}

async fn books_that_lose_their_checksum_get_a_true_one_also_if_a_balance_is_new(mut it: Stage) {
    it.change(Change::from(NORTH.profile("bob"))).await;
    let mut session = it.books.database.transaction().await.unwrap();
    let sql = "DELETE FROM balance_checksum";
    session.execute(sql, vec![]).await.unwrap();
    session.commit().await.unwrap();
    it.record(vec![payment("first", "ann", "bob", usd(1))])
        .await;
    assert!(!it.books.has_forged_balances().await.unwrap());
}

const NO_LEDGERS: RangeInclusive<u64> = RangeInclusive::new(1, 0);

async fn start_over(books: &Books) {
    let opening = books.opening_of(&books.head().await.unwrap());
    books
        .start_over(
            &opening,
            Some(Fork::default()),
            &NO_LEDGERS,
            None,
            &|_, _, _| (),
        )
        .await
        .unwrap();
}

/// In tests the working set evicts rows whenever it may.
async fn ledgers_that_wait_to_be_saved_are_decided_from_and_saved_as_one(mut it: Stage) {
    let mut held = it.books.database.transaction().await.unwrap();
    save::lock_head(&mut held).await.unwrap();
    let saved = it.books.head().await.unwrap();
    let mut requests = vec![it.model.changing(Change::from(NORTH.profile("bob")))];
    for round in 0..4 {
        requests.push(payment(
            &format!("out {round}"),
            "ann",
            "bob",
            usd(100 - round),
        ));
        requests.push(payment(
            &format!("back {round}"),
            "bob",
            "ann",
            usd(99 - round),
        ));
    }
    for request in requests {
        let append = it.write(vec![request]).await;
        it.net.accept(&[append]);
        post_all(&it.books, &it.net).await;
    }
    assert_eq!(it.books.head().await.unwrap(), saved);
    drop(held);
    it.books.saved().await;
    it.check().await.unwrap();
    assert_eq!(it.model.balance("bob", USD).amount, 4);
}

async fn a_reader_of_phone_numbers_learns_of_unsaved_customers_and_of_lost_details(mut it: Stage) {
    let contact = Contact {
        phone: Some("+15550100".into()),
        ..Contact::default()
    };
    let kept = it
        .books
        .keep_contact(&text("bob"), &contact, 0)
        .await
        .unwrap();
    let mut held = it.books.database.transaction().await.unwrap();
    save::lock_head(&mut held).await.unwrap();
    let read = async |books: &Books| {
        let find = |Rows { tables, .. }: &mut Rows| {
            (
                tables.holder_of(&text("+15550100")),
                tables.is_in_doubt(&text("+15550101")),
            )
        };
        books.look(find).await.unwrap()
    };
    assert_eq!(read(&it.books).await, (None, false));
    for (customer, details, is_in_doubt) in [("bob", kept, false), ("cat", Hash([7; 32]), true)] {
        let profile = Profile {
            details: Some(details),
            ..NORTH.profile(customer)
        };
        let append = it.write(vec![it.model.changing(profile.into())]).await;
        it.net.accept(&[append]);
        post_all(&it.books, &it.net).await;
        assert_eq!(read(&it.books).await, (Some(text("bob")), is_in_doubt));
    }
}

/// Bug 1333.
async fn an_erasure_that_a_rebuild_posts_covers_details_of_the_lost_ledgers(mut it: Stage) {
    let (ann, kept) = (text("ann"), it.net.state.tip().sequence);
    it.change(Change::Erasure(ann.clone().into())).await;
    let lost = it
        .books
        .keep_of_both(&ann, None, Hash::default(), "Ann".into(), 1_000, None);
    let (lost, opening) = (
        lost.await.unwrap(),
        it.books.opening_of(&it.model.books.head),
    );
    it.books
        .start_over(
            &opening,
            Some(Fork {
                kept,
                repeated: kept,
            }),
            &NO_LEDGERS,
            None,
            &|_, _, _| (),
        )
        .await
        .unwrap();
    catch_up(&it.books, &it.net).await;
    assert!(it.books.details(lost).await.unwrap().is_erased());
}

/// Bug 1320.
async fn a_number_of_an_earlier_release_is_as_new_as_the_event_after_it(mut it: Stage) {
    let undated = r#"{"phone":"+15550100"}"#.into();
    let details = it.books.keep_details(&text("ann"), undated).await.ok();
    let profile = Profile {
        details,
        ..NORTH.profile("ann")
    };
    it.change(profile.clone().into()).await;
    let mut times_ms = Vec::new();
    for amount in [1, 2] {
        it.accept(&[it.net.deposit(&[profile.address], usd(amount))])
            .await;
        times_ms.push(it.net.now_ms());
    }
    assert_eq!(
        it.books.contact_since_ms(&profile).await.unwrap(),
        times_ms[0]
    );
}

/// In tests a block has two addresses, so four of these five come from blocks, and their own rows are not read.
async fn a_start_learns_addresses_from_their_blocks(mut it: Stage) {
    let customers = ["ann", "bob", "cat", "dee", "eve"];
    for customer in &customers[1..] {
        it.change(Change::from(NORTH.profile(customer))).await;
    }
    let hide = "UPDATE posted_addresses SET serial = -1 - serial WHERE serial < 4";
    let mut session = it.books.database.write().await.unwrap();
    session.execute(hide, vec![]).await.unwrap();
    it.books = open(&it.net, &it.location, NORTH).await.unwrap();
    let addresses = customers.map(|it| NORTH.customer(it).public());
    it.accept(&[it.net.deposit(&addresses, usd(5))]).await;
    assert_eq!(it.model.balance("dee", USD).amount, 5);
}

async fn a_phone_number_that_was_just_read_follows_the_next_ledger(mut it: Stage) {
    let contact = Contact {
        phone: Some("+15550100".into()),
        ..Contact::default()
    };
    for (customer, has_it) in [("bob", true), ("bob", false), ("cat", true)] {
        let kept = it.books.keep_contact(&text(customer), &contact, 0).await;
        let profile = Profile {
            details: has_it.then_some(kept.unwrap()),
            ..NORTH.profile(customer)
        };
        let append = it.write(vec![it.model.changing(profile.into())]).await;
        it.accept(&[append]).await;
        let (_, holder) = it.books.customer_row(text("+15550100")).await.unwrap();
        assert_eq!(
            holder.map(|it| it.profile.id),
            has_it.then(|| text(customer))
        );
    }
}

async fn the_books_of_another_account_do_not_open(it: Stage) {
    assert!(open(&it.net, &it.location, EAST).await.is_err());
}

/// A new database on the server that libpq's variables name.
async fn postgres(name: &str) -> String {
    let name = format!("books_{}", id(name));
    assert!(
        std::process::Command::new("createdb")
            .arg(&name)
            .status()
            .unwrap()
            .success()
    );
    format!("postgres://localhost/{name}")
}

macro_rules! on_both_databases {
    ($($name:ident),+; only on PostgreSQL: $($other:ident),+) => {
        on_both_databases!(@ $($name),+; $($name,)+ $($other),+);
    };
    (@ $($name:ident),+; $($all:ident),+) => {
        mod on_sqlite {$(
            #[tokio::test(flavor = "multi_thread")]
            async fn $name() {
                let folder = tempfile::tempdir().unwrap();
                let location = folder.path().join("books.sqlite").display().to_string();
                super::$name(super::Stage::new(location).await).await;
            }
        )+}

        mod on_postgres {$(
            #[tokio::test(flavor = "multi_thread")]
            #[ignore = "`scripts/test postgres` starts a server and runs it"]
            async fn $all() {
                super::$all(super::Stage::new(super::postgres(stringify!($all)).await).await).await;
            }
        )+}
    };
}

on_both_databases!(
    every_table_is_as_in_memory_also_when_rebuilt,
    twins_post_each_ledger_once_and_know_each_others_customers,
    an_erasure_also_erases_from_a_restored_backup_and_spares_later_details,
    twins_that_take_turns_both_get_their_appends_accepted_and_overdraw_nobody,
    nobody_is_answered_after_a_failover_until_a_ledger_has_closed,
    books_that_may_be_behind_answer_no_read,
    an_erasure_covers_details_from_ledgers_that_were_given_up,
    books_on_a_chain_that_was_given_up_stop_and_list_what_is_lost_once_rebuilt,
    ledgers_that_wait_to_be_saved_are_decided_from_and_saved_as_one,
    a_reader_of_phone_numbers_learns_of_unsaved_customers_and_of_lost_details,
    a_number_of_an_earlier_release_is_as_new_as_the_event_after_it,
    an_erasure_that_a_rebuild_posts_covers_details_of_the_lost_ledgers,
    a_rebuild_that_is_run_again_tells_of_the_ledgers_that_its_first_run_found_unsaved,
    a_start_learns_addresses_from_their_blocks,
    books_that_lose_their_checksum_get_a_true_one_also_if_a_balance_is_new,
    a_phone_number_that_was_just_read_follows_the_next_ledger,
    the_books_of_another_account_do_not_open;
    only on PostgreSQL:
    saves_that_overlap_leave_the_same_books,
    a_save_commits_nothing_if_the_one_that_it_overlaps_fails
);
