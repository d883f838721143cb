//! The store against books that are all in memory.

mod damage_never_reads_as_absence;
mod it_has_what_was_posted;
mod kills_leave_one_whole_save;
mod stories;

use std::path::Path;

use trellis_books::rows::Entry;
use trellis_books::{Row, Table, Tables};

use self::stories::{Step, contents, history, joined};
use crate::error::Result;
use crate::{EntryCursor, Memory, Notes, Store};

const MEMORY: Memory = Memory {
    cache_bytes: 1 << 20,
    customers: 1 << 20,
};

fn open(folder: &Path) -> Store {
    Store::open(folder, MEMORY).unwrap()
}

fn save(store: &Store, steps: &[Step]) {
    let (head, (changes, posted)) = (&steps.last().unwrap().after.head, joined(steps));
    store.save(head, &changes, &posted, &Notes::new()).unwrap();
}

fn cursor(entry: &Entry) -> EntryCursor {
    let Entry {
        ledger,
        place,
        asset,
        ..
    } = *entry;
    EntryCursor {
        ledger,
        place,
        asset,
    }
}

/// How many of the steps it has saved.
fn steps_saved(store: &Store, steps: &[Step]) -> usize {
    let place_of = |head| steps.iter().position(|it| it.after.head == head).unwrap();
    store.head().unwrap().map_or(0, |head| place_of(head) + 1)
}

/// Panics if any read differs from the books after the steps that it has saved. A read may fail instead.
fn compare(store: &Store, steps: &[Step]) -> Result<()> {
    let saved = &steps[..steps_saved(store, steps)];
    let expected = saved
        .last()
        .map(|it| it.after.tables.clone())
        .unwrap_or_default();
    let mut fetched = Tables::default();
    macro_rules! compare_tables {
        ($($name:ident)+) => {
            $(want_every_key(steps, |it| &it.$name, &mut fetched.$name);)+
            $(compare_pages(store, |it| &it.$name, &expected)?;)+
        };
    }
    compare_tables!(customers addresses balances deposits answers transfers received claims reviews payouts payout_parts
        token_spending settings bases chunks intents refusals treasury_orders);
    store.fetch(&mut fetched)?;
    assert!(contents(&fetched) == contents(&expected));
    let open = expected.transfers.rows().filter(|it| it.open.is_some());
    assert!(store.open_transfers()?.iter().eq(open));

    let posted = history(saved);
    assert_eq!(store.events(0, usize::MAX)?, posted.events);
    assert_eq!(store.alarms(None, usize::MAX)?, posted.alarms);
    let customers = history(steps).entries.into_iter().map(|it| it.customer);
    for customer in std::collections::BTreeSet::from_iter(customers) {
        let mut found: Vec<Entry> = Vec::new();
        while let page = store.entries(&customer, found.last().map(cursor), 3)?
            && !page.is_empty()
        {
            found.extend(page);
        }
        let own = posted.entries.iter().filter(|it| it.customer == customer);
        assert!(found.iter().eq(own.rev()));
    }
    Ok(())
}

/// Also those that have no row yet, or no longer.
fn want_every_key<R: Row>(steps: &[Step], table: fn(&Tables) -> &Table<R>, wanting: &mut Table<R>) {
    for change in steps.iter().flat_map(|it| table(&it.changes).changes()) {
        wanting.get(change.key);
    }
}

fn compare_pages<R: Row + PartialEq>(
    store: &Store,
    table: fn(&Tables) -> &Table<R>,
    expected: &Tables,
) -> Result<()> {
    let mut found: Vec<R> = Vec::new();
    while let page = store.rows(table, found.last().map(R::key).as_ref(), 7)?
        && !page.is_empty()
    {
        found.extend(page);
    }
    found.sort_by_key(R::key);
    assert!(found.iter().eq(table(expected).rows()));
    Ok(())
}
