//! The posted books as bytes, as in SQL's tables.

use std::collections::BTreeMap;
use std::rc::Rc;

use trellis_books::rows::Head;
use trellis_books::{Books, Tables};
use trellis_engine::Posting;

type TableAndKey = (&'static str, Vec<u8>);

/// A copy costs nothing until one of the two is changed.
#[derive(Clone, PartialEq)]
pub struct Store {
    pub head: Head,
    rows: Rc<BTreeMap<TableAndKey, Rc<[u8]>>>,
}

impl Store {
    pub fn of(books: &Books) -> Store {
        let rows = books.tables.named().flat_map(|(name, table)| {
            let rows = table.encoded_rows().into_iter();
            rows.map(move |(key, row)| ((name, key), row.into()))
        });
        Store {
            head: books.head.clone(),
            rows: Rc::new(rows.collect()),
        }
    }

    pub fn save(&mut self, posting: &Posting) {
        for (name, table) in posting.changes.named() {
            for change in table.encoded_changes() {
                let rows = Rc::make_mut(&mut self.rows);
                let before = match change.row {
                    Some(row) => rows.insert((name, change.key), row.into()),
                    None => rows.remove(&(name, change.key)),
                };
                // SQL inserts a row that is new, and keeps its sums by the one before.
                if change.is_new || change.before.is_some() {
                    assert!(
                        before.as_deref() == change.before.as_deref(),
                        "wrong rows: a change of {name} rests on a row that the tables do not have"
                    );
                }
            }
        }
        self.head = posting.head.clone();
    }

    pub fn load(&self, tables: &mut Tables, picks: impl Fn(&str) -> bool) {
        for (name, table) in tables.named_mut().filter(|(name, _)| picks(name)) {
            let keys = table.wanted_keys().into_iter();
            let found = keys.filter_map(|key| Some(self.rows.get(&(name, key))?.to_vec()));
            table.load_encoded(&Vec::from_iter(found)).unwrap();
        }
    }
}
