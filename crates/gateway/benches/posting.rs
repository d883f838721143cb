//! How fast an account's books post ledgers:
//!
//! ```sh
//! cargo bench -p trellis-gateway --bench posting -- CUSTOMERS PAYMENTS DATABASE...
//! ```
//!
//! Each database, an SQLite file or a `postgres://` URL, must be empty. The `PAYMENTS` fill its tables first. Memory alone is always measured.
//! A tenth of the
//! customers make nearly half of the payments.

#[path = "../../books/tests/books/network.rs"]
mod network;

use std::ops::Range;
use std::time::Instant;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trellis_books::records::{Carried, Chunk, Profile};
use trellis_books::rows::Stage;
use trellis_books::{Books, Decision, Reader, Request, Writer};
use trellis_ledger::accounts::Transfer;
use trellis_ledger::{Ledger, Payment, PublicKey};

use self::network::*;

/// As in `trellis`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FUNDS: u64 = 100_000;
/// A tenth of a second's worth, at 25,000 a second.
const OWN_IN_A_LEDGER: usize = 2_500;
const OTHERS_IN_A_LEDGER: usize = 20_000;
const OWN_LEDGERS: usize = 20;
const OTHERS_LEDGERS: usize = 5;

/// Some ledgers, by their places, and how many things of one kind they hold.
struct Phase {
    name: &'static str,
    ledgers: Range<usize>,
    count: usize,
}

struct Workload {
    net: Network,
    north: Gateway,
    east: Gateway,
    rng: StdRng,
    customers: usize,
    phases: Vec<Phase>,
}

fn gateway(net: &Network, firm: Firm, customers: usize) -> Gateway {
    let reader = Reader::new(
        net.hash,
        net.address(firm),
        vec![firm.keys(0).view],
        2 * customers,
    );
    Gateway {
        reader,
        rehearses: false,
        ..Gateway::new(net, firm, 1)
    }
}

/// As many appends as the requests take.
fn write_all(gateway: &mut Gateway, mut requests: &[Request]) -> Vec<Payment> {
    let mut appends = Vec::new();
    while !requests.is_empty() {
        let (decisions, append) = gateway.decide(&requests[..requests.len().min(200)]);
        requests = &requests[decisions
            .iter()
            .take_while(|it| **it == Decision::Recorded)
            .count()..];
        appends.push(append.expect("the first request is recorded"));
    }
    appends
}

impl Workload {
    fn new(customers: usize, payments: usize) -> Workload {
        let mut net = Network::new(2 + OTHERS_IN_A_LEDGER * OTHERS_LEDGERS);
        let funds = net.deposit(
            &[NORTH, EAST].map(|firm| net.address(firm)),
            usd(FUNDS * customers as u64),
        );
        net.accept(&[net.opening(NORTH), net.opening(EAST), funds]);
        let mut it = Workload {
            north: gateway(&net, NORTH, customers),
            east: gateway(&net, EAST, 1),
            net,
            rng: StdRng::seed_from_u64(1),
            customers,
            phases: Vec::new(),
        };
        it.close(&[]);
        let base = write_all(&mut it.east, &Vec::from_iter(base(1)));
        it.close(&base);
        it.phase("customers of a base", customers, Workload::load_base);
        let own = OWN_IN_A_LEDGER * OWN_LEDGERS;
        let ledgers = payments / OWN_IN_A_LEDGER;
        it.phase("earlier payments", payments, |it| {
            (0..ledgers).for_each(|_| it.pay())
        });
        it.phase("payments within the firm", own, |it| {
            (0..OWN_LEDGERS).for_each(|_| it.pay())
        });
        it.phase("remittances sent", own, |it| {
            (0..OWN_LEDGERS).for_each(|_| it.remit())
        });
        let others = OTHERS_IN_A_LEDGER * OTHERS_LEDGERS;
        it.phase("other firms' payments", others, |it| {
            (0..OTHERS_LEDGERS).for_each(|_| it.let_others_pay())
        });
        it
    }

    fn phase(&mut self, name: &'static str, count: usize, make: impl Fn(&mut Workload)) {
        let first = self.net.ledgers.len();
        make(self);
        let ledgers = first..self.net.ledgers.len();
        self.phases.push(Phase {
            name,
            ledgers,
            count,
        });
    }

    fn close(&mut self, payments: &[Payment]) {
        self.net.accept(payments);
        for gateway in [&mut self.north, &mut self.east] {
            gateway.catch_up(&self.net).unwrap();
        }
    }

    fn load_base(&mut self) {
        for chunks in Vec::from_iter(base(self.customers)).chunks(32) {
            let one_by_one = chunks
                .chunks(1)
                .flat_map(|chunk| write_all(&mut self.north, chunk));
            let appends = Vec::from_iter(one_by_one);
            self.close(&appends);
        }
    }

    fn customer(&mut self) -> String {
        name((self.rng.random::<f64>().powi(3) * self.customers as f64) as usize)
    }

    fn key(&mut self) -> String {
        format!("order-{:016x}", self.rng.random::<u64>())
    }

    fn payments(&mut self) -> Vec<Request> {
        Vec::from_iter(
            (0..OWN_IN_A_LEDGER)
                .map(|_| payment(&self.key(), &self.customer(), &self.customer(), usd(1))),
        )
    }

    fn pay(&mut self) {
        let requests = self.payments();
        let appends = write_all(&mut self.north, &requests);
        self.close(&appends);
    }

    fn remit(&mut self) {
        let orders = Vec::from_iter((0..OWN_IN_A_LEDGER).map(|_| (self.key(), self.customer())));
        let remittance =
            |(key, payer): &(String, String)| self.net.remittance(NORTH, key, payer, EAST, usd(1));
        let mut appends = write_all(
            &mut self.north,
            &Vec::from_iter(orders.iter().map(remittance)),
        );
        let transfers = appends.iter().flat_map(|it| self.net.transfers_in(it));
        let acceptances =
            Vec::from_iter(transfers.map(|it: Transfer| acceptance(&it, NORTH, &name(0))));
        appends.extend(write_all(&mut self.east, &acceptances));
        self.close(&appends);
    }

    /// The wallet pays strangers. Its change goes to one address, so each payment has one new owner.
    fn let_others_pay(&mut self) {
        let owners = Vec::from_iter((0..OTHERS_IN_A_LEDGER).map(|_| PublicKey(self.rng.random())));
        let payments = Vec::from_iter(
            owners
                .into_iter()
                .map(|owner| self.net.deposit(&[owner], usd(1))),
        );
        self.close(&payments);
    }
}

/// The busy customers are spread over the whole index.
fn name(number: usize) -> String {
    format!("c-{}", &id(&number.to_string()).to_string()[..12])
}

fn base(customers: usize) -> impl Iterator<Item = Request> {
    let items = (0..customers).flat_map(|number| {
        let name = name(number);
        let address = PublicKey([id(&name).0; 2].as_flattened().try_into().unwrap());
        let profile = Profile {
            id: text(&name),
            address,
            seed: 0,
            accepts_remittances: true,
            details: None,
        };
        [
            Carried::Customer(profile, controls(&name, false, &[])),
            Carried::Balance {
                customer: text(&name),
                money: usd(FUNDS),
            },
        ]
    });
    Chunk::split(1, items).map(Request::Base)
}

/// A follower also decodes each ledger, and checks its body against its header.
fn downloaded(ledger: &Ledger) -> Ledger {
    let ledger: Ledger = borsh::from_slice(&trellis_ledger::encode(ledger)).unwrap();
    ledger.check_body().unwrap();
    ledger
}

fn report(place: &str, name: &str, count: usize, began: Instant) {
    let seconds = began.elapsed().as_secs_f64();
    println!(
        "{place:<10} {name:<26} {:>9.0} a second",
        count as f64 / seconds
    );
}

/// Posts a ledger at a time. `post` returns how far the books have come, and is told when a phase must be saved.
async fn measure(
    work: &Workload,
    place: &str,
    mut post: impl AsyncFnMut(&Ledger, bool) -> (u64, Stage),
) {
    let (mut last, mut stage) = (0, Stage::Seeking);
    for Phase {
        name,
        ledgers,
        count,
    } in &work.phases
    {
        let began = Instant::now();
        while (last as usize) < ledgers.end || stage != Stage::Live {
            (last, stage) = post(
                &work.net.ledgers[last as usize],
                last as usize + 1 >= ledgers.end,
            )
            .await;
        }
        report(place, name, *count, began);
    }
}

#[tokio::main]
async fn main() {
    let mut words = std::env::args().skip(1).filter(|word| word != "--bench");
    let mut count = |usual| {
        words
            .next()
            .map_or(usual, |it| it.parse().expect("a number"))
    };
    let customers = count(100_000);
    let mut work = Workload::new(customers, count(0));
    let requests = asked(&Vec::from_iter(
        (0..OWN_LEDGERS).flat_map(|_| work.payments()),
    ));
    let (net, writer) = (&work.net, &work.north.writer);
    let decide = |books: &mut Books, requests| Writer::clone(writer).decide(books, requests);

    let mut memory = gateway(net, NORTH, customers);
    measure(&work, "memory", async |_, _| {
        memory.post_some(net, 1).unwrap();
        (memory.books.head.last.sequence, memory.books.head.stage)
    })
    .await;
    let began = Instant::now();
    requests
        .chunks(250)
        .for_each(|part| drop(decide(&mut memory.books, part)));
    report("memory", "decisions", requests.len(), began);

    let mut stranger = Reader::new(net.hash, PublicKey([1; 32]), Vec::new(), 2 * customers);
    let (remittances, began) = (
        work.phases
            .iter()
            .find(|it| it.name == "remittances sent")
            .unwrap(),
        Instant::now(),
    );
    for ledger in &net.ledgers[remittances.ledgers.clone()] {
        stranger.read(&downloaded(ledger));
    }
    report(
        "memory",
        "other firms' remittances",
        remittances.count,
        began,
    );

    for location in words {
        let place = if location.contains("://") {
            "PostgreSQL"
        } else {
            "SQLite"
        };
        let (seed, head) = (NORTH.seed(0), net.empty_head(NORTH));
        let books =
            trellis_gateway::Books::open_unserved(&location, &seed, net.genesis.clone(), head)
                .await
                .unwrap();
        measure(&work, place, async |ledger, is_last| {
            let head = books
                .post(&[downloaded(ledger)], None)
                .await
                .unwrap()
                .unwrap();
            if is_last {
                books.saved().await;
            }
            (head.last.sequence, head.stage)
        })
        .await;
        assert_eq!(books.head().await.unwrap(), work.north.books.head);
        let began = Instant::now();
        for part in requests.chunks(250) {
            let (writer, part) = (writer.clone(), part.to_vec());
            books
                .look(move |rows| drop(writer.clone().decide(rows, &part)))
                .await
                .unwrap();
        }
        report(place, "decisions", requests.len(), began);
    }
}
