//! The folder's lockers. Fjall has all of each but its secrets and numbers, and says in which slots those are.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, OwnedWriteBatch};
use parking_lot::RwLock;
use trellis_books::Text;
use trellis_ledger::{Hash, encode};
use trellis_pages::{Held, Key, Lock, Locker, PhoneTag};

use super::slots::{KeyFile, Numbers, Slot};
use crate::columns::Fallible;

pub struct Lockers {
    /// By customer.
    rows: Keyspace,
    /// By slot, for those that have a number: the customer, and the hash of its details.
    contacts: Keyspace,
    keys: KeyFile,
    /// A reader holds this, so that no slot is wiped between its row and its secret.
    numbers: RwLock<Numbers>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Row {
    locker: Locker,
    slots: Vec<(Lock, Slot)>,
}

/// What a start must know of the file of keys.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Slots {
    count: Slot,
    /// By the last write, which may not have wiped them.
    ended: Vec<Slot>,
}

/// What is left to do once a write's batch is durable.
#[derive(Default)]
pub struct Staged {
    added: Vec<(Option<PhoneTag>, Slot)>,
    ended: Vec<(Option<PhoneTag>, Slot)>,
}

impl Lockers {
    pub fn open(database: &Database, keys: &Path, slots: &Slots) -> Fallible<Lockers> {
        let (keys, numbers) = KeyFile::open(keys, slots.count, &slots.ended)?;
        Ok(Lockers {
            rows: database.keyspace("lockers", KeyspaceCreateOptions::default)?,
            contacts: database.keyspace("contacts", KeyspaceCreateOptions::default)?,
            keys,
            numbers: numbers.into(),
        })
    }

    fn row(&self, customer: &Text) -> Fallible<Row> {
        Ok((self.rows.get(customer.as_str())?)
            .map_or(Ok(Row::default()), |it| borsh::from_slice(&it))?)
    }

    pub fn read(&self, customer: &Text) -> Fallible<Locker> {
        let _unwiped = self.numbers.read();
        let Row { mut locker, slots } = self.row(customer)?;
        for (lock, slot) in slots {
            let (secret, phone) = self.keys.read(slot)?;
            let key = Key { lock, secret };
            locker.held.push(Held { key, phone });
        }
        Ok(locker)
    }

    pub fn claims(&self, number: &Text) -> Fallible<Vec<(Text, Hash)>> {
        let (phone, numbers, mut claims) = (PhoneTag::of(number), self.numbers.read(), Vec::new());
        for slot in numbers.candidates(phone) {
            if self.keys.read(slot)?.1 == Some(phone) {
                let contact = self.contacts.get(slot.to_be_bytes())?;
                claims.push(borsh::from_slice(
                    &contact.ok_or("a number has no contact")?,
                )?);
            }
        }
        Ok(claims)
    }

    /// Syncs the new keys, and puts all else in the `batch`. It brings `slots` and the count of `lacked_contacts` up to date.
    pub fn stage(
        &self,
        lockers: Vec<(Text, Locker)>,
        slots: &mut Slots,
        lacked_contacts: &mut u64,
        batch: &mut OwnedWriteBatch,
    ) -> Fallible<Staged> {
        let (first, mut new, mut staged) = (slots.count, Vec::new(), Staged::default());
        for (customer, locker) in &lockers {
            let mut row = self.row(customer)?;
            *lacked_contacts = *lacked_contacts + u64::from(locker.lacks_contact())
                - u64::from(row.locker.lacks_contact());
            for (_, slot) in
                (row.slots).extract_if(.., |(lock, _)| locker.keys().all(|it| it.lock != *lock))
            {
                staged.ended.push((self.keys.read(slot)?.1, slot));
            }
            for held in &locker.held {
                let (lock, slot) = (&held.key.lock, slots.count);
                if row.slots.iter().any(|it| it.0 == *lock) {
                    continue;
                }
                slots.count = slot.checked_add(1).ok_or("it has had 2³² keys")?;
                if let Some(details) = lock.contact.filter(|_| held.phone.is_some()) {
                    batch.insert(
                        &self.contacts,
                        slot.to_be_bytes(),
                        encode(&(customer, details)),
                    );
                }
                row.slots.push((lock.clone(), slot));
                staged.added.push((held.phone, slot));
                new.push(held);
            }
            batch.insert(&self.rows, customer.as_str(), encode(&(locker, row.slots)));
        }
        if !new.is_empty() {
            self.keys.append(first, &new)?;
        }
        slots.ended = staged.ended.iter().map(|it| it.1).collect();
        Ok(staged)
    }

    pub fn finish(&self, Staged { added, ended }: Staged) -> Fallible<()> {
        {
            let mut numbers = self.numbers.write();
            added
                .into_iter()
                .for_each(|(phone, slot)| numbers.add(phone, slot));
            ended
                .iter()
                .for_each(|(phone, slot)| numbers.remove(*phone, *slot));
        }
        match ended.is_empty() {
            true => Ok(()),
            false => self.keys.wipe(&Vec::from_iter(ended.iter().map(|it| it.1))),
        }
    }
}
