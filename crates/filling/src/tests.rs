//! The tables against books that are all in memory, in both databases.

#[path = "../../book-store/src/tests/stories.rs"]
mod stories;

use std::collections::BTreeMap;
use std::process::Command;

use sqlx::sqlite::{SqliteConnectOptions, SqliteJournalMode};
use sqlx::{AssertSqlSafe, PgPool, SqlitePool};
use trellis_book_store::{Loader, Memory, Notes, Store};
use trellis_books::records::{Answer, Status};
use trellis_books::rows::{Counterparty, Head};
use trellis_books::{Posted, Tables};

use self::stories::{Contents, Step, contents, history, joined, stories};
use crate::error::Result;
use crate::{Columns, Fill, FillError, Filler, Loaded, Loading};

const GATEWAYS_TABLES: &str = "CREATE TABLE assets (asset BIGINT PRIMARY KEY, code TEXT NOT NULL);
    INSERT INTO assets VALUES (0, 'A0'), (1, 'A1'), (2, 'A2');
    CREATE TABLE personal_details (id TEXT PRIMARY KEY, details TEXT NOT NULL)";

/// Gives each test as many new databases as it asks for.
enum Databases {
    Sqlite(tempfile::TempDir),
    /// On the server that libpq's variables name.
    Postgres,
}

impl Databases {
    async fn empty(&self, name: &str) -> Filler {
        match self {
            Databases::Sqlite(folder) => {
                let options = SqliteConnectOptions::new()
                    .filename(folder.path().join(name))
                    .journal_mode(SqliteJournalMode::Wal);
                Filler::Sqlite(SqlitePool::connect_lazy_with(
                    options.create_if_missing(true),
                ))
            }
            Databases::Postgres => {
                shell(&format!("createdb {name}"));
                Filler::Postgres(
                    PgPool::connect_lazy(&format!("postgres://localhost/{name}")).unwrap(),
                )
            }
        }
    }

    async fn with_tables(&self, name: &str) -> Filler {
        let filler = self.empty(name).await;
        for script in [
            GATEWAYS_TABLES,
            filler.tables_script(),
            filler.views_script(),
        ] {
            run(&filler, script).await;
        }
        filler
    }
}

fn shell(line: &str) {
    let status = Command::new("sh").args(["-c", line]).status();
    assert!(status.unwrap().success(), "{line}");
}

async fn run(filler: &Filler, script: &str) {
    let script = sqlx::raw_sql(AssertSqlSafe(script));
    match filler {
        Filler::Postgres(pool) => drop(script.execute(pool).await.unwrap()),
        Filler::Sqlite(pool) => drop(script.execute(pool).await.unwrap()),
    }
}

/// `expected` has each row's `columns` with spaces between them, and `-` for a null.
async fn assert_rows(
    filler: &Filler,
    table: &str,
    columns: &str,
    expected: impl Iterator<Item = String>,
) {
    let texts = columns
        .split(' ')
        .map(|it| format!("COALESCE(CAST({it} AS TEXT), '-')"));
    let sql = format!(
        "SELECT {} FROM {table}",
        Vec::from_iter(texts).join(" || ' ' || ")
    );
    let mut found: Vec<String> = match filler {
        Filler::Postgres(pool) => sqlx::query_scalar(AssertSqlSafe(sql)).fetch_all(pool).await,
        Filler::Sqlite(pool) => sqlx::query_scalar(AssertSqlSafe(sql)).fetch_all(pool).await,
    }
    .unwrap();
    let mut expected = Vec::from_iter(expected);
    [&mut found, &mut expected]
        .into_iter()
        .for_each(|it| it.sort());
    assert_eq!(found, expected, "{table}");
}

async fn prepare(filler: &Filler, steps: &[Step]) -> Fill {
    let (head, (changes, posted)) = (&steps.last().unwrap().after.head, joined(steps));
    filler.prepare(&filler.cursor().await.unwrap(), head, &changes, &posted)
}

async fn fill(filler: &Filler, steps: &[Step]) {
    for run in steps.chunks(3) {
        filler.write(&prepare(filler, run).await).await.unwrap();
    }
}

async fn load(filler: &Filler) -> Result<(Option<Head>, Contents, Posted)> {
    let mut loading = Loading::begin(filler).await?;
    let (mut rows, mut history) = (Contents::new(), Posted::default());
    loop {
        let (changes, posted) = match loading.next().await? {
            Loaded::More(changes, posted) => (changes, posted),
            Loaded::Whole(head) => return Ok((head.map(|it| *it), rows, history)),
        };
        posted.into_iter().for_each(|it| history.add(it));
        for (name, table) in changes.named() {
            for it in table.encoded_changes() {
                let before = rows.remove(&(name, it.key.clone()));
                assert!(!it.is_new || before.is_none());
                rows.extend(it.row.map(|row| ((name, it.key), row)));
            }
        }
    }
}

async fn assert_has(filler: &Filler, steps: &[Step]) {
    let (books, posted) = (&steps.last().unwrap().after, history(steps));
    let expected = (Some(books.head.clone()), contents(&books.tables), posted);
    assert!(load(filler).await.unwrap() == expected);
    filler.check_counts().await.unwrap();
    assert_rows_are_shown(filler, &books.tables).await;
    assert_history_is_shown(filler, &expected.2).await;
}

async fn assert_rows_are_shown(filler: &Filler, tables: &Tables) {
    let balances = tables.balances.rows().filter(|it| it.amount != 0);
    let balances =
        balances.map(|it| format!("{} A{} {} {}", it.customer, it.asset, it.amount, it.held));
    assert_rows(filler, "balances", "customer asset amount held", balances).await;
    let addresses = tables.addresses.rows();
    let addresses =
        addresses.map(|it| format!("{} {} {}", it.customer, it.address.address(), it.seed));
    assert_rows(filler, "addresses", "id address seed", addresses).await;
    let payments = tables.answers.rows().filter_map(|row| {
        let (customer, it) = match &row.answer {
            Answer::Order(order, it) => (&order.payer, it),
            Answer::Keyless(keyless, it) => (&keyless.payer, it),
            Answer::Trade(trade, it) => (&trade.customer, it),
            _ => return None,
        };
        let status = if it.status == Status::Expired {
            "expired"
        } else {
            "confirmed"
        };
        (it.status != Status::Pending).then(|| format!("{customer} {} {status}", it.created_ms))
    });
    assert_rows(
        filler,
        "filled_payments",
        "customer created_ms status",
        payments,
    )
    .await;
}

async fn assert_history_is_shown(filler: &Filler, posted: &Posted) {
    let entries = posted.entries.iter().map(|it| {
        let other = match &it.counterparty {
            Some(Counterparty::Firm(firm)) => format!("{firm} -"),
            Some(Counterparty::Customer(id)) => format!("- {id}"),
            Some(Counterparty::Address(owner)) => format!("- {}", owner.address()),
            None => "- -".into(),
        };
        let kind = serde_json::to_string(&it.kind).unwrap().replace('"', "");
        let payment = it.payment.map_or("-".into(), |id| format!("pay_{id}"));
        let reference = String::from_iter(it.reference.iter().map(|it| format!("{it:02x}")));
        let (time, ledger, place, customer) = (it.close_time_ms, it.ledger, it.place, &it.customer);
        let (asset, amount, hash) = (it.asset, it.amount, it.ledger_payment);
        format!("{time} {ledger} {place} {customer} {kind} A{asset} {amount} {other} {payment} {hash} {reference}")
    });
    let columns = "close_time_ms ledger place customer kind asset amount firm counterparty payment ledger_payment reference";
    assert_rows(filler, "history", columns, entries).await;
    let days = posted.days.iter();
    let days =
        days.map(|((_, asset), it)| format!("A{asset} {} {}", it.closing - it.opening, it.closing));
    assert_rows(filler, "ledger_totals", "asset net closing", days).await;
    let mut totals = BTreeMap::<_, [i128; 3]>::new();
    for it in &posted.entries {
        let day = it.close_time_ms / trellis_books::DAY_MS;
        let [count, credits, debits] = totals.entry((day, it.asset)).or_default();
        (*count, *credits, *debits) = (
            *count + 1,
            *credits + it.amount.max(0),
            *debits - it.amount.min(0),
        );
    }
    let totals = totals.iter().map(|((_, asset), [count, credits, debits])| {
        format!("A{asset} {count} {credits} {debits}")
    });
    assert_rows(
        filler,
        "daily_totals",
        "asset entries credits debits",
        totals,
    )
    .await;
}

async fn views_and_loads_have_the_books_after_every_fill_and_fold(databases: Databases) {
    let mut folds = 0;
    for (number, story) in stories().iter().enumerate() {
        let filler = databases.with_tables(&format!("filled_{number}")).await;
        assert_eq!(load(&filler).await.unwrap().0, None);
        for (run, steps) in story.steps.chunks(6).enumerate() {
            fill(&filler, steps).await;
            if run % 3 == 1 {
                folds += u32::from(filler.fold_balances().await.unwrap());
            }
            assert_has(&filler, &story.steps[..run * 6 + steps.len()]).await;
        }
        if let Filler::Postgres(pool) = filler {
            pool.close().await;
        }
    }
    assert_eq!(folds > 0, matches!(databases, Databases::Postgres));
}

async fn twins_that_race_and_fold_write_each_run_once(databases: Databases) {
    let (steps, filler) = (
        stories().remove(0).steps,
        databases.with_tables("filled_twice").await,
    );
    if matches!(databases, Databases::Postgres) {
        run(&filler, "CREATE PUBLICATION copy FOR ALL TABLES").await;
    }
    for run in steps.chunks(2) {
        let fill = prepare(&filler, run).await;
        let (one, other, fold, twins_fold) = tokio::join!(
            filler.write(&fill),
            filler.write(&fill),
            filler.fold_balances(),
            filler.fold_balances()
        );
        assert!(matches!(
            (one, other),
            (Ok(()), Err(FillError::CursorMoved)) | (Err(FillError::CursorMoved), Ok(()))
        ));
        fold.and(twins_fold).unwrap();
    }
    assert_has(&filler, &steps).await;
}

async fn a_callers_rows_commit_with_the_cursor_or_not_at_all(databases: Databases) {
    let (steps, filler) = (
        stories().remove(0).steps,
        databases.with_tables("filled_more").await,
    );
    run(
        &filler,
        "CREATE TABLE own (id TEXT PRIMARY KEY, due BIGINT)",
    )
    .await;
    let with = async |step: usize, rows: &[(&str, Option<u64>)]| {
        let mut fill = prepare(&filler, &steps[step..=step]).await;
        let columns = Columns::of(rows)
            .text("id", |it| it.0.to_string())
            .optional_integer("due", |it| it.1);
        fill.add(columns.for_table("own", "ON CONFLICT (id) DO UPDATE SET due = excluded.due"));
        fill
    };
    let late = with(0, &[("late", None)]).await;
    filler
        .write(&with(0, &[("a", Some(1)), ("b'", Some(2))]).await)
        .await
        .unwrap();
    assert!(matches!(
        filler.write(&late).await,
        Err(FillError::CursorMoved)
    ));
    filler.write(&with(1, &[("a", None)]).await).await.unwrap();
    assert_rows(
        &filler,
        "own",
        "id due",
        ["a -".into(), "b' 2".into()].into_iter(),
    )
    .await;
}

async fn a_fill_that_fails_leaves_nothing(databases: Databases) {
    let (steps, filler) = (
        stories().remove(0).steps,
        databases.with_tables("filled_half").await,
    );
    let (first, rest) = steps.split_at(steps.len() / 2);
    fill(&filler, first).await;
    run(&filler, "ALTER TABLE filled_days RENAME TO away").await;
    let failing = prepare(&filler, rest).await;
    assert!(matches!(
        filler.write(&failing).await,
        Err(FillError::Database(_))
    ));
    run(&filler, "ALTER TABLE away RENAME TO filled_days").await;
    assert_has(&filler, first).await;
    fill(&filler, rest).await;
    assert_has(&filler, &steps).await;
}

async fn an_empty_folder_is_loaded_while_a_twin_fills_on(databases: Databases) {
    let (steps, filler) = (
        stories().remove(0).steps,
        databases.with_tables("filled_back").await,
    );
    let ((first, rest), folder) = (
        steps.split_at(steps.len() / 2),
        tempfile::tempdir().unwrap(),
    );
    fill(&filler, first).await;
    let mut loading = Loading::begin(&filler).await.unwrap();
    fill(&filler, rest).await;
    let mut loader = Loader::begin(folder.path()).unwrap();
    loop {
        match loading.next().await.unwrap() {
            Loaded::More(changes, posted) => {
                loader = loader.add(&changes, &posted, &Notes::new()).unwrap()
            }
            Loaded::Whole(head) => break loader.finish(&head.unwrap()).unwrap(),
        }
    }
    let (cache_bytes, customers) = (1 << 20, 0);
    let store = Store::open(
        folder.path(),
        Memory {
            cache_bytes,
            customers,
        },
    )
    .unwrap();
    let books = &first.last().unwrap().after;
    assert_eq!(store.head().unwrap().as_ref(), Some(&books.head));
    let answers = store.rows(|it| &it.answers, None, usize::MAX).unwrap();
    assert!(!answers.is_empty() && answers.iter().eq(books.tables.answers.rows()));
    let balances = store.rows(|it| &it.balances, None, usize::MAX).unwrap();
    assert!(balances.iter().eq(books.tables.balances.rows()));
    assert_eq!(store.events(0, usize::MAX).unwrap(), history(first).events);
}

async fn half_a_restore_is_noticed(databases: Databases) {
    let steps = stories().remove(0).steps;
    let harms = [
        "DELETE FROM filled_changes WHERE block = 2",
        "DELETE FROM filled_history WHERE block = (SELECT MAX(block) FROM filled_history)",
        "UPDATE filled_changes SET body = (SELECT body FROM filled_changes WHERE block = 1) WHERE block = 2",
        "DELETE FROM filled_cursor",
        "DELETE FROM filled_entries WHERE ledger = (SELECT MAX(ledger) FROM filled_entries)",
        "DELETE FROM filled_payments",
        "DELETE FROM filled_addresses",
        "DELETE FROM filled_days",
        "DELETE FROM filled_balances WHERE customer = (SELECT MIN(customer) FROM filled_balances WHERE amount <> '0')",
    ];
    for (number, harm) in harms.into_iter().enumerate() {
        let filler = databases
            .with_tables(&format!("filled_harmed_{number}"))
            .await;
        fill(&filler, &steps).await;
        filler.fold_balances().await.unwrap();
        run(&filler, harm).await;
        let loaded = async {
            let mut loading = Loading::begin(&filler).await?;
            while let Loaded::More(..) = loading.next().await? {}
            filler.check_counts().await
        };
        assert!(
            matches!(loaded.await, Err(FillError::NotWhole(_))),
            "{harm}"
        );
    }
}

macro_rules! on_both_databases {
    ($($name:ident),+) => {
        mod on_sqlite {$(
            #[tokio::test]
            async fn $name() {
                super::$name(super::Databases::Sqlite(tempfile::tempdir().unwrap())).await;
            }
        )+}
        mod on_postgres {
            use super::*;

            $(
                #[tokio::test]
                #[ignore = "`scripts/test postgres` starts a server and runs it"]
                async fn $name() {
                    super::$name(Databases::Postgres).await;
                }
            )+

            #[tokio::test]
            #[ignore = "`scripts/test postgres` starts a server and runs it"]
            async fn a_dump_is_a_whole_backup_and_can_be_filled_on() {
                super::a_dump_is_a_whole_backup_and_can_be_filled_on().await;
            }
        }
    };
}

on_both_databases!(
    views_and_loads_have_the_books_after_every_fill_and_fold,
    twins_that_race_and_fold_write_each_run_once,
    a_fill_that_fails_leaves_nothing,
    an_empty_folder_is_loaded_while_a_twin_fills_on,
    a_callers_rows_commit_with_the_cursor_or_not_at_all,
    half_a_restore_is_noticed
);

/// It is restored into an empty database, and with `--clean` over the one that has gone on into later parts.
async fn a_dump_is_a_whole_backup_and_can_be_filled_on() {
    let (steps, folder) = (stories().remove(0).steps, tempfile::tempdir().unwrap());
    let (first, rest) = steps.split_at(steps.len() / 2);
    let filler = Databases::Postgres.with_tables("filled_dumped").await;
    let copy = Databases::Postgres.empty("filled_restored").await;
    let dump = folder.path().join("dump").display().to_string();
    fill(&filler, first).await;
    shell(&format!("pg_dump -Fc -f {dump} filled_dumped"));
    let part = filler.cursor().await.unwrap().part();
    fill(&filler, rest).await;
    assert!(part > 0 && filler.cursor().await.unwrap().part() > part);
    shell(&format!("pg_restore -d filled_restored {dump}"));
    shell(&format!(
        "pg_restore --clean --single-transaction -d filled_dumped {dump}"
    ));
    for restored in [copy, filler] {
        assert_has(&restored, first).await;
        fill(&restored, rest).await;
        assert_has(&restored, &steps).await;
    }
}
