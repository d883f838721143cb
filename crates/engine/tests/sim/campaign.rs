//! Random requests under random faults. `SEEDS=0..100000 cargo test --release -p trellis-engine campaign` runs more of them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;

use rayon::prelude::*;
use trellis_engine::Limits;
use trellis_ledger::Hash;

use crate::chain::CUSTOMERS;
use crate::clock::Clock;
use crate::database::Tables;
use crate::oracles;
use crate::world::{TIGHT, World};

const SEEDS: Range<u64> = 0..400;
const FAULTY_MS: u64 = 25_000;
const BACKUP_GAP_MS: u64 = 200;
/// More than there are customers, so that some are nobody's.
const NUMBERS: u64 = 11;

struct Run {
    world: World,
    loses_commits: bool,
    backups: Vec<Tables>,
    orders: u64,
}

impl Run {
    fn new(seed: u64) -> Run {
        let clock = Clock::new(seed);
        let lags_ms = Vec::from_iter((0..clock.draw(1..4)).map(|_| clock.pick(&[0, 5, 40, 400])));
        let limits = clock.pick(&[TIGHT, TIGHT, Limits::default()]);
        let loses_commits = clock.one_in(2);
        let world = World::new(clock, &lags_ms, limits);
        Run {
            world,
            loses_commits,
            backups: Vec::new(),
            orders: 0,
        }
    }

    fn play(mut self) -> (Hash, BTreeMap<&'static str, u64>) {
        let clock = self.world.clock.clone();
        self.world.database.server.borrow_mut().mishaps = clock.pick(&[None, Some(40), Some(300)]);
        let fault_gap_ms = clock.pick(&[500, 1_500, 4_000]);
        for customer in &CUSTOMERS[..2] {
            self.block_for_a_while(customer);
        }
        for elapsed_ms in 0..FAULTY_MS {
            if elapsed_ms % BACKUP_GAP_MS == 0 {
                self.backups.push(self.world.database.backup());
            }
            if clock.one_in(50) && self.world.clients.len() < 100 {
                self.request();
            }
            if clock.one_in(fault_gap_ms) {
                self.fault();
            }
            self.world.tick();
        }
        self.heal();
        oracles::all_is_well(&mut self.world);
        let tip = self.world.chain.borrow().net.state.tip().hash();
        let mut counts = self.world.record.take().counts;
        for twin in self.world.twins.iter() {
            counts.append(&mut twin.ask(|it| it.counts.clone()));
        }
        (tip, counts)
    }

    fn block_for_a_while(&mut self, id: &'static str) {
        let client = self.world.client();
        self.world.clients.spawn(async move {
            client.clock.sleep(0..FAULTY_MS).await;
            client.clone().set_block(id, true).await;
            client.clock.sleep(0..6_000).await;
            client.set_block(id, false).await;
        });
    }

    fn request(&mut self) {
        let (client, clock) = (self.world.client(), self.world.clock.clone());
        let (id, number) = (clock.pick(&CUSTOMERS), clock.draw(0..NUMBERS));
        let clients = &mut self.world.clients;
        match clock.draw(0..40) {
            0..18 => {
                let payee = Some(clock.pick(&CUSTOMERS)).filter(|it| *it != id && !clock.one_in(3));
                let dollars = clock.pick(&[1, 20, 300, 900]);
                self.orders += 1;
                for _ in 0..clock.pick(&[1, 1, 2]) {
                    let paying =
                        client
                            .clone()
                            .pay(format!("order {}", self.orders), id, payee, dollars);
                    clients.spawn(async { drop(paying.await) });
                }
            }
            18..24 => clients.spawn(async move { _ = client.read(id).await }),
            24..32 => clients.spawn(client.find(number)),
            32..38 => clients.spawn(async move { _ = client.put_contact(id, number).await }),
            38 => client.deposit(&[id], 500),
            _ => clients.spawn(client.erase(id)),
        }
    }

    fn fault(&mut self) {
        let World {
            clock,
            twins,
            database,
            chain,
            ..
        } = &self.world;
        let (twin, end_ms) = (
            &twins[clock.draw(0..twins.len() as u64) as usize],
            clock.after(0..clock.pick(&[300, 2_000, 10_000])),
        );
        let age = clock.draw(0..clock.pick(&[2, 5, 200])) as usize;
        let holds = &twin.machine.holds;
        match clock.draw(0..14) {
            0 | 1 => twin.kill(end_ms),
            2 => twin.paused_until_ms.set(end_ms),
            3 => holds.nodes.set(end_ms),
            4 if clock.one_in(2) => chain.borrow_mut().stalled_until_ms = end_ms,
            5 if clock.one_in(2) => database.server.borrow_mut().down_until_ms = end_ms,
            6 => database.server.borrow_mut().delay_ms = 0..clock.pick(&[2, 2, 20, 150]),
            7 | 8 if self.loses_commits => {
                let backup = &self.backups[self.backups.len().saturating_sub(age + 1)];
                database.go_back_to(backup.clone());
                // The only twin that knows of what was lost may be away while others go on.
                (twin.paused_until_ms).set(if clock.one_in(2) { end_ms } else { 0 });
            }
            9 if self.loses_commits => database.crash(),
            10 => self.world.put_back_details(),
            11 => holds.saves.set(end_ms),
            12 => holds.fetches.set(end_ms),
            13 => holds.numbers.set(end_ms),
            _ => {}
        }
    }

    fn heal(&mut self) {
        self.world.twins.iter().for_each(|it| it.heal());
        self.world.chain.borrow_mut().stalled_until_ms = 0;
        let server = &mut *self.world.database.server.borrow_mut();
        (server.mishaps, server.delay_ms) = (None, 0..2);
        server.down_until_ms = server.down_until_ms.min(self.world.clock.ms());
    }
}

fn seeds() -> Range<u64> {
    std::env::var("SEEDS").map_or(SEEDS, |range| {
        let (first, end) = range.split_once("..").expect("SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    })
}

#[test]
fn every_promise_holds_under_random_faults() {
    let runs = seeds()
        .into_par_iter()
        .map(|seed| (seed, catch_unwind(|| Run::new(seed).play().1)));
    let (mut counts, mut failures) = (BTreeMap::<_, u64>::new(), Vec::new());
    for (seed, run) in Vec::from_par_iter(runs) {
        match run {
            Ok(reached) => (reached.into_iter())
                .for_each(|(what, count)| *counts.entry(what).or_default() += count),
            Err(panic) => {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                let text = text.or(panic.downcast_ref::<&str>().copied());
                failures.push(format!("seed {seed}: {:.200}", text.unwrap_or_default()));
            }
        }
    }
    println!("{counts:?}");
    assert!(
        failures.is_empty(),
        "{} failed:\n{}",
        failures.len(),
        failures.join("\n")
    );
    if seeds() == SEEDS {
        for what in [
            "paid",
            "unpaid",
            "erased",
            "started again",
            "evicted",
            "given up",
            "unready",
            "failed",
            "met a block",
            "number in doubt",
            "turned away",
        ] {
            assert!(counts.contains_key(what), "no run has reached {what:?}");
        }
    }
}

/// Each met a race of a few milliseconds, in which a twin decided without knowing of an append.
#[test]
fn runs_that_once_failed_pass() {
    for seed in [194, 2_640, 2_986] {
        Run::new(seed).play();
    }
}

#[test]
fn a_seed_gives_the_same_run_each_time() {
    assert_eq!(Run::new(7).play(), Run::new(7).play());
}
