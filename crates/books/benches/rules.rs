//! What the thread that owns a firm's books spends on a deal: `cargo bench -p trellis-books --bench rules -- WITHIN OUT IN`.
//!
//! The three numbers are a turn's payments within the firm, remittances sent and remittances received. By default they are those
//! of the largest firm of `workloads/scheme.toml`, with 40 appends in flight, 10,000 open transfers and ten very busy payees.
//! Memory starts empty and gets its rows from a store. Reading ledgers and the store are not timed, since other threads do that.

#[path = "../tests/books/network.rs"]
mod network;

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_books::records::{Carried, Chunk, Rules};
use trellis_books::{
    Asked, Books, Change, Decision, Foresight, Reader, Request, RowsNeeded, Tables, post,
};
use trellis_ledger::{Payment, PublicKey};

use self::network::*;

/// As in `trellis`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CUSTOMERS: u32 = 300_000;
const BUSY_PAYEES: u32 = 10;
const FUNDS: u64 = 1_000_000;
const LEDGERS: usize = 150;
const TURNS_IN_A_LEDGER: usize = 5;
const LEDGERS_IN_FLIGHT: usize = 4;
/// How late the partner answers an offer.
const LEDGERS_OPEN: usize = 8;
const LEDGER_MS: u64 = 130;
/// Low enough that a run evicts rows several times.
const GENERATION_ROWS: usize = 1 << 19;

/// The firm that is measured.
struct Owner {
    gateway: Gateway,
    store: HashMap<(&'static str, Vec<u8>), Vec<u8>>,
    times: [Duration; 4],
    deals: usize,
    fetched_keys: usize,
    repeated_postings: usize,
}

#[derive(Clone, Copy)]
enum Work {
    /// Finding the rows that are lacking, and taking them in.
    Fetch,
    Decide,
    Post,
    Evict,
}

fn name(number: u32) -> String {
    format!("c{:08x}", number.wrapping_mul(0x9e37_79b9))
}

fn base(customers: u32) -> impl Iterator<Item = Request> {
    let any = NORTH.profile("any");
    let items = (0..customers).flat_map(move |number| {
        let (name, mut profile) = (name(number), any.clone());
        (profile.id, profile.address) = (
            text(&name),
            PublicKey([id(&name).0; 2].as_flattened().try_into().unwrap()),
        );
        let (customer, money) = (text(&name), usd(FUNDS));
        [
            Carried::Customer(profile, controls(&name, false, &[])),
            Carried::Balance { customer, money },
        ]
    });
    Chunk::split(2, items).map(Request::Base)
}

fn set_up(net: &mut Network, firm: Firm, customers: u32) -> Gateway {
    let mut gateway = Gateway::new(net, firm, 1);
    let keys = Vec::from_iter(gateway.writer.keys.iter().map(|it| it.view.clone()));
    gateway.reader = Reader::new(net.hash, net.address(firm), keys, CUSTOMERS as usize);
    gateway.rehearses = false;
    let policy = gateway.changing(Change::Setting(policy(Rules::default())));
    for request in base(customers).chain([policy]) {
        gateway.catch_up(net).unwrap();
        net.close_after(1, &[gateway.write(&[request])]);
    }
    gateway
}

impl Owner {
    fn new(mut gateway: Gateway) -> Owner {
        let empty = Books::partial(gateway.books.head.clone());
        let (whole, mut store) = (std::mem::replace(&mut gateway.books, empty), HashMap::new());
        for (name, table) in whole.tables.named() {
            let rows = table.encoded_rows().into_iter();
            store.extend(rows.map(|(key, row)| ((name, key), row)));
        }
        gateway.reader.has_read_all(&whole.head);
        Owner {
            gateway,
            store,
            times: Default::default(),
            deals: 0,
            fetched_keys: 0,
            repeated_postings: 0,
        }
    }

    #[inline(never)]
    fn timed<T>(&mut self, kind: Work, work: impl FnOnce(&mut Gateway) -> T) -> T {
        let (began, result) = (Instant::now(), work(&mut self.gateway));
        self.times[kind as usize] += began.elapsed();
        result
    }

    /// Until it has had all its rows. Also returns how often it lacked some.
    fn attempt<T>(
        &mut self,
        kind: Work,
        mut work: impl FnMut(&mut Gateway) -> Result<T, RowsNeeded>,
    ) -> (T, usize) {
        for fetches in 0.. {
            match self.timed(kind, &mut work) {
                Ok(result) => return (result, fetches),
                Err(RowsNeeded) => self.fetch(),
            }
        }
        unreachable!()
    }

    fn fetch(&mut self) {
        let mut tables = Tables::default();
        self.timed(Work::Fetch, |it| it.books.tables.pass_wanted(&mut tables));
        for (name, table) in tables.named_mut() {
            let keys = table.wanted_keys().into_iter();
            self.fetched_keys += keys.len();
            let found = keys.filter_map(|key| self.store.get(&(name, key)).cloned());
            table.load_encoded(&Vec::from_iter(found)).unwrap();
        }
        self.timed(Work::Fetch, |it| it.books.tables.absorb(tables));
    }

    fn save(&mut self, changes: &Tables) {
        for (name, table) in changes.named() {
            for change in table.encoded_changes() {
                match change.row {
                    Some(row) => self.store.insert((name, change.key), row),
                    None => self.store.remove(&(name, change.key)),
                };
            }
        }
    }

    /// In as many appends as they take.
    fn decide(&mut self, requests: Vec<Request>) -> Vec<Payment> {
        let asked = Vec::from_iter(requests.into_iter().map(Asked::from));
        self.timed(Work::Fetch, |Gateway { writer, books, .. }| {
            let requests = asked.iter().map(|it| &it.request);
            Foresight::of_requests(requests, &writer.network).read(&mut books.tables);
        });
        self.fetch();
        let (mut rest, mut appends) = (&asked[..], Vec::new());
        while !rest.is_empty() {
            let (written, _) =
                self.attempt(Work::Decide, |it| it.writer.decide(&mut it.books, rest));
            let decided = &written.decisions[..written.fitted];
            assert!(decided.iter().all(|it| *it == Decision::Recorded));
            appends.extend(written.flight.map(|it| it.payment));
            rest = &rest[written.fitted..];
        }
        self.deals += asked.len();
        appends
    }

    fn post(&mut self, net: &Network) {
        let run = [self.gateway.reader.read(net.ledgers.last().unwrap())];
        let (posted, fetches) = self.attempt(Work::Post, |it| post(&mut it.books, &run));
        self.repeated_postings += fetches;
        let posted = posted.unwrap();
        assert_eq!(posted.alarms, []);
        let changes = self.timed(Work::Post, |it| {
            it.writer.release(|it| posted.appends.contains(&it.id));
            it.books.tables.take_changes()
        });
        self.save(&changes);
        if self.gateway.books.tables.used_rows() >= GENERATION_ROWS {
            self.timed(Work::Evict, |it| drop(it.books.tables.age()));
        }
    }
}

/// By Zipf's law, with an exponent below 1.
fn customer(rng: &mut ChaCha8Rng, exponent: f64) -> String {
    name((rng.random::<f64>().powf(1.0 / (1.0 - exponent)) * f64::from(CUSTOMERS)) as u32)
}

fn payee(rng: &mut ChaCha8Rng) -> String {
    match rng.random_ratio(1, 5) {
        true => name(rng.random_range(0..BUSY_PAYEES)),
        false => customer(rng, 0.7),
    }
}

fn uuid(rng: &mut ChaCha8Rng) -> String {
    let [first, last]: [u32; 2] = rng.random();
    format!("{first:08x}-0000-4000-8000-{last:012x}")
}

fn main() {
    let numbers = Vec::from_iter(std::env::args().filter_map(|it| it.parse::<usize>().ok()));
    let [within, sent, received] = numbers.try_into().unwrap_or([105, 250, 165]);
    let (mut net, rng) = (Network::new(200), &mut ChaCha8Rng::seed_from_u64(1));
    net.accept(&[NORTH, EAST].map(|it| net.opening(it)));
    let firms = [(NORTH, CUSTOMERS), (EAST, 1)];
    let funds = firms.map(|(it, n)| net.deposit(&[net.address(it)], usd(FUNDS * u64::from(n))));
    net.accept(&[funds, [NORTH, EAST].map(|it| net.upgrading(it))].concat());
    let [mut north, mut east] = firms.map(|(it, customers)| set_up(&mut net, it, customers));
    north.catch_up(&net).unwrap();
    east.catch_up(&net).unwrap();
    let (mut north, only) = (Owner::new(north), name(0));
    let mut in_flight = VecDeque::from(vec![Vec::new(); LEDGERS_IN_FLIGHT]);
    let mut offers = VecDeque::from(vec![Vec::new(); LEDGERS_OPEN * TURNS_IN_A_LEDGER]);
    for ledger in 0..LEDGERS + LEDGERS_IN_FLIGHT + LEDGERS_OPEN {
        let share = |count| 0..count * usize::from(ledger < LEDGERS);
        // Any ledger may have a deposit, for which no request has fetched a row.
        let owner = PublicKey([id(&payee(rng)).0; 2].as_flattened().try_into().unwrap());
        let mut appends = vec![net.deposit(&[owner], usd(1))];
        for _ in 0..TURNS_IN_A_LEDGER {
            let mut partners: Vec<Request> = offers.pop_front().unwrap();
            partners.extend(
                share(received).map(|_| net.remittance(EAST, &uuid(rng), &only, NORTH, usd(1))),
            );
            let theirs = Vec::from_iter((!partners.is_empty()).then(|| east.write(&partners)));
            let offered = theirs.iter().flat_map(|it| net.transfers_in(it));
            let mut public = Vec::from_iter(offered.map(|it| acceptance(&it, EAST, &payee(rng))));
            public.extend(
                share(sent)
                    .map(|_| net.remittance(NORTH, &uuid(rng), &customer(rng, 0.5), EAST, usd(1))),
            );
            let public = north.decide(public);
            let transfers = public.iter().flat_map(|it| net.transfers_in(it));
            offers.push_back(transfers.map(|it| acceptance(&it, NORTH, &only)).collect());
            let private = share(within)
                .map(|_| payment(&uuid(rng), &customer(rng, 0.5), &payee(rng), usd(1)));
            appends.extend([theirs, public, north.decide(private.collect())].concat());
        }
        in_flight.push_back(appends);
        net.close_after(LEDGER_MS, &in_flight.pop_front().unwrap());
        east.catch_up(&net).unwrap();
        north.post(&net);
    }
    let rows = |table| north.store.keys().filter(|it| it.0 == table).count();
    let turns = LEDGERS * TURNS_IN_A_LEDGER;
    assert_eq!(rows("answers"), (within + sent) * turns);
    assert_eq!(rows("received"), received * turns);
    assert_eq!(north.gateway.books.head.open, Default::default());
    let deals = north.deals as f64;
    let [fetch, decide, post, evict] = north.times.map(|it| it.as_secs_f64() * 1e6 / deals);
    println!(
        "fetch {fetch:.2}, decide {decide:.2}, post {post:.2}, evict {evict:.2}: {:.2} µs a deal; {:.2} keys fetched for each; {} postings lacked rows",
        fetch + decide + post + evict,
        north.fetched_keys as f64 / deals,
        north.repeated_postings,
    );
}
