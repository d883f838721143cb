//! A gateway's folder.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use trellis_books::Text;
use trellis_ledger::Hash;
use trellis_pages::*;

use crate::clock::Clock;
use crate::store::Store;

#[derive(Clone, Default)]
pub struct Contents {
    pub pages: BTreeMap<PageName, Rc<(Page, Vec<u8>)>>,
    pub lockers: BTreeMap<Text, Locker>,
    tips: Tips,
    last_ending: Epoch,
    lacked: BTreeSet<PageName>,
    /// `None` until it has been loaded from SQL's tables.
    pub store: Option<Store>,
    /// The store's saves are atomic, but a power cut takes it back to this one.
    pub synced_store: Option<Store>,
}

impl Contents {
    pub fn summary(&self) -> Summary {
        Summary {
            tips: self.tips.clone(),
            last_ending: self.last_ending,
            lacked_pages: self.lacked.len() as u64,
            lacked_contacts: self
                .lockers
                .values()
                .filter(|it| it.lacks_contact())
                .count() as u64,
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.lockers.values().flat_map(Locker::keys)
    }

    pub fn claims(&self, number: &Text) -> Vec<(Text, Hash)> {
        let held = self.lockers.values().flat_map(|it| &it.held);
        let locks = held
            .filter(|it| it.phone == Some(PhoneTag::of(number)))
            .map(|it| &it.key.lock);
        Vec::from_iter(locks.map(|it| (it.customer.clone(), it.contact.unwrap())))
    }
}

#[derive(Clone)]
pub struct SimFolder {
    pub contents: Rc<RefCell<Contents>>,
    /// `None` for a checker, whose reads take no time.
    pub clock: Option<Clock>,
    /// Until then its disk hangs.
    pub hung_until_ms: Rc<Cell<u64>>,
}

impl SimFolder {
    async fn pause(&self) {
        if let Some(clock) = &self.clock {
            clock.sleep(0..2).await;
            clock.until(|| clock.ms() >= self.hung_until_ms.get()).await;
        }
    }

    async fn read<T>(&self, read: impl FnOnce(&Contents) -> T) -> Result<T, Failure> {
        self.pause().await;
        Ok(read(&self.contents.borrow()))
    }
}

impl Folder for SimFolder {
    async fn summary(&self) -> Result<Summary, Failure> {
        self.read(Contents::summary).await
    }

    async fn has(&self, names: &[PageName]) -> Result<Vec<bool>, Failure> {
        (self.read(|it| {
            names
                .iter()
                .map(|name| it.pages.contains_key(name))
                .collect()
        }))
        .await
    }

    async fn pages(&self, names: &[PageName]) -> Result<Vec<Vec<u8>>, Failure> {
        (self.read(|it| names.iter().map(|name| it.pages[name].1.clone()).collect())).await
    }

    async fn lineages(&self, top: PageName, most: usize) -> Result<Vec<Lineage>, Failure> {
        self.read(|it| {
            let highest = it.pages.range(..=top).rev().take(most);
            highest.map(|(_, it)| it.0.lineage.clone()).collect()
        })
        .await
    }

    async fn lockers(&self, customers: &[Text]) -> Result<Vec<Locker>, Failure> {
        self.read(|it| {
            let found = customers.iter().map(|id| it.lockers.get(id).cloned());
            found.map(Option::unwrap_or_default).collect()
        })
        .await
    }

    async fn items(&self, names: &[Hash]) -> Result<Vec<Vec<Sealed>>, Failure> {
        self.read(|it| {
            let mut all = BTreeMap::<_, Vec<_>>::new();
            for item in it.pages.values().flat_map(|it| &it.0.items) {
                all.entry(item.name).or_default().push(item.clone());
            }
            let found = names.iter().map(|name| all.get(name).cloned());
            found.map(Option::unwrap_or_default).collect()
        })
        .await
    }

    async fn write(&self, write: FolderWrite) -> Result<Summary, Failure> {
        self.pause().await;
        {
            let it = &mut *self.contents.borrow_mut();
            it.lacked.extend(write.lacked);
            for page in write.pages {
                let name = page.0.lineage.name;
                it.lacked.remove(&name);
                let before = it.pages.insert(name, page.into());
                assert!(before.is_none(), "a page was written to a folder twice");
            }
            it.lockers.extend(write.lockers);
            (it.tips, it.last_ending) = (write.tips, write.last_ending);
        }
        self.summary().await
    }
}
