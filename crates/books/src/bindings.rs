//! One reference for all of an append's remittances.
//!
//! A transfer's reference binds it to whom it pays, so that no desk can redirect it. Those 32 bytes would reach every node for
//! each remittance. So all have the same reference, a Merkle root of their bindings, which a link need send only once. Each
//! offer carries its binding's path to that root.

use serde::{Deserialize, Serialize};
use trellis_ledger::{Domain, Hash, merkle};

const LEAF: Domain = Domain::new("trellis/binding-leaf");
const ROOT: Domain = Domain::new("trellis/bindings-root");

/// Those of one append. Each is the leaf at its step's place.
pub struct Bindings {
    tree: merkle::Tree,
    count: u16,
    reference: Hash,
}

/// What an offer needs beside its binding, to give its transfer's reference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BindingPath {
    /// Of the leaves.
    pub count: u16,
    pub siblings: Vec<Hash>,
}

impl Bindings {
    /// `bound` has the places of steps, in rising order. `None` if it is empty.
    pub(crate) fn new(bound: &[(u16, Hash)]) -> Option<Bindings> {
        let (&(first, binding), count) = (bound.first()?, bound.last()?.0 + 1);
        let mut leaves = vec![Hash::default(); count.into()];
        for (place, binding) in bound {
            leaves[usize::from(*place)] = LEAF.hash_of(binding);
        }
        let tree = merkle::Tree::new(leaves);
        let siblings = tree.path(first.into());
        Some(Bindings {
            reference: BindingPath { count, siblings }.reference(first, &binding)?,
            tree,
            count,
        })
    }

    pub(crate) fn reference(&self) -> Hash {
        self.reference
    }

    /// For the step at `place`, which must have a binding.
    pub fn path(&self, place: u16) -> BindingPath {
        BindingPath {
            count: self.count,
            siblings: self.tree.path(place.into()),
        }
    }
}

impl BindingPath {
    /// That of the transfer at `place` among its append's steps. `None` if the path has the wrong shape.
    ///
    /// It covers the count. Otherwise one place would lead to different leaves under different counts, and a sender could show
    /// one binding to the desk and another to the payee's firm.
    pub fn reference(&self, place: u16, binding: &Hash) -> Option<Hash> {
        let leaf = LEAF.hash_of(binding);
        let root = merkle::follow(leaf, place.into(), self.count.into(), &self.siblings)?;
        Some(ROOT.hash_of(&(self.count, root)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Among six leaves, the sixth is right, right from the root. Among seven it is right, left, right.
    #[test]
    fn a_sender_cannot_give_one_place_two_bindings() {
        let bound = Vec::from_iter((0..7).map(|place| (place, Hash([place as u8; 32]))));
        let seven = Bindings::new(&bound).unwrap();
        let siblings = seven.path(6).siblings;
        let as_if_six = BindingPath { count: 6, siblings }.reference(5, &bound[6].1);
        assert_ne!(as_if_six.unwrap(), seven.reference);
        assert_eq!(
            seven.path(5).reference(5, &bound[5].1),
            Some(seven.reference)
        );
    }
}
