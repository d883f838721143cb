//! What must hold of each answer, and of everything once a run has come to rest. Each message begins with the promise that broke.

use std::collections::BTreeSet;
use std::sync::Arc;

use trellis_books::Text;
use trellis_books::records::Answer;
use trellis_books::rows;
use trellis_ledger::Hash;

use crate::client::{Client, is_paid};
use crate::driver::Machine;
use crate::network::{LIFETIME_MS, text};
use crate::store::Store;
use crate::world::World;

pub fn append_is_committed(machine: &Machine, id: Hash) {
    assert!(
        machine.database.server.borrow().committed.contains(&id),
        "an append has left before its turn"
    );
}

/// The gateway warns of a copy on another database.
pub fn rival_is_possible(machine: &Machine) {
    assert!(
        machine.database.server.borrow().lost_turns_ms.is_some(),
        "a twin is taken for a rival"
    );
}

pub fn answer_is_true(client: &Client, given: &rows::Answered) {
    let mut chain = client.chain.borrow_mut();
    let truth = chain.truth.books.tables.answers.get(&given.id);
    assert!(
        given.answer.is_pending() || truth == Some(given),
        "wrong answer: {given:?}"
    );
}

pub fn holder_is_true(client: &Client, ledger: u64, number: &Text, given: Option<Text>) {
    let (chain, record) = (client.chain.borrow(), client.record.borrow());
    let has_it = |details: Hash| record.contacts[&details].number == *number;
    let customers = chain.closed[ledger as usize - 1].customers.iter();
    let holders = customers.filter(|(_, it)| it.details.is_some_and(has_it));
    let holders = Vec::from_iter(holders.map(|(id, _)| id.clone()));
    assert_eq!(
        Vec::from_iter(given),
        holders,
        "wrong holder: {number} in ledger {ledger}"
    );
}

/// A database that has gone back since may lack the block, while the only twin that has it is away.
pub fn blocked_customer_does_not_pay(client: &Client, payer: &str, asked_ms: u64, answer: &Answer) {
    let lost_ms = client.database.server.borrow().lost_ms;
    let blocked_ms = client.record.borrow().blocked_ms.get(&text(payer)).copied();
    if blocked_ms.is_some_and(|it| it < asked_ms && lost_ms < Some(it)) {
        assert!(!is_paid(answer), "a blocked customer has paid: {payer}");
        client.count("met a block");
    }
}

pub fn all_is_well(world: &mut World) {
    world.run_until("the clients do not end", |it| it.clients.len() == 0);
    // Late appends expire. An idle gateway looks at the database only when it is asked something.
    for _ in 0..2 {
        for twin in 0..world.twins.len() {
            let client = world.client_of(twin);
            world.finish(async move { client.read("ann").await });
        }
        world.pass_ms(LIFETIME_MS + 2_000);
    }
    world.chain.borrow_mut().stalled_until_ms = u64::MAX;
    world.pass_ms(4_000);
    tables_are_true(world);
    twins_rest(world);
    let chain = world.chain.borrow();
    let (mut paid, entries) = (BTreeSet::new(), chain.truth.history.entries.iter());
    let mut debits = entries.filter(|it| it.amount < 0);
    assert!(
        debits.all(|it| paid.insert(it.payment)),
        "a key has paid twice"
    );
    assert_eq!(
        chain.truth.history.alarms,
        [],
        "the books have raised an alarm"
    );
}

fn tables_are_true(world: &World) {
    let (tables, chain) = (world.database.backup(), world.chain.borrow());
    assert!(
        tables.books == Store::of(&chain.truth.books),
        "wrong rows: the tables differ from the true books"
    );
    assert!(
        tables.turns.flights.is_empty(),
        "unerased: an append that has ended stays in the database"
    );
    assert!(
        tables.blocks.values().all(Option::is_none),
        "a block stays owed"
    );
}

fn twins_rest(world: &World) {
    for twin in world.twins.iter() {
        let running = twin.running();
        let running = running.borrow();
        let driver = running.as_ref().unwrap();
        assert_eq!(driver.stop, None, "the books have stopped");
        assert!(
            Arc::strong_count(&driver.waiting) == 1,
            "a request has had no outcome"
        );
        assert_eq!(driver.engine.wake_ms(), None, "the engine does not rest");
    }
}
