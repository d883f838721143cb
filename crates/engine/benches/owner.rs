//! What the engine's one thread spends on a payment within the firm: `cargo bench -p trellis-engine -- CUSTOMERS ORDERS_A_SECOND SECONDS`.
//!
//! Time is virtual, with a ledger every 130 ms that takes appends 500 ms old. Only the engine's own calls are timed, and not the
//! store, the private log or the reading of ledgers, which other threads do. A tenth of the customers make nearly half of the payments.

#[path = "../../books/tests/books/network.rs"]
mod network;
#[path = "../tests/sim/store.rs"]
#[expect(dead_code)]
mod store;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use trellis_books::records::{Answer, Chunk, Status};
use trellis_books::{Asked, Authority, Grounds, Request, Stamp, Writer};
use trellis_engine::*;
use trellis_ledger::{Hash, Payment};
use trellis_pages::{News, Process, Reply, Summary, Version};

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

fn reply(request: &trellis_pages::Request) -> Reply {
    Reply {
        is_committed: request.turn.is_some(),
        may_write: true,
        version: Version::default(),
        promise: request.promise,
        folder: Summary::default(),
        news: News::default(),
        blocks: Vec::new(),
        twins: Vec::new(),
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
    let (
        mut net,
        Gateway {
            books,
            mut reader,
            writer,
            ..
        },
    ) = firm(customers);
    let (mut store, writer) = (
        Store::of(&books),
        Writer::new(net.hash, writer.keys, LIFETIME_MS),
    );
    reader.has_read_all(&books.head);
    let mut engine = Timed(
        Engine::new(books.head, writer, Process(1), Limits::default()),
        Duration::ZERO,
    );
    let (mut sent, mut unsaved) = (
        VecDeque::<(u64, Payment)>::new(),
        VecDeque::<Arc<Posting>>::new(),
    );
    let (mut stamps, mut asked_ms, mut waits_ms) = (0, Vec::new(), Vec::new());
    let draw = || name((rand::random::<f64>().powi(3) * customers as f64) as u64);
    for ms in 0..seconds * 1_000 + 4_000 {
        let count = (1_000..seconds * 1_000 + 1_000)
            .contains(&ms)
            .then_some(rate / 1_000);
        for _ in 0..count.unwrap_or(0) {
            let (payer, payee) = std::iter::repeat_with(|| (draw(), draw()))
                .find(|it| it.0 != it.1)
                .unwrap();
            let request = payment(
                &format!("{:032x}", rand::random::<u128>()),
                &payer,
                &payee,
                usd(1),
            );
            stamps += 1;
            let asked = Asked {
                request,
                grounds: Grounds::new(Authority::Gateway, Stamp(stamps)),
            };
            let ticket = Ticket(asked_ms.len() as u64);
            asked_ms.push(ms);
            engine.call(|it| {
                it.ask(Ask {
                    ticket,
                    asked,
                    items: None,
                    deadline_ms: u64::MAX,
                })
            });
        }
        if ms % 130 == 0 {
            let due = Vec::from_iter(
                sent.drain(..sent.partition_point(|it| it.0 + 500 <= ms))
                    .map(|it| it.1),
            );
            let ledger = ReadLedger::new(net.close_after(130, &due).clone().into(), &mut reader);
            engine.call(|it| it.take_ledger(ledger));
        }
        stamps += 1;
        let now = Now {
            ms,
            clock_ms: 0,
            entropy: Hash(rand::random()),
            stamp: Stamp(stamps),
        };
        for output in engine.call(|it| it.run(now)) {
            match output {
                Output::Outcome(
                    ticket,
                    Outcome::Decided {
                        answer: Some(it), ..
                    },
                ) => {
                    assert!(
                        matches!(it.answer, Answer::Order(_, it) if matches!(it.status, Status::Confirmed { .. }))
                    );
                    waits_ms.push(ms - asked_ms[ticket.0 as usize]);
                }
                Output::Fetch(mut fetch) => {
                    store.load(&mut fetch.tables);
                    engine.call(|it| it.take_rows(*fetch));
                }
                Output::Exchange(request) => {
                    engine.call(|it| it.take_reply(Some(reply(&request)), ms))
                }
                Output::Send { append, .. } => sent.push_back((ms, append)),
                Output::Posted(posting) => unsaved.push_back(posting),
                Output::MaySave(step) => {
                    (unsaved.drain(..unsaved.partition_point(|it| it.step <= step)))
                        .for_each(|it| store.save(&it));
                    engine.call(|it| it.note_saved(step));
                }
                _ => {}
            }
        }
    }
    assert_eq!(waits_ms.len(), asked_ms.len(), "not all were confirmed");
    waits_ms.sort();
    let each_us = engine.1.as_secs_f64() * 1e6 / waits_ms.len() as f64;
    println!(
        "{each_us:.1} µs a payment; in virtual time the p99 is {} ms",
        waits_ms[waits_ms.len() * 99 / 100]
    );
}
