//! Nodes as small numbers, and sets of them as bits.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

/// The most nodes that one network can have.
pub const MAX_NODES: usize = 1024;
const WORDS: usize = MAX_NODES / 64;

/// A node's position in its network, below [`MAX_NODES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub u16);

impl NodeId {
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeSet([u64; WORDS]);

impl NodeSet {
    pub const EMPTY: NodeSet = NodeSet([0; WORDS]);
    pub(crate) const FULL: NodeSet = NodeSet([u64::MAX; WORDS]);

    #[inline]
    pub fn contains(&self, node: NodeId) -> bool {
        self.0[node.index() / 64] >> (node.index() % 64) & 1 == 1
    }

    #[inline]
    pub fn insert(&mut self, node: NodeId) {
        self.0[node.index() / 64] |= 1 << (node.index() % 64);
    }

    #[inline]
    pub fn remove(&mut self, node: NodeId) {
        self.0[node.index() / 64] &= !(1 << (node.index() % 64));
    }

    #[inline]
    pub fn with(mut self, node: NodeId) -> NodeSet {
        self.insert(node);
        self
    }

    #[inline]
    pub fn without(mut self, node: NodeId) -> NodeSet {
        self.remove(node);
        self
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.iter().fold(0, |any, word| any | word) == 0
    }

    #[inline]
    pub fn is_subset(&self, other: &NodeSet) -> bool {
        (*self - *other).is_empty()
    }

    #[inline]
    pub fn meets(&self, other: &NodeSet) -> bool {
        !(*self & *other).is_empty()
    }

    /// The members in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = NodeId> + use<> {
        let (words, mut index, mut rest) = (self.0, 0, self.0[0]);
        std::iter::from_fn(move || {
            while rest == 0 {
                rest = *words.get(index + 1)?;
                index += 1;
            }
            let node = NodeId((index * 64) as u16 + rest.trailing_zeros() as u16);
            rest &= rest - 1;
            Some(node)
        })
    }

    pub(crate) fn words(&self) -> &[u64; WORDS] {
        &self.0
    }

    pub(crate) fn from_words(words: &[u64]) -> NodeSet {
        let mut set = NodeSet::EMPTY;
        set.0[..words.len()].copy_from_slice(words);
        set
    }

    #[inline]
    fn combine(self, other: NodeSet, words: impl Fn(u64, u64) -> u64) -> NodeSet {
        NodeSet(std::array::from_fn(|index| {
            words(self.0[index], other.0[index])
        }))
    }
}

impl BitOr for NodeSet {
    type Output = NodeSet;
    #[inline]
    fn bitor(self, other: NodeSet) -> NodeSet {
        self.combine(other, |a, b| a | b)
    }
}

impl BitAnd for NodeSet {
    type Output = NodeSet;
    #[inline]
    fn bitand(self, other: NodeSet) -> NodeSet {
        self.combine(other, |a, b| a & b)
    }
}

impl Sub for NodeSet {
    type Output = NodeSet;
    #[inline]
    fn sub(self, other: NodeSet) -> NodeSet {
        self.combine(other, |a, b| a & !b)
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> NodeSet {
        // A fold would copy the whole set for each member.
        let mut set = NodeSet::EMPTY;
        nodes.into_iter().for_each(|node| set.insert(node));
        set
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set()
            .entries(self.iter().map(|node| node.0))
            .finish()
    }
}
