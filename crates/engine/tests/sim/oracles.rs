//! What must hold of each answer, and of all copies once a run has come to rest. Each message begins with the promise that broke.

use std::collections::{BTreeMap, BTreeSet};

use trellis_books::Text;
use trellis_books::records::Answer;
use trellis_books::rows::Answered;
use trellis_ledger::Hash;
use trellis_pages::{About, Epoch, Item, Kept, Key, find};

use crate::client::{Client, is_paid};
use crate::driver::secret;
use crate::folder::SimFolder;
use crate::network::text;
use crate::store::Store;
use crate::world::World;

/// The engine waits for twins that were heard within 3 s, and its reply takes a while.
const SURELY_RUNNING_MS: u64 = 1_000;

pub fn answer_is_true(client: &Client, given: &Answered) {
    let mut chain = client.chain.borrow_mut();
    let truth = chain.truth.books.tables.answers.get(&given.id);
    assert!(
        given.answer.is_pending() || truth == Some(given),
        "wrong answer: {given:?}"
    );
}

pub fn holder_is_true(client: &Client, at: Epoch, number: &Text, given: Option<Text>) {
    let (chain, record) = (client.chain.borrow(), client.record.borrow());
    let has_it = |details: Hash| matches!(&record.items[&details].about, About::Contact { phone, .. } if phone.as_ref() == Some(number));
    let customers = chain.closed[at.ledger as usize - 1].customers.iter();
    let holders = customers.filter(|(_, it)| it.details.is_some_and(has_it));
    let holders = Vec::from_iter(holders.map(|(id, _)| id.clone()));
    assert_eq!(
        Vec::from_iter(given),
        holders,
        "wrong holder: {number} in ledger {}",
        at.ledger
    );
}

/// A database that has gone back may lack the block, while the only twin that has it is away.
pub fn blocked_customer_does_not_pay(client: &Client, payer: &str, asked_ms: u64, answer: &Answer) {
    let lost_ms = client.database.server.borrow().lost_ms;
    let blocked_ms = client.record.borrow().blocked_ms.get(&text(payer)).copied();
    if blocked_ms.is_some_and(|it| it < asked_ms && lost_ms < Some(it.saturating_sub(10_000))) {
        assert!(!is_paid(answer), "a blocked customer has paid: {payer}");
        client.count("met a block");
    }
}

/// When it is answered, neither the database nor any twin that has been running has a key from before it.
pub fn erasure_is_done(client: &Client, id: &Text, asked_at: Epoch, asked_ms: u64) {
    let (server, now_ms) = (client.database.server.borrow(), client.clock.ms());
    if server.lost_ms.is_some_and(|it| it + 10_000 > asked_ms) {
        return;
    }
    let is_old = |key: &Key| key.lock.customer == *id && key.lock.made <= asked_at;
    assert!(
        !server.tables.keys.iter().any(|it| is_old(&it.1)),
        "unerased: {id} in the database"
    );
    for twin in client.twins.iter() {
        let running = twin.running();
        let is_running = running.borrow().as_ref().is_some_and(|it| {
            let heard = server.tables.twins.get(&it.process);
            it.started_ms + 3_000 < asked_ms
                && heard.is_some_and(|it| it.0 + SURELY_RUNNING_MS > now_ms)
                && twin.paused_until_ms.get() + 3_000 < asked_ms.max(3_001)
                && server.down_until_ms < asked_ms
        });
        let has_old = twin.machine.folder.contents.borrow().keys().any(is_old);
        assert!(
            !(is_running && has_old),
            "unerased: {id} at a twin that runs"
        );
    }
}

pub fn kept_at(world: &mut World, twin: usize, names: Vec<Hash>) -> Vec<Kept> {
    let folder = SimFolder {
        clock: None,
        ..world.twins[twin].machine.folder.clone()
    };
    world.finish(async move { find(&folder, &secret(), &names).await.unwrap() })
}

/// `may_have_lost` says that the database and folders have both gone back in this run.
pub fn all_is_well(world: &mut World, may_have_lost: bool) {
    world.run_until("the clients do not end", |it| it.clients.len() == 0);
    // Late appends expire, and twins find each other's last pages.
    world.pass_ms(crate::network::LIFETIME_MS + 4_000);
    world.chain.borrow_mut().stalled_until_ms = u64::MAX;
    world.pass_ms(4_000);
    books_are_true(world);
    copies_agree(world);
    details_are_kept_or_erased(world, may_have_lost);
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

fn books_are_true(world: &World) {
    let truth = Store::of(&world.chain.borrow().truth.books);
    for twin in world.twins.iter() {
        let store = twin.machine.folder.contents.borrow().store.clone();
        assert!(
            store.as_ref() == Some(&truth),
            "wrong rows: a store differs from the true books"
        );
        let running = twin.running();
        let running = running.borrow();
        assert_eq!(
            running.as_ref().unwrap().stop,
            None,
            "the books have stopped"
        );
        let mut tickets = running.as_ref().unwrap().tickets.values();
        assert!(
            tickets.all(|it| it.outcome.is_some()),
            "a request has had no outcome"
        );
    }
}

fn copies_agree(world: &World) {
    let tables = &world.database.server.borrow().tables;
    assert!(
        tables.flights.is_empty(),
        "unerased: an append that has ended stays in the database"
    );
    let keys = BTreeMap::from_iter(tables.keys.iter().map(|(_, it)| (&it.lock, it.secret)));
    for twin in world.twins.iter() {
        let folder = twin.machine.folder.contents.borrow();
        assert!(
            folder.pages.keys().eq(tables.pages.keys()),
            "copies differ: in their pages"
        );
        let own = BTreeMap::from_iter(folder.keys().map(|it| (&it.lock, it.secret)));
        assert!(own == keys, "copies differ: in their keys");
        let named = world.chain.borrow().truth.history.anchors.clone();
        let lacked = BTreeSet::from_iter(named.iter().filter(|it| !folder.pages.contains_key(it)));
        assert!(
            folder.summary().lacked_pages <= lacked.len() as u64,
            "a page is called lost, and is there"
        );
    }
}

fn details_are_kept_or_erased(world: &mut World, may_have_lost: bool) {
    let items = Vec::from_iter(world.record.borrow().items.values().cloned());
    let found = kept_at(world, 0, items.iter().map(|it| it.name).collect());
    let (chain, record) = (world.chain.borrow(), &mut *world.record.borrow_mut());
    let contacts = |closed: &crate::chain::Closed| {
        Vec::from_iter(closed.customers.values().filter_map(|it| it.details))
    };
    let present = contacts(chain.closed.last().unwrap());
    let replaced = BTreeSet::from_iter(
        chain
            .closed
            .iter()
            .flat_map(contacts)
            .filter(|it| !present.contains(it)),
    );
    let answers = chain.truth.books.tables.answers.rows();
    let mut named = BTreeSet::from_iter(answers.filter_map(|it| it.answer.details()));
    named.extend(present.iter().chain(&record.kept));
    for (Item { name, about, text }, kept) in items.into_iter().zip(found) {
        let is_erased = replaced.contains(&name)
            || match about {
                About::Firm => false,
                About::Customer { id, read_at } | About::Contact { id, read_at, .. } => {
                    chain.erased.get(&id).is_some_and(|at| read_at < *at)
                }
            };
        match kept {
            Kept::Present(found) => {
                assert!(!is_erased, "unerased: an item can still be read");
                assert_eq!(found, text, "wrong details");
            }
            Kept::Erased(_) => assert!(is_erased, "destroyed: an item from after the last erasure"),
            Kept::Lost if named.contains(&name) => {
                assert!(may_have_lost, "lost: details that one copy alone has lost");
                *record.counts.entry("lost").or_default() += 1;
            }
            Kept::Lost => {}
        }
    }
}
