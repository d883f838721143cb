//! Loading an empty folder, for a migration or a restore.

use std::path::Path;

use trellis_books::rows::Head;
use trellis_books::{Posted, Tables};

use crate::error::Result;
use crate::folder::Unfinished;
use crate::saving::{Notes, save};
use crate::scrubbing::Scrub;
use crate::state::State;

const CACHE_BYTES: u64 = 256 << 20;

/// The folder has no books until [`Loader::finish`], so a load that is dropped or killed must begin again.
pub struct Loader {
    books: Unfinished,
    state: State,
}

impl Loader {
    pub fn begin(folder: &Path) -> Result<Loader> {
        Ok(Loader {
            books: Unfinished::begin(folder, CACHE_BYTES)?,
            state: State::default(),
        })
    }

    /// Later changes override earlier ones. Give some thousands at a time, and addresses by their serials if you can.
    pub fn add(mut self, changes: &Tables, posted: &[Posted], notes: &Notes) -> Result<Loader> {
        save(&self.books.disk, &mut self.state, changes, posted, notes)?;
        Ok(self)
    }

    /// It reads every key again first, and so refuses books that were given one row twice as new.
    pub fn finish(mut self, head: &Head) -> Result<()> {
        self.state.head = Some(head.clone());
        let Loader { books, .. } = self.add(&Tables::default(), &[], &Notes::new())?;
        Scrub::new(&books.disk, books.disk.database.snapshot())?.check_all()?;
        books.finish()
    }
}
