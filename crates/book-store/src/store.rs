//! Opening the books, and all that a payment needs of them.

use std::path::Path;

use parking_lot::{Mutex, MutexGuard};
use trellis_books::rows::{Balance, Customer, Head};
use trellis_books::{Posted, Tables};

use crate::disk::Disk;
use crate::error::{Result, StoreError, damaged, decode};
use crate::folder::{Unfinished, books_in};
use crate::layout::{CUSTOMERS, Layout, Space};
use crate::marks;
use crate::residents::Residents;
use crate::saving::{Notes, save};
use crate::scrubbing::Scrub;
use crate::state::State;

/// A save waits while this many rows are read into memory.
const ROWS_WARMED_AT_ONCE: usize = if cfg!(test) { 3 } else { 4_096 };

/// Beside this, the store's indexes and filters take about a byte for each key.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    /// For the embedded store's blocks.
    pub cache_bytes: u64,
    /// The most that are kept in memory. Each takes about 180 bytes.
    pub customers: usize,
}

pub struct Store {
    pub(crate) disk: Disk,
    residents: Residents,
    /// `None` once a save has failed. It may be on the disk all the same, so no other may overwrite its records.
    state: Mutex<Option<State>>,
}

impl Store {
    /// Whether the folder has books, whole or not. Ask before [`Store::open`], which makes empty ones.
    pub fn exists(folder: &Path) -> Result<bool> {
        Ok(books_in(folder).try_exists()?)
    }

    pub fn open(folder: &Path, memory: Memory) -> Result<Store> {
        if !Store::exists(folder)? {
            Unfinished::begin(folder, memory.cache_bytes)?.finish()?;
        }
        let disk = Disk::open(&books_in(folder), memory.cache_bytes)?;
        let state = disk.state()?;
        marks::check(&disk, state.saves)?;
        disk.rows.check_lengths(&state.rows)?;
        disk.history.check_lengths(&state.history)?;
        Ok(Store {
            disk,
            residents: Residents::new(memory.customers),
            state: Mutex::new(Some(state)),
        })
    }

    /// That of the last save. It waits for one that is under way.
    pub fn head(&self) -> Result<Option<Head>> {
        let state = self.state.lock();
        Ok(state.as_ref().ok_or(StoreError::Stopped)?.head.clone())
    }

    /// Loads the wanted rows of every table but `phones`, which is not posted, and stays wanted.
    ///
    /// Many threads may call it, also during a save. Each row is then from before that save or from after it, so the caller
    /// must keep a save's rows in memory until all fetches that began before its end have been absorbed.
    pub fn fetch(&self, tables: &mut Tables) -> Result<()> {
        self.residents.give(tables);
        for (name, table) in tables.named_mut().filter(|it| it.0 != "phones") {
            let (layout, mut found) = (Layout::of(name), Vec::new());
            for key in table.wanted_keys() {
                if let Some(value) = self.disk.get(layout.space, &layout.key(&key))? {
                    found.push(self.disk.row(layout.space, &value)?);
                }
            }
            let garbled = |_| damaged(format!("a row of its {name} is garbled"));
            table.load_encoded(&found).map_err(garbled)?;
        }
        Ok(())
    }

    /// Saves all of it or nothing, and returns once it is synced. `changes` and `posted` are those of the ledgers since the last
    /// save. Of `posted` it keeps the entries, the events and the alarms. After any error, open the store again.
    pub fn save(
        &self,
        head: &Head,
        changes: &Tables,
        posted: &[Posted],
        notes: &Notes,
    ) -> Result<()> {
        let mut kept = self.state.lock();
        let mut state = kept.take().ok_or(StoreError::Stopped)?;
        state.head = Some(head.clone());
        save(&self.disk, &mut state, changes, posted, notes)?;
        self.residents.follow(changes);
        *kept = Some(state);
        Ok(())
    }

    /// Reads all customers into memory. Call it once, on a thread of its own. Payments may go on meanwhile.
    pub fn warm_up(&self) -> Result<()> {
        let (customers, mut after) = (Layout::of("customers"), None);
        loop {
            // Or else a row that was read before a save could replace the one that it wrote.
            let no_save = self.state.lock();
            let pairs = self.disk.scan(Space::People, CUSTOMERS, after.take());
            for pair in pairs.take(ROWS_WARMED_AT_ONCE) {
                let (key, value) = pair?;
                if customers.owns(&key) {
                    let row: Customer = decode(&value)?;
                    self.residents
                        .change(&row.profile.id, |it| it.set_customer(Some(&row)));
                } else {
                    let row: Balance = decode(&value)?;
                    self.residents
                        .change(&row.customer, |it| it.set_balance(Some(&row)));
                }
                after = Some(key.to_vec());
            }
            MutexGuard::unlock_fair(no_save);
            if after.is_none() {
                return Ok(());
            }
        }
    }

    /// Reads every key, and fails if any has been lost, changed or brought back. The ledger would let a lost key pay again, so
    /// run it often, on a thread of its own, and stop paying if it fails.
    pub fn scrub(&self) -> Result<()> {
        self.between_saves()?.check_all()
    }

    /// Copies the books, as the last save left them, into an empty folder that [`Store::open`] can then open. It scrubs the
    /// keys that it copies, and payments may go on meanwhile.
    pub fn checkpoint(&self, folder: &Path) -> Result<Option<Head>> {
        let (copy, scrub) = (Unfinished::begin(folder, 0)?, self.between_saves()?);
        for space in Space::ALL {
            let mut tables = copy.disk.space(space).start_ingestion()?;
            scrub.check(space, |(key, value)| Ok(tables.write(key, value)?))?;
            tables.finish()?;
        }
        let state = scrub.state.clone();
        drop(scrub);
        self.disk.rows.copy_to(&copy.disk.rows, &state.rows)?;
        self.disk
            .history
            .copy_to(&copy.disk.history, &state.history)?;
        copy.finish()?;
        Ok(state.head)
    }

    /// A merge that ends during a save makes the embedded store show the part of it that has been applied.
    fn between_saves(&self) -> Result<Scrub<'_>> {
        let _no_save = self.state.lock();
        Scrub::new(&self.disk, self.disk.database.snapshot())
    }
}
