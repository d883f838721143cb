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

    pub fn contains(&self, node: NodeId) -> bool {
        self.word(node.index() / 64) >> (node.index() % 64) & 1 == 1
    }

    pub fn insert(&mut self, node: NodeId) {
        self.0[node.index() / 64] |= 1 << (node.index() % 64);
    }

    pub fn remove(&mut self, node: NodeId) {
        self.0[node.index() / 64] &= !(1 << (node.index() % 64));
    }

    pub fn with(mut self, node: NodeId) -> NodeSet {
        self.insert(node);
        self
    }

    pub fn without(mut self, node: NodeId) -> NodeSet {
        self.remove(node);
        self
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == NodeSet::EMPTY
    }

    pub fn is_subset(&self, other: &NodeSet) -> bool {
        (*self - *other).is_empty()
    }

    /// The members in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.0.into_iter().enumerate().flat_map(|(index, word)| {
            std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)))
                .take_while(|rest| *rest != 0)
                .map(move |rest| NodeId(index as u16 * 64 + rest.trailing_zeros() as u16))
        })
    }

    pub(crate) fn word(&self, index: usize) -> u64 {
        self.0[index]
    }

    fn combine(self, other: NodeSet, words: impl Fn(u64, u64) -> u64) -> NodeSet {
        NodeSet(std::array::from_fn(|index| words(self.0[index], other.0[index])))
    }
}

impl BitOr for NodeSet {
    type Output = NodeSet;
    fn bitor(self, other: NodeSet) -> NodeSet {
        self.combine(other, |a, b| a | b)
    }
}

impl BitAnd for NodeSet {
    type Output = NodeSet;
    fn bitand(self, other: NodeSet) -> NodeSet {
        self.combine(other, |a, b| a & b)
    }
}

impl Sub for NodeSet {
    type Output = NodeSet;
    fn sub(self, other: NodeSet) -> NodeSet {
        self.combine(other, |a, b| a & !b)
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> NodeSet {
        nodes.into_iter().fold(NodeSet::EMPTY, NodeSet::with)
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(|node| node.0)).finish()
    }
}
