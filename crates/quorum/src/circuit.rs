//! Every quorum set of a network as one circuit of threshold gates.
//!
//! The validators of a firm share a quorum set, and everyone who trusts that firm shares the inner set that speaks
//! for it. Each distinct set becomes one gate, so 130 quorum sets over 45 firms shrink to under 90 gates. Nodes and
//! gates are bits in one array of *signals*, and a gate costs one bit count for each word that it reads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::{NodeSet, QuorumSet};

/// Circuits with up to this many words of signals, about a thousand gates, are evaluated without allocating.
const STACK_WORDS: usize = 32;

/// A gate's position. A gate reads only gates that come before it.
pub(crate) type GateId = usize;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Gate {
    pub threshold: usize,
    pub nodes: NodeSet,
    /// Ascending. An inner set that was named twice is here twice.
    pub inner: Vec<GateId>,
}

/// Some signals of one word.
#[derive(Clone, Copy, Debug)]
struct Term {
    word: usize,
    mask: u64,
}

#[derive(Clone, Debug)]
struct Wiring {
    threshold: usize,
    terms: Range<usize>,
}

#[derive(Clone, Debug)]
pub(crate) struct Circuit {
    pub gates: Vec<Gate>,
    /// For each node, the gate that is its quorum set.
    pub roots: Vec<GateId>,
    wiring: Vec<Wiring>,
    terms: Vec<Term>,
    node_words: usize,
}

impl Circuit {
    pub fn new(quorum_sets: &[QuorumSet]) -> Circuit {
        let mut interner = Interner::default();
        let roots = quorum_sets.iter().map(|set| interner.intern(set)).collect();
        let named = interner
            .gates
            .iter()
            .fold(NodeSet::EMPTY, |all, gate| all | gate.nodes);
        let width = named
            .iter()
            .last()
            .map_or(0, |node| node.index() + 1)
            .max(quorum_sets.len());
        let node_words = width.div_ceil(64);
        let mut terms = Vec::new();
        let wiring = interner
            .gates
            .iter()
            .map(|gate| wire(gate, node_words, &mut terms))
            .collect();
        Circuit {
            gates: interner.gates,
            roots,
            wiring,
            terms,
            node_words,
        }
    }

    /// `gates` and all that they read at any depth, in the order of evaluation.
    pub fn cone(&self, gates: impl IntoIterator<Item = GateId>) -> Vec<GateId> {
        let mut waiting: BTreeSet<GateId> = gates.into_iter().collect();
        let mut cone = Vec::new();
        while let Some(gate) = waiting.pop_last() {
            waiting.extend(&self.gates[gate].inner);
            cone.push(gate);
        }
        cone.reverse();
        cone
    }

    /// Lends `read` the signals in which the nodes of `set` are on and no gate is evaluated yet.
    #[inline]
    pub fn with_signals<T>(&self, set: &NodeSet, read: impl FnOnce(Signals<'_>) -> T) -> T {
        let count = self.node_words + self.gates.len().div_ceil(64);
        let (mut stack, mut heap) = ([0; STACK_WORDS], Vec::new());
        let words = if count <= STACK_WORDS {
            &mut stack[..count]
        } else {
            heap.resize(count, 0);
            &mut heap[..]
        };
        words[..self.node_words].copy_from_slice(&set.words()[..self.node_words]);
        read(Signals {
            circuit: self,
            words,
        })
    }
}

pub(crate) struct Signals<'a> {
    circuit: &'a Circuit,
    words: &'a mut [u64],
}

impl Signals<'_> {
    /// Evaluates `gate`, whose inputs must be up to date.
    #[inline]
    pub fn evaluate(&mut self, gate: GateId) -> bool {
        let wiring = &self.circuit.wiring[gate];
        let terms = &self.circuit.terms[wiring.terms.clone()];
        let on = terms.iter().fold(0u32, |on, term| {
            on.wrapping_add((self.words[term.word] & term.mask).count_ones())
        });
        let satisfied = on as usize >= wiring.threshold;
        let word = &mut self.words[self.circuit.node_words + gate / 64];
        *word = *word & !(1 << (gate % 64)) | u64::from(satisfied) << (gate % 64);
        satisfied
    }

    /// Turns off the nodes of `leaving` that are not in `staying`, and tells whether any was on.
    #[inline]
    pub fn turn_off(&mut self, leaving: &NodeSet, staying: &NodeSet) -> bool {
        let mut changed = 0;
        for (index, word) in self.words[..self.circuit.node_words].iter_mut().enumerate() {
            let off = *word & leaving.words()[index] & !staying.words()[index];
            *word ^= off;
            changed |= off;
        }
        changed != 0
    }

    pub fn nodes(&self) -> NodeSet {
        NodeSet::from_words(&self.words[..self.circuit.node_words])
    }
}

#[derive(Default)]
struct Interner {
    gates: Vec<Gate>,
    ids: BTreeMap<Gate, GateId>,
}

impl Interner {
    fn intern(&mut self, set: &QuorumSet) -> GateId {
        let mut inner: Vec<GateId> = set.inner.iter().map(|inner| self.intern(inner)).collect();
        inner.sort_unstable();
        *self
            .ids
            .entry(Gate {
                threshold: set.threshold,
                nodes: set.nodes,
                inner,
            })
            .or_insert_with_key(|gate| {
                self.gates.push(gate.clone());
                self.gates.len() - 1
            })
    }
}

fn wire(gate: &Gate, node_words: usize, terms: &mut Vec<Term>) -> Wiring {
    let first = terms.len();
    let gate_signals = gate.inner.iter().map(|inner| node_words * 64 + inner);
    for signal in gate
        .nodes
        .iter()
        .map(|node| node.index())
        .chain(gate_signals)
    {
        let (word, bit) = (signal / 64, 1 << (signal % 64));
        // A repeated input starts a new term, so that it counts again.
        match terms[first..]
            .last_mut()
            .filter(|term| term.word == word && term.mask & bit == 0)
        {
            Some(term) => term.mask |= bit,
            None => terms.push(Term { word, mask: bit }),
        }
    }
    Wiring {
        threshold: gate.threshold,
        terms: first..terms.len(),
    }
}
