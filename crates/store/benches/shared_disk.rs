//! Many stores on one disk, each used as a validator at 6,000 payments a second uses its own. It shows how long the
//! syncs on the way to "confirmed" take, and what the store costs a payment.
//!
//! `cargo bench -p trellis-store --bench shared_disk -- FOLDER STORES SECONDS`

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use trellis_ledger::trust::NetworkFile;
use trellis_ledger::{
    Applied, Batch, Genesis, Header, Ledger, OUTPUT_BYTES, Output, PaymentBuilder, Results,
    SecretKey, State,
};
use trellis_replica::{JournalEntry, Storage};
use trellis_store::{Folder, Opened, Options, Store, write_genesis};

const LEDGER: Duration = Duration::from_secs(3);
const BATCHES: u32 = 120;
const PAYMENTS: u64 = 18_000;
const OUTPUTS: u64 = PAYMENTS * 22 / 10;
/// The votes of one slot come a message delay apart, which is this many batches.
const VOTES: u32 = 5;
const VOTE_GAP: u32 = 4;

#[derive(Default)]
struct Waits {
    before_vote: Vec<Duration>,
    vote: Vec<Duration>,
    close: Vec<Duration>,
    batch: Vec<Duration>,
}

fn key(number: usize) -> SecretKey {
    SecretKey::from_seed([number as u8; 32])
}

fn genesis() -> Genesis {
    let network = NetworkFile::parse(
        "[charter]\nsafety_margin = 0\nrollback_margin = 0\n[[firm]]\nname = 'a'\nvalidators = 1\ntrusts = ['a']\nneed = 1",
    )
    .unwrap();
    let map = network
        .to_map(|name| key(name.len()), |_| "127.0.0.1:1".into())
        .unwrap();
    let (name, charter) = ("bench".into(), network.charter);
    Genesis {
        name,
        close_time_ms: 0,
        charter,
        assets: Vec::new(),
        map,
        output_count: 0,
        chunks: Vec::new(),
    }
}

/// The store never looks inside a payment, so these need only have the right size.
fn ledger(state: &State, sequence: u64) -> Ledger {
    let outputs = vec![
        Output {
            owner: key(0).public(),
            asset: 0,
            amount: 1
        };
        2
    ];
    let payment = PaymentBuilder {
        inputs: vec![0],
        outputs,
        reference: vec![0; 13],
        ..PaymentBuilder::default()
    };
    let payment = payment.sign(&state.network(), &[&key(0)]).unwrap();
    let payments = payment.bytes().repeat(PAYMENTS as usize / BATCHES as usize);
    let batch = |n| {
        Batch::sign(
            &state.network(),
            &key(0),
            sequence << 32 | u64::from(n),
            vec![],
            payments.clone(),
        )
    };
    let batches: Vec<Batch> = (0..BATCHES).flat_map(batch).collect();
    let proposal = state.propose(&key(0), sequence, &batches);
    let header = Header {
        sequence,
        output_count: sequence * OUTPUTS,
        ..state.tip().clone()
    };
    Ledger {
        header,
        proposal,
        batches,
        results: Results {
            taken: vec![255; BATCHES as usize / 8],
            applied: vec![255; PAYMENTS as usize / 8],
        },
    }
}

fn timed<T>(
    waits: &mut Vec<Duration>,
    work: impl FnOnce() -> Result<T, trellis_replica::StorageError>,
) {
    let began = Instant::now();
    work().unwrap();
    waits.push(began.elapsed());
}

/// While the batches of one ledger arrive, the one before is voted on and closed.
fn live(mut store: Store, state: &State, ledgers: &[Ledger], start: Instant) -> Waits {
    let applied = Applied {
        created: vec![1; OUTPUTS as usize * OUTPUT_BYTES],
        confirmations: Vec::new(),
    };
    let mut waits = Waits::default();
    for (number, arriving) in (0..).zip(ledgers) {
        for (tick, batch) in (0..).zip(&arriving.batches) {
            std::thread::sleep(
                (start + LEDGER * number + LEDGER * tick / BATCHES)
                    .saturating_duration_since(Instant::now()),
            );
            timed(&mut waits.batch, || store.keep_batch(batch));
            let Some(open) = number
                .checked_sub(1)
                .map(|before| &ledgers[before as usize])
            else {
                continue;
            };
            if tick == 0 {
                timed(&mut waits.before_vote, || {
                    store
                        .keep_proposal(&open.proposal)
                        .and_then(|()| store.sync_log())
                });
            }
            if tick % VOTE_GAP == 0 && tick < VOTES * VOTE_GAP {
                timed(&mut waits.vote, || {
                    store.write_journal(&[JournalEntry::Fence(number.into())])
                });
            } else if tick == VOTES * VOTE_GAP {
                timed(&mut waits.close, || {
                    store
                        .append_ledger(open, None, &applied, state)
                        .and_then(|()| store.sync_log())
                });
            }
        }
    }
    waits
}

fn open(folder: &Path, number: usize) -> Opened {
    let disk = Arc::new(Folder::new(folder.join(number.to_string())).unwrap());
    write_genesis(disk.clone(), &genesis(), &[]).unwrap();
    Store::init(disk.clone(), key(number).public()).unwrap();
    Store::open(disk, Options::new(&key(number))).unwrap()
}

fn main() {
    let arguments: Vec<String> = std::env::args()
        .skip(1)
        .filter(|argument| argument != "--bench")
        .collect();
    let [folder, stores, seconds] = &arguments[..] else {
        return println!("give FOLDER STORES SECONDS");
    };
    let (folder, stores) = (
        tempfile::tempdir_in(folder).unwrap(),
        stores.parse().unwrap(),
    );
    let state = &State::at_genesis(&genesis());
    let count = seconds.parse::<u64>().unwrap() / LEDGER.as_secs();
    let ledgers: &Vec<Ledger> = &(1..=count)
        .map(|sequence| ledger(state, sequence))
        .collect();
    let opened: Vec<Opened> = (0..stores)
        .map(|number| open(folder.path(), number))
        .collect();
    let start = Instant::now() + Duration::from_millis(100);
    let all: Vec<Waits> = std::thread::scope(|scope| {
        let spawn = |(
            number,
            Opened {
                store, maintenance, ..
            },
        ): (u32, _)| {
            scope.spawn(move || maintenance.run());
            // Distance spreads the nodes' slots over about a tenth of a second.
            scope.spawn(move || {
                live(
                    store,
                    state,
                    ledgers,
                    start + Duration::from_millis(100) * number / stores as u32,
                )
            })
        };
        (0..)
            .zip(opened)
            .map(spawn)
            .collect::<Vec<_>>()
            .into_iter()
            .map(|node| node.join().unwrap())
            .collect()
    });
    let report = |what: &str, of: fn(&Waits) -> &Vec<Duration>| {
        let mut waits: Vec<Duration> = all.iter().flat_map(of).copied().collect();
        waits.sort();
        let ms = |share: usize| waits[(waits.len() - 1) * share / 100].as_secs_f64() * 1e3;
        println!(
            "{what:<28} p50 {:7.2} ms   p99 {:7.2} ms   max {:7.2} ms",
            ms(50),
            ms(99),
            ms(100)
        );
    };
    report("keep a batch", |waits| &waits.batch);
    report("sync the log before a vote", |waits| &waits.before_vote);
    report("journal a vote", |waits| &waits.vote);
    report("append a ledger and sync", |waits| &waits.close);
    println!(
        "{} payments in all; divide the process's CPU time by that",
        stores as u64 * count * PAYMENTS
    );
}
