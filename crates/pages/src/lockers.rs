//! The lockers that one step reads, in one call of the folder.

use std::collections::{BTreeMap, BTreeSet};

use trellis_books::Text;

use crate::failure::Failure;
use crate::folder::Folder;
use crate::locker::Locker;

pub(crate) struct Lockers {
    now: BTreeMap<Text, Locker>,
    before: Vec<Locker>,
}

impl Lockers {
    pub async fn read<'a>(
        folder: &impl Folder,
        customers: impl IntoIterator<Item = &'a Text>,
    ) -> Result<Lockers, Failure> {
        let customers = Vec::from_iter(BTreeSet::from_iter(customers).into_iter().cloned());
        let before = match customers.is_empty() {
            true => Vec::new(),
            false => folder.lockers(&customers).await?,
        };
        let now = customers.into_iter().zip(before.iter().cloned()).collect();
        Ok(Lockers { now, before })
    }

    pub fn of(&mut self, customer: &Text) -> &mut Locker {
        (self.now.get_mut(customer)).expect("each step reads the lockers that it uses")
    }

    pub fn changed(self) -> Vec<(Text, Locker)> {
        let both = self.now.into_iter().zip(self.before);
        Vec::from_iter(both.filter_map(|(now, before)| (now.1 != before).then_some(now)))
    }
}
