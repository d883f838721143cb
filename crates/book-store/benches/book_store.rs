//! Loads a store in `FOLDER`, and then fetches and saves the largest firm's traffic as fast as it can.
//!
//! Its files are dropped from the page cache, so it has only its own memory. With the defaults it needs 7 GB of disk.
//!
//! `FOLDER=/tmp cargo bench -p trellis-book-store`, with `CUSTOMERS`, `KEYS`, `DEALS`, or `IN_MEMORY=0` for no customers in memory.

#[path = "../../filling/benches/filling/traffic.rs"]
mod traffic;

use std::path::Path;
use std::time::Instant;

use traffic::{Traffic, customer, keep_uncached, setting};
use trellis_book_store::{Loader, Memory, Notes, Store};
use trellis_books::records::{Answer, Controls, Key, Profile};
use trellis_books::rows::{Answered, Customer};
use trellis_books::{Id, Tables, Text};
use trellis_ledger::{Hash, PublicKey};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DEALS_IN_A_SAVE: u64 = 20_000;
const READERS: usize = 16;

fn timed<T>(what: &str, action: impl FnOnce() -> T) -> T {
    let (began, outcome) = (Instant::now(), action());
    println!("{what}: {:.1?}", began.elapsed());
    outcome
}

fn counter(file: &str, name: &str) -> f64 {
    let text = std::fs::read_to_string(file).unwrap();
    let line = text.lines().find(|it| it.starts_with(name)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// In microseconds, of `self` or `thread-self`.
fn processor_time(of: &str) -> f64 {
    let stat = std::fs::read_to_string(format!("/proc/{of}/stat")).unwrap();
    let ticks = stat.split(' ').skip(13).take(2);
    ticks.map(|it| it.parse::<f64>().unwrap() * 1e4).sum()
}

fn add_customer(changes: &mut Tables, traffic: &Traffic, id: Text) {
    changes
        .balances
        .note_change(None, traffic.balance(&id, 100_000));
    let row = Customer {
        profile: Profile {
            id: id.clone(),
            address: PublicKey(rand::random()),
            seed: 0,
            accepts_remittances: true,
            details: Some(Hash(rand::random())),
        },
        controls: Controls {
            customer: id,
            blocked: false,
            daily_limits: Vec::new(),
            written: Vec::new(),
        },
        changed: 1,
        controls_changed: 0,
    };
    changes.customers.note_change(None, row);
}

/// Old keys have the shortest kind of answer, since their rows are never read.
fn load(folder: &Path, traffic: &Traffic, customers: u64, keys: u64) {
    let (mut loader, name) = (Loader::begin(folder).unwrap(), Text::new("k").unwrap());
    for first in (0..customers.max(keys)).step_by(100_000) {
        let mut changes = Tables::default();
        for number in first..customers.min(first + 100_000) {
            add_customer(&mut changes, traffic, customer(number));
        }
        for _ in first..keys.min(first + 100_000) {
            let (id, request) = (Id(rand::random()), Hash::default());
            let answer = Answer::Intent(Key {
                id,
                text: name.clone(),
                request,
                token: name.clone(),
            });
            changes.answers.note_change(
                None,
                Answered {
                    id,
                    answer,
                    changed: 1,
                },
            );
        }
        loader = loader.add(&changes, &[], &Notes::new()).unwrap();
    }
    loader.finish(&traffic.head).unwrap();
}

/// What deciding those changes would have read, in a part for each reader.
fn wanted_for(changes: &Tables) -> Vec<Tables> {
    let mut parts = vec![Tables::default(); READERS];
    for (place, it) in changes.balances.changes().enumerate() {
        parts[place % READERS].balances.get(it.key);
        parts[place % READERS].customers.get(&it.key.0);
    }
    for (place, it) in changes.answers.changes().filter(|it| it.is_new).enumerate() {
        parts[place % READERS].answers.get(it.key);
    }
    for (place, it) in changes
        .transfers
        .changes()
        .filter(|it| it.is_new)
        .enumerate()
    {
        parts[place % READERS].transfers.get(it.key);
    }
    parts
}

/// Returns the processor time that making the traffic took.
fn pay(store: &Store, traffic: &mut Traffic, saves: u64) -> f64 {
    let (mut outside, mut times) = (0.0, [Vec::new(), Vec::new()]);
    for _ in 0..saves {
        let before = processor_time("thread-self");
        let (mut changes, posted) = traffic.run(DEALS_IN_A_SAVE);
        let mut parts = wanted_for(&changes);
        outside += processor_time("thread-self") - before;
        let began = Instant::now();
        std::thread::scope(|scope| {
            for part in &mut parts {
                scope.spawn(|| store.fetch(part).unwrap());
            }
        });
        times[0].push(began.elapsed());
        // The traffic does not know what balances were, and the tallies need that.
        let before = processor_time("thread-self");
        for (place, it) in std::mem::take(&mut changes.balances).changes().enumerate() {
            let before = parts[place % READERS].balances.get(it.key).unwrap().clone();
            changes
                .balances
                .note_change(Some(before), it.row.unwrap().clone());
        }
        outside += processor_time("thread-self") - before;
        let began = Instant::now();
        store
            .save(&traffic.head, &changes, &[posted], &Notes::new())
            .unwrap();
        times[1].push(began.elapsed());
    }
    for (what, mut times) in ["fetching", "saving"].into_iter().zip(times) {
        times.sort();
        let (median, most) = (times[times.len() / 2], times[times.len() - 1]);
        println!("{what} {DEALS_IN_A_SAVE} deals: {median:.0?} at the median, {most:.0?} at most");
    }
    outside
}

fn main() {
    let Some(parent) = std::env::var_os("FOLDER") else {
        return println!("set FOLDER to run this benchmark");
    };
    let folder = tempfile::tempdir_in(parent).unwrap();
    let (customers, keys) = (setting("CUSTOMERS", 3_000_000), setting("KEYS", 15_000_000));
    let (mut traffic, deals) = (Traffic::new(customers), setting("DEALS", 2_000_000));
    timed("loading", || load(folder.path(), &traffic, customers, keys));
    let memory = Memory {
        cache_bytes: 32 << 20,
        customers: (2 * customers * setting("IN_MEMORY", 1)) as usize,
    };
    let store = Store::open(folder.path(), memory).unwrap();
    timed("warming up", || store.warm_up().unwrap());
    keep_uncached(folder.path().into());
    let usage = || {
        let [reads, written] = ["syscr", "write_bytes"].map(|it| counter("/proc/self/io", it));
        [processor_time("self"), reads, written]
    };
    let before = usage();
    let outside = pay(&store, &mut traffic, deals / DEALS_IN_A_SAVE);
    let after = usage();
    let [time, reads, written] = [0, 1, 2].map(|it| (after[it] - before[it]) / deals as f64);
    let time = time - outside / deals as f64;
    println!("a deal: {time:.1} µs, {reads:.2} reads, {written:.0} bytes written");
    println!(
        "at most {:.2} GB of memory",
        counter("/proc/self/status", "VmHWM") / 1e6
    );
    drop(store);
    let store = timed("opening", || Store::open(folder.path(), memory).unwrap());
    timed("100 cold pages of history", || {
        for rank in 0..100 {
            let id = customer(rank * 2_654_435_761 % customers);
            assert!(!store.entries(&id, None, 50).unwrap().is_empty());
        }
    });
    timed("scrubbing", || store.scrub().unwrap());
}
