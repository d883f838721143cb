//! Fills a PostgreSQL server that this starts in `FOLDER`, as fast as it takes the rows, and prints what a deal costs it.
//!
//! The defaults are a tenth of the largest firm, with a sixth of the memory that such a tenth would have: the server's files are
//! dropped from the page cache. It needs 7 GB of disk, and PostgreSQL's programs in `PATH`. As root it runs them as `postgres`.
//!
//! `FOLDER=/tmp/filling cargo bench -p trellis-filling`, with `CUSTOMERS`, `DEALS`, `BUFFERS_MB`, `UNCACHED=0` or `SQLITE=1`.

mod traffic;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use sqlx::sqlite::{SqliteConnectOptions, SqliteJournalMode};
use sqlx::{AssertSqlSafe, PgPool, SqlitePool};
use traffic::{Traffic, customer, keep_uncached, setting};
use trellis_books::Tables;
use trellis_filling::Filler;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Of the deals, the rest being credits from partners.
const ORDERS: f64 = 0.675;

struct Server(PathBuf);

impl Server {
    fn start(folder: &Path) -> Server {
        let server = Server(folder.into());
        server.run("initdb -A trust -U postgres --no-sync -D .");
        let buffers = setting("BUFFERS_MB", 512);
        // The tables are a tenth of their size, so checkpoints come ten times as often as they would.
        server.run(&format!(
            "pg_ctl start -D . -l log -o \"-k $PWD -h '' -c shared_buffers={buffers}MB -c max_wal_size=2GB \
            -c checkpoint_timeout=30s -c autovacuum_naptime=6s\""
        ));
        server
    }

    fn run(&self, line: &str) {
        let script = r#"[ $(id -u) != 0 ] || { chown postgres .; as="runuser -u postgres --"; }; $as sh -c "$0" >/dev/null"#;
        let mut shell = Command::new("sh");
        let status = shell
            .args(["-c", script, line])
            .current_dir(&self.0)
            .status();
        assert!(status.unwrap().success(), "{line}");
    }

    /// Of all its processes, also those that have ended.
    fn processor_seconds(&self) -> f64 {
        let read = |path: String| std::fs::read_to_string(path).unwrap_or_default();
        let pid_file = read(format!("{}/postmaster.pid", self.0.display()));
        let parent = pid_file.lines().next().unwrap();
        let ticks = std::fs::read_dir("/proc").unwrap().flatten().map(|it| {
            let stat = read(format!("{}/stat", it.path().display()));
            let fields = Vec::from_iter(stat.split(' '));
            let is_its = fields.len() > 17 && [fields[0], fields[3]].contains(&parent);
            let times = fields.iter().skip(13).take(if is_its { 4 } else { 0 });
            times.map(|it| it.parse::<f64>().unwrap()).sum::<f64>()
        });
        ticks.sum::<f64>() / 100.0
    }

    async fn usage(&self, pool: &PgPool) -> [f64; 3] {
        sqlx::raw_sql("CHECKPOINT").execute(pool).await.unwrap();
        let sql = "SELECT (pg_current_wal_lsn() - '0/0')::float8, pg_database_size(current_database())::float8";
        let (logged, size) = sqlx::query_as(sql).fetch_one(pool).await.unwrap();
        [self.processor_seconds() * 1e6, logged, size]
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.run("pg_ctl stop -D . -m immediate");
    }
}

async fn open_accounts(filler: &Filler, traffic: &Traffic, customers: u64) {
    for first in (0..customers).step_by(100_000) {
        let mut changes = Tables::default();
        for number in first..customers.min(first + 100_000) {
            let balance = traffic.balance(&customer(number), 100_000);
            changes.balances.note_change(None, balance);
        }
        let cursor = filler.cursor().await.unwrap();
        let fill = filler.prepare(&cursor, &traffic.head, &changes, &[]);
        filler.write(&fill).await.unwrap();
    }
}

/// The next fill is made while one is written, and balances are folded beside both.
async fn fill(filler: &Filler, mut traffic: Traffic, deals: u64) {
    let (size, began) = (setting("DEALS_IN_A_FILL", 20_000), Instant::now());
    let (sender, mut fills) = tokio::sync::mpsc::channel(1);
    let (mut cursor, preparer) = (filler.cursor().await.unwrap(), filler.clone());
    let preparing = std::thread::spawn(move || {
        let mut took = Duration::ZERO;
        for _ in 0..deals / size {
            let ((changes, posted), began) = (traffic.run(size), Instant::now());
            let fill = preparer.prepare(&cursor, &traffic.head, &changes, &[posted]);
            (took, cursor) = (took + began.elapsed(), fill.cursor().clone());
            sender.blocking_send(fill).ok().unwrap();
        }
        took.as_secs_f64() * 1e6 / deals as f64
    });
    let (mut times, mut folds, ended) = (Vec::new(), Vec::new(), std::cell::Cell::new(None));
    let writing = async {
        while let Some(fill) = fills.recv().await {
            let began = Instant::now();
            filler.write(&fill).await.unwrap();
            times.push(began.elapsed());
        }
        ended.set(Some(began.elapsed()));
    };
    let folding = async {
        loop {
            let (is_last, began) = (ended.get().is_some(), Instant::now());
            if filler.fold_balances().await.unwrap() {
                folds.push(began.elapsed());
            }
            if is_last {
                break;
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::join!(writing, folding);
    times.sort();
    println!(
        "{:.0} deals a second; a fill of {size} took {:.0?} at the median and {:.0?} at most; folds took {folds:.0?}; {:.1} µs to prepare a deal",
        deals as f64 / ended.get().unwrap().as_secs_f64(),
        times[times.len() / 2],
        times[times.len() - 1],
        preparing.join().unwrap(),
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let Some(parent) = std::env::var_os("FOLDER") else {
        return println!("set FOLDER to run this benchmark");
    };
    let folder = tempfile::tempdir_in(parent).unwrap();
    let (customers, deals) = (setting("CUSTOMERS", 9_000_000), setting("DEALS", 2_800_000));
    let traffic = Traffic::new(customers);
    if setting("SQLITE", 0) == 1 {
        let options = SqliteConnectOptions::new()
            .filename(folder.path().join("books.sqlite"))
            .journal_mode(SqliteJournalMode::Wal)
            .pragma("cache_size", "-262144");
        let pool = SqlitePool::connect_lazy_with(options.create_if_missing(true));
        let filler = Filler::Sqlite(pool.clone());
        let script = sqlx::raw_sql(filler.tables_script());
        script.execute(&pool).await.unwrap();
        open_accounts(&filler, &traffic, customers).await;
        return fill(&filler, traffic, deals).await;
    }
    let server = Server::start(folder.path());
    let url = format!(
        "postgres:///postgres?user=postgres&host={}",
        folder.path().display()
    );
    let pool = PgPool::connect(&url).await.unwrap();
    let filler = Filler::Postgres(pool.clone());
    let run = async |sql: String| {
        sqlx::raw_sql(AssertSqlSafe(sql))
            .execute(&pool)
            .await
            .unwrap()
    };
    run(filler.tables_script().into()).await;
    // As `customer` names them, in the order in which they came.
    run(format!(
        "ALTER TABLE filled_balances DROP CONSTRAINT filled_balances_pkey;
        INSERT INTO filled_balances SELECT 0, 'c-' || lpad(to_hex((n::numeric * {} % {})::bigint), 12, '0'), 100000, 0
        FROM generate_series(0, {customers} - 1) AS n;
        ALTER TABLE filled_balances ADD PRIMARY KEY (customer, asset)",
        0x9e37_79b9_7f4b_u64,
        1_u64 << 48
    ))
    .await;
    run("VACUUM ANALYZE".into()).await;
    let before = server.usage(&pool).await;
    if setting("UNCACHED", 1) == 1 {
        keep_uncached(folder.path().join("base"));
    }
    fill(&filler, traffic, deals).await;
    run("VACUUM filled_balance_versions".into()).await;
    let after = server.usage(&pool).await;
    let [time, logged, kept] = [0, 1, 2].map(|it| (after[it] - before[it]) / deals as f64);
    println!(
        "a deal: {time:.1} µs of PostgreSQL ({:.1} an order), {logged:.0} bytes logged, {kept:.0} kept",
        time / ORDERS
    );
    let entries = sqlx::query_scalar("SELECT COUNT(*) FROM filled_entries");
    assert!(
        entries
            .fetch_one(&pool)
            .await
            .is_ok_and(|it: i64| it as u64 > deals)
    );
}
