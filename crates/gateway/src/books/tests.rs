//! Books in a database must be those that the same ledgers give in memory, where `trellis-books` tests every rule.

use trellis_books::records::{
    Cancellation, Carried, Chunk, Deal, Destination, Order, Profile, Record, Review, ReviewState,
    Reviewed, Route, Rules, Setting, Verdict,
};
use trellis_books::{Change, Decision, Request, Table, Tables, Writer};
use trellis_ledger::Payment;
use trellis_ledger::accounts::Step;

use super::tables::{Stored, on_each_table};
use super::*;
use crate::database::Cell;
use crate::test_network::*;

/// North keeps its books in the database, and decides from there.
struct Stage {
    net: Network,
    location: String,
    books: AccountBooks,
    writer: Writer,
    /// North's books in memory.
    model: Gateway,
}

async fn open(net: &Network, location: &str, firm: Firm) -> Result<AccountBooks> {
    AccountBooks::open(
        location,
        net.hash,
        &net.empty_head(firm),
        vec![firm.keys(0).view],
    )
    .await
}

async fn catch_up(books: &AccountBooks, net: &Network) {
    let mut head = books.head().await.unwrap();
    while head.last.sequence < net.state.tip().sequence {
        head = books.post(&net.ledgers).await.unwrap().unwrap().0;
    }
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
            customer: text("ann"),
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
        let written = self
            .books
            .read(|books| self.writer.decide(books, &requests))
            .await
            .unwrap();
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
        let (Books { head, tables }, history) = (&self.model.books, &self.model.history);
        assert_eq!(self.books.head().await?, *head);
        assert_eq!(self.books.events(0, 999).await?, history.events);
        assert_eq!(self.books.alarms(0, 999).await?, history.alarms);
        let session = &mut self.books.database.read().await?;
        on_each_table!(compare, session, tables);
        let entries = history
            .entries
            .iter()
            .map(|it| (it.customer.to_string(), it.amount));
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

    /// As a restore from the first day would, under the running gateway. The personal details stay.
    async fn go_back(&self) {
        let mut session = self.books.database.transaction().await.unwrap();
        let tables = SQLITE_SCHEMA
            .split("CREATE TABLE IF NOT EXISTS ")
            .filter_map(|it| it.split(' ').next());
        for table in tables.filter(|it| it.starts_with("posted_") && *it != "posted_head") {
            session
                .execute(&format!("DELETE FROM {table}"), vec![])
                .await
                .unwrap();
        }
        let empty = encode(&self.net.empty_head(NORTH));
        session
            .execute(
                "UPDATE posted_head SET body = $1",
                vec![empty.as_str().into()],
            )
            .await
            .unwrap();
        session.commit().await.unwrap();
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

    // A thief's sums pass what 64 bits hold.
    let minted = ["one", "two"].map(|key| {
        let order = Order {
            received: usd(u64::MAX),
            ..order(key, "ann", Destination::Customer(text(odd)), usd(1))
        };
        let route = Route::WithinFirm;
        Record::Deal(Box::new(Deal {
            route,
            decided_ms: 0,
            order: Some(order),
            trade: None,
            credit: None,
        }))
    });
    it.accept(&[it.net.forge(NORTH, Vec::new(), &minted)]).await;
    it.net.close_after(LIFETIME_MS, &[]);
    it.go_back().await;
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
            .keep_details(&[(text(customer), name.into())])
            .await
            .unwrap()[0]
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
        it.books.details(anns).await.unwrap().as_deref(),
        Some("Ann Okoye")
    );
    it.change(Change::Erasure(text("ann"))).await;
    assert_eq!(it.books.details(anns).await.unwrap(), None);

    let later = keep(&it, "ann", "Ann Lee").await;
    it.go_back().await;
    let backed_up = keep(&it, "ann", "Ann Okoye").await;
    it.accept(&[]).await;
    for (hash, is_kept) in [(backed_up, false), (later, true), (bobs, true)] {
        assert_eq!(it.books.details(hash).await.unwrap().is_some(), is_kept);
    }
}

async fn the_books_of_another_account_do_not_open(it: Stage) {
    assert!(open(&it.net, &it.location, EAST).await.is_err());
}

/// A new database on the server that libpq's variables name.
async fn postgres(name: &str) -> String {
    let url = |name| format!("postgres://localhost/{name}");
    let name = format!("books_{}", id(name));
    let mut session = Database::new(&url("postgres"))
        .unwrap()
        .write()
        .await
        .unwrap();
    session
        .execute(&format!("CREATE DATABASE {name}"), vec![])
        .await
        .unwrap();
    url(&name)
}

macro_rules! on_both_databases {
    ($($name:ident),+) => {
        mod on_sqlite {$(
            #[tokio::test]
            async fn $name() {
                let folder = tempfile::tempdir().unwrap();
                let location = folder.path().join("books.sqlite").display().to_string();
                super::$name(super::Stage::new(location).await).await;
            }
        )+}

        mod on_postgres {$(
            #[tokio::test]
            #[ignore = "`scripts/test postgres` starts a server and runs it"]
            async fn $name() {
                super::$name(super::Stage::new(super::postgres(stringify!($name)).await).await).await;
            }
        )+}
    };
}

on_both_databases!(
    every_table_is_as_in_memory_also_when_rebuilt,
    twins_post_each_ledger_once_and_know_each_others_customers,
    an_erasure_also_erases_from_a_restored_backup_and_spares_later_details,
    the_books_of_another_account_do_not_open
);
