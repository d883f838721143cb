//! A binary Merkle tree. A node without a sibling moves up a level unchanged.

use crate::{Domain, Hash};

const NODE: Domain = Domain::new("trellis/merkle-node");

/// The root over `leaves`; all zeros if there are none.
pub fn root(mut leaves: Vec<Hash>) -> Hash {
    while leaves.len() > 1 {
        leaves = level_above(&leaves);
    }
    leaves.pop().unwrap_or_default()
}

/// The siblings on the way from the leaf at `index` to the root.
pub fn path(leaves: Vec<Hash>, index: usize) -> Vec<Hash> {
    Tree::new(leaves).path(index)
}

/// Every level below the root, for a caller that needs many paths.
pub struct Tree(Vec<Vec<Hash>>);

impl Tree {
    pub fn new(leaves: Vec<Hash>) -> Tree {
        let levels = std::iter::successors(Some(leaves), |level| Some(level_above(level)));
        Tree(levels.take_while(|level| level.len() > 1).collect())
    }

    pub fn path(&self, index: usize) -> Vec<Hash> {
        let siblings = (self.0.iter().enumerate())
            .filter_map(|(height, level)| level.get((index >> height) ^ 1));
        siblings.copied().collect()
    }
}

/// The root that `path` leads to from leaf `index` of `count`, unless the path has the wrong shape.
pub fn follow(leaf: Hash, mut index: usize, mut count: usize, path: &[Hash]) -> Option<Hash> {
    if index >= count {
        return None;
    }
    let (mut hash, mut siblings) = (leaf, path.iter());
    while count > 1 {
        if index % 2 == 1 {
            hash = join(siblings.next()?, &hash);
        } else if index + 1 < count {
            hash = join(&hash, siblings.next()?);
        }
        (index, count) = (index / 2, count.div_ceil(2));
    }
    siblings.next().is_none().then_some(hash)
}

fn level_above(level: &[Hash]) -> Vec<Hash> {
    let (pairs, odd) = level.as_chunks();
    let pairs = Vec::from_iter(pairs.iter().map(|[left, right]| [left.0, right.0]));
    let joined = NODE.hash_pairs(&pairs).into_iter().map(Hash);
    joined.chain(odd.iter().copied()).collect()
}

fn join(left: &Hash, right: &Hash) -> Hash {
    NODE.hash([left.0, right.0].as_flattened())
}
