//! Real postings, from the logs that the books' own tests keep. The tests of `trellis-filling` use this file too.
#![allow(dead_code)]

#[path = "../../../books/tests/books/network.rs"]
mod network;

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use trellis_books::rows::{Head, Link};
use trellis_books::{Books, Posted, Reader, Tables, post};
use trellis_ledger::{Hash, Ledger};

use self::network::{Gateway, NORTH, Network};

#[derive(BorshDeserialize)]
struct Log {
    name: String,
    network: Hash,
    start: Link,
    ledgers: Vec<Ledger>,
}

/// One firm's log, as books that are all in memory post it.
pub struct Story {
    pub name: String,
    pub ledgers: Vec<Ledger>,
    pub start: Head,
    /// It knows no address yet.
    pub reader: Reader,
    /// One for each posting.
    pub steps: Vec<Step>,
}

pub struct Step {
    pub changes: Tables,
    pub posted: Posted,
    pub after: Books,
}

/// Each row, by its table and its key.
pub type Contents = BTreeMap<(&'static str, Vec<u8>), Vec<u8>>;

pub fn contents(tables: &Tables) -> Contents {
    let rows = tables.named().flat_map(|(name, table)| {
        let rows = table.encoded_rows().into_iter();
        rows.map(move |(key, row)| ((name, key), row))
    });
    rows.collect()
}

/// The longest first, and then each that adds to, changes or deletes from a table as none before it does.
pub fn stories() -> Vec<Story> {
    let stored = include_bytes!("../../../books/tests/books/stored/logs.bin");
    let logs: Vec<Log> = borsh::from_slice(stored).unwrap();
    let (mut all, mut seen) = (Vec::from_iter(logs.into_iter().map(tell)), BTreeSet::new());
    all.sort_by_key(|it| std::cmp::Reverse(it.history().entries.len()));
    all.retain(|story| {
        let before = seen.len();
        for (name, table) in story.steps.iter().flat_map(|it| it.changes.named()) {
            let changes = table.encoded_changes().into_iter();
            seen.extend(changes.map(|it| (name, it.before.is_some(), it.row.is_some())));
        }
        seen.extend((!story.history().alarms.is_empty()).then_some(("alarms", false, true)));
        seen.len() > before
    });
    assert!(seen.contains(&("answers", true, false)) && seen.len() > 30);
    all
}

fn tell(log: Log) -> Story {
    let mut net = Network::new(1);
    net.hash = log.network;
    let start = Head::new(net.address(NORTH), log.start);
    let new_reader = Gateway::new(&net, NORTH, 3).reader;
    let (mut books, mut reader) = (Books::whole(start.clone()), new_reader.clone());
    let mut steps = Vec::new();
    while let Some(ledger) = log.ledgers.get(books.head.last.sequence as usize) {
        reader.has_read_all(&books.head);
        let posted = post(&mut books, &[reader.read(ledger)]).unwrap().unwrap();
        let (changes, after) = (books.tables.take_changes(), books.clone());
        steps.push(Step {
            changes,
            posted,
            after,
        });
    }
    Story {
        name: log.name,
        ledgers: log.ledgers,
        start,
        reader: new_reader,
        steps,
    }
}

/// The changes of those steps, as if they had been one.
pub fn joined(steps: &[Step]) -> (Tables, Vec<Posted>) {
    let mut changes = Tables::default();
    steps
        .iter()
        .for_each(|it| changes.add_changes(it.changes.clone()));
    (changes, steps.iter().map(|it| it.posted.clone()).collect())
}

pub fn history(steps: &[Step]) -> Posted {
    let mut all = Posted::default();
    steps.iter().for_each(|it| all.add(it.posted.clone()));
    all
}

impl Story {
    pub fn history(&self) -> Posted {
        history(&self.steps)
    }
}
