//! A proposal in a tenth of the bytes, for nodes that already hold its batches. Bitcoin's compact blocks work this way.
//!
//! A leader lists a batch of almost every lane, and sends that list to every node, so its upload grows with the square
//! of the network's size. An outline names each batch by four bytes instead. The value has the hash of the true
//! manifest, so a wrong guess at what those stand for is always noticed, and costs only a request for the proposal.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{BatchRef, Hash, Proposal, Value};

use crate::basics::rng::{first_u64, mix};

/// Names a batch within one outline.
pub type ShortId = u32;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    pub value: Value,
    /// In the manifest's order.
    pub batches: Vec<ShortId>,
}

/// Some of the batches of an outline.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShortIds {
    salt: u64,
    ids: Vec<ShortId>,
}

impl ShortIds {
    pub fn contains(&self, batch: &Hash) -> bool {
        self.ids.contains(&short_id(self.salt, batch))
    }

    pub(crate) fn are_of(&self, value: &Value) -> bool {
        self.salt == salt_of(value)
    }

    pub(crate) fn count(&self) -> usize {
        self.ids.len()
    }
}

/// It also tells a peer which proposal a request is about. The manifest's hash would not, since two proposals can list the same.
fn salt_of(value: &Value) -> u64 {
    first_u64(&value.hash())
}

/// No author knows the salt when it signs a batch, so none can make its batch pass for another.
fn short_id(salt: u64, batch: &Hash) -> ShortId {
    let words = batch.0.as_chunks().0.iter();
    words.fold(salt, |mixed, word| mix(mixed ^ u64::from_le_bytes(*word))) as ShortId
}

impl Outline {
    pub fn of(Proposal { value, manifest }: &Proposal) -> Outline {
        let salt = salt_of(value);
        Outline {
            value: value.clone(),
            batches: manifest.iter().map(|it| short_id(salt, &it.hash)).collect(),
        }
    }

    /// It may also say so of one batch in some millions that it does not list.
    pub fn lists(&self, batch: &Hash) -> bool {
        (self.batches).contains(&short_id(salt_of(&self.value), batch))
    }

    /// As `Draft::fill_in`, in one try.
    pub fn fill_in<F: FnOnce() -> Option<BatchRef>>(
        &self,
        known: impl Iterator<Item = (Hash, F)>,
    ) -> Result<Proposal, ShortIds> {
        Draft::new(self.clone()).fill_in(known)
    }
}

/// An outline that is being filled in. It keeps what it has found, since a slow node tries again in every turn.
pub(crate) struct Draft {
    pub outline: Outline,
    found: BTreeMap<ShortId, BatchRef>,
    lacking: BTreeSet<ShortId>,
}

impl Draft {
    pub fn new(outline: Outline) -> Draft {
        Draft {
            found: BTreeMap::new(),
            lacking: outline.batches.iter().copied().collect(),
            outline,
        }
    }

    /// Fills in more of the manifest from `known` batches, each a hash and a way to its entry. If some are still
    /// lacking, returns those. The proposal may still turn out not to be whole.
    pub fn fill_in<F: FnOnce() -> Option<BatchRef>>(
        &mut self,
        mut known: impl Iterator<Item = (Hash, F)>,
    ) -> Result<Proposal, ShortIds> {
        let Outline { value, batches } = &self.outline;
        let salt = salt_of(value);
        while !self.lacking.is_empty() {
            let Some((hash, refer)) = known.next() else {
                let ids = self.lacking.iter().copied().collect();
                return Err(ShortIds { salt, ids });
            };
            let id = short_id(salt, &hash);
            if self.lacking.contains(&id)
                && let Some(entry) = refer()
            {
                self.lacking.remove(&id);
                self.found.insert(id, entry);
            }
        }
        Ok(Proposal {
            value: value.clone(),
            manifest: batches.iter().map(|id| self.found[id]).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use trellis_ledger::{SecretKey, SlotId};

    use super::*;

    fn entry(number: u8) -> BatchRef {
        BatchRef {
            lane: number.into(),
            number: number.into(),
            hash: Hash([number; 32]),
        }
    }

    fn proposal() -> Proposal {
        let slot = SlotId {
            network: Hash::default(),
            trust_map: Hash::default(),
            sequence: 1,
        };
        Proposal::sign(
            &SecretKey::from_seed([1; 32]),
            slot,
            0,
            [3, 1, 2].map(entry).into(),
        )
    }

    fn fill_in(outline: &Outline, known: &[u8]) -> Result<Proposal, ShortIds> {
        outline.fill_in(
            known
                .iter()
                .map(|it| (entry(*it).hash, || Some(entry(*it)))),
        )
    }

    #[test]
    fn an_outline_gives_back_its_proposal_or_names_just_what_is_lacking() {
        let outline = Outline::of(&proposal());
        assert_eq!(fill_in(&outline, &[1, 2, 3, 4]), Ok(proposal()));
        let lacking = fill_in(&outline, &[1, 3, 4]).unwrap_err();
        assert!(lacking.count() == 1 && lacking.contains(&entry(2).hash));
    }

    #[test]
    fn a_draft_keeps_what_it_has_found() {
        let mut draft = Draft::new(Outline::of(&proposal()));
        let known = |number| (entry(number).hash, move || Some(entry(number)));
        assert!(draft.fill_in([1, 3].map(known).into_iter()).is_err());
        assert_eq!(draft.fill_in([2].map(known).into_iter()), Ok(proposal()));
    }

    #[test]
    fn a_request_is_about_one_proposal_though_another_lists_the_same_batches() {
        let (ours, mut other) = (proposal(), proposal());
        other.value.sequence += 1;
        let lacking = fill_in(&Outline::of(&ours), &[]).unwrap_err();
        assert!(lacking.are_of(&ours.value) && !lacking.are_of(&other.value));
    }

    #[test]
    fn a_false_outline_gives_no_whole_proposal() {
        let mut outline = Outline::of(&proposal());
        outline.batches.swap(0, 1);
        assert!(!fill_in(&outline, &[1, 2, 3]).unwrap().is_whole());
    }
}
