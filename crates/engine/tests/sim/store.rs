//! The posted books as bytes, as in a gateway's store or in SQL's tables.

use std::collections::BTreeMap;
use std::rc::Rc;

use trellis_books::rows::Head;
use trellis_books::{Books, Row, Tables};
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
                match change.row {
                    Some(row) => rows.insert((name, change.key), row.into()),
                    None => rows.remove(&(name, change.key)),
                };
            }
        }
        self.head = posting.head.clone();
    }

    pub fn load(&self, tables: &mut Tables) {
        for (name, table) in tables.named_mut() {
            let keys = table.wanted_keys().into_iter();
            let found = keys.filter_map(|key| Some(self.rows.get(&(name, key))?.to_vec()));
            table.load_encoded(&Vec::from_iter(found)).unwrap();
        }
    }

    pub fn all<R: Row>(&self, table: &str) -> Vec<R> {
        let rows = self.rows.iter().filter(|((name, _), _)| *name == table);
        Vec::from_iter(rows.map(|(_, row)| borsh::from_slice(row).unwrap()))
    }
}
