//! Losses that random faults seldom bring about, and a database that someone has written to.

use std::rc::Rc;

use trellis_books::{Decision, Stop};
use trellis_ledger::encode;
use trellis_pages::{About, Ending, Epoch, Kept, Page, Scope};

use crate::chain::CUSTOMERS;
use crate::client::is_paid;
use crate::clock::Clock;
use crate::database::Tables;
use crate::driver::secret;
use crate::folder::Contents;
use crate::network::text;
use crate::oracles::{all_is_well, kept_at};
use crate::world::{TIGHT, World};

fn twins(seed: u64) -> World {
    World::new(Clock::new(seed), &[5, 5], TIGHT)
}

fn backup(world: &World) -> Tables {
    world.database.server.borrow().tables.clone()
}

fn throw_folder_away(world: &World, twin: usize) {
    world.twins[twin].kill(0);
    world.twins[twin]
        .machine
        .folder
        .contents
        .replace(Contents::default());
}

fn epoch(world: &World) -> Epoch {
    Epoch::of(&world.chain.borrow().truth.books.head)
}

fn lacked_pages(world: &World, twin: usize) -> u64 {
    world.twins[twin]
        .running()
        .borrow()
        .as_ref()
        .unwrap()
        .engine
        .folder()
        .lacked_pages
}

#[test]
fn pages_that_a_failover_lost_come_back_beside_those_that_were_written_since() {
    let mut world = twins(1);
    let before = backup(&world);
    world.twins[1].paused_until_ms.set(u64::MAX);
    let answer = world.finish(world.client_of(0).pay("lost".into(), "ann", Some("bea"), 1));
    let mut names = vec![answer.details().unwrap()];
    names.extend((0..10).map(|_| world.finish(world.client_of(0).keep(Some("cy")))));
    world.twins[0].paused_until_ms.set(u64::MAX);
    world.database.go_back_to(before);
    world.twins[1].heal();
    names.extend((0..6).map(|_| world.finish(world.client_of(1).keep(Some("cy")))));
    assert_eq!(kept_at(&mut world, 1, names.clone())[0], Kept::Lost);
    assert_eq!(
        lacked_pages(&world, 1),
        1,
        "the ledger tells which page is lacking"
    );

    world.twins[0].heal();
    world.pass_ms(2_000);
    for twin in 0..2 {
        let found = kept_at(&mut world, twin, names.clone());
        assert!(
            found.iter().all(|it| matches!(it, Kept::Present(_))),
            "{found:?}"
        );
        assert_eq!(lacked_pages(&world, twin), 0);
    }
    all_is_well(&mut world, false);
}

#[test]
fn books_that_have_answered_from_a_ledger_which_a_restart_gave_up_stop_even_if_they_never_saved_it()
{
    let mut world = World::new(Clock::new(12), &[5], TIGHT);
    let (chain, folder) = (
        world.chain.borrow().clone(),
        world.twins[0].machine.folder.contents.borrow().clone(),
    );
    assert!(is_paid(&world.finish(world.client().pay(
        "given up".into(),
        "ann",
        Some("bea"),
        1
    ))));
    let answered = world.chain.borrow().answered;
    world.twins[0].kill(world.clock.ms() + 3_000);
    world.twins[0].machine.folder.contents.replace(folder);
    world.chain.replace(chain);
    world.client().deposit(&["cy"], 1);
    world.pass_ms(8_000);
    let running = world.twins[0].running();
    let driver = running.borrow();
    let driver = driver.as_ref().unwrap();
    assert_eq!(
        (&driver.stop, driver.engine.is_fresh()),
        (&Some(Stop::OtherChain(answered)), false)
    );
}

#[test]
fn a_block_that_came_in_a_stall_binds_the_twin_that_outlives_it() {
    let mut world = twins(2);
    world.chain.borrow_mut().stalled_until_ms = world.clock.ms() + 12_000;
    world
        .background
        .spawn(world.client_of(0).set_block("ann", true));
    world.run_until("the block is not owed", |it| {
        !it.record.borrow().blocked_ms.is_empty()
    });
    world.twins[0].kill(u64::MAX);
    assert!(!is_paid(&world.finish(world.client_of(1).pay(
        "blocked".into(),
        "ann",
        Some("bea"),
        1
    ))));
}

#[test]
fn a_block_that_was_lifted_stays_lifted_at_a_twin_that_slept_through_both() {
    let mut world = twins(3);
    world.twins[1].machine.cut_until_ms.set(u64::MAX);
    world.finish(world.client_of(0).set_block("ann", true));
    world.twins[1].kill(u64::MAX);
    world.finish(world.client_of(0).set_block("ann", false));
    world.twins[1].heal();
    world.pass_ms(5_000);
    assert!(is_paid(&world.finish(world.client_of(1).pay(
        "free".into(),
        "ann",
        Some("bea"),
        1
    ))));
}

#[test]
fn a_number_is_never_nobodys_at_a_twin_that_has_yet_to_post_its_holders_new_name() {
    let mut world = twins(4);
    // It has just started, and so has no number in memory. Then it is slow to read one.
    world.twins[1].kill(0);
    world.pass_ms(3_000);
    let changing = world.client_of(0).put_contact("ann", 0);
    world
        .clients
        .spawn(async { assert_eq!(changing.await, Decision::Done) });
    world.twins[1]
        .machine
        .cut_until_ms
        .set(world.clock.ms() + 2_500);
    world.twins[1]
        .machine
        .fetches_held_until_ms
        .set(world.clock.ms() + 2_000);
    world.finish(world.client_of(1).find(0));
    assert_eq!(world.record.borrow().counts.get("number in doubt"), None);
}

#[test]
fn a_slow_read_of_a_number_does_not_hide_the_holder_that_it_has_got_since() {
    let mut world = twins(8);
    world.twins[1].machine.numbers_held_until_ms.set(u64::MAX);
    world.background.spawn(world.client_of(1).find(9));
    world.pass_ms(100);
    // So many that the twin forgets all that it has heard of numbers.
    for (id, number) in CUSTOMERS.into_iter().zip(9..) {
        let changing = world.client_of(0).put_contact(id, number);
        (world.clients).spawn(async { assert_eq!(changing.await, Decision::Done) });
    }
    world.pass_ms(3_000);
    world.twins[1].heal();
    world.finish(world.client_of(1).find(9));
}

#[test]
fn a_number_is_in_doubt_from_the_very_ledger_that_names_a_contact_without_its_key() {
    let mut world = twins(9);
    world.twins[1].paused_until_ms.set(world.clock.ms() + 300);
    let changing = world.client_of(0).put_contact("ann", 9);
    world
        .clients
        .spawn(async { assert_eq!(changing.await, Decision::Done) });
    world.pass_ms(250);
    world.database.server.borrow_mut().tables.keys.pop();
    for _ in 0..700 {
        world.clients.spawn(world.client_of(1).find(9));
        world.tick();
    }
    world.run_until("the reads do not end", |it| it.clients.len() == 0);
    assert!(world.record.borrow().counts.contains_key("number in doubt"));
}

#[test]
fn an_erasure_outlasts_a_failover_and_the_loss_of_the_only_folder() {
    for seed in 0..60 {
        let mut world = World::new(Clock::new(seed), &[5], TIGHT);
        let before = backup(&world);
        world.finish(world.client().erase("ann"));
        world.pass_ms(world.clock.draw(0..300));
        // For a while it fills SQL's tables, and has not noticed that they are in another database.
        world.twins[0].machine.folder.hung_until_ms.set(u64::MAX);
        world.database.go_back_to(before);
        world.pass_ms(400);
        throw_folder_away(&world, 0);
        world.twins[0].heal();
        all_is_well(&mut world, true);
    }
}

#[test]
fn an_erasure_outlasts_a_kill_at_any_time_after_its_posting() {
    for seed in 0..40 {
        let mut world = World::new(Clock::new(seed), &[5], TIGHT);
        world.background.spawn(world.client().erase("ann"));
        let has_posted = |it: &World| {
            let (running, chain) = (it.twins[0].running(), it.chain.borrow());
            let last = running
                .borrow()
                .as_ref()
                .unwrap()
                .engine
                .head()
                .last
                .sequence;
            chain.erased.values().any(|at| at.ledger <= last)
        };
        world.run_until("the erasure is not posted", has_posted);
        world.background = Default::default();
        world.database.server.borrow_mut().down_until_ms = world.clock.ms() + 500;
        world.pass_ms(world.clock.draw(0..1_000));
        world.twins[0].kill(0);
        all_is_well(&mut world, false);
    }
}

#[test]
fn what_a_twin_keeps_without_knowing_of_an_erasure_is_erased_just_if_it_was_read_before() {
    let mut world = twins(10);
    world.finish(world.client().keep(Some("ann")));
    world.pass_ms(300);
    let (before, early) = (backup(&world), epoch(&world));
    world.twins[1].paused_until_ms.set(u64::MAX);
    world.twins[1].machine.cut_until_ms.set(u64::MAX);
    for id in ["ann", "bea"] {
        world.finish(world.client_of(0).erase(id));
    }
    let late = epoch(&world);
    world.twins[0].paused_until_ms.set(u64::MAX);
    world.database.go_back_to(before);
    world.twins[1].paused_until_ms.set(0);
    let names = [("ann", late), ("bea", early)].map(|(id, read_at)| {
        let id = text(id);
        world.finish(
            world
                .client_of(1)
                .keep_about(About::Customer { id, read_at }),
        )
    });
    world.twins[0].heal();
    world.pass_ms(1_000);
    world.twins[1].heal();
    all_is_well(&mut world, false);
    let found = kept_at(&mut world, 0, names.into());
    assert!(matches!(found[..], [Kept::Present(_), Kept::Erased(_)]));
}

#[test]
fn whoever_can_write_to_the_database_cannot_put_an_erasure_into_a_page() {
    let mut world = twins(11);
    let name = world.finish(world.client().keep(Some("ann")));
    world.finish(world.client().keep(None));
    let at = epoch(&world);
    if let Some(mut last) = world.database.server.borrow_mut().tables.pages.last_entry() {
        let bytes = &mut Rc::make_mut(last.get_mut()).1;
        let mut page = Page::from_bytes(bytes, &secret()).unwrap();
        let scope = Scope {
            at: Epoch {
                close_time_ms: u64::MAX,
                ..at
            },
            contact: None,
        };
        page.endings.push(Ending {
            customer: text("ann"),
            scope,
        });
        *bytes = [encode(&page), bytes[bytes.len() - 32..].into()].concat();
    }
    (0..2).for_each(|twin| throw_folder_away(&world, twin));
    world.pass_ms(3_000);
    assert!(matches!(
        kept_at(&mut world, 0, vec![name])[..],
        [Kept::Present(_)]
    ));
}

#[test]
fn a_page_that_is_deleted_or_changed_in_the_database_costs_only_its_own_items() {
    for (seed, is_deleted) in (0..8).zip([true, false].into_iter().cycle()) {
        let mut world = twins(seed);
        let names = Vec::from_iter((0..12).map(|_| world.finish(world.client_of(0).keep(None))));
        let place = [5, 11][seed as usize / 4];
        {
            let pages = &mut world.database.server.borrow_mut().tables.pages;
            let name = *pages.keys().nth_back(11 - place).unwrap();
            match is_deleted {
                true => drop(pages.remove(&name)),
                false => Rc::make_mut(pages.get_mut(&name).unwrap()).1[60] ^= 1,
            }
        }
        (0..2).for_each(|twin| throw_folder_away(&world, twin));
        assert!(is_paid(&world.finish(world.client_of(1).pay(
            "after".into(),
            "ann",
            Some("bea"),
            1
        ))));
        for (other, kept) in kept_at(&mut world, 1, names).into_iter().enumerate() {
            assert_eq!(
                kept == Kept::Lost,
                other == place,
                "seed {seed}, item {other}"
            );
        }
    }
}

#[test]
fn a_number_whose_key_was_changed_in_the_database_is_in_doubt_until_its_customer_gets_new_details()
{
    let mut world = twins(6);
    for (_, key) in &mut world.database.server.borrow_mut().tables.keys {
        key.secret.0[0] ^= u8::from(key.lock.customer.as_str() == "ann");
    }
    world.twins[0].kill(u64::MAX);
    throw_folder_away(&world, 1);
    let in_doubt = |world: &mut World, number| {
        world.finish(world.client_of(1).find(number));
        world
            .record
            .borrow_mut()
            .counts
            .remove("number in doubt")
            .is_some()
    };
    assert_eq!(
        [0, 1, 9].map(|it| in_doubt(&mut world, it)),
        [true, false, true]
    );
    world.finish(world.client_of(1).erase("ann"));
    assert!(!in_doubt(&mut world, 9));
}

#[test]
fn no_copy_of_a_page_has_a_number_or_a_text_in_the_clear() {
    let mut world = twins(7);
    let name = world.finish(world.client_of(0).keep(Some("ann")));
    let text = world.record.borrow().items[&name].text.clone();
    for page in backup(&world).pages.values() {
        for secret in [&text[..], b"+1202555"] {
            assert!(!page.1.windows(secret.len()).any(|it| it == secret));
        }
    }
}
