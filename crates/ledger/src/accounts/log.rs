//! An account's log, and the conflict check: of any two accepted appends, the author of one knew the other.
//!
//! So a stale copy of a writer gets nothing accepted, while one writer's appends may arrive in any order, or never.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::actions::{Basis, REMEMBERED_APPENDS, ShortId};
use crate::{Hash, Rejection};

/// The end of a log. Its head commits to all of it.
#[derive(Clone, Default)]
pub(super) struct Log {
    /// The prefix that is forgotten.
    floor: Basis,
    remembered: VecDeque<Arc<Accepted>>,
}

struct Accepted {
    id: Hash,
    names: Vec<ShortId>,
    /// The prefix that ends with it.
    basis: Basis,
}

impl Log {
    pub fn head(&self) -> Basis {
        self.remembered.back().map_or(self.floor, |it| it.basis)
    }

    /// `names` are in rising order.
    pub fn check(&self, id: &Hash, basis: &Basis, names: &[ShortId]) -> Result<(), Rejection> {
        if basis.count > self.head().count {
            return Err(Rejection::BasisAhead);
        }
        let known = basis.count.checked_sub(self.floor.count);
        let known = known.ok_or(Rejection::BasisTooOld)? as usize;
        let last_known = known.checked_sub(1);
        if *basis != last_known.map_or(self.floor, |last| self.remembered[last].basis) {
            return Err(Rejection::FalseBasis);
        }
        let mut since = self.remembered.range(known..);
        if since.clone().any(|other| other.id == *id) {
            return Err(Rejection::AlreadyDone);
        }
        let is_named = |id, names: &[ShortId]| names.binary_search(&ShortId::of(id)).is_ok();
        match since.find(|other| !is_named(&other.id, names) && !is_named(id, &other.names)) {
            Some(other) => Err(Rejection::Conflict {
                append: other.basis.count,
            }),
            None => Ok(()),
        }
    }

    pub fn push(&mut self, id: Hash, names: Vec<ShortId>) {
        let basis = self.head().after(&id, &names);
        (self.remembered).push_back(Arc::new(Accepted { id, names, basis }));
        if self.remembered.len() > REMEMBERED_APPENDS
            && let Some(oldest) = self.remembered.pop_front()
        {
            self.floor = oldest.basis;
        }
    }
}

impl BorshSerialize for Log {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let remembered = Vec::from_iter(self.remembered.iter().map(|it| (it.id, &it.names)));
        borsh::to_writer(writer, &(self.floor, remembered))
    }
}

impl BorshDeserialize for Log {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Log> {
        let (floor, appends) = <(Basis, Vec<(Hash, Vec<ShortId>)>)>::deserialize_reader(reader)?;
        // The head would be the same with fewer of them remembered, but the verdicts would not.
        let is_whole = match floor == Basis::default() {
            true => appends.len() <= REMEMBERED_APPENDS,
            false => appends.len() == REMEMBERED_APPENDS,
        };
        if !is_whole {
            return Err(io::Error::other("an account's log is cut short"));
        }
        let remembered = VecDeque::with_capacity(appends.len());
        let mut log = Log { floor, remembered };
        for (id, names) in appends {
            log.push(id, names);
        }
        Ok(log)
    }
}
