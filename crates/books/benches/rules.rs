//! What deciding, reading and posting cost one firm for each deal, in version 2, with all rows in memory.
//!
//! A third of its deals are payments within the firm, a third remittances that it sends, and a third those that it receives.
//! Seven ledgers' appends are in flight at a time.

#[path = "../tests/books/network.rs"]
mod network;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_books::records::{Carried, Chunk, Rules};
use trellis_books::{Asked, Change, Decision, Reader, Request, post};
use trellis_ledger::{Payment, PublicKey};

use self::network::*;

/// As in `trellis`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CUSTOMERS: u32 = 100_000;
const FUNDS: u64 = 1_000_000;
const LEDGERS: usize = 100;
const LEDGERS_IN_FLIGHT: usize = 7;
const LEDGER_MS: u64 = 130;
/// Of each kind, in each ledger.
const DEALS: usize = 800;

struct Side {
    firm: Firm,
    gateway: Gateway,
    offers: Vec<Request>,
    deals: usize,
    /// Deciding, reading and posting.
    times: [Duration; 3],
}

fn name(number: u32) -> String {
    format!("c{:08x}", number.wrapping_mul(0x9e37_79b9))
}

fn base() -> impl Iterator<Item = Request> {
    let any = NORTH.profile("any");
    let items = (0..CUSTOMERS).flat_map(move |number| {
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

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    *total += began.elapsed();
    result
}

impl Side {
    /// In as many appends as they take.
    #[inline(never)]
    fn decide(&mut self, requests: Vec<Request>) -> Vec<Payment> {
        let (asked, mut appends) = (
            Vec::from_iter(requests.into_iter().map(Asked::from)),
            Vec::new(),
        );
        let (Gateway { writer, books, .. }, mut rest) = (&mut self.gateway, &asked[..]);
        while !rest.is_empty() {
            let written = timed(&mut self.times[0], || writer.decide(books, rest)).unwrap();
            assert!(
                written.decisions[..written.fitted]
                    .iter()
                    .all(|it| *it == Decision::Recorded)
            );
            appends.extend(written.flight.map(|it| it.payment));
            rest = &rest[written.fitted..];
        }
        self.deals += asked.len();
        appends
    }

    #[inline(never)]
    fn post(&mut self, net: &Network) {
        let Gateway {
            writer,
            books,
            reader,
            ..
        } = &mut self.gateway;
        let run = timed(&mut self.times[1], || {
            [reader.read(net.ledgers.last().unwrap())]
        });
        timed(&mut self.times[2], move || {
            let posted = post(books, &run).unwrap().unwrap();
            assert_eq!(posted.alarms, []);
            books.commit();
            writer.release(|it| posted.appends.contains(&it.id));
        });
    }
}

fn set_up(net: &mut Network, firm: Firm) -> Side {
    let mut gateway = Gateway::new(net, firm, 1);
    let keys = Vec::from_iter(gateway.writer.keys.iter().map(|it| it.view.clone()));
    gateway.reader = Reader::new(net.hash, net.address(firm), keys, CUSTOMERS as usize);
    gateway.rehearses = false;
    let policy = gateway.changing(Change::Setting(policy(Rules::default())));
    for request in base().chain([policy]) {
        gateway.catch_up(net).unwrap();
        net.close_after(1, &[gateway.write(&[request])]);
    }
    Side {
        firm,
        gateway,
        offers: Vec::new(),
        deals: 0,
        times: Default::default(),
    }
}

fn main() {
    let (mut net, mut rng) = (Network::new(1), ChaCha8Rng::seed_from_u64(1));
    let (firms, funds) = ([NORTH, EAST], usd(FUNDS * u64::from(CUSTOMERS)));
    net.accept(&firms.map(|it| net.opening(it)));
    let deposit = net.deposit(&firms.map(|it| net.address(it)), funds);
    net.accept(&[deposit, net.upgrading(NORTH), net.upgrading(EAST)]);
    let mut sides = firms.map(|firm| set_up(&mut net, firm));
    sides
        .iter_mut()
        .for_each(|it| it.gateway.catch_up(&net).unwrap());
    let mut in_flight = VecDeque::from(vec![Vec::new(); LEDGERS_IN_FLIGHT]);
    let customer = |rng: &mut ChaCha8Rng| name(rng.random_range(0..CUSTOMERS));
    let key = |rng: &mut ChaCha8Rng| {
        format!(
            "{:08x}-0000-4000-8000-{:012x}",
            rng.random::<u32>(),
            rng.random::<u32>()
        )
    };
    for _ in 0..LEDGERS {
        let mut appends = Vec::new();
        for (own, other) in [(0, 1), (1, 0)] {
            let (from, to, rng) = (sides[own].firm, sides[other].firm, &mut rng);
            let mut requests = std::mem::take(&mut sides[own].offers);
            for _ in 0..DEALS {
                requests.push(payment(&key(rng), &customer(rng), &customer(rng), usd(1)));
                requests.push(net.remittance(from, &key(rng), &customer(rng), to, usd(1)));
            }
            let written = sides[own].decide(requests);
            let transfers = written.iter().flat_map(|it| net.transfers_in(it));
            sides[other].offers = transfers
                .map(|it| acceptance(&it, from, &customer(rng)))
                .collect();
            appends.extend(written);
        }
        in_flight.push_back(appends);
        net.close_after(LEDGER_MS, &in_flight.pop_front().unwrap());
        sides.iter_mut().for_each(|it| it.post(&net));
    }
    let Side {
        times,
        deals,
        gateway,
        ..
    } = &sides[0];
    let posted = deals * (LEDGERS - LEDGERS_IN_FLIGHT) / LEDGERS;
    assert!(gateway.books.tables.received.rows().count() > posted / 4);
    let [decide, read, post] = [(0, *deals), (1, posted), (2, posted)]
        .map(|(step, count)| times[step].as_secs_f64() * 1e6 / count as f64);
    println!(
        "decide {decide:.2}, read {read:.2}, post {post:.2}: {:.2} µs a deal",
        decide + read + post
    );
}
