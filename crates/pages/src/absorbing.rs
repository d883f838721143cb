//! Taking pages, and what posted ledgers say of them, into the folder.

use std::collections::BTreeMap;

use trellis_books::{Flight, Text};
use trellis_ledger::Hash;

use crate::database::{Process, Stored};
use crate::failure::Failure;
use crate::folder::{Folder, FolderWrite, Summary};
use crate::key::Key;
use crate::lockers::Lockers;
use crate::page::{LogSecret, Page, PageName};

/// Beyond this many, as when an empty folder is loaded, the news leave claims out.
const MOST_CLAIMS: usize = 1 << 16;

/// What the folder has gained since the last [`Reply`](crate::Reply), and the engine keeps in memory.
#[derive(Clone, Default)]
pub struct News {
    pub flights: Vec<(Process, Flight)>,
    pub claims: Vec<Claim>,
    /// There were more, so forget all that was read of phone numbers.
    pub omits_claims: bool,
}

/// A contact whose key has come. It counts only while the customer's profile has those `details`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    pub customer: Text,
    pub details: Hash,
    pub phone: Option<Text>,
}

/// A posted ledger has given the customer's profile these details.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProfileChange {
    pub customer: Text,
    pub details: Option<Hash>,
}

/// A page whose tag is right.
pub(crate) struct Arrived {
    pub page: Page,
    pub stored: Stored,
}

impl Arrived {
    pub fn check(stored: Stored, secret: &LogSecret) -> Option<Arrived> {
        let page = Page::from_bytes(&stored.bytes, secret)?;
        Some(Arrived { page, stored })
    }
}

/// The folder, with what is known of it.
pub(crate) struct Absorber<F> {
    pub folder: F,
    pub summary: Summary,
    pub news: News,
}

impl<F: Folder> Absorber<F> {
    /// The folder has none of these pages, and parents come before their children.
    pub async fn take(&mut self, arrived: Vec<Arrived>) -> Result<(), Failure> {
        if arrived.is_empty() {
            return Ok(());
        }
        let customers = arrived.iter().flat_map(|Arrived { page, .. }| {
            let ended = page.endings.iter().map(|it| &it.customer);
            page.locks.iter().map(|it| &it.customer).chain(ended)
        });
        let mut lockers = Lockers::read(&self.folder, customers).await?;
        let (mut write, mut news) = (self.empty_write(), News::default());
        for Arrived { page, stored } in arrived {
            for ending in &page.endings {
                lockers.of(&ending.customer).end(ending.scope);
                write.last_ending = write.last_ending.max(ending.scope.at);
            }
            add_keys(&page, &stored.secrets, &mut lockers, &mut news.claims);
            page.lineage.add_to(&mut write.tips);
            news.flights.extend(stored.flights);
            write.pages.push((page, stored.bytes));
        }
        write.lockers = lockers.changed();
        self.write(write).await?;
        self.news.flights.extend(news.flights);
        self.news.claims.extend(news.claims);
        if self.news.claims.len() > MOST_CLAIMS {
            (self.news.claims, self.news.omits_claims) = (Vec::new(), true);
        }
        Ok(())
    }

    /// Notes which of the pages and contacts that posted ledgers name are lacking.
    pub async fn follow(
        &mut self,
        anchors: &[PageName],
        profiles: &[ProfileChange],
    ) -> Result<(), Failure> {
        let mut write = self.empty_write();
        if !anchors.is_empty() {
            let found = anchors.iter().zip(self.folder.has(anchors).await?);
            write.lacked = Vec::from_iter(found.filter_map(|(it, has)| (!has).then_some(*it)));
        }
        let customers = profiles.iter().map(|it| &it.customer);
        let mut lockers = Lockers::read(&self.folder, customers).await?;
        for profile in profiles {
            lockers.of(&profile.customer).note_profile(profile.details);
        }
        write.lockers = lockers.changed();
        if write.lacked.len() + write.lockers.len() > 0 {
            self.write(write).await?;
        }
        Ok(())
    }

    pub fn empty_write(&self) -> FolderWrite {
        FolderWrite {
            pages: Vec::new(),
            lockers: Vec::new(),
            tips: self.summary.tips.clone(),
            last_ending: self.summary.last_ending,
            lacked: Vec::new(),
        }
    }

    pub async fn write(&mut self, write: FolderWrite) -> Result<(), Failure> {
        self.summary = self.folder.write(write).await?;
        Ok(())
    }
}

fn add_keys(page: &Page, secrets: &[Hash], lockers: &mut Lockers, claims: &mut Vec<Claim>) {
    if page.locks.is_empty() {
        return;
    }
    let secrets = BTreeMap::from_iter(secrets.iter().map(|it| (Key::id_of(it), *it)));
    let items = BTreeMap::from_iter(page.items.iter().map(|it| (it.name, it)));
    for lock in &page.locks {
        let Some(&secret) = secrets.get(&lock.id) else {
            continue;
        };
        let contact = lock.contact.and_then(|it| items.get(&it)?.open(&secret));
        let phone = contact.and_then(|it| it.phone);
        let key = Key {
            lock: lock.clone(),
            secret,
        };
        if lockers.of(&lock.customer).add(key, phone.as_ref()) {
            claims.extend(lock.contact.map(|details| Claim {
                customer: lock.customer.clone(),
                details,
                phone,
            }));
        }
    }
}
