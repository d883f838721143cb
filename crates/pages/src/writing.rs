//! Making a turn's page.

use std::sync::Arc;

use trellis_books::{Block, Flight};
use trellis_ledger::{Domain, Hash};

use crate::database::{Entry, Process};
use crate::failure::Failure;
use crate::folder::Folder;
use crate::item::{About, Item, Sealed};
use crate::key::{Ending, Epoch, Key, Lock};
use crate::lockers::Lockers;
use crate::page::{Lineage, LogSecret, Page, PageName, Tips};

const DRAW: Domain = Domain::new("trellis/page-draw");

/// All that one turn has decided. None of it may leave the process before it is committed.
#[derive(Clone)]
pub struct Turn {
    name: PageName,
    entropy: Hash,
    posted: Epoch,
    pub items: Vec<Arc<[Item]>>,
    /// Of all the ledgers that have been posted, unless an earlier turn has committed them.
    pub endings: Vec<Ending>,
    pub owed: Vec<Block>,
    pub forgiven: Vec<String>,
    pub flights: Vec<Flight>,
}

impl Turn {
    /// It follows the `tips` of the last [`Reply`](crate::Reply), and the books have `posted` that far. Its keys are drawn from
    /// `entropy`, which must be secret and new.
    pub fn after(tips: &Tips, posted: Epoch, entropy: Hash) -> Turn {
        let name = PageName {
            height: tips.last().map_or(0, |it| it.height) + 1,
            page: DRAW.hash_of(&(entropy, "name")).0.as_chunks().0[0],
        };
        Turn {
            name,
            entropy,
            posted,
            items: Vec::new(),
            endings: Vec::new(),
            owed: Vec::new(),
            forgiven: Vec::new(),
            flights: Vec::new(),
        }
    }

    pub fn name(&self) -> PageName {
        self.name
    }

    /// `None` if the folder has all of it already, as when a twin has written the same endings.
    pub(crate) async fn into_entry(
        self,
        folder: &impl Folder,
        secret: &LogSecret,
        author: Process,
        parents: Tips,
    ) -> Result<Option<Entry>, Failure> {
        let items = || self.items.iter().flat_map(|it| it.iter());
        let ended = self.endings.iter().map(|it| &it.customer);
        let customers = items().filter_map(Item::customer).chain(ended);
        let mut sealing = Sealing {
            lockers: Lockers::read(folder, customers).await?,
            entropy: self.entropy,
            posted: self.posted,
            keys: Vec::new(),
        };
        let mut endings = self.endings.clone();
        endings.retain(|it| sealing.lockers.of(&it.customer).end(it.scope));
        let page = Page {
            items: items().map(|it| sealing.seal(it, secret)).collect(),
            locks: sealing.keys.iter().map(|it| it.lock.clone()).collect(),
            lineage: Lineage {
                name: self.name,
                parents,
            },
            endings,
            owed: self.owed,
            forgiven: self.forgiven,
        };
        Ok(
            (!page.is_empty() || !self.flights.is_empty()).then(|| Entry {
                bytes: page.to_bytes(secret),
                page,
                keys: sealing.keys,
                flights: self.flights.into_iter().map(|it| (author, it)).collect(),
            }),
        )
    }
}

struct Sealing {
    lockers: Lockers,
    entropy: Hash,
    posted: Epoch,
    keys: Vec<Key>,
}

impl Sealing {
    fn seal(&mut self, item: &Item, secret: &LogSecret) -> Sealed {
        let (customer, made, contact) = match &item.about {
            About::Firm => return item.seal(None, &secret.firms_key),
            About::Customer { id, read_at } => (id.clone(), *read_at, None),
            About::Contact { id, read_at, .. } => (id.clone(), *read_at, Some(item.name)),
        };
        let locker = self.lockers.of(&customer);
        let mut lock = Lock {
            customer,
            made,
            contact,
            id: [0; 8],
        };
        if locker.end_of(&lock).is_some() {
            return Sealed {
                name: item.name,
                lock: Some(lock),
                ciphertext: Vec::new(),
            };
        }
        // Beyond what has been posted here, an erasure may lie between the key and the item.
        let fits = |it: &&Key| {
            it.lock.contact == contact
                && (it.lock.made == made || made.max(it.lock.made) <= self.posted)
        };
        if let Some(key) = locker.keys().find(fits) {
            return item.seal(Some(key.lock.clone()), &key.secret);
        }
        let secret = DRAW.hash_of(&(self.entropy, self.keys.len() as u64));
        lock.id = Key::id_of(&secret);
        let sealed = item.seal(Some(lock.clone()), &secret);
        let key = Key { lock, secret };
        locker.add(key.clone(), None);
        self.keys.push(key);
        sealed
    }
}
