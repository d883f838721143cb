//! One save: the files are synced first, and then one atomic batch has the rows, the head and the files' lengths.

use std::collections::BTreeMap;

use fjall::{OwnedWriteBatch, PersistMode};
use trellis_books::rows::{Address, Transfer};
use trellis_books::{EncodedChange, Posted, Reader, Table, Tables};
use trellis_ledger::encode;

use crate::disk::Disk;
use crate::error::{Result, StoreError, damaged};
use crate::files::Appending;
use crate::layout::{self, ADDRESSES_IN_A_BLOCK, EntryCursor, Layout, Space};
use crate::marks;
use crate::state::{State, Tally};

/// Changes to an ordered map of bytes, which the store keeps beside the books. `None` deletes.
pub type Notes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

pub const MOST_NOTE_KEY_BYTES: usize = 1_024;

struct Batch<'a> {
    disk: &'a Disk,
    writes: OwnedWriteBatch,
    tallies: &'a mut [Tally],
}

/// After an error, `state` is void.
pub fn save(
    disk: &Disk,
    state: &mut State,
    changes: &Tables,
    posted: &[Posted],
    notes: &Notes,
) -> Result<()> {
    let mut rows = Appending::after(&mut state.rows);
    let mut history = Appending::after(&mut state.history);
    let mut batch = Batch {
        disk,
        writes: disk.database.batch(),
        tallies: &mut state.tallies,
    };
    for (name, table) in changes.named() {
        let layout = Layout::of(name);
        for change in table.encoded_changes() {
            batch.change_row(layout, change, &mut rows)?;
        }
    }
    batch.list_open_transfers(&changes.transfers)?;
    batch.list_addresses(&changes.addresses)?;
    batch.add_history(posted, &mut history)?;
    for (key, value) in notes {
        if key.len() > MOST_NOTE_KEY_BYTES {
            return Err(StoreError::LongKey(key.len()));
        }
        batch.overwrite(Space::Notes, &layout::note(key), value.as_deref())?;
    }
    disk.rows.write_and_sync(rows)?;
    disk.history.write_and_sync(history)?;
    let mut writes = batch.writes;
    for space in Space::ALL {
        writes.insert(
            disk.space(space),
            marks::key(state.saves),
            encode(&state.saves),
        );
    }
    state.saves += 1;
    writes.insert(disk.space(Space::Small), layout::STATE, state.to_bytes());
    Ok(writes.durability(Some(PersistMode::SyncData)).commit()?)
}

impl Batch<'_> {
    /// A batch must write each key at most once.
    fn replace(&mut self, space: Space, key: &[u8], before: Option<&[u8]>, after: Option<&[u8]>) {
        self.tallies[space as usize].replace(key, before, after);
        match after {
            Some(value) => self.writes.insert(self.disk.space(space), key, value),
            None if before.is_some() => self.writes.remove(self.disk.space(space), key),
            None => {}
        }
    }

    /// For a key whose value nobody has read.
    fn overwrite(&mut self, space: Space, key: &[u8], after: Option<&[u8]>) -> Result<()> {
        let before = self.disk.get(space, key)?;
        self.replace(space, key, before.as_deref(), after);
        Ok(())
    }

    fn change_row(
        &mut self,
        layout: Layout,
        change: EncodedChange,
        rows: &mut Appending,
    ) -> Result<()> {
        let (space, key) = (layout.space, layout.key(&change.key));
        let is_in_a_file = space == Space::Ids;
        let after = change
            .row
            .map(|row| if is_in_a_file { rows.add(&row) } else { row });
        let before = match change.before {
            None if change.is_new => None,
            None => return self.overwrite(space, &key, after.as_deref()),
            Some(_) if is_in_a_file => {
                let place = self.disk.get(space, &key)?;
                Some(place.ok_or_else(|| damaged("it has lost a key"))?.to_vec())
            }
            row => row,
        };
        self.replace(space, &key, before.as_deref(), after.as_deref());
        Ok(())
    }

    fn list_open_transfers(&mut self, transfers: &Table<Transfer>) -> Result<()> {
        let listed = |row: Option<&Transfer>| row?.open.as_ref().map(|_| &[][..]);
        for change in transfers.changes() {
            let key = [layout::OPEN_TRANSFERS, &change.key.0].concat();
            match change.is_new || change.before.is_some() {
                true => self.replace(
                    Space::Small,
                    &key,
                    listed(change.before),
                    listed(change.row),
                ),
                false => self.overwrite(Space::Small, &key, listed(change.row))?,
            }
        }
        Ok(())
    }

    fn list_addresses(&mut self, addresses: &Table<Address>) -> Result<()> {
        let mut added = Vec::from_iter(addresses.changes().filter_map(|it| it.row));
        added.sort_by_key(|it| it.serial);
        let block_of = |it: &Address| it.serial / ADDRESSES_IN_A_BLOCK;
        for added in added.chunk_by(|left, right| block_of(left) == block_of(right)) {
            let key = layout::numbered(layout::PREFIXES, block_of(added[0]));
            let before = self.disk.get(Space::Lists, &key)?;
            let mut block = before.as_deref().unwrap_or_default().to_vec();
            for it in added {
                let start = (it.serial % ADDRESSES_IN_A_BLOCK) as usize * Reader::PREFIX_BYTES;
                let end = start + Reader::PREFIX_BYTES;
                block.resize(block.len().max(end), 0);
                block[start..end].copy_from_slice(&it.address.0[..Reader::PREFIX_BYTES]);
            }
            self.replace(Space::Lists, &key, before.as_deref(), Some(&block));
        }
        Ok(())
    }

    fn add_history(&mut self, posted: &[Posted], history: &mut Appending) -> Result<()> {
        // A busy customer's entries then lie together, in the file and in the write buffer.
        let mut entries = Vec::from_iter(posted.iter().flat_map(|it| &it.entries));
        entries.sort_by_key(|it| &it.customer);
        for it in entries {
            let (ledger, place, asset) = (it.ledger, it.place, it.asset);
            let key = layout::entry(
                &it.customer,
                EntryCursor {
                    ledger,
                    place,
                    asset,
                },
            );
            self.replace(Space::Lists, &key, None, Some(&history.add(&encode(it))));
        }
        for it in posted.iter().flat_map(|it| &it.events) {
            let key = layout::numbered(layout::EVENTS, it.ledger.sequence);
            self.replace(Space::Lists, &key, None, Some(&history.add(&encode(it))));
        }
        for it in posted.iter().flat_map(|it| &it.alarms) {
            let key = layout::alarm(it.ledger, it.place);
            self.overwrite(Space::Lists, &key, Some(&encode(it)))?;
        }
        Ok(())
    }
}
