//! What a turn's page costs: `cargo bench -p trellis-page-store -- URL CUSTOMERS ITEMS_A_TURN SECONDS`.
//!
//! `URL` is that of an empty PostgreSQL database on this machine. It first gives each customer a contact. Then it writes a page
//! every 25 ms, with items of 700 bytes. A tenth of the customers have nearly half of those.

use std::time::{Duration, Instant};

use sqlx::postgres::PgPoolOptions;
use trellis_books::Text;
use trellis_ledger::Hash;
use trellis_page_store::{DiskFolder, Postgres};
use trellis_pages::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GAP: Duration = Duration::from_millis(25);
const CONTACTS_A_TURN: u64 = 4_096;

struct Bench {
    log: Log<Postgres, DiskFolder>,
    tips: Tips,
    /// The process that serves its one connection.
    server: i32,
}

fn customer(number: u64) -> Text {
    Text::new(format!(
        "c-{:09}",
        number.wrapping_mul(2_654_435_761) % 1_000_000_007
    ))
    .unwrap()
}

fn item(about: About, bytes: usize) -> Item {
    Item {
        name: Hash(rand::random()),
        about,
        text: vec![b'x'; bytes],
    }
}

/// Of all the threads of a process, by Linux's count in hundredths of a second.
fn processor_us(process: &str) -> u64 {
    let stat = std::fs::read_to_string(format!("/proc/{process}/stat")).unwrap();
    let fields = stat.rsplit(") ").next().unwrap().split(' ');
    fields
        .skip(11)
        .take(2)
        .map(|it| it.parse::<u64>().unwrap() * 10_000)
        .sum()
}

impl Bench {
    /// Without items, it only asks for the promise.
    async fn exchange(&mut self, items: Vec<Item>) {
        let mut turn = Turn::after(&self.tips, Epoch::default(), Hash(rand::random()));
        let has_items = !items.is_empty();
        turn.items.push(items.into());
        let request = Request {
            turn: has_items.then_some(turn),
            ..Request::default()
        };
        let reply = self.log.exchange(request).await.unwrap();
        assert_eq!(reply.is_committed, has_items);
        self.tips = reply.folder.tips;
    }

    async fn time(
        &mut self,
        what: &str,
        turns: u64,
        gap: Duration,
        mut items: impl FnMut(u64) -> Vec<Item>,
    ) {
        let used = |server: i32| [processor_us("self"), processor_us(&server.to_string())];
        let (before, start, mut waits, mut count) =
            (used(self.server), Instant::now(), Vec::new(), 0);
        for turn in 0..turns {
            tokio::time::sleep_until((start + gap * turn as u32).into()).await;
            let (items, began) = (items(turn), Instant::now());
            count += items.len().max(1) as u64;
            self.exchange(items).await;
            waits.push(began.elapsed());
        }
        waits.sort();
        let [own, server] =
            [0, 1].map(|it| (used(self.server)[it] - before[it]) as f64 / count as f64);
        let (rate, at) = (count as f64 / start.elapsed().as_secs_f64(), |share| {
            waits[waits.len() * share / 100]
        });
        println!(
            "{what}: {rate:.0} a second, each {own:.1} µs here and {server:.1} in PostgreSQL; an exchange takes {:.2?}, or {:.2?} at p99",
            at(50),
            at(99)
        );
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|it| it != "--bench"));
    let [url, numbers @ ..] = &arguments[..] else {
        return println!("give it a URL, and the numbers of customers, items a turn and seconds");
    };
    let [customers, items, seconds] = [0, 1, 2].map(|it| numbers[it].parse::<u64>().unwrap());
    let pool = PgPoolOptions::new()
        .max_connections(1)
        .test_before_acquire(false);
    let (pool, path) = (
        pool.connect(url).await.unwrap(),
        tempfile::tempdir().unwrap(),
    );
    sqlx::raw_sql(Postgres::SCRIPT)
        .execute(&pool)
        .await
        .unwrap();
    let server = sqlx::query_scalar("SELECT pg_backend_pid()")
        .fetch_one(&pool)
        .await
        .unwrap();
    let (folder, secret) = (
        DiskFolder::open(path.path()).unwrap(),
        LogSecret::from_seed(&[1; 32]),
    );
    let log = Log::open(Postgres(pool), folder, secret, Process(1))
        .await
        .unwrap();
    let (mut bench, read_at) = (
        Bench {
            log,
            tips: Tips::new(),
            server,
        },
        Epoch::default(),
    );

    let contacts = |turn| {
        Vec::from_iter(
            (turn * CONTACTS_A_TURN..(turn + 1) * CONTACTS_A_TURN).map(|number| {
                let phone = Text::new(format!(
                    "+1{:010}",
                    rand::random_range(0..10_000_000_000_u64)
                ))
                .ok();
                item(
                    About::Contact {
                        id: customer(number),
                        read_at,
                        phone,
                    },
                    60,
                )
            }),
        )
    };
    bench
        .time(
            "contacts",
            customers.div_ceil(CONTACTS_A_TURN),
            Duration::ZERO,
            contacts,
        )
        .await;
    let details = |_| {
        Vec::from_iter((0..items).map(|_| {
            let id = customer((rand::random::<f64>().powi(3) * customers as f64) as u64);
            item(About::Customer { id, read_at }, 700)
        }))
    };
    for what in ["details, at first", "details, later"] {
        bench.time(what, seconds * 20, GAP, details).await;
    }
    bench
        .time("fences", 2_000, Duration::from_millis(2), |_| Vec::new())
        .await;
}
