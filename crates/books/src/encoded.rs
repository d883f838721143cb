//! Tables as bytes, so that a store handles all of them, and any that are added later, without listing them.

use std::io;

use trellis_ledger::encode;

use crate::table::{Row, Table};

/// A [`RowChange`](crate::RowChange) in Borsh.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedChange {
    pub key: Vec<u8>,
    /// As far as it was read.
    pub before: Option<Vec<u8>>,
    /// `None` deletes.
    pub row: Option<Vec<u8>>,
    /// The store was asked for this key, and had no row.
    pub is_new: bool,
}

/// Any [`Table`], with its keys and rows in Borsh. [`Tables::named`](crate::Tables::named) gives them all.
pub trait EncodedTable {
    /// See [`Table::wanted`].
    fn wanted_keys(&self) -> Vec<Vec<u8>>;

    /// See [`Table::load`]. If a row is damaged, it takes none.
    fn load_encoded(&mut self, found: &[Vec<u8>]) -> io::Result<()>;

    /// See [`Table::changes`].
    fn encoded_changes(&self) -> Vec<EncodedChange>;

    /// See [`Table::rows`]. Each comes after its key.
    fn encoded_rows(&self) -> Vec<(Vec<u8>, Vec<u8>)>;
}

impl<R: Row> EncodedTable for Table<R> {
    fn wanted_keys(&self) -> Vec<Vec<u8>> {
        self.wanted().map(encode).collect()
    }

    fn load_encoded(&mut self, found: &[Vec<u8>]) -> io::Result<()> {
        let rows = found.iter().map(|it| borsh::from_slice(it));
        self.load(rows.collect::<io::Result<Vec<R>>>()?);
        Ok(())
    }

    fn encoded_changes(&self) -> Vec<EncodedChange> {
        Vec::from_iter(self.changes().map(|it| EncodedChange {
            key: encode(it.key),
            before: it.before.map(encode),
            row: it.row.map(encode),
            is_new: it.is_new,
        }))
    }

    fn encoded_rows(&self) -> Vec<(Vec<u8>, Vec<u8>)> {
        Vec::from_iter(self.rows().map(|it| (encode(&it.key()), encode(it))))
    }
}

#[test]
fn a_store_of_bytes_gives_back_the_rows_that_it_was_given() {
    use crate::Tables;
    use crate::rows::Deposits;

    let row = Deposits {
        block: 7,
        unswept: Vec::new(),
    };
    let (mut changes, mut store) = (Tables::default(), std::collections::BTreeMap::new());
    changes.deposits.note_change(None, row.clone());
    for (name, table) in changes.named() {
        let changes = table.encoded_changes().into_iter();
        store.extend(changes.map(|it| ((name, it.key), it.row.unwrap())));
    }
    assert_eq!(
        Vec::from_iter(store.keys()),
        [&("deposits", encode(&7_u64))]
    );

    let mut tables = Tables::default();
    assert!(tables.deposits.get(&7).is_none() && tables.deposits.get(&8).is_none());
    for (name, table) in tables.named_mut() {
        let keys = table.wanted_keys().into_iter();
        let found = Vec::from_iter(keys.filter_map(|key| store.get(&(name, key)).cloned()));
        table.load_encoded(&found).unwrap();
    }
    assert_eq!(tables.deposits.get(&7), Some(&row));
    assert_eq!(tables.deposits.get(&8), None);
    assert_eq!(tables.deposits.wanted().count(), 0);
}
