//! Losses that random faults seldom bring about.

use trellis_books::{Decision, Stop};
use trellis_engine::Limits;

use crate::client::is_paid;
use crate::clock::Clock;
use crate::oracles::all_is_well;
use crate::world::{TIGHT, World};

fn twins(seed: u64) -> World {
    World::new(Clock::new(seed), &[5, 5], TIGHT)
}

fn alone(seed: u64) -> World {
    World::new(Clock::new(seed), &[5], TIGHT)
}

fn ann_pays(world: &mut World, twin: usize, key: &str) -> bool {
    let paying = world.client_of(twin).pay(key.into(), "ann", Some("bea"), 1);
    is_paid(&world.finish(paying))
}

fn give_number(world: &mut World, id: &'static str, number: u64) {
    let decision = world.finish(world.client_of(0).put_contact(id, number));
    assert_eq!(decision, Decision::Done);
}

/// If not, its holder has been checked.
fn is_in_doubt(world: &mut World, twin: usize, number: u64) -> bool {
    world.finish(world.client_of(twin).find(number));
    let counts = &mut world.record.borrow_mut().counts;
    counts.remove("number in doubt").is_some()
}

#[test]
fn a_gateway_whose_tables_went_back_answers_nobody_until_it_is_as_far_as_it_was() {
    let mut world = alone(1);
    let before = world.database.backup();
    assert!(ann_pays(&mut world, 0, "lost"));
    world.pass_ms(1_000);
    world.twins[0].machine.holds.nodes.set(u64::MAX);
    world.database.go_back_to(before);
    let client = world.client();
    let read = world.finish(async move { client.look_once(|_| ()).await });
    assert_eq!(read, None);
    world.twins[0].heal();
    all_is_well(&mut world);
}

#[test]
fn books_that_have_a_ledger_which_a_restart_gave_up_stop_and_answer_nobody() {
    let mut world = alone(12);
    let chain = world.chain.borrow().clone();
    assert!(ann_pays(&mut world, 0, "given up"));
    world.twins[0]
        .machine
        .holds
        .nodes
        .set(world.clock.ms() + 3_000);
    world.pass_ms(1_000);
    let last = world.twins[0].ask(|it| it.engine.head().last.sequence);
    world.chain.replace(chain);
    world.pass_ms(5_000);
    world.twins[0].ask(|it| assert_eq!(it.stop, Some(Stop::OtherChain(last))));
    let client = world.client();
    let read = world.finish(async move { client.look_once(|_| ()).await });
    assert_eq!(read, None);
}

fn block_in_a_stall(world: &mut World) {
    world.chain.borrow_mut().stalled_until_ms = world.clock.ms() + 12_000;
    // So no append has the block, and only the database can tell of it.
    world.twins[0].machine.holds.nodes.set(u64::MAX);
    (world.background).spawn(world.client_of(0).set_block("ann", true));
    world.run_until("the block is not owed", |it| it.client().is_owed("ann"));
}

#[test]
fn a_block_that_came_in_a_stall_binds_the_twin_that_outlives_it() {
    let mut world = twins(2);
    block_in_a_stall(&mut world);
    world.twins[0].kill(u64::MAX);
    world.database.crash();
    assert!(!ann_pays(&mut world, 1, "blocked"));
}

#[test]
fn a_block_that_a_restore_lost_is_put_back() {
    let mut world = twins(13);
    let before = world.database.backup();
    block_in_a_stall(&mut world);
    world.pass_ms(100);
    world.database.go_back_to(before);
    let client = world.client_of(0);
    world.finish(async move { client.look_once(|_| ()).await });
    assert!(world.client().is_owed("ann"));
}

#[test]
fn a_block_that_was_lifted_stays_lifted_at_a_twin_that_slept_through_both() {
    for is_killed in [true, false] {
        let mut world = twins(3);
        world.twins[1].machine.holds.nodes.set(u64::MAX);
        world.start(world.client_of(0).set_block("ann", true));
        world.run_until("the block is not owed", |it| it.client().is_owed("ann"));
        // It learns of the block, and falls asleep before it can sign an append with that.
        let client = world.client_of(1);
        world.twins[1].machine.holds.fetches.set(u64::MAX);
        world.finish(async move { client.look_once(|_| ()).await });
        match is_killed {
            true => world.twins[1].kill(u64::MAX),
            false => world.twins[1].paused_until_ms.set(u64::MAX),
        }
        world.run_until("the block is not posted", |it| it.clients.len() == 0);
        world.finish(world.client_of(0).set_block("ann", false));
        world.pass_ms(2_000);
        world.twins[1].heal();
        world.pass_ms(5_000);
        assert!(ann_pays(&mut world, 1, "free"));
    }
}

#[test]
fn a_number_is_never_nobodys_at_a_twin_that_has_yet_to_post_its_holders_new_name() {
    let mut world = twins(4);
    world.start(world.client_of(0).put_contact("ann", 0));
    let holds = &world.twins[1].machine.holds;
    holds.nodes.set(world.clock.ms() + 2_500);
    holds.fetches.set(world.clock.ms() + 2_000);
    assert!(!is_in_doubt(&mut world, 1, 0));
}

#[test]
fn a_slow_read_of_a_number_does_not_hide_the_holder_that_it_has_got_since() {
    let mut world = World::new(Clock::new(8), &[5, 5], Limits::default());
    // So that the other twin's saves are never ahead of it.
    world.twins[0].machine.holds.saves.set(u64::MAX);
    world.twins[1].machine.holds.numbers.set(u64::MAX);
    world.background.spawn(world.client_of(1).find(9));
    world.pass_ms(100);
    // Or it would ask again, and so have the number read again.
    world.background = Default::default();
    give_number(&mut world, "ann", 9);
    world.pass_ms(3_000);
    world.twins[1].heal();
    world.pass_ms(1);
    assert!(!is_in_doubt(&mut world, 1, 9));
}

#[test]
fn a_number_is_in_doubt_from_the_very_ledger_that_names_details_which_are_lost() {
    let mut world = twins(9);
    (world.twins.iter()).for_each(|it| it.machine.holds.saves.set(u64::MAX));
    let before = world.database.backup().contacts;
    world.start(world.client_of(0).put_contact("ann", 9));
    world.pass_ms(100);
    world.database.server.borrow_mut().tables.contacts = before;
    for _ in 0..200 {
        world.start(world.client_of(1).find(9));
        world.pass_ms(5);
    }
    world.run_until("the reads do not end", |it| it.clients.len() == 0);
    assert!(is_in_doubt(&mut world, 1, 9));
    world.twins[1].heal();
    world.pass_ms(1_000);
    assert!(is_in_doubt(&mut world, 1, 9));
    world.put_back_details();
    world.pass_ms(200);
    assert!(!is_in_doubt(&mut world, 1, 9));
}

#[test]
fn appends_whose_deletion_a_restore_has_undone_are_deleted_again() {
    let mut world = alone(14);
    assert!(ann_pays(&mut world, 0, "once"));
    let before = world.database.backup();
    world.pass_ms(1_000);
    assert!(!before.turns.flights.is_empty() && world.database.backup().turns.flights.is_empty());
    world.database.go_back_to(before);
    all_is_well(&mut world);
}

#[test]
fn an_append_stays_for_twins_until_its_ledger_is_saved_also_if_a_save_fails() {
    let mut world = alone(15);
    let holds = world.twins[0].machine.holds.clone();
    world.pass_ms(1_000);
    holds.saves.set(u64::MAX);
    assert!(ann_pays(&mut world, 0, "unsaved"));
    let (append, _) = world.database.backup().turns.flights.pop_first().unwrap();
    holds.nodes.set(u64::MAX);
    holds.saves.set(0);
    world.database.server.borrow_mut().down_until_ms = world.clock.ms() + 50;
    world.pass_ms(2_000);
    assert!(world.database.backup().turns.flights.contains_key(&append));
    world.twins[0].heal();
    all_is_well(&mut world);
}

#[test]
fn a_number_keeps_its_holder_if_a_failover_loses_the_details_before_their_ledger_is_saved() {
    let mut world = alone(10);
    world.twins[0].machine.holds.saves.set(u64::MAX);
    world.pass_ms(100);
    let before = world.database.backup();
    give_number(&mut world, "ann", 9);
    // Only they go back, since a loss that is noticed would hold up all answers until the save.
    world.database.server.borrow_mut().tables.contacts = before.contacts;
    world.pass_ms(3_000);
    assert!(!is_in_doubt(&mut world, 0, 9));
}

#[test]
fn after_such_a_failover_the_number_is_never_taken_for_nobodys() {
    let mut world = alone(10);
    world.twins[0].machine.holds.saves.set(u64::MAX);
    world.pass_ms(100);
    let before = world.database.backup();
    give_number(&mut world, "ann", 9);
    world.database.go_back_to(before);
    world.twins[0]
        .machine
        .holds
        .saves
        .set(world.clock.ms() + 5_000);
    world.pass_ms(3_000);
    // It asserts that a number which is not in doubt has its holder.
    is_in_doubt(&mut world, 0, 9);
}
