//! What things cost in virtual time, in which a ledger takes about 0.7 s.

use std::cell::RefCell;
use std::rc::Rc;

use trellis_books::Request;
use trellis_books::records::{Answer, Reason};
use trellis_engine::Limits;

use crate::chain::{CONSENSUS_MS, CUSTOMERS, LEDGER_GAP_MS};
use crate::client::{Client, is_paid, phone};
use crate::clock::Clock;
use crate::network::{payment, text, usd};
use crate::oracles::all_is_well;
use crate::world::{TIGHT, World};

/// The pace of appends, the network, and a few exchanges.
const ONE_LEDGER_MS: u64 = 100 + CONSENSUS_MS + 50 + LEDGER_GAP_MS + 50;

fn calm(seed: u64, twins: usize) -> World {
    World::new(Clock::new(seed), &vec![5; twins], Limits::default())
}

fn given_up(world: &World) -> u64 {
    let twins = world.twins.iter();
    twins.map(|it| it.ask(|it| it.count("given up"))).sum()
}

/// Sends one of a dollar every `gap_ms` for 3 s, from the client that `choose` picks. Returns the longest wait.
fn longest_wait(world: &mut World, gap_ms: u64, choose: impl Fn(&World, u64) -> Client) -> u64 {
    let longest = Rc::new(RefCell::new(0));
    for number in 0..3_000 / gap_ms {
        let (client, longest) = (choose(world, number), longest.clone());
        let [payer, payee] = [0, 1].map(|it| CUSTOMERS[(number as usize + it) % CUSTOMERS.len()]);
        world.clients.spawn(async move {
            let (clock, began_ms) = (client.clock.clone(), client.clock.ms());
            let key = format!("at {began_ms}");
            assert!(is_paid(&client.pay(key, payer, Some(payee), 1).await));
            longest.replace_with(|it| (clock.ms() - began_ms).max(*it));
        });
        world.pass_ms(gap_ms);
    }
    world.run_until("the orders do not end", |it| it.clients.len() == 0);
    longest.take()
}

#[test]
fn twins_never_beat_each_others_appends_however_the_load_is_split() {
    for (seed, one_in) in (0..12).zip([2, 100].into_iter().cycle()) {
        let mut world = calm(seed, 2);
        let before = given_up(&world);
        let split = |world: &World, number| world.client_of(usize::from(number % one_in == 0));
        let longest_ms = longest_wait(&mut world, 2, split);
        assert!(longest_ms <= ONE_LEDGER_MS, "{longest_ms} ms");
        assert_eq!(given_up(&world), before);
    }
}

#[test]
fn a_twin_that_commits_all_the_time_does_not_keep_out_one_that_is_far_from_the_database() {
    let limits = Limits {
        group: 1,
        ..Limits::default()
    };
    let mut world = World::new(Clock::new(2), &[5, 5], limits);
    world.twins[1].machine.distance_ms.set(30);
    let busy_until_ms = world.clock.ms() + 16_000;
    // A full group is decided at once, so the first twin always has a turn under way.
    for number in 0..1_600 {
        let busy = world.client_of(0);
        world.background.spawn(async move {
            busy.clock.sleep(10 * number..10 * number + 1).await;
            busy.pay(format!("busy {number}"), "cy", Some("cy"), 1)
                .await;
        });
    }
    world.pass_ms(100);
    for number in 0..10 {
        let began_ms = world.clock.ms();
        world.finish(
            world
                .client_of(1)
                .pay(format!("{number}"), "ann", Some("bea"), 1),
        );
        let waited_ms = world.clock.ms() - began_ms;
        assert!(waited_ms <= ONE_LEDGER_MS + 250, "{waited_ms} ms");
    }
    assert!(world.clock.ms() < busy_until_ms, "the load ended too soon");
}

#[test]
fn a_refusal_takes_one_ledger() {
    let mut world = calm(3, 1);
    let began_ms = world.clock.ms();
    let answer = world.finish(
        world
            .client()
            .pay("too much".into(), "ann", Some("bea"), 1_001),
    );
    assert!(matches!(answer, Answer::Refused(it) if it.reason == Reason::InsufficientFunds));
    assert!(world.clock.ms() - began_ms <= ONE_LEDGER_MS);
}

#[test]
fn an_order_whose_money_comes_with_its_refusal_is_paid_without_being_sent_again() {
    let mut world = calm(4, 1);
    let client = world.client();
    client.deposit(&["ann"], 500);
    world.pass_ms(100);
    let requests = |it: &World| it.record.borrow().counts["requests"];
    let before = requests(&world);
    assert!(is_paid(&world.finish(client.pay(
        "in time".into(),
        "ann",
        Some("bea"),
        1_400
    ))));
    assert_eq!(requests(&world), before + 1);
}

#[test]
fn a_frozen_twin_holds_up_no_order() {
    for seed in 0..20 {
        let mut world = calm(seed, 2);
        for number in 0..world.clock.draw(20..40) {
            let paying = world
                .client_of(1)
                .pay(format!("{number}"), "hana", Some("gus"), 1);
            world.background.spawn(async { drop(paying.await) });
            world.pass_ms(7);
        }
        world.twins[1].paused_until_ms.set(u64::MAX);
        let longest_ms = longest_wait(&mut world, 10, |it, _| it.client_of(0));
        assert!(
            longest_ms <= ONE_LEDGER_MS + 100,
            "seed {seed}: {longest_ms} ms"
        );
    }
}

#[test]
fn the_survivor_sends_the_append_of_a_twin_that_died_as_it_committed() {
    let mut world = calm(5, 2);
    world.pass_ms(4_000);
    let paying = |it: &World, twin| {
        it.client_of(twin)
            .pay("left".into(), "ann", Some("bea"), 10)
    };
    let began_ms = world.clock.ms();
    world.start(paying(&world, 0));
    world.run_until("no append is committed", |it| {
        !it.database.backup().turns.flights.is_empty()
    });
    world.twins[0].kill(u64::MAX);
    let answer = world.finish(paying(&world, 1));
    let waited_ms = world.clock.ms() - began_ms;
    assert!(
        is_paid(&answer) && waited_ms <= ONE_LEDGER_MS,
        "{waited_ms} ms"
    );
}

#[test]
fn the_remittance_of_a_twin_that_died_as_it_committed_ends_once() {
    let mut world = calm(5, 2);
    world.pass_ms(4_000);
    let paying = |it: &World, twin| it.client_of(twin).pay("left".into(), "ann", None, 10);
    world.start(paying(&world, 0));
    world.run_until("no append is committed", |it| {
        !it.database.backup().turns.flights.is_empty()
    });
    world.twins[0].kill(u64::MAX);
    let answer = world.finish(paying(&world, 1));
    assert!(!answer.is_pending());
    assert_eq!(world.finish(paying(&world, 1)), answer);
}

#[test]
fn the_append_of_a_twin_that_has_no_node_is_sent_by_the_other() {
    let mut world = calm(6, 2);
    world.twins[0].machine.holds.nodes.set(u64::MAX);
    let paying = |it: &World, twin| it.client_of(twin).pay("cut".into(), "ann", Some("bea"), 10);
    world.start(paying(&world, 0));
    world.pass_ms(200);
    let began_ms = world.clock.ms();
    assert!(is_paid(&world.finish(paying(&world, 1))));
    assert!(world.clock.ms() - began_ms <= ONE_LEDGER_MS);
}

#[test]
fn a_gateway_that_starts_on_a_resting_network_makes_it_close_a_ledger() {
    let mut world = calm(8, 1);
    world.chain.borrow_mut().rest_ms = 5_000;
    world.twins[0].kill(0);
    let (began_ms, client) = (world.clock.ms(), world.client());
    world.finish(async move { client.read("ann").await });
    let waited_ms = world.clock.ms() - began_ms;
    assert!(waited_ms <= 600 + ONE_LEDGER_MS, "{waited_ms} ms");
}

#[test]
fn no_turn_waits_for_a_number_that_was_known_when_its_order_came() {
    let mut world = calm(11, 1);
    world.finish(world.client().pay("warm".into(), "ann", Some("bea"), 1));
    world.pass_ms(3_000);
    world.finish(world.client().find(1));
    // The number is kept for 2 s, and the second order waits 100 ms for its turn.
    world.pass_ms(1_930);
    world.start(world.client().pay("first".into(), "ann", Some("bea"), 1));
    world.pass_ms(20);
    let mut request = payment("by number", "ann", "bea", usd(1));
    if let Request::Order(placement) = &mut request {
        placement.named = vec![(phone(1), Some(text("bea")))];
    }
    let client = world.client();
    world.start(async move { client.ask_once(request).await });
    world.pass_ms(20);
    world.twins[0].machine.holds.fetches.set(u64::MAX);
    world.pass_ms(150);
    assert_eq!(world.database.backup().turns.flights.len(), 2);
}

#[test]
fn a_twin_that_passes_over_the_ledger_with_a_transfers_result_tells_it_at_once() {
    let mut watched = 0;
    for seed in 0..10 {
        let mut world = calm(seed, 2);
        let requests = |it: &World| it.record.borrow().counts["requests"];
        let before = requests(&world);
        world.pass_ms(13 * seed);
        world.start(world.client_of(1).pay("remittance".into(), "ann", None, 1));
        world.run_until("it is neither pending nor paid", |it| {
            requests(it) == before + 2 || it.clients.len() == 0
        });
        watched += world.clients.len();
        world.pass_ms(1);
        world.twins[1].machine.holds.nodes.set(u64::MAX);
        world.pass_ms(1_000);
        let client = world.client_of(1);
        world.finish(async move { client.read("ann").await });
        world.pass_ms(50);
        assert_eq!(world.clients.len(), 0, "seed {seed}");
    }
    assert!(watched > 0);
}

#[test]
fn an_idle_gateway_makes_no_exchange() {
    let mut world = calm(7, 1);
    world.pass_ms(5_000);
    let before = world.database.server.borrow().exchanges;
    world.pass_ms(10_000);
    assert_eq!(world.database.server.borrow().exchanges, before);
    assert!(world.database.backup().turns.flights.is_empty());
}

#[test]
fn tables_that_lag_hold_up_orders_but_no_block() {
    let mut world = World::new(Clock::new(9), &[5], TIGHT);
    world.twins[0].machine.holds.saves.set(u64::MAX);
    let paying = |it: &World, number| it.client().pay(format!("{number}"), "ann", Some("bea"), 1);
    (0..TIGHT.unsaved_deals).for_each(|it| world.start(paying(&world, it)));
    world.run_until("the orders do not end", |it| it.clients.len() == 0);
    world.start(paying(&world, TIGHT.unsaved_deals));
    world.pass_ms(2 * ONE_LEDGER_MS);
    world.finish(world.client().set_block("cy", true));
    assert_eq!(world.clients.len(), 1);
    world.twins[0].heal();
    all_is_well(&mut world);
}

#[test]
fn posting_waits_while_the_tables_lack_too_many_rows() {
    let mut world = World::new(Clock::new(10), &[5], TIGHT);
    world.twins[0].machine.holds.saves.set(u64::MAX);
    for _ in 0..40 {
        world.client().deposit(&CUSTOMERS, 1);
        world.pass_ms(LEDGER_GAP_MS);
    }
    let rows = world.twins[0].ask(|driver| {
        let unsaved = driver.unsaved.iter();
        Vec::from_iter(unsaved.map(|it| it.changes.changed_rows() + it.posted.entries.len()))
    });
    let (last, others) = rows.split_last().unwrap();
    let before = others.iter().sum::<usize>();
    assert!(
        (before + 1..=before + last).contains(&TIGHT.unsaved_rows),
        "{rows:?}"
    );
    world.twins[0].heal();
    all_is_well(&mut world);
}

#[test]
fn a_twin_that_has_no_node_soon_finds_its_answer_in_the_others_saves() {
    let mut world = calm(7, 2);
    world.twins[0].machine.holds.nodes.set(u64::MAX);
    for number in 0..1_500 {
        let busy = world.client_of(1);
        world.background.spawn(async move {
            busy.clock.sleep(20 * number..20 * number + 1).await;
            busy.pay(format!("busy {number}"), "cy", Some("cy"), 1)
                .await;
        });
    }
    let longest_ms = longest_wait(&mut world, 5, |it, _| it.client_of(0));
    assert!(longest_ms <= 3 * ONE_LEDGER_MS, "{longest_ms} ms");
}
