//! What a node tells a partner in an exchange, so that the partner can send what it lacks and nothing else.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::trust::Roster;
use trellis_ledger::{Hash, PublicKey};
use trellis_quorum::MAX_NODES;
use trellis_scp::{Progress, Statement};

/// The start of a node's key. Its number would be shorter, but two nodes may go by different trust maps.
type ShortKey = [u8; 8];

fn short_key(key: &PublicKey) -> ShortKey {
    key.0.as_chunks().0[0]
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The slot after the sender's tip.
    pub slot: u64,
    /// Whether the sender has waited too long for a slot or a batch. Otherwise it only keeps a partner, or looks for one.
    pub is_late: bool,
    /// Whose statements and seals it has a use for.
    authors: Vec<ShortKey>,
    /// It does not hear the first so many of those itself.
    unheard: u16,
    /// What it holds in each slot from `slot` on.
    pub slots: Vec<SlotSummary>,
    /// Batches that it holds, and that should have been listed by now.
    pub batches: Vec<Hash>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotSummary {
    /// What is missing from a slot that is not late is probably on its way.
    pub is_late: bool,
    pub progress: Progress,
    /// For each thing that was signed, a bit for each of the summary's authors.
    held: Vec<(Mark, Vec<u8>)>,
}

/// Something that a node signs once in a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Mark {
    Statement { kind: u8, round: u32 },
    Seal,
}

impl From<&Statement> for Mark {
    fn from(statement: &Statement) -> Mark {
        let (kind, round) = (statement.kind() as u8, statement.round());
        Mark::Statement { kind, round }
    }
}

/// One of a summary's authors.
#[derive(Clone, Copy)]
pub(crate) struct Author {
    pub key: PublicKey,
    pub is_unheard: bool,
    place: usize,
}

impl Summary {
    pub fn new(
        slot: u64,
        unheard: &[PublicKey],
        heard: &[PublicKey],
        slots: Vec<SlotSummary>,
    ) -> Summary {
        Summary {
            slot,
            is_late: slots.first().is_none_or(|it| it.is_late),
            authors: unheard.iter().chain(heard).map(short_key).collect(),
            unheard: unheard.len() as u16,
            slots,
            batches: Vec::new(),
        }
    }

    /// It lists no slots, and so asks only for what its receiver has itself said in the window from `slot`.
    pub fn bare(slot: u64) -> Summary {
        Summary::new(slot, &[], &[], Vec::new())
    }

    /// Whether the sender has closed these slots, and asks for the sake of a peer that has not. It is then not late itself.
    pub(crate) fn is_for_another(&self) -> bool {
        !self.is_late && self.slots.first().is_some_and(|it| it.is_late)
    }

    pub(crate) fn is_bare(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn unheard_count(&self) -> usize {
        self.unheard.into()
    }

    /// Those of its authors that `roster` has, as validators or as watchers.
    pub(crate) fn authors_in(&self, roster: &Roster) -> Vec<Author> {
        let places = BTreeMap::from_iter(self.authors.iter().zip(0..MAX_NODES));
        let nodes = roster.map().firms.iter().flat_map(|firm| &firm.nodes);
        let author = |key| {
            let place = *places.get(&short_key(&key))?;
            Some(Author {
                key,
                is_unheard: place < self.unheard_count(),
                place,
            })
        };
        nodes.filter_map(|node| author(node.key)).collect()
    }
}

impl SlotSummary {
    /// Honest nodes are spread over a few rounds at most. Beyond this many marks, a thing counts as lacking.
    const MAX_MARKS: usize = 24;

    /// Of a slot in which nothing is held yet.
    pub fn new(is_late: bool, progress: Progress) -> SlotSummary {
        SlotSummary {
            is_late,
            progress,
            held: Vec::new(),
        }
    }

    /// `place` is that of its author in the summary.
    pub(crate) fn hold(&mut self, place: usize, mark: Mark) {
        if self.held.len() < Self::MAX_MARKS && self.held.iter().all(|it| it.0 != mark) {
            self.held.push((mark, Vec::new()));
        }
        if let Some((_, bits)) = self.held.iter_mut().find(|it| it.0 == mark) {
            bits.resize(bits.len().max(place / 8 + 1), 0);
            bits[place / 8] |= 1 << (place % 8);
        }
    }

    pub(crate) fn lacks(&self, author: &Author, mark: Mark) -> bool {
        let mut held = self.held.iter().take(Self::MAX_MARKS);
        let bits = held.find(|it| it.0 == mark);
        let byte = bits.and_then(|(_, bits)| bits.get(author.place / 8));
        byte.is_none_or(|byte| byte & (1 << (author.place % 8)) == 0)
    }
}

/// What a partner is to look at in one slot of a summary.
pub(crate) struct Gap<'a> {
    pub asker: PublicKey,
    pub slot: u64,
    pub theirs: &'a SlotSummary,
    /// Whether the asker should have had all that we hold of the slot by now.
    pub is_late: bool,
    pub authors: &'a [Author],
}
