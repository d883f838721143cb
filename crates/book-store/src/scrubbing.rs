//! Reading every key, as one save left them, against that save's tallies.

use fjall::{KvPair, Readable, Snapshot};

use crate::disk::Disk;
use crate::error::{Result, damaged};
use crate::layout::{FIRST_COUNTED, STATE, Space};
use crate::state::{State, Tally};

/// Saves go on meanwhile. Tables that are merged stay on the disk until it is dropped.
pub struct Scrub<'a> {
    disk: &'a Disk,
    snapshot: Snapshot,
    pub state: State,
}

impl<'a> Scrub<'a> {
    pub fn new(disk: &'a Disk, snapshot: Snapshot) -> Result<Self> {
        let found = snapshot.get(disk.space(Space::Small), STATE)?;
        let state = found.map_or(Ok(State::default()), |it| State::from_bytes(&it))?;
        Ok(Scrub {
            disk,
            snapshot,
            state,
        })
    }

    pub fn check_all(&self) -> Result<()> {
        Space::ALL
            .into_iter()
            .try_for_each(|space| self.check(space, |_| Ok(())))
    }

    /// `visit` gets each key and its value, in their order.
    pub fn check(&self, space: Space, mut visit: impl FnMut(KvPair) -> Result<()>) -> Result<()> {
        let (mut found, saved) = (Tally::default(), self.state.tallies[space as usize]);
        for pair in self.snapshot.iter(self.disk.space(space)) {
            let (key, value) = pair.into_inner()?;
            if key[..] >= *FIRST_COUNTED {
                found.replace(&key, None, Some(&value));
            }
            visit((key, value))?;
        }
        if found != saved {
            return Err(damaged(format!(
                "the {} keys of its keyspace {space:?} differ from the {} that were saved",
                found.keys, saved.keys
            )));
        }
        Ok(())
    }
}
