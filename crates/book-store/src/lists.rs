//! Reading the books in pages. These show only what has been saved.

use trellis_books::rows::{Alarm, Entry, Events, Transfer};
use trellis_books::{Reader, Row, Table, Tables, Text};
use trellis_ledger::encode;

use crate::error::{Result, damaged, decode};
use crate::layout::{self, ADDRESSES_IN_A_BLOCK, EntryCursor, Layout, Space};
use crate::store::Store;

impl Store {
    /// The customer's history, newest first.
    pub fn entries(
        &self,
        customer: &Text,
        before: Option<EntryCursor>,
        limit: usize,
    ) -> Result<Vec<Entry>> {
        let after = before.map(|it| layout::entry(customer, it));
        let places = self
            .disk
            .scan(Space::Lists, &layout::entries_of(customer), after);
        let entries = places.map(|it| decode(&self.disk.history.read(&it?.1)?));
        entries.take(limit).collect()
    }

    /// The events of whole ledgers from that one on, until there are `enough`.
    pub fn events(&self, first_ledger: u64, enough: usize) -> Result<Vec<Events>> {
        let after = first_ledger
            .checked_sub(1)
            .map(|it| layout::numbered(layout::EVENTS, it));
        let (mut found, mut count) = (Vec::new(), 0);
        for pair in self.disk.scan(Space::Lists, layout::EVENTS, after) {
            if count >= enough {
                break;
            }
            let ledger: Events = decode(&self.disk.history.read(&pair?.1)?)?;
            count += ledger.events.len();
            found.push(ledger);
        }
        Ok(found)
    }

    /// Oldest first, after a ledger and a place in it.
    pub fn alarms(&self, after: Option<(u64, u32)>, limit: usize) -> Result<Vec<Alarm>> {
        let after = after.map(|(ledger, place)| layout::alarm(ledger, place));
        let pairs = self.disk.scan(Space::Lists, layout::ALARMS, after);
        pairs.take(limit).map(|it| decode(&it?.1)).collect()
    }

    /// A page of any table, such as `|it| &it.reviews`. Customers come by their ids, and deposits by their numbers. The order of
    /// the rest means nothing.
    pub fn rows<R: Row>(
        &self,
        table: fn(&Tables) -> &Table<R>,
        after: Option<&R::Key>,
        limit: usize,
    ) -> Result<Vec<R>> {
        let tables = Tables::default();
        let named = tables
            .named()
            .find(|it| std::ptr::addr_eq(it.1, table(&tables)));
        let layout = Layout::of(named.expect("every table has a name").0);
        let after = after.map(|key| layout.key(&encode(key)));
        let pairs = self.disk.scan(layout.space, &layout.prefix(), after);
        let own = pairs.filter(|it| it.as_ref().map_or(true, |(key, _)| layout.owns(key)));
        let rows = own.map(|it| decode(&self.disk.row(layout.space, &it?.1)?));
        rows.take(limit).collect()
    }

    /// The ledger bounds their number. One that a save ends meanwhile is left out.
    pub fn open_transfers(&self) -> Result<Vec<Transfer>> {
        let mut tables = Tables::default();
        for pair in self.disk.scan(Space::Small, layout::OPEN_TRANSFERS, None) {
            tables
                .transfers
                .get(&decode(&pair?.0[layout::OPEN_TRANSFERS.len()..])?);
        }
        self.fetch(&mut tables)?;
        let open = tables.transfers.rows().filter(|it| it.open.is_some());
        Ok(open.cloned().collect())
    }

    /// Gives the reader's filter the saved addresses that it does not know yet.
    pub fn teach(&self, reader: &mut Reader) -> Result<()> {
        let count = self.head()?.map_or(0, |it| it.addresses);
        while let known = reader.known()
            && known < count
        {
            let key = layout::numbered(layout::PREFIXES, known / ADDRESSES_IN_A_BLOCK);
            let block = self.disk.get(Space::Lists, &key)?.unwrap_or_default();
            let new = block
                .as_chunks()
                .0
                .get((known % ADDRESSES_IN_A_BLOCK) as usize..);
            let lacking = || damaged(format!("it lacks the address with the serial {known}"));
            reader.learn_prefixes(known, new.filter(|it| !it.is_empty()).ok_or_else(lacking)?);
        }
        Ok(())
    }

    pub fn note(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let found = self.disk.get(Space::Notes, &layout::note(key))?;
        Ok(found.map(|it| it.to_vec()))
    }

    /// The keys with that prefix, each with its value, in their order.
    pub fn notes(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let pairs = self
            .disk
            .scan(Space::Notes, &layout::note(prefix), after.map(layout::note));
        let notes = pairs.map(|it| it.map(|(key, value)| (key[1..].to_vec(), value.to_vec())));
        notes.take(limit).collect()
    }
}
