//! The private log in a gateway's folder.
//!
//! A write must be whole across two stores. One that changes no locker is one batch of fjall's, and takes one sync. Any other
//! takes three steps:
//!
//! 1. The pages' bytes go to fjall, and are synced. Nothing names them yet.
//! 2. One transaction of SQLite's writes the lockers, and a [`Step`] that names the pages. This is the write's commit.
//! 3. Fjall lists the pages. If that is lost, the next start does it again from the step.

mod lockers;
mod shelf;
mod step;

use std::path::Path;

use borsh::BorshDeserialize;
use trellis_books::Text;
use trellis_ledger::Hash;
use trellis_pages::{
    Epoch, Failure, Folder, FolderWrite, Lineage, Locker, Page, PageName, Sealed, Summary,
};

use self::lockers::Lockers;
use self::shelf::Shelf;
use self::step::Step;
use crate::columns::Fallible;

/// Its calls block on the disk, so give the log a thread of its own.
#[derive(Clone)]
pub struct DiskFolder {
    shelf: Shelf,
    lockers: Lockers,
}

impl DiskFolder {
    pub async fn open(path: &Path) -> Result<DiskFolder, Failure> {
        let open = async {
            std::fs::create_dir_all(path)?;
            let shelf = Shelf::open(&path.join("pages"))?;
            let lockers = Lockers::open(&path.join("keys.sqlite")).await?;
            let (step, listed) = (lockers.last_step().await?, shelf.state()?.number);
            if step.number == listed + 1 {
                let read = |name| Ok(Page::deserialize(&mut &shelf.bytes(name)?[..])?);
                let pages: Vec<Page> = step.pages.iter().map(read).collect::<Fallible<_>>()?;
                shelf.commit(&[], Some((&step, &Vec::from_iter(&pages))), true)?;
            } else if step.number != listed {
                return Err("its pages and its keys are from different times; move it away, and it is loaded again from the database".into());
            }
            Ok(DiskFolder { shelf, lockers })
        };
        open.await.map_err(Failure::Folder)
    }

    /// For each number, the customers whose lockers have it, each with the hash of those details. With them comes the last
    /// ending as it was just then.
    pub async fn claims(
        &self,
        numbers: &[Text],
    ) -> Result<(Vec<Vec<(Text, Hash)>>, Epoch), Failure> {
        self.lockers.claims(numbers).await.map_err(Failure::Folder)
    }

    async fn try_write(&self, write: FolderWrite) -> Fallible<Summary> {
        let before = self.shelf.state()?;
        let pages = Vec::from_iter(write.pages.iter().map(|(page, _)| page));
        let mut step = Step {
            number: before.number,
            pages: pages.iter().map(|it| it.lineage.name).collect(),
            tips: write.tips,
            last_ending: write.last_ending,
            lacked: write.lacked,
            lacked_contacts: before.summary.lacked_contacts,
        };
        if write.lockers.is_empty() {
            self.shelf
                .commit(&write.pages, Some((&step, &pages)), true)?;
        } else {
            self.shelf.commit(&write.pages, None, true)?;
            step.number += 1;
            self.lockers.write(&write.lockers, &mut step).await?;
            self.shelf.commit(&[], Some((&step, &pages)), false)?;
            if pages.iter().any(|it| !it.endings.is_empty()) {
                self.lockers.scrub().await?;
            }
        }
        Ok(self.shelf.state()?.summary)
    }
}

impl Folder for DiskFolder {
    async fn summary(&self) -> Result<Summary, Failure> {
        (self.shelf.state().map(|it| it.summary)).map_err(Failure::Folder)
    }

    async fn has(&self, names: &[PageName]) -> Result<Vec<bool>, Failure> {
        each(names, |it| self.shelf.has(it))
    }

    async fn pages(&self, names: &[PageName]) -> Result<Vec<Vec<u8>>, Failure> {
        each(names, |it| self.shelf.bytes(it))
    }

    async fn lineages(&self, top: PageName, most: usize) -> Result<Vec<Lineage>, Failure> {
        self.shelf.lineages(&top, most).map_err(Failure::Folder)
    }

    async fn lockers(&self, customers: &[Text]) -> Result<Vec<Locker>, Failure> {
        self.lockers.read(customers).await.map_err(Failure::Folder)
    }

    async fn items(&self, names: &[Hash]) -> Result<Vec<Vec<Sealed>>, Failure> {
        each(names, |it| self.shelf.items(it))
    }

    async fn write(&self, write: FolderWrite) -> Result<Summary, Failure> {
        self.try_write(write).await.map_err(Failure::Folder)
    }
}

fn each<K, V>(keys: &[K], read: impl Fn(&K) -> Fallible<V>) -> Result<Vec<V>, Failure> {
    (keys.iter().map(read).collect::<Fallible<_>>()).map_err(Failure::Folder)
}

#[cfg(test)]
impl DiskFolder {
    /// The first `steps` of an empty folder's first write.
    pub(crate) async fn write_in_part(
        &self,
        pages: &[(Page, Vec<u8>)],
        lockers: &[(Text, Locker)],
        steps: u8,
    ) {
        let names = Vec::from_iter(pages.iter().map(|(it, _)| it.lineage.name));
        let mut step = Step {
            number: 1,
            tips: names.iter().copied().collect(),
            pages: names,
            ..Step::default()
        };
        self.shelf.commit(pages, None, true).unwrap();
        if steps > 1 {
            self.lockers.write(lockers, &mut step).await.unwrap();
        }
    }
}
