//! What the engine's one thread spends on a payment within the firm: `cargo bench -p trellis-engine -- CUSTOMERS ORDERS_A_SECOND SECONDS`.
//!
//! Time is virtual, with a ledger every 130 ms that takes appends 500 ms old. Only the engine's own calls are timed, and not the
//! database, the freeing of rows or the reading of ledgers, which other threads do. A tenth of the customers make nearly half of the payments.

#[path = "../../books/tests/books/network.rs"]
mod network;
#[path = "../tests/sim/store.rs"]
mod store;

use std::collections::VecDeque;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};

use trellis_books::records::{Answer, Chunk, Status};
use trellis_books::{Asked, Authority, Grounds, Request, Stamp};
use trellis_engine::*;
use trellis_ledger::{Hash, Payment};

use self::network::*;
use self::store::Store;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn name(number: u64) -> String {
    format!("c-{number:09}")
}

/// Each customer has a million dollars.
fn firm(customers: u64) -> (Network, Gateway) {
    let mut net = Network::new(2 + customers as usize / 200);
    net.accept(&[net.opening(NORTH)]);
    net.accept(&[net.upgrading(NORTH)]);
    let mut gateway = Gateway {
        rehearses: false,
        ..Gateway::new(&net, NORTH, 1)
    };
    let mut write = |net: &mut Network, requests: &dyn Fn(&Gateway) -> Vec<Request>| {
        gateway.catch_up(net).unwrap();
        let append = gateway.write(&requests(&gateway));
        net.accept(&[append]);
    };
    write(&mut net, &|_| {
        Chunk::split(2, std::iter::empty())
            .map(Request::Base)
            .collect()
    });
    write(&mut net, &|it| {
        vec![it.changing(NORTH.profile("bank").into())]
    });
    net.accept(&[net.deposit(&[NORTH.customer("bank").public()], usd(1 << 39))]);
    net.accept(&net.sweeps(NORTH, "bank"));
    for some in Vec::from_iter((0..customers).map(name)).chunks(200) {
        write(&mut net, &|it| {
            some.iter()
                .map(|id| it.changing(NORTH.profile(id).into()))
                .collect()
        });
        write(&mut net, &|_| {
            some.iter()
                .map(|id| payment(id, "bank", id, usd((1 << 39) / customers)))
                .collect()
        });
    }
    gateway.catch_up(&net).unwrap();
    (net, gateway)
}

/// It tells when its payment was asked for, once that is confirmed.
struct Payer(u64, Sender<u64>);

impl Asker for Payer {
    fn is_waiting(&self) -> bool {
        true
    }

    fn end(self: Box<Self>, outcome: Result<Outcome, Unanswered>) {
        let answer = outcome.unwrap().answer.unwrap().answer;
        assert!(
            matches!(answer, Answer::Order(_, it) if matches!(it.status, Status::Confirmed { .. }))
        );
        self.1.send(self.0).unwrap();
    }
}

fn reply(call: &Call, promise: &mut Epoch) -> Reply {
    *promise = call.promise.unwrap_or(*promise);
    Reply {
        is_committed: !call.flights.is_empty(),
        may_write: true,
        promise: *promise,
        floor: Some(promise.ledger),
        ..Reply::default()
    }
}

fn draw_payment(customers: u64, stamp: u64) -> Asked {
    let draw = || name((rand::random::<f64>().powi(3) * customers as f64) as u64);
    let (payer, payee) = std::iter::repeat_with(|| (draw(), draw()))
        .find(|it| it.0 != it.1)
        .unwrap();
    let key = format!("{:032x}", rand::random::<u128>());
    Asked {
        request: payment(&key, &payer, &payee, usd(1)),
        grounds: Grounds::new(Authority::Gateway, Stamp(stamp)),
    }
}

struct Timed(Engine, Duration);

impl Timed {
    fn call<T>(&mut self, call: impl FnOnce(&mut Engine) -> T) -> T {
        let (began, result) = (Instant::now(), call(&mut self.0));
        self.1 += began.elapsed();
        result
    }
}

fn main() {
    let numbers = Vec::from_iter(
        std::env::args()
            .skip(1)
            .filter_map(|it| it.parse::<u64>().ok()),
    );
    let [customers, rate, seconds] = numbers.try_into().unwrap_or([200_000, 20_000, 10]);
    let (mut net, mut gateway) = firm(customers);
    let (mut store, head) = (Store::of(&gateway.books), gateway.books.head);
    gateway.reader.has_read_all(&head);
    let mut engine = Engine::new(head, net.hash, Limits::default());
    (engine.writer().keys, engine.writer().lifetime_ms) = (gateway.writer.keys, LIFETIME_MS);
    engine.begin_writing(0);
    let (mut engine, mut promise) = (Timed(engine, Duration::ZERO), Epoch::default());
    let (mut sent, (confirm, confirmed)) = (VecDeque::<(u64, Payment)>::new(), channel());
    let (mut asked, mut waits_ms) = (0, Vec::new());
    for ms in 0..seconds * 1_000 + 4_000 {
        for _ in 0..rate / 1_000 * u64::from(ms < seconds * 1_000) {
            asked += 1;
            let payer = Box::new(Payer(ms, confirm.clone()));
            let payment = draw_payment(customers, asked);
            engine.call(|it| it.ask(payment, payer));
        }
        if ms % 130 == 0 {
            let due = sent.drain(..sent.partition_point(|it| it.0 + 500 <= ms));
            let ledger = net.close_after(130, &Vec::from_iter(due.map(|it| it.1)));
            let ledger =
                ReadLedger::new(ledger.clone().into(), engine.0.head(), &mut gateway.reader);
            engine.call(|it| it.take_ledger(ledger));
        }
        let (clock_ms, entropy) = (0, Hash(rand::random()));
        for output in engine.call(|it| {
            it.run(Now {
                ms,
                clock_ms,
                entropy,
            })
        }) {
            match output {
                Output::Outcome(asker, outcome) => asker.end(*outcome),
                Output::Fetch(mut fetch) => {
                    store.load(&mut fetch.tables, |_| true);
                    fetch.heads.push(store.head.clone());
                    engine.call(|it| it.take_rows(*fetch, ms));
                }
                Output::Exchange(call) => {
                    engine.call(|it| it.take_reply(Some(reply(&call, &mut promise)), ms))
                }
                Output::Send { flight, .. } => sent.push_back((ms, flight.payment.clone())),
                Output::Posted(posting) => {
                    store.save(&posting);
                    engine.call(|it| it.note_saved(posting.step));
                }
                _ => {}
            }
        }
        waits_ms.extend(confirmed.try_iter().map(|asked_ms| ms - asked_ms));
    }
    assert_eq!(waits_ms.len() as u64, asked, "not all were confirmed");
    waits_ms.sort();
    let each_us = engine.1.as_secs_f64() * 1e6 / waits_ms.len() as f64;
    println!(
        "{each_us:.1} µs a payment; in virtual time the p99 is {} ms",
        waits_ms[waits_ms.len() * 99 / 100]
    );
}
